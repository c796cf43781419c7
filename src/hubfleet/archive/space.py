"""Measures the free disk space, and keeps the archive out of the part that voting needs (rule S9).

A low disk moves archive copies to peers with more space. A full disk takes no further copy, and still has space for
the files of a round. If too few disks are not full, the coordinator opens no round except for an operator's change.

Space is counted in saved rounds, and the scarcer of bytes and inodes decides.
"""

import errno
import itertools
import logging
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from hubfleet.archive.erasure_code import BLOCK_COUNT
from hubfleet.archive.placement import ARCHIVE_COPY_COUNT, MAX_CANDIDATE_COUNT, ReplicaPlacement
from hubfleet.archive.symbol_quota import compute_quota
from hubfleet.context import PeerContext
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.storage.disk import UNKNOWN_FREE_BYTES
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)

WORKING_ROUND_COUNT = 16
"""The least working space, in files. A round needs about a dozen models and vectors on a relay."""
VOTING_ROUND_COUNT = 3
"""The part of the working space that no update or sum may take: two candidates of a round, and the state file."""
CHANGE_ROUND_COUNT = 8
"""The part of the working space that no archive copy may take, and that a pending prune frees."""
HUB_OWN_ROUND_COUNT = 8
"""What a hub needs besides the vectors of other sites."""
FILES_PER_ROUND = 2
BLOCK_OVERHEAD_BYTES = FILES_PER_ROUND * 4096
"""The files of a round each fill their last block."""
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


def compute_symbol_share(member_count: int, round_bytes: int) -> float:
    """Return the size of a peer's symbol file of a round, whose last block it fills, as a fraction of round_bytes."""
    quota = compute_quota(member_count)
    return quota and quota / BLOCK_COUNT + BLOCK_OVERHEAD_BYTES / FILES_PER_ROUND / round_bytes


def count_working_rounds(roster: Roster, vector_ratio: float = 1.0) -> int:
    """Return the working space in saved rounds. Any peer may become a hub.

    A hub stores a shard of each site's batch, and the second copies for its share of the one-peer sites.
    vector_ratio is the size of a vector in saved rounds, which is up to 8 for a model of narrow dtypes.
    """
    vector_count = sum(1 + (len(peer_ids) == 1) for peer_ids in roster.by_site.values())
    file_count = max(WORKING_ROUND_COUNT, HUB_OWN_ROUND_COUNT + math.ceil(vector_count / roster.hub_count))
    return math.ceil(file_count * max(1.0, vector_ratio))


