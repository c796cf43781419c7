"""A peer returns from a round of store version 1 or 2, which is in no list of hashes and has lost its record."""

import pytest

from hubfleet.store.files import UNPROVEN_DIRECTORY
from simulator import store
from tests.simulation.test_branch_isolation import remove_records
from tests.simulation.test_forks import (
    commit_change,
    create_fork,
    end_old_release,  # noqa: F401
    open_simulation,
    recover_fleet,
    run_rounds,
    start_hosts,
    stop_hosts,
)


def prune_rounds(simulation, hosts, round_count):
    run_rounds(simulation, hosts, 2)
    commit_change(simulation, hosts[0], pruned_round_count=round_count)
    run_rounds(simulation, hosts, 2)


def read_files(host, *directories):
    files = host.disk.files.copy_files()
    paths = {path: path.rpartition("/") for path in files if not path.endswith(".tmp")}
    return {name: files[path] for path, (directory, _, name) in paths.items() if directory in directories}


@pytest.mark.parametrize("running_count", [4, 2], ids=["spare voter", "needed for the quorum"])
def test_peer_without_a_fork_catches_up_from_a_round_that_an_older_release_has_pruned(
    end_old_release,  # noqa: F811
    running_count,
):
    with open_simulation(*[1] * 5) as simulation:
        returning, *others = simulation.hosts
        run_rounds(simulation, simulation.hosts, 2)
        returning.kill()
        stored_round = returning.ledger.round
        run_rounds(simulation, others, 8)
        end_old_release()
        prune_rounds(simulation, others, stored_round + 4)
        stop_hosts(others)
        remove_records(others, range(stored_round + 4))
        latest_round, running = others[0].ledger.round, [returning, *others[:running_count]]

        start_hosts(running)
        simulation.run_for(60.0)

        assert returning.reported_round >= latest_round
        assert returning.get_status().is_voter
        assert not returning.get_status().is_ancestry_unproven
        run_rounds(simulation, running, 2)


@pytest.mark.parametrize("power_loss_delay", [None, 0.02, 0.1, 0.5])
def test_rounds_of_another_branch_are_kept_when_a_prune_has_removed_the_proof(
    end_old_release,  # noqa: F811
    power_loss_delay,
):
    with open_simulation(2, 1, 2) as simulation:
        (returning, _), majority = create_fork(simulation, (0, 10))
        stored_round, files = returning.ledger.round, read_files(returning, "rounds", "archive")
        end_old_release()
        prune_rounds(simulation, majority, stored_round + 4)

        returning.start()
        if power_loss_delay:
            simulation.run_for(power_loss_delay)
            returning.lose_power()
            returning.start()
        simulation.run_for(60.0)
        run_rounds(simulation, [returning, *majority], 2)

        assert any(name.startswith(f"{stored_round:010}-") for name in files)
        assert read_files(returning, UNPROVEN_DIRECTORY) == files
        assert not files.keys() & read_files(returning, "rounds", "archive").keys()
        assert not any(host.get_status().fork for host in (returning, *majority))


def test_prune_deletes_the_records_of_an_older_release(end_old_release):  # noqa: F811
    with open_simulation(*[1] * 5) as simulation:
        run_rounds(simulation, simulation.hosts, 6)
        end_old_release()
        prune_rounds(simulation, simulation.hosts, 4)

        assert not any(store.has_durable_record(host.disk.files, 2) for host in simulation.hosts)
        assert not any(read_files(host, UNPROVEN_DIRECTORY) for host in simulation.hosts)


def test_recovery_keeps_the_pruned_rounds_of_a_survivor_of_another_branch(end_old_release):  # noqa: F811
    with open_simulation(2, 1, 2) as simulation:
        (stale, _), majority = create_fork(simulation, (0, 10))
        stored_round, files = stale.ledger.round, read_files(stale, "rounds", "archive")
        end_old_release()
        prune_rounds(simulation, majority, stored_round + 4)
        stop_hosts(majority[1:])
        majority[1].flip_bit("state")
        start_hosts([stale, majority[1]])
        context = stale.peer.components.context
        may_adopt = context.may_adopt
        context.may_adopt = lambda ledger: may_adopt(ledger) and ledger.roster.version != 1
        simulation.run_for(30.0)
        assert stale.ledger.round == stored_round

        draft, _ = recover_fleet(simulation, majority[0])

        assert draft.recovery_status.plan.missing_rounds == []
        run_rounds(simulation, [stale, *majority[:2]], 2)
        assert read_files(stale, UNPROVEN_DIRECTORY) == files


def test_majority_commits_although_the_origin_of_its_quorum_read_cannot_catch_up(
    end_old_release,  # noqa: F811
    monkeypatch,
):
    with open_simulation(2, 1, 2) as simulation:
        (returning, _), majority = create_fork(simulation, (0, 10))
        stored_round = returning.ledger.round
        end_old_release()
        run_rounds(simulation, majority, 2)
        stop_hosts(majority)
        remove_records(majority, range(stored_round + 2))
        returning.start()
        simulation.run_until(lambda: returning.is_running, 10, "the start")
        rng = returning.peer.components.context.rng
        draw_bits = rng.getrandbits  # The read with the highest id preempts the others.
        monkeypatch.setattr(
            rng, "getrandbits", lambda n: 2**63 - 1 - draw_bits(20) if n == 63 else draw_bits(n)
        )
        for host in majority:
            simulation.run_for(5.0)
            host.start()

        run_rounds(simulation, majority, 2)

        assert returning.ledger.round == stored_round


def test_peer_waits_while_its_round_is_retained_and_no_record_proves_it(end_old_release):  # noqa: F811
    """Its files may be the last copies of retained rounds. A prune releases it."""
    with open_simulation(2, 1, 2) as simulation:
        (returning, _), majority = create_fork(simulation, (0, 10))
        stored_round = returning.ledger.round
        end_old_release()
        run_rounds(simulation, majority, 2)
        stop_hosts(majority)
        remove_records(majority, range(stored_round + 2))
        start_hosts([returning, *majority])
        simulation.run_for(60.0)
        assert returning.ledger.round == stored_round
        assert returning.get_status().is_ancestry_unproven

        prune_rounds(simulation, majority, stored_round + 4)

        run_rounds(simulation, [returning, *majority], 2)
        assert not returning.get_status().is_ancestry_unproven
