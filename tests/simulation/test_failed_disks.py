"""A copy counts only while its disk can deliver it, also if the peer keeps running (promises P2 and P3)."""

import errno

import pytest

from hubfleet.aggregation.vector_files import EntryState
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, store
from simulator.config import create_sites
from tests.simulation import test_membership
from tests.simulation.test_archive_repair import (
    REPAIR_SECONDS,
    corrupt_model,
    force_substitute_copy,
    has_intact_model,
    run_fleet,
)
from tests.simulation.test_retention import flip_last_bit
from tests.simulation.test_update_durability import find_update, list_replicas

REPLACEMENT_SECONDS = 7.5 * Settings().heartbeat_interval


def fail_reads(host):
    host.corrupt_reads(errno.EIO)


def fail_reads_and_writes(host):
    fail_reads(host)
    host.fail_syncs(errno.EIO)


def deny_reads(host):
    host.set_read_errno(errno.EACCES)


def hang_disk(host):
    host.set_extra_disk_latency(1e9)


def corrupt_device(host, path):
    """Leave the intact content in the page cache."""
    inode = host.disk.files.get_file(path)
    data = inode.data
    host.corrupt_file(path, flip_last_bit(data))
    inode.data, inode.lost_ranges = data, (range(len(data)),)


def count_copies(simulation, hosts, round_number):
    return sum(has_intact_model(simulation, host, round_number) for host in hosts)


@pytest.mark.parametrize("fail_disk", [fail_reads, fail_reads_and_writes, deny_reads, hang_disk])
def test_rounds_on_three_failed_disks_are_repaired_to_three_copies(fail_disk):
    with run_fleet(*[1] * 7, round_count=40) as simulation:
        failed = simulation.list_round_replicas(1)[:3]
        for host in failed:
            fail_disk(host)
        others = simulation.list_other_hosts(failed)

        simulation.run_until(
            lambda: all(count_copies(simulation, others, number) >= 3 for number in range(1, 41)),
            REPAIR_SECONDS + 30 * (fail_disk is hang_disk),
            "the repair",
        )


def test_deleted_archive_of_a_running_peer_is_fetched_again():
    with run_fleet(*[1] * 5, round_count=30) as simulation:
        host = simulation.hosts[0]
        for path in store.list_archive_paths(host.disk.files):
            host.disk.files.remove(path)

        simulation.run_for(REPAIR_SECONDS)

        assert all(has_intact_model(simulation, host, number) for number in range(1, 31))


def test_one_damaged_copy_moves_no_intact_one():
    with run_fleet(*[1] * 7, round_count=12) as simulation:
        host, written_paths = simulation.list_round_replicas(1)[0], []
        for other in simulation.list_other_hosts([host]):
            other.disk.on_write = lambda path, size: written_paths.append(path)
        corrupt_model(simulation, host, 1)
        simulation.call_peer(host, lambda peer: peer.get_holders(1))

        simulation.run_for(2 * REPAIR_SECONDS)

        assert not [path for path in written_paths if path.startswith("rounds/0") and int(path[7:17]) <= 12]
        assert has_intact_model(simulation, host, 1)


def test_surplus_copy_stays_while_the_others_are_intact_only_in_the_page_cache():
    with run_fleet(*[1] * 11) as simulation:
        replicas = force_substitute_copy(simulation)
        path = store.get_model_paths(1, simulation.history.reports[1].model_hash)[1]
        for host in replicas:
            corrupt_device(host, path)
            host.start()

        simulation.run_for(3 * REPAIR_SECONDS)

        assert count_copies(simulation, replicas, 1) == 5


