"""A site that was cut off in the middle of a download, and returns after the others have deleted that round."""

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, create_sites


def test_site_abandons_a_partial_model_that_no_neighbour_can_complete():
    config = FleetConfig(
        (Site(3, downlink_mbit=20.0), *create_sites(*[1] * 8)),
        Settings(round_period=20.0, collect_timeout=10.0),
        irregular_update_probability=0.0,
        chunk_count=16,
        scaled_model_bytes=8e6,
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        site, others = simulation.hosts[:3], simulation.hosts[3:]

        def has_partial_commit(host):
            download = host.peer.components.disseminator._download
            return download and download.buffer.chunks and download.record.round == host.ledger.round

        simulation.run_until(lambda: all(map(has_partial_commit, site)), 60, "partial downloads")
        cut_id = simulation.partition(site, others)
        simulation.wait_for_round(simulation.history.latest_round + 6, others)
        assert all(map(has_partial_commit, site))

        simulation.heal_partition(cut_id)

        simulation.wait_for_round(simulation.history.latest_round, site)
        simulation.finish()
