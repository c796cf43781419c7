"""`hubfleet model set` with a model whose header the fleet has had before, on real processes."""

import json
from contextlib import closing, contextmanager

import numpy as np
import safetensors.numpy

from hubfleet.ledger.change import MAX_CHANGE_BYTES
from hubfleet.ledger.roster import Settings
from hubfleet.model.kinds import TensorKinds
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import wait_until

TENSORS = {name: np.full(4, -0.5, np.float32) for name in ("weight", "norm.mean", "norm.ema")}
DECLARATION = TensorKinds(("norm.mean",)).encode_metadata()


@contextmanager
def run_fleet(directory, metadata):
    """`init` adds the statistic norm.ema to those that round 0 declares."""
    with closing(OperatedFleet(directory, {"a": 3}, Settings())) as fleet:
        safetensors.numpy.save_file(TENSORS, directory / "initial.safetensors", metadata)
        fleet.write_inventory("peers.csv", fleet.names)
        fleet.run_script(
            "hubfleet init --inventory peers.csv --model initial.safetensors --output-directory fleet "
            "--round-period 1 --collect-timeout 1 --heartbeat-interval 1 --statistics '*.ema'"
        )
        fleet.start(*fleet.names)
        fleet.wait_until_voting(*fleet.names)
        fleet.run_script("hubfleet export --output export.safetensors")
        yield fleet


def set_model(fleet, arguments, expected_statistics):
    """Return the round and the command's stderr, once the peer's ledger and its stored log have those statistics."""
    round_number = json.loads(fleet.run_script(f"hubfleet model set {arguments} --json 2>stderr"))["round"]
    fleet.wait_until_voting(*fleet.names)

    def list_statistics():
        rows = map(json.loads, fleet.run_script("hubfleet tensors --json").splitlines())
        return sorted(row["name"] for row in rows if row["kind"] == "statistic")

    genesis = fleet.clients[fleet.names[0]].get_genesis()
    ledger = fleet.clients[fleet.names[0]].get_ledger()
    assert list(ledger.find_model_format(genesis, round_number).statistics) == expected_statistics
    wait_until(lambda: list_statistics() == expected_statistics, f"the statistics are {expected_statistics}")
    return round_number, (fleet.directory / "stderr").read_text()


def test_export_keeps_the_statistics_that_init_has_added(tmp_path):
    safetensors.numpy.save_file(
        TENSORS, tmp_path / "other.safetensors", DECLARATION | {"note": "another header"}
    )
    with run_fleet(tmp_path, DECLARATION) as fleet:
        _, errors = set_model(fleet, "--file export.safetensors", ["norm.ema", "norm.mean"])
        assert "norm.ema" not in errors

        _, errors = set_model(fleet, "--file other.safetensors", ["norm.mean"])
        assert "were statistics, and become parameters: norm.ema" in errors

        set_model(fleet, "--file export.safetensors", ["norm.ema", "norm.mean"])


def test_statistic_that_a_rollback_drops_is_named_and_stays_in_its_export(tmp_path):
    original, extended = ["norm.ema", "norm.mean"], ["norm.ema", "norm.mean", "weight"]
    with run_fleet(tmp_path, DECLARATION) as fleet:
        set_model(fleet, "--file export.safetensors --statistics weight", extended)

        _, errors = set_model(fleet, "--round 0", original)
        assert "were statistics, and become parameters: weight" in errors

        _, errors = set_model(fleet, "--file export.safetensors", extended)
        assert "become statistics, as in an earlier round with the same header: weight" in errors

        _, errors = set_model(fleet, "--round 0 --statistics weight", extended)
        assert "weight" not in errors


def test_header_above_the_size_of_a_change_can_be_restored(tmp_path):
    safetensors.numpy.save_file(TENSORS, tmp_path / "other.safetensors", DECLARATION)
    with run_fleet(tmp_path, DECLARATION | {"note": "x" * MAX_CHANGE_BYTES}) as fleet:
        rollback_round, _ = set_model(fleet, "--round 0", ["norm.ema", "norm.mean"])
        set_model(fleet, "--file export.safetensors", ["norm.ema", "norm.mean"])
        other_round, _ = set_model(fleet, "--file other.safetensors", ["norm.mean"])
        set_model(fleet, f"--round {rollback_round}", ["norm.ema", "norm.mean"])
        set_model(fleet, f"--round {other_round}", ["norm.mean"])
        set_model(fleet, "--file export.safetensors", ["norm.ema", "norm.mean"])

        changes = fleet.clients[fleet.names[0]].get_whole_ledger().changes
        assert sum(len(entry.signed.data) for entry in changes) < 10_000