def test_unreadable_old_round_costs_only_that_round():
    with run_fleet(1, 1, 1, 1, 1) as simulation:
        via, hosts = simulation.hosts[0], simulation.hosts
        for host in hosts:
            host.kill()
            host.corrupt_reads(errno.EACCES, ("archive/0000000003",))
            host.start()
        simulation.wait_for_round(simulation.history.latest_round + 2, hosts)

        with pytest.raises(UnavailableError):
            simulation.call_peer(via, lambda peer: peer.get_model(3))
        first_round = simulation.history.latest_round
        for _ in range(200):
            simulation.run_for(1.0)
            assert all(host.get_status().is_voter for host in hosts)

        assert via.ledger.record.body.archived_round_count > first_round + 5
        assert len(simulation.call_peer(via, lambda peer: peer.get_holders(4))) == 5
        for host in hosts:
            host.repair_reads()
        assert len(simulation.call_peer(via, lambda peer: peer.get_holders(3))) == 5


@pytest.fixture
def simulation():
    """A fleet whose updates of base round 1 are acknowledged, minutes before round 2 opens."""
    with Simulation(
        FleetConfig(create_sites(12, 7, 7), Settings(), irregular_update_probability=0.0)
    ) as fleet:
        fleet.start_all()
        fleet.wait_for_round(1, fleet.hosts)
        fleet.run_for(15.0)
        yield fleet


def find_copies(simulation):
    """Return an update's id, its owner and its second replica."""
    owner, *others = simulation.hosts
    update_id = find_update(simulation, owner)
    (replica,) = list_replicas(others, update_id)
    return update_id, owner, replica


@pytest.mark.parametrize("fail_disk", [fail_reads, deny_reads, hang_disk])
@pytest.mark.parametrize("is_owner", [True, False], ids=["owner", "second holder"])
def test_update_copy_on_a_failed_disk_is_replaced(simulation, fail_disk, is_owner):
    update_id, owner, replica = find_copies(simulation)
    failed, others = owner if is_owner else replica, simulation.list_other_hosts([owner, replica])

    fail_disk(failed)

    timeout = REPLACEMENT_SECONDS + 30 * (fail_disk is hang_disk)
    simulation.run_until(lambda: list_replicas(others, update_id), timeout, "a new copy")
    view = simulation.call_peer(others[-1], lambda peer: peer.get_update(update_id))
    assert len(view.holders) >= 2 and failed.name not in view.holders


@pytest.mark.parametrize("delay", [0.0, 1.1, 2.3])
@pytest.mark.parametrize("is_owner", [True, False], ids=["owner", "second holder"])
def test_only_survivor_of_a_site_replaces_the_copy_in_time(simulation, is_owner, delay):
    simulation.run_for(delay)
    update_id, owner, replica = find_copies(simulation)
    for host in simulation.hosts[:12]:
        if host is not (owner if is_owner else replica):
            host.lose_power()

    simulation.run_until(
        lambda: list_replicas(simulation.hosts[12:], update_id), REPLACEMENT_SECONDS, "a copy"
    )


def test_peer_starts_with_an_unreadable_update_and_loads_it_later(simulation):
    update_id, owner, _ = find_copies(simulation)
    owner.kill()
    owner.corrupt_reads(errno.EACCES, (store.get_update_path(update_id),))
    owner.start()

    simulation.run_until(lambda: owner.get_status().is_voter, 60, "the start")
    owner.repair_reads()
    simulation.run_for(REPLACEMENT_SECONDS)

    assert owner.name in simulation.call_peer(owner, lambda peer: peer.get_update(update_id)).holders


@pytest.mark.parametrize("code", [errno.EIO, None], ids=["EIO", "flipped bit"])
@pytest.mark.parametrize("is_restarted", [True, False], ids=["at the start", "while running"])
def test_last_copy_counts_again_once_it_is_readable(simulation, code, is_restarted):
    update_id, owner, replica = find_copies(simulation)
    replica.wipe_disk()
    owner.corrupt_reads(code, (store.get_update_path(update_id),))
    if is_restarted:
        owner.kill()
        owner.start()
    simulation.run_for(2 * REPLACEMENT_SECONDS)
    assert simulation.call_peer(owner, lambda peer: peer.get_update(update_id)).holders == []

    owner.repair_reads()

    others = simulation.list_other_hosts([owner])
    simulation.run_until(lambda: list_replicas(others, update_id), 90, "a new copy")


