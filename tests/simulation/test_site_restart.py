"""The peers of a large site stop with their updates pending, and start again at different times."""

from hubfleet.aggregation.site_tree import FAN_IN, SiteTree
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Host, Site
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS
from simulator.large_fleet import LargeSimulation

SITE_SIZE = 96


def test_resent_updates_do_not_delay_the_catch_up_of_the_root():
    """The relays start last, so every other peer copies its update to the root, over one LAN port."""
    config = FleetConfig(
        (Site(SITE_SIZE, 10.0, 100.0), *[Site(14, 500.0, 500.0)] * 7),
        Settings(),
        irregular_update_probability=0.0,
        coordinates_per_peer=16,
        chunk_count=77,
        scaled_model_bytes=80e6,
        lan_mbit=1000.0,
    )
    with LargeSimulation(config) as simulation:
        site = [simulation.hosts[peer_id] for peer_id in SiteTree(range(SITE_SIZE), 0, 0).order]
        relays = site[1 : SITE_SIZE // FAN_IN]
        simulation.start_all()
        simulation.run_for(30.0)  # The site's updates are acknowledged, and its batch is under way.
        simulation.apply_to_hosts(Host.kill, site)
        simulation.workload.is_submitting = False
        simulation.wait_for_round(1, simulation.list_other_hosts(site))
        for hosts in (site[:1], site[1 + len(relays) :], relays):
            simulation.apply_to_hosts(Host.start, hosts)
            simulation.run_for(0.5)

        assert simulation.wait_for_round(1, site) < CATCH_UP_TIMEOUT_SECONDS / 2
        assert not simulation.violations
