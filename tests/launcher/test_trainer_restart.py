"""A user's trainer across a restart of its peer."""

import time

import pytest

from tests.launcher.support import TIMEOUT_SECONDS, run_fleet, wait_until

TRAINER = """
import os
import time

from hubfleet import FitResult

class Trainer:
    def __init__(self, name, site, settings):
        self.name = name
        open(f"{name}.started", "w").close()

    def fit(self, weights, context):
        with open(f"{self.name}.calls", "a") as file:
            print(context.base_round, file=file)
        while os.path.exists(f"{self.name}.blocked"):
            time.sleep(0.05)
        return FitResult(weights, 1)
"""


@pytest.mark.parametrize(("is_stored", "expected_base_rounds"), [(False, [0, 0, 1]), (True, [0, 1])])
def test_restart_repeats_fit_only_if_its_update_was_not_stored(
    tmp_path, monkeypatch, is_stored, expected_base_rounds
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "counting_trainer.py").write_text(TRAINER)
    calls_path = tmp_path / "peer0.calls"
    calls_path.touch()
    blocking_paths = [tmp_path / f"peer{index}.blocked" for index in range(int(is_stored), 3)]
    for path in blocking_paths:
        path.touch()
    with run_fleet("counting_trainer:Trainer", round_period=0.0, collect_timeout=120.0) as fleet:
        client = fleet.clients[0]
        wait_until(lambda: calls_path.read_text() and (not is_stored or client.list_held_updates()))

        fleet.group.kill("peer0")
        (tmp_path / "peer0.started").unlink()
        fleet.group.start("peer0")
        wait_until((tmp_path / "peer0.started").exists)
        client.wait_for_round(0, TIMEOUT_SECONDS)
        time.sleep(1)  # Leaves time for a call of fit while the round is still open.
        for path in blocking_paths:
            path.unlink()

        client.wait_for_round(2, TIMEOUT_SECONDS)
        updates = [update for number in (1, 2) for update in client.get_round(number).updates]
    assert [update.base_round for update in updates if update.peer == "peer0"] == [0, 1]
    assert [
        number for number in map(int, calls_path.read_text().split()) if number < 2
    ] == expected_base_rounds
