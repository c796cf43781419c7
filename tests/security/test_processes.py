"""Real peer processes, provisioned and started as an operator does it."""

import json
import os
import shlex
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

from hubfleet import Client
from hubfleet.cluster.ports import reserve_ports
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest
from hubfleet.training.loader import create_initial_model
from tests.launcher.support import (
    COMMAND,
    HEARTBEAT_INTERVAL,
    TIMEOUT_SECONDS,
    assert_error_line,
    is_alive,
    run_command,
    wait_until,
)
from tests.programs import find_program

UNIT_PATH = Path(__file__).parents[2] / "deploy" / "hubfleet.service"


class Operator:
    def __init__(self, directory, stack):
        self.directory, self.stack = directory, stack
        self.ports = stack.enter_context(reserve_ports(8))

    def init_fleet(self, inventory):
        (self.directory / "peers.csv").write_bytes(inventory.format(*self.ports).encode())
        (self.directory / "model").write_bytes(create_initial_model("noop", 2000, 0))
        result = run_command(
            *("init", "--inventory", "peers.csv", "--model", "model", "--output-directory", "fleet"),
            *("--round-period", 0.2, "--heartbeat-interval", HEARTBEAT_INTERVAL),
            cwd=self.directory,
        )
        assert result.returncode == 0, result.stderr

    def init_three_peers(self):
        """Every round needs all three, so a commit shows that each of them takes part."""
        rows = (f"{name},yard,127.0.0.1:{{}},127.0.0.1:{{}}\n" for name in "abc")
        self.init_fleet("name,site,address,api_address\n" + "".join(rows))

    def get_path(self, name):
        return self.directory / "fleet" / "peers" / name

    def get_client(self, name):
        return Client.from_peer_directory(self.get_path(name))

    def start_peer(self, name, *options, command=None, **environment):
        command = command or (*COMMAND, "run", self.get_path(name), "--trainer", "noop", *options)
        with open(self.directory / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, stderr=log, env=os.environ | environment)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def read_log(self, name):
        return [json.loads(line) for line in (self.directory / f"{name}.log").read_text().splitlines()]

    def wait_for_full_round(self, name, min_round):
        """Wait until the named peer holds a round from min_round on with an update of every peer."""
        client = self.get_client(name)

        def is_latest_round_full():
            updates = client.get_round(client.wait_for_round(min_round, TIMEOUT_SECONDS).round).updates
            return len({update.peer for update in updates}) == 3

        wait_until(is_latest_round_full)


@pytest.fixture
def operator(tmp_path):
    with ExitStack() as stack:
        yield Operator(tmp_path, stack)


def stop_peer(process):
    process.send_signal(signal.SIGTERM)
    assert process.wait(TIMEOUT_SECONDS) == 0


def test_spreadsheet_with_host_names_ipv6_and_listen_addresses_trains(operator):
    if not socket.has_dualstack_ipv6():
        pytest.skip("this machine has no IPv6")
    operator.init_fleet(
        "\ufeffYard boxes;;;;;\r\n"
        "Name;Site;Address;API address;Listen address;Uplink (Mbit)\r\n"
        'named;"Yard; north";localhost:{0};localhost:{1};;12,5\r\n'
        "ipv6;Süd;[::1]:{2};[::1]:{3};;\r\n"
        ";;;;;\r\n"
        "wildcard;Süd;127.0.0.2:{4};127.0.0.1:{5};*:{4};\r\n"
    )
    names = {"named", "ipv6", "wildcard"}
    for name in names:
        operator.start_peer(name)
    for name in names:
        operator.wait_for_full_round(name, 4)
    assert operator.get_client("named").get_status().site == "Yard; north"


@pytest.mark.parametrize("date", ["1970-01-01 00:00:05", "2100-01-01 00:00:00"])
def test_peer_that_boots_with_a_wrong_clock_rejoins_and_survives_its_correction(operator, date):
    find_program("faketime")
    operator.init_three_peers()
    processes = [operator.start_peer(name) for name in "abc"]
    operator.wait_for_full_round("c", 2)
    stop_peer(processes[2])
    stopped_round = operator.get_client("a").get_status().round

    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    clock_path = operator.directory / "clock"
    clock_path.write_text(f"@{date}")
    process = operator.start_peer(
        "c",
        LD_PRELOAD=library,
        FAKETIME_TIMESTAMP_FILE=str(clock_path),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        TZ="UTC",
    )
    operator.wait_for_full_round("c", stopped_round + 4)
    assert operator.get_client("c").get_status().fence_reason is None

    clock_path.with_suffix(".new").write_text("@2030-01-01 00:00:00")
    clock_path.with_suffix(".new").rename(clock_path)
    later_round = operator.get_client("c").get_status().round + 12  # At least 2 s, so the step has happened.
    operator.wait_for_full_round("c", later_round)
    stop_peer(process)
    log = operator.read_log("c")
    assert (log[0]["time"][:4], log[-1]["time"][:4]) == (date[:4], "2030")


def test_store_of_a_later_release_is_named_and_left_unchanged(operator):
    operator.init_three_peers()
    state_path, process = PeerDirectory(operator.get_path("a")).data_path / "state", operator.start_peer("a")
    wait_until(lambda: state_path.exists() and operator.read_log("a"))
    stop_peer(process)
    body = bytes([99]) + state_path.read_bytes()[DIGEST_SIZE + 1 :]
    state_path.write_bytes(compute_digest(body) + body)
    result = run_command("run", operator.get_path("a"), "--log-level", "error")
    assert_error_line(result, "the store has version 99, and this release reads version")
    assert state_path.read_bytes() == compute_digest(body) + body


def test_systemd_accepts_the_unit():
    find_program("systemd-analyze")
    result = subprocess.run(["systemd-analyze", "verify", UNIT_PATH], capture_output=True, text=True)
    # An unknown key or an invalid value is only a message, with exit status 0.
    assert result.returncode == 0 and UNIT_PATH.name not in result.stdout + result.stderr, result


def test_command_of_the_unit_trains_and_stops_cleanly_with_its_trainer(operator):
    operator.init_three_peers()
    (line,) = (line for line in UNIT_PATH.read_text().splitlines() if line.startswith("ExecStart="))
    line = line.removeprefix("ExecStart=").replace(
        "/var/lib/hubfleet", shlex.quote(str(operator.get_path("a")))
    )
    command = shlex.split(line.replace("$HUBFLEET_OPTIONS", "--trainer hubfleet.training.noop:NoopTrainer"))
    process = operator.start_peer("a", command=command, PATH=str(Path(sys.executable).parent))
    for name in "bc":
        operator.start_peer(name)
    operator.wait_for_full_round("a", 3)
    children = psutil.Process(process.pid).children(recursive=True)
    stop_peer(process)
    assert children and operator.read_log("a")[-1]["message"] == "stopped"
    wait_until(lambda: not any(map(is_alive, children)))
