"""A user's trainer across a restart of its peer."""

import pytest

from tests.launcher.support import run_fleet, wait_until

TRAINER = """
import time

class Trainer:
    def __init__(self, name, site, settings):
        self.name = name

    def fit(self, weights, context):
        with open(f"{self.name}.calls", "a") as file:
            print(context.base_round, file=file)
        if self.name == "peer0" and context.base_round == 0:
            time.sleep(600)
"""


@pytest.mark.xfail(raises=AssertionError, reason="a restarted peer trains the open round again")
def test_fit_is_not_repeated_for_a_base_round_after_a_restart(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "counting_trainer.py").write_text(TRAINER)
    calls_path = tmp_path / "peer0.calls"
    with run_fleet("counting_trainer:Trainer", round_period=20.0, collect_timeout=20.0) as fleet:
        wait_until(lambda: calls_path.exists() and calls_path.read_text())

        fleet.group.kill("peer0")
        fleet.group.start("peer0")

        wait_until(lambda: len(calls_path.read_text().split()) > 1)
        first_round, second_round = map(int, calls_path.read_text().split()[:2])
        assert first_round < second_round
