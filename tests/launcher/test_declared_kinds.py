"""`init`, `tensors` and `status` on a model with statistics and tied tensors."""

import json
import subprocess
import sys
from contextlib import closing

import numpy as np
import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.model.files import decode_file, encode_weights
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import TIMEOUT_SECONDS, wait_until

WEIGHTS = {name: np.zeros((2, 2), np.float32) for name in ("a.ema", "b.running_var", "input", "output")}
TIE = {"hubfleet": '{"statistics": [], "ties": [[{"name": "input"}, {"name": "output", "strides": [1, 2]}]]}'}
INIT = "hubfleet init --inventory peers.csv --model model --output-directory fleet --round-period 0"
TRAINER = """
from hubfleet import FitResult
from hubfleet.model.kinds import TensorKinds

class Trainer:
    def __init__(self, name, site, settings): pass
    def get_tensor_kinds(self): return TensorKinds(("a.ema",))
    def fit(self, weights, context): return FitResult(weights, 1)
"""


@pytest.fixture
def fleet(tmp_path):
    with closing(OperatedFleet(tmp_path, {"north": 3}, Settings())) as fleet:
        fleet.write_inventory("peers.csv", fleet.names)
        yield fleet


def test_init_prints_what_the_names_and_patterns_decide(fleet):
    (fleet.directory / "model").write_bytes(encode_weights(WEIGHTS))
    error = fleet.run_script(f"if {INIT} --statistics ema 2>&1; then exit 1; fi; test ! -e fleet")
    assert "--statistics 'ema' matches the whole name of no floating-point tensor" in error

    output = fleet.run_script(f"{INIT} --statistics '*.ema'")

    assert (
        "Statistics: a.ema, b.running_var.\nTied tensors: none.\nThe model declares no statistics" in output
    )
    rows = map(json.loads, fleet.run_script("hubfleet tensors --json").splitlines())
    assert [row["kind"] for row in rows] == ["statistic", "statistic", "parameter", "parameter"]


def test_trainer_that_contradicts_the_declaration_trains_with_a_warning(fleet):
    (fleet.directory / "model").write_bytes(encode_weights(WEIGHTS, TIE))
    (fleet.directory / "own.py").write_text(TRAINER)
    output = fleet.run_script(INIT)
    assert "Statistics: none.\nTied tensors: input = output.\nLink bound" in output
    assert json.loads(fleet.run_script("hubfleet tensors --json").splitlines()[-1])["tied_to"] == "input"

    processes = [
        subprocess.Popen(
            [sys.executable, "-m", "hubfleet", "run", fleet.get_peer_directory(name), "--trainer", trainer],
            cwd=fleet.directory,
        )
        for name, trainer in zip(fleet.names, ["own:Trainer", "noop", "noop"], strict=True)
    ]
    try:
        client = type(fleet.clients["north-1"]).from_peer_directory(fleet.get_peer_directory("north-1"))
        client.wait_for_round(2, TIMEOUT_SECONDS)
        wait_until(lambda: client.get_status().trainer_warning, "the warning")
        status, weights = fleet.run_script("hubfleet status"), decode_file(client.get_model_file(2))
        assert len(client.get_round(2).updates) == 3
    finally:
        for process in processes:
            process.kill()
            process.wait()

    assert "averages as parameters: a.ema; separate tensors that the fleet ties: input = output." in status
    assert weights["input"].all()
    assert weights["input"].tolist() == weights["output"].T.tolist()
