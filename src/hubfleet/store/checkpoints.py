"""Writes the held model whole every CHECKPOINT_INTERVAL rounds, while no vote waits for it. See deltas.py."""

import logging
from collections.abc import Callable

from hubfleet.ledger.record import Commit
from hubfleet.runtime.tasks import Signal
from hubfleet.store.deltas import MAX_CHAIN_LENGTH
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)

CHECKPOINT_INTERVAL = MAX_CHAIN_LENGTH - 1  # A checkpoint may take until the next round's vote.


async def write_checkpoints(
    store: RoundStore, peer_id: int, get_held: Callable[[], Commit | None], held_changed: Signal
) -> None:
    """Run until cancelled. The rounds in which a checkpoint is due follow from peer_id, so the peers take turns."""
    while True:
        if held := get_held():
            chain = store.deltas.list_chain((held.round, held.record.body.model.sha256))
            try:
                if len(chain) > (held.round + peer_id) % CHECKPOINT_INTERVAL:
                    await store.save_checkpoint(held.round)
            except OSError as error:
                logger.warning("cannot write a checkpoint of round %d: %s", held.round, error)
            await store.remove_obsolete_deltas()
        if get_held() is held:
            await held_changed.wait()
