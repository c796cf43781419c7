"""Epidemic spread of models. Catch-up is the same mechanism, aimed at the latest commit."""

import asyncio
import logging
import math
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.distribution.adverts import ALL_CHUNKS, AdvertExchange
from hubfleet.distribution.download import MAX_CHUNK_SECONDS, Download
from hubfleet.distribution.import_policy import find_upstream
from hubfleet.distribution.model_buffer import ModelBuffer, ReadModel
from hubfleet.distribution.round_store import RoundStore
from hubfleet.integrity.checksum import Projector
from hubfleet.integrity.model_check import find_model_error
from hubfleet.ledger.bitmap import encode_bitmap
from hubfleet.ledger.record import Commit, EncodedRecord, ModelManifest
from hubfleet.overlay.links import Links
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Debouncer, Signal, get_time
from hubfleet.transport.channel import Channel, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_WINDOW_BYTES, Pacer

logger = logging.getLogger(__name__)

UPLOAD_SLOT_COUNT = 8
ADVERTISED_ROUND_COUNT = 3
PARTIAL_ADVERT_DELAY = 0.02
LAGGING_COMMIT_COUNT = 4


class ModelDisseminator:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        current_plan: CurrentPlan,
        store: RoundStore,
        projector: Projector,
        report_error: Callable[[OSError], None],
    ) -> None:
        """report_error is told when a model cannot be written."""
        self.held: Commit | None = None
        """The latest committed round whose record and model are durable here."""
        self.held_changed = Signal()
        self.objected = Signal()
        self.catch_up_served_bytes = 0
        self.remote_served_bytes = 0
        """To peers of other sites."""
        self.get_excluded_sources: Callable[[], set[int]] = set
        """The neighbours that report a slow link or a fault. From another site, they serve only after a stall."""
        self._context = context
        self._links = links
        self._current_plan = current_plan
        self._store = store
        self._projector = projector
        self._next_check_time = -math.inf
        self._report_error = report_error
        self._changed = Signal(context.ledger_changed, store.changed)
        self._candidate: EncodedRecord | None = None
        self._download: Download | None = None
        self._cached: ModelBuffer | None = None
        self._adverts = AdvertExchange(context, links, self._on_advert)
        self._advert_timer = Debouncer(self._advertise)
        self._served_times: dict[int, float] = {}
        self._unheld_commit_count = 0
        """How often the ledger has advanced since this peer last held its latest round."""
        self._lan_pacer = Pacer(MAX_WINDOW_BYTES)
        self._wan_pacer = Pacer(model_size=context.ledger.record.body.model.size)
        context.messenger.serve(ReadModel, self._serve_model, UPLOAD_SLOT_COUNT, sheds_load=True)
        context.ledger_changed.subscribe(self._count_commit)
        store.changed.subscribe(self._on_store_changed)
        links.down_callbacks.append(self._on_link_down)

    @property
    def held_round(self) -> int:
        return self.held.round if self.held else -1

    @property
    def is_lagging(self) -> bool:
        """Whether rounds commit faster than this peer downloads them. The rounds of an outage count as one."""
        return self._unheld_commit_count >= LAGGING_COMMIT_COUNT

    def _count_commit(self) -> None:
        is_held = self.held_round >= self._context.ledger.round
        self._unheld_commit_count = 0 if is_held else self._unheld_commit_count + 1

    def set_candidate(self, record: EncodedRecord | None, model: Buffer | None = None) -> None:
        """Store the model of a proposed record. model is given by the peer that computed it."""
        if record and model is not None:
            self._cached = ModelBuffer(record.body.model, model)
        if record is not self._candidate:
            self._candidate = record
            self._changed.notify()

    def has_objection(self, record_hash: bytes | None, coordinator: int) -> bool:
        """Return whether the model of a proposed record has failed a check, whole or as coordinator serves it."""
        download = self._download
        if download is None or download.record.hash != record_hash:
            return False
        return download.is_rejected or coordinator in download.corrupt_sources

    def is_being_served(self, round_number: int) -> bool:
        """Return whether a slow neighbour is still reading this round."""
        oldest_time = get_time() - max(MAX_CHUNK_SECONDS, 2 * self._context.settings.failure_timeout)
        self._served_times = {
            number: time for number, time in self._served_times.items() if time > oldest_time
        }
        return round_number in self._served_times

    def has_remote_source(self, record: EncodedRecord) -> bool:
        """Return whether a neighbour in another site offers the whole model of record."""
        sources = self._list_sources(record).items()
        return any(chunks == ALL_CHUNKS and not self._context.is_in_site(item) for item, chunks in sources)

    async def read_model(self, round_number: int, manifest: ModelManifest) -> Buffer | None:
        """Return the verified model if it is in memory or on disk."""
        if (cached := self._cached) and cached.manifest == manifest:
            if await self._context.disk.run(lambda: manifest.matches(cached.data)):
                return cached.data.toreadonly()
            self._context.faults.report_own_fault("a model has changed in its memory")
            if self._cached is cached:
                self._cached = None
        return await self._store.read_model(round_number, manifest)

    async def wait_for_download(self) -> None:
        """Return once the download in progress, if any, has ended or no longer receives chunks."""
        download = self._download
        while download and download is self._download and not download.policy.is_starved(get_time()):
            await self._changed.wait(self._context.heartbeat_interval / 4)

    async def run(self) -> None:
        self._on_store_changed()
        while True:
            record = self._choose_record()
            if record is None:
                self._download = None
                await self._changed.wait()
                continue
            if self._download is None or self._download.record.hash != record.hash:
                self._download = await self._start_download(record)
            if self._download.buffer.is_complete:
                await self._finish_download(self._download)
            else:
                self._request_chunks(self._download)
                await self._changed.wait(self._context.heartbeat_interval / 4)

    def _request_chunks(self, download: Download) -> None:
        context, plan, buffer, now = self._context, self._current_plan.plan, download.buffer, get_time()
        avoided = self.get_excluded_sources().union(plan.hubs if plan and download.is_catch_up else ())
        if download.policy.lacks_fast_source:
            avoided = set()
        sources, missing = self._list_sources(download.record), buffer.all_chunks & ~buffer.chunks
        if download.record.round <= context.ledger.round:
            excluded = avoided | download.failing_sources
            peer_id = download.policy.find_new_source(sources, missing, excluded, now, context.rng)
            if peer_id is not None:
                self._links.add_link(peer_id)
        download.was_cut_off |= not self._links.has_quorum_contact()
        download.policy.has_only_path = self._links.may_have_only_path()
        local, remote = download.policy.split_sources(sources, missing, avoided, now)
        download.request_chunks(local, self._lan_pacer)
        download.request_chunks(remote, self._wan_pacer)

    def _list_sources(self, record: EncodedRecord) -> dict[int, int]:
        return self._adverts.list_sources(record.round, record.body.model.sha256)

    def _choose_record(self) -> EncodedRecord | None:
        """Finish the download in progress, so that a slow peer gets anywhere at all; else take the newest."""
        ledger, download = self._context.ledger, self._download
        candidate = self._candidate if self._candidate and self._candidate.round == ledger.round + 1 else None
        records = [
            record
            for record in (candidate, ledger.record)
            if record and not self._store.has_model(record.round, record.body.model.sha256)
        ]
        if download:
            commit = self._store.find_cached_commit(download.record.round)
            is_useful = (
                commit and commit.record.hash == download.record.hash and commit.round > self.held_round
            )
            # After an outage, an outdated model would double the time to the latest one (promise P4).
            is_useful = is_useful and not download.was_cut_off
            if is_useful and download.is_receiving(self._links.get_peer_ids()):
                return download.record
            if download.buffer.chunks and (is_useful or download.record in records):
                records.insert(0, download.record)
        for record in records:
            chunks = download.buffer.chunks if download and download.record.hash == record.hash else 0
            missing = (1 << len(record.body.model.chunk_digests)) - 1 & ~chunks
            if not missing or self._has_local_copy(record):
                return record
            sources = self._list_sources(record).values()
            # Neighbours with the same chunks may be about to get more, but may also all wait for each other.
            is_advancing = download and chunks and not download.policy.is_starved(get_time())
            if any(sources) and (is_advancing or any(available & missing for available in sources)):
                return record
        return records[0] if records else None

    def _has_local_copy(self, record: EncodedRecord) -> bool:
        sha256 = record.body.model.sha256
        is_cached = self._cached is not None and self._cached.manifest.sha256 == sha256
        return is_cached or self._store.has_model(self.held_round, sha256)

    async def _start_download(self, record: EncodedRecord) -> Download:
        abandoned_policy = self._download.policy if self._download else None
        self._download = None  # Frees the buffer of an abandoned download first.
        self._store.pinned_round = record.round
        manifest = record.body.model
        model = await self.read_model(self.held_round, manifest) if self._has_local_copy(record) else None
        is_catch_up = self.held_round < record.round - 1 and record.round <= self._context.ledger.round
        download = Download(self._context, record, ModelBuffer(manifest, model), is_catch_up, self._changed)
        download.is_behind = self.held_round < record.round - 1
        if abandoned_policy and is_catch_up:
            download.policy.continue_delays(abandoned_policy)
        if model is None and download.policy.is_importer and not is_catch_up:
            upstream = find_upstream(self._context.roster, self._context.member, record)
            if upstream is not None:
                self._links.add_link(upstream)
        download.on_progress = lambda: self._advert_timer.schedule(PARTIAL_ADVERT_DELAY)
        return download

    async def _verify_candidate(self, download: Download) -> bool:
        """Return whether the model may be stored, and so voted for. The check is repeated, as it may err too."""
        context, record = self._context, download.record
        if download.is_rejected and get_time() < self._next_check_time:
            await self._changed.wait(self._next_check_time - get_time())
            return False
        error = await self._find_error(record, download.buffer.data)
        if error and not download.is_rejected and await self._is_own_check_faulty(download):
            context.faults.report_own_fault("its check of a model gives wrong results")
        if error:
            download.is_rejected, self._next_check_time = True, get_time() + context.settings.failure_timeout
            logger.warning("not voting for the proposal of round %d: %s", record.round, error)
            self.objected.notify()
        return error is None

    async def _find_error(self, record: EncodedRecord, model: Buffer) -> str | None:
        body = record.body
        return await self._context.disk.run(
            lambda: find_model_error(self._projector, model, body.model.sha256, body.model_checksum)
        )

    async def _is_own_check_faulty(self, download: Download) -> bool:
        """Return whether a failed check passes if repeated, or fails for the held model, which a quorum verified."""
        if await self._find_error(download.record, download.buffer.data) is None:
            return True
        held = self.held
        if held is None or (model := await self.read_model(held.round, held.record.body.model)) is None:
            return False
        return await self._find_error(held.record, model) is not None

    async def _finish_download(self, download: Download) -> None:
        """A committed model needs only its chunk digests, since a quorum has checked the rest."""
        self._advertise()
        if download.record.round > self._context.ledger.round:
            if not await self._verify_candidate(download):
                return
        elif download.is_rejected:
            self._context.faults.report_own_fault("it rejected a model that a quorum has verified")
            self._download = None
            return
        self._cached = download.buffer
        try:
            await self._store.save_model(
                download.record.round, download.buffer.manifest.sha256, download.buffer.data
            )
        except OSError as error:
            self._report_error(error)
            await asyncio.sleep(self._context.heartbeat_interval)
        else:
            self._download = None

    def _on_store_changed(self) -> None:
        for round_number in sorted(self._store.recent_rounds, reverse=True):
            if round_number <= self.held_round:
                break
            commit = self._store.find_cached_commit(round_number)
            if commit and self._store.has_round(commit):
                self.held = commit
                if round_number >= self._context.ledger.round:
                    self._unheld_commit_count = 0
                self.held_changed.notify()
        self._advert_timer.schedule(PARTIAL_ADVERT_DELAY)

    def _advertise(self) -> None:
        latest_round = self._context.ledger.round
        rounds = {self.held_round, *range(latest_round + 1 - ADVERTISED_ROUND_COUNT, latest_round + 2)}
        rounds.update(number for number in list(self._served_times) if self.is_being_served(number))
        models: dict[tuple[int, bytes], bytes | None] = {}
        if (download := self._download) and (buffer := download.buffer).chunks:
            key = download.record.round, buffer.manifest.sha256
            models[key] = None if buffer.is_complete else encode_bitmap(buffer.chunks)
        for round_number in sorted(rounds):
            for sha256 in self._store.list_models(round_number):
                models[round_number, sha256] = None
        self._adverts.publish(models)

    def _on_advert(self) -> None:
        if self._download:
            self._changed.notify()

    async def _serve_model(self, sender: int, request: ReadModel, payload: Buffer) -> Reply:
        data = None
        for buffer in (self._cached, self._download and self._download.buffer):
            if data is None and buffer and buffer.manifest.sha256 == request.sha256:
                data = buffer.read(request)
        if data is None:
            if not self._store.has_model(request.round, request.sha256):
                self._advertise()
                self._adverts.repeat_advert()
                raise RefusedError(f"the model of round {request.round} is not here")
            data = await self._store.read_model_range(
                request.round, request.sha256, request.offset, request.size
            )
        if request.round < self.held_round or request.is_behind:
            self._served_times[request.round] = get_time()
        self.catch_up_served_bytes += len(data) * request.is_catch_up
        self.remote_served_bytes += 0 if self._context.is_in_site(sender) else len(data)
        return True, data

    def _on_link_down(self, channel: Channel) -> None:
        """A link that is merely retired stays open, but no longer detects a failure of its source."""
        if download := self._download:
            download.abandon_source(channel.peer_id, download.policy.step_seconds if channel.is_open else 0.0)
