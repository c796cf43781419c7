"""Runs the Client loop of docs/training.md on real peers."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

from hubfleet import Client
from hubfleet.errors import InvalidUpdateError, PrunedError, UnavailableError
from tests.api.support import create_delta, send_request
from tests.launcher.support import TIMEOUT_SECONDS, run_fleet

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "training.md"


class LoopEndedError(Exception):
    pass


def run_first_iteration(peer_directory, step, monkeypatch):
    """Run the loop until it waits for round 1. It gets round 0 at once, also if the peer has an update for it."""
    code = re.search(r"## Client\n.*?```python\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)[1]
    wait_for_model = Client.wait_for_model

    def wait_for_first_model(client, min_round):
        if min_round:
            raise LoopEndedError
        return wait_for_model(client, min_round)

    def train(weights):
        return {name: tensor + step for name, tensor in weights.items()}, 10

    with monkeypatch.context() as patch, pytest.raises(LoopEndedError):
        patch.setattr(Client, "wait_for_training", wait_for_first_model)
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


def test_training_is_due_shortly_before_the_next_round_opens():
    with run_fleet(round_period=500.0, collect_timeout=500.0) as fleet:
        client = fleet.clients[0]
        assert client.wait_for_training(timeout=TIMEOUT_SECONDS).round == 0, "a peer without a history"
        client.submit_update(create_delta(client, 0.5), base_round=0, sample_count=1)
        with pytest.raises(TimeoutError):
            client.wait_for_training(timeout=0.5)  # A restarted loop does not train on round 0 again.
        for other in fleet.clients[1:]:
            other.skip_round(0)

        assert client.wait_for_model(1, TIMEOUT_SECONDS).round == 1
        with pytest.raises(TimeoutError, match="no training on round 1 or later was due"):
            client.wait_for_training(1, timeout=1.0)
        response = send_request(fleet.paths[0], "POST", "/v1/training?min_round=1&wait=0.1")
        assert (response.status, json.loads(response.body)) == (200, {"base_round": None})
        assert send_request(fleet.paths[0], "POST", "/v1/training?min_round=x").status == 400
        assert send_request(fleet.paths[0], "POST", "/v1/training", Authorization=None).status == 401


def test_timed_loops_contribute_to_every_round():
    def run_loop(client):
        next_round, update_ids = 0, []
        while next_round < 3:
            model = client.wait_for_training(next_round, TIMEOUT_SECONDS)
            next_round = model.round + 1
            update_ids.append(client.submit_update(model.weights, base_round=model.round, sample_count=1))
        client.wait_for_round(3, TIMEOUT_SECONDS)
        return [client.get_update_status(update_id).round for update_id in update_ids]

    with run_fleet(round_period=3.0, collect_timeout=500.0) as fleet, ThreadPoolExecutor(3) as pool:
        assert list(pool.map(run_loop, fleet.clients)) == [[1, 2, 3]] * 3
