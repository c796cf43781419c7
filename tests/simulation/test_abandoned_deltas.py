"""A survivor without its state file refuses a delta for a round whose number a recovery has used again."""

import pytest

from hubfleet.errors import InvalidUpdateError
from simulator import store
from tests.simulation.test_branch_isolation import submit_zeros
from tests.simulation.test_recovery import open_simulation, recover_fleet, wait_for_rounds
from tests.simulation.test_recovery_survivors import commit_without, list_model_paths, restart_survivors


def move_later_rounds(host, first_round):
    """Follow "Rounds without a state file" in docs/recovery.md."""
    files = host.disk.files
    host.restore_disk(
        {
            path if number < first_round else f"abandoned/{path.split('/')[-1]}": files.read_durable(path)
            for number in range(host.ledger.round + 1)
            for path in (*store.get_record_paths(number), *list_model_paths(host, number))
            if files.find_inode(path)
        }
    )


@pytest.mark.parametrize(
    "is_wiped",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="a request names only its base round"
            ),
        ),
    ],
)
def test_survivor_without_a_state_file_refuses_a_delta_for_an_abandoned_round(is_wiped):
    with open_simulation(*[1] * 7) as simulation:
        host, *stale = survivors = simulation.hosts[:3]
        base_round = commit_without(simulation, stale, 6)
        host.kill()
        if is_wiped:
            host.wipe_disk()
        else:
            move_later_rounds(host, stale[0].ledger.round + 1)
        simulation.workload.is_submitting = False
        simulation.workload.waits_for_settlement = False  # The trainers then request no model.
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, stale[0])
        for number in range(max(item.ledger.round for item in stale), base_round):
            wait_for_rounds(simulation, survivors, number)
            submit_zeros(simulation, stale[0], number)
        wait_for_rounds(simulation, survivors, base_round)

        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_zeros(simulation, host, base_round)

        simulation.call_peer(host, lambda peer: peer.get_model(base_round))
        assert submit_zeros(simulation, host, base_round)
