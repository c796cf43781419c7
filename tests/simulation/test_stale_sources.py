"""A directory that was left behind by a move must not vote again, and a moved fleet must continue."""

import msgspec
import pytest

from hubfleet.consensus.state import STATE_PATH, mark_portable
from hubfleet.storage.durable import encode_with_checksum
from simulator import Simulation, Violation
from tests.simulation.test_founding import read_state, start_hosts
from tests.simulation.test_membership import run_rounds
from tests.simulation.test_recovery import recover_fleet, wait_for_rounds
from tests.simulation.test_scenarios import create_config, start_fleet


def remove_registry(host):
    """Leave the state file with the fields that release 0.2.4 wrote."""
    fields = msgspec.structs.asdict(read_state(host))
    for name in ("is_moved", "incarnation", "registry", "is_activated"):
        del fields[name]
    host.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(fields))


def test_source_of_a_move_that_an_older_release_prepared_is_fenced():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.move_store()
        for item in simulation.hosts:
            item.lose_power()
            remove_registry(item)
        source = host.disk.files.copy_files()
        start_hosts(simulation, simulation.hosts)
        run_rounds(simulation, 2)
        assert host.get_status().is_voter

        host.restore_disk(source)
        host.start()

        simulation.run_until(lambda: "old copy" in (host.get_status().fence_reason or ""), 10, "the fence")
        simulation.finish()


def test_original_that_a_copy_replaced_under_an_older_release_is_fenced():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.kill()
        remove_registry(host)
        original = host.create_backup(uses_hard_links=True)
        host.restore_backup(original, "copy")
        start_hosts(simulation, [host])
        run_rounds(simulation, 3)
        for item in simulation.hosts:
            item.lose_power()
            remove_registry(item)
        start_hosts(simulation, simulation.hosts)
        run_rounds(simulation, 2)

        host.restore_backup(original, "move")
        host.start()

        simulation.run_until(lambda: host.get_status().fence_reason, 10, "the fence")


def test_sources_of_all_moved_peers_do_not_vote_again():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        sources = {}
        for host in simulation.hosts:
            host.move_store()
            host.disk.run_now(lambda host=host: mark_portable(host.disk))
            sources[host] = host.create_backup(uses_hard_links=True)
            host.disk.files.replace_files(host.disk.files.copy_files())
        start_fleet(simulation, 4)
        for host, source in sources.items():
            host.restore_backup(source, "move")

        for _ in range(2):  # The first start replaces the state file.
            start_hosts(simulation, simulation.hosts)
            assert [host.get_status().round for host in simulation.hosts] == [None] * 5
            assert not any(host.get_status().is_voter for host in simulation.hosts)
            for host in simulation.hosts:
                host.kill()


def test_prepared_directory_that_stays_in_place_votes_once_a_quorum_has_answered():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.move_store()
        host.disk.run_now(lambda: mark_portable(host.disk))

        start_hosts(simulation, [host])

        assert host.get_status().is_voter
        simulation.finish()


@pytest.mark.xfail(strict=True, raises=(AssertionError, Violation), reason="no store knows of the first move")
def test_second_copies_of_all_prepared_directories_do_not_vote():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        sources = {host: host.move_store() for host in simulation.hosts}
        start_fleet(simulation, 4)
        for host, source in sources.items():
            host.restore_backup(source, "copy")

        start_hosts(simulation, simulation.hosts)

        assert not any(host.get_status().is_voter for host in simulation.hosts)


def test_moved_fleet_continues_with_a_member_that_has_never_started():
    with Simulation(create_config(2, 2, 1)) as simulation:
        founders = simulation.hosts[:4]
        start_hosts(simulation, founders)
        simulation.found_fleet(founders[0])
        simulation.wait_for_round(2, founders)
        for host in founders:
            host.move_store()

        start_hosts(simulation, simulation.hosts)
        simulation.run_for(60)

        assert all(host.get_status().is_voter for host in founders)


def test_moved_minority_and_an_unused_peer_do_not_claim_without_a_quorum():
    """These three may be old copies of a quorum that has committed rounds while the other two were off."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.found_fleet(founders[0])
        simulation.wait_for_round(2, founders)
        moved = founders[:2]
        for host in moved:
            host.move_store()
        for host in founders[2:]:
            host.kill()

        start_hosts(simulation, [*moved, late])
        simulation.run_for(30)

        assert not any(host.get_status().is_voter for host in (*moved, late))


def test_recovery_ends_the_wait_of_a_moved_majority_with_a_wiped_member():
    with Simulation(create_config(2, 2, 1)) as simulation:
        hosts = move_majority_and_wipe_member(simulation)
        latest_round = simulation.history.latest_round
        simulation.monitor.checkers.clear()  # A recovery's round has no votes.

        recover_fleet(simulation, hosts[0])

        wait_for_rounds(simulation, hosts, latest_round + 3)
        assert len(hosts[0].ledger.roster.members) == len(hosts)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the wiped store may have been the only witness"
)
def test_moved_majority_continues_with_a_wiped_member():
    with Simulation(create_config(2, 2, 1)) as simulation:
        hosts = move_majority_and_wipe_member(simulation)

        assert all(host.get_status().is_voter for host in hosts[:3])


def move_majority_and_wipe_member(simulation):
    start_fleet(simulation)
    hosts = simulation.hosts
    for host in hosts[:3]:
        host.move_store()
    hosts[3].wipe_disk()
    start_hosts(simulation, hosts[:4])
    simulation.run_for(30)
    return hosts


def test_moved_minority_continues_with_a_member_that_has_never_started():
    with Simulation(create_config(2, 2, 1)) as simulation:
        founders = simulation.hosts[:4]
        start_hosts(simulation, founders)
        simulation.found_fleet(founders[0])
        simulation.wait_for_round(2, founders)
        for host in founders[:2]:
            host.move_store()

        start_hosts(simulation, [*founders[:2], simulation.hosts[4]])
        simulation.run_for(20)

        assert all(host.get_status().is_voter for host in simulation.hosts)
        simulation.finish()
