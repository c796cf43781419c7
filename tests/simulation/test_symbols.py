"""An old round survives any minority through its erasure-code symbols (rule S9), in virtual time."""

import asyncio
import errno
import hashlib
import math
from contextlib import contextmanager

import pytest

from hubfleet.archive import symbol_file, symbol_store
from hubfleet.archive.symbol_keeper import SymbolKeeper
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import Violation, store
from simulator.runner import FIRST_SYMBOL_FAULT_SEED, run_seed
from tests.simulation import test_membership, test_recovery
from tests.simulation.test_forks import create_fork, start_hosts, wait_until_reported
from tests.simulation.test_membership import commit_change, submit_change
from tests.simulation.test_partial_disk_failures import get_disk_error
from tests.simulation.test_retention import flip_last_bit

SETTINGS = Settings(round_period=20.0, collect_timeout=15.0)
FULL_MARGIN = 3
"""Of 11 peers, 3 decode a round, and a minority leaves 6."""


@contextmanager
def run_fleet(peer_count=11, spare_count=0, is_audited=True):
    """Yield a fleet in which round 1 is on its 5 replicas only."""
    sites, spares = [1] * peer_count, (0,) * spare_count
    with test_membership.run_fleet(
        *sites, spares=spares, settings=SETTINGS, is_audited=is_audited
    ) as simulation:
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "the archive")
        yield simulation


def restore_round(simulation, via, round_number=1):
    return simulation.call_peer(via, lambda peer: peer.components.restorer.restore_round(round_number))


def measure_margin(simulation, round_number=1):
    via = next(host for host in simulation.hosts if host.is_running)
    return simulation.call_peer(
        via, lambda peer: peer.components.symbol_counter.measure_margin(round_number)
    ).margin


def destroy_largest_minority(simulation, round_number=1):
    """Wipe the replicas of round_number and the other hosts with the most symbols, and return the survivors."""
    replicas = simulation.list_round_replicas(round_number)
    hosts = sorted(simulation.hosts, key=lambda host: (host in replicas, count_symbols(host, round_number)))
    for host in hosts[simulation.quorum_size :]:
        host.wipe_disk()
    assert not simulation.list_round_replicas(round_number)
    return hosts[: simulation.quorum_size]


def count_symbols(host, round_number=1):
    return store.count_symbols(host.disk.files).get(round_number, 0)


def wait_for_symbols(simulation, hosts, round_number=1):
    simulation.run_until(lambda: all(count_symbols(host, round_number) for host in hosts), 300, "the refresh")


def get_symbol_path(host, round_number=1):
    return f"symbols/{round_number:010}-{count_symbols(host, round_number)}.symbols"


def assert_round_survives_a_minority(simulation, round_number=1):
    survivors, view = (
        destroy_largest_minority(simulation, round_number),
        simulation.history.views[round_number],
    )

    assert restore_round(simulation, survivors[0], round_number)

    simulation.run_until(lambda: len(simulation.list_round_replicas(round_number)) >= 3, 120, "the repair")
    model = simulation.call_peer(survivors[-1], lambda peer: peer.get_model(round_number))
    restored_view = simulation.call_peer(survivors[-1], lambda peer: peer.get_round(round_number))
    assert (hashlib.sha256(model).hexdigest(), restored_view.record_hash) == (
        view.model_hash,
        view.record_hash,
    )
    assert len(restored_view.voters) >= 3
    for number in range(simulation.history.latest_round):
        restore_round(simulation, survivors[0], number)


@pytest.mark.parametrize("peer_count", [11, 24])
def test_old_round_survives_the_destruction_of_a_minority(peer_count):
    with run_fleet(peer_count) as simulation:
        assert_round_survives_a_minority(simulation)


def test_round_with_a_replica_is_not_decoded():
    with run_fleet() as simulation:
        assert not restore_round(simulation, simulation.hosts[0])


def test_symbols_of_a_fleet_without_faults_need_no_transfer(monkeypatch):
    monkeypatch.setattr(SymbolTransfer, "fetch_file", lambda *arguments: pytest.fail("a transfer"))
    with run_fleet(is_audited=False) as simulation:
        simulation.wait_for_round(8, simulation.hosts)

        assert [measure_margin(simulation, number) for number in range(8)] == [FULL_MARGIN] * 8


def test_disk_forecast_counts_the_inode_of_each_symbol_file():
    with run_fleet(is_audited=False) as simulation:
        host = simulation.hosts[0]
        host.disk.get_free_inode_count = lambda: 10**6
        simulation.wait_for_round(simulation.history.latest_round + 2, simulation.hosts)

        assert host.get_status().rounds_until_disk_full == pytest.approx(10**6 / (1 + 2 * 5 / 11), rel=0.01)


