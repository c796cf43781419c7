"""Pure checks of what peers report. They restate the public rules, and share no logic with the protocol."""

import math
import re
from array import array
from collections.abc import Collection, Iterable, Iterator
from typing import Literal, TypeAlias

import msgspec

from hubfleet.peer.views import RoundView

MIN_COPY_COUNT = 3
_UPDATE_ID_PATTERN = re.compile(r"(\d+)-(\d+)-[0-9a-f]+")  # The peer id, the base round and a digest.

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


def check_chain(parent: RoundView, view: RoundView) -> Iterator[Violation]:
    """Each record names its parent, and a round without updates keeps the parent's model.

    A recovery goes back to an older model if no survivor holds the parent's.
    """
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


class LedgerChecker:
    """Runs every check that needs only the records, on one round after another in ascending order.

    It keeps one record, and 8 bytes for each peer and base round of the staleness window.
    """

    def __init__(self, max_staleness: int) -> None:
        """max_staleness applies unless a view states its own."""
        self._max_staleness = max_staleness
        self._parent: RoundView | None = None
        self._oldest_base_round = 0
        self._columns: dict[tuple[str, str], int] = {}
        self._settling_rounds: dict[int | None, array[int]] = {}
        """By base round and column, 1 + the round that settled the key. An id of another format has no base round."""

    def check_round(self, view: RoundView, members: Collection[str]) -> list[Violation]:
        parent, self._parent = self._parent, view
        return [
            *(check_chain(parent, view) if parent and parent.round == view.round - 1 else ()),
            *self._check_settled_once(view),
            *check_voters(view, members),
            *check_listed_weights(view, self._max_staleness),
        ]

    def _check_settled_once(self, view: RoundView) -> Iterator[Violation]:
        """No (peer, base round) key is included twice, no update id is settled twice, and none after its expiry."""
        max_staleness = self._max_staleness if view.max_staleness is None else view.max_staleness
        window_start = view.round - 1 - max_staleness
        self._oldest_base_round = max(self._oldest_base_round, window_start)
        self._settling_rounds = {
            base_round: row
            for base_round, row in self._settling_rounds.items()
            if base_round is None or base_round >= self._oldest_base_round
        }
        for update in view.updates:
            if update.base_round >= window_start:  # Otherwise check_listed_weights reports it.
                subject = f"key ({update.peer}, {update.base_round})"
                yield from self._settle_key(("name", update.peer), update.base_round, view.round, subject)
                yield from self._settle_id(update.update_id, view.round)
        for rejection in view.rejected:
            yield from self._settle_id(rejection.update_id, view.round)

    def _settle_id(self, update_id: str, round_number: int) -> Iterator[Violation]:
        match = _UPDATE_ID_PATTERN.fullmatch(update_id)
        owner, base_round = (match[1], int(match[2])) if match else (update_id, None)
        return self._settle_key(("id", owner), base_round, round_number, f"update {update_id}")

    def _settle_key(
        self, owner: tuple[str, str], base_round: int | None, round_number: int, subject: str
    ) -> Iterator[Violation]:
        if base_round is not None and base_round < self._oldest_base_round:
            yield Violation(
                "P3", "staleness", f"{subject} is settled in round {round_number}, after its expiry"
            )
            return
        column = self._columns.setdefault(owner, len(self._columns))
        if (row := self._settling_rounds.get(base_round)) is None:
            row = self._settling_rounds[base_round] = array("I")
        if column >= len(row):
            row.extend([0] * (len(self._columns) - len(row)))
        if row[column]:
            message = f"{subject} is settled in round {row[column] - 1} and in round {round_number}"
            yield Violation("P3", "settled_once", message)
        else:
            row[column] = round_number + 1


def check_ledger(
    rounds: Iterable[RoundView], members: Collection[str], max_staleness: int
) -> Iterator[Violation]:
    """Run a LedgerChecker on rounds, which may be in any order."""
    checker = LedgerChecker(max_staleness)
    for view in sorted(rounds, key=lambda view: view.round):
        yield from checker.check_round(view, members)


def check_holders(round_number: int, holders: Collection[str]) -> Iterator[Violation]:
    if len(set(holders)) < MIN_COPY_COUNT:
        message = f"round {round_number} has holders {sorted(holders)}, expected at least {MIN_COPY_COUNT}"
        yield Violation("P2", "holders", message)
