"""Forks with peers that only one branch has enrolled, as after a re-image of the whole first roster."""

from contextlib import contextmanager

import pytest

from hubfleet.dissemination.ledger_transfer import LedgerTransfer
from hubfleet.recovery.branch_comparison import BranchComparison
from simulator.faults.bootstrap import HOUR_SECONDS
from tests.simulation.test_forks import (
    list_hashes,
    recover_fleet,
    run_rounds,
    start_hosts,
    stop_hosts,
    take_snapshot,
    wait_until_reported,
)
from tests.simulation.test_membership import commit_change, run_fleet, submit_change


@contextmanager
def reimage_first_roster(offset_hours):
    """Yield a fleet of 8 peers, whose first 3 have been re-imaged, and have then run cut off for 60 s.

    offset_hours has the age of the fleet on the clock of each of the 3.
    """
    with run_fleet(3, 0, spares=(1,) * 5, is_audited=False) as simulation:
        for added_count in (2, 3):
            commit_change(simulation, simulation.hosts[0], added_count=added_count)
            run_rounds(simulation, simulation.hosts, 2)
        # The checkers and the operator assume one history.
        simulation.monitor.checkers.clear()
        simulation.operator._on_roster_changed = lambda host: None
        report_violation = simulation.scheduler.report_violation
        simulation.scheduler.report_violation = lambda checker, message: (
            "a recovery has abandoned the model" in message or report_violation(checker, message)
        )
        founders = simulation.hosts[:3]
        cut_id = simulation.partition(founders, simulation.hosts[3:])
        for host, hours in zip(founders, offset_hours, strict=True):
            host.restore_unused_bundle()
            host.set_wall_clock_offset(hours * HOUR_SECONDS)
        for host in founders:
            host.start()
        simulation.run_for(60.0)
        simulation.heal_partition(cut_id)
        yield simulation


@pytest.mark.parametrize("offset_hours", [(25, 25, 25), (0, 0, 25), (0, 0, -8760)], ids=str)
def test_reimaged_first_roster_does_not_found_the_fleet_again(offset_hours):
    with reimage_first_roster(offset_hours) as simulation:
        founders, added = simulation.hosts[:3], simulation.hosts[3:]
        assert [(host.get_status().is_voter, host.ledger.round) for host in founders] == [(False, 0)] * 3
        expected_hashes = list_hashes(added[0])

        simulation.run_until(lambda: all(host.get_status().is_voter for host in founders), 120, "the rejoin")

        for host in simulation.hosts:
            assert list_hashes(host)[: len(expected_hashes)] == expected_hashes
            assert not host.get_status().fork


def test_second_bootstrap_within_a_day_is_reported_and_stops_both_branches():
    with reimage_first_roster((0, 0, 0)) as simulation:
        founders, added = simulation.hosts[:3], simulation.hosts[3:]

        wait_until_reported(simulation, simulation.hosts)
        simulation.run_for(60.0)

        assert all(host.get_status().fork.is_stopped for host in simulation.hosts)
        expected_hashes = list_hashes(added[0])
        recover_fleet(simulation, added[0])
        simulation.run_until(
            lambda: all(host.is_running and host.get_status().is_voter for host in founders),
            120,
            "the rejoin",
        )
        for host in simulation.hosts:
            assert list_hashes(host)[: len(expected_hashes)] == expected_hashes
            assert not host.get_status().fork


def test_reimaged_first_roster_that_first_meets_a_lagging_member_does_not_stop_the_fleet():
    with run_fleet(3, 0, spares=(1,) * 4, is_audited=False) as simulation:
        commit_change(simulation, simulation.hosts[0], added_count=2)
        run_rounds(simulation, simulation.hosts, 2)
        founders, lagging = simulation.hosts[:3], simulation.hosts[3]
        lagging.kill()
        commit_change(simulation, founders[0], added_count=2)
        others = simulation.list_other_hosts([*founders, lagging])
        run_rounds(simulation, [*founders, *others], 2)
        simulation.monitor.checkers.clear()  # Three of the five replicas of each old round are erased.
        stop_hosts(others)
        for host in founders:
            host.restore_unused_bundle()
            host.set_wall_clock_offset(25 * HOUR_SECONDS)

        for hosts in (founders, [lagging], others):
            start_hosts(hosts)
            simulation.run_for(60.0)

        assert not any(host.get_status().fork for host in simulation.hosts)
        run_rounds(simulation, simulation.hosts, 3)


def test_peer_that_never_started_is_in_no_quorum_of_a_branch():
    """One branch runs on 3 of its 7 peers, and the other on 3 of its 5."""
    with run_fleet(2, 3, spares=(0, 0), is_audited=False) as simulation:
        restored = simulation.hosts[2:]
        stop_hosts(restored)
        restore_functions = list(map(take_snapshot, restored))
        start_hosts(restored)
        run_rounds(simulation, simulation.hosts, 3)
        request = submit_change(simulation, simulation.hosts[0], added_count=2)
        simulation.run_until(lambda: request.round, 120, "the enrolment")
        minority = [*simulation.hosts[:2], simulation.hosts[5]]
        minority[-1].start()
        run_rounds(simulation, [*minority, *restored], 2)
        simulation.monitor.checkers.clear()
        simulation.operator._on_roster_changed = lambda host: None
        report_violation = simulation.scheduler.report_violation
        simulation.scheduler.report_violation = lambda checker, message: (
            checker in ("P2", "P3") or report_violation(checker, message)
        )
        stop_hosts(restored)
        for restore_snapshot in restore_functions:
            restore_snapshot()
        cut_id = simulation.partition(restored, minority)
        start_hosts(restored)
        simulation.run_for(1.0)
        run_rounds(simulation, restored, 3)

        simulation.heal_partition(cut_id)
        wait_until_reported(simulation, [*minority, *restored])
        simulation.run_for(60.0)

        for host in (*minority, *restored):
            fork = host.get_status().fork
            assert fork.is_stopped == (host in minority)
            assert [len(branch.peers) for branch in fork.branches] == [3, 3]
        run_rounds(simulation, restored, 2)


def test_comparison_with_an_unknown_peer_stops_no_peer_of_an_unforked_fleet(monkeypatch):
    with run_fleet(5, 0, spares=(1,) * 7) as simulation:
        via, lagging = simulation.hosts[0], simulation.hosts[4]
        lagging.kill()
        for added_count in (2, 4, 1):
            commit_change(simulation, via, added_count=added_count)
            run_rounds(simulation, simulation.list_other_hosts([lagging]), 2)
        unknown_ids, find_divergence = set(), BranchComparison.find_divergence
        fetch_ledger = LedgerTransfer.fetch_ledger

        async def fail_on_lagging_peer(transfer, *arguments, **options):
            if transfer._context.peer_id == lagging.id:
                raise ValueError("the ledger was damaged in transit")
            return await fetch_ledger(transfer, *arguments, **options)

        async def record_comparison(comparison, channel):
            divergence = await find_divergence(comparison, channel)
            unknown_ids.update({channel.peer_id} - comparison._context.roster.by_id.keys())
            return divergence

        with monkeypatch.context() as patch:
            patch.setattr(LedgerTransfer, "fetch_ledger", fail_on_lagging_peer)
            patch.setattr(BranchComparison, "find_divergence", record_comparison)
            lagging.start()
            simulation.run_until(lambda: unknown_ids, 45, "a comparison with an unknown peer")
            simulation.run_for(2.0)

        run_rounds(simulation, simulation.hosts, 2)
        assert not any(host.get_status().fork for host in simulation.hosts)
