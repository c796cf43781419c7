"""Serves and advertises the stored models and deltas, and the deltas and partial downloads in memory."""

import asyncio
import math
from collections.abc import Sequence
from functools import partial

from hubfleet.context import PeerContext
from hubfleet.dissemination.adverts import AdvertExchange
from hubfleet.dissemination.download import MAX_CHUNK_SECONDS
from hubfleet.dissemination.latest_model import LATEST_MODEL_PATH
from hubfleet.dissemination.model_buffer import ModelBuffer, ReadModel
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from hubfleet.ledger.record import Commit
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Debouncer, get_time
from hubfleet.store.deltas import DeltaFile
from hubfleet.store.files import ModelKey
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import BUSY_REASON, BusyError, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import Priority

UPLOAD_SLOT_COUNT = 8
DELTA_SLOT_COUNT = 64
"""For a delta in memory, whose replies need no buffer. A reader with a slow downlink keeps its slots for long."""
REPEAT_SLOT_COUNT = 2
ADVERTISED_ROUND_COUNT = 3
PARTIAL_ADVERT_DELAY = 0.02
STAGING_UPLINK_SHARE = 0.75
MAX_STAGING_DELAY_SECONDS = 1.0
STAGING_ROUND = 2**48
"""Takes the place of the round in the key of a staged model, which has none yet."""


