"""Tells a fleet-wide change of scale from faulty peers that are most of one round's updates. No I/O.

The peers with a recently included value vote for the old scale, since a late site can be alone in its base round.
A zero says nothing about the scale, so its peer counts like one that has sent no update.
"""

import enum
import functools
import operator
from collections.abc import Sequence

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.scale import Sample, Scale

GENERATION_ROUND_COUNT = 8
"""A peer that stops contributing delays a change of scale by one to two generations."""


class ScaleChange(enum.Enum):
    CONFIRMED = enum.auto()
    REFUTED = enum.auto()
    UNDECIDED = enum.auto()


class ScaleVote:
    def __init__(self, ledger: Ledger, scale: Scale, samples: Sequence[Sample], exceeding: int) -> None:
        """samples are those of the open round, zeros included. exceeding is the bitmap of the peers at a new scale."""
        self._ledger = ledger
        self._samples = samples
        self._exceeding = exceeding
        generations = [decode_bitmap(data) for data in scale.ordinary_peers]
        if exceeding and not scale.samples:  # These are the first updates, and any member may still send one.
            generations[0] = ledger.roster.bitmap
        nonzero = make_bitmap(sample.peer for sample in samples if sample.value)
        self._newer, self._older = (bitmap & ledger.roster.bitmap & ~nonzero for bitmap in generations)
        self._older |= self._newer & make_bitmap(sample.peer for sample in samples)
        self._electorate = self._newer | self._older | nonzero

    def judge_change(self, base_round: int) -> ScaleChange:
        """Return whether most contributors have the new scale from base_round on."""
        if self.is_majority(self._exceeding):
            return ScaleChange.CONFIRMED
        # The latest update of a peer in the older bitmap may have been a zero.
        contributors = self._find_contributors(base_round) & ~self._older
        unchanged = self._electorate & ~self._exceeding & contributors
        is_refuted = 2 * unchanged.bit_count() >= self._electorate.bit_count()
        return ScaleChange.REFUTED if is_refuted else ScaleChange.UNDECIDED

    def is_majority(self, peers: int) -> bool:
        """Return whether the bitmap peers has more than half of the recent contributors."""
        return 2 * peers.bit_count() > self._electorate.bit_count()

    def build_ordinary_peers(self, limits: dict[int, float]) -> tuple[bytes, bytes]:
        """Return Scale.ordinary_peers for the next record. limits has the largest accepted value by base round."""
        accepted = make_bitmap(
            sample.peer
            for sample in self._samples
            if sample.value and sample.value <= limits[sample.base_round]
        )
        if self._samples and self._ledger.round % GENERATION_ROUND_COUNT == 0:
            return encode_bitmap(accepted), encode_bitmap(self._newer)
        return encode_bitmap(accepted | self._newer), encode_bitmap(self._older)

    def _find_contributors(self, first_base_round: int) -> int:
        """Return the bitmap of the peers with an update from first_base_round on."""
        bitmaps = self._ledger.settled.bitmaps
        settled = (
            decode_bitmap(data) for base_round, data in bitmaps.items() if base_round >= first_base_round
        )
        current = make_bitmap(
            sample.peer for sample in self._samples if sample.base_round >= first_base_round
        )
        return functools.reduce(operator.or_, settled, current)
