"""Pure checks of what peers report. They restate the public rules, and share no logic with the protocol."""

import math
import re
from array import array
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import Literal, TypeAlias

import msgspec

from hubfleet.views import RoundView

MIN_COPY_COUNT = 3
_PAGE_BIT_COUNT = 4096
_UPDATE_ID_PATTERN = re.compile(r"(\d+)-(\d+)-[0-9a-f]+")  # The peer id, the base round and a digest.

Promise: TypeAlias = Literal["P1", "P2", "P3", "P4", "P5"]


class Violation(msgspec.Struct, frozen=True):
    promise: Promise
    check: str
    message: str


class RoundClaim(msgspec.Struct, frozen=True):
    """What one peer reported for one round. A status has no record_hash, and a ledger no model_hash."""

    peer: str
    round: int
    model_hash: str | None
    record_hash: str | None = None


def compute_quorum_size(peer_count: int) -> int:
    return max(MIN_COPY_COUNT, peer_count // 2 + 1)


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

    A recovery goes back to an older model if no survivor holds the parent's, and `model set` chooses any.
    """
    if view.parent_hash != parent.record_hash:
        message = f"round {view.round} has parent_hash {view.parent_hash}, expected {parent.record_hash}"
        yield Violation("P1", "chain", message)
    if not (view.updates or view.is_recovered or view.is_replaced) and view.model_hash != parent.model_hash:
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


def check_listed_weights(view: RoundView) -> Iterator[Violation]:
    """Each included update has an earlier base round, and the weight of the published formula."""
    for update in view.updates:
        subject = f"update {update.update_id} in round {view.round}"
        if not 0 <= update.base_round < view.round:
            message = f"{subject} has base_round {update.base_round}, expected 0 to {view.round - 1}"
            yield Violation("P3", "staleness", message)
            continue
        if (staleness := view.round - 1 - update.base_round - update.unchanged_round_count) < 0:
            yield Violation("P3", "staleness", f"{subject} has the staleness {staleness}")
            continue
        if not (0 <= update.clip_factor <= 1 <= update.capped_sample_count <= update.sample_count):
            message = f"{subject} has clip_factor {update.clip_factor} and capped_sample_count"
            yield Violation(
                "P3", "weight", f"{message} {update.capped_sample_count} of {update.sample_count}"
            )
        expected = update.clip_factor * update.capped_sample_count / math.sqrt(1 + staleness)
        if not math.isclose(update.weight, expected, rel_tol=1e-6):
            yield Violation("P3", "weight", f"{subject} has weight {update.weight}, expected {expected}")


class LedgerChecker:
    """Runs every check that needs only the records, on one round after another in ascending order.

    An update of any age can be included, so it keeps 8 bytes per round, and 2 bits for each peer and base round.
    """

    def __init__(self) -> None:
        self._parent: RoundView | None = None
        self._changed_rounds = array("q")
        """Those with an update or another model than their parent's, in ascending order."""
        self._settled_rounds: defaultdict[tuple[str, str], defaultdict[int, int]] = defaultdict(
            lambda: defaultdict(int)
        )
        """For each owner, by name and by id, the bitmap of its settled base rounds in pages of _PAGE_BIT_COUNT."""

    def check_round(self, view: RoundView, members: Collection[str]) -> list[Violation]:
        parent = self._parent if self._parent and self._parent.round == view.round - 1 else None
        violations = [
            *(check_chain(parent, view) if parent else ()),
            *self._check_settled_once(view),
            *check_voters(view, members),
            *check_listed_weights(view),
            *self._check_unchanged_rounds(view),
        ]
        if view.updates or (parent and parent.model_hash != view.model_hash):
            self._changed_rounds.append(view.round)
        self._parent = view
        return violations

    def _check_unchanged_rounds(self, view: RoundView) -> Iterator[Violation]:
        """Every round that changed the model counts as staleness. Before store version 8, the others did too."""
        for update in view.updates:
            changed_count = len(self._changed_rounds) - bisect_right(self._changed_rounds, update.base_round)
            max_count = max(0, view.round - 1 - update.base_round - changed_count)
            if not 0 <= update.unchanged_round_count <= max_count:
                message = (
                    f"update {update.update_id} in round {view.round} has unchanged_round_count "
                    f"{update.unchanged_round_count}, expected 0 to {max_count}"
                )
                yield Violation("P3", "staleness", message)

    def _check_settled_once(self, view: RoundView) -> Iterator[Violation]:
        """No (peer, base round) key is included twice, and no update id is settled twice."""
        for update in view.updates:
            subject = f"key ({update.peer}, {update.base_round})"
            yield from self._settle_key(("name", update.peer), update.base_round, view.round, subject)
            yield from self._settle_id(update.update_id, view.round)
        for rejection in view.rejected:
            yield from self._settle_id(rejection.update_id, view.round)

    def _settle_id(self, update_id: str, round_number: int) -> Iterator[Violation]:
        match = _UPDATE_ID_PATTERN.fullmatch(update_id)
        owner, base_round = (match[1], int(match[2])) if match else (update_id, 0)
        return self._settle_key(("id", owner), base_round, round_number, f"update {update_id}")

    def _settle_key(
        self, owner: tuple[str, str], base_round: int, round_number: int, subject: str
    ) -> Iterator[Violation]:
        pages, (page_index, bit_index) = self._settled_rounds[owner], divmod(base_round, _PAGE_BIT_COUNT)
        if pages[page_index] >> bit_index & 1:
            yield Violation("P3", "settled_once", f"{subject} is settled again in round {round_number}")
        pages[page_index] |= 1 << bit_index


def check_holders(round_number: int, holders: Collection[str]) -> Iterator[Violation]:
    if len(set(holders)) < MIN_COPY_COUNT:
        message = f"round {round_number} has holders {sorted(holders)}, expected at least {MIN_COPY_COUNT}"
        yield Violation("P2", "holders", message)