def test_round_that_a_third_of_the_peers_missed_survives_without_a_refresh():
    with run_fleet(16, is_audited=False) as simulation:
        for host in simulation.hosts[:5]:
            host.kill()
        round_number = simulation.history.latest_round + 3
        simulation.wait_for_round(round_number + 1, simulation.hosts[5:])

        assert measure_margin(simulation, round_number) >= 2


def test_wiped_peers_refresh_their_symbols_before_the_next_minority_is_lost():
    with run_fleet() as simulation:
        for start in (0, 4, 8):
            for host in (hosts := simulation.hosts[start : start + 4]):
                host.wipe_disk()
                host.start()
            simulation.run_until(lambda hosts=hosts: all(host.is_intact for host in hosts), 600, "the fences")
            wait_for_symbols(simulation, hosts)
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "the archive")

        assert measure_margin(simulation) == FULL_MARGIN
        assert_round_survives_a_minority(simulation)


def test_round_survives_successive_minorities_without_an_operator():
    with run_fleet() as simulation:
        for _ in range(2):
            wiped = simulation.list_other_hosts(destroy_largest_minority(simulation))
            start_hosts(wiped)

            wait_for_symbols(simulation, wiped)
            simulation.run_until(lambda: all(host.is_intact for host in simulation.hosts), 600, "the fences")
            simulation.run_for(10 * SETTINGS.round_period)
            assert measure_margin(simulation) == FULL_MARGIN


def test_hung_verification_of_symbols_is_reported_and_delays_no_count():
    with run_fleet(is_audited=False) as simulation:
        host, run = simulation.hosts[-1], simulation.hosts[-1].disk.run
        host.disk.run = lambda function: (
            asyncio.Event().wait() if getattr(function, "__name__", "") == "check_file" else run(function)
        )
        simulation.run_until(lambda: simulation.call_peer(host, get_disk_error), 300, "the report")
        start_time = simulation.now

        assert measure_margin(simulation) == FULL_MARGIN - 1
        assert simulation.now - start_time < SETTINGS.heartbeat_interval


def test_rounds_of_a_smaller_fleet_get_symbols_once_it_has_11_peers():
    with run_fleet(9, spare_count=2) as simulation:
        assert measure_margin(simulation) is None
        assert not any(host.disk.files.find_inode("symbols") for host in simulation.hosts)

        commit_change(simulation, simulation.hosts[0], added_count=2)

        wait_for_symbols(simulation, simulation.hosts)
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "the archive")
        simulation.run_for(3 * SETTINGS.round_period)
        assert_round_survives_a_minority(simulation)


def test_removal_of_most_peers_waits_for_the_larger_quota():
    with run_fleet(30) as simulation:
        commit_change(simulation, simulation.hosts[0], removed=simulation.hosts[11:])

        assert sum(sorted(map(count_symbols, simulation.hosts))[: simulation.quorum_size]) >= 1056


def test_replacement_waits_for_the_refresh_once_earlier_ones_have_used_up_the_margin(monkeypatch):
    with run_fleet(spare_count=FULL_MARGIN + 1) as simulation:
        via, fetch_file, resume_time = simulation.hosts[0], SymbolTransfer.fetch_file, math.inf

        async def fetch_after_delay(*arguments):
            while simulation.now < resume_time:
                await asyncio.sleep(1.0)
            return await fetch_file(*arguments)

        monkeypatch.setattr(SymbolTransfer, "fetch_file", fetch_after_delay)
        for _ in range(FULL_MARGIN):
            commit_change(simulation, via, removed=simulation.hosts[1:2], added_count=1)
            simulation.wait_for_round(simulation.history.latest_round + 2, simulation.hosts)
        request = submit_change(simulation, via, removed=simulation.hosts[1:2], added_count=1)
        simulation.run_for(2 * SETTINGS.round_period)
        # The description has no detail while the first count of a new round is in progress.
        simulation.run_until(lambda: "erasure-code symbols" in request.waiting_for, 2, "the description")
        assert request.round is None

        resume_time = simulation.now
        simulation.run_until(lambda: request.round, 120, "the replacement")
        assert sum(sorted(map(count_symbols, simulation.hosts))[: simulation.quorum_size]) >= 1056
        simulation.hosts[-1].start()


@pytest.mark.parametrize("damage", ["flipped bit", "other round", "other peer"])
def test_damaged_symbols_do_not_count_and_are_replaced(damage):
    with run_fleet() as simulation:
        host, other = simulation.list_other_hosts(simulation.list_round_replicas(1))[:2]
        path, read_file = get_symbol_path(host), host.disk.files.read_durable
        content = read_file(path)
        damaged_contents = {
            "flipped bit": flip_last_bit(content),
            "other round": read_file(get_symbol_path(host, 2)),
            "other peer": other.disk.files.read_durable(path),
        }
        host.corrupt_file(path, damaged_contents[damage])

        assert measure_margin(simulation) == FULL_MARGIN - 1
        simulation.run_until(lambda: measure_margin(simulation) == FULL_MARGIN, 120, "the refresh")


