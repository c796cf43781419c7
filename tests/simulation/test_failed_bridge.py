"""Peers that reach the fleet only through a peer with a failed disk still get every model (promises P4 and P5)."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.test_archive_repair import SETTINGS
from tests.simulation.test_failed_disks import fail_reads_and_writes, hang_disk


def fill_disk(host):
    host.set_disk_full(True)


def start_bridged_fleet(simulation, near_count):
    """Return the hosts before the only peer that reaches both sides, that peer, and the hosts behind it."""
    near, (bridge, *far) = simulation.hosts[:near_count], simulation.hosts[near_count:]
    simulation.start_all()
    simulation.wait_for_round(1, simulation.hosts)
    simulation.partition(near, far)
    simulation.wait_for_round(3, simulation.hosts)
    return near, bridge, far


@pytest.mark.parametrize("break_disk", [fill_disk, fail_reads_and_writes, hang_disk])
@pytest.mark.parametrize("round_period", [0.0, SETTINGS.round_period])
@pytest.mark.parametrize("site_sizes", [(3, 1, 1), (7, 1, 4)])
def test_peer_follows_the_rounds_through_a_neighbour_with_a_failed_disk(break_disk, round_period, site_sizes):
    settings = Settings(round_period=round_period, collect_timeout=SETTINGS.collect_timeout)
    with Simulation(FleetConfig(create_sites(*site_sizes), settings)) as simulation:
        majority, bridge, far = start_bridged_fleet(simulation, site_sizes[0])

        break_disk(bridge)
        simulation.wait_for_round(8, majority)

        simulation.run_until(lambda: all(host.get_status().round >= 8 for host in far), 60, "round 8")


@pytest.mark.parametrize("break_disk", [fill_disk, fail_reads_and_writes, hang_disk])
@pytest.mark.parametrize("seed", range(3))
def test_quorum_commits_through_a_peer_with_a_failed_disk(break_disk, seed):
    with Simulation(FleetConfig(create_sites(2, 1, 2), SETTINGS), seed) as simulation:
        near, bridge, far = start_bridged_fleet(simulation, 2)

        break_disk(bridge)
        simulation.wait_for_round(10, near + far)

        views = [
            simulation.call_peer(near[0], lambda peer, number=number: peer.get_round(number))
            for number in range(6, 11)
        ]
        assert {update.peer for view in views for update in view.updates} >= {
            host.name for host in near + far
        }


@pytest.mark.parametrize("break_disk", [fill_disk, fail_reads_and_writes, hang_disk])
@pytest.mark.parametrize("site_sizes", [(2, 2, 2), (2, 2, 1, 1)])
def test_updates_of_a_lone_peer_pass_a_neighbour_with_a_failed_disk(break_disk, site_sizes):
    with Simulation(FleetConfig(create_sites(*site_sizes), SETTINGS)) as simulation:
        near, bridge, (owner,) = start_bridged_fleet(simulation, 4)

        break_disk(bridge)
        simulation.wait_for_round(20, near)

        views = [simulation.history.views[number] for number in range(10, 20)]
        assert sum(update.peer == owner.name for view in views for update in view.updates) >= 5
