"""`hubfleet recover` accounts for the records of store versions 1 and 2 that a prune keeps."""

from simulator import store
from tests.simulation.test_branch_isolation import remove_records
from tests.simulation.test_forks import (
    commit_change,
    end_old_release,  # noqa: F401
    open_simulation,
    recover_fleet,
    run_rounds,
    start_hosts,
    stop_hosts,
)


def test_recovery_lists_the_lost_records_of_pruned_migrated_rounds(end_old_release):  # noqa: F811
    with open_simulation(*[1] * 5) as simulation:
        via, other, wiped = survivors = simulation.hosts[:3]
        run_rounds(simulation, simulation.hosts, 6)
        end_old_release()
        run_rounds(simulation, simulation.hosts, 8)
        commit_change(simulation, via, pruned_round_count=via.ledger.round - 1)
        run_rounds(simulation, simulation.hosts, 2)
        stop_hosts(simulation.hosts)
        wiped.wipe_disk()
        remove_records([via, other], [2])
        for host in (via, other):
            host.flip_bit(store.get_record_paths(4)[1])
        start_hosts(survivors)
        simulation.run_for(30.0)

        draft, _ = recover_fleet(simulation, via)

        assert draft.recovery_status.plan.missing_rounds == [2, 4]
        run_rounds(simulation, survivors, 3)
