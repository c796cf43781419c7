"""Stops a box for short times, as its inference program or its garbage collector would."""

import random
import threading

from testbed.processes import PeerProcesses
from testbed.scenario import Scenario


def run_stalls(processes: PeerProcesses, name: str, scenario: Scenario, stopped: threading.Event) -> None:
    """The peer runs for 0.5 to 1.5 times boxes.mean_stall_interval between stalls, so that none merge."""
    rng, boxes = random.Random(f"{scenario.seed} {name} stalls"), scenario.boxes
    interval = boxes.mean_stall_interval * rng.random()
    while not stopped.wait(interval):
        processes.stall(name, boxes.stall_seconds)
        interval = boxes.mean_stall_interval * rng.uniform(0.5, 1.5)
