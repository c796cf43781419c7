"""A directory that was left behind by a move must not vote again, and `recover` continues a moved fleet."""

import msgspec
import pytest

from hubfleet.consensus.state import STATE_PATH
from hubfleet.runtime.buffers import compute_digest
from hubfleet.storage.durable import encode_with_checksum
from simulator import Simulation
from tests.simulation.test_bootstrap import read_state, start_hosts
from tests.simulation.test_membership import run_rounds
from tests.simulation.test_recovery import recover_fleet, wait_for_rounds
from tests.simulation.test_scenarios import create_config, start_fleet


def remove_registry(host):
    """Leave the state file with the fields that release 0.2.4 wrote."""
    fields = msgspec.structs.asdict(read_state(host))
    for name in ("incarnation", "registry", "is_activated"):
        del fields[name]
    host.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(fields))


def prepare_portable_store(host, **fields):
    """Stop host, and leave the state file as `prepare-move` of store version 4 did. Return a backup."""
    host.kill()
    fields = msgspec.structs.asdict(read_state(host)) | {"identity": None, "is_moved": True} | fields
    body = bytes([4]) + msgspec.msgpack.encode(fields)
    host.disk.files.overwrite_file(STATE_PATH, compute_digest(body) + body)
    return host.create_backup()


def assert_nobody_votes(simulation, hosts):
    start_hosts(simulation, hosts)
    simulation.run_for(30)
    assert [(host.get_status().round, host.get_status().is_voter) for host in hosts] == [(None, False)] * len(
        hosts
    )


def recover_and_continue(simulation, hosts):
    latest_round = simulation.history.latest_round
    simulation.monitor.checkers.clear()  # A recovery's round has no votes.
    recover_fleet(simulation, hosts[0])
    wait_for_rounds(simulation, hosts, latest_round + 3)
    assert len(hosts[0].ledger.roster.members) == len(hosts)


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


@pytest.mark.parametrize("is_portable", [False, True])
def test_second_copies_of_all_moved_directories_do_not_vote(is_portable):
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        hosts = simulation.hosts
        sources = {host: prepare_portable_store(host) if is_portable else host.move_store() for host in hosts}
        for host, source in sources.items():
            host.restore_backup(source, "copy")
        assert_nobody_votes(simulation, hosts)
        recover_and_continue(simulation, hosts)

        for host, source in sources.items():
            host.restore_backup(source, "copy")

        for _ in range(2):  # The first start replaces the state file.
            assert_nobody_votes(simulation, hosts)
            for host in hosts:
                host.kill()


def test_moved_stores_that_have_waited_under_an_earlier_release_do_not_vote():
    """Their first start has given each state file its identity. They may be the sources of a finished move."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        for host in simulation.hosts:
            host.lose_power()
            prepare_portable_store(host, identity=read_state(host).identity)
            host.is_intact = False

        assert_nobody_votes(simulation, simulation.hosts)

        recover_and_continue(simulation, simulation.hosts)


@pytest.mark.parametrize("is_claimed", [False, True])
def test_portable_store_that_stays_in_place_is_fenced_until_the_next_commit(is_claimed):
    """With is_claimed, it has drawn an incarnation, and was stopped before its registration."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.kill()
        claim = {"identity": read_state(host).identity, "incarnation": 2**32, "is_activated": False}
        prepare_portable_store(host, **claim | {"is_moved": False} if is_claimed else {})
        host.is_intact = False

        host.start()

        simulation.run_until(lambda: host.get_status().fence_reason, 1, "the fence")
        run_rounds(simulation, 3)
        assert host.get_status().is_voter
        simulation.finish()


def test_moved_minority_and_an_unused_peer_do_not_vote_without_a_quorum():
    """These three may be old copies of a quorum that has committed rounds while the other two were off."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.bootstrap_fleet(founders[0])
        simulation.wait_for_round(2, founders)
        for host in founders:
            host.kill()
        for host in founders[:2]:
            host.move_store()

        assert_nobody_votes(simulation, [*founders[:2], late])


def test_recovery_continues_a_moved_majority_with_a_wiped_member():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        hosts = simulation.hosts
        for host in hosts[:3]:
            host.move_store()
        hosts[3].wipe_disk()
        assert_nobody_votes(simulation, hosts[:4])

        recover_and_continue(simulation, hosts)


def test_recovery_continues_a_moved_fleet_with_a_member_that_has_never_started():
    with Simulation(create_config(2, 2, 1)) as simulation:
        founders = simulation.hosts[:4]
        start_hosts(simulation, founders)
        simulation.bootstrap_fleet(founders[0])
        simulation.wait_for_round(2, founders)
        for host in founders:
            host.move_store()
        assert_nobody_votes(simulation, simulation.hosts)

        recover_and_continue(simulation, simulation.hosts)


def test_whole_fleet_moves_one_minority_at_a_time_without_a_recovery():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)

        for group in (simulation.hosts[:2], simulation.hosts[2:4], simulation.hosts[4:]):
            for host in group:
                host.move_store()
            start_hosts(simulation, group)
            run_rounds(simulation, 3)
            assert all(host.get_status().is_voter for host in simulation.hosts)

        simulation.finish()
