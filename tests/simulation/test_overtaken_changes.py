"""A pin commits shortly before another change."""

import errno

import pytest

from hubfleet.ledger.roster import ALL_SITES
from hubfleet.membership.changes import UPLOAD_STEP
from simulator.faults.replacements import create_model
from tests.simulation.test_maintenance import SETTINGS
from tests.simulation.test_membership import commit_change, run_fleet
from tests.simulation.test_model_memory import EXTRA_COUNT, limit_memory
from tests.simulation.test_stale_confirmations import delay_commits


def sign_during_pin(simulation, via, **fields):
    """Return a change of the roster before a pin of round 1, once that pin is proposed."""
    operator, follower = simulation.operator, via.peer.components.follower
    simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
    signed, version = operator.sign_change(via, **fields), via.ledger.roster.version
    operator.submit(via, operator.sign_change(via, pins={ALL_SITES: 1}))
    proposed = []

    def submit_once():
        if follower.heartbeat and follower.heartbeat.proposal and not proposed:
            assert via.ledger.roster.version == version
            proposed.append(operator.submit(via, signed))

    follower.heartbeat_received.subscribe(submit_once)
    simulation.run_until(lambda: proposed, 60, "the proposal of the pin")
    return proposed[0]


def test_peer_that_learns_of_a_pin_and_its_end_at_once_drops_the_refused_prune():
    with run_fleet(3, 3, settings=SETTINGS, is_audited=False) as simulation:
        simulation.wait_for_round(6, simulation.hosts)
        replicas = simulation.list_round_replicas(1)
        via, lagging = simulation.hosts[0], replicas[-1]
        request = sign_during_pin(simulation, via, pruned_round_count=4)
        resume_commits = delay_commits(lagging)
        simulation.run_until(lambda: request.error, 10, "the refusal of the prune")
        assert lagging.ledger.roster.version == 0
        round_number = commit_change(simulation, via, pins={ALL_SITES: None})
        resume_commits()
        simulation.wait_for_round(round_number, simulation.hosts)

        lagging.fail_syncs(errno.ENOSPC)
        simulation.run_for(30.0)

        assert simulation.list_round_replicas(1) == replicas


@pytest.mark.parametrize("is_leaving", [False, True])
def test_removal_after_a_pin_reports_its_own_roster_version(is_leaving):
    with run_fleet(3, 3, is_audited=False) as simulation:
        leaving = simulation.hosts[-1]
        via = leaving if is_leaving else simulation.hosts[0]
        request = sign_during_pin(simulation, via, removed=[leaving])
        simulation.run_until(lambda: leaving.ledger.roster.version, 120, "the pin")
        delay_commits(leaving)
        simulation.run_until(lambda: request.round, 120, "the removal")

        view = simulation.call_peer(via, lambda peer: peer.changes.submit(request.signed, 1.0))

        assert view.roster_version == len(simulation.membership.versions) - 1 == 2


def test_member_that_lacks_the_latest_pin_states_its_memory_for_a_larger_model():
    with run_fleet(3, 3, is_audited=False) as simulation:
        via, lagging = simulation.hosts[0], simulation.hosts[-1]
        limit_memory([lagging], 5)
        delay_commits(lagging)
        simulation.wait_for_round(commit_change(simulation, via, pins={ALL_SITES: 1}), [via])

        request = simulation.operator.set_model(via, create_model(simulation, 0.5, EXTRA_COUNT))

        simulation.run_until(lambda: request.error or request.waiting_for == UPLOAD_STEP, 30, "the admission")
        assert lagging.ledger.roster.version == 0
        assert f"lack the memory for the model: {lagging.name}" in str(request.error)
