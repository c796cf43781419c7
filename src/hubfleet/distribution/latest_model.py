"""Keeps the latest committed model at one path, for the inference program to read."""

import asyncio
import logging
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.distribution.round_store import RoundStore
from hubfleet.ledger.record import Commit
from hubfleet.runtime.tasks import Signal

logger = logging.getLogger(__name__)

LATEST_MODEL_PATH = "model.safetensors"


async def publish_latest_model(
    context: PeerContext, store: RoundStore, get_commit: Callable[[], Commit | None], changed: Signal
) -> None:
    """Run until cancelled. get_commit returns the round to publish, and changed fires when that may differ."""
    published_round, has_failed = -1, False
    while True:
        if (commit := get_commit()) is None or commit.round == published_round:
            await changed.wait()
            continue
        try:
            await store.export_model(commit, LATEST_MODEL_PATH)
            published_round, has_failed = commit.round, False
        except OSError as error:
            if not has_failed:
                logger.warning("cannot publish round %d as %s: %s", commit.round, LATEST_MODEL_PATH, error)
            has_failed = True
            await asyncio.sleep(context.heartbeat_interval)
