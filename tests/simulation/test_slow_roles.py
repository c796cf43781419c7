"""In a fleet with short rounds, the uplink of a peer that others depend on drops to 0.1 Mbit/s."""

from dataclasses import replace

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site

CONFIG = FleetConfig(
    (Site(1, 100.0, 100.0),) * 7,
    Settings(round_period=5.0, collect_timeout=4.0),
    training_time=0.5,
    coordinates_per_peer=72_000,
    chunk_count=16,
    irregular_update_probability=0.0,
)


@pytest.mark.parametrize("seed", range(2))
def test_coordinator_and_carrier_is_bypassed_within_a_minute(seed):
    with Simulation(CONFIG, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_for(2.5)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        couriers = [host.peer.parts.courier for host in simulation.list_other_hosts([coordinator])]
        carried = [
            (courier, entry)
            for courier in couriers
            for entry, holder in courier.replicas.items()
            if holder == coordinator.id
        ]
        assert carried

        simulation.network.site_ports[coordinator.id].uplink.set_rate(0.1)

        simulation.run_until(
            lambda: all(entry not in courier.replicas for courier, entry in carried),
            60,
            "the carried updates",
        )


def test_coordinator_that_has_abandoned_its_model_leaves_the_next_elections():
    with Simulation(CONFIG) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_for(2.5)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        coordinator.peer.parts.elevator._has_slow_uploads = lambda: False
        uplink = simulation.network.site_ports[coordinator.id].uplink
        uplink.set_rate(0.1)
        simulation.wait_for_round(4)
        uplink.set_rate(100.0)

        simulation.run_until(lambda: 13 in simulation.history.views, 120, "round 13")

        assert not any(coordinator.name in simulation.history.views[number].hubs for number in range(6, 14))
        simulation.run_until(lambda: coordinator in simulation.find_hosts_with_role("hub"), 200, "its return")


def test_failover_does_not_renew_the_wait_for_an_unacknowledged_update():
    config = replace(CONFIG, settings=Settings(round_period=5.0, collect_timeout=4.0, max_staleness=0))
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_until(lambda: len(simulation.find_hosts_with_role("hub")) == 2, 1, "the hubs")
        hubs = simulation.find_hosts_with_role("hub")
        slow = next(
            host for host in simulation.list_other_hosts(hubs) if not host.peer.parts.courier.list_own()
        )
        simulation.network.site_ports[slow.id].uplink.set_rate(0.1)
        simulation.run_for(32)
        assert simulation.history.latest_round == 3

        hubs[0].kill()

        simulation.run_until(lambda: simulation.history.latest_round > 3, 20, "round 4")
