"""A record outlasts its model, and still survives any minority through its symbols (rule S9), in virtual time."""

import errno
from contextlib import contextmanager

import msgspec
import pytest

from hubfleet.archive import symbol_keeper, symbol_store
from hubfleet.archive.symbol_store import SymbolStore
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.errors import PrunedError
from simulator import Violation, store
from simulator.runner import FIRST_CONTROL_FAULT_SEED, run_seed
from tests.simulation import test_membership
from tests.simulation.test_forks import start_hosts
from tests.simulation.test_membership import commit_change, run_rounds
from tests.simulation.test_symbols import FULL_MARGIN, SETTINGS, count_symbols, measure_margin, restore_round

SEGMENT_PATH = "symbols/0000000000.records"


def list_record_replicas(simulation):
    return [host for host in simulation.hosts if store.has_durable_record(host.disk.files, 1)]


def count_record_symbols(host):
    return store.count_record_symbols(host.disk.files).get(1, 0)


@contextmanager
def run_fleet(release="expiry", is_audited=True, **fields):
    """Yield a fleet of 11 in which round 1 has lost its model, and only its 5 replicas have its record."""
    settings = msgspec.structs.replace(
        SETTINGS, **fields, **({"keep_rounds": 3} if release == "expiry" else {})
    )
    with test_membership.run_fleet(*[1] * 11, settings=settings, is_audited=is_audited) as simulation:
        run_rounds(simulation, 4)
        if release == "prune":
            commit_change(simulation, simulation.hosts[0], pruned_round_count=3)
        simulation.run_until(lambda: not any(map(count_symbols, simulation.hosts)), 120, "the deletion")
        simulation.run_until(lambda: len(list_record_replicas(simulation)) == 5, 120, "the archive")
        yield simulation


def destroy_record_replicas(simulation):
    for host in (replicas := list_record_replicas(simulation)):
        host.wipe_disk()
    return replicas


def assert_record_is_served(simulation, via):
    simulation.run_until(lambda: len(list_record_replicas(simulation)) >= 3, 300, "the repair")
    expected = simulation.history.views[1]
    commit = simulation.call_peer(via, lambda peer: peer.components.history.fetch_record(1))
    assert commit.record.hash.hex() == expected.record_hash
    view = simulation.call_peer(via, lambda peer: peer.get_update(expected.updates[0].update_id))
    assert (view.state, view.round) == ("committed", 1)


@pytest.mark.parametrize("release", ["expiry", "prune"])
def test_record_without_a_model_is_restored_after_the_destruction_of_a_minority(release):
    with run_fleet(release) as simulation:
        assert measure_margin(simulation) == FULL_MARGIN
        via = simulation.list_other_hosts(destroy_record_replicas(simulation))[0]

        assert restore_round(simulation, via)

        assert_record_is_served(simulation, via)
        assert not any(host.peer.has_model(1) for host in simulation.hosts if host.is_running)


def test_record_survives_successive_minorities_without_an_operator():
    with run_fleet() as simulation:
        for _ in range(2):
            start_hosts(wiped := destroy_record_replicas(simulation))

            simulation.run_until(lambda: all(map(count_record_symbols, wiped)), 600, "the refresh")
            simulation.run_until(lambda: all(host.is_intact for host in simulation.hosts), 600, "the fences")
            run_rounds(simulation, 20)
            assert_record_is_served(simulation, simulation.hosts[0])


def test_round_that_expires_after_the_destruction_of_its_replicas_keeps_its_record():
    with test_membership.run_fleet(
        *[1] * 11, settings=msgspec.structs.replace(SETTINGS, keep_rounds=8)
    ) as simulation:
        simulation.run_until(lambda: len(list_record_replicas(simulation)) == 5, 120, "the archive")
        survivors = simulation.list_other_hosts(destroy_record_replicas(simulation))
        simulation.run_until(lambda: not any(map(count_symbols, survivors)), 600, "the expiry")

        assert restore_round(simulation, survivors[0])
        assert_record_is_served(simulation, survivors[-1])


def test_expiry_needs_no_transfer_and_one_file_for_many_records(monkeypatch):
    monkeypatch.setattr(SymbolTransfer, "fetch_file", lambda *arguments: pytest.fail("a transfer"))
    with run_fleet(is_audited=False) as simulation:
        run_rounds(simulation, 12)

        assert {measure_margin(simulation, number) for number in range(15)} == {FULL_MARGIN}
        assert all(len(host.disk.files.list_directory("symbols")) <= 5 for host in simulation.hosts)


