"""Killed and paused peers cost time, and never an update."""

import random
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.cluster.workload import Workload, WorkloadFactory, wait_until


def select_victims(workload: Workload, target: str) -> list[str]:
    """Return the peers with that role in the open round, once its hubs hold other peers' updates."""
    status = workload.get_status(workload.fleet.names[0])
    held_counts = {hub: workload.get_status(hub).held_update_count for hub in status.hubs}
    if max(held_counts.values(), default=0) < 2 or status.coordinator is None:
        return []
    busiest_hub = max(held_counts, key=held_counts.__getitem__)
    return {"busiest_hub": [busiest_hub], "all_hubs": status.hubs, "coordinator": [status.coordinator]}[
        target
    ]


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("target", ["busiest_hub", "all_hubs", "coordinator"])
def test_failure_in_mid_round_loses_and_repeats_nothing(
    create_workload: WorkloadFactory, target: str, action: str
) -> None:
    workload = create_workload(peer_count=9, collect_timeout=6.0, hub_count=3)
    fleet = workload.fleet
    base_round = workload.run_rounds()
    # The last peer submits nothing, which keeps the round open.
    update_ids = [workload.submit_update(name, base_round) for name in fleet.names[:-1]]
    victims = wait_until(lambda: select_victims(workload, target), "a hub holds updates")

    getattr(fleet, action)(*victims)

    survivors = [name for name in fleet.names if name not in victims]
    client = fleet.clients[survivors[0]]
    assert client.get_status().round == base_round, "the fault came after the round"
    survivor_ids = [i for i in update_ids if workload.acknowledged[i].peer in survivors]
    wait_until(
        lambda: all(client.get_update_status(i).state == "committed" for i in survivor_ids),
        "the survivors' updates are committed while the victims are down",
    )
    assert set(client.get_round(base_round + 1).voters).isdisjoint(victims)
    (fleet.start if action == "kill" else fleet.resume)(*victims)
    workload.run_rounds()
    workload.verify_history()


def test_acknowledged_update_outlives_its_peer(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=2.0)
    victim, observer = workload.fleet.names[:2]
    update_id = workload.submit_update(victim, workload.run_rounds())

    workload.fleet.kill(victim)

    client = workload.fleet.clients[observer]
    wait_until(lambda: client.get_update_status(update_id).state == "committed", "the copy is committed")
    workload.verify_history()


def test_minority_commits_nothing(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=8, collect_timeout=1.0)
    fleet = workload.fleet
    minority, others = fleet.names[:4], fleet.names[4:]  # Half is not a majority.
    workload.run_rounds(2)

    fleet.kill(*others)

    wait_until(lambda: all(workload.get_status(n).state == "isolated" for n in minority), "all are isolated")
    stalled_round = workload.wait_for_round(0, *minority)
    workload.wait_for_round(stalled_round, *minority)
    update_ids = [workload.submit_update(name, stalled_round) for name in minority]
    time.sleep(5 * fleet.settings.collect_timeout + 2 * fleet.settings.failure_timeout)
    assert [workload.get_status(name).round for name in minority] == [stalled_round] * len(minority)
    for update_id in update_ids:
        state = fleet.clients[minority[0]].get_update_status(update_id)
        assert state.state == "deferred"
        assert len(state.holders) >= 2

    fleet.start(others[0])  # A bare majority.
    workload.wait_for_round(stalled_round + 1, *minority)
    fleet.start(*others[1:])
    workload.run_rounds_until(lambda: all(map(workload.is_voting, fleet.names)), "all peers vote")
    workload.verify_history()


def test_restarted_peer_catches_up(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=2.0)
    fleet, victim = workload.fleet, workload.fleet.names[-1]
    workload.run_rounds()
    fleet.kill(victim)
    latest_round = workload.run_rounds(6)

    fleet.start(victim)

    first_status = fleet.clients[victim].wait_for_round(0, 60)
    assert first_status.round >= latest_round, "it reported an old round while a quorum was reachable"
    for round_number in range(latest_round + 1):  # It fetches the rounds that it skipped.
        expected = fleet.clients[fleet.names[0]].get_model_file(round_number)
        assert fleet.clients[victim].get_model_file(round_number) == expected
    workload.run_rounds()
    workload.verify_history()


def test_whole_fleet_restart_keeps_rounds_and_pending_updates(create_workload: WorkloadFactory) -> None:
    workload = create_workload()
    fleet = workload.fleet
    saved_round = workload.run_rounds(2)
    saved_hash = fleet.clients[fleet.names[0]].get_round(saved_round).record_hash
    for name in fleet.names[:-1]:
        workload.submit_update(name, saved_round)

    fleet.kill(*fleet.names)
    fleet.start(*fleet.names)

    workload.wait_for_round(saved_round + 1, *fleet.names)  # Without a new request from any client.
    assert workload.verify_history()[saved_round].record_hash == saved_hash


def test_simultaneous_restarts_start_no_message_storm(create_workload: WorkloadFactory) -> None:
    """Peers that restart together start competing quorum reads, whose floods must end."""
    workload = create_workload(peer_count=12, site_count=12, round_period=0.5, collect_timeout=0.5)
    fleet, rng = workload.fleet, random.Random(0)
    observer, *others = fleet.names

    def read_message_count() -> float:
        families = text_string_to_metric_families(fleet.clients[observer].get_metrics())
        return next(f.samples[0].value for f in families if f.name == "hubfleet_sent_messages")

    for _ in range(15):
        victims = rng.sample(others, 5)
        start_count, start_time = read_message_count(), time.monotonic()
        fleet.kill(*victims)
        fleet.start(*victims)
        time.sleep(1)
        assert (read_message_count() - start_count) / (time.monotonic() - start_time) < 2000
        workload.wait_until_voting(*victims)
