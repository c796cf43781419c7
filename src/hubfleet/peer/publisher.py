"""Keeps the stable path at the pinned round of this peer's site, or else at the latest round. No vote waits for it."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from hubfleet.archive.pinned_download import PinnedDownload
from hubfleet.archive.pinned_record import read_pinned_commit, write_pinned_commit
from hubfleet.components import PeerComponents
from hubfleet.dissemination.idle_time import MIN_MODEL_BYTES_PER_SECOND
from hubfleet.dissemination.latest_model import (
    LATEST_MODEL_PATH,
    ModelDescription,
    read_description,
    write_files,
)
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.record import Commit
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_until_first

logger = logging.getLogger(__name__)

WRITE_INTERVAL_FACTOR = 20
"""In durations of the last write. Rounds that follow each other faster are skipped, which leaves the disk to them."""
MAX_WRITE_INTERVAL_SECONDS = 30.0
MAX_SKIPPED_ROUND_COUNT = 2  # In back-to-back rounds, every write of a large model delays some fsync.
MAX_SKIPPED_SECONDS = 20.0


class ModelPublisher:
    def __init__(
        self, components: PeerComponents, get_commit: Callable[[], Commit | None], changed: Signal
    ) -> None:
        """get_commit returns the latest round, or None while the store may be behind one published before.

        changed fires when that or the ledger may differ.
        """
        self.published: ModelDescription | None = None
        self._components = components
        self._context = components.context
        self._server = components.disseminator.server
        self._idle_estimator = components.disseminator.idle_estimator
        self._get_commit = get_commit
        self._changed = changed
        self._next_write_time = -math.inf
        self._pending_time = math.inf
        """Since when the stable path awaits a write."""

    @property
    def pinned_round(self) -> int | None:
        return self._context.roster.find_pinned_round(self._context.member.site)

    def is_awaited(self, round_number: int) -> bool:
        """Return whether round_number is pinned, and not published yet."""
        return round_number == self.pinned_round != (self.published and self.published.round)

    def _get_inputs(self) -> tuple[Commit, int | None] | None:
        """A round that is ahead of the ledger may follow a pin that this peer does not know.

        One that is behind it may be one that an ended pin has withheld.
        """
        commit, ledger = self._get_commit(), self._context.ledger
        if commit is None or commit.round > ledger.round:
            return None
        scopes = {ALL_SITES, self._context.member.site}
        later_changes = ledger.changes[ledger.roster.get_version(commit.round + 1) :]
        if self.pinned_round is None and any(
            scopes & item.signed.decode().pins.keys() for item in later_changes
        ):
            return None
        return commit, self.pinned_round

    def _compute_write_time(self, commit: Commit) -> float:
        """In back-to-back rounds the peers take turns by their ids, since they may share a disk."""
        context, estimator = self._context, self._idle_estimator
        self._pending_time = min(self._pending_time, get_time())
        write_time = self._pending_time
        if not self._components.catch_up.has_read_quorum or commit.round < context.ledger.round:
            write_time += (
                estimator.max_delay_seconds
            )  # The write would delay the catch-up that supersedes it.
        elif seconds := estimator.collection_seconds:
            round_count = 1 + min(MAX_SKIPPED_ROUND_COUNT, int(MAX_SKIPPED_SECONDS / seconds))
            write_time += min((1 + MAX_SKIPPED_ROUND_COUNT) * seconds, MAX_WRITE_INTERVAL_SECONDS)
            if (commit.round + context.peer_id) % round_count == 0:
                write_time = min(write_time, estimator.idle_time)
        return max(self._next_write_time, write_time)

    async def run(self) -> None:
        context, handled, has_failed = self._context, None, False
        saved_pin = self.pinned_round
        while True:
            if (inputs := self._get_inputs()) is None or inputs == handled:
                await self._changed.wait()
                continue
            commit, pinned_round = inputs
            delay = self._compute_write_time(commit) - get_time()
            if pinned_round is saved_pin is None and delay > 0:
                await self._changed.wait(delay)
                continue
            try:
                if pinned_round != saved_pin:  # Otherwise a restart could undo the pin.
                    await self._components.state.save()
                    saved_pin = pinned_round
                    continue
                await (
                    self._publish_latest(commit) if pinned_round is None else self._publish_pin(pinned_round)
                )
                handled, has_failed = inputs if pinned_round == self.pinned_round else None, False
                self._pending_time = math.inf
                context.write_failures.record_success(LATEST_MODEL_PATH)
            except (OSError, PrunedError, UnavailableError) as error:
                if not has_failed:
                    logger.warning("cannot publish %s: %s", LATEST_MODEL_PATH, error)
                has_failed = True
                if isinstance(error, OSError):
                    context.write_failures.record_failure(LATEST_MODEL_PATH, error)
                await asyncio.sleep(context.heartbeat_interval)

    async def _verify_files(self) -> None:
        self.published = await self._context.disk.run(partial(read_description, self._context.disk))

    def _has_model(self, commit: Commit) -> bool:
        return self.published is not None and self.published.model_hash == _describe(commit).model_hash

    async def _publish_latest(self, commit: Commit) -> None:
        self._server.pinned_key, self._server.pinned_buffers, model = None, {}, None
        if self._has_model(commit):
            await self._verify_files()
        if not self._has_model(commit):
            self._context.check_memory(commit.record.body.model.size)
            model = await self._components.store.read_model(commit.round, commit.record.body.model)
            if model is None:
                raise FileNotFoundError(f"the model of round {commit.round} is missing or damaged")
        await self._write_files(commit, model)

    async def _publish_pin(self, round_number: int) -> None:
        """Until the pinned model is complete, the path keeps its file, or has none."""
        await self._verify_files()
        published, record_hash = self.published, self._context.ledger.find_record_hash(round_number)
        is_published = published is not None and published.round == round_number
        if not is_published or (published and record_hash and record_hash.hex() != published.record_hash):
            self._server.pinned_key = None
            fetched = await run_until_first(
                self._fetch_round(round_number), self._wait_for_other_pin(round_number)
            )
            if fetched is None:
                return
            await self._write_files(*fetched)
        assert self.published is not None
        self._server.pinned_key = round_number, bytes.fromhex(self.published.model_hash)
        self._server.pinned_buffers = {}
        self._server.schedule_advert()
        await run_until_first(
            self._save_pinned_record(self.published), self._wait_for_other_pin(round_number)
        )

    async def _save_pinned_record(self, published: ModelDescription) -> None:
        """While no peer has the record, each later round repeats the search."""
        components, disk, round_number = self._components, self._context.disk, published.round
        record_hash = bytes.fromhex(published.record_hash)
        if await disk.run(partial(read_pinned_commit, disk, record_hash)) is None:
            with suppress(PrunedError, UnavailableError):
                commit = await components.history.fetch_record(round_number)
                await disk.run(partial(write_pinned_commit, disk, commit))

    async def _wait_for_other_pin(self, round_number: int) -> None:
        await self._context.ledger_changed.wait_until(lambda: self.pinned_round != round_number)

    async def _fetch_round(self, round_number: int) -> tuple[Commit, Buffer | None]:
        """Return no model if the path already has it."""
        components = self._components
        download = PinnedDownload(
            self._context,
            components.links,
            components.store,
            components.disseminator,
            components.history,
            round_number,
        )
        commit = await download.fetch_commit()
        if self._has_model(commit):
            return commit, None
        self._context.check_memory(commit.record.body.model.size)
        model = await components.store.read_model(round_number, commit.record.body.model)
        return commit, model or await download.fetch_model(commit)

    async def _write_files(self, commit: Commit, model: Buffer | None) -> None:
        description, disk, start_time = _describe(commit), self._context.disk, get_time()
        await disk.run(partial(write_files, disk, description, model))
        self.published = description
        # A longer write has waited for the disk's latency, which says nothing about its load on that disk.
        seconds = min(get_time() - start_time, commit.record.body.model.size / MIN_MODEL_BYTES_PER_SECOND)
        self._next_write_time = start_time + min(WRITE_INTERVAL_FACTOR * seconds, MAX_WRITE_INTERVAL_SECONDS)


def _describe(commit: Commit) -> ModelDescription:
    return ModelDescription(commit.round, commit.record.body.model.sha256.hex(), commit.record.hash.hex())