def test_store_whose_release_deleted_the_symbols_of_expired_rounds_is_backfilled():
    with run_fleet() as simulation:
        for host in simulation.hosts:
            host.kill()
            host.disk.files.remove(SEGMENT_PATH)
        start_hosts(simulation.hosts)

        simulation.run_until(lambda: all(map(count_record_symbols, simulation.hosts)), 300, "the backfill")
        assert measure_margin(simulation) == FULL_MARGIN


def test_damaged_segment_does_not_count_and_the_scrub_has_it_replaced():
    with run_fleet() as simulation:
        simulation.hosts[-1].flip_bit(SEGMENT_PATH)
        assert measure_margin(simulation) == FULL_MARGIN - 1
        simulation.hosts[0].flip_bit(SEGMENT_PATH)

        simulation.run_until(lambda: all(map(count_record_symbols, simulation.hosts)), 300, "the refresh")


def test_file_of_an_expired_round_stays_until_its_segment_is_durable():
    with run_fleet() as simulation:
        host, round_number = simulation.hosts[0], simulation.history.latest_round - 1
        host.fail_syncs(errno.EIO, (SEGMENT_PATH,))
        run_rounds(simulation, 5)
        assert count_symbols(host, round_number)

        host.repair_syncs()
        simulation.run_until(lambda: not count_symbols(host, round_number), 120, "the deletion")
        assert store.count_record_symbols(host.disk.files)[round_number]


def test_peer_that_cannot_fetch_encodes_the_expired_records_that_it_has():
    """A lagging peer stores records without their models, and must not keep them in rounds/ for ever."""
    with run_fleet(is_audited=False) as simulation:
        host = simulation.list_other_hosts(list_record_replicas(simulation))[0]
        components = host.peer.components
        components.symbol_keeper.can_fetch = lambda: False
        host.flip_bit(SEGMENT_PATH)
        measure_margin(simulation)  # It finds the damage.
        commit = simulation.call_peer(host, lambda _: components.history.fetch_record(1))
        simulation.call_peer(host, lambda _: components.store.save_commit(commit))

        run_rounds(simulation, 3)

        assert count_record_symbols(host) and not store.has_durable_record(host.disk.files, 1)


def test_checker_finds_symbols_that_are_deleted_before_their_segment(monkeypatch):
    async def save_nothing(*arguments):
        pass

    monkeypatch.setattr(SymbolStore, "save_record_symbols", save_nothing)

    with pytest.raises(Violation, match="no symbols of that record"), run_fleet():
        pass


@pytest.fixture
def short_segments(monkeypatch):
    for module in (symbol_store, symbol_keeper):
        monkeypatch.setattr(module, "SEGMENT_ROUND_COUNT", 4)


@pytest.mark.usefixtures("short_segments")
def test_prune_deletes_the_segments_of_deleted_records():
    with run_fleet(max_staleness=2) as simulation:
        run_rounds(simulation, 8)
        commit_change(simulation, via := simulation.hosts[0], pruned_round_count=9)
        run_rounds(simulation, 2)

        assert {min(store.count_record_symbols(host.disk.files)) for host in simulation.hosts} == {8}
        with pytest.raises(PrunedError):
            restore_round(simulation, via)


@pytest.mark.usefixtures("short_segments")
def test_periodic_work_skips_the_old_rounds_until_their_symbols_are_lost(monkeypatch):
    with run_fleet(is_audited=False) as simulation:
        run_rounds(simulation, 20)
        rounds, get_count = set(), SymbolStore.get_count

        def record_query(self, round_number, *arguments, **options):
            rounds.add(round_number)
            return get_count(self, round_number, *arguments, **options)

        monkeypatch.setattr(SymbolStore, "get_count", record_query)
        run_rounds(simulation, 3)
        assert min(rounds) >= 16

        (host := simulation.hosts[0]).flip_bit(SEGMENT_PATH)
        simulation.run_until(lambda: count_record_symbols(host), 600, "the refresh")


@pytest.mark.parametrize("seed", range(FIRST_CONTROL_FAULT_SEED, FIRST_CONTROL_FAULT_SEED + 3))
def test_seed_with_retention_and_destroyed_replicas_has_no_violation(seed):
    result = run_seed(seed, (11, 13), fault_names=("destroy_replicas", "change_retention", "prune_rounds"))

    assert result.violation is None
