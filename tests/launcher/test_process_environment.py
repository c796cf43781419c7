"""A peer works with stalled or closed streams, without disk statistics, and after a change of its address."""

import contextlib
import json
import os
import select
import shutil
import socket
import subprocess
import time

import psutil
import pytest

from hubfleet import Client
from hubfleet.cluster.local_fleet import open_local_fleet
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.process import run_peer
from hubfleet.transport.address import parse_address
from tests.launcher.support import (
    COMMAND,
    HEARTBEAT_INTERVAL,
    TIMEOUT_SECONDS,
    assert_error_line,
    is_alive,
    run_command,
    run_fleet,
    wait_until,
)

ABSENT_HOST = "192.0.2.1"  # Reserved for documentation. It is only bound, never dialled.
VERBOSE_TRAINER = """
from hubfleet import FitResult

class Trainer:
    def __init__(self, name, site, settings):
        pass

    def fit(self, weights, context):
        print("step " * 100_000)
        return FitResult(weights, 1)
"""


@pytest.fixture
def local_fleet():
    options = {"peers": 3, "parameters": 2000, "heartbeat_interval": HEARTBEAT_INTERVAL, "round_period": 0.2}
    with open_local_fleet(None, options) as fleet:
        yield fleet


@pytest.fixture
def peer_path(local_fleet):
    """The directory of a peer without which its running fleet has no quorum."""
    (_, path), *others = local_fleet.peer_directories.items()
    with ProcessGroup(dict(others), "noop", local_fleet.log_directory) as group:
        group.start_all()
        yield path


@pytest.fixture
def full_pipe():
    """The read and the write descriptor."""
    read_descriptor, write_descriptor = os.pipe()
    while select.select((), (write_descriptor,), (), 0)[1]:
        os.write(write_descriptor, b"\n" * select.PIPE_BUF)
    yield read_descriptor, write_descriptor
    os.close(read_descriptor)
    os.close(write_descriptor)


@contextlib.contextmanager
def start_process(*command, **options):
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_full_round(path, minimum_round):
    client = Client.from_peer_directory(path)
    client.wait_for_round(minimum_round, TIMEOUT_SECONDS)
    wait_until(lambda: len(client.get_round(client.get_status().round).updates) == 3)
    return client


def test_peer_trains_and_stops_while_nobody_reads_its_stderr(peer_path, full_pipe, tmp_path):
    (tmp_path / "verbose.py").write_text(VERBOSE_TRAINER)
    command = *COMMAND, "run", peer_path, "--trainer", "verbose:Trainer"
    with start_process(*command, stderr=full_pipe[1], cwd=tmp_path) as peer:
        wait_for_full_round(peer_path, 5)
        peer.terminate()
        assert peer.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("is_blocking", [False, True])
def test_log_resumes_and_reports_the_dropped_output(peer_path, full_pipe, tmp_path, is_blocking):
    (tmp_path / "verbose.py").write_text(VERBOSE_TRAINER)
    os.set_blocking(full_pipe[1], is_blocking)
    command = *COMMAND, "run", peer_path, "--trainer", "verbose:Trainer"
    with (
        start_process(*command, stderr=full_pipe[1], cwd=tmp_path),
        open(full_pipe[0], closefd=False) as log,
    ):
        wait_for_full_round(peer_path, 3)
        messages, deadline = [], time.monotonic() + TIMEOUT_SECONDS
        while not (messages and messages[-1].startswith("dropped ")):
            assert time.monotonic() < deadline
            if '"time"' in (line := log.readline()):
                messages.append(json.loads(line)["message"])
    assert messages[0] == "started"


