"""Reports a low disk, and decides which archive copies this peer gives up for it."""

import asyncio
import logging
import math
from typing import NamedTuple

from hubfleet.context import PeerContext
from hubfleet.distribution.round_store import RoundStore

logger = logging.getLogger(__name__)

MIN_RESERVE_BYTES = 256 * 2**20
RESERVE_MODEL_COUNT = 32
"""A round needs about a dozen model-sized files on a relay, so the warning comes well before a write fails."""
TARGET_RESERVE_FACTOR = 1.25
NORMAL_RESERVE_FACTOR = 2
CHECK_HEARTBEATS = 2


class SpaceState(NamedTuple):
    is_low: bool = False
    round_limit: int | None = None
    """While the disk is low, this peer offers to hold only the rounds below this number."""


def compute_reserve(model_size: int) -> int:
    return max(MIN_RESERVE_BYTES, RESERVE_MODEL_COUNT * model_size)


def compute_space_state(
    state: SpaceState, free_bytes: int, model_size: int, archived_rounds: list[int]
) -> SpaceState:
    """Return the state after a measurement. archived_rounds is sorted.

    Below the reserve, the limit excludes as many of the newest copies as restore it. The limit ends only at
    twice the reserve, so that the space which those copies leave does not bring them back.
    """
    reserve = compute_reserve(model_size)
    if free_bytes >= NORMAL_RESERVE_FACTOR * reserve:
        return SpaceState()
    if free_bytes >= reserve:
        return state
    excess_count = math.ceil((TARGET_RESERVE_FACTOR * reserve - free_bytes) / model_size)
    return SpaceState(True, archived_rounds[-excess_count] if excess_count < len(archived_rounds) else 0)


class ArchiveSpace:
    def __init__(self, context: PeerContext, store: RoundStore) -> None:
        self.free_bytes: int | None = None
        self.state = SpaceState()
        self._context = context
        self._store = store

    async def run(self) -> None:
        context = self._context
        while True:
            try:
                self.free_bytes = await context.disk.run(context.disk.get_free_bytes)
            except OSError as error:
                logger.debug("cannot measure the free disk space: %s", error)
            else:
                self._update_state(self.free_bytes)
            await asyncio.sleep(CHECK_HEARTBEATS * context.heartbeat_interval)

    def _update_state(self, free_bytes: int) -> None:
        model_size, was_low = self._context.ledger.record.body.model.size, self.state.is_low
        reserve = compute_reserve(model_size)
        rounds = sorted(self._store.archived_rounds) if free_bytes < reserve else []
        self.state = compute_space_state(self.state, free_bytes, model_size, rounds)
        if self.state.is_low and not was_low:
            logger.warning(
                "low disk: %d MiB are free, below the reserve of %d MiB; moving archive copies to other peers",
                free_bytes >> 20,
                reserve >> 20,
            )
        elif was_low and not self.state.is_low:
            logger.info("the disk is no longer low: %d MiB are free", free_bytes >> 20)
