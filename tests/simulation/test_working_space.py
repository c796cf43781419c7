"""The space that the archive leaves free is enough for a hub (rule S9)."""

from hubfleet.distribution import archive_space
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites


def test_hub_of_many_one_peer_sites_stays_within_the_working_space():
    settings = Settings(round_period=0.0, collect_timeout=15.0, hub_count=1)
    with Simulation(FleetConfig(create_sites(*[1] * 24), settings, training_time=0.3)) as simulation:
        simulation.start_all()
        peak_bytes = 0
        while simulation.history.latest_round < 2:
            simulation.run_for(0.02)
            peak_bytes = max(peak_bytes, *(host.disk.files.count_used_bytes() for host in simulation.hosts))

        working_count = archive_space.count_working_rounds(simulation.hosts[0].ledger.roster)
        assert archive_space.WORKING_ROUND_COUNT < peak_bytes / len(simulation.initial_model) <= working_count
