"""A model that exceeds the memory of the boxes is refused, and a committed one can still be replaced."""

import json
import subprocess
from contextlib import closing

import numpy as np
import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import wait_until
from tests.programs import find_program


def test_peers_without_the_memory_for_the_model_stay_up_roll_it_back_and_refuse_it_again(tmp_path):
    with closing(
        OperatedFleet(tmp_path, {"a": 2, "b": 1}, Settings(1.0, 5.0, heartbeat_interval=2.0))
    ) as fleet:
        fleet.provision(fleet.names, encode_weights({"weight": np.ones(1000, np.float32)}))
        (tmp_path / "large.safetensors").write_bytes(
            encode_weights({"weight": np.ones(20_000_000, np.float32)})
        )
        fleet.start(*fleet.names)
        fleet.wait_until_voting(*fleet.names)
        large_round = json.loads(fleet.run_script("hubfleet model set --file large.safetensors --json"))[
            "round"
        ]
        for name in fleet.names:
            fleet.clients[name].wait_for_round(large_round, 120)
        for name in fleet.names:
            fleet.stop(name)

        wrapper = [find_program("prlimit"), "--data=650000000"]
        fleet.start(*fleet.names, trainer="noop", wrapper=wrapper)
        fleet.wait_until_voting(*fleet.names)
        client = fleet.clients["a-1"]
        assert "RLIMIT_DATA (ulimit -d) is 650 MB" in client.get_status().trainer_error
        with pytest.raises(UnavailableError, match="MB of memory"):
            client.submit_update(
                {"weight": np.ones(1, np.float32)}, base_round=large_round, sample_count=1, timeout=5
            )

        small_round = json.loads(fleet.run_script("hubfleet model set --round 0 --json"))["round"]

        def has_trained():
            status = client.get_status()
            return (status.round or 0) > small_round and len(client.get_round(status.round).updates) == 3

        wait_until(has_trained, "a round with the updates of all peers")
        assert client.get_status().trainer_error is None
        result = subprocess.run(
            ["hubfleet", "model", "set", "--file", "large.safetensors"],
            cwd=tmp_path,
            env=fleet.environment,
            capture_output=True,
            text=True,
        )
        assert (result.returncode, "lack the memory for the model: a-1" in result.stderr) == (1, True), (
            result.stderr
        )
        assert client.get_ledger().roster.last_replacement_round == small_round
