"""How many symbols of a round each peer stores, and how many lost peers they tolerate. No I/O."""

import math

import numpy as np
from numpy.typing import NDArray

from hubfleet.archive.erasure_code import BLOCK_COUNT, REQUIRED_SYMBOL_COUNT
from hubfleet.archive.placement import ARCHIVE_COPY_COUNT
from hubfleet.ledger.roster import compute_quorum_size

MIN_MEMBER_COUNT = 2 * ARCHIVE_COPY_COUNT + 1
"""In a smaller fleet, no minority has all replicas of a round."""
TARGET_SYMBOL_COUNT = 2 * REQUIRED_SYMBOL_COUNT
"""What the loss of any minority leaves of new symbols."""
REFRESH_SYMBOL_COUNT = 1.25 * REQUIRED_SYMBOL_COUNT
"""A peer replaces its symbols if a quorum of peers with as many has fewer. Rounding never takes a quota below it."""
MAX_FLEET_SYMBOL_COUNT = 10 * BLOCK_COUNT


def compute_quota(member_count: int, live_share: float = 1.0) -> int:
    """Return the symbols per peer for a round that live_share of the members have."""
    if member_count < MIN_MEMBER_COUNT:
        return 0
    live_count, minority_size = live_share * member_count, member_count - compute_quorum_size(member_count)
    quota = round(TARGET_SYMBOL_COUNT / max(1.0, live_count - minority_size))
    return max(1, min(quota, REQUIRED_SYMBOL_COUNT, math.ceil(MAX_FLEET_SYMBOL_COUNT / live_count)))


def compute_max_lasting_quota(member_count: int) -> int:
    """Return the most that compute_quota gives. A peer's further symbols of a round are its *surplus*."""
    return compute_quota(member_count, compute_quorum_size(member_count) / member_count)


def _count_survivors(member_count: int, holder_count: int) -> int:
    """Return how many of holder_count members any minority leaves."""
    return holder_count - (member_count - compute_quorum_size(member_count))


def compute_safe_count(member_count: int, holder_count: int) -> int:
    """Return the symbols that each of holder_count members needs, so that a round survives any minority."""
    survivor_count = max(1, _count_survivors(member_count, holder_count))
    return math.ceil(REQUIRED_SYMBOL_COUNT / survivor_count) if member_count >= MIN_MEMBER_COUNT else 0


def is_surplus_obsolete(member_count: int, complete_count: int) -> bool:
    """Return whether a round survives any minority on complete_count members that need no refresh."""
    min_count = math.ceil(REFRESH_SYMBOL_COUNT / compute_quorum_size(member_count))
    return min_count * _count_survivors(member_count, complete_count) >= REQUIRED_SYMBOL_COUNT


def needs_refresh(symbol_count: int, member_count: int) -> bool:
    is_low = symbol_count * compute_quorum_size(member_count) < REFRESH_SYMBOL_COUNT
    return is_low and member_count >= MIN_MEMBER_COUNT


def compute_margins(symbol_counts: NDArray[np.uint16]) -> NDArray[np.intp]:
    """Return, for each round, how many members beyond a minority can be lost, whichever they are.

    symbol_counts has a row for each member and a column for each round. A margin is negative if some minority
    is too many, and below -minority_size if the round cannot be decoded even now.
    """
    totals = np.sort(symbol_counts, axis=0).cumsum(axis=0, dtype=np.uint32)
    survivor_counts: NDArray[np.intp] = (totals < REQUIRED_SYMBOL_COUNT).sum(axis=0) + 1
    return compute_quorum_size(len(symbol_counts)) - survivor_counts
