"""`hubfleet run` and `cluster start` on provisioned peers."""

import json
import os
import signal
import socket

import pytest

from hubfleet import Client
from hubfleet.cluster.local_fleet import open_local_fleet
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.peer.peer import Peer
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.process import run_peer
from hubfleet.transport.address import parse_address
from tests.launcher.support import (
    HEARTBEAT_INTERVAL,
    TIMEOUT_SECONDS,
    assert_error_line,
    run_command,
    start_command,
    wait_until,
)


@pytest.fixture
def paths():
    options = {"peers": 3, "parameters": 2000, "heartbeat_interval": HEARTBEAT_INTERVAL, "round_period": 0.2}
    with open_local_fleet(None, options) as fleet:
        yield list(fleet.peer_directories.values())


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_run_logs_json_without_secrets_and_stops_cleanly(paths, signal_number):
    directory = PeerDirectory(paths[0])
    token = directory.read_token()
    with start_command("run", paths[0], "--trainer", "noop", "--log-level", "debug") as peer:
        assert json.loads(peer.stderr.readline())["message"] == "started"
        assert_error_line(run_command("run", paths[0]), "already in use")
        with socket.create_connection(parse_address(directory.config.api_address)) as connection:
            connection.sendall(f"GET / HTTP/1.1\r\nAuthorization: Bearer {token}\0\r\n\r\n".encode())
            assert b" 400 " in connection.recv(4096)
        peer.send_signal(signal_number)
        assert peer.wait(TIMEOUT_SECONDS) == 0
        log = peer.stderr.read()
    assert [json.loads(line)["message"] for line in log.splitlines()][-1] == "stopped"
    assert token not in log


@pytest.mark.parametrize("setting_name", ["api_address", "listen_address"])
def test_port_in_use_is_named(paths, setting_name):
    address = getattr(PeerDirectory(paths[0]).config, setting_name)
    with socket.create_server(parse_address(address)):
        result = run_command("run", paths[0], "--log-level", "error")
    assert_error_line(result, address)
    assert "in use" in result.stderr


def test_missing_peer_directory_and_stopped_peer_are_named(paths, tmp_path):
    assert_error_line(run_command("run", tmp_path), "peer.toml")
    assert_error_line(run_command("status", "--peer-directory", paths[0]), "cannot reach")


def test_crash_of_the_core_exits_with_its_traceback(paths, tmp_path):
    async def raise_error(self):
        raise AssertionError("broken invariant")

    def run_broken_peer(path, trainer_spec):
        Peer.run = raise_error
        run_peer(path, trainer_spec)

    with ProcessGroup({"a": paths[0]}, log_directory=tmp_path, target=run_broken_peer) as group:
        group.start("a")
        wait_until(lambda: not group.is_running("a"))
        assert group.get_exit_code("a") == 1
    log = (tmp_path / "a.log").read_text()
    assert "Traceback" in log and log.endswith("AssertionError: broken invariant\n")


def test_shares_form_one_fleet_and_a_renamed_directory_is_not_fenced(paths, tmp_path):
    client = Client.from_peer_directory(paths[2])
    command = ("cluster", "start", "--trainer", "noop", "--log-directory", tmp_path)
    with start_command(*command, *paths[:2]) as share:
        with start_command(*command, paths[2]) as other_share:
            client.wait_for_round(2, TIMEOUT_SECONDS)
            assert_error_line(run_command("run", paths[2]), "already in use")
            other_share.terminate()
            assert other_share.wait(TIMEOUT_SECONDS) == 0

        paths[2].rename(tmp_path / "moved")
        # A quorum is all three peers, so rounds continue only if the moved peer votes.
        stopped_round = Client.from_peer_directory(paths[0]).get_status().round
        with start_command(*command, tmp_path / "moved"):
            assert client.wait_for_round(stopped_round + 3, TIMEOUT_SECONDS).fence_reason is None
        share.terminate()
        assert share.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_stop_signal_before_the_event_loop_starts_exits_with_0(tmp_path, signal_number):
    os.mkfifo(tmp_path / "peer.toml")
    # Opening the FIFO returns once the peer reads its configuration.
    with start_command("run", tmp_path) as peer:
        with (tmp_path / "peer.toml").open("wb"):
            peer.send_signal(signal_number)
        assert peer.wait(TIMEOUT_SECONDS) == 0
