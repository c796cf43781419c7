"""Hubs and relays that are neither healthy nor dead: half connected, flapping, or without CPU time."""

import io

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay import failure_detector
from hubfleet.runtime.tasks import get_time
from simulator import Simulation, Site
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_fast_failover import create_simulation, find_role

SERIAL_TIMEOUTS = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="two requests across the cut time out in series"
)


@pytest.mark.parametrize("seed", [0, pytest.param(7, marks=SERIAL_TIMEOUTS)])
def test_rounds_keep_their_period_while_the_two_fastest_sites_cannot_reach_each_other(seed):
    sites = (Site(3, 1000.0, 1000.0),) * 2 + (Site(2, 100.0, 100.0),) * 4
    settings = Settings(round_period=8.0, collect_timeout=8.0)
    with Simulation(create_config(sites, settings=settings, training_time=1.0), seed) as simulation:
        run_to_round(simulation, 2)
        simulation.partition(simulation.hosts[:3], simulation.hosts[3:6])

        round_seconds = [simulation.wait_for_round(number) for number in range(3, 8)]

        assert max(round_seconds) <= settings.round_period + settings.collect_timeout, round_seconds


def test_fast_sites_that_keep_failing_are_not_elected_again():
    sites = (Site(1, 1000.0, 1000.0),) * 3 + (Site(2, 100.0, 100.0),) * 4
    config = create_config(
        sites, settings=Settings(round_period=30.0, collect_timeout=20.0), training_time=3.0
    )
    with Simulation(config, seed=1) as simulation:
        run_to_round(simulation, 2)
        flapping_hosts, stable_hosts, elected_hosts = simulation.hosts[:3], simulation.hosts[3:], []
        for _ in range(8):
            simulation.run_for(20.0)
            elected_hosts.append(
                [host for host in simulation.find_hosts_with_role("hub") if host in flapping_hosts]
            )
            cut_id = simulation.partition(*([host] for host in flapping_hosts), stable_hosts)
            simulation.run_for(20.0)
            simulation.heal_partition(cut_id)

        assert not any(elected_hosts[3:]), elected_hosts


def starve_host(simulation, host):
    """Let host run for 40 ms of each second."""
    host.pause()
    simulation.scheduler.call_later(0.96, host.resume)
    simulation.scheduler.call_later(1.0, starve_host, simulation, host)


@pytest.mark.parametrize("seed", range(3))
def test_starved_hub_is_replaced_before_the_round_opens_and_not_elected_again(seed):
    with create_simulation(seed, round_period=20.0) as simulation:
        run_to_round(simulation, 2)
        simulation.run_for(10.0)
        find_role(simulation, "coordinator").peer.components.failure_detector.backoff = 4.0
        starve_host(simulation, hub := find_role(simulation, "hub"))

        simulation.run_for(7.0)

        assert simulation.history.latest_round == 2
        assert hub.name not in find_role(simulation, "coordinator").get_status().hubs
        simulation.run_until(lambda: 8 in simulation.history.views, 200, "round 8")
        assert not any(hub.name in simulation.history.views[number].hubs for number in range(3, 9))


def test_hub_that_stalls_while_it_computes_stays(monkeypatch):
    timeline = io.StringIO()
    with create_simulation(round_period=20.0, timeline=timeline) as simulation:
        run_to_round(simulation, 2)
        simulation.run_for(10.0)
        find_role(simulation, "coordinator").peer.components.failure_detector.backoff = 4.0
        starve_host(simulation, find_role(simulation, "hub"))

        with monkeypatch.context() as patch:
            patch.setattr(failure_detector, "process_time", lambda: get_time() / 4)
            simulation.run_for(9.0)

        assert "replacing hubs" not in timeline.getvalue()


def test_fleet_in_which_every_peer_is_starved_keeps_its_hub_count():
    with create_simulation(round_period=20.0) as simulation:
        run_to_round(simulation, 2)
        for host in simulation.hosts:
            starve_host(simulation, host)

        simulation.run_until(lambda: 5 in simulation.history.views, 600, "round 5")

        assert len(simulation.history.views[5].hubs) == simulation.roster.hub_count


def test_site_goes_around_its_starved_root():
    with create_simulation(round_period=20.0) as simulation:
        run_to_round(simulation, 2)
        simulation.run_for(1.0)
        find_role(simulation, "coordinator").peer.components.failure_detector.backoff = 4.0
        starve_host(simulation, root := find_role(simulation, "relay"))
        sender = next(host for host in simulation.hosts if host.site == root.site and host is not root)

        routes = sender.peer.components.routes
        simulation.run_until(lambda: root.id in sender.loop.call_now(routes.get_skipped), 20, "a suspicion")
