"""What failures and returning peers add to a back-to-back round of a fleet that need not wait for every peer."""

import asyncio
import contextlib
import io
from unittest import mock

from hubfleet.aggregation.transfer import SETTLED_REASON
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.network import NetworkInterface
from tests.simulation.fleets import create_config, wait_for_updates

TRAINING_SECONDS = 1.0
MAX_DELAY_SECONDS = 3.0


@contextlib.contextmanager
def run_fleet(site_count=8, site_size=3, hub_count=4, round_number=2):
    """Yield a fleet that has just committed round_number, and its timeline."""
    config = create_config(
        (Site(site_size, 100.0, 100.0, round_trip_time=0.04),) * site_count,
        settings=Settings(round_period=0.0, hub_count=hub_count),
        chunk_count=2 * hub_count,
    )
    timeline = io.StringIO()
    with Simulation(config, 0, timeline, has_peer_logs=True) as simulation:
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, TRAINING_SECONDS)
        simulation.start_all()
        simulation.wait_for_round(round_number)
        yield simulation, timeline


def wait_for_heartbeat(simulation, predicate=lambda heartbeat: True):
    """Return the first heartbeat of the next round that host 0 receives and that satisfies predicate."""
    follower, number = simulation.hosts[0].peer.components.follower, simulation.history.latest_round + 1
    while not ((heartbeat := follower.heartbeat) and heartbeat.round == number and predicate(heartbeat)):
        assert simulation.now < 100
        simulation.run_for(0.002)
    return heartbeat


def test_coordinator_that_stops_before_its_plan_is_replaced_in_seconds():
    with run_fleet() as (simulation, _):
        heartbeat = wait_for_heartbeat(simulation)
        assert not heartbeat.has_quorum
        simulation.hosts[heartbeat.coordinator].pause()
        assert simulation.wait_for_round(3) < TRAINING_SECONDS + MAX_DELAY_SECONDS


def test_next_coordinator_dials_its_hubs_before_the_commit(monkeypatch):
    connect, dials = NetworkInterface.connect, {}

    async def record_dial(interface, peer_id, *arguments):
        dials.setdefault(asyncio.get_running_loop(), []).append((peer_id, simulation.history.latest_round))
        return await connect(interface, peer_id, *arguments)

    monkeypatch.setattr(NetworkInterface, "connect", record_dial)
    with run_fleet(site_count=12, round_number=0) as (simulation, _):
        simulation.wait_for_round(1)
        coordinator, *hubs = wait_for_heartbeat(simulation).hubs
        simulation.wait_for_round(2)
        assert {number for hub, number in dials[simulation.hosts[coordinator].loop] if hub in hubs} == {0}


def test_successor_replaces_all_lost_hubs_in_its_first_plan():
    with run_fleet(site_count=10) as (simulation, timeline):
        hubs = wait_for_heartbeat(simulation, lambda item: item.plan_id).hubs
        simulation.run_for(TRAINING_SECONDS / 2)
        lost_sites, start = {simulation.hosts[hub].site for hub in (hubs[0], *hubs[2:])}, timeline.tell()
        for host in simulation.hosts:
            if host.site in lost_sites:
                host.lose_power()
        assert simulation.wait_for_round(3) < TRAINING_SECONDS + MAX_DELAY_SECONDS
        assert timeline.getvalue()[start:].count("round 3 enters phase COLLECT") == 1


def test_round_does_not_wait_for_returning_peers_and_includes_their_updates_later():
    with run_fleet() as (simulation, _):
        returning = simulation.hosts[-6:]
        simulation.workload.submit_delays = dict.fromkeys(returning, 20.0)
        cut_id = simulation.partition(returning, simulation.list_other_hosts(returning))
        simulation.wait_for_round(3)
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 5.0)
        simulation.wait_for_round(4)
        simulation.run_for(0.3)
        simulation.heal_partition(cut_id)
        assert simulation.wait_for_round(5) < 6.0
        simulation.workload.submit_delays = {}
        wait_for_updates(simulation, 2, 60.0)


def test_neighbours_of_a_hung_trainer_make_every_round():
    with run_fleet(site_count=30, site_size=2, round_number=1) as (simulation, _):
        simulation.workload.fixed_training_times[simulation.hosts[-1]] = 1e9
        for number in (3, 4):
            simulation.run_until(lambda number=number: number in simulation.history.views, 60, "a round")
            assert len(simulation.history.views[number].updates) == len(simulation.hosts) - 1


def test_relay_that_learns_of_a_commit_before_its_sender_is_not_avoided():
    with run_fleet(site_count=3, hub_count=2, round_number=1) as (simulation, timeline):
        hubs = wait_for_heartbeat(simulation, lambda item: item.candidate).hubs
        sender = next(host for host in simulation.hosts if host.id not in hubs)
        components = sender.peer.components
        with (
            mock.patch.object(components.records, "commit") as commit,
            mock.patch.object(components.records, "_list_later_sources", list),
        ):
            simulation.run_until(lambda: SETTLED_REASON in timeline.getvalue(), 3, "a refused offer")

        async def commit_round(peer):
            for call in commit.call_args_list:
                components.records.commit(*call.args)
            await asyncio.sleep(0.1)
            return components.context.ledger.round, components.routes.get_skipped()

        assert simulation.call_peer(sender, commit_round) == (2, set())


def test_relay_does_not_wait_for_an_update_that_has_bypassed_it():
    with run_fleet(site_count=2, site_size=12, hub_count=2) as (simulation, _):
        order = simulation.hosts[0].peer.components.routes.get_tree(2).order

        async def suspect_relay(peer):
            peer.components.routes.suspect(order[1], TimeoutError(), 0.0)

        simulation.call_peer(simulation.hosts[order[-1]], suspect_relay)
        assert simulation.wait_for_round(3) < TRAINING_SECONDS + 1.5
        simulation.wait_for_round(3, simulation.hosts)
        assert len(simulation.hosts[0].ledger.record.body.batches) == 2
