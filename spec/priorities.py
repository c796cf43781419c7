"""Rule S1: which signed changes can still commit. README.md lists the properties and the abstractions.

The search calls hubfleet.ledger.change itself, and compares it with the rule as the manual states it.
"""

import enum
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from hubfleet.ledger import change
from hubfleet.ledger.change import CommittedChange, SignedChange
from hubfleet.ledger.roster import ALL_SITES, Roster

SIGNING_KEY = b"signing key"


class Kind(enum.IntEnum):
    """In the order of their priorities."""

    KEY_PIN = 0
    ADMIN_PIN = 1
    REMOVAL = 2


class Candidate(NamedTuple):
    """A signed change, and what has committed since its signing."""

    kind: Kind
    signed: SignedChange
    later_kinds: frozenset[Kind] = frozenset()
    plain_round_count: int = 0
    """The rounds without a change."""
    is_committed: bool = False


class State(NamedTuple):
    roster: Roster
    round: int
    log: tuple[CommittedChange, ...]
    candidates: tuple[Candidate, ...]


def _sign_candidates(roster: Roster, round_number: int) -> Iterator[Candidate]:
    fields = {
        Kind.KEY_PIN: {"pins": {ALL_SITES: round_number}, "signer": SIGNING_KEY},
        Kind.ADMIN_PIN: {"pins": {ALL_SITES: round_number}},
        Kind.REMOVAL: {"removed": (roster.members[-1].id,)},
    }
    for kind in Kind:
        yield Candidate(kind, change.sign_change(roster, round_number, lambda *_: b"", **fields[kind]))


def _check_candidate(state: State, candidate: Candidate, witnesses: Counter[str]) -> Roster | None:
    """Return the roster after candidate, or None if it cannot commit in the next round."""
    roster, decoded = state.roster, candidate.signed.decode()
    try:
        result = change.apply_new_change(roster, CommittedChange(state.round + 1, candidate.signed))
    except ValueError:
        result = None
    is_outranked = any(kind >= candidate.kind for kind in candidate.later_kinds)
    is_expired = candidate.plain_round_count >= change.count_valid_rounds(roster.settings)
    if result:
        assert not candidate.is_committed, "COMMITS_ONCE"
        assert Kind.REMOVAL not in candidate.later_kinds, "SIGNED_ELECTORATE"
        assert not is_outranked, "NO_OLDER_CHANGE_WINS"
        assert not is_expired, "CHANGE_EXPIRES"
        witnesses[f"{candidate.kind.name} outlasts a change"] += bool(candidate.later_kinds)
    else:
        assert is_outranked or is_expired, "NO_BLOCKING"
        witnesses["expiry"] += not is_outranked
    is_decided = decoded.is_superseded(roster) or state.round >= decoded.get_last_round(roster.version)
    assert is_decided == (result is None), "OUTCOME_IS_FINAL"
    return result


def search_states(first_roster: Roster, step_count: int) -> tuple[int, Counter[str]]:
    """Return the state count and the witnesses. Raises AssertionError with the name of a violated property.

    A step is the commit of any change that was signed in any earlier state, or all but one of its valid rounds.
    """
    plain_count = change.count_valid_rounds(first_roster.settings) - 1
    stack, state_count, witnesses = [(State(first_roster, 0, (), ()), step_count)], 0, Counter[str]()
    while stack:
        state, remaining_count = stack.pop()
        state_count += 1
        assert change.apply_changes(first_roster, state.log) == state.roster, "REPLAY_AGREES"
        candidates = (*state.candidates, *_sign_candidates(state.roster, state.round))
        results = [_check_candidate(state, candidate, witnesses) for candidate in candidates]
        if not remaining_count:
            continue
        aged = tuple(
            item._replace(plain_round_count=item.plain_round_count + plain_count) for item in candidates
        )
        successors = [state._replace(round=state.round + plain_count, candidates=aged)]
        for winner, roster in zip(candidates, results, strict=True):
            if roster:
                overtaken = tuple(
                    item._replace(
                        later_kinds=item.later_kinds | {winner.kind},
                        is_committed=item.is_committed or item is winner,
                    )
                    for item in candidates
                )
                log = (*state.log, CommittedChange(state.round + 1, winner.signed))
                successors.append(State(roster, state.round + 1, log, overtaken))
        stack += [(successor, remaining_count - 1) for successor in successors]
    return state_count, witnesses
