"""The order in which wiped survivors of a recovery regain their archive copies."""

from hubfleet.archive.copies import ArchiveCopies
from tests.simulation.test_recovery import open_simulation, recover_fleet
from tests.simulation.test_recovery_survivors import commit_without, restart_survivors

MIN_COPY_COUNT = 3


def test_rounds_below_three_copies_are_repaired_before_the_others():
    with open_simulation(3, 2, 1) as simulation:
        old_rounds = range(1, commit_without(simulation, [], 60) - 3)
        for host in simulation.hosts[2:]:
            host.kill()
            host.wipe_disk()
        restart_survivors(simulation, simulation.hosts)
        recover_fleet(simulation, simulation.hosts[0])

        def count_copies():
            return [len(simulation.list_round_replicas(number)) for number in old_rounds]

        for _ in range(6000):
            if sum(count >= 5 for count in count_copies()) >= len(old_rounds) // 4:
                break
            simulation.run_for(0.1)

        assert min(count_copies()) >= MIN_COPY_COUNT


def test_replica_fetches_the_rarest_round_first(monkeypatch):
    """Each job that starts is compared with the urgent jobs that wait in the same queue."""
    fetch_round, overtaken_counts = ArchiveCopies._fetch_round, []

    async def record_fetch(copies, round_number, job):
        waiting = [item.copy_count for item in copies._fetches.jobs.values() if item.is_urgent]
        if {1, 2} <= set(waiting):
            overtaken_counts.append(sum(count < job.copy_count for count in waiting))
        await fetch_round(copies, round_number, job)

    monkeypatch.setattr(ArchiveCopies, "_fetch_round", record_fetch)
    test_rounds_below_three_copies_are_repaired_before_the_others()
    assert len(overtaken_counts) > 10
    assert not any(overtaken_counts)
