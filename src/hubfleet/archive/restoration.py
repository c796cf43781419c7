"""Decodes a round from the symbols of the fleet, and makes it an archive copy, which the repair then spreads.

An operator can request that, and so does each peer that cannot refresh its symbols because the round has no copy.
Of a round whose model is pruned or has expired, only the record is restored.
"""

import asyncio
import logging
from collections.abc import Collection
from functools import partial

from hubfleet.archive.archive import Archive
from hubfleet.archive.erasure_code import BLOCK_COUNT, REQUIRED_SYMBOL_COUNT, decode_symbols
from hubfleet.archive.history import History
from hubfleet.archive.queue import Job, PacedQueue
from hubfleet.archive.symbol_counter import SymbolCounter
from hubfleet.archive.symbol_file import SymbolFile, build_seed, decode_file
from hubfleet.archive.symbol_transfer import RestoreRound, SymbolTransfer
from hubfleet.context import PeerContext
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import decode_bitmap, list_bits
from hubfleet.ledger.record import Commit
from hubfleet.ledger.snapshot import StoredCommit
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import ROUND_BUFFER_COUNT
from hubfleet.runtime.tasks import Signal, collect_responses, get_time
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

MAX_CONCURRENT_FETCHES = 16
MAX_ATTEMPT_COUNT = 16
"""A faulty machine can store wrong symbols with a valid checksum, so each attempt asks other peers."""


def decode_round(files: Collection[SymbolFile], needs_model: bool) -> tuple[Commit, bytearray | None]:
    """Return the verified commit, and with needs_model, the verified model. Raises ValueError. Blocks."""
    first = next(iter(files))
    symbols = {build_seed(file.record_hash, file.owner): file.symbols for file in files}
    record, model = decode_symbols(symbols, first.payload_sizes)
    # The peers of a recovery that was undone have no voters for the proposal that it kept.
    voters = next((file.voters for file in files if decode_bitmap(file.voters)), first.voters)
    commit = StoredCommit(bytes(record), voters).to_commit()
    if commit.record.hash != first.record_hash or (
        needs_model and not commit.record.body.model.matches(model)
    ):
        raise ValueError("the decoded record or model does not match its hash")
    return commit, model if needs_model else None


class RoundRestorer:
    def __init__(
        self,
        context: PeerContext,
        counter: SymbolCounter,
        transfer: SymbolTransfer,
        history: History,
        archive: Archive,
    ) -> None:
        self._context = context
        self._counter = counter
        self._transfer = transfer
        self._history = history
        self._archive = archive
        self._lock = asyncio.Lock()  # Bounds the memory to one round.
        self._queue = PacedQueue(context, self._run_job)
        context.messenger.serve(RestoreRound, self._serve_restoration)

    async def run(self) -> None:
        await self._queue.run(Signal())

    async def _serve_restoration(self, sender: int, request: RestoreRound, payload: Buffer) -> Reply:
        self._history.check_branch(request.branch)
        if request.branch.round < self._context.ledger.round:
            self._queue.add_job(request.branch.round, Job(sender, False, get_time(), get_time()))
        return True, b""

    async def _run_job(self, round_number: int, job: Job) -> None:
        try:
            await self.restore_round(round_number)
        except (OSError, PrunedError, UnavailableError) as error:
            logger.warning("cannot restore round %d: %s", round_number, error)

    async def restore_round(self, round_number: int) -> bool:
        """Return False, and do nothing, if a peer has an intact copy. Raises PrunedError or UnavailableError."""
        async with self._lock:
            try:
                return await self._restore_copy(round_number, needs_model=True)
            except (PrunedError, UnavailableError):
                if not self._history.is_pruned(round_number):  # It may have expired during the attempt.
                    raise
            return await self._restore_copy(round_number, needs_model=False)

    async def _restore_copy(self, round_number: int, needs_model: bool) -> bool:
        if await self._history.find_replicas(round_number, needs_model):
            return False
        commit, model = await self._decode_round(round_number, needs_model)
        await self._archive.space.measure_space()
        if not self._archive.space.has_room(may_use_working_space=True):
            raise UnavailableError(f"this peer has no disk space for round {round_number}; ask another peer")
        try:
            await self._archive.save_copy(commit, model)
        except OSError as error:
            raise UnavailableError(f"cannot write round {round_number}: {error}") from error
        self._history.check_retained(round_number, needs_model=False)
        logger.info("restored round %d from its symbols", round_number)
        return True

    async def _decode_round(self, round_number: int, needs_model: bool) -> tuple[Commit, bytearray | None]:
        context, count_symbols = self._context, self._counter.count_symbols
        if needs_model:
            layout = context.ledger.find_model_format(context.genesis, round_number).create_layout()
            context.check_memory(layout.model_size, ROUND_BUFFER_COUNT)
        counts = await count_symbols(round_number, list_bits(context.ledger.expected_peers), needs_model)
        if sum(counts.values()) < REQUIRED_SYMBOL_COUNT:
            counts = await count_symbols(round_number, context.roster.by_id, needs_model)
        for _ in range(MAX_ATTEMPT_COUNT):
            files = await self._fetch_files(round_number, counts, needs_model)
            try:
                return await context.disk.run(partial(decode_round, files.values(), needs_model))
            except ValueError as error:
                logger.warning("cannot decode round %d: %s", round_number, cause := str(error))
            if len(files) == sum(map(bool, counts.values())):
                break
            del files
        raise UnavailableError(f"round {round_number} cannot be decoded: {cause}")

    async def _fetch_files(
        self, round_number: int, counts: dict[int, int], needs_model: bool
    ) -> dict[int, SymbolFile]:
        """Return the files of random peers, with REQUIRED_SYMBOL_COUNT symbols if they have as many."""
        context, files, symbol_count = self._context, dict[int, SymbolFile](), 0
        owners = [peer_id for peer_id, count in counts.items() if count]
        context.rng.shuffle(owners)

        async def fetch_file(owner: int) -> SymbolFile:
            content = await self._transfer.fetch_file(owner, round_number, needs_model)
            return await context.disk.run(lambda: decode_file(context, content, round_number, owner))

        while owners and symbol_count < REQUIRED_SYMBOL_COUNT:
            batch = []
            while owners and symbol_count < REQUIRED_SYMBOL_COUNT:
                batch.append(owners.pop())
                symbol_count += counts[batch[-1]]
            files |= await collect_responses(batch, fetch_file, MAX_CONCURRENT_FETCHES)
            symbol_count = sum(counts[owner] for owner in files)
        if symbol_count < BLOCK_COUNT:
            raise UnavailableError(
                f"round {round_number} has no holder, and the {len(counts)} peers that answer have {symbol_count} "
                f"of the {REQUIRED_SYMBOL_COUNT} symbols that it needs; start the other members"
            )
        return files
