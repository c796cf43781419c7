"""Transfers symbol files: a peer's own for a restoration, or one that a replica encodes for the requester."""

import asyncio
from functools import partial
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.archive.erasure_code import REQUIRED_SYMBOL_COUNT
from hubfleet.archive.history import Branch, History
from hubfleet.archive.placement import ReplicaPlacement
from hubfleet.archive.queue import PAUSE_FACTOR
from hubfleet.archive.symbol_file import encode_file
from hubfleet.archive.symbol_store import SymbolStore
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.download import MAX_CHUNK_SECONDS
from hubfleet.errors import UnavailableError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import MAX_CHUNK_BYTES, Commit
from hubfleet.ledger.roster import PeerId
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.lru_cache import LruCache
from hubfleet.runtime.memory_limit import COPY_BUFFER_COUNT
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply

SERVING_SLOT_COUNT = 4

SymbolCount: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=REQUIRED_SYMBOL_COUNT)]


class FindEncoder(Message, frozen=True):
    """Answered with the receiver's id if it has the record of branch.round, and with needs_model, its model."""

    branch: Branch
    needs_model: bool = True


class RestoreRound(Message, frozen=True):
    """The sender has found no copy of branch.round. Answered once the receiver has queued the restoration."""

    branch: Branch


class ReadSymbols(Message, frozen=True):
    """Answered with a range of a symbol file of branch.round as the payload, which is short at the end."""

    has_bulk_response = True

    branch: Branch
    symbol_count: SymbolCount
    """0 selects the receiver's own file. Otherwise it encodes this many symbols of owner."""
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**48)]
    size: Annotated[int, msgspec.Meta(ge=1, le=MAX_CHUNK_BYTES)]
    needs_model: bool = True
    """False selects the symbols of the record alone."""
    owner: PeerId | None = None
    """None selects the sender."""


class ReadForRefresh(Message, frozen=True):
    """Has the site's proxy read the start of the range of request from source, for the sender.

    Answered with those bytes as the payload, with whether they end the file, and with the seconds of the read.
    """

    source: PeerId
    request: ReadSymbols


