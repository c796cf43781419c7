"""The pins and leases of a hand-over last as long as its removal can commit, and no longer (promise P2)."""

import pytest

from hubfleet.consensus.voter import Voter
from hubfleet.ledger.roster import Settings
from tests.simulation.test_membership import run_fleet, run_rounds, submit_change
from tests.simulation.test_removal_checks import get_refusal


@pytest.mark.parametrize("seed", range(2))
def test_handed_over_rounds_stay_after_a_power_loss_during_the_vote_on_the_removal(monkeypatch, seed):
    settings = Settings(round_period=20.0, collect_timeout=15.0)
    with run_fleet(*[1] * 11, settings=settings, seed=seed) as simulation:
        run_rounds(simulation, 8)
        leaving = simulation.list_round_holders(2)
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
        assert len(set(simulation.list_round_holders(2)).intersection(staying)) >= 3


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

        assert len({host.site for host in simulation.list_round_holders(round_number)}) == 2
