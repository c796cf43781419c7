"""Block-level rollbacks in virtual time (rule S11). They break P1, so these tests state their own rules."""

import copy
import dataclasses
import itertools
import os
import random
from contextlib import contextmanager

import msgspec
import pytest

from hubfleet.dissemination import ledger_transfer
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger import ancestry
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Settings
from hubfleet.recovery.status import install_recovery
from simulator import Host, Simulation
from simulator.keyring import sign_as_admin
from tests.simulation.test_recovery import collect_status, freeze_survivors
from tests.simulation.test_scenarios import create_config, start_fleet

SEED_COUNT = int(os.environ.get("HUBFLEET_FORK_SEED_COUNT", 6))
SETTINGS = Settings(round_period=20.0, collect_timeout=10.0, max_staleness=2)


@pytest.fixture(autouse=True)
def shrink_blocks(monkeypatch):
    """Short histories then fill blocks of the ancestry file, and need several pages."""
    monkeypatch.setattr(ancestry, "BLOCK_ROUND_COUNT", 3)
    monkeypatch.setattr(ledger_transfer, "MAX_PAGE_HASH_COUNT", 2)


@contextmanager
def open_simulation(*site_sizes, seed=0):
    """Neither the checkers nor the operator follow the fleet, since both assume one history."""
    with Simulation(create_config(*site_sizes, settings=SETTINGS), seed) as simulation:
        simulation.allow_several_histories()
        start_fleet(simulation)
        yield simulation


def take_snapshot(host):
    """Return a function that restores the files of host with their identities and times."""
    files = host.disk.files
    fields = {name: value for name, value in vars(files).items() if not callable(value)}
    snapshot = copy.deepcopy({name: v for name, v in fields.items() if not isinstance(v, itertools.count)})
    return lambda: vars(files).update(snapshot)


def run_rounds(simulation, hosts, round_count):
    target_round = max(host.ledger.round for host in hosts) + round_count
    simulation.run_until(
        lambda: all((host.get_status().round or 0) >= target_round for host in hosts),
        120 + 60 * round_count,
        f"round {target_round} on {hosts}",
    )


def commit_change(simulation, via, **fields):
    signed = sign_change(via.ledger.roster, via.ledger.round, sign_as_admin, **fields)
    view = simulation.call_peer(via, lambda peer: peer.changes.submit(signed, 120.0, False))
    assert view.state == "committed"


def stop_hosts(hosts):
    for host in hosts:
        host.lose_power()


def start_hosts(hosts):
    for host in hosts:
        host.start()


def create_fork(simulation, round_counts, on_start=lambda hosts: None, hosts=None):
    """Return the minority, which is off, and the majority, whose first host was rolled back."""
    hosts = hosts or simulation.hosts
    minority, majority = hosts[: simulation.quorum_size - 1], hosts[simulation.quorum_size - 1 :]
    stop_hosts(simulation.hosts)
    restore_snapshot = take_snapshot(majority[0])
    for side, round_count in zip(([*minority, majority[0]], majority), round_counts, strict=True):
        start_hosts(side)
        simulation.run_for(1.0)
        run_rounds(simulation, side, 2)  # The first can be a record that was voted for before the snapshot.
        on_start(side)
        run_rounds(simulation, side, round_count)
        if side is not majority:
            stop_hosts(simulation.hosts)
            restore_snapshot()
    return minority, majority


def list_hashes(host):
    return [host.ledger.find_record_hash(number) for number in range(host.ledger.round + 1)]


def wait_until_reported(simulation, hosts):
    simulation.run_until(lambda: all(host.get_status().fork for host in hosts), 60, "the report")
    simulation.run_for(10.0)


def assert_sides(minority, majority):
    for host in (*minority, *majority):
        status = host.get_status()
        assert (status.is_voter, status.fork.is_stopped) == (host in majority, host in minority)
        assert {frozenset(branch.peers) for branch in status.fork.branches} == {
            frozenset(item.name for item in side) for side in (minority, majority)
        }


def recover_fleet(simulation, via):
    draft, order = freeze_survivors(simulation, via)
    installation = draft.create_installation(order, sign_as_admin, {})
    simulation.call_peer(via, lambda peer: install_recovery(peer.components, installation))
    return draft, order


