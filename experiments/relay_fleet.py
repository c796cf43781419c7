"""Runs a fleet with 80 MB and shaped links on this machine, and prints the times and costs of its collection.

Usage, as root: python experiments/relay_fleet.py 1x40@100,20x2@10,20x2@500 (sites x peers @ uplink Mbit/s).
The figures are means over the rounds from 2, and times count from the parent's commit.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import typer

COMMAND = [sys.executable, "-m", "testbed", "machines"]
TIMEOUT_SECONDS = 150


def read_milestones(path: Path) -> dict:
    """Return the time, the CPU seconds and the sent messages of each peer, by milestone and round."""
    events = defaultdict(dict)
    for line in path.read_text().splitlines()[:-1] if path.exists() else ():
        if line.startswith('["Reached"'):
            _, peer, milestone, number, counters, _, seconds = json.loads(line)
            events[milestone, number][peer] = np.array([seconds, counters[1], counters[4]])
    return events


def write_scenario(directory: Path, groups: list[str], hub_count: int, parameter_count: int) -> Path:
    lines = ["site,peer_count,uplink_mbit,downlink_mbit"]
    for index, group in enumerate(groups):
        site_count, peer_count, rate = map(int, group.replace("@", "x").split("x"))
        lines += [f"g{index}s{site},{peer_count},{rate},{max(rate, 100)}" for site in range(site_count)]
    (directory / "sites.csv").write_text("\n".join(lines))
    (scenario := directory / "scenario.toml").write_text(
        f'extends = "{Path.cwd()}/testbed/scenarios/main.toml"\n'
        f'[fleet]\nsites_file = "{directory}/sites.csv"\nparameter_count = {parameter_count}\n'
        f'[settings]\nprecision = "compact"\nhub_count = {hub_count}\n'
    )
    return scenario


def run_fleet(scenario: Path, host: str, first_port: int, last_round: int) -> dict:
    directory, inventory = scenario.parent, scenario.parent / "peers.csv"
    command = [*COMMAND, "inventory", scenario, host, "--first-port", str(first_port)]
    inventory.write_bytes(subprocess.check_output(command))
    options = [scenario, "--inventory", inventory]
    subprocess.check_output([*COMMAND, "provision", *options, "--output-directory", directory / "output"])
    fleet, record = directory / "output" / "shares", directory / "record"
    with tarfile.open(fleet / f"{host}.tar") as archive:
        archive.extractall(fleet, filter="tar")
    options += ["--host", host, "--fleet-directory", fleet, "--record-directory", record]
    runner = subprocess.Popen([*COMMAND, "run", *options], stdout=subprocess.DEVNULL)
    deadline, events = time.time() + TIMEOUT_SECONDS, defaultdict(dict)
    while not events["held", last_round] and time.time() < deadline and runner.poll() is None:
        time.sleep(1)
        events = read_milestones(record / "events.jsonl")
    runner.terminate()
    runner.wait()
    return events


def measure_round(events: dict, number: int, groups: list[str]) -> dict[str, list[float]]:
    previous = events["held", number - 1]
    start_time = np.median([item[0] for item in previous.values()])
    hubs = [item - previous[peer] for peer, item in events["reduce_started", number].items()]
    figures = {"hubs: close, CPU s, messages": np.mean(hubs, axis=0)}
    for index, group in enumerate(groups):
        times = [
            [item[0] - start_time for peer, item in events[name, number].items() if peer[1] == str(index)]
            for name in ("acknowledged", "batch_started", "batch_encoded", "batch_uploaded")
        ]
        figures[f"{group}: mean acknowledged, started, encoded, uploaded"] = list(map(np.mean, times))
    return figures


def main(
    sites: str,
    hub_count: int = 3,
    last_round: int = 4,
    parameter_count: int = 20_000_000,
    host: str = "127.0.0.1",
    first_port: int = 21000,
) -> None:
    with tempfile.TemporaryDirectory() as name:
        scenario = write_scenario(Path(name), groups := sites.split(","), hub_count, parameter_count)
        events = run_fleet(scenario, host, first_port, last_round)
    rounds = [measure_round(events, number, groups) for number in range(2, last_round + 1)]
    for label in rounds[0]:
        print(label, np.round(np.mean([item[label] for item in rounds], axis=0), 2).tolist())
    closes = [round(float(next(iter(item.values()))[0]), 2) for item in rounds]
    print("closes", closes, f"mean close {np.mean(closes):.2f}")


typer.run(main)
