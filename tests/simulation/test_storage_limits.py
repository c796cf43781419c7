"""Disk faults and losses that still break a promise."""

import errno

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites, store
from simulator.violation import Violation
from tests.simulation import test_update_durability
from tests.simulation.test_archive_repair import SETTINGS, run_fleet
from tests.simulation.test_failed_disks import find_copies, hang_disk


@pytest.mark.xfail(reason="chunks come only from direct neighbours", raises=Violation)
def test_peer_follows_the_rounds_through_a_neighbour_with_a_full_disk():
    with Simulation(FleetConfig(create_sites(3, 1, 1), SETTINGS)) as simulation:
        *majority, bridge, remote = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.partition(majority, [remote])
        simulation.wait_for_round(3, simulation.hosts)

        bridge.set_disk_full(True)
        simulation.wait_for_round(8, majority)

        simulation.run_until(lambda: remote.get_status().round >= 8, 60, "round 8")


def wait_for_inclusion(simulation, update_id):
    included_rounds = simulation.monitor.exactly_once.included_rounds
    simulation.run_until(lambda: update_id in included_rounds, 1200, "the inclusion")


def test_last_copy_of_an_update_survives_one_failed_read():
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, holder = find_copies(simulation)
        holder.wipe_disk()
        fault = owner.corrupt_reads(errno.EIO, (store.get_update_path(update_id),))
        simulation.run_until(lambda: fault.error_count, 60, "the failed read")
        owner.repair_reads()

        wait_for_inclusion(simulation, update_id)


@pytest.mark.xfail(reason="both copies of an update are in one site", raises=Violation)
def test_acknowledged_update_survives_the_destruction_of_its_site():
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, _ = find_copies(simulation)
        for host in simulation.hosts:
            if host.site == owner.site:
                host.wipe_disk()

        wait_for_inclusion(simulation, update_id)


@pytest.mark.xfail(reason="a search waits for its first holder until its deadline has passed")
def test_saved_round_is_served_while_the_disk_of_its_first_holder_hangs():
    with run_fleet(*[1] * 7) as simulation:
        via = simulation.list_other_hosts(simulation.list_round_holders(1))[0]
        first_name = simulation.call_peer(via, lambda peer: peer.get_holders(1))[0]
        hang_disk(simulation.hosts_by_name[first_name])
        start_time = simulation.now

        assert len(simulation.call_peer(via, lambda peer: peer.get_holders(1))) >= 4
        assert simulation.now - start_time < 10 * Settings().heartbeat_interval


@pytest.mark.xfail(reason="an old round has only 5 copies", raises=AssertionError)
def test_old_round_survives_the_destruction_of_a_minority():
    with run_fleet(*[1] * 11) as simulation:
        for host in simulation.list_round_holders(1):
            host.wipe_disk()

        assert simulation.list_round_holders(1)