def compute_usable_bytes(free_bytes: int, inode_count: int | None, round_bytes: int) -> int:
    """Return the part of free_bytes that rounds of round_bytes can fill before inode_count inodes are used."""
    if inode_count is None:
        return free_bytes
    return min(free_bytes, inode_count * round_bytes // FILES_PER_ROUND)


def measure_vector_space(context: PeerContext) -> int:
    """Return the free bytes beyond those that voting needs, which can be negative. Blocks."""
    disk, round_bytes = context.disk, compute_round_bytes(context.ledger.record)
    usable_bytes = compute_usable_bytes(disk.get_free_bytes(), disk.get_free_inode_count(), round_bytes)
    return usable_bytes - VOTING_ROUND_COUNT * round_bytes


def check_voting_space(context: PeerContext, byte_count: int) -> None:
    """Raise OSError if byte_count more bytes of updates or sums would take the space that voting needs. Blocks.

    Held updates have no bound while rounds stall, and only a commit removes them.
    """
    if measure_vector_space(context) < byte_count:
        voting_bytes = VOTING_ROUND_COUNT * compute_round_bytes(context.ledger.record)
        raise OSError(
            errno.ENOSPC,
            f"No space left for updates: {voting_bytes} bytes and "
            f"{VOTING_ROUND_COUNT * FILES_PER_ROUND} inodes are reserved for voting",
        )


def compute_reserve(round_bytes: int, working_count: int = WORKING_ROUND_COUNT) -> int:
    return max(MIN_RESERVE_BYTES, RESERVE_FACTOR * working_count * round_bytes)


def count_rounds_until_full(
    roster: Roster, free_bytes: int, round_bytes: int, vector_size: int, share: float
) -> int:
    """share is the fraction of all rounds that the peer holds."""
    working_count = count_working_rounds(roster, vector_size / round_bytes)
    return max(0, math.floor((free_bytes / round_bytes - working_count) / share))


def get_min_replica_count(roster: Roster) -> int:
    """Return the confirmations that archive a round. A small fleet may have no more than a quorum running."""
    return min(ARCHIVE_COPY_COUNT, roster.quorum_size)


def is_archive_full(roster: Roster, peer_count: int, full_peer_count: int) -> bool:
    """Return whether a further round could not be archived, if full_peer_count of peer_count peers are full."""
    needed_count = get_min_replica_count(roster)
    if len(roster.members) > MAX_CANDIDATE_COUNT:
        needed_count = len(roster.members) * EXPECTED_CANDIDATE_COUNT // MAX_CANDIDATE_COUNT
    return full_peer_count > 0 and peer_count - full_peer_count < needed_count


def list_unshared_rounds(rounds: Iterable[int], list_models: Callable[[int], list[bytes]]) -> list[int]:
    """Return rounds sorted, with only the first of those that share a file, since only all of them free its space."""
    groups = itertools.groupby(sorted(rounds), lambda number: list_models(number) or number)
    return [next(group) for _, group in groups]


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
    def __init__(
        self, context: PeerContext, store: RoundStore, placement: ReplicaPlacement, vector_size: int
    ) -> None:
        self.free_bytes: int | None = None
        self._usable_bytes: int | None = None
        self.state = SpaceState()
        self.is_full = False
        """Only the working space is free."""
        self.has_surplus_room = False
        """The disk is far enough above its reserve for surplus symbols."""
        self._context = context
        self._store = store
        self._placement = placement
        self._vector_size = vector_size
        self._inode_count: int | None = None
        self._first_commit: tuple[float, int] | None = None  # Its time and round.

    @property
    def lacks_working_space(self) -> bool:
        """Whether a round without updates, which a change needs, may not fit."""
        return self._is_below(CHANGE_ROUND_COUNT)

    def has_room(self, may_use_working_space: bool) -> bool:
        """Return whether this disk can take a further archive copy."""
        return not (self._is_below(CHANGE_ROUND_COUNT + 1) if may_use_working_space else self.is_full)

    def get_forecast(self) -> DiskForecast:
        context, share = self._context, self._placement.get_share(self._context.peer_id)
        if self.free_bytes is None or not share:
            return DiskForecast()
        round_bytes = self._get_round_bytes()
        symbol_share = compute_symbol_share(len(context.roster.members), round_bytes)
        inode_bytes = compute_usable_bytes(UNKNOWN_FREE_BYTES, self._inode_count, round_bytes)
        limits = (self.free_bytes, symbol_share), (inode_bytes, bool(symbol_share) / FILES_PER_ROUND)
        round_count = min(
            count_rounds_until_full(context.roster, size, round_bytes, self._vector_size, share + extra_share)
            for size, extra_share in limits
        )
        stop_rounds = (expiry.stop_round for expiry in context.ledger.expiries)
        kept_count = context.ledger.round + 1 - max([context.roster.pruned_round_count, *stop_rounds])
        if (keep_rounds := context.settings.keep_rounds) and round_count >= keep_rounds - kept_count:
            if not (keep_every := context.settings.keep_every):
                return DiskForecast()
            round_count *= keep_every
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
            free_bytes, inode_count = await disk.run(
                lambda: (disk.get_free_bytes(), disk.get_free_inode_count())
            )
        except OSError as error:
            logger.debug("cannot measure the free disk space: %s", error)
            return
        self.free_bytes = None if free_bytes == UNKNOWN_FREE_BYTES else free_bytes
        self._inode_count = inode_count
        self._usable_bytes = usable_bytes = compute_usable_bytes(free_bytes, inode_count, round_bytes)
        free = f"{free_bytes >> 20} MiB" if usable_bytes == free_bytes else f"{inode_count} inodes"
        was_low, was_full = self.state.is_low, self.is_full
        working_count = count_working_rounds(self._context.roster, self._vector_size / round_bytes)
        reserve = compute_reserve(round_bytes, working_count)
        store = self._store
        rounds = (
            list_unshared_rounds(store.archived_rounds, store.list_models) if usable_bytes < reserve else []
        )
        self.state = compute_space_state(self.state, usable_bytes, round_bytes, rounds, working_count)
        self.is_full = self._is_below(working_count)
        self.has_surplus_room = usable_bytes >= NORMAL_RESERVE_FACTOR * reserve
        if self.state.is_low and not was_low:
            logger.warning(
                "low disk: %s are free, below the reserve of %d MiB and %d inodes; "
                "moving archive copies to other peers",
                free,
                reserve >> 20,
                FILES_PER_ROUND * reserve // round_bytes,
            )
        elif was_low and not self.state.is_low:
            logger.info("the disk is no longer low: %s are free", free)
        if self.is_full and not was_full:
            logger.warning("full disk: %s are free; taking no further archive copies", free)

    def _get_round_bytes(self) -> int:
        return compute_round_bytes(self._context.ledger.record)

    def _is_below(self, round_count: int) -> bool:
        return self._usable_bytes is not None and self._usable_bytes < round_count * self._get_round_bytes()
