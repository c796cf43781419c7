"""An upgrade is refused if the trainer cannot start in the staged release, but a committed one reaches every box."""

import subprocess
from contextlib import closing

import pytest
import safetensors.numpy

from hubfleet.ledger.roster import Settings
from hubfleet.service.trainer_check import SLOW_START_SECONDS
from promise_check.releases import build_release, find_package, stage_release
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import create_tensors, wait_until

TRAINER_SOURCE = """
import importlib.metadata, os, time

class Trainer:
    def __init__(self, name, site, settings):
        with open("starts", "a") as file:
            file.write("x")
        time.sleep({delay})
        if os.path.exists(f"broken-{{name}}-{{importlib.metadata.version('hubfleet')}}"):
            raise RuntimeError("no\\ndriver")

    def fit(self, weights, context):
        return None
"""


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    settings = Settings(round_period=2, collect_timeout=2, heartbeat_interval=1)
    with closing(OperatedFleet(tmp_path, {"north": 3}, settings)) as fleet:
        fleet.provision(fleet.names, safetensors.numpy.save(create_tensors(0)))
        yield fleet


def stage_next_release(fleet):
    (command,) = build_release(find_package([]), fleet.directory / "90.0.0", 0)
    for name in fleet.names:
        stage_release(fleet.directory / "90.0.0", fleet.get_peer_directory(name))
    return command


def test_upgrade_is_refused_until_the_trainer_starts_in_the_staged_release(fleet, tmp_path):
    (tmp_path / "checked.py").write_text(TRAINER_SOURCE.format(delay=0))
    name = fleet.names[1]
    (marker := tmp_path / f"broken-{name}-90.0.0").touch()
    stage_next_release(fleet)
    fleet.start(*fleet.names, trainer="checked:Trainer")
    fleet.wait_until_voting(*fleet.names)

    def run_upgrade():
        return subprocess.run(
            ["hubfleet", "upgrade", "90.0.0"], env=fleet.environment, capture_output=True, text=True
        )

    def is_cause_reported():
        result = run_upgrade()
        assert result.returncode == 1, result
        return f"{name} (90.0.0: hubfleet: error: the trainer fails: RuntimeError: no driver" in result.stderr

    wait_until(is_cause_reported, "the refusal names the cause")
    marker.unlink()
    wait_until(lambda: run_upgrade().returncode == 0, "the upgrade is accepted")


def test_box_with_a_failing_trainer_follows_a_committed_upgrade(fleet, tmp_path):
    (tmp_path / "checked.py").write_text(TRAINER_SOURCE.format(delay=0))
    name = fleet.names[1]
    stage_next_release(fleet)
    fleet.start(*fleet.names)
    fleet.wait_until_voting(*fleet.names)
    # The check of the switch fails for another reason, until the box has restarted with its trainer.
    script = tmp_path / "90.0.0" / "bin" / "hubfleet"
    proof_path = fleet.get_peer_directory(name) / "data" / "upgrade"
    guard = f'case "$*" in *--trainer*) ;; *{name}*) test -e {proof_path} && exit 1;; esac\nexec'
    script.write_text(script.read_text().replace("exec", guard, 1))
    wait_until(
        lambda: subprocess.run(["hubfleet", "upgrade", "90.0.0"], env=fleet.environment).returncode == 0,
        "the upgrade is accepted",
    )
    wait_until(lambda: fleet.clients[name].get_status().upgrade_error, "the box has the proof")
    fleet.stop(name)

    (tmp_path / f"broken-{name}-90.0.0").touch()
    fleet.start(name, trainer="checked:Trainer")

    wait_until(lambda: fleet.clients[name].get_status().release == "90.0.0", "the box has switched")
    wait_until(lambda: "driver" in str(fleet.clients[name].get_status().trainer_error), "its trainer fails")


def test_result_of_a_slow_check_is_reused_until_the_trainer_changes(fleet, tmp_path):
    source_path, name = tmp_path / "checked.py", fleet.names[0]
    source_path.write_text(TRAINER_SOURCE.format(delay=SLOW_START_SECONDS))
    command = [
        stage_next_release(fleet),
        "run",
        fleet.get_peer_directory(name),
        "--trainer=checked:Trainer",
        "--check",
    ]

    def run_check():
        """Return the exit code, and how often the trainer has started."""
        return subprocess.run(command).returncode, len((tmp_path / "starts").read_text())

    assert [run_check(), run_check()] == [(0, 1), (0, 1)]
    (marker := tmp_path / f"broken-{name}-90.0.0").touch()
    source_path.write_text(source_path.read_text() + "\n")
    assert [run_check(), run_check()] == [(1, 2), (1, 2)]
    marker.unlink()
    assert run_check() == (0, 3)