def assert_one_history(simulation, hosts, expected_hashes):
    simulation.run_until(
        lambda: all(host.is_running and host.ledger.roster.timeline for host in hosts), 120, "the recovery"
    )
    run_rounds(simulation, hosts, 3)
    for host in hosts:
        assert host.get_status().is_voter and host.get_status().fork is None
        hashes = list_hashes(host)
        assert hashes[: len(expected_hashes)] == expected_hashes
        for number in range(host.ledger.roster.pruned_round_count, len(hashes)):
            view = simulation.call_peer(host, lambda peer, number=number: peer.get_round(number))
            assert hashes[number] is None or view.record_hash == hashes[number].hex()


@pytest.mark.parametrize("round_counts", [(0, 0), (0, 1), (1, 0), (0, 8), (8, 0)], ids=str)
def test_only_the_branch_with_a_quorum_continues_whichever_is_longer(round_counts):
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, round_counts)
        stored_hashes = list_hashes(minority[0])
        pairs = zip(stored_hashes, list_hashes(majority[0]), strict=False)
        first_round = [first == second for first, second in pairs].index(False)

        start_hosts(minority)
        wait_until_reported(simulation, simulation.hosts)

        assert {host.get_status().fork.round for host in simulation.hosts} == {first_round}
        run_rounds(simulation, majority, 3)
        assert_sides(minority, majority)
        assert list_hashes(minority[0]) == stored_hashes
        with pytest.raises(UnavailableError, match="forked"):
            simulation.call_peer(minority[0], lambda peer: peer.submit_update(0, 1, b""))


@pytest.mark.parametrize("seed", range(4))
def test_quorum_read_of_a_restarted_majority_takes_no_answer_from_a_longer_branch(seed):
    with open_simulation(6, 4, 1, seed=seed) as simulation:
        minority, majority = create_fork(simulation, (6, 0))
        stop_hosts(majority)

        start_hosts(simulation.hosts)

        wait_until_reported(simulation, simulation.hosts)
        run_rounds(simulation, majority, 1)
        assert_sides(minority, majority)


def test_fork_is_found_after_its_rounds_are_pruned_and_every_source_was_wiped():
    with open_simulation(*[1] * 7) as simulation:
        minority, majority = create_fork(simulation, (0, 6))
        stored_hashes = list_hashes(minority[0])
        commit_change(simulation, majority[0], pruned_round_count=len(stored_hashes) + 1)
        for host in minority[1:]:
            host.wipe_disk()
            host.start()
        run_rounds(simulation, minority[1:], 0)
        run_rounds(simulation, [*minority[1:], *majority], 2)
        assert not any(host.get_status().fork for host in simulation.hosts[1:])
        stop_hosts(majority)

        minority[0].start()

        wait_until_reported(simulation, minority)
        assert list_hashes(minority[0]) == stored_hashes and not minority[0].get_status().is_voter


def test_branches_with_different_settings_changes_are_compared_and_recovered():
    with open_simulation(2, 1, 2) as simulation:
        hub_counts = iter((1, 3))

        def change_settings(hosts):
            settings = msgspec.structs.replace(SETTINGS, hub_count=next(hub_counts))
            commit_change(simulation, hosts[0], settings=settings)

        minority, majority = create_fork(simulation, (1, 3), change_settings)
        start_hosts(minority)
        wait_until_reported(simulation, simulation.hosts)
        assert_sides(minority, majority)
        expected_hashes = list_hashes(minority[0])

        recover_fleet(simulation, minority[0])

        assert_one_history(simulation, simulation.hosts, expected_hashes)
        assert {host.ledger.roster.settings.hub_count for host in simulation.hosts} == {1}


