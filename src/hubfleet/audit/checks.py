"""Pure checks of what peers report. They restate the public rules, and share no logic with the protocol."""

import math
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Literal, TypeAlias

import msgspec

from hubfleet.peer.views import RoundView

MIN_COPY_COUNT = 3

Promise: TypeAlias = Literal["P1", "P2", "P3", "P4", "P5"]


class Violation(msgspec.Struct, frozen=True):
    promise: Promise
    check: str
    message: str


class RoundClaim(msgspec.Struct, frozen=True):
    """What one peer reported for one round. A status has no record_hash."""

    peer: str
    round: int
    model_hash: str
    record_hash: str | None = None


def compute_quorum_size(peer_count: int) -> int:
    return max(MIN_COPY_COUNT, peer_count // 2 + 1)


def compute_expected_weight(sample_count: int, base_round: int, round_number: int) -> float:
    staleness = round_number - 1 - base_round
    return sample_count / math.sqrt(1 + staleness)


def check_agreement(claims: Iterable[RoundClaim]) -> Iterator[Violation]:
    """Any two peers that report a round report the same hashes."""
    reporters: dict[tuple[int, str], dict[str, str]] = {}
    for claim in claims:
        for field, value in (("model_hash", claim.model_hash), ("record_hash", claim.record_hash)):
            if value is not None:
                reporters.setdefault((claim.round, field), {}).setdefault(value, claim.peer)
    for (round_number, field), peer_by_value in reporters.items():
        if len(peer_by_value) > 1:
            details = ", ".join(f"{value} on {peer}" for value, peer in peer_by_value.items())
            yield Violation("P1", "agreement", f"round {round_number} has {field} {details}")


def check_chain(rounds: Iterable[RoundView]) -> Iterator[Violation]:
    """Each record names its parent, and a round without updates keeps the parent's model.

    A recovery goes back to an older model if no survivor holds the parent's.
    """
    by_number = {view.round: view for view in rounds}
    for view in by_number.values():
        parent = by_number.get(view.round - 1)
        if parent is None:
            continue
        if view.parent_hash != parent.record_hash:
            message = f"round {view.round} has parent_hash {view.parent_hash}, expected {parent.record_hash}"
            yield Violation("P1", "chain", message)
        if not view.updates and not view.is_recovered and view.model_hash != parent.model_hash:
            yield Violation("P3", "empty_round", f"round {view.round} has no update but changes the model")


def check_voters(view: RoundView, members: Collection[str]) -> Iterator[Violation]:
    """A quorum of distinct, enrolled peers voted. Round 0 is provisioned, and a recovery takes no votes.

    members has the names that may vote. Without view.peer_count, the quorum is a majority of them.
    """
    voter_count = len(set(view.voters).intersection(members))
    quorum_size = compute_quorum_size(view.peer_count or len(members))
    if view.round > 0 and not view.is_recovered and voter_count < quorum_size:
        message = f"round {view.round} has {voter_count} enrolled voters, expected at least {quorum_size}"
        yield Violation("P1", "quorum", message)


def check_listed_weights(view: RoundView, max_staleness: int) -> Iterator[Violation]:
    """Each included update is inside the staleness window, and has the weight of the published formula.

    max_staleness applies unless view states its own.
    """
    max_staleness = max_staleness if view.max_staleness is None else view.max_staleness
    for update in view.updates:
        subject = f"update {update.update_id} in round {view.round}"
        staleness = view.round - 1 - update.base_round
        if not 0 <= staleness <= max_staleness:
            message = f"{subject} has staleness {staleness}, expected 0 to {max_staleness}"
            yield Violation("P3", "staleness", message)
            continue
        if not (0 <= update.clip_factor <= 1 <= update.capped_sample_count <= update.sample_count):
            message = f"{subject} has clip_factor {update.clip_factor} and capped_sample_count"
            yield Violation(
                "P3", "weight", f"{message} {update.capped_sample_count} of {update.sample_count}"
            )
        expected = update.clip_factor * compute_expected_weight(
            update.capped_sample_count, update.base_round, view.round
        )
        if not math.isclose(update.weight, expected, rel_tol=1e-6):
            yield Violation("P3", "weight", f"{subject} has weight {update.weight}, expected {expected}")


def check_settled_once(rounds: Iterable[RoundView]) -> Iterator[Violation]:
    """No (peer, base round) key is included twice, and no update id is settled twice."""
    first_rounds: dict[str, int] = {}
    for view in rounds:
        subjects = [f"key ({update.peer}, {update.base_round})" for update in view.updates]
        subjects += [f"update {update.update_id}" for update in view.updates]
        subjects += [f"update {rejection.update_id}" for rejection in view.rejected]
        for subject in subjects:
            if subject in first_rounds:
                message = f"{subject} is settled in round {first_rounds[subject]} and in round {view.round}"
                yield Violation("P3", "settled_once", message)
            first_rounds.setdefault(subject, view.round)


def check_ledger(
    rounds: Collection[RoundView],
    members: Collection[str] | Callable[[int], Collection[str]],
    max_staleness: int,
) -> Iterator[Violation]:
    """Run every check that needs only the records. A function as members returns the electorate of a round."""
    yield from check_chain(rounds)
    yield from check_settled_once(rounds)
    for view in rounds:
        yield from check_voters(view, members(view.round) if callable(members) else members)
        yield from check_listed_weights(view, max_staleness)


def check_holders(round_number: int, holders: Collection[str]) -> Iterator[Violation]:
    if len(set(holders)) < MIN_COPY_COUNT:
        message = f"round {round_number} has holders {sorted(holders)}, expected at least {MIN_COPY_COUNT}"
        yield Violation("P2", "holders", message)
