"""The delta of an int8 model is 8 times its file, which a catch-up and the warnings must allow for (promise P4)."""

import re
import subprocess
from pathlib import Path

import numpy as np

from hubfleet.model.files import encode_weights
from tests.cluster.workload import WorkloadFactory
from tests.compatibility.stored_fleet import build_command

MODEL_SIZE = 10**6
TENSORS = {"weight": np.zeros(MODEL_SIZE, np.int8)}


def test_peer_that_missed_one_round_downloads_the_model_instead_of_the_delta(
    create_workload: WorkloadFactory, monkeypatch
) -> None:
    monkeypatch.setattr("tests.cluster.conftest.create_tensors", lambda seed: TENSORS)
    workload = create_workload(round_period=500.0)
    fleet = workload.fleet
    *others, absent = fleet.names
    fleet.kill(absent)
    for name in others:
        fleet.clients[name].submit_update(
            {"weight": np.ones(MODEL_SIZE, np.int8)}, base_round=0, sample_count=1
        )
    workload.wait_for_round(1, *others)

    fleet.start(absent)

    assert workload.wait_for_round(1, absent) == 1
    metric = re.search(
        r"^hubfleet_received_bytes\S* (\S+)", fleet.clients[absent].get_metrics(), re.MULTILINE
    )
    assert MODEL_SIZE < float(metric[1]) < 3 * MODEL_SIZE


def test_init_counts_the_size_of_an_update_in_its_link_bound_and_warnings(tmp_path: Path) -> None:
    rows = [f"p{index},s{index},127.0.0.1:{7000 + index},0.2,8" for index in range(3)]
    (tmp_path / "peers.csv").write_text("\n".join(["name,site,address,uplink_mbit,downlink_mbit", *rows]))
    (tmp_path / "model").write_bytes(encode_weights(TENSORS))
    options = "--inventory", "peers.csv", "--model", "model", "--output-directory", "fleet"

    result = subprocess.run(build_command("init", *options), capture_output=True, text=True, cwd=tmp_path)

    assert float(re.search(r"Link bound: ([\d.]+) s", result.stdout)[1]) > 320
    assert "too slow for the round: 320.0 s to upload an update" in result.stdout
