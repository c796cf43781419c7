"""`hubfleet cluster up` as a user runs it."""

import json
import os
import pty
import shutil
import signal
import subprocess
from contextlib import ExitStack, suppress

import psutil
import pytest

from hubfleet import Client
from hubfleet.cluster.ports import reclaim_ports, reserve_ports
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.transport.address import parse_address
from tests.launcher.support import (
    COMMAND,
    HEARTBEAT_INTERVAL,
    TIMEOUT_SECONDS,
    assert_error_line,
    is_alive,
    parse_json_lines,
    run_command,
    start_command,
    wait_until,
)

PEER_COUNT = 5
SMALL_FLEET = (
    *("cluster", "up", "--peers", PEER_COUNT, "--parameters", 2000),
    *("--heartbeat-interval", HEARTBEAT_INTERVAL, "--round-period", 0.2),
)


def wait_for_peers(launcher):
    """Return the launcher's children once it has printed round 1."""
    assert json.loads(launcher.stdout.readline())["round"] == 1
    peers = psutil.Process(launcher.pid).children()
    assert len(peers) == PEER_COUNT
    return peers


def test_plain_output_has_one_line_per_round_and_a_summary():
    result = run_command(*SMALL_FLEET, "--rounds", 3)
    assert result.returncode == 0, result.stderr
    round_lines = [line for line in result.stdout.splitlines() if line.startswith("round ")]
    assert [line.split()[1] for line in round_lines] == ["1", "2", "3"]
    assert all(word in round_lines[-1] for word in ("hubs", "updates", "accuracy", "loss"))
    assert "Summary" in result.stdout and "\x1b" not in result.stdout


def test_terminal_output_has_a_live_status_and_restores_the_cursor():
    reader, writer = pty.openpty()
    command = [*COMMAND, *map(str, SMALL_FLEET), "--rounds", "2"]
    output = b""
    with subprocess.Popen(command, stdout=writer, env=os.environ | {"TERM": "xterm"}) as launcher:
        os.close(writer)
        with open(reader, "rb", buffering=0) as terminal, suppress(OSError):
            while chunk := terminal.read(4096):
                output += chunk
    assert launcher.returncode == 0
    assert b"held by" in output and b"Summary" in output
    assert output.rindex(b"\x1b[?25h") > output.rindex(b"\x1b[?25l")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_stop_signal_ends_every_peer_before_the_launcher(signal_number):
    with start_command(*SMALL_FLEET, "--json") as launcher:
        peers = wait_for_peers(launcher)
        os.killpg(launcher.pid, signal_number)
        _, stderr = launcher.communicate(timeout=TIMEOUT_SECONDS)
    assert (launcher.returncode, stderr) == (0, "")
    assert not any(map(is_alive, peers))


def test_sigkill_of_the_launcher_ends_every_peer_even_a_paused_one(tmp_path):
    with start_command(*SMALL_FLEET, "--json", "--directory", tmp_path) as launcher:
        peers = wait_for_peers(launcher)
        peers[0].suspend()
        launcher.kill()
        wait_until(lambda: not any(map(is_alive, peers)))


def test_dead_peer_is_reported_and_rounds_continue():
    with start_command(*SMALL_FLEET, "--json") as launcher:
        wait_for_peers(launcher)[0].kill()
        assert "signal 9" in launcher.stderr.readline()
        for _ in range(3):
            wait_until(lambda: json.loads(launcher.stdout.readline())["update_count"] == PEER_COUNT - 1)
        launcher.terminate()
        assert launcher.wait(TIMEOUT_SECONDS) == 0


def test_loss_of_the_quorum_ends_the_launcher_with_an_error():
    with start_command(*SMALL_FLEET, "--json") as launcher:
        peers = wait_for_peers(launcher)
        for peer in peers[:3]:
            peer.kill()
        _, stderr = launcher.communicate(timeout=TIMEOUT_SECONDS)
    assert launcher.returncode == 1 and "quorum" in stderr and "Traceback" not in stderr
    assert not any(map(is_alive, peers))


def test_launcher_continues_while_peers_that_were_restarted_by_hand_complete_the_quorum(tmp_path):
    with start_command(*SMALL_FLEET, "--json", "--directory", tmp_path) as launcher, ExitStack() as stack:
        for peer in wait_for_peers(launcher)[:3]:
            peer.terminate()
            warning = launcher.stderr.readline()
            assert warning.startswith("warning: peer "), warning
            path = tmp_path / "peers" / warning.split()[2]
            command = [*COMMAND, "run", str(path), "--trainer", "synthetic"]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            latest_round = Client.from_peer_directory(path).wait_for_round(1, TIMEOUT_SECONDS).round
        while json.loads(launcher.stdout.readline())["round"] < latest_round + 3:
            pass

        stack.close()
        _, stderr = launcher.communicate(timeout=TIMEOUT_SECONDS)
    assert launcher.returncode == 1 and "quorum" in stderr


