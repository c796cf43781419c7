"""Runs the Client loop of docs/training.md on real peers."""

import re
from pathlib import Path
from unittest.mock import Mock

import pytest

from hubfleet import Client
from hubfleet.errors import InvalidUpdateError, PrunedError, UnavailableError
from tests.launcher.support import run_fleet

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "training.md"


class LoopEndedError(Exception):
    pass


def run_first_iteration(peer_directory, step, monkeypatch):
    """Run the loop until it waits for round 1."""
    code = re.search(r"## Client\n.*?```python\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)[1]
    wait_for_model = Client.wait_for_model

    def wait_for_first_model(client, min_round):
        if min_round:
            raise LoopEndedError
        return wait_for_model(client, min_round)

    def train(weights):
        return {name: tensor + step for name, tensor in weights.items()}, 10

    with monkeypatch.context() as patch, pytest.raises(LoopEndedError):
        patch.setattr(Client, "wait_for_model", wait_for_first_model)
        exec(code.replace("fleet/peers/north-1", str(peer_directory)), {"train": train})


def test_loop_survives_its_own_restart_within_a_round(monkeypatch):
    with run_fleet(collect_timeout=500.0) as fleet:
        run_first_iteration(fleet.paths[0], 0.1, monkeypatch)
        (update_id,) = fleet.clients[0].list_held_updates()

        run_first_iteration(fleet.paths[0], 0.2, monkeypatch)

        assert fleet.clients[0].list_held_updates() == [update_id]


def test_loop_survives_a_refused_update_and_an_unknown_state(monkeypatch):
    with run_fleet(collect_timeout=500.0) as fleet:
        for method_name, error_type in (
            ("submit_update", InvalidUpdateError),
            ("submit_update", PrunedError),
            ("get_update_status", UnavailableError),
        ):
            with monkeypatch.context() as patch:
                patch.setattr(Client, method_name, method := Mock(side_effect=error_type))
                run_first_iteration(fleet.paths[0], 0.1, monkeypatch)
                method.assert_called_once()
