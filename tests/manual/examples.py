"""Extracts the examples of the manual, and runs the fleet that they assume."""

import os
import re
import signal
import subprocess
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import numpy as np
import safetensors.numpy

from hubfleet.ledger.roster import Settings
from tests.cluster.operated_fleet import OperatedFleet
from tests.launcher.support import TIMEOUT_SECONDS

CHECKOUT = Path(__file__).parents[2]
SETTINGS = Settings(round_period=1.0, collect_timeout=10.0, heartbeat_interval=0.5)
TRAINER_SOURCE = """
import numpy as np

import hubfleet


class Trainer:
    def __init__(self, name, site, settings):
        pass

    def fit(self, weights, context):
        return hubfleet.FitResult({"bias": weights["bias"] + np.ones(SIZE, np.float32)}, 1)
"""


def read_example(document, text):
    """Return the only code block of document that contains text."""
    blocks = re.findall(
        r"^( *)```\w*\n(.*?)^ *```$", (CHECKOUT / document).read_text(), re.DOTALL | re.MULTILINE
    )
    ((indentation, block),) = (item for item in blocks if text in item[1])
    return re.sub(f"^{indentation}", "", block, flags=re.MULTILINE)


def write_trainer(fleet, size):
    """The trainer adds 1 to each of the size values of the tensor bias."""
    (fleet.directory / "trainer.py").write_text(TRAINER_SOURCE.replace("SIZE", str(size)))


@contextmanager
def run_example_fleet(directory, monkeypatch, trainer="trainer:Trainer"):
    """Yield a running fleet with the sites north and south, whose commands ask north-1."""
    monkeypatch.chdir(directory)
    with closing(OperatedFleet(directory, {"north": 3, "south": 2}, SETTINGS)) as fleet:
        write_trainer(fleet, 2)
        fleet.provision(fleet.names, safetensors.numpy.save({"bias": np.zeros(2, np.float32)}))
        fleet.start(*fleet.names, trainer=trainer)
        for client in fleet.clients.values():
            client.wait_for_round(0, TIMEOUT_SECONDS)
        yield fleet


@contextmanager
def start_script(script, directory, environment):
    with subprocess.Popen(["bash", "-c", script], cwd=directory, env=environment, process_group=0) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
