"""The failure detector, at the default timeouts: what a failure costs, and what must not count as one."""

import asyncio
import io
from collections import Counter
from functools import cache

import msgspec
import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.transport.channel import Envelope
from simulator import Host, Simulation, Site
from simulator.network import NetworkInterface
from tests.simulation.fleets import create_config, run_to_round

MAX_DELAY_SECONDS = 3.0
TRAINING_SECONDS = 3.0


def create_simulation(seed=0, round_period=0.0, round_trip_time=0.04, timeline=None):
    config = create_config(
        (Site(3, 100.0, 100.0, round_trip_time=round_trip_time),) * 6,
        settings=Settings(round_period=round_period, hub_count=3),
        chunk_count=6,
    )
    simulation = Simulation(config, seed, timeline, has_peer_logs=timeline is not None)
    simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, TRAINING_SECONDS)
    return simulation


def find_role(simulation, role):
    (coordinator,) = simulation.find_hosts_with_role("coordinator")
    hubs = simulation.find_hosts_with_role("hub")
    if role == "relay":
        host = next(host for host in simulation.hosts if host.site not in {hub.site for hub in hubs})
        return simulation.hosts[
            host.peer.components.routes.get_tree(simulation.history.latest_round).order[0]
        ]
    return coordinator if role == "coordinator" else next(hub for hub in hubs if hub is not coordinator)


@cache
def measure_round(seed, role=None, stop=None):
    """Return the duration of round 3, if the peer with role stops just before the updates arrive."""
    with create_simulation(seed) as simulation:
        run_to_round(simulation, 2)
        simulation.run_for(TRAINING_SECONDS - 0.3)
        stopped = [find_role(simulation, role)] if role else []
        for host in stopped:
            stop(host)
        simulation.run_until(lambda: 3 in simulation.history.views, 60, "round 3")
        included = {update.peer for update in simulation.history.views[3].updates}
        assert included >= {host.name for host in simulation.list_other_hosts(stopped)}
        return simulation.history.reports[3].time - simulation.history.reports[2].time


@pytest.mark.parametrize("stop", [Host.pause, Host.lose_power, Host.kill], ids=lambda stop: stop.__name__)
@pytest.mark.parametrize("role", ["hub", "coordinator", "relay"])
@pytest.mark.parametrize("seed", range(2))
def test_stopped_peer_delays_its_round_by_at_most_3_seconds(seed, role, stop):
    assert measure_round(seed, role, stop) - measure_round(seed) <= MAX_DELAY_SECONDS


def test_round_stops_waiting_for_the_sites_that_fail_with_a_hub():
    with create_simulation() as simulation:
        run_to_round(simulation, 2)
        simulation.run_for(TRAINING_SECONDS - 0.3)
        sites = {find_role(simulation, "hub").site, find_role(simulation, "relay").site}
        for host in simulation.hosts:
            if host.site in sites:
                host.lose_power()

        assert simulation.wait_for_round(3) <= measure_round(0) - TRAINING_SECONDS + 0.3 + MAX_DELAY_SECONDS


def test_idle_fleet_sends_no_pings():
    with create_simulation(round_period=120.0) as simulation:
        run_to_round(simulation, 1)
        counts = Counter()

        def count_frame(source_id, destination_id, header, payload):
            counts[msgspec.msgpack.decode(header, type=Envelope).type_name] += 1

        simulation.network.taps.append(count_frame)
        simulation.run_for(90.0)
        assert counts["Ping"] == 0
        simulation.wait_for_round(2)
        assert counts["Ping"] > 0


def test_idle_hub_is_replaced_if_it_stops_but_not_if_its_responses_are_lost(monkeypatch):
    with create_simulation(round_period=120.0) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(10.0)
        hub, hubs = find_role(simulation, "hub"), simulation.find_hosts_with_role("hub")
        monkeypatch.setattr(hub.peer.components.voter, "_send_state", lambda *arguments: None)
        simulation.run_for(20.0)
        assert simulation.find_hosts_with_role("hub") == hubs

        hub.lose_power()
        simulation.run_for(10.0)
        assert len(set(simulation.find_hosts_with_role("hub")) - {hub}) == len(hubs)


def test_liveness_check_of_a_dead_hub_keeps_a_hub_whose_responses_are_lost(monkeypatch):
    with create_simulation(round_period=20.0) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(12.0)
        coordinator = find_role(simulation, "coordinator")
        dead_hub, live_hub = (hub for hub in simulation.find_hosts_with_role("hub") if hub is not coordinator)
        monkeypatch.setattr(live_hub.peer.components.voter, "_send_state", lambda *arguments: None)

        dead_hub.lose_power()
        simulation.run_until(lambda: dead_hub.name not in coordinator.get_status().hubs, 5, "a new plan")

        assert live_hub.name in coordinator.get_status().hubs


def test_long_paths_replace_no_hub():
    timeline = io.StringIO()
    with create_simulation(round_trip_time=0.7, timeline=timeline) as simulation:
        run_to_round(simulation, 5)

        assert "replacing hubs" not in timeline.getvalue()
        assert "with ballot (2," not in timeline.getvalue().partition("first to report round 1")[2]


def test_slow_handshake_with_a_hub_starts_no_liveness_check(monkeypatch):
    connect, timeline = NetworkInterface.connect, io.StringIO()

    async def connect_slowly(interface, peer_id, *arguments):
        await asyncio.sleep(1.8)
        return await connect(interface, peer_id, *arguments)

    with create_simulation(timeline=timeline) as simulation:
        run_to_round(simulation, 1)
        monkeypatch.setattr(NetworkInterface, "connect", connect_slowly)
        run_to_round(simulation, 4)

        assert "hub_monitor" not in timeline.getvalue()


def test_false_suspicions_lengthen_the_timeout_until_stalls_replace_no_hub():
    timeline = io.StringIO()
    with create_simulation(timeline=timeline) as simulation:
        run_to_round(simulation, 2)
        replacement_counts = []
        for number in range(3, 11):
            simulation.run_for(0.5)
            hub = find_role(simulation, "hub")
            hub.pause()
            simulation.run_for(1.8)
            hub.resume()
            simulation.wait_for_round(number, simulation.hosts)
            replacement_counts.append(timeline.getvalue().count("replacing hubs"))

        assert 1 <= replacement_counts[-1] == replacement_counts[3] <= 3
        simulation.finish()
