"""Copies the model of a proposal to the disk one chunk at a time, on a peer that lacks the memory to download it.

A proposal that may have been chosen must commit before any other, also before the rollback to a smaller model. If
the quorum needs such a peer for that, the peer must store the model (rule S3).
"""

import asyncio
import hashlib
import logging
from collections.abc import AsyncIterator

from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.ledger.record import EncodedRecord
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import COPY_BUFFER_COUNT
from hubfleet.storage.durable import CorruptionError
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)


class ProposalCopier:
    def __init__(self, context: PeerContext, store: RoundStore, history: History) -> None:
        self._context = context
        self._store = store
        self._history = history
        self._proposal: EncodedRecord | None = None
        self._task: asyncio.Task[None] | None = None

    def set_proposal(self, proposal: EncodedRecord | None) -> None:
        """Call this for each heartbeat. One without a proposal, as between two ballots, ends no copy."""
        context = self._context
        if proposal and not context.memory_limit.has_room(proposal.body.model.size, COPY_BUFFER_COUNT):
            self._proposal = proposal
            if self._task is None or self._task.done():
                self._task = context.tasks.spawn(self._copy_model(proposal))

    def _is_needed(self, proposal: EncodedRecord) -> bool:
        return (
            self._proposal == proposal
            and proposal.round > self._context.ledger.round
            and not self._store.has_model(proposal.round, proposal.body.model.sha256)
        )

    async def _copy_model(self, proposal: EncodedRecord) -> None:
        """Most proposals commit without this peer, so it waits first."""
        context = self._context
        await context.ledger_changed.wait(context.settings.failure_timeout)
        if self._is_needed(proposal):
            key = proposal.round, proposal.body.model.sha256
            try:
                await self._store.save_model_chunks(key, self._iterate_chunks(proposal))
            except (OSError, HubfleetError) as error:
                logger.info("cannot store the proposed model of round %d: %s", proposal.round, error)

    async def _iterate_chunks(self, proposal: EncodedRecord) -> AsyncIterator[Buffer]:
        manifest, hasher = proposal.body.model, hashlib.sha256()
        async for chunk in self._history.iterate_model_chunks(proposal.round, manifest, proposal.body.hubs):
            if not self._is_needed(proposal):
                raise UnavailableError("the proposal has committed or was replaced")
            hasher.update(chunk)
            yield chunk
        if hasher.digest() != manifest.sha256:
            raise CorruptionError("the model does not match its hash")
