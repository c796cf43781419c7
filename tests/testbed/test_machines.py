"""Runs on separate machines, with three loopback addresses as the machines."""

import copy
import csv
import dataclasses
import json
import math
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from hubfleet.cluster.ports import reserve_ports
from hubfleet.cluster.share import group_by_host
from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import read_inventory
from testbed.machines.breakdown import PHASES
from testbed.machines.conditions import Partition, parse_partition
from testbed.machines.faults import validate_scenario
from testbed.machines.merge import MachineRecord, iterate_events, read_records
from testbed.machines.provisioning import MODEL_FILE_NAME, build_inventory
from testbed.machines.record import (
    EVENT_FILE_NAME,
    CopiesFound,
    EventReader,
    EventWriter,
    FaultEnded,
    Heartbeat,
    Reported,
    RunnerStarted,
    Submitted,
)
from testbed.machines.report import build_report
from testbed.processes import REPOSITORY_ROOT
from testbed.scenario import read_scenario

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
SCENARIO_DIRECTORY = REPOSITORY_ROOT / "testbed" / "scenarios"
SCENARIO = """
fleet = {peer_count = 9, site_count = 6, parameter_count = 20_000}
network = {provider = "loopback"}
settings = {round_period = 0.3, collect_timeout = 10, heartbeat_interval = 1.0}
load = {kind = "trainer", trainer = "TRAINER"}
deadlines = {commit_gap = 60, settle = 60}
"""
FAULT = """
[[faults]]
action = "kill"
target = "hub"
round = 5
phase = "collect"
min_held_update_count = 1
duration_round_count = 1
"""


class LoopbackMachines:
    def __init__(self, directory: Path, scenario_text: str, stack: ExitStack) -> None:
        self.directory, self._stack = directory, stack
        self.scenario_path, self.inventory_path = directory / "scenario.toml", directory / "peers.csv"
        self.scenario_path.write_text(scenario_text)
        self.record_directories = [directory / f"record-{host}" for host in HOSTS]
        header, *rows = csv.reader(self.run_command("inventory", *HOSTS).splitlines())
        ports = stack.enter_context(reserve_ports(2 * len(rows)))
        for row in rows:
            row[2:4] = (f"{address.partition(':')[0]}:{ports.pop()}" for address in row[2:4])
        self.inventory_path.write_text("\n".join(",".join(row) for row in (header, *rows)))
        options = f"--inventory={self.inventory_path}", f"--output-directory={directory / 'fleet'}"
        for host, path in zip(HOSTS, self.run_command("provision", *options).splitlines(), strict=True):
            (directory / host).mkdir()
            shutil.copy(Path(path).with_name(MODEL_FILE_NAME), directory / host)
            subprocess.run(["tar", "-xf", path, "-C", directory / host], check=True)

    def build_command(self, name: str, *arguments: object) -> list[str]:
        return [
            sys.executable,
            "-m",
            "testbed",
            "machines",
            name,
            *map(str, (self.scenario_path, *arguments)),
        ]

    def run_command(self, name: str, *arguments: object) -> str:
        command = self.build_command(name, *arguments)
        result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True, timeout=300)
        assert result.returncode == 0, result.stderr + result.stdout
        return result.stdout

    def list_options(self, host: str) -> list[str]:
        return [
            f"--inventory={self.inventory_path}",
            f"--host={host}",
            f"--fleet-directory={self.directory / host}",
            f"--record-directory={self.directory / f'record-{host}'}",
        ]

    def start_runner(self, host: str) -> subprocess.Popen:
        command = self.build_command("run", *self.list_options(host))
        runner = self._stack.enter_context(subprocess.Popen(command, cwd=REPOSITORY_ROOT))
        self._stack.callback(runner.terminate)
        return runner

    def list_events(self, event_type: type) -> list[Any]:
        directories = [path for path in self.record_directories if (path / EVENT_FILE_NAME).exists()]
        return [e for d in directories for e in EventReader(d).read_new_events() if isinstance(e, event_type)]

    def get_latest_round(self) -> int:
        return max((event.round or 0 for event in self.list_events(Reported)), default=0)

    def wait_for_rounds(self, round_count: int) -> None:
        expected_round = self.get_latest_round() + round_count
        wait_until(lambda: self.get_latest_round() >= expected_round)

    def collect_records(self) -> None:
        last_round = self.get_latest_round() + 3
        for host in HOSTS:
            self.run_command("collect", *self.list_options(host), f"--last-round={last_round}")

    def check_records(self) -> dict[str, Any]:
        return json.loads(
            self.run_command("check", *self.record_directories, f"--inventory={self.inventory_path}")
        )


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not predicate():
        assert time.monotonic() < deadline, "the condition did not hold within 120 s"
        time.sleep(0.1)


