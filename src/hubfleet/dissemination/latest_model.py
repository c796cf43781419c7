"""Keeps the latest committed model at one path, for the inference program to read.

The user may map the path or write to it. So each model gets a new file there, which shares no inode
with the store. See journal/stable-path.md.
"""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.ledger.record import Commit, ModelManifest
from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.runtime.tasks import Signal
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import stage_replacement

logger = logging.getLogger(__name__)

LATEST_MODEL_PATH = "model.safetensors"


async def publish_latest_model(
    context: PeerContext,
    disseminator: ModelDisseminator,
    get_commit: Callable[[], Commit | None],
    changed: Signal,
) -> None:
    """Run until cancelled. get_commit returns the round to publish, and changed fires when that may differ."""
    published: Commit | None = None
    has_failed = False
    while True:
        if (commit := get_commit()) is None or commit == published:
            await changed.wait()
            continue
        try:
            manifest = commit.record.body.model
            is_unchanged = published is not None and published.record.body.model == manifest
            if not (is_unchanged and await context.disk.run(partial(_is_published, context.disk, manifest))):
                await _publish_commit(context.disk, disseminator, commit)
            published, has_failed = commit, False
            context.write_failures.record_success(LATEST_MODEL_PATH)
        except OSError as error:
            if not has_failed:
                logger.warning("cannot publish round %d as %s: %s", commit.round, LATEST_MODEL_PATH, error)
            has_failed = True
            context.write_failures.record_failure(LATEST_MODEL_PATH, error)
            await asyncio.sleep(context.heartbeat_interval)


async def _publish_commit(disk: Disk, disseminator: ModelDisseminator, commit: Commit) -> None:
    model = await disseminator.read_model(commit.round, commit.record.body.model)
    if model is None:
        raise FileNotFoundError(f"the model of round {commit.round} is missing or damaged")
    await disk.run(partial(_write_model, disk, model))


def _write_model(disk: Disk, model: Buffer) -> None:
    with stage_replacement(disk, LATEST_MODEL_PATH) as temporary_path:
        disk.create(temporary_path)
        disk.write(temporary_path, 0, [model])
        disk.make_public(temporary_path)


def _is_published(disk: Disk, manifest: ModelManifest) -> bool:
    """Return whether the file still has the content of manifest."""
    size = manifest.chunk_size
    try:
        return all(
            compute_digest(disk.read(LATEST_MODEL_PATH, index * size, size)) == digest
            for index, digest in enumerate(manifest.chunk_digests)
        )
    except OSError:
        return False