def test_both_branches_stop_if_each_has_a_quorum_of_its_own_roster():
    with open_simulation(*[1] * 7) as simulation:
        hosts = simulation.hosts

        def remove_peers(side):
            if hosts[0] in side:  # The minority of 3 is a quorum of the remaining 5.
                commit_change(simulation, side[0], removed=(5, 6), abandoned_update_owners=(5, 6))

        minority, majority = create_fork(simulation, (1, 1), remove_peers)
        start_hosts(minority)
        wait_until_reported(simulation, hosts)
        rounds = [host.ledger.round for host in hosts]
        simulation.run_for(60.0)

        assert [host.ledger.round for host in hosts] == rounds
        assert not any(host.get_status().is_voter for host in hosts)
        expected_hashes = list_hashes(majority[0])
        recover_fleet(simulation, majority[0])
        assert_one_history(simulation, hosts, expected_hashes)


def test_branch_that_the_other_has_removed_stops():
    with open_simulation(*[1] * 7) as simulation:
        hosts = simulation.hosts

        def remove_peers(side):
            if hosts[0] in side:
                commit_change(simulation, side[0], removed=(5, 6), abandoned_update_owners=(5, 6))
                commit_change(simulation, side[0], removed=(3, 4), abandoned_update_owners=(3, 4))
                side.pop()

        minority, majority = create_fork(simulation, (1, 4), remove_peers)
        start_hosts(minority)

        wait_until_reported(simulation, majority)
        assert not any(host.get_status().is_voter for host in majority)
        run_rounds(simulation, minority, 2)


@pytest.mark.parametrize("path", ["state", "ancestry"])
def test_damage_is_no_fork_and_hides_none(path):
    with open_simulation(*[1] * 7) as simulation:
        hosts = simulation.hosts
        run_rounds(simulation, hosts, 3)
        hosts[0].kill()
        hosts[0].flip_bit(path)
        hosts[0].start()
        simulation.run_until(lambda: hosts[0].get_status().fence_reason, 10, "the fence")
        run_rounds(simulation, hosts, 3)
        assert all(host.get_status().is_voter and not host.get_status().fork for host in hosts)

        minority, majority = create_fork(simulation, (0, 3))
        stored_round = minority[0].ledger.round
        minority[0].flip_bit(path)
        minority[0].start()

        wait_until_reported(simulation, [minority[0], *majority])
        assert minority[0].ledger.round <= stored_round
        expected_hashes = list_hashes(majority[0])
        draft, _ = recover_fleet(simulation, majority[0])
        assert draft.recovery_status.plan.fork.rejoining == [minority[0].id]
        assert_one_history(simulation, [minority[0], *majority], expected_hashes)


def test_peer_with_a_damaged_state_does_not_follow_a_shorter_branch():
    with open_simulation(2, 1, 2) as simulation:
        (damaged, _), _ = create_fork(simulation, (8, 0))
        for path in ("state", "archive/0000000001.record"):  # The second stops the replay of its records.
            damaged.flip_bit(path)

        damaged.start()

        simulation.run_until(lambda: damaged.get_status().fork, 10, "the report")
        assert damaged.ledger.round == 0


def test_flipped_bit_in_a_ledger_in_memory_is_no_fork():
    with open_simulation(*[1] * 5) as simulation:
        damaged, returning, *others = simulation.hosts
        run_rounds(simulation, simulation.hosts, 2)
        returning.kill()
        run_rounds(simulation, [damaged, *others], 4)
        context = damaged.peer.components.context
        blocks = tuple(bytes(byte ^ 1 for byte in block) for block in context.ledger.ancestry.blocks)
        context.ledger = dataclasses.replace(
            context.ledger, ancestry=dataclasses.replace(context.ledger.ancestry, blocks=blocks)
        )
        simulation.partition([returning], others)

        returning.start()
        simulation.run_for(30.0)
        simulation.heal_all()
        run_rounds(simulation, simulation.hosts, 2)

        assert not any(host.get_status().fork for host in simulation.hosts)


@pytest.fixture
def end_old_release(monkeypatch):
    """Until the returned function is called, records are proposed as with store version 2."""
    build_record = Ledger.build_record

    def build_old_record(*arguments, **options):
        body = build_record(*arguments, **options).body
        return EncodedRecord.encode(msgspec.structs.replace(body, ancestry_digest=b""))

    monkeypatch.setattr(Ledger, "build_record", build_old_record)
    return lambda: monkeypatch.setattr(Ledger, "build_record", build_record)