def test_failed_removal_of_a_settled_update_is_retried(simulation, monkeypatch):
    update_id, owner, _ = find_copies(simulation)
    path = store.get_update_path(update_id)

    def fail_for_update(operation):
        def run_operation(source, *arguments):
            if source == path:
                raise OSError(errno.EIO, "Input/output error", path)
            operation(source, *arguments)

        return run_operation

    with monkeypatch.context() as patches:
        for name in ("rename", "remove"):
            patches.setattr(owner.disk, name, fail_for_update(getattr(owner.disk, name)))
        simulation.wait_for_round(2, simulation.hosts)
        simulation.run_for(10.0)
        assert owner.disk.files.find_inode(path)

    simulation.run_until(lambda: not owner.disk.files.find_inode(path), 60, "the removal of the file")


@pytest.mark.parametrize("is_restarted", [True, False], ids=["at the start", "while running"])
def test_update_with_two_damaged_copies_is_reported_as_lost_and_rejected_once_it_holds_up_its_owner(
    is_restarted,
):
    settings = Settings(round_period=200.0, collect_timeout=15.0, max_staleness=6)
    with test_membership.run_fleet(2, 3, settings=settings, is_audited=False) as simulation:
        pair, others = simulation.hosts[:2], simulation.hosts[2:]
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        cut_id = simulation.partition(pair, others)
        simulation.run_for(15.0)
        held_ids = simulation.call_peer(pair[0], lambda peer: peer.list_held_updates())
        update_id = next(item for item in held_ids if item.startswith("0-"))
        path = store.get_update_path(update_id)
        simulation.workload.is_submitting = False
        for host in pair:
            for item, inode in host.disk.files.get_files().items():
                if item == path or item.startswith("scratch/"):
                    host.corrupt_file(item, bytes(byte ^ 1 for byte in inode.data))
            if is_restarted:
                host.kill()
                host.start()
        simulation.run_for(REPLACEMENT_SECONDS)
        simulation.heal_partition(cut_id)
        simulation.run_for(750.0)  # The hubs keep what was offered to them for one commit interval.

        assert simulation.call_peer(others[0], lambda peer: peer.get_update(update_id)).is_lost

        simulation.workload.is_submitting = True
        simulation.wait_for_round(simulation.history.latest_round + 20, pair)
        assert simulation.call_peer(others[0], lambda peer: peer.get_update(update_id)).reason == "lost"
        assert len(simulation.history.views[simulation.history.latest_round - 1].updates) == len(
            simulation.hosts
        )
        for host in pair:
            assert host.get_status().expired_update_count == 1
            assert not host.disk.files.find_inode(path)


def test_state_of_an_update_is_served_while_the_fsync_of_a_copy_hangs(simulation):
    update_id, owner, replica = find_copies(simulation)
    owner.kill()
    entry = replica.peer.components.vector_store.find_update(update_id)
    simulation.call_peer(replica, lambda peer: entry.lock.acquire())  # As during an fsync.
    entry.state = EntryState.COMPLETE
    start_time = simulation.now

    view = simulation.call_peer(simulation.hosts[-1], lambda peer: peer.get_update(update_id))

    assert (view.state, view.is_lost) == ("deferred", False) and replica.name not in view.holders
    assert simulation.now - start_time < REPLACEMENT_SECONDS


def test_other_content_conflicts_with_an_own_update_that_cannot_be_read(simulation):
    update_id, owner, _ = find_copies(simulation)
    owner.corrupt_reads(errno.EIO, (store.get_update_path(update_id),))
    simulation.run_for(2 * REPLACEMENT_SECONDS)
    vector = bytes(4 * simulation.config.coordinate_count)

    with pytest.raises(ConflictError, match="already pending"):
        simulation.call_peer(owner, lambda peer: peer.submit_update(1, 1, vector))
