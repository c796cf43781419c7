"""The election in a running fleet, as the status, the overlay route and the round records show it."""

import itertools

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, create_sites

SEEDS = range(2)


def list_hub_ids(simulation, round_number):
    return [simulation.hosts_by_name[name].id for name in simulation.history.views[round_number].hubs]


def collect_overlay_hubs(hosts):
    return {tuple((hub.peer, hub.frequency) for hub in host.peer.get_overlay().hubs) for host in hosts}


@pytest.mark.parametrize("seed", SEEDS)
def test_hubs_are_in_fast_sites_from_round_1_and_rotate(seed):
    sites = (Site(2, 500.0, 500.0),) * 4 + (Site(2, 15.0, 100.0),) * 12
    with Simulation(FleetConfig(sites), seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(5, simulation.hosts)
        rounds = [set(list_hub_ids(simulation, number)) for number in range(1, 6)]

        assert all(len({hub // 2 for hub in hubs}) == 2 and max(hubs) < 8 for hubs in rounds)
        assert all(first.isdisjoint(second) for first, second in itertools.pairwise(rounds))


def test_hub_of_a_large_site_relays_no_update():
    settings = Settings(round_period=0.0, collect_timeout=15.0, hub_count=2)
    config = FleetConfig(
        create_sites(7, 7, 7, 7), settings, training_time=0.1, irregular_update_probability=0.0
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        for number in range(2, 8):
            simulation.wait_for_round(number, simulation.hosts)
            for hub in list_hub_ids(simulation, number):
                assert simulation.hosts[hub].peer.components.routes.get_tree(number - 1).list_senders() == []


@pytest.mark.parametrize("seed", SEEDS)
def test_all_peers_report_the_hubs_that_work_with_the_same_frequencies(seed):
    settings = Settings(round_period=200.0, collect_timeout=15.0, hub_count=3)
    with Simulation(FleetConfig(create_sites(10, *[2] * 12), settings), seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(150)  # Longer than an entry lasts without evidence.

        (hubs,) = collect_overlay_hubs(simulation.hosts)
        simulation.wait_for_round(2, simulation.hosts)

        assert [name for name, _ in hubs] == list(simulation.history.views[2].hubs)
        assert hubs[0][1] > 2


@pytest.mark.parametrize("seed", SEEDS)
def test_sides_without_a_quorum_merge_their_hubs_after_the_partition(seed):
    settings = Settings(round_period=300.0, collect_timeout=15.0)
    with Simulation(FleetConfig(create_sites(*[2] * 8), settings), seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        sides = simulation.hosts[:8], simulation.hosts[8:]
        cut_id = simulation.partition(*sides)
        simulation.run_for(40)
        for side in sides:
            elected = {name for hubs in collect_overlay_hubs(side) for name, _ in hubs}
            assert elected <= {host.name for host in side}

        simulation.heal_partition(cut_id)
        simulation.run_for(30)

        assert len(collect_overlay_hubs(simulation.hosts)) == 1
        simulation.wait_for_round(2, simulation.hosts)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("site_size", [3, 8])
@pytest.mark.parametrize("firewall", ["dropped_dials", "rejected_dials"])
def test_peers_that_can_only_dial_out_are_no_hubs(firewall, site_size, seed):
    config = FleetConfig(create_sites(*[site_size] * 4), irregular_update_probability=0.0)
    with Simulation(config, seed) as simulation:
        getattr(simulation.network, firewall).update(
            (source.id, target.id)
            for source, target in itertools.product(simulation.hosts, simulation.hosts[site_size:])
            if source.site != target.site
        )
        simulation.start_all()

        assert simulation.wait_for_round(8, simulation.hosts) < 8 * simulation.settings.collect_timeout
        assert max(hub for number in range(1, 9) for hub in list_hub_ids(simulation, number)) < site_size


def test_site_is_elected_again_once_it_accepts_connections():
    with Simulation(FleetConfig(create_sites(3, 3))) as simulation:
        simulation.network.dropped_dials.update(itertools.product(range(3), range(3, 6)))
        simulation.start_all()
        simulation.wait_for_round(4, simulation.hosts)
        assert max(list_hub_ids(simulation, 4)) < 3

        simulation.network.dropped_dials.clear()

        simulation.run_until(
            lambda: any(host.id >= 3 for host in simulation.find_hosts_with_role("hub")),
            90,
            "a hub in site 1",
        )
