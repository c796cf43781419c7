"""Measures the free disk space, and keeps the archive out of the part that voting needs (rule S9).

A low disk moves archive copies to peers with more space. A full disk takes no further copy, and still has space for
the files of a round. If too few disks are not full, the coordinator opens no round except for an operator's change.
"""

import errno
import logging
import math
from typing import NamedTuple

from hubfleet.context import PeerContext
from hubfleet.distribution.placement import ARCHIVE_COPY_COUNT, MAX_CANDIDATE_COUNT, Placement
from hubfleet.distribution.round_store import RoundStore
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.tasks import Signal, get_time

logger = logging.getLogger(__name__)

WORKING_ROUND_COUNT = 16
"""The least working space, in saved rounds. A round needs about a dozen model-sized files on a relay."""
VOTING_ROUND_COUNT = 3
"""The part of the working space that no update or sum may take: two candidates of a round, and the state file."""
HUB_OWN_ROUND_COUNT = 8
"""What a hub needs besides the vectors of other sites."""
BLOCK_OVERHEAD_BYTES = 2 * 4096
"""The two files of a round each fill their last block."""
MIN_RESERVE_BYTES = 256 * 2**20
RESERVE_FACTOR = 2  # Times the working space.
TARGET_RESERVE_FACTOR = 1.25
NORMAL_RESERVE_FACTOR = 2
CHECK_HEARTBEATS = 2
EXPECTED_CANDIDATE_COUNT = 16
"""With this many of MAX_CANDIDATE_COUNT peers expected to have space, 5 have it with a probability of 99.99%."""


class SpaceState(NamedTuple):
    is_low: bool = False
    round_limit: int | None = None
    """While the disk is low, this peer offers to hold only the rounds below this number."""


class DiskForecast(NamedTuple):
    """How long the archive can grow until this peer's disk is full. None is unknown."""

    round_count: int | None = None
    seconds: float | None = None


def compute_round_bytes(record: EncodedRecord) -> int:
    return record.body.model.size + len(record.data) + BLOCK_OVERHEAD_BYTES


def count_working_rounds(roster: Roster) -> int:
    """Return the working space in saved rounds. Any peer may become a hub.

    A hub stores a shard of each site's batch, and the second copies for its share of the one-peer sites.
    """
    vector_count = sum(1 + (len(peer_ids) == 1) for peer_ids in roster.by_site.values())
    return max(WORKING_ROUND_COUNT, HUB_OWN_ROUND_COUNT + math.ceil(vector_count / roster.hub_count))


def check_voting_space(context: PeerContext, byte_count: int) -> None:
    """Raise OSError if byte_count more bytes of updates or sums would take the space that voting needs. Blocks.

    Held updates have no bound while rounds stall, and only a commit removes them.
    """
    voting_bytes = VOTING_ROUND_COUNT * compute_round_bytes(context.ledger.record)
    if context.disk.get_free_bytes() < voting_bytes + byte_count:
        raise OSError(
            errno.ENOSPC, f"No space left for updates: {voting_bytes} bytes are reserved for voting"
        )


def compute_reserve(round_bytes: int, working_count: int = WORKING_ROUND_COUNT) -> int:
    return max(MIN_RESERVE_BYTES, RESERVE_FACTOR * working_count * round_bytes)


def count_rounds_until_full(roster: Roster, free_bytes: int, round_bytes: int, share: float) -> int:
    """share is the fraction of all rounds that the peer holds."""
    return max(0, math.floor((free_bytes / round_bytes - count_working_rounds(roster)) / share))


def get_min_holder_count(roster: Roster) -> int:
    """Return the confirmations that archive a round. A small fleet may have no more than a quorum running."""
    return min(ARCHIVE_COPY_COUNT, roster.quorum_size)


def is_archive_full(roster: Roster, peer_count: int, full_peer_count: int) -> bool:
    """Return whether a further round could not be archived, if full_peer_count of peer_count peers are full."""
    needed_count = get_min_holder_count(roster)
    if len(roster.members) > MAX_CANDIDATE_COUNT:
        needed_count = len(roster.members) * EXPECTED_CANDIDATE_COUNT // MAX_CANDIDATE_COUNT
    return full_peer_count > 0 and peer_count - full_peer_count < needed_count


