"""No stored heartbeat interval prevents the commit that would correct it."""

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay.heartbeat_backoff import LEASE_SECONDS, MAX_MONITORED_PEER_COUNT, RENEWAL_SECONDS
from hubfleet.transport.messenger import Messenger
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.test_membership import commit_change, run_fleet, run_rounds

SETTINGS = Settings(0.0, 15.0, heartbeat_interval=0.1)


def get_effective_intervals(simulation):
    hosts = [host for host in simulation.hosts if host.is_responsive]
    return {host.peer.components.context.heartbeat_interval for host in hosts}


@pytest.mark.parametrize("site_sizes", [(1, 1, 1), (1,) * 12, (8, 8, 1)])
def test_fleet_commits_with_a_stored_heartbeat_interval_below_the_round_trip_time(site_sizes):
    with Simulation(FleetConfig(create_sites(*site_sizes), SETTINGS, wan_latency=0.3)) as simulation:
        simulation.start_all()
        simulation.run_until(lambda: simulation.history.latest_round >= 1, 60, "a commit")

        assert len(get_effective_intervals(simulation)) == 1
        commit_change(simulation, simulation.hosts[0], settings=Settings(0.0, 16.0, heartbeat_interval=0.1))
        commit_change(simulation, simulation.hosts[0], settings=Settings(0.0, 15.0))
        simulation.finish()


@pytest.mark.parametrize("interval", [1e-6, 1e9])
def test_stored_heartbeat_interval_outside_the_accepted_range_can_be_corrected(interval):
    with run_fleet(2, 2, 1, is_audited=False) as simulation:
        via = simulation.hosts[0]

        async def skip_check(*arguments):
            """Releases before 0.3.0 measured no round trips."""

        via.peer.changes._check_round_trips = skip_check
        commit_change(simulation, via, settings=Settings(0.0, 15.0, heartbeat_interval=interval))
        run_rounds(simulation, 1)
        for host in simulation.hosts:
            host.kill()
            host.start()
        run_rounds(simulation, 1)

        commit_change(simulation, via, settings=Settings(0.0, 15.0))


def test_interval_is_raised_only_while_the_latency_is_high(monkeypatch):
    with run_fleet(2, 2, 1, settings=SETTINGS, wan_latency=0.01) as simulation:
        get_latency = simulation.network.get_latency
        with monkeypatch.context() as patch:
            patch.setattr(simulation.network, "get_latency", lambda *peer_ids: 30 * get_latency(*peer_ids))
            for host in simulation.hosts:  # A simulated connection keeps its latency.
                host.kill()
                host.start()
            run_rounds(simulation, 2)
            for _ in range(int(2 * LEASE_SECONDS)):
                simulation.run_for(1.0)
                assert min(get_effective_intervals(simulation)) >= 1.0
        cut_id = simulation.partition(simulation.hosts[:2], simulation.hosts[2:])
        other_cut_id = simulation.partition(simulation.hosts[:4], simulation.hosts[4:])
        simulation.run_for(35.0)
        simulation.heal_partition(cut_id)
        simulation.heal_partition(other_cut_id)

        simulation.run_for(LEASE_SECONDS + RENEWAL_SECONDS - 35.0)

        assert get_effective_intervals(simulation) == {0.1}
        run_rounds(simulation, 2)


def test_pause_and_power_loss_do_not_raise_the_interval():
    with run_fleet(2, 2, 2, settings=SETTINGS, wan_latency=0.01, is_audited=False) as simulation:
        simulation.hosts[0].lose_power()
        simulation.hosts[2].pause()
        simulation.run_for(3.0)
        simulation.hosts[2].resume()

        simulation.run_for(RENEWAL_SECONDS)

        assert get_effective_intervals(simulation) == {0.1}


def test_interval_stays_raised_with_few_handshakes_that_outlast_the_default_request_timeout(monkeypatch):
    probe_handshake, probe_times = Messenger.probe_handshake, []

    async def record_probe(messenger, peer_id):
        probe_times.append(simulation.now)
        await probe_handshake(messenger, peer_id)

    monkeypatch.setattr(Messenger, "probe_handshake", record_probe)
    settings = Settings(0.0, 15.0, heartbeat_interval=1.0)
    with Simulation(FleetConfig(create_sites(*[1] * 5), settings)) as simulation:
        simulation.monitor.checkers.clear()
        simulation.network.get_latency = lambda *peer_ids: 1.5  # A handshake takes 6 s.
        simulation.start_all()
        simulation.run_for(2 * LEASE_SECONDS)
        probe_times.clear()

        for _ in range(int(3 * LEASE_SECONDS)):
            simulation.run_for(1.0)
            assert get_effective_intervals(simulation) == {2.0}

        renewal_count = 3 * LEASE_SECONDS / RENEWAL_SECONDS
        assert len(probe_times) <= MAX_MONITORED_PEER_COUNT * len(simulation.hosts) * renewal_count
