"""A survivor without its state file refuses a delta for a round whose number a recovery has used again."""

import pytest

from hubfleet.errors import InvalidUpdateError
from simulator import store
from tests.simulation.test_branch_isolation import submit_zeros
from tests.simulation.test_forks import take_snapshot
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


def reuse_round_number(simulation, is_wiped, is_rolled_back=False):
    """Return a survivor, a round that it had before the recovery and has again, and its former record hash."""
    host, *stale = survivors = simulation.hosts[:3]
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
        submit_zeros(simulation, stale[0], number)
    wait_for_rounds(simulation, survivors, base_round)
    return host, base_round, abandoned_hash


def submit_with_hash(simulation, host, base_round, record_hash):
    vector = bytes(host.peer.layout.vector_size)
    return simulation.call_peer(host, lambda peer: peer.submit_update(base_round, 1, vector, {}, record_hash))


@pytest.mark.parametrize("is_wiped", [False, True])
def test_survivor_without_a_state_file_refuses_a_delta_for_an_abandoned_round(is_wiped):
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, _ = reuse_round_number(simulation, is_wiped)

        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_zeros(simulation, host, base_round)

        simulation.call_peer(host, lambda peer: peer.get_model(base_round))
        assert submit_zeros(simulation, host, base_round)


def test_wiped_survivor_refuses_only_the_first_delta_for_a_model_from_the_stable_path():
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, _ = reuse_round_number(simulation, is_wiped=True)
        for _ in range(2):
            host.lose_power()
            host.start()
            simulation.run_for(10.0)
            with pytest.raises(InvalidUpdateError, match="abandoned"):
                submit_zeros(simulation, host, base_round)
            next_round = host.ledger.round + 1
            wait_for_rounds(simulation, [host], next_round)

        assert submit_zeros(simulation, host, next_round)


def test_base_record_hash_decides_whatever_the_peer_has_served():
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, abandoned_hash = reuse_round_number(simulation, is_wiped=True)
        simulation.call_peer(host, lambda peer: peer.get_model(base_round))

        for receiver in (host, simulation.hosts[2]):
            with pytest.raises(InvalidUpdateError, match="abandoned"):
                submit_with_hash(simulation, receiver, base_round, abandoned_hash)

        unserved_round = base_round - 1
        assert submit_with_hash(
            simulation, host, unserved_round, host.ledger.find_record_hash(unserved_round)
        )


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the request names only its base round")
def test_delta_without_a_hash_is_refused_after_another_program_has_downloaded_the_model():
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, _ = reuse_round_number(simulation, is_wiped=True)
        simulation.call_peer(host, lambda peer: peer.get_model(base_round))

        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_zeros(simulation, host, base_round)


@pytest.mark.parametrize(
    "has_hash",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="the store looks intact"
            ),
        ),
    ],
)
def test_survivor_restored_from_a_snapshot_refuses_a_delta_for_an_abandoned_round(has_hash):
    with open_simulation(*[1] * 7) as simulation:
        host, base_round, abandoned_hash = reuse_round_number(simulation, is_wiped=False, is_rolled_back=True)

        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_with_hash(simulation, host, base_round, abandoned_hash if has_hash else None)
