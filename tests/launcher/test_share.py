"""`hubfleet cluster start` with an inventory, on two loopback addresses, and when it replaces `cluster up`."""

import shutil

import pytest

from hubfleet import Client
from hubfleet.cluster.local_fleet import open_local_fleet
from hubfleet.cluster.ports import reserve_ports
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Settings
from hubfleet.provisioning.fleet import create_fleet
from hubfleet.provisioning.inventory import read_inventory
from hubfleet.training.loader import create_initial_model
from tests.launcher.support import (
    HEARTBEAT_INTERVAL,
    TIMEOUT_SECONDS,
    assert_error_line,
    run_command,
    start_command,
)

HOSTS = {"a": "127.0.0.1", "b": "127.0.0.1", "c": "127.0.0.2"}


@pytest.fixture
def command(tmp_path):
    inventory = tmp_path / "peers.csv"
    with reserve_ports(2 * len(HOSTS)) as ports:
        lines = [
            f"{name},{name},{host}:{ports.pop()},127.0.0.1:{ports.pop()}" for name, host in HOSTS.items()
        ]
        inventory.write_text("\n".join(["name,site,address,api_address", *lines]))
        settings = Settings(round_period=0.2, heartbeat_interval=HEARTBEAT_INTERVAL)
        create_fleet(
            read_inventory(inventory), create_initial_model("noop", 2000), settings, tmp_path / "fleet"
        )
        yield "cluster", "start", "--inventory", inventory, "--fleet-directory", tmp_path / "fleet"


def test_each_host_runs_its_own_peers(command, tmp_path):
    command = (*command, "--trainer", "noop", "--log-directory", tmp_path)
    with (
        start_command(*command, "--host", "127.0.0.1") as first,
        start_command(*command, "--host", "127.0.0.2") as second,
    ):
        assert (first.stdout.readline(), second.stdout.readline()) == (
            "Started 2 peers.\n",
            "Started 1 peer.\n",
        )
        client = Client.from_peer_directory(tmp_path / "fleet" / "peers" / "c")
        client.wait_for_round(1, TIMEOUT_SECONDS)
        assert sorted(client.get_round(1).voters) == list(HOSTS)


def test_wrong_selection_is_named(command, tmp_path):
    assert_error_line(run_command(*command), "--host")
    assert_error_line(run_command(*command, "--host", "127.0.0.3"), "127.0.0.1, 127.0.0.2")
    shutil.rmtree(tmp_path / "fleet" / "peers" / "b")
    assert_error_line(run_command(*command, "--host", "127.0.0.1"), "b/peer.toml does not exist")


def test_local_fleet_reopens_beside_retired_directories_but_not_with_added_members(tmp_path):
    with open_local_fleet(tmp_path, {"peers": 3, "parameters": 2000}):
        (tmp_path / "peers" / ".retired").mkdir()
    with open_local_fleet(tmp_path, {}) as fleet:
        assert fleet.is_resumed
    (tmp_path / "peers" / "added").mkdir()
    with pytest.raises(ConfigurationError, match="cluster start"), open_local_fleet(tmp_path, {}):
        pass
