"""--server-learning-rate and --server-momentum on real processes, against the formula in float64."""

import numpy as np
import pytest

from hubfleet.model.files import decode_file, encode_weights
from hubfleet.model.kinds import TensorKinds
from tests.cluster.admin_commands import run_as_admin
from tests.cluster.test_controls import assert_refused, commit
from tests.cluster.workload import NO_COLLECT_TIMEOUT, TIMEOUT_SECONDS

RATE, MOMENTUM = 1.5, 0.9
MODEL = {
    "weight": np.zeros(100_000, np.float32),
    "bias": np.zeros(7, np.float32),
    "wide": np.zeros(5, np.float64),
    "frozen": np.full(5000, 0.1, np.float32),
    "variance": np.ones(5000, np.float32),
    "count": np.zeros(3, np.int64),
}
PARAMETER_NAMES = "weight", "bias", "wide"


def create_delta(*seed):
    rng = np.random.default_rng(seed)
    delta = {
        name: rng.standard_normal(MODEL[name].shape).astype(MODEL[name].dtype) for name in PARAMETER_NAMES
    }
    others = {"frozen": 0, "variance": 0.25, "count": 4}
    return delta | {name: np.full_like(MODEL[name], value) for name, value in others.items()}


def read_change(client, round_number):
    old, new = (decode_file(client.get_model_file(number)) for number in (round_number - 1, round_number))
    return {name: new[name].astype(float) - old[name] for name in MODEL}


def run_round(workload, momentum_round):
    """Submit from every peer, check the resulting change, and return the view of its round."""
    fleet, client = workload.fleet, workload.fleet.clients[workload.fleet.names[0]]
    workload.wait_until_voting(*fleet.names)
    base_round = workload.wait_for_round(workload.wait_for_round(0, *fleet.names), *fleet.names)
    deltas = {name: create_delta(base_round, index) for index, name in enumerate(fleet.names)}
    for name, delta in deltas.items():
        fleet.clients[name].submit_update(
            delta, base_round=base_round, sample_count=10, timeout=TIMEOUT_SECONDS
        )
    view = client.get_round(workload.wait_for_round(base_round + 1, *fleet.names))
    assert (len(view.updates), view.momentum_round) == (len(deltas), momentum_round)
    assert (view.server_learning_rate, view.server_momentum) == (RATE, MOMENTUM)

    change = read_change(client, view.round)
    for name in PARAMETER_NAMES:
        expected = RATE * np.mean([delta[name] for delta in deltas.values()], axis=0, dtype=float)
        expected += MOMENTUM * read_change(client, momentum_round)[name] if momentum_round else 0
        error = np.sqrt(np.mean((change[name] - expected) ** 2))
        assert 0.5 * view.error_bounds.get(name, 0) <= error < 1.1 * view.error_bounds.get(name, 1e-6)
        assert error < 0.5 * np.sqrt(np.mean(expected**2))
    assert [set(change[name]) for name in ("frozen", "variance", "count")] == [{0}, {0.25}, {4}]
    return view


@pytest.mark.parametrize("precision", ["exact", "compact"])
def test_change_follows_the_formula_across_empty_rounds_a_restart_and_a_rollback(
    create_workload, tmp_path, precision
):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT, hub_count=5)
    fleet, path = workload.fleet, tmp_path / "model.safetensors"
    path.write_bytes(encode_weights(MODEL, TensorKinds(("variance",)).encode_metadata()))
    commit(fleet, "model", "set", "--file", path)
    options = "--server-learning-rate", RATE, "--server-momentum", MOMENTUM, "--precision", precision
    commit(fleet, "members", "update", *options)
    first = run_round(workload, None)
    view = run_round(workload, first.round)
    assert set(view.error_bounds) == ({"weight"} if precision == "compact" else set())

    fleet.kill(fleet.names[-1])  # Every peer is a hub, and this one reads the change from its disk.
    fleet.start(fleet.names[-1])
    for value in range(2):  # Each commits an empty round.
        workload.wait_for_round(commit(fleet, "config", "set", f"value={value}"), *fleet.names)
    view = run_round(workload, view.round)

    commit(fleet, "model", "set", "--round", first.round)
    assert not run_round(workload, None).is_momentum_lost


def test_restart_keeps_the_last_change_and_a_round_without_its_files_says_so(create_workload, tmp_path):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, path = workload.fleet, tmp_path / "model.safetensors"
    path.write_bytes(encode_weights(MODEL, TensorKinds(("variance",)).encode_metadata()))
    commit(fleet, "model", "set", "--file", path)
    commit(fleet, "members", "update", "--server-learning-rate", RATE, "--server-momentum", MOMENTUM)
    view = run_round(workload, None)
    fleet.kill(*fleet.names)
    fleet.start(*fleet.names)
    assert not run_round(workload, view.round).is_momentum_lost

    fleet.kill(*fleet.names)
    for delta_path in fleet.directory.rglob("*.delta"):
        delta_path.unlink()
    fleet.start(*fleet.names)

    view = run_round(workload, None)
    assert view.is_momentum_lost
    assert not run_round(workload, view.round).is_momentum_lost

    for option, values in (
        ("--server-momentum", ("1", "-0.1", "nan")),
        ("--server-learning-rate", ("0", "inf", "nan")),
    ):
        for value in values:
            assert_refused(
                run_as_admin(fleet, fleet.names[0], "members", "update", option, value), f"{option} must be"
            )