def test_scrub_finds_damaged_symbols():
    with run_fleet() as simulation:
        host = simulation.hosts[0]
        host.flip_bit(path := get_symbol_path(host))

        simulation.run_until(lambda: not host.disk.files.get_file(path).is_corrupt, 600, "the replacement")


def test_wrong_symbols_with_a_valid_checksum_are_left_out(monkeypatch):
    encode_symbols = symbol_file.encode_symbols

    def encode_wrongly_on_two_peers(payloads, seed, symbol_count):
        symbols = encode_symbols(payloads, seed, symbol_count)
        return bytes(symbols)[::-1] if int.from_bytes(seed[-2:]) < 2 else symbols

    monkeypatch.setattr(symbol_file, "encode_symbols", encode_wrongly_on_two_peers)
    with run_fleet(12) as simulation:
        assert_round_survives_a_minority(simulation)


def test_restoration_with_too_few_symbols_says_so_and_stores_nothing():
    with run_fleet(is_audited=False) as simulation:
        via, _, *stopped = destroy_largest_minority(simulation)
        for host in stopped:
            host.kill()

        with pytest.raises(UnavailableError, match="2 peers that answer have 704 of the 1056 symbols"):
            restore_round(simulation, via)
        assert not via.peer.has_model(1)


def test_prune_deletes_the_symbols_of_its_rounds_only():
    with run_fleet() as simulation:
        absent = simulation.hosts[-1]
        absent.kill()
        commit_change(simulation, simulation.hosts[0], pruned_round_count=2)
        absent.start()

        simulation.run_until(lambda: not any(map(count_symbols, simulation.hosts)), 120, "the deletion")
        assert all(count_symbols(host, 2) for host in simulation.hosts)
        assert not restore_round(simulation, absent)  # Its record is inside the staleness window.
        with pytest.raises(PrunedError):
            simulation.call_peer(absent, lambda peer: peer.get_model(1))


@pytest.mark.parametrize("fault", ["low disk", "failing fsync"])
def test_peer_that_cannot_store_symbols_votes_deletes_its_copies_and_refreshes_later(fault):
    with run_fleet() as simulation:
        round_number = simulation.history.latest_round + 2
        host = simulation.hosts[0]
        if fault == "low disk":
            host.set_disk_capacity(2**20)
        else:
            host.fail_syncs(errno.EIO, ("symbols/",))
        simulation.wait_for_round(round_number + 5, simulation.hosts)

        assert host.get_status().is_voter and not count_symbols(host, round_number)
        assert round_number not in host.peer.components.store.recent_rounds
        host.set_disk_capacity(None)
        host.repair_syncs()
        wait_for_symbols(simulation, [host], round_number)


def test_copy_stays_until_slow_symbols_are_durable_and_rounds_go_on(monkeypatch):
    with run_fleet(is_audited=False) as simulation:
        first_round = simulation.history.latest_round + 1
        monkeypatch.setattr(symbol_store.SymbolStore, "save", lambda *arguments: asyncio.sleep(3600))
        simulation.wait_for_round(first_round + 5, simulation.hosts)

        assert len(simulation.list_round_replicas(first_round + 1)) == 11


def test_checker_finds_a_copy_that_is_deleted_before_its_symbols(monkeypatch):
    monkeypatch.setattr(SymbolKeeper, "_is_missing", lambda self, round_number: False)

    with pytest.raises(Violation, match="without symbols"), run_fleet():
        pass


def test_recovery_sets_the_symbols_of_abandoned_rounds_aside():
    with test_recovery.open_simulation(*[1] * 11) as simulation:
        minority, majority = create_fork(simulation, (4, 0))
        host, round_number = minority[0], minority[0].ledger.round - 1
        abandoned_content = host.disk.files.read_durable(get_symbol_path(host, round_number))
        start_hosts(minority[1:])
        wait_until_reported(simulation, [*minority[1:], *majority])
        test_recovery.recover_fleet(simulation, majority[0])
        host.start()

        test_recovery.wait_for_rounds(simulation, simulation.hosts, round_number + 3)
        simulation.run_until(
            lambda: measure_margin(simulation, round_number) == FULL_MARGIN, 120, "the refresh"
        )
        files = host.disk.files.copy_files()
        assert [path[:10] for path in files if files[path] == abandoned_content] == ["abandoned/"]
        assert measure_margin(simulation, 1) == FULL_MARGIN


@pytest.mark.parametrize("seed", range(FIRST_SYMBOL_FAULT_SEED, FIRST_SYMBOL_FAULT_SEED + 3))
def test_seed_with_destroyed_replicas_has_no_violation(seed):
    result = run_seed(seed, (11, 13), fault_names=("destroy_replicas", "stop_targets", "prune_rounds"))

    assert result.violation is None
