"""After a recovery, which can use a round number again, a delta must name the record of its base round."""

import pytest

from hubfleet.errors import InvalidUpdateError
from simulator import store
from tests.simulation.test_branch_isolation import submit_current_zeros, submit_zeros
from tests.simulation.test_forks import take_snapshot
from tests.simulation.test_recovery import open_simulation, recover_fleet, wait_for_rounds
from tests.simulation.test_recovery_survivors import commit_without, list_model_paths, restart_survivors


def move_later_rounds(host, first_round):
    """Follow the steps for a survivor without data/state in docs/runbooks.md."""
    files = host.disk.files
    host.restore_disk(
        {
            path if number < first_round else f"abandoned/{path.split('/')[-1]}": files.read_durable(path)
            for number in range(host.ledger.round + 1)
            for path in (*store.get_record_paths(number), *list_model_paths(host, number))
            if files.find_inode(path)
        }
    )


def reuse_round_number(simulation, is_wiped, is_rolled_back=False, survivor_count=3):
    """Return a survivor, a round that it had before the recovery and has again, and its former record hash."""
    host, *stale = survivors = simulation.hosts[:survivor_count]
    restore_snapshot = take_snapshot(host) if is_rolled_back else None
    base_round = commit_without(simulation, stale, 6)
    abandoned_hash = host.ledger.find_record_hash(base_round)
    host.kill()
    if restore_snapshot:
        restore_snapshot()
    elif is_wiped:
        host.wipe_disk()
    else:
        move_later_rounds(host, stale[0].ledger.round + 1)
    simulation.workload.is_submitting = False
    simulation.workload.waits_for_settlement = False  # The trainers then request no model.
    restart_survivors(simulation, survivors)
    recover_fleet(simulation, stale[0])
    for number in range(max(item.ledger.round for item in stale), base_round):
        wait_for_rounds(simulation, survivors, number)
        submit_current_zeros(simulation, stale[0], number)
    wait_for_rounds(simulation, survivors, base_round)
    return host, base_round, abandoned_hash


@pytest.mark.parametrize("store_kind", ["moved aside", "wiped", "rolled back"])
def test_delta_needs_the_hash_of_the_current_record_whatever_the_peer_has_served(store_kind):
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, abandoned_hash = reuse_round_number(
            simulation, is_wiped=store_kind == "wiped", is_rolled_back=store_kind == "rolled back"
        )
        simulation.call_peer(host, lambda peer: peer.get_model(base_round))  # By another program.

        for receiver in (host, simulation.hosts[2]):
            with pytest.raises(InvalidUpdateError, match="base_record_hash is required"):
                submit_zeros(simulation, receiver, base_round)
            with pytest.raises(InvalidUpdateError, match="has abandoned that model"):
                submit_zeros(simulation, receiver, base_round, abandoned_hash)

        unserved_round = base_round - 1
        assert submit_current_zeros(simulation, host, unserved_round)


def test_survivor_that_is_wiped_after_the_recovery_requires_the_hash():
    with open_simulation(*[1] * 9) as simulation:
        survivors = simulation.hosts[:4]
        host, base_round, _ = reuse_round_number(simulation, is_wiped=False, survivor_count=4)
        host.kill()
        host.wipe_disk()
        host.start()
        wait_for_rounds(simulation, survivors, base_round)

        with pytest.raises(InvalidUpdateError, match="base_record_hash is required"):
            submit_zeros(simulation, host, base_round)


def test_retry_without_the_hash_returns_the_id_of_the_acknowledged_update():
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, _ = reuse_round_number(simulation, is_wiped=True)
        update_id = submit_current_zeros(simulation, host, base_round)

        assert submit_zeros(simulation, host, base_round) == update_id
