"""The status codes and the idempotence of the HTTP API, on real peers."""

from collections.abc import Callable

import numpy as np
import pytest

from hubfleet import Client, HubfleetError
from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory, create_tensors, wait_until


def get_error_status(function: Callable[..., object], *arguments: object, **keywords: object) -> int:
    with pytest.raises(HubfleetError) as error:
        function(*arguments, **keywords)
    assert "cannot reach the peer's API" not in str(error.value)
    return error.value.http_status


def test_unknown_rounds_and_impossible_ids_are_404(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    client = workload.fleet.clients[workload.fleet.names[0]]
    open_round = workload.run_rounds() + 1

    for round_number in (open_round, 10**6, -1):
        assert get_error_status(client.get_round, round_number) == 404
        assert get_error_status(client.get_holders, round_number) == 404
        assert get_error_status(client.get_model_file, round_number, "unused") == 404
    for update_id in ("nonsense", f"999-0-{'0' * 32}"):
        assert get_error_status(client.get_update_status, update_id) == 404


def test_token_is_required_except_for_status_and_metrics(create_workload: WorkloadFactory) -> None:
    fleet = create_workload(peer_count=3).fleet
    anonymous = Client(fleet.clients[fleet.names[0]].address)

    assert anonymous.get_status().peer == fleet.names[0]
    assert "hubfleet_round" in anonymous.get_metrics()
    assert get_error_status(anonymous.get_round, 0) == 401


def test_retry_returns_the_same_id_and_other_content_is_409(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    name = workload.fleet.names[0]
    update, update_id = workload.create_update(name, 0), workload.submit_update(name, 0)
    submit = workload.fleet.clients[name].submit_update

    def check_retries() -> None:
        assert workload.submit_update(name, 0) == update_id
        assert (
            get_error_status(submit, create_tensors(2), base_round=0, sample_count=update.sample_count) == 409
        )
        assert (
            get_error_status(submit, update.delta, base_round=0, sample_count=update.sample_count + 1) == 409
        )

    check_retries()  # While it is deferred.
    workload.run_rounds(3)
    check_retries()  # After its commit.
    workload.fleet.kill(name)
    workload.fleet.start(name)
    workload.wait_until_voting(name)
    check_retries()
    workload.run_rounds()
    workload.verify_history()


def test_invalid_updates_are_422_and_leave_no_trace(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    submit = workload.fleet.clients[workload.fleet.names[0]].submit_update
    valid = create_tensors(2)
    invalid_deltas = [
        valid | {"dense.bias": np.full(7, np.nan, np.float32)},
        valid | {"dense.bias": np.full(7, np.inf, np.float32)},
        valid | {"dense.bias": np.zeros(8, np.float32)},
        valid | {"extra": np.zeros(1, np.float32)},
        {"dense.weight": valid["dense.weight"]},
        b"not a safetensors file",
    ]

    for delta in invalid_deltas:
        assert get_error_status(submit, delta, base_round=0, sample_count=1) == 422
    for base_round, sample_count in ((0, 0), (0, -5), (1, 1), (-1, 1)):
        assert get_error_status(submit, valid, base_round=base_round, sample_count=sample_count) == 422

    workload.run_rounds()
    workload.verify_history()


def test_staleness_window_has_its_exact_edge(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT, start=False, max_staleness=2)
    *punctual, late = workload.fleet.names
    workload.fleet.start(*punctual)
    for name in punctual:
        workload.get_status(name)
    workload.fleet.bootstrap_fleet(punctual[0])
    assert workload.run_rounds(4) == 4
    workload.fleet.start(late)
    workload.wait_for_round(4, late)

    assert get_error_status(workload.submit_update, late, 1) == 422  # Its staleness in round 5 would be 3.
    update_id = workload.submit_update(late, 2)

    state = workload.fleet.clients[late].get_update_status
    workload.run_rounds()
    wait_until(lambda: state(update_id).state != "deferred", "the update is settled")
    assert (state(update_id).state, state(update_id).round) == ("committed", 5)


def test_update_without_a_second_copy_is_503_and_a_retry_is_safe(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    name, *others = workload.fleet.names
    base_round = workload.run_rounds()
    workload.fleet.kill(*others)

    assert get_error_status(workload.submit_update, name, base_round, timeout=0) == 503

    workload.fleet.start(*others)
    workload.submit_update(name, base_round)
    workload.run_rounds()
    workload.verify_history()


def test_round_without_a_reachable_holder_is_503(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=9, collect_timeout=0.3)
    fleet = workload.fleet
    round_number = workload.run_rounds()
    model_hash = fleet.clients[fleet.names[0]].get_round(round_number).model_hash

    def find_peer_without_model() -> str | None:
        # An empty round has the model of its parent, so a file of any round could serve.
        paths = {
            name: list(store.path.glob(f"*/*-{model_hash}.safetensors"))
            for name, store in fleet.stores.items()
        }
        return next((name for name in fleet.names if not paths[name]), None)

    workload.run_rounds(3)
    workload.run_rounds_until(find_peer_without_model, "a peer has deleted its copy")
    name = wait_until(find_peer_without_model, "the copy stays deleted")

    fleet.kill(*(other for other in fleet.names if other != name))

    assert get_error_status(fleet.clients[name].get_model_file, round_number, model_hash) == 503
