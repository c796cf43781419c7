"""Absurd updates through the HTTP API of real processes, under the default limits."""

import numpy as np
import safetensors.numpy

from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory, create_tensors


def test_absurd_updates_are_rejected_while_the_others_are_included(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=6, site_count=2, collect_timeout=NO_COLLECT_TIMEOUT)
    names, clients = workload.fleet.names, workload.fleet.clients
    expected = create_tensors(0)
    # The honest peers' scale, and the faulty peer's scale and sample count.
    rounds = [
        (0.01, 10, 10),
        (0.01, 5e37, 10),
        (0.01, 0.01, 2**40),
        (100, 100, 10),
        (100, 1e5, 10),
        (0, 5e37, 1),
    ]
    for base_round, (scale, faulty_scale, faulty_count) in enumerate(rounds):
        faulty = names[base_round]
        is_absurd = (faulty_scale, faulty_count) != (scale, 10)
        update_ids, deltas = {}, []
        for index, name in enumerate(names):
            factor, count = (faulty_scale, faulty_count) if name == faulty else (scale, 10)
            delta = {key: factor * values for key, values in create_tensors(base_round, index).items()}
            update_ids[name] = clients[name].submit_update(
                delta, base_round=base_round, sample_count=count, metrics={"scale": factor}
            )
            deltas += [] if is_absurd and name == faulty else [delta]
        workload.wait_for_round(base_round + 1, *names)

        view = clients[names[-1]].get_round(base_round + 1)
        assert [item.update_id for item in view.rejected] == [update_ids[faulty]] * is_absurd
        assert len(view.updates) == len(deltas)
        np.testing.assert_allclose(view.metrics["scale"], scale)
        if is_absurd:
            status = clients[names[0]].get_update_status(update_ids[faulty])
            assert (status.state, status.reason) == ("rejected", view.rejected[0].reason)
            assert status.reason.startswith("outlier: sample_count" if faulty_count > 10 else "outlier: norm")
        weights = safetensors.numpy.load(clients[faulty].get_model_file(base_round + 1))
        for key in expected:
            mean = np.mean([delta[key] for delta in deltas], axis=0, dtype=np.float64)
            np.testing.assert_allclose(weights[key], expected[key] + mean, rtol=1e-5, atol=1e-4)
        expected = weights
