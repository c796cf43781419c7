"""Tells a fleet-wide change of scale from faulty peers that are most of one round's updates. No I/O.

The electorate is the peers that have contributed recently, since a late site can be alone in its base round.
"""

import enum
import functools
import operator
from collections.abc import Sequence

from hubfleet.ledger.bitmap import decode_bitmap, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.scale import Sample

ELECTORATE_ROUND_COUNT = 8
"""A peer that stops contributing delays a change of scale by at most this many rounds."""


class ScaleChange(enum.Enum):
    CONFIRMED = enum.auto()
    REFUTED = enum.auto()
    UNDECIDED = enum.auto()


def judge_scale_change(
    ledger: Ledger, samples: Sequence[Sample], base_round: int, limit: float
) -> ScaleChange:
    """Return whether most contributors exceed limit from base_round on. samples has the open round's updates."""
    exceeding = make_bitmap(sample.peer for sample in samples if sample.value > limit)
    recent_base_round = ledger.round - ELECTORATE_ROUND_COUNT
    electorate = make_bitmap(sample.peer for sample in samples if sample.value)
    electorate |= _find_contributors(ledger, samples, recent_base_round)
    if 2 * exceeding.bit_count() > electorate.bit_count():
        return ScaleChange.CONFIRMED
    unchanged = _find_contributors(ledger, samples, max(base_round, recent_base_round)) & ~exceeding
    return (
        ScaleChange.REFUTED if 2 * unchanged.bit_count() >= electorate.bit_count() else ScaleChange.UNDECIDED
    )


def _find_contributors(ledger: Ledger, samples: Sequence[Sample], first_base_round: int) -> int:
    """Return the bitmap of the peers with an update from first_base_round on, except those that now send zeros."""
    settled = (
        decode_bitmap(data) for base, data in ledger.settled.bitmaps.items() if base >= first_base_round
    )
    # With a max_staleness of 0, only the record remembers the previous round's contributors.
    recorded = make_bitmap(peer for peer, base in ledger.record.outcomes if base >= first_base_round)
    earlier = functools.reduce(operator.or_, settled, recorded)
    current = make_bitmap(item.peer for item in samples if item.value and item.base_round >= first_base_round)
    return current | earlier & ~make_bitmap(item.peer for item in samples if not item.value)
