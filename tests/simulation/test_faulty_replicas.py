"""An archive replica whose disk misbehaves neither rewrites its copies without end nor keeps pruned ones."""

from collections import Counter

from tests.simulation.test_membership import commit_change, run_fleet, run_rounds

ROUND_COUNT = 8


def test_replica_that_cannot_read_its_copies_back_leaves_them_to_other_peers():
    with run_fleet(3, 3, 3) as simulation:
        faulty, *healthy = simulation.hosts
        write_counts = Counter()
        faulty.disk.on_write = lambda path, size: write_counts.update([path])
        faulty.corrupt_reads(prefixes=("archive/", "rounds/"))
        simulation.wait_for_round(2 + ROUND_COUNT, healthy)
        assert max(count for path, count in write_counts.items() if path.startswith("rounds/")) <= 10
        body = healthy[0].ledger.record.body
        assert body.archived_round_count >= ROUND_COUNT
        assert not body.unarchived_rounds


def test_prune_removes_a_copy_whose_move_to_the_archive_failed():
    """The audit requires that no pruned round has files."""
    with run_fleet(3, 3, 3) as simulation:
        faulty, via = simulation.hosts[:2]
        fault = faulty.fail_syncs(prefixes=("archive/",))
        run_rounds(simulation, 5)
        assert fault.error_count
        commit_change(simulation, via, pruned_round_count=simulation.history.latest_round)
        run_rounds(simulation, 1)
