"""A peer accepts every link, since it may be the only peer that the dialler can reach (promise P4)."""

import itertools

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites


def test_outbound_only_site_returns_to_a_peer_with_many_links_and_displaces_none():
    config = FleetConfig(
        create_sites(1, 2, *[6] * 11),
        Settings(round_period=20.0, collect_timeout=10.0),
        training_time=3.0,
        irregular_update_probability=0.0,
        coordinates_per_peer=8,
    )
    with Simulation(config) as simulation:
        dialable, site = simulation.hosts[0], simulation.hosts[1:3]
        others = simulation.list_other_hosts(site)
        simulation.network.rejected_dials.update(
            (source.id, target.id)
            for source, target in itertools.product(simulation.hosts, simulation.hosts[1:])
            if source.site != target.site
        )
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        cut_id = simulation.partition(site, others)
        simulation.wait_for_round(3, others)
        links = dialable.peer.components.links
        assert len(links.channels) >= 64
        ended_links = []
        links.down_callbacks.append(ended_links.append)

        simulation.heal_partition(cut_id)

        simulation.run_until(lambda: all(host.get_status().round >= 3 for host in site), 60, "the catch-up")
        simulation.run_for(30.0)
        assert ended_links == []
        assert len(links.channels) == len(links.get_peer_ids())
