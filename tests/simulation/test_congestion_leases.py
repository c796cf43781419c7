"""The lease of a thin site stays with that site when the box that reported it moves."""

import msgspec

from hubfleet.ledger.roster import Settings
from hubfleet.overlay.congestion import LEASE_SECONDS, CongestedSites
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_membership import commit_change
from tests.simulation.test_thin_links import list_congested_sites


def test_lease_ends_once_and_covers_no_other_site_after_a_move():
    config = create_config(create_sites(2, 2, 3), settings=Settings(60.0, 30.0), training_time=1.0)
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        first, *_, restarted, reporter = simulation.hosts
        thin_site = reporter.site

        async def report_site(peer):
            peer.components.links.congestion._on_congested_sites(
                None, CongestedSites({reporter.id: LEASE_SECONDS})
            )

        simulation.call_peer(reporter, report_site)
        simulation.run_for(5)
        commit_change(simulation, first, updated=(msgspec.structs.replace(reporter.member, site=first.site),))
        restarted.kill()
        restarted.start()
        simulation.run_for(30)
        assert all(sites == {thin_site} for sites in list_congested_sites(simulation))

        simulation.run_for(LEASE_SECONDS)
        assert not any(list_congested_sites(simulation))
        simulation.finish()
