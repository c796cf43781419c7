"""The pins and leases of a hand-over last as long as its removal can commit, and no longer (promise P2)."""

import pytest

from hubfleet.archive.drain import ListRounds
from hubfleet.archive.space import WORKING_ROUND_COUNT
from hubfleet.consensus.voter import Voter
from hubfleet.ledger.roster import Settings
from tests.simulation.test_membership import run_fleet, run_rounds, submit_change
from tests.simulation.test_removal_checks import get_refusal
from tests.simulation.test_working_space import set_free_rounds


@pytest.mark.parametrize("seed", range(2))
def test_handed_over_rounds_stay_after_a_power_loss_during_the_vote_on_the_removal(monkeypatch, seed):
    settings = Settings(round_period=20.0, collect_timeout=15.0)
    with run_fleet(*[1] * 11, settings=settings, seed=seed) as simulation:
        run_rounds(simulation, 8)
        leaving = simulation.list_round_replicas(2)
        staying = simulation.list_other_hosts(leaving)
        via, may_vote = staying[0], Voter._may_vote
        voter_ids = {host.id for host in staying[: simulation.quorum_size - 1]}

        def may_vote_in_minority(voter, heartbeat, proposal):
            is_delayed = proposal.body.change and voter._context.peer_id not in voter_ids
            return not is_delayed and may_vote(voter, heartbeat, proposal)

        monkeypatch.setattr(Voter, "_may_vote", may_vote_in_minority)
        submit_change(simulation, via, removed=leaving)
        state = via.peer.components.state
        simulation.run_until(
            lambda: (record := state.acceptor.decode_voted_record()) and record.body.change, 120, "the vote"
        )
        simulation.run_for(1.0)
        for host in simulation.hosts:
            host.lose_power()
        for host in simulation.hosts:
            host.start()
        simulation.run_for(60.0)

        monkeypatch.undo()

        simulation.run_until(lambda: via.ledger.roster.version, 120, "the removal")
        assert len(set(simulation.list_round_replicas(2)).intersection(staying)) >= 3


@pytest.mark.parametrize("is_refused", [True, False], ids=["refused", "interrupted"])
def test_rounds_span_both_sites_after_a_removal_of_one_has_failed(is_refused):
    with run_fleet(5, 10, settings=Settings(round_period=8.0), is_audited=False) as simulation:
        via, leaving = simulation.hosts[0], simulation.hosts[5:]
        for host in leaving[-2:]:
            host.lose_power()
        run_rounds(simulation, 2)
        if is_refused:
            assert "Nothing has changed" in get_refusal(simulation, via, removed=leaving)
        else:
            roster = via.ledger.build_roster(simulation.operator.sign_change(via, removed=leaving))
            simulation.call_peer(via, lambda peer: peer.components.archive.start_drain().advance(roster))
            simulation.run_for(30.0)
        round_number = simulation.history.latest_round + 1

        run_rounds(simulation, 4)

        assert len({host.site for host in simulation.list_round_replicas(round_number)}) == 2


def fill_archive(simulation):
    run_rounds(simulation, 30)
    set_free_rounds(simulation.hosts, WORKING_ROUND_COUNT - 2)
    simulation.run_for(60.0)


def count_archived_rounds(hosts):
    return sum(len(host.peer.components.store.archived_rounds) for host in hosts)


def test_peers_that_restart_while_the_archive_is_full_release_copies_after_one_round():
    with run_fleet(3, 2, 2) as simulation:
        fill_archive(simulation)
        enlarged = [simulation.hosts[index] for index in (0, 3, 5)]
        full = simulation.list_other_hosts(enlarged)
        stalled_round, copy_count = simulation.history.latest_round, count_archived_rounds(full)
        for host in full:
            host.kill()
            host.start()
        simulation.run_for(120.0)
        assert simulation.history.latest_round == stalled_round

        set_free_rounds(enlarged, 10**6)
        simulation.run_for(180.0)

        assert count_archived_rounds(full) < copy_count - 10
        assert simulation.history.latest_round == stalled_round + 1
        set_free_rounds(full, 10**6)


def test_interrupted_removal_does_not_keep_the_archive_full():
    with run_fleet(3, 2, 2) as simulation:
        fill_archive(simulation)
        enlarged = [simulation.hosts[index] for index in (0, 3, 5)]
        full = simulation.list_other_hosts(enlarged)
        copy_count, history = count_archived_rounds(full), full[0].peer.components.history
        request = ListRounds(0, history.get_branch(0), is_leaving=True)
        for host in enlarged:
            simulation.call_peer(full[0], lambda _, host=host: history.call(host.id, request, list[int]))

        set_free_rounds(enlarged, 10**6)
        simulation.run_for(180.0)

        assert count_archived_rounds(full) < copy_count - 10
        set_free_rounds(full, 10**6)


def test_pins_of_a_refused_removal_do_not_keep_the_archive_full():
    with run_fleet(3, 2, 2) as simulation:
        fill_archive(simulation)
        via, *leaving = enlarged = [simulation.hosts[index] for index in (0, 3, 5)]
        full = simulation.list_other_hosts(enlarged)
        for host in leaving:
            host.kill()
        assert "Nothing has changed" in get_refusal(simulation, via, removed=leaving)
        pins = [(host, number) for host in full for number in host.peer.components.archive._copies._pinned]
        for host in leaving:
            host.start()

        set_free_rounds(enlarged, 10**6)
        simulation.run_for(180.0)

        assert sum(not host.peer.components.store.is_archived(number) for host, number in pins) > 10
        set_free_rounds(full, 10**6)


@pytest.mark.parametrize("free_round_count", [2, 6])
def test_peers_that_restart_below_their_working_space_release_copies(free_round_count):
    with run_fleet(3, 2, 2) as simulation:
        fill_archive(simulation)
        enlarged = [simulation.hosts[index] for index in (0, 3, 5)]
        full = simulation.list_other_hosts(enlarged)
        copy_count = count_archived_rounds(full)
        set_free_rounds(full, free_round_count)
        for host in full:
            host.kill()
            host.start()
        simulation.run_for(120.0)

        set_free_rounds(enlarged, 10**6)
        simulation.run_for(180.0)

        assert count_archived_rounds(full) < copy_count - 10
        set_free_rounds(full, 10**6)