def compute_space_state(
    state: SpaceState,
    free_bytes: int,
    round_bytes: int,
    archived_rounds: list[int],
    working_count: int = WORKING_ROUND_COUNT,
) -> SpaceState:
    """Return the state after a measurement. archived_rounds is sorted.

    Below the reserve, the limit excludes as many of the newest copies as restore it. The limit ends only at
    twice the reserve, so that the space which those copies leave does not bring them back.
    """
    reserve = compute_reserve(round_bytes, working_count)
    if free_bytes >= NORMAL_RESERVE_FACTOR * reserve:
        return SpaceState()
    if free_bytes >= reserve:
        return state
    excess_count = math.ceil((TARGET_RESERVE_FACTOR * reserve - free_bytes) / round_bytes)
    return SpaceState(True, archived_rounds[-excess_count] if excess_count < len(archived_rounds) else 0)


class ArchiveSpace:
    def __init__(self, context: PeerContext, store: RoundStore, placement: Placement) -> None:
        self.free_bytes: int | None = None
        self.state = SpaceState()
        self.is_full = False
        """Only the working space is free."""
        self._context = context
        self._store = store
        self._placement = placement
        self._first_commit: tuple[float, int] | None = None  # Its time and round.

    @property
    def lacks_working_space(self) -> bool:
        """Whether over half of the working space is in use, so that the next round may not fit."""
        return self._is_below(count_working_rounds(self._context.roster) // 2)

    def get_forecast(self) -> DiskForecast:
        context, share = self._context, self._placement.get_share(self._context.peer_id)
        if self.free_bytes is None or not share:
            return DiskForecast()
        round_count = count_rounds_until_full(context.roster, self.free_bytes, self._get_round_bytes(), share)
        round_seconds = context.settings.round_period
        if not round_seconds and (first := self._first_commit) and context.ledger.round > first[1]:
            round_seconds = (get_time() - first[0]) / (context.ledger.round - first[1])
        return DiskForecast(round_count, round_count * round_seconds if round_seconds else None)

    async def run(self, held_changed: Signal) -> None:
        """Measure after every round, since many rounds can commit within CHECK_HEARTBEATS."""
        context = self._context
        while True:
            await self.measure_space()
            round_number = context.ledger.round
            await held_changed.wait(CHECK_HEARTBEATS * context.heartbeat_interval)
            if self._first_commit is None and context.ledger.round == round_number + 1:
                self._first_commit = get_time(), context.ledger.round

    async def measure_space(self) -> None:
        disk, round_bytes = self._context.disk, self._get_round_bytes()
        try:
            self.free_bytes = free_bytes = await disk.run(disk.get_free_bytes)
        except OSError as error:
            logger.debug("cannot measure the free disk space: %s", error)
            return
        was_low, was_full = self.state.is_low, self.is_full
        working_count = count_working_rounds(self._context.roster)
        reserve = compute_reserve(round_bytes, working_count)
        rounds = sorted(self._store.archived_rounds) if free_bytes < reserve else []
        self.state = compute_space_state(self.state, free_bytes, round_bytes, rounds, working_count)
        self.is_full = self._is_below(working_count)
        if self.state.is_low and not was_low:
            logger.warning(
                "low disk: %d MiB are free, below the reserve of %d MiB; moving archive copies to other peers",
                free_bytes >> 20,
                reserve >> 20,
            )
        elif was_low and not self.state.is_low:
            logger.info("the disk is no longer low: %d MiB are free", free_bytes >> 20)
        if self.is_full and not was_full:
            logger.warning("full disk: %d MiB are free; taking no further archive copies", free_bytes >> 20)

    def _get_round_bytes(self) -> int:
        return compute_round_bytes(self._context.ledger.record)

    def _is_below(self, round_count: int) -> bool:
        return self.free_bytes is not None and self.free_bytes < round_count * self._get_round_bytes()