def test_directory_resumes_after_a_member_was_exchanged_for_one_of_another_name(tmp_path):
    with reserve_ports(2) as ports:
        with start_command(*SMALL_FLEET, "--json", "--directory", tmp_path) as launcher:
            wait_for_peers(launcher)
            inventory_path = tmp_path / "added.csv"
            inventory_path.write_text(
                f"name,site,address,api_address\nadded,yard000,127.0.0.1:{ports[0]},127.0.0.1:{ports[1]}\n"
            )
            options = "--peer-directory", tmp_path / "peers/peer0", "--admin-directory", tmp_path / "admin"
            parse_json_lines(run_command("members", "remove", "peer4", "--json", *options))
            parse_json_lines(run_command("members", "add", "--inventory", inventory_path, "--json", *options))
            launcher.terminate()
            launcher.communicate(timeout=TIMEOUT_SECONDS)
        shutil.rmtree(tmp_path / "peers/peer4")
        result = run_command("cluster", "up", "--json", "--rounds", 3, "--directory", tmp_path)
    assert len(parse_json_lines(result)) == 3 and "peer4" not in result.stderr
    assert (tmp_path / "logs/added.log").exists()


def test_directory_resumes_a_stopped_fleet(tmp_path):
    first_run = parse_json_lines(run_command(*SMALL_FLEET, "--json", "--rounds", 2, "--directory", tmp_path))
    assert [line["round"] for line in first_run] == [1, 2]
    configs = [PeerDirectory(path).config for path in (tmp_path / "peers").iterdir()]
    addresses = [address for config in configs for address in (config.listen_address, config.api_address)]
    with reclaim_ports(parse_address(address)[1] for address in addresses):
        assert_error_line(run_command("cluster", "up", "--directory", tmp_path, "--peers", 6), "--peers 6")
        second_run = parse_json_lines(
            run_command(
                "cluster", "up", "--json", "--rounds", 3, "--directory", tmp_path, "--peers", PEER_COUNT
            )
        )
    first_round = second_run[0]["round"]
    assert first_round > 2
    assert [line["round"] for line in second_run] == [first_round, first_round + 1, first_round + 2]
    assert len({line["model_hash"] for line in first_run + second_run[1:]}) == 4


def test_failing_trainer_is_reported(tmp_path):
    (tmp_path / "broken.py").write_text(
        "class Trainer:\n"
        "    def __init__(self, name, site, settings): pass\n"
        "    def fit(self, weights, context): raise RuntimeError('camera offline')\n"
    )
    with start_command(*SMALL_FLEET, "--trainer", "broken:Trainer", cwd=tmp_path) as launcher:
        assert "camera offline" in launcher.stderr.readline()
        launcher.terminate()
        assert launcher.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("--peers", 2), "--peers must be at least 3"),
        (("--peers", 4, "--sites", 5), "--sites"),
        (("--round-period", -1), "--round-period"),
        (("--trainer", "missing_module:create"), "missing_module"),
        (("--parameters", 10**13), "GiB of memory"),
        (("--parameters", 10**13), "GiB of disk space"),
    ],
)
def test_invalid_options_are_refused_before_anything_is_written(tmp_path, arguments, expected_text):
    assert_error_line(run_command("cluster", "up", "--directory", tmp_path, *arguments), expected_text)
    assert not list(tmp_path.iterdir())


def test_unrelated_directory_is_left_alone(tmp_path):
    (tmp_path / "notes.txt").write_text("text")
    assert_error_line(run_command("cluster", "up", "--directory", tmp_path), "not empty")
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_low_file_limit_is_named():
    command = ["bash", "-c", 'ulimit -n 130 && exec "$@"', "bash", *COMMAND, "cluster", "up"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert_error_line(result, "open files")


def test_rounds_are_reported_after_a_running_member_is_removed(tmp_path):
    with start_command(*SMALL_FLEET, "--json", "--directory", tmp_path) as launcher:
        wait_for_peers(launcher)
        directories = (
            "--peer-directory",
            tmp_path / "peers" / "peer0",
            "--admin-directory",
            tmp_path / "admin",
        )
        (change,) = parse_json_lines(run_command("members", "remove", "peer4", "--json", *directories))
        while json.loads(launcher.stdout.readline())["round"] < change["round"] + 3:
            pass
        launcher.terminate()
        assert "peer peer4 is locked out" in launcher.communicate(timeout=TIMEOUT_SECONDS)[1]


def test_round_that_is_pruned_before_it_is_reported_is_left_out(tmp_path):
    with start_command(*SMALL_FLEET, "--json", "--directory", tmp_path) as launcher:
        wait_for_peers(launcher)
        peer_directory = tmp_path / "peers" / "peer0"
        directories = "--peer-directory", peer_directory, "--admin-directory", tmp_path / "admin"
        launcher.send_signal(signal.SIGSTOP)
        client = Client.from_peer_directory(peer_directory)
        oldest_round = client.wait_for_round(0, TIMEOUT_SECONDS).round + 4
        parse_json_lines(run_command("members", "update", "--max-staleness", 1, "--json", *directories))
        client.wait_for_round(oldest_round + 2, TIMEOUT_SECONDS)
        (change,) = parse_json_lines(
            run_command("prune", "--before", oldest_round, "--yes", "--json", *directories)
        )
        launcher.send_signal(signal.SIGCONT)
        while json.loads(launcher.stdout.readline())["round"] < change["round"]:
            pass
        launcher.terminate()
        warnings = launcher.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert f"round {oldest_round - 1} was pruned before" in warnings and launcher.returncode == 0