class SymbolTransfer:
    def __init__(
        self,
        context: PeerContext,
        symbols: SymbolStore,
        store: RoundStore,
        disseminator: ModelDisseminator,
        history: History,
        placement: ReplicaPlacement,
    ) -> None:
        self._context = context
        self._symbols = symbols
        self._store = store
        self._disseminator = disseminator
        self._history = history
        self._placement = placement
        self._encoding_lock = asyncio.Lock()  # Bounds the memory to one model.
        self.discard_encoded_files()
        context.messenger.serve(FindEncoder, self._serve_search)
        context.messenger.serve(ReadSymbols, self._serve_range, SERVING_SLOT_COUNT, sheds_load=True)
        context.messenger.serve(ReadForRefresh, self._serve_refresh)

    def discard_encoded_files(self) -> None:
        """The files that other peers read are cached, so that each is encoded once and not for each range."""
        self._files = LruCache[tuple[Branch, int, int, bool], Buffer](
            self._context.ledger.record.body.model.size, len
        )

    async def find_commit(self, round_number: int, needs_model: bool) -> Commit | None:
        """Return the commit if this disk has it, and with needs_model, its model and the memory for that.

        A cached record is no copy.
        """
        store = self._store
        if not store.has_record(round_number) or (needs_model and not store.list_models(round_number)):
            return None
        commit = await store.read_commit(round_number)
        has_memory = commit and self._context.memory_limit.has_room(
            commit.record.body.model.size, COPY_BUFFER_COUNT
        )
        is_usable = commit and (not needs_model or (store.has_round(commit) and has_memory))
        return commit if commit and is_usable and not self._history.is_undecided(commit) else None

    async def encode_copy(self, commit: Commit, owner: int, symbol_count: int, needs_model: bool) -> Buffer:
        """Return a symbol file from this peer's copy of commit. Raises OSError."""
        if not needs_model:
            return await self._context.disk.run(lambda: encode_file(commit, b"", owner, symbol_count))
        async with self._encoding_lock:
            if (model := await self._store.read_model(commit.round, commit.record.body.model)) is None:
                raise RefusedError(f"the model of round {commit.round} cannot be read")
            return await self._context.disk.run(lambda: encode_file(commit, model, owner, symbol_count))

    async def _get_served_commit(self, branch: Branch, needs_model: bool) -> Commit:
        self._history.check_branch(branch)
        self._store.check_responsive()
        if (commit := await self.find_commit(branch.round, needs_model)) is None:
            raise RefusedError(f"round {branch.round} is not here")
        return commit

    async def _serve_search(self, sender: int, request: FindEncoder, payload: Buffer) -> Reply:
        await self._get_served_commit(request.branch, request.needs_model)
        return self._context.peer_id, b""

    async def _serve_range(self, sender: int, request: ReadSymbols, payload: Buffer) -> Reply:
        branch, count, needs_model = request.branch, request.symbol_count, request.needs_model
        if not count and needs_model:
            return True, await self._symbols.read_range(branch.round, request.offset, request.size)
        owner = sender if request.owner is None else request.owner
        if (content := self._files.get(key := (branch, owner, count, needs_model))) is None:
            if count:
                commit = await self._get_served_commit(branch, needs_model)
                self._files.put(key, content := await self.encode_copy(commit, owner, count, needs_model))
            else:
                content = await self._symbols.read_record_symbols(branch.round)
        return True, content[request.offset : request.offset + request.size]

    async def find_encoder(self, round_number: int, needs_model: bool) -> int:
        """Return a peer with round_number, if possible a random replica with a fast link.

        If there is none, have a replica restore the round for a later call. Raises OSError or UnavailableError.
        """
        context, branch = self._context, self._history.get_branch(round_number)
        live_peers = context.ledger.expected_peers
        replicas = self._placement.select_replicas(round_number, lambda item: has_bit(live_peers, item))
        context.rng.shuffle(replicas)
        replicas.sort(key=lambda item: (not context.is_in_site(item), context.roster.is_slow_source(item)))
        request = FindEncoder(branch, needs_model)
        try:
            return await self._history.query_record_replica(round_number, request, int, replicas)
        except UnavailableError:
            if replicas:
                await self._history.call(context.rng.choice(replicas), RestoreRound(branch), bool)
            raise

    async def fetch_file(
        self, source: int, round_number: int, needs_model: bool, symbol_count: int = 0
    ) -> bytes:
        """Return a file that the caller must verify. Raises OSError.

        With symbol_count it is a refresh, which every peer of this site may run at once. So it is paced, and passes
        through the site's proxy.
        """
        context, history, content = self._context, self._history, bytearray()
        size, branch = context.ledger.record.body.model.chunk_size, history.get_branch(round_number)
        is_complete = False
        while not is_complete:
            await self._disseminator.wait_for_download()
            request = ReadSymbols(branch, symbol_count, len(content), size, needs_model)
            if symbol_count:
                (is_complete, seconds), data = await history.repair_proxy.call_proxy(
                    source, ReadForRefresh(source, request), tuple[bool, float]
                )
                link_seconds = len(context.site_peer_ids) * len(data) / history.get_link_rate(source)
                await asyncio.sleep(PAUSE_FACTOR * max(link_seconds, min(seconds, MAX_CHUNK_SECONDS)))
            else:
                data = await self._read_range(source, request)
                is_complete = len(data) < size
            content += data
        return bytes(content)

    async def _read_range(self, source: int, request: ReadSymbols) -> Buffer:
        return (await self._history.call(source, request, bool, MAX_CHUNK_SECONDS))[1]

    async def _serve_refresh(self, sender: int, message: ReadForRefresh, payload: Buffer) -> Reply:
        source, proxy = message.source, self._history.repair_proxy
        size = min(message.request.size, proxy.get_piece_size(source))
        request = msgspec.structs.replace(message.request, size=size, owner=sender)
        seconds, data = await proxy.read_piece(source, size, partial(self._read_range, source, request))
        return (len(data) < size, seconds), data
