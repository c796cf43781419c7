"""In a fleet with short rounds, the uplink of a peer that others depend on drops to 0.1 Mbit/s."""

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
