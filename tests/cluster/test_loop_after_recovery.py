"""The documented Client loop continues after a recovery has lowered its peer's round."""

import re
from unittest.mock import Mock

import pytest

from hubfleet import Client
from hubfleet.errors import InvalidUpdateError
from tests.api.test_documented_loop import GUIDE_PATH, LoopEndedError
from tests.cluster.admin_commands import run_as_admin
from tests.cluster.test_recover import destroy_peers
from tests.cluster.workload import NO_COLLECT_TIMEOUT, TIMEOUT_SECONDS, wait_until

ROUND_COUNT = 8


def create_round_to_abandon(create_workload):
    """Return the workload, a peer's name, its round, and a function that lowers that round by a recovery."""
    workload = create_workload(peer_count=7, site_count=7, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    wiped, *stale = survivors = fleet.names[:3]
    workload.run_rounds(1)
    fleet.stop(*stale)
    abandoned_round = workload.run_rounds(ROUND_COUNT)
    workload.wait_for_round(abandoned_round, wiped)

    def recover_fleet():
        destroy_peers(workload, *fleet.list_running())
        fleet.start(*survivors)
        for name in survivors:
            workload.get_status(name)
        assert run_as_admin(fleet, stale[0], "recover", "--yes").returncode == 0
        workload.wait_until_voting(*survivors)

    return workload, wiped, abandoned_round, recover_fleet


@pytest.mark.parametrize("sample_count", [10, 0])
def test_loop_trains_on_the_recovered_history(create_workload, monkeypatch, sample_count):
    workload, name, abandoned_round, recover_fleet = create_round_to_abandon(create_workload)
    code = re.search(r"## Client\n.*?```python\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)[1]
    base_rounds, wait_for_training = [], Client.wait_for_training

    def wait_for_two_models(client, min_round):
        if len(base_rounds) == 2:
            raise LoopEndedError
        model = wait_for_training(client, min_round, TIMEOUT_SECONDS)
        base_rounds.append(model.round)
        return model

    def train(weights):
        if len(base_rounds) == 1:
            recover_fleet()
            return weights, sample_count
        return weights, 10

    monkeypatch.setattr(Client, "wait_for_training", wait_for_two_models)
    with pytest.raises(LoopEndedError):
        path = workload.fleet.get_peer_directory(name)
        exec(code.replace("fleet/peers/north-1", str(path)), variables := {"train": train})

    assert base_rounds[1] < base_rounds[0] == abandoned_round
    client = variables["client"]
    for other in workload.fleet.names[1:3]:
        workload.fleet.clients[other].skip_round(base_rounds[1])
    wait_until(lambda: client.get_update_status(variables["update_id"]).state == "committed", "the inclusion")
    with pytest.raises(TimeoutError):  # Only the first call after the recovery returns a lower round.
        wait_for_training(client, abandoned_round + 1, 1.0)
    with pytest.raises(InvalidUpdateError, match="in the future"):
        client.skip_round(abandoned_round + 1)


@pytest.mark.parametrize(("state", "is_voter"), [("isolated", True), ("active", False)])
def test_lower_round_of_a_rolled_back_or_fenced_peer_is_not_returned(monkeypatch, state, is_voter):
    client, status = Client("127.0.0.1:1"), Mock(round=5, state="active", is_voter=True)
    monkeypatch.setattr(client, "_get_json", Mock(return_value=status))
    monkeypatch.setattr(client, "_download_model", Mock(return_value=(b"", {})))
    monkeypatch.setattr("hubfleet.api.client.client.decode_file", Mock())
    assert client.wait_for_model().round == 5
    status.configure_mock(round=4, state=state, is_voter=is_voter)

    with pytest.raises(TimeoutError):
        client.wait_for_model(6, timeout=0.2)
