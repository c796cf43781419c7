"""`hubfleet upgrade` on real processes, into builds with higher wire and store versions."""

import json
import shutil
import subprocess
from contextlib import closing

import pytest
import safetensors.numpy

from hubfleet.ledger.roster import Settings
from hubfleet.service.releases import VERSION
from promise_check.releases import build_release, find_package, stage_release
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import create_tensors, wait_until

TRAINER_SOURCE = """
import hubfleet
__version__ = "2.7"

class Trainer:
    def __init__(self, name, site, settings):
        pass

    def fit(self, weights, context):
        return hubfleet.FitResult({name: values + 1 for name, values in weights.items()}, 1)
"""


class Upgrades:
    def __init__(self, fleet):
        self.fleet = fleet
        self.command = "hubfleet"

    def stage(self, version, format_increment, *names):
        if not (directory := self.fleet.directory / version).exists():
            build_release(find_package([]), directory, format_increment)
        for name in names:
            stage_release(directory, self.fleet.get_peer_directory(name))

    def run(self, arguments):
        command = [self.command, *arguments.split()]
        return subprocess.run(command, env=self.fleet.environment, capture_output=True, text=True)

    def upgrade(self, version):
        result = self.run(f"upgrade {version} --json")
        assert result.returncode == 0, result
        self.command = self.fleet.directory / version / "bin" / "hubfleet"
        return json.loads(result.stdout)

    def list_members(self):
        return {
            item["name"]: item for item in map(json.loads, self.run("members --json").stdout.splitlines())
        }

    def get_problems(self, name):
        result = self.run(f"status --json --peer-directory {self.fleet.get_peer_directory(name)}")
        return "; ".join(json.loads(result.stdout)["problems"])

    def wait_for_release(self, version, *names):
        clients = [self.fleet.clients[name] for name in names]
        wait_until(
            lambda: all(item.get_status().release == version for item in clients), f"{names} run {version}"
        )
        self.fleet.wait_until_voting(*names)


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "counting.py").write_text(TRAINER_SOURCE)
    settings = Settings(round_period=2, collect_timeout=2, heartbeat_interval=1)
    with closing(OperatedFleet(tmp_path, {"north": 5, "south": 2, "east": 1}, settings)) as fleet:
        fleet.provision(fleet.names[:-1], safetensors.numpy.save(create_tensors(0)))
        yield fleet


def test_fleet_switches_twice_and_absent_boxes_follow(fleet):
    upgrades, (*members, added) = Upgrades(fleet), fleet.names
    first, wiped, damaged, *_, absent, late = members
    fleet.start(first, trainer="counting:Trainer")
    fleet.start(*members[1:])
    fleet.wait_until_voting(*members)

    upgrades.stage("90.0.0", 1, *members[:-2])
    broken = fleet.get_peer_directory(late) / "releases" / "90.0.0"
    build_release(find_package([]), broken, 1)
    (broken / "lib" / "hubfleet" / "consensus" / "state.py").unlink()
    refusal = upgrades.run("upgrade 90.0.0")
    assert refusal.returncode == 1
    assert "5 of 7 members are ready for release 90.0.0, and an upgrade needs 6" in refusal.stderr
    assert f"{absent} (not installed), {late} (90.0.0: ModuleNotFoundError" in refusal.stderr

    upgrades.stage("90.0.0", 1, absent)
    fleet.kill(wiped)  # An installed release that no commit names is not started.
    fleet.start(wiped)
    upgrades.wait_for_release(VERSION, *members)
    wait_until(
        lambda: upgrades.list_members()[first]["trainer_version"] == "counting:Trainer 2.7", "it is listed"
    )
    listed = {
        name: (item["release"], item["staged_releases"]) for name, item in upgrades.list_members().items()
    }
    assert listed == {name: (VERSION, ["90.0.0"] * (name != late)) for name in members}

    assert upgrades.upgrade("90.0.0")["unready"] == [late]
    upgrades.wait_for_release("90.0.0", *members[:-1])
    wait_until(
        lambda: "release 90.0.0: ModuleNotFoundError" in upgrades.get_problems(late), "the box says why"
    )
    wait_until(lambda: f"not upgraded: {late}" in upgrades.get_problems(first), "the fleet names the box")
    wait_until(lambda: upgrades.list_members()[late]["release"] == VERSION, "members has its release")
    shutil.rmtree(broken)
    upgrades.stage("90.0.0", 1, late)
    upgrades.wait_for_release("90.0.0", late)

    fleet.stop(absent)
    upgrades.stage("90.1.0", 2, *members)
    assert upgrades.upgrade("90.1.0")["unready"] == [absent]
    upgrades.wait_for_release("90.1.0", *members[:-2], late)
    assert "cannot return to 90.0.0" in upgrades.run("upgrade 90.0.0").stderr

    fleet.kill(wiped)
    fleet.kill(damaged)
    shutil.rmtree(fleet.get_peer_directory(wiped) / "data")
    (fleet.get_peer_directory(damaged) / "data" / "upgrade").unlink()
    fleet.start(absent, wiped, damaged)  # With the first release's command line.
    upgrades.wait_for_release("90.1.0", *members)
    assert (
        upgrades.run(f"members add --inventory {fleet.write_inventory('added.csv', [added])}").returncode == 0
    )
    upgrades.stage("90.1.0", 2, added)
    fleet.start(added)
    upgrades.wait_for_release("90.1.0", added)

    client = fleet.clients[added]
    wait_until(lambda: client.get_round(client.get_status().round).updates, "the trainer contributes")
    audit = upgrades.run(f"audit --all --fleet-directory {fleet.directory / 'fleet'}")
    assert audit.returncode == 0, audit