class ChunkServer:
    def __init__(self, context: PeerContext, adverts: AdvertExchange, store: RoundStore) -> None:
        self.buffers: dict[ModelKey, ModelBuffer] = {}
        self.pinned_buffers: dict[ModelKey, ModelBuffer] = {}
        """The pinned model during its download."""
        self.pinned_key: ModelKey | None = None
        """The pinned model once the stable path has it. The store need not."""
        self.staged: ModelBuffer | None = None
        """The model of a pending Replacement, or the part that has arrived. ModelStaging sets it."""
        self.held_round = -1
        self.newest_delta_key: ModelKey = -1, b""
        """The committed model whose stored ancestry is served."""
        self.catch_up_served_bytes = 0
        self._context = context
        self.adverts = adverts
        self._store = store
        self._shard: tuple[int, int, Sequence[Buffer]] | None = None
        self._unexported_chunks = 0
        """The bitmap of the chunks of _shard that no other peer has read."""
        self._advert_timer = Debouncer(self.advertise)
        self._served_times: dict[int, float] = {}
        self._next_staging_time = -math.inf
        self._delta_read_times: dict[ModelKey, float] = {}
        context.messenger.serve(ReadModel, self._serve_chunks, DELTA_SLOT_COUNT, sheds_load=True)

    def set_held(self, held: Commit) -> None:
        self.held_round, self.newest_delta_key = held.round, (held.round, held.record.body.model.sha256)

    def list_delta_files(self) -> dict[int, DeltaFile]:
        return {item.round: item for item in self._store.deltas.list_ancestry(self.newest_delta_key)}

    def get_chunks(self, target: Target) -> int:
        buffer = self.buffers.get(target.key)
        return buffer.chunks if buffer else 0

    def get_site_chunks(self, target: Target) -> int:
        """Return the bitmap of the chunks that this peer has, or that a neighbour in its site offers."""
        chunks = self.get_chunks(target)
        for peer_id, offered in self.adverts.list_sources(target).items():
            chunks |= offered if self._context.is_in_site(peer_id) else 0
        return chunks

    def publish_shard(self, round_number: int, first_chunk: int, chunks: Sequence[Buffer]) -> None:
        """Serve encoded chunks as part of any delta of round_number, until the next call. Receivers verify them."""
        self._shard = round_number, first_chunk, chunks
        self._unexported_chunks = make_bitmap(
            [index for index, item in enumerate(chunks, first_chunk) if len(item)]
        )

    @property
    def retention_seconds(self) -> float:
        return max(MAX_CHUNK_SECONDS, 2 * self._context.settings.failure_timeout)

    def is_being_served(self, round_number: int) -> bool:
        """Return whether a slow neighbour is still reading this round."""
        oldest_time = get_time() - self.retention_seconds
        self._served_times = {
            number: time for number, time in self._served_times.items() if time > oldest_time
        }
        return round_number in self._served_times

    def release_buffers(self, newest: ModelKey) -> None:
        """Keep only the delta newest, that of the server momentum, and the one that a slow neighbour has read last.

        The reader of any further delta turns to the latest model, which is served from the disk.
        """
        oldest_time = get_time() - self.retention_seconds
        read_times = {
            key: time
            for key, time in self._delta_read_times.items()
            if key in self.buffers and time > oldest_time
        }
        last_read = max(read_times.keys() - {newest}, key=lambda key: (read_times[key], key), default=None)
        self._delta_read_times, change = read_times, self._context.ledger.last_change
        self.buffers = {
            key: buffer
            for key, buffer in self.buffers.items()
            if buffer.is_delta and key in (newest, last_read, change and (change.round, change.delta.sha256))
        }
        if self._shard and self._shard[0] < newest[0] and not self.is_being_served(self._shard[0]):
            self._shard = None

    def schedule_advert(self) -> None:
        self._advert_timer.schedule(PARTIAL_ADVERT_DELAY)

    def _list_buffers(self) -> dict[ModelKey, ModelBuffer]:
        """A pinned round that is also being caught up has two buffers, of which the fuller one is served."""
        staged = {(STAGING_ROUND, self.staged.manifest.sha256): self.staged} if self.staged else {}
        pinned = {
            key: buffer
            for key, buffer in self.pinned_buffers.items()
            if key not in self.buffers or buffer.chunks.bit_count() > self.buffers[key].chunks.bit_count()
        }
        return self.buffers | pinned | staged

    def advertise(self) -> None:
        latest_round = self._context.ledger.round
        rounds = {self.held_round, *range(latest_round + 1 - ADVERTISED_ROUND_COUNT, latest_round + 2)}
        rounds.update(number for number in list(self._served_times) if self.is_being_served(number))
        rounds.update(self._context.roster.pins.values())
        models: dict[ModelKey, bytes | None] = {
            key: None if buffer.is_complete else encode_bitmap(buffer.chunks)
            for key, buffer in self._list_buffers().items()
            if buffer.chunks
        }
        if self.pinned_key:
            models[self.pinned_key] = None
        for round_number in sorted(rounds):
            for sha256 in self._store.list_models(round_number):
                models[round_number, sha256] = None
        self.adverts.publish(models, self.list_delta_files())

    def correct_adverts(self) -> None:
        """Tell every neighbour at once what is no longer offered."""
        self.advertise()
        self.adverts.repeat_advert()

    def _read_memory(self, request: ReadModel) -> Buffer | None:
        buffer = self._list_buffers().get((request.round, request.sha256))
        if buffer and (data := buffer.read(request)) is not None:
            return data
        if request.is_delta and self._shard and self._shard[0] == request.round:
            _, first_chunk, chunks = self._shard
            parts: list[Buffer] = []
            for chunk in (
                chunks[request.first_chunk - first_chunk :] if request.first_chunk >= first_chunk else ()
            ):
                parts.append(chunk)
                if sum(map(len, parts)) == request.size:
                    return b"".join(parts) if len(parts) > 1 else chunk
        return None

    def _admit_shard_reader(self, sender: int, request: ReadModel) -> None:
        """A candidate delta is lost with its hub until each chunk has left it, so repeats get only a spare uplink."""
        context, buffer = self._context, self.buffers.get((request.round, request.sha256))
        if (
            buffer
            and self._unexported_chunks
            and request.round > context.ledger.round
            and sender != context.peer_id
        ):
            chunks = buffer.get_requested_chunks(request) & self._unexported_chunks
            is_repeat = not chunks and not context.is_in_site(sender)
            if is_repeat and context.messenger.count_queued_replies(ReadModel) >= REPEAT_SLOT_COUNT:
                raise BusyError(BUSY_REASON)
            self._unexported_chunks &= ~chunks

    async def _pace_staging(self, size: int) -> None:
        """Send the chunks in turn. Many at once would fill a slow uplink, which the round's requests need too."""
        member, now = self._context.member, get_time()
        if member.uplink_mbit is None:
            return
        delay = max(0.0, self._next_staging_time - now)
        seconds = size / (STAGING_UPLINK_SHARE * member.uplink_bytes_per_second)
        is_downloading = not self._context.transfer_engine.wan_downlink.has_room(Priority.ARCHIVE)
        if max(delay, seconds if is_downloading else 0.0) > MAX_STAGING_DELAY_SECONDS:
            raise RefusedError("other transfers need the uplink")
        self._next_staging_time = now + delay + seconds
        await asyncio.sleep(delay)

    async def _serve_chunks(self, sender: int, request: ReadModel, payload: Buffer) -> Reply:
        is_in_memory = request.is_delta and (request.round, request.sha256) in self.buffers
        used_slot_count = DELTA_SLOT_COUNT - self._context.messenger.count_free_slots(ReadModel)
        if used_slot_count > UPLOAD_SLOT_COUNT and not is_in_memory and sender != self._context.peer_id:
            raise BusyError(BUSY_REASON)
        if request.round == STAGING_ROUND and not self._context.is_in_site(sender):
            await self._pace_staging(request.size)
        if self._shard and self._shard[0] == request.round:
            self._admit_shard_reader(sender, request)
        data, key = self._read_memory(request), (request.round, request.sha256)
        if data is None and key == self.pinned_key and not self._store.has_model(*key):
            read = partial(self._context.disk.read, LATEST_MODEL_PATH, request.offset, request.size)
            data = await self._context.disk.run(read)
        if (
            data is None
            and request.is_delta
            and (file := self.list_delta_files().get(request.round) or await self._store.find_delta(*key))
        ):
            self._store.check_responsive()
            data = await self._store.run_on_disk(
                partial(self._store.files.read, file.name, request.offset, request.size)
            )
        if data is None:
            if not self._store.has_model(*key):
                self.correct_adverts()
                raise RefusedError(f"these chunks of round {request.round} are not here")
            self._store.check_responsive()
            data = await self._store.read_model_range(
                request.round, request.sha256, request.offset, request.size
            )
        if request.round < self.held_round or request.is_behind:
            self._served_times[request.round] = get_time()
            if request.is_delta:
                self._delta_read_times[request.round, request.sha256] = get_time()
        self.catch_up_served_bytes += len(data) * request.is_catch_up
        return True, data