def test_hub_kill_and_machine_outage_are_merged_and_pass(tmp_path: Path) -> None:
    with ExitStack() as stack:
        scenario_text = SCENARIO.replace("TRAINER", "seeded").replace("period = 0.3", "period = 1.5") + FAULT
        machines = LoopbackMachines(tmp_path, scenario_text, stack)
        runners = [machines.start_runner(host) for host in HOSTS]
        wait_until(lambda: machines.list_events(FaultEnded))
        machines.wait_for_rounds(2)
        runners[2].send_signal(signal.SIGKILL)
        machines.wait_for_rounds(3)
        machines.start_runner(HOSTS[2])
        wait_until(lambda: len(machines.list_events(RunnerStarted)) == 4)
        machines.collect_records()

    report = machines.check_records()

    kill, outage = report["faults"]
    assert (kill["action"], kill["round"], kill["peer_count"]) == ("kill", 5, 1)
    assert (outage["action"], outage["peer_count"]) == ("outage", 3)
    assert outage["catch_up"]["rounds_behind"] >= 2
    assert 0 < outage["catch_up"]["seconds"] < 60
    assert report["before_faults"]["included_share"] == 1
    assert report["update_latency_seconds"]["p50"] > 0


@pytest.mark.usefixtures("require_namespaces")
def test_sites_behind_shaped_links_span_machines(tmp_path: Path) -> None:
    scenario_text = """
fleet = {peer_count = 8, site_count = 2, uplink_mbit = 20, downlink_mbit = 20, parameter_count = 200_000}
network = {mtu = 9000}
settings = {round_period = 0, heartbeat_interval = 1.0}
load = {kind = "trainer", training_range_seconds = [0.1, 0.2], warm_up_round_count = 0}
"""
    with ExitStack() as stack:
        machines = LoopbackMachines(tmp_path, scenario_text, stack)
        for host in HOSTS:
            machines.start_runner(host)
        machines.wait_for_rounds(1)
        machines.collect_records()

    report = machines.check_records()

    assert report["included_share"] == 1
    assert report["rounds"][0]["round"] == 1
    assert report["link_bound_seconds"] == pytest.approx(0.64, rel=0.02)
    assert report["latency_with_training_seconds"]["p50"] > report["update_latency_seconds"]["p50"]
    sites = report["bytes_per_round_in_m"]["sites"]
    assert len(sites) == 2 and all(site["up"] > 0 and site["down"] > 0 for site in sites.values())
    assert report["cpu_seconds_per_peer_and_round"]["mean"] > 0
    options = *machines.record_directories, f"--inventory={machines.inventory_path}"
    lines = machines.run_command("phases", *options).splitlines()
    cells = {row[1]: row[2:] for row in (f" {line} ".split(" | ") for line in lines if line)}
    assert {phase.name for phase in PHASES} <= cells.keys()
    assert cells["holds the result"][0] == "8"
    assert 0 < float(cells["limit, s"][0]) < report["longest_commit_gap_seconds"]


@pytest.mark.usefixtures("require_namespaces")
def test_link_faults_act_on_the_machine_with_the_modem(tmp_path: Path) -> None:
    scenario_text = """
fleet = {peer_count = 6, site_count = 6, uplink_mbit = 20, downlink_mbit = 20}
settings = {round_period = 0.5, collect_timeout = 5, heartbeat_interval = 1.0}
load = {kind = "trainer"}
faults = [
    {action = "partition", target = "sites", sites = ["site004"], round = 3, duration_round_count = 3},
    {action = "throttle", target = "sites", sites = ["site002"], round = 3, duration_round_count = 1},
    {action = "starve", target = "sites", sites = ["site000"], factor = 0.5, round = 3, duration = 2},
]
"""
    # The machine of site004 learns of the commits through its other site.
    with ExitStack() as stack:
        machines = LoopbackMachines(tmp_path, scenario_text, stack)
        for host in HOSTS:
            machines.start_runner(host)
        wait_until(lambda: len(machines.list_events(FaultEnded)) == 3)
        machines.collect_records()

    faults = {fault["action"]: fault for fault in machines.check_records()["faults"]}

    assert {action: fault["peer_count"] for action, fault in faults.items()} == dict.fromkeys(
        ("partition", "throttle", "starve"), 1
    )
    heal_time = next(event.time for event in machines.list_events(FaultEnded) if event.fault_index == 0)
    reports = [event for event in machines.list_events(Reported) if event.time < heal_time]
    assert max(event.round or 0 for event in reports if event.peer == "site004-000") < 5


@pytest.fixture(scope="module")
def synthetic_run(tmp_path_factory: pytest.TempPathFactory) -> LoopbackMachines:
    with ExitStack() as stack:
        machines = LoopbackMachines(
            tmp_path_factory.mktemp("run"), SCENARIO.replace("TRAINER", "synthetic"), stack
        )
        for host in HOSTS:
            machines.start_runner(host)
        machines.wait_for_rounds(4)
        machines.collect_records()
    return machines


def iterate_corruptions(records: list[MachineRecord]) -> Iterator[tuple[str, list[MachineRecord]]]:
    """Yield the check that must fail, with records that break its promise."""

    def change_events(event_type: type, change: Callable[[Any], Any], count: int) -> list[MachineRecord]:
        changed = [
            dataclasses.replace(r, events=[change(e) if isinstance(e, event_type) else e for e in r.events])
            for r in records[:count]
        ]
        return changed + records[count:]

    yield "agreement", change_events(Reported, lambda e: replace(e, model_hash="0"), 1)
    yield "weights", change_events(Submitted, lambda e: replace(e, probe=bytes(len(e.probe))), 1)
    yield "copies", change_events(CopiesFound, lambda e: replace(e, write_times=[e.time + 60]), 3)
    unreadable = copy.deepcopy(records)
    final_states = unreadable[0].collection.final_states
    final_states[min(final_states)] = None
    yield "update_states", unreadable


