"""Spreads the model of a Replacement to the memory of a quorum, beside the rounds, before its change is offered.

One StagingState is gossiped over the links, and the highest one wins. Its source raises the sequence for as long as
the operator's command polls, and each peer drops the model once that has ended. The chunks travel as those of a
round do, at a lower priority. Nothing here is durable, and no vote depends on it: the round that commits the
change stores the model as any other (rule S3). See journal/model-set-stopped-all-commits.md.
"""

import math
from contextlib import suppress
from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.dissemination.background_import import BackgroundImport
from hubfleet.dissemination.chunk_server import STAGING_ROUND
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.download import Download
from hubfleet.dissemination.import_policy import find_upstream
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, list_bits
from hubfleet.ledger.record import ModelManifest, RoundNumber
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.lazy_broadcast import LazyBroadcast
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import ROUND_BUFFER_COUNT
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import Priority

LEASE_TIMEOUT_FACTOR = 10
"""In failure timeouts. The source raises the sequence once per failure timeout."""
COUNT_SEQUENCE_COUNT = 4
"""The holders are counted anew after this many sequences, since a restart loses the model."""
EXPORT_TIMEOUT_FACTOR = 6
POLL_HEARTBEATS = 0.25


class StagingState(Message, frozen=True):
    is_coalescible = True

    sequence: Annotated[int, msgspec.Meta(ge=0, le=2**48)] = 0
    is_ended: bool = True
    sha256: bytes = b""
    source: PeerId = 0
    replacement_round: RoundNumber = 0
    """The source's Roster.last_replacement_round. A later one ends the staging."""
    holders: bytes = b""
    """Bitmap of the peers that have the whole model."""
    sent_percent: int = 0
    """The largest part of the model that a peer outside the source's site has."""

    @property
    def rank(self) -> tuple[int, bool, bytes, int]:
        return self.sequence, self.is_ended, self.sha256, self.source

    @property
    def count_id(self) -> tuple[int, bytes]:
        """The progress of two states is merged only if this is equal."""
        return self.sequence // COUNT_SEQUENCE_COUNT, self.sha256


class GetStagedManifest(Message, frozen=True):
    sha256: bytes


