"""Keeps the latest committed model at one path, for the inference program to read."""

import asyncio
import logging

from hubfleet.context import PeerContext
from hubfleet.distribution.round_store import RoundStore
from hubfleet.distribution.spread import ModelSpread

logger = logging.getLogger(__name__)

LATEST_MODEL_PATH = "model.safetensors"


async def publish_latest_model(context: PeerContext, store: RoundStore, spread: ModelSpread) -> None:
    """Run until cancelled. It needs no quorum, so a cut-off peer publishes the round that it holds."""
    published_round, has_failed = -1, False
    while True:
        if (commit := spread.held) is None or commit.round == published_round:
            await spread.held_changed.wait()
            continue
        try:
            await store.export_model(commit, LATEST_MODEL_PATH)
            published_round, has_failed = commit.round, False
        except OSError as error:
            if not has_failed:
                logger.warning("cannot publish round %d as %s: %s", commit.round, LATEST_MODEL_PATH, error)
            has_failed = True
            await asyncio.sleep(context.heartbeat_interval)