def test_checker_fails_on_corrupted_records(synthetic_run: LoopbackMachines) -> None:
    scenario, rows = read_scenario(synthetic_run.scenario_path), read_inventory(synthetic_run.inventory_path)
    records = read_records(rows, synthetic_run.record_directories)

    def list_failed_checks(records: list[MachineRecord], *partitions: Partition) -> set[str]:
        return {item["check"] for item in build_report(scenario, rows, records, partitions)["violations"]}

    assert synthetic_run.check_records()["passed"]
    for check, corrupted_records in iterate_corruptions(records):
        assert list_failed_checks(corrupted_records) == {check}
    times = [event.time for event in iterate_events(records, Heartbeat)]
    partition = Partition(min(times), max(times), frozenset(HOSTS[:1]))
    assert list_failed_checks(records, partition) == {"minority"}
    with pytest.raises(ConfigurationError, match=f"0 records of host {HOSTS[2]}"):
        read_records(rows, synthetic_run.record_directories[:2])


def test_line_truncated_by_an_outage_is_skipped_and_other_damage_is_refused(tmp_path: Path) -> None:
    path, writer = tmp_path / EVENT_FILE_NAME, EventWriter(tmp_path)
    first, second = RunnerStarted("a", 1), RunnerStarted("a", 2)
    writer.write(first)
    path.write_bytes(path.read_bytes() + b'["Heartb')
    assert EventReader(tmp_path).read_new_events() == [first]
    writer.write(second)
    assert EventReader(tmp_path).read_new_events() == [first, second]

    path.write_bytes(path.read_bytes() + b'["Heartb')
    writer.write(Heartbeat())
    writer.close()

    with pytest.raises(ConfigurationError, match="is invalid at byte"):
        EventReader(tmp_path).read_new_events()


def test_inventory_keeps_sites_whole_and_balances_the_hosts() -> None:
    scenario = read_scenario(SCENARIO_DIRECTORY / "machines-4000.toml")
    validate_scenario(scenario)

    rows = build_inventory(scenario, [f"host{index}" for index in range(32)], 8000)

    assert all(123 <= len(names) <= 127 for names in group_by_host(rows).values())
    hosts_per_site = Counter(site for site, _ in {(row.site, row.address.partition(":")[0]) for row in rows})
    assert (len(rows), len(hosts_per_site), max(hosts_per_site.values())) == (4000, 300, 1)


def test_inventory_splits_only_the_sites_that_exceed_a_host() -> None:
    scenario = read_scenario(SCENARIO_DIRECTORY / "main-1000.toml")
    validate_scenario(scenario)

    rows = build_inventory(scenario, [f"host{index}" for index in range(43)], 8000)

    assert max(map(len, group_by_host(rows).values())) == 24
    hosts_per_site = Counter(site for site, _ in {(row.site, row.address.partition(":")[0]) for row in rows})
    assert hosts_per_site == {
        site: math.ceil(n / 24) for site, n in Counter(row.site for row in rows).items()
    }


def test_inventory_keeps_each_site_in_one_group_of_hosts() -> None:
    scenario, hosts = read_scenario(SCENARIO_DIRECTORY / "main-4000.toml"), [f"h{i}" for i in range(125)]

    rows = build_inventory(scenario, hosts, 8000, group_size=21)

    assert all(31 <= len(names) <= 33 for names in group_by_host(rows).values())
    assert len({(row.site, hosts.index(row.address.partition(":")[0]) // 21) for row in rows}) == 300
    with pytest.raises(ConfigurationError, match="needs 3 hosts, over --group-size 2"):
        build_inventory(scenario, hosts, 8000, group_size=2)


def test_inventory_marks_the_sites_behind_nat_as_outbound_only() -> None:
    scenario = read_scenario(SCENARIO_DIRECTORY / "main-1000.toml", ["fleet.nat_max_uplink_mbit=15"])

    rows = build_inventory(scenario, HOSTS, 8000)

    assert {row.uplink_mbit for row in rows if row.outbound_only} == {10, 15}
    assert {row.uplink_mbit for row in rows if not row.outbound_only} == {100, 500}


@pytest.mark.parametrize(("name", "message"), [("small", "load.kind"), ("f2-sites-1000", "faults.0")])
def test_scenario_that_needs_central_control_is_refused(name: str, message: str) -> None:
    with pytest.raises(ConfigurationError, match=message):
        validate_scenario(read_scenario(SCENARIO_DIRECTORY / f"{name}.toml"))


@pytest.mark.parametrize("text", ["", "1,2", "2,1,host", "a,b,host", "nan,2,host"])
def test_invalid_partition_is_refused(text: str) -> None:
    with pytest.raises(ConfigurationError, match="START,END,HOST"):
        parse_partition(text)