class ModelStaging:
    def __init__(self, context: PeerContext, links: Links, disseminator: ModelDisseminator) -> None:
        self._context = context
        self._links = links
        self._disseminator = disseminator
        self._server = disseminator.server
        self._state = StagingState()
        self._sequence_time = -math.inf
        """When _state got its sequence."""
        self._command_expiry_time = -math.inf
        """Until then, this peer is a source."""
        self._manifest: ModelManifest | None = None
        self._informant: int | None = None
        """The neighbour that has sent _state."""
        self._import: BackgroundImport | None = None
        self._link_time = -math.inf
        self._is_running = False
        self._changed = Signal(context.ledger_changed)
        self._broadcast = LazyBroadcast(context, links, POLL_HEARTBEATS)
        context.messenger.subscribe(StagingState, self._on_state)
        context.messenger.serve(GetStagedManifest, self._serve_manifest)
        links.up_callbacks.append(self._on_link_up)

    @property
    def _is_active(self) -> bool:
        state = self._state
        return not state.is_ended and self._context.roster.last_replacement_round <= state.replacement_round

    def find_rival_source(self, sha256: bytes) -> int | None:
        """Return the source of another model than sha256, since the fleet stages one at a time."""
        return self._state.source if self._is_active and self._state.sha256 != sha256 else None

    def find_own_manifest(self, sha256: bytes) -> ModelManifest | None:
        """Return the manifest of the model sha256, if this peer is a source of it."""
        is_source = self._is_active and get_time() < self._command_expiry_time
        return self._manifest if is_source and self._state.sha256 == sha256 else None

    def start_source(self, model: ModelBuffer, expiry_time: float) -> None:
        """Stage model until expiry_time. find_rival_source must have returned None."""
        self._announce(model.manifest.sha256)
        self._manifest, self._import, self._command_expiry_time = model.manifest, None, expiry_time
        self._server.staged = model
        self._server.advertise()

    def extend_source(self, sha256: bytes, expiry_time: float) -> None:
        if self.find_own_manifest(sha256):
            self._command_expiry_time = max(self._command_expiry_time, expiry_time)

    def count_holders(self) -> int:
        return (decode_bitmap(self._state.holders) & self._context.roster.bitmap).bit_count()

    @property
    def sent_percent(self) -> int:
        return self._state.sent_percent

    def _create_target(self, manifest: ModelManifest) -> Target:
        live_peers = self._context.ledger.expected_peers
        return Target(
            STAGING_ROUND, manifest, (self._state.source,), live_peers, manifest, None, may_be_stored=True
        )

    def _announce(self, sha256: bytes, is_ended: bool = False) -> None:
        context, sequence = self._context, self._state.sequence + 1
        self._merge_state(
            StagingState(sequence, is_ended, sha256, context.peer_id, context.roster.last_replacement_round)
        )

    def _on_link_up(self, channel: Channel) -> None:
        if self._is_active:
            channel.send(self._state)

    def _on_state(self, channel: Channel, state: StagingState) -> None:
        if state.rank > self._state.rank:
            self._informant = channel.peer_id
        self._merge_state(state)
        if state == self._state:
            self._broadcast.skip_link(channel)
        elif state.rank < self._state.rank and not state.is_ended and not self._is_active:
            channel.send(self._state)  # A source that has restarted must exceed this sequence.

    def _merge_state(self, state: StagingState) -> None:
        known = self._state
        latest, other = (state, known) if state.rank > known.rank else (known, state)
        is_own = latest.sha256 == known.sha256 and get_time() < self._command_expiry_time
        if latest.is_ended and self._is_active and get_time() < self._command_expiry_time:
            # The end is that of an earlier staging, or of another source of this model.
            self._state = msgspec.structs.replace(known, sequence=latest.sequence)
            self._announce(known.sha256)
            return
        if latest.count_id == other.count_id and not (latest.is_ended or other.is_ended):
            holders = decode_bitmap(latest.holders) | decode_bitmap(other.holders)
            sent_percent = max(latest.sent_percent, other.sent_percent)
            latest = msgspec.structs.replace(
                latest, holders=encode_bitmap(holders), sent_percent=sent_percent
            )
        if latest == known:
            return
        if latest.sha256 != known.sha256:
            self._release_model()
        if not is_own:
            self._command_expiry_time = -math.inf
        if is_new := latest.rank != known.rank:
            self._sequence_time = get_time()
        self._state = latest
        self._broadcast.send(latest, lambda channel: is_new)
        self._changed.notify()
        if not self._is_running and self._is_active:
            self._is_running = True
            self._context.tasks.spawn(self._run())

    def _release_model(self) -> None:
        self._manifest = self._import = self._server.staged = None
        self._server.schedule_advert()

    async def _run(self) -> None:
        context = self._context
        while not self._state.is_ended:
            state, age = self._state, get_time() - self._sequence_time
            is_source = self._is_active and get_time() < self._command_expiry_time
            if is_source and age > context.settings.failure_timeout:
                self._announce(state.sha256)
            elif not is_source and self._command_expiry_time > -math.inf and self._is_active:
                self._command_expiry_time = -math.inf
                self._announce(state.sha256, is_ended=True)
            elif age > LEASE_TIMEOUT_FACTOR * context.settings.failure_timeout:
                self._state = msgspec.structs.replace(state, is_ended=True)
            elif self._is_active:
                await self._advance_download()
                await self._changed.wait(POLL_HEARTBEATS * context.heartbeat_interval)
            elif self._disseminator.held_round < context.roster.last_replacement_round:
                await self._changed.wait(context.heartbeat_interval)  # That download may need the chunks.
            else:
                self._state = msgspec.structs.replace(state, is_ended=True)
        self._release_model()
        self._is_running, self._command_expiry_time = False, -math.inf

    async def _advance_download(self) -> None:
        context, server = self._context, self._server
        if server.staged is None:
            await self._create_buffer()
        if (buffer := server.staged) is None:
            return
        self._report_progress(buffer)
        if buffer.is_complete:
            self._import = None
            self._link_other_site()
            return
        if buffer in server.buffers.values():
            return  # The round of the change has taken the download over.
        target, now = self._create_target(buffer.manifest), get_time()
        if self._import is None:
            download = Download(
                context, target, buffer, False, False, self._changed, server.schedule_advert, Priority.ARCHIVE
            )
            self._import = BackgroundImport(context, self._links, self._disseminator, download)
        download = self._import.download
        sources, missing = self._list_sources(download), buffer.all_chunks & ~buffer.chunks
        is_supplied = any(chunks & missing for chunks in sources.values())
        if download.policy.is_importer and not is_supplied and now > self._link_time:
            self._link_time = now + context.settings.failure_timeout  # Links are redrawn, and peers fail.
            if (upstream := find_upstream(context.roster, context.member, target)) is not None:
                self._links.add_link(upstream)
        self._import.request_chunks(sources)

    def _list_sources(self, download: Download) -> dict[int, int]:
        """Of its site only the source exports, unless that stalls, since all boxes would send each chunk repeatedly."""
        context, source = self._context, self._state.source
        sources = self._server.adverts.list_sources(download.target)
        chunk_seconds = download.target.manifest.chunk_size / download.policy.get_rate(source)
        stall_timeout = EXPORT_TIMEOUT_FACTOR * (context.settings.failure_timeout + chunk_seconds)
        if context.is_in_site(source) or download.get_idle_seconds() > stall_timeout:
            return sources
        site = context.get_site(source)
        return {
            key: chunks for key, chunks in sources.items() if key == source or context.get_site(key) != site
        }

    def _link_other_site(self) -> None:
        """A source that is no gateway and cannot be dialled has no link over which to export."""
        context, now = self._context, get_time()
        if self._state.source != context.peer_id or self._links.list_remote() or now < self._link_time:
            return
        self._link_time = now + context.settings.failure_timeout
        live_peers = list_bits(context.ledger.expected_peers & context.roster.bitmap)
        if peer_ids := [
            item for item in live_peers if context.is_dialable(item) and not context.is_in_site(item)
        ]:
            self._links.add_link(context.rng.choice(peer_ids))

    def _report_progress(self, buffer: ModelBuffer) -> None:
        context, state = self._context, self._state
        is_sent = not context.is_in_site(state.source)
        sent_percent = 100 * buffer.chunks.bit_count() // buffer.all_chunks.bit_count() if is_sent else 0
        holders = encode_bitmap(buffer.is_complete << context.peer_id)
        self._merge_state(msgspec.structs.replace(state, holders=holders, sent_percent=sent_percent))

    async def _create_buffer(self) -> None:
        """The buffer is complete at once if a stored round has the model."""
        context, sha256, manifest = self._context, self._state.sha256, self._manifest
        if manifest is None and (neighbours := self._links.get_peer_ids()):
            informant, self._informant = self._informant, None
            peer_id = informant if informant in neighbours else context.rng.choice(neighbours)
            with suppress(OSError):
                manifest, _ = await context.messenger.call(peer_id, GetStagedManifest(sha256), ModelManifest)
        if manifest is None or not manifest.sha256 == sha256 == self._state.sha256:
            return
        self._manifest = manifest
        if not context.memory_limit.has_room(manifest.size, ROUND_BUFFER_COUNT):
            return  # So no model is offered that only a minority can follow, whoever answered the admission.
        model = await self._disseminator.read_local_copy(self._create_target(manifest))
        if self._manifest is manifest and self._server.staged is None:
            self._server.staged = ModelBuffer(manifest, model)
            self._server.schedule_advert()

    async def _serve_manifest(self, sender: int, request: GetStagedManifest, payload: Buffer) -> Reply:
        if self._manifest is None or self._manifest.sha256 != request.sha256:
            raise RefusedError("the manifest of that staged model is not here")
        return self._manifest, b""