def test_peer_exits_after_an_error_while_nobody_reads_its_stderr(peer_path, full_pipe):
    with socket.create_server(parse_address(PeerDirectory(peer_path).config.api_address)):
        result = subprocess.run([*COMMAND, "run", peer_path], stderr=full_pipe[1], timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1


def test_cluster_up_stops_while_nobody_reads_its_stdout(full_pipe, tmp_path):
    options = "--peers", 3, "--sites", 2, "--parameters", 2000, "--trainer", "noop", "--directory", tmp_path
    with start_process(*COMMAND, "cluster", "up", "--json", *options, stdout=full_pipe[1]) as launcher:
        wait_until(lambda: len(psutil.Process(launcher.pid).children()) == 3 and (tmp_path / "logs").exists())
        wait_for_full_round(tmp_path / "peers" / "peer0", 50)
        peers = psutil.Process(launcher.pid).children()
        launcher.terminate()
        assert launcher.wait(TIMEOUT_SECONDS) == 0
    assert not any(map(is_alive, peers))


@pytest.mark.parametrize("redirections", ["<&-", ">&-", "2>&-", "<&- >&- 2>&-"])
def test_peer_trains_and_stops_with_closed_descriptors(peer_path, redirections):
    command = "sh", "-c", f'ulimit -c 0; exec "$@" {redirections}', "sh", *COMMAND
    with start_process(*command, "run", peer_path, "--trainer", "noop") as peer:
        wait_for_full_round(peer_path, 1)
        closed_descriptors = [{"<&-": 0, ">&-": 1, "2>&-": 2}[item] for item in redirections.split()]
        targets = {os.readlink(f"/proc/{peer.pid}/fd/{descriptor}") for descriptor in closed_descriptors}
        peer.terminate()
        assert (peer.wait(TIMEOUT_SECONDS), targets) == (0, {os.devnull})


@pytest.mark.parametrize(
    ("block_counts", "inode_counts", "free_bytes"),
    [((2**20, 2**19), (500, -1), 2**31), ((0, 0), (0, 0), None), ((-1, -1), (-1, -1), None)],
    ids=["CephFS", "ramfs", "all unknown"],
)
def test_fleet_trains_with_unknown_disk_statistics(local_fleet, block_counts, inode_counts, free_bytes):
    """Each pair is the total and the free count."""
    fields = 4096, 4096, *block_counts, block_counts[1], *inode_counts, inode_counts[1], 0, 255

    def run_with_statistics(path, trainer_spec):
        os.statvfs = lambda _: os.statvfs_result(fields)
        run_peer(path, trainer_spec)

    paths = local_fleet.peer_directories
    with ProcessGroup(paths, "noop", local_fleet.log_directory, run_with_statistics) as group:
        group.start_all()
        status = wait_for_full_round(paths["peer0"], 3).get_status()
    assert (status.is_disk_full, status.free_disk_bytes) == (False, free_bytes)
    assert (status.rounds_until_disk_full is None) == (free_bytes is None)


def remove_host(path, setting_name):
    """Has the effect of a box that loses the address in its peer.toml."""
    address, config_path = getattr(PeerDirectory(path).config, setting_name), path / "peer.toml"
    config_path.write_text(
        config_path.read_text().replace(f'"{address}"', f'"{ABSENT_HOST}:{parse_address(address)[1]}"')
    )


@pytest.mark.parametrize("setting_name", ["listen_address", "api_address"])
def test_peer_trains_after_a_restart_without_its_address(setting_name):
    with run_fleet("noop", round_period=0.2) as fleet:
        wait_for_full_round(fleet.paths[0], 1)
        fleet.group.stop("peer0")
        remove_host(fleet.paths[0], setting_name)
        next_round = fleet.clients[1].get_status().round + 3

        fleet.group.start("peer0")

        wait_for_full_round(fleet.paths[0 if setting_name == "listen_address" else 1], next_round)
        assert f"lacks {setting_name} {ABSENT_HOST}" in fleet.group.get_log_path("peer0").read_text()


@pytest.mark.parametrize(
    ("setting_name", "prefix"), [("listen_address", ""), ("api_address", "api_address ")]
)
def test_unused_directory_on_the_wrong_box_never_starts(peer_path, setting_name, prefix):
    remove_host(peer_path, setting_name)
    for _ in range(2):
        result = run_command("run", peer_path, "--log-level", "error")
        assert_error_line(result, f"cannot listen on {prefix}{ABSENT_HOST}")


def test_copy_on_the_wrong_box_does_not_fence_its_original(tmp_path):
    with run_fleet("noop", round_period=0.2) as fleet:
        wait_for_full_round(fleet.paths[0], 1)
        fleet.group.stop("peer0")
        copy_path = shutil.copytree(fleet.paths[0], tmp_path / "copy")
        remove_host(copy_path, "listen_address")
        remove_host(copy_path, "api_address")
        fleet.group.start("peer0")

        for _ in range(2):
            result = run_command("run", copy_path, "--log-level", "error")
            assert_error_line(result, f"cannot listen on {ABSENT_HOST}")

        wait_for_full_round(fleet.paths[0], fleet.clients[1].get_status().round + 3)
