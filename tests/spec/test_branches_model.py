"""Searches spec/branches.py. `pytest -rP` prints the state count of each search."""

import itertools

import pytest

from hubfleet.ledger import fork
from hubfleet.ledger.roster import FormerMember, Roster, VersionParameters
from spec.branches import FORK_ROUND, Peer, search_states
from tests.unit.core.builders import create_roster

FIRST, SECOND, THIRD = b"first", b"second", b"third"


def create_peers(record_hash, peer_ids, id_count, removed_ids=()):
    """Return the running peers of one branch. Its roster has the ids below id_count, except removed_ids."""
    initial = create_roster(id_count)
    roster = Roster(
        tuple(member for member in initial.members if member.id not in removed_ids),
        initial.settings,
        former_members=tuple(FormerMember(initial.by_id[peer_id], FORK_ROUND) for peer_id in removed_ids),
        versions=(VersionParameters(0, id_count, 0),),
    )
    return [Peer(peer_id, record_hash, roster) for peer_id in peer_ids]


# The peers, the branches that vote in some state, and the branches that end up stopped.
CONFIGURATIONS = {
    "majority": (create_peers(FIRST, (0, 1, 2), 5) + create_peers(SECOND, (3, 4), 5), {FIRST}, {SECOND}),
    "no_majority": (
        create_peers(FIRST, (0, 1), 5) + create_peers(SECOND, (2, 3), 5) + create_peers(None, (4,), 5),
        set(),
        {FIRST, SECOND},
    ),
    "three_branches": (
        create_peers(FIRST, (0, 1, 2), 5) + create_peers(SECOND, (3,), 5) + create_peers(THIRD, (4,), 5),
        {FIRST},
        {SECOND, THIRD},
    ),
    "clone_on_both_branches": (
        create_peers(FIRST, (0, 1, 2), 5) + create_peers(SECOND, (2, 3, 4), 5),
        {FIRST, SECOND},
        {FIRST, SECOND},
    ),
    "second_founding": (
        create_peers(FIRST, range(3), 3) + create_peers(SECOND, range(3, 7), 7),
        {FIRST, SECOND},
        {FIRST, SECOND},
    ),
    "second_founding_of_half": (
        create_peers(FIRST, range(3), 3) + create_peers(SECOND, range(3, 6), 6),
        {FIRST},
        {SECOND},
    ),
    "minority_has_enrolled": (
        create_peers(FIRST, (0, 1, 2), 5) + create_peers(SECOND, (3, 4, 5), 6),
        {FIRST},
        {SECOND},
    ),
    "absent_peer": (
        create_peers(FIRST, (0, 1, 2), 5) + create_peers(SECOND, (3, 4, 5), 7),
        {FIRST},
        {SECOND},
    ),
    "majority_has_enrolled": (
        create_peers(FIRST, (0,), 4) + create_peers(FIRST, (1, 4, 5), 6) + create_peers(SECOND, (2, 3), 4),
        {FIRST},
        {SECOND},
    ),
    "removal": (
        create_peers(FIRST, (0, 1, 2), 5, removed_ids=(4,)) + create_peers(SECOND, (3, 4), 5),
        {FIRST},
        {SECOND},
    ),
    "two_quorums": (
        create_peers(FIRST, (0, 1, 2), 4) + create_peers(SECOND, (3, 4, 5), 6, removed_ids=(0,)),
        {FIRST, SECOND},
        {FIRST, SECOND},
    ),
}


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_properties_hold_in_every_state(configuration):
    peers, expected_voting, expected_stopped = CONFIGURATIONS[configuration]

    result = search_states(peers)

    print(result.state_count)
    assert not result.violated_properties
    assert (result.voting_branches, result.stopped_branches) == (expected_voting, expected_stopped)


def count_unforked_fleets_with_a_report():
    """Peers 3 to 6 are enrolled after FORK_ROUND. Each founder is behind it, at it, or after the enrolment."""
    report_count = 0
    for ledgers in itertools.combinations_with_replacement([(None, 3), (FIRST, 3), (FIRST, 7)], 3):
        peers = create_peers(FIRST, range(3, 7), 7)
        for peer_id, (record_hash, id_count) in enumerate(ledgers):
            peers += create_peers(record_hash, (peer_id,), id_count)
        result = search_states(peers)
        report_count += bool(result.state_count > len(peers) or result.stopped_branches)
    return report_count


def test_unforked_fleet_is_never_stopped():
    assert count_unforked_fleets_with_a_report() == 0


def test_unforked_fleet_reports_a_fork_if_a_missing_record_counts_as_different(monkeypatch):
    monkeypatch.setattr(Peer, "is_conflicting", lambda peer, _, record_hash: peer.record_hash != record_hash)
    assert count_unforked_fleets_with_a_report() > 0


def test_two_branches_continue_if_the_other_quorum_is_ignored(monkeypatch):
    monkeypatch.setattr(fork, "list_outvoting_branches", lambda branches, ledger: [])
    assert search_states(CONFIGURATIONS["two_quorums"][0]).violated_properties == {"ONE_BRANCH_AFTER_GOSSIP"}


def test_outvoted_branch_resumes_if_a_message_replaces_the_state(monkeypatch):
    merge_message = Peer.merge_message
    monkeypatch.setattr(Peer, "merge_message", lambda peer, state, message: merge_message(peer, (), message))
    assert "STOP_IS_PERMANENT" in search_states(CONFIGURATIONS["majority"][0]).violated_properties


def test_minority_continues_if_any_peer_counts_as_a_quorum(monkeypatch):
    monkeypatch.setattr(
        fork, "may_vote", lambda branches, ledger: bool(fork.find_own_branch(branches, ledger))
    )
    assert "QUORUM_IS_RUNNING" in search_states(CONFIGURATIONS["absent_peer"][0]).violated_properties


def search_second_bootstrap_with_a_lagging_member():
    """Peer 3 has missed the enrolment of peers 5 and 6."""
    added = create_peers(SECOND, (3,), 5) + create_peers(SECOND, range(4, 7), 7)
    return search_states(create_peers(FIRST, range(3), 3) + added)


def test_properties_hold_with_a_lagging_member():
    assert not search_second_bootstrap_with_a_lagging_member().violated_properties