def test_peers_migrate_from_different_rounds(end_old_release):
    with open_simulation(*[1] * 7) as simulation:
        hosts = simulation.hosts
        for index in range(3):
            hosts[index].lose_power()
            run_rounds(simulation, hosts[index + 1 :], 3)
        end_old_release()
        run_rounds(simulation, hosts[3:], 4)
        commit_change(simulation, hosts[3], pruned_round_count=hosts[0].ledger.round + 1)

        start_hosts(hosts[:3])

        run_rounds(simulation, hosts, 1)
        assert len({host.ledger.ancestry.first_round for host in hosts}) == 1
        assert hosts[0].ledger.ancestry.first_round > 9
        assert not any(host.get_status().fork for host in hosts)


@pytest.mark.parametrize("round_counts", [(0, 4), (6, 0)], ids=str)
def test_fork_from_before_the_migration_is_found(end_old_release, round_counts):
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, round_counts)
        stored_hash = minority[0].ledger.record.hash
        end_old_release()
        run_rounds(simulation, majority, 2)

        start_hosts(minority)

        wait_until_reported(simulation, simulation.hosts)
        run_rounds(simulation, majority, 2)
        assert_sides(minority, majority)
        assert minority[0].ledger.record.hash == stored_hash
        expected_hashes = list_hashes(majority[0])
        draft, _ = recover_fleet(simulation, majority[0])
        assert draft.recovery_status.plan.fork.rejoining == [host.id for host in minority]
        assert_one_history(simulation, simulation.hosts, expected_hashes)


def test_wiped_member_that_followed_a_lost_majority_rejoins_without_a_report():
    with open_simulation(*[1] * 9) as simulation:
        (wiped, *survivors), lost = simulation.hosts[:4], simulation.hosts[4:]
        simulation.partition([wiped, *survivors], lost)
        simulation.run_for(20.0)
        recover_fleet(simulation, survivors[0])
        run_rounds(simulation, [wiped, *survivors], 1)
        wiped.wipe_disk()
        simulation.heal_all()
        simulation.partition(survivors, [wiped, *lost])
        wiped.start()
        run_rounds(simulation, [wiped, *lost], 3)

        simulation.heal_all()

        assert_one_history(simulation, [wiped, *survivors], list_hashes(survivors[0]))
        assert not any(host.get_status().fork for host in simulation.hosts)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_fork_at_a_random_instant_is_reported_and_recovered_despite_crashes(seed):
    rng = random.Random(seed)
    with open_simulation(*rng.choice([(2, 1, 2), [1] * 7, (6, 4, 1), (5,)]), seed=seed) as simulation:
        hosts = rng.sample(simulation.hosts, len(simulation.hosts))
        simulation.run_for(rng.uniform(0, 40))
        minority, majority = create_fork(simulation, (rng.randrange(5), rng.randrange(5)), hosts=hosts)
        simulation.run_for(rng.uniform(0, 20))
        start_hosts(minority)
        simulation.run_for(rng.uniform(0, 1))
        stop_hosts(restarted := rng.sample(hosts, 2))
        start_hosts(restarted)
        wait_until_reported(simulation, hosts)
        run_rounds(simulation, majority, 1)
        assert_sides(minority, majority)
        via = rng.choice(hosts)
        absent = rng.sample([host for host in hosts if host is not via], rng.randrange(2))
        stop_hosts(absent)
        expected_hashes = list_hashes(via)

        if rng.random() < 0.3:  # The operator is interrupted after the freeze.
            freeze_survivors(simulation, via)
        draft, order = recover_fleet(simulation, via)
        victim = rng.choice([host for host in hosts if host not in absent])
        victim.crash_inside_disk_function(rng.randrange(1, 30), Host.lose_power)
        simulation.run_for(rng.uniform(0, 10))
        victim.cancel_pending_faults()
        start_hosts(hosts)

        assert draft.edit.removed == [] and (absent or not draft.recovery_status.plan.missing_rounds)
        assert_one_history(simulation, hosts, expected_hashes)
        assert len(collect_status(simulation, via, order).plan.unfrozen) == len(
            hosts
        )  # A replay has no effect.
        with pytest.raises(ConflictError, match="needs no recovery"):
            freeze_survivors(simulation, via)
