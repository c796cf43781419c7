"""A start and a stop of the original release, on real processes, around its switch to a later one."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing

import pytest
import safetensors.numpy

from hubfleet.ledger.roster import Settings
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.test_upgrade import TRAINER_SOURCE, Upgrades
from tests.cluster.workload import TIMEOUT_SECONDS, create_tensors, wait_until

INTERRUPTED_PEER_SOURCE = """
import gc, os, signal, sys
from hubfleet.cli.main import main
from hubfleet.context import RestartRequiredError
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.upgrade.proof import Release
from hubfleet.upgrade.switch import SwitchRequiredError, UpgradeSwitch

async def end_first_peer(self):
    UpgradeSwitch.run_peer = run_peer
    function = {function}

    def send_signal(*arguments):
        {function} = function
        signal.raise_signal({signal_number})
        return function(*arguments)

    {function} = send_signal
    raise {error}

run_peer, UpgradeSwitch.run_peer = UpgradeSwitch.run_peer, end_first_peer
main()
"""


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    settings = Settings(round_period=2, collect_timeout=2, heartbeat_interval=1)
    with closing(OperatedFleet(tmp_path, {"north": 3, "south": 2}, settings)) as fleet:
        fleet.provision(fleet.names, safetensors.numpy.save(create_tensors(0)))
        yield fleet


def upgrade_fleet(upgrades, version, format_increment, *running_names):
    upgrades.stage(version, format_increment, *upgrades.fleet.names)
    upgrades.fleet.wait_until_voting(*running_names)
    wait_until(lambda: upgrades.run(f"upgrade {version}").returncode == 0, "the upgrade is accepted")
    upgrades.command = upgrades.fleet.directory / version / "bin" / "hubfleet"
    upgrades.wait_for_release(version, *running_names)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT], ids=["SIGTERM", "SIGINT"])
@pytest.mark.parametrize(
    ("error", "function"),
    [
        ("SwitchRequiredError(Release(90, 0, 0))", "shared_stderr.drain"),
        ("SwitchRequiredError(Release(90, 0, 0))", "os.execv"),
        ("RestartRequiredError('of the test')", "gc.collect"),
    ],
    ids=["before_exec", "in_exec", "before_restart"],
)
def test_stop_signal_between_two_event_loops_ends_the_peer(fleet, error, function, signal_number):
    Upgrades(fleet).stage("90.0.0", 0, name := fleet.names[0])
    # As pip's script does, this one starts no shell, which may reset the signal mask.
    release = fleet.directory / "90.0.0"
    lines = [f"#!{sys.executable}", f"import sys; sys.path.insert(0, {os.fspath(release / 'lib')!r})"]
    (release / "bin" / "hubfleet").write_text(
        "\n".join([*lines, "from hubfleet.cli.main import main; main()"])
    )
    source = INTERRUPTED_PEER_SOURCE.format(error=error, function=function, signal_number=int(signal_number))

    command = [sys.executable, "-c", source, "run", fleet.get_peer_directory(name)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode == 0, result
    assert ("switching to release" if "Switch" in error else "restarting") in result.stderr


def test_peer_starts_with_a_trainer_that_only_the_running_release_has(fleet):
    upgrades, (*_, restarted, wiped) = Upgrades(fleet), fleet.names
    fleet.start(*fleet.names)
    upgrade_fleet(upgrades, "90.0.0", 1, *fleet.names)
    (fleet.directory / "90.0.0" / "lib" / "counting.py").write_text(TRAINER_SOURCE)
    fleet.stop(restarted)
    fleet.stop(wiped)
    shutil.rmtree(fleet.get_peer_directory(wiped) / "data")

    fleet.start(restarted, wiped, trainer="counting:Trainer")

    upgrades.wait_for_release("90.0.0", restarted, wiped)

    def list_trainer_versions():
        members = upgrades.list_members()
        return [members.get(name, {}).get("trainer_version") for name in (restarted, wiped)]

    wait_until(lambda: list_trainer_versions() == ["counting:Trainer 2.7"] * 2, "both trainers run")


def test_missing_trainer_is_reported_while_a_later_release_is_installed(fleet):
    Upgrades(fleet).stage("90.0.0", 1, name := fleet.names[0])

    fleet.start(name, trainer="absent:Trainer")

    client = fleet.clients[name]
    wait_until(lambda: "'absent' is neither installed" in str(client.get_status().trainer_error), "the error")


@pytest.mark.parametrize("deleted_path", [None, "lib/hubfleet/service"], ids=["whole", "in_part"])
def test_absent_box_follows_after_the_release_of_its_store_is_deleted(fleet, deleted_path):
    upgrades, (*others, absent) = Upgrades(fleet), fleet.names
    fleet.start(*fleet.names)
    upgrade_fleet(upgrades, "90.0.0", 1, *fleet.names)
    round_number = fleet.clients[absent].get_status().round
    wait_until(lambda: fleet.clients[absent].get_status().round > round_number + 1, "the store is migrated")
    fleet.stop(absent)
    upgrade_fleet(upgrades, "90.1.0", 2, *others)
    release_path = fleet.get_peer_directory(absent) / "releases" / "90.0.0"
    if deleted_path:
        shutil.rmtree(release_path / deleted_path)
    else:
        release_path.unlink()

    fleet.start(absent)

    upgrades.wait_for_release("90.1.0", absent)


def test_failing_trainer_does_not_keep_a_box_from_its_release_while_a_later_one_is_staged(fleet):
    upgrades, (*_, restarted) = Upgrades(fleet), fleet.names
    fleet.start(*fleet.names)
    upgrade_fleet(upgrades, "90.0.0", 1, *fleet.names)
    upgrades.stage("90.1.0", 2, restarted)
    (fleet.directory / "failing.py").write_text("def create(*arguments, **options):\n    raise OSError\n")
    fleet.stop(restarted)

    fleet.start(restarted, trainer="failing:create")

    upgrades.wait_for_release("90.0.0", restarted)
