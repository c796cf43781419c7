"""Gets each round's model onto this peer's disk, from the chunks that its neighbours offer.

A peer that has the parent model fetches the round's delta, starting while it is only a candidate delta, and computes
the model itself. Any other peer fetches the whole model of the latest commit, which is the catch-up. If its site
already imports the delta, it copies the parent over the LAN instead, and joins that import.
"""

import asyncio
import dataclasses
import hashlib
import logging
import math
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial

from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.codec.chunks import ChunkCodec
from hubfleet.context import PeerContext
from hubfleet.dissemination.adverts import AdvertExchange, ModelKey
from hubfleet.dissemination.chunk_server import ChunkServer
from hubfleet.dissemination.download import Download
from hubfleet.dissemination.import_policy import find_upstream
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.rebuild import (
    WrongModelError,
    decode_delta,
    find_wrong_chunks,
    is_valid_delta,
    rebuild_model,
)
from hubfleet.dissemination.remote_source import RemoteSourceSearch
from hubfleet.dissemination.target import Target
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from hubfleet.ledger.record import Commit, EncodedRecord, ModelManifest
from hubfleet.overlay.links import Links
from hubfleet.overlay.plan import CandidateDelta, CandidateProgress, CandidateResult, CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Channel

logger = logging.getLogger(__name__)

LAGGING_COMMIT_COUNT = 4
PARENT_CHUNK_TIMEOUT_SECONDS = 3.0  # A neighbour with a hung disk still advertises its models.
WRONG_MODEL_REASON = "it computes another model than a quorum, from the same delta"


@dataclasses.dataclass
class _CandidateState:
    candidate: CandidateDelta
    ballot: Hashable
    is_evaluated: bool = False
    """Whether this peer has rebuilt the model, or found a wrong chunk, under ballot."""
    wrong_chunks: int = 0
    result: CandidateResult | None = None


class ModelDisseminator:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        current_plan: CurrentPlan,
        store: RoundStore,
        calculator: ChecksumCalculator,
        report_error: Callable[[OSError], None],
        get_excluded_sources: Callable[[], set[int]],
        fetch_record: Callable[[int, Sequence[int]], Awaitable[Commit]],
    ) -> None:
        """report_error is told when a model cannot be written. get_excluded_sources returns the neighbours that
        report a slow link or a fault. From another site, they serve only after a stall.
        fetch_record is History.fetch_record.
        """
        self.held: Commit | None = None
        """The latest committed round whose record and model are durable here."""
        self.offered: ModelBuffer | None = None
        """The model of the Replacement that an operator submits through this peer."""
        self.held_changed = Signal()
        self.result_changed = Signal()
        self._context = context
        self._links = links
        self._current_plan = current_plan
        self._store = store
        self._calculator = calculator
        self._codec = ChunkCodec(calculator.layout, calculator.chunk_size)
        self._report_error = report_error
        self._get_excluded_sources = get_excluded_sources
        self._fetch_record = fetch_record
        self._changed = Signal(context.ledger_changed, store.changed)
        self._candidate: _CandidateState | None = None
        self._proposal: EncodedRecord | None = None
        self._download: Download | None = None
        self._cached: ModelBuffer | None = None
        """The model that was stored last."""
        self._failed_delta: ModelKey | None = None
        """The latest delta from which this peer has computed another model than that of its record."""
        self._abandoned_chunks: dict[ModelKey, int] = {}
        """Two peers must not keep returning to each other's parts of a model that no source has any longer."""
        self._parent_record: EncodedRecord | None = None
        """The latest skipped round whose model is needed for the site's delta. It is never imported for itself."""
        self._parent_record_task: asyncio.Task[None] | None = None
        self._awaited_model: Target | None = None
        """The model whose parent is being copied over the LAN."""
        self._failed_parent_round: int | None = None
        """The latest round whose copy over the LAN has timed out."""
        self._next_check_time = self._save_time = -math.inf
        self._unheld_commit_count = 0
        """How often the ledger has advanced since this peer last held its latest round."""
        self._adverts = AdvertExchange(context, links, self._on_advert)
        self._remote_search = RemoteSourceSearch(context, links, self._adverts, lambda: self._download)
        self.server = ChunkServer(context, self._adverts, store)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        store.changed.subscribe(self._on_store_changed)
        links.down_callbacks.append(self._on_link_down)

    @property
    def held_round(self) -> int:
        return self.held.round if self.held else -1

    @property
    def is_lagging(self) -> bool:
        """Whether rounds commit faster than this peer downloads them. The rounds of an outage count as one."""
        return self._unheld_commit_count >= LAGGING_COMMIT_COUNT

    def _on_ledger_changed(self) -> None:
        is_held = self.held_round >= self._context.ledger.round
        self._unheld_commit_count = 0 if is_held else self._unheld_commit_count + 1
        self._candidate = None

    def set_candidate(self, candidate: CandidateDelta, ballot: Hashable) -> None:
        """Compute the open round's model from candidate. Each plan or ballot repeats that, in case it went wrong."""
        state, calculator = self._candidate, self._calculator
        if candidate.delta and not (
            is_valid_delta(calculator, candidate.delta) and calculator.is_well_formed(candidate.checksum)
        ):
            return
        if state is None or (state.candidate.plan_id, state.ballot) != (candidate.plan_id, ballot):
            self._candidate = _CandidateState(
                candidate,
                ballot,
                result=state.result if state and state.candidate.id == candidate.id else None,
            )
            self._changed.notify()

    def set_proposal(self, record: EncodedRecord) -> None:
        """Store the model of a proposed record."""
        if record is not self._proposal:
            self._proposal, state = record, self._candidate
            if (
                state
                and state.result
                and record.body.delta
                and state.candidate.delta == record.body.delta
                and state.result.model != record.body.model
            ):
                self._context.faults.report_own_fault(WRONG_MODEL_REASON)
            self._changed.notify()

    def get_candidate_progress(self) -> CandidateProgress | None:
        context, state, download = self._context, self._candidate, self._download
        if state is None:
            return None
        round_number, result = context.ledger.round + 1, state.result
        buffer = self.server.buffers.get((round_number, state.candidate.id))
        chunks = buffer.chunks & ~state.wrong_chunks if buffer else 0
        # A site that is a quorum needs no link for a commit.
        near_peers = (
            [context.peer_id]
            if len(context.site_peer_ids) >= context.roster.quorum_size
            else context.site_peer_ids
        )
        for hub, shard in state.candidate.shards.items():
            chunks &= ~make_bitmap(shard) if hub in near_peers else -1
        if delta := state.candidate.delta:  # An empty chunk needs no hub.
            chunks |= (1 << len(delta.chunk_digests)) - 1 & ~delta.nonempty_chunks & ~state.wrong_chunks
        is_needed = download is not None and download.target.round >= context.ledger.round
        is_stored = result is not None and self._store.has_model(round_number, result.model.sha256)
        return CandidateProgress(
            state.candidate.id,
            encode_bitmap(chunks),
            is_advancing=bool(download and is_needed and not download.policy.is_starved(get_time())),
            replicas=((result, (context.peer_id,)),) if result and is_stored else (),
        )

    async def read_model(self, round_number: int, manifest: ModelManifest) -> Buffer | None:
        """Return the verified model if it is in memory or on disk."""
        if self.offered and self.offered.manifest == manifest:
            return self.offered.data
        if (cached := self._cached) and cached.manifest == manifest:
            if await self._context.disk.run(lambda: manifest.matches(cached.data)):
                return cached.data.toreadonly()
            self._context.faults.report_own_fault("a model has changed in its memory")
            if self._cached is cached:
                self._cached = None
        return await self._store.read_model(round_number, manifest)

    async def wait_for_download(self, allowed_seconds: float = 0.0) -> None:
        """Return once any download in progress has ended, is starved, or will take less than allowed_seconds."""
        download = self._download
        while download and download is self._download and not download.policy.is_starved(get_time()):
            if download.estimate_total_seconds() < allowed_seconds:
                return
            await self._changed.wait(self._context.heartbeat_interval / 4)

    async def run(self) -> None:
        self._on_store_changed()
        while True:
            if (target := self._choose_target()) is None:
                self._download = None
                self._remote_search.update_polling()
                self._release_buffers()
                await self._changed.wait(self.server.retention_seconds if self._cached else math.inf)
                continue
            if self._download is None or self._download.target.key != target.key:
                self._download = await self._start_download(target)
            download = self._download
            download.target = target
            if download.buffer.is_complete:
                self.server.advertise()
                await (self._finish_delta if target.parent else self._finish_model)(target, download.buffer)
            else:
                self._remote_search.update_polling()
                self._request_chunks(download)
                await self._changed.wait(self._context.heartbeat_interval / 4)
            del download

    def _release_buffers(self) -> None:
        """Keep the newest delta in memory. The newest model is also on disk, so it stays only for its first readers."""
        context, state, now = self._context, self._candidate, get_time()
        delta, latest_round = context.ledger.record.body.delta, context.ledger.round
        newest = (
            (latest_round + 1, state.candidate.id)
            if state
            else (latest_round, delta.sha256 if delta else b"")
        )
        self.server.release_buffers(newest)
        if now > self._save_time + self.server.retention_seconds:
            self._cached = None

    def _list_targets(self) -> list[Target]:
        """Return the ways to the models that this peer lacks: the newest round first, and a delta before a model."""
        ledger, state, targets = self._context.ledger, self._candidate, []
        candidate = self._proposal if self._proposal and self._proposal.round == ledger.round + 1 else None
        if state and not state.is_evaluated and (model := state.candidate.model):
            hubs = state.candidate.hubs
            targets.append(Target(ledger.round + 1, model, hubs, ledger.record.live_peers, None, None))
        elif state and not state.is_evaluated and (parent := self._find_parent(ledger.round + 1)):
            delta = state.candidate.delta or ModelManifest.from_chunk_digests(0, 1, ())
            targets.append(
                Target(ledger.round + 1, delta, state.candidate.hubs, ledger.record.live_peers, None, parent)
            )
        for record in filter(None, (candidate, ledger.record)):
            targets += self._list_record_targets(record)
        return targets

    def _list_record_targets(self, record: EncodedRecord) -> list[Target]:
        """With narrow dtypes the delta is larger than the model, so it is used only if the site has enough of it."""
        is_skipped = self._parent_record is not None and self._parent_record.round == record.round
        if is_skipped or self._store.has_model(record.round, record.body.model.sha256):
            return []
        parent = (
            self._find_parent(record.round) if is_valid_delta(self._calculator, record.body.delta) else None
        )
        model, delta = Target.from_record(record), Target.from_record(record, parent)
        is_smaller = delta.count_missing_bytes(self._get_site_chunks(delta)) <= model.manifest.size
        return [delta, model] if parent and is_smaller and delta.key != self._failed_delta else [model]

    def _find_parent_record(self, round_number: int) -> EncodedRecord | None:
        if self._parent_record and self._parent_record.round == round_number - 1:
            return self._parent_record
        ledger = self._context.ledger
        commit = (
            ledger.commit
            if ledger.round == round_number - 1
            else self._store.find_cached_commit(round_number - 1)
        )
        return commit.record if commit else None

    def _find_parent(self, round_number: int) -> ModelManifest | None:
        record = self._find_parent_record(round_number)
        is_stored = record and self._store.has_model(record.round, record.body.model.sha256)
        return record.body.model if record and is_stored else None

    def _choose_target(self) -> Target | None:
        download = self._download
        if self._awaited_model and download and download.get_idle_seconds() > PARENT_CHUNK_TIMEOUT_SECONDS:
            self._failed_parent_round = download.target.round
        if self._awaited_model and (parent := self._find_parent_in_site(self._awaited_model)):
            return parent
        target = self._choose_import()
        parent = self._find_parent_in_site(target) if target else None
        self._awaited_model = target if parent else None
        return parent or target

    def _find_parent_in_site(self, model: Target) -> Target | None:
        """Return the parent of a committed model, if the site has all of it, and imports the delta of model.

        With the parent, this peer takes each chunk of the delta at once, so the import survives its importer.
        """
        is_needed = self.held_round < model.round <= self._context.ledger.round
        if not (is_needed and self._get_awaited_delta_chunks(model)) or self._find_parent(model.round):
            return None
        has_failed = self._failed_parent_round == model.round - 1
        if has_failed or not model.count_missing_bytes(self._get_site_chunks(model)):
            return None
        if (record := self._find_parent_record(model.round)) is None:
            if self._parent_record_task is None or self._parent_record_task.done():
                self._parent_record_task = self._context.tasks.spawn(self._fetch_parent_record(model))
            return None
        parent = Target.from_record(record)
        if parent.count_missing_bytes(self._get_site_chunks(parent)):
            return None
        self._parent_record = record
        return parent

    async def _fetch_parent_record(self, model: Target) -> None:
        assert model.record is not None and model.record.body.delta is not None
        context = self._context
        sources = self._adverts.list_sources(model.round, model.record.body.delta.sha256)
        try:
            commit = await self._fetch_record(model.round - 1, list(filter(context.is_in_site, sources)))
        except (PrunedError, UnavailableError):
            commit = None
        if commit and commit.record.hash == model.record.body.parent_hash:
            self._parent_record = commit.record
            self._changed.notify()
        else:
            await asyncio.sleep(context.settings.failure_timeout)

    def _choose_import(self) -> Target | None:
        """Finish the download in progress, so that a slow peer gets anywhere at all; else take the newest."""
        if shared := self._find_site_target():
            return shared
        targets, download = self._list_targets(), self._download
        if download:
            current = next((item for item in targets if item.key == download.target.key), None)
            # After an outage, an outdated model would double the time to the latest one (promise P4).
            committed = None if download.was_cut_off else self._find_committed(download.target)
            if committed and download.is_receiving(
                [*self._links.get_peer_ids(), *self._adverts.remote_sources]
            ):
                return committed
            if download.buffer.chunks and (resumed := committed or current):
                targets.insert(0, resumed)
        for target in targets:
            chunks = self._get_chunks(target)
            missing = target.manifest.nonempty_chunks & ~chunks
            if not missing or self._has_local_copy(target):
                return target
            sources = self._adverts.list_sources(*target.key)
            # Neighbours with the same chunks may be about to get more, but may also all wait for each other.
            is_advancing = download and chunks and not download.policy.is_starved(get_time())
            if download and target.round < self._context.ledger.round and download.last_source not in sources:
                is_advancing = False  # Its supplier has turned to a newer round.
            if any(sources.values()) and (is_advancing or any(item & missing for item in sources.values())):
                return target
        return targets[0] if targets else None

    def _find_site_target(self) -> Target | None:
        """Return the import in this site that is nearest to its end, unless this peer already has chunks of it.

        Peers that lag become free at different times. If each took the newest round, all would share one link.
        """
        download = self._download
        own = download.target if download and download.buffer.chunks else None
        ranks: dict[ModelKey, tuple[int, int]] = {}
        targets = [] if own is None else [own]
        for round_number in sorted(self._adverts.list_site_downloads()):
            if commit := self._store.find_cached_commit(round_number):
                for target in (
                    self._list_record_targets(commit.record) if round_number > self.held_round else ()
                ):
                    if self._get_site_chunks(target) & ~self._abandoned_chunks.get(target.key, 0):
                        targets.append(target)
        for target in targets:
            chunks = self._get_site_chunks(target)
            missing_bytes = target.count_missing_bytes(chunks)
            # What the site already has can wait for the end of this peer's import.
            if chunks and (missing_bytes or own is None or target.key == own.key):
                ranks[target.key] = missing_bytes, -target.round
        best = min(
            (item for item in targets if item.key in ranks), key=lambda item: ranks[item.key], default=None
        )
        return None if best is own else best

    def _get_chunks(self, target: Target) -> int:
        buffer = self.server.buffers.get(target.key)
        return buffer.chunks if buffer else 0

    def _get_site_chunks(self, target: Target) -> int:
        """Return the bitmap of the chunks that this peer has, or that a neighbour in its site offers."""
        chunks = self._get_chunks(target)
        for peer_id, offered in self._adverts.list_sources(*target.key).items():
            chunks |= offered if self._context.is_in_site(peer_id) else 0
        return chunks

    def _get_awaited_delta_chunks(self, model: Target) -> int:
        """Return the site's chunks of the delta that yields model, if that import is nearer to its end, or else 0.

        A peer without the parent cannot join that import, and one of its own would halve the rate of both.
        """
        if model.parent or not (model.record and model.record.body.delta):
            return 0
        delta = dataclasses.replace(model, manifest=model.record.body.delta)
        chunks = self._get_site_chunks(delta)
        is_nearer = delta.count_missing_bytes(chunks) <= model.count_missing_bytes(
            self._get_site_chunks(model)
        )
        return chunks & ~self._get_chunks(delta) if is_nearer else 0

    def _find_committed(self, target: Target) -> Target | None:
        """Return target with its record, if that is committed and its model is newer than any on this disk."""
        commit = self._store.find_cached_commit(target.round)
        if commit is None or commit.round <= self.held_round:
            return None
        return next(
            (item for item in self._list_record_targets(commit.record) if item.key == target.key), None
        )

    def _has_local_copy(self, target: Target) -> bool:
        sha256 = target.manifest.sha256
        is_cached = any(item and item.manifest.sha256 == sha256 for item in (self._cached, self.offered))
        return is_cached or self._store.has_model(self._find_source_round(target), sha256)

    def _find_source_round(self, target: Target) -> int:
        """Return the stored round that may have the model of target. A signed change can reuse that of any round."""
        store = self._store
        may_be_reused = not target.parent and (target.record is None or target.record.body.change)
        rounds = store.recent_rounds | store.archived_rounds if may_be_reused else ()
        return next(
            (item for item in rounds if store.has_model(item, target.manifest.sha256)), self.held_round
        )

    def _merge_live_peers(self, target: Target) -> int:
        """A lagging site answers some liveness checks too late, which must not give it a second importer."""
        live_peers = target.live_peers
        for round_number in range(target.round - LAGGING_COMMIT_COUNT, target.round):
            if commit := self._store.find_cached_commit(round_number):
                live_peers |= commit.record.live_peers
        return live_peers

    async def _start_download(self, target: Target) -> Download:
        context, abandoned_policy = self._context, self._download.policy if self._download else None
        abandoned = {self._download.target.key: self._download.buffer.chunks} if self._download else {}
        self._download, buffer = None, self.server.buffers.get(target.key)
        self._release_buffers()  # Before the next one is allocated.
        if any(abandoned.values()):
            known = self._abandoned_chunks | abandoned
            self._abandoned_chunks = {key: item for key, item in known.items() if key[0] > self.held_round}
            self.server.correct_adverts()  # Its neighbours in the site may be waiting for further chunks.
        self._store.pinned_round = target.round
        if buffer is None:
            model = (
                await self.read_model(self._find_source_round(target), target.manifest)
                if self._has_local_copy(target)
                else None
            )
            buffer = ModelBuffer(target.manifest, model, is_delta=target.parent is not None)
        self.server.buffers[target.key] = buffer
        is_behind = self.held_round < target.round - 1 and target.parent is None
        is_catch_up = is_behind and target.round <= context.ledger.round
        if self.is_lagging:
            target = dataclasses.replace(target, live_peers=self._merge_live_peers(target))
        download = Download(
            context, target, buffer, is_behind, is_catch_up, self._changed, self.server.schedule_advert
        )
        if self.is_lagging:
            download.policy.skip_first_delay()
        if abandoned_policy and is_catch_up:
            download.policy.continue_delays(abandoned_policy)
        if not buffer.is_complete and download.policy.is_importer and not is_catch_up:
            upstream = find_upstream(context.roster, context.member, target)
            if upstream is not None:
                self._links.add_link(upstream)
        return download

    def _request_chunks(self, download: Download) -> None:
        context, plan, buffer, now = self._context, self._current_plan.plan, download.buffer, get_time()
        target, policy = download.target, download.policy
        avoided = self._get_excluded_sources().union(plan.hubs if plan and download.is_catch_up else ())
        if policy.lacks_fast_source:
            avoided = set()
        sources, missing = self._adverts.list_sources(*target.key), buffer.all_chunks & ~buffer.chunks
        if self._awaited_model:
            sources = {peer_id: chunks for peer_id, chunks in sources.items() if context.is_in_site(peer_id)}
        elif target.round <= context.ledger.round:
            download.probe_predecessors(self._links.get_peer_ids(), now)
            excluded = avoided | download.failing_sources
            if (peer_id := policy.find_new_source(sources, missing, excluded, now, context.rng)) is not None:
                self._links.add_link(peer_id)
        # The hubs exchange their shards directly. Any other peer asks them only if no neighbour has a chunk.
        if target.parent and (context.peer_id in target.hubs or download.has_stalled(now)):
            for hub, chunks in target.shards.items():
                sources[hub] = sources.get(hub, 0) | chunks
                avoided.discard(hub)
        if self._adverts.remote_sources or download.has_stalled(now):
            download.forwarded_sources = sources.keys() - self._links.get_peer_ids()
        download.was_cut_off |= not self._links.has_quorum_contact()
        policy.has_only_path = self._links.may_have_only_path()
        policy.note_site_delta(self._get_awaited_delta_chunks(target), now)
        local, remote = policy.split_sources(sources, missing, avoided, now)
        download.request_chunks(local, context.transfer_engine.lan_downlink)
        download.request_chunks(remote, context.transfer_engine.wan_downlink)

    async def _finish_delta(self, target: Target, delta: ModelBuffer) -> None:
        context, ledger, state = (
            self._context,
            self._context.ledger,
            self._candidate if target.record is None else None,
        )
        assert target.parent is not None
        if (parent := await self.read_model(target.round - 1, target.parent)) is None:
            if self._store.has_model(target.round - 1, target.parent.sha256):  # It is still a target.
                await self._changed.wait(context.heartbeat_interval / 4)
            return
        vector = await context.disk.run(lambda: decode_delta(self._codec, delta))
        if state and state.candidate.delta:
            state.wrong_chunks = await context.disk.run(
                lambda: find_wrong_chunks(self._calculator, state.candidate, vector)
            )
            if state.wrong_chunks:
                logger.warning("the delta of round %d is not the sum of its updates", target.round)
                state.is_evaluated = True
                return
        needs_magnitudes = bool(
            state and state.candidate.delta and not ledger.record.size_history.model_magnitudes
        )
        try:
            model, result = await context.disk.run(
                partial(
                    rebuild_model,
                    self._calculator.layout,
                    parent,
                    target.parent,
                    vector,
                    target.round,
                    needs_magnitudes,
                )
            )
        except WrongModelError as error:
            context.faults.report_own_fault(str(error))
            if state:
                state.is_evaluated = True
            else:
                self._failed_delta = target.key
            return
        del parent
        if target.record and result.model != target.record.body.model:
            context.faults.report_own_fault(WRONG_MODEL_REASON)
            self._failed_delta = target.key
        elif await self._save_model(target.round, ModelBuffer(result.model, model)) and state:
            state.is_evaluated, state.result = True, result
            self.result_changed.notify()

    async def _finish_model(self, target: Target, model: ModelBuffer) -> None:
        """A committed model needs only its chunk digests. The check of a candidate is repeated, as it may err too."""
        context = self._context
        if target.round > context.ledger.round:
            if get_time() < self._next_check_time:
                await self._changed.wait(self._next_check_time - get_time())
                return
            if await context.disk.run(lambda: hashlib.sha256(model.data).digest()) != model.manifest.sha256:
                context.faults.report_own_fault("it computes another SHA-256 of a model than a quorum")
                self._next_check_time = get_time() + context.settings.failure_timeout
                return
        is_saved, state = await self._save_model(target.round, model), self._candidate
        if is_saved and state and (context.ledger.round + 1, state.candidate.id) == target.key:
            state.is_evaluated, state.result = (
                True,
                CandidateResult(model.manifest, has_same_statistics=False),
            )
            self.result_changed.notify()

    async def _save_model(self, round_number: int, model: ModelBuffer) -> bool:
        self._cached, self._save_time = model, get_time()
        try:
            await self._store.save_model(round_number, model.manifest.sha256, model.data)
        except OSError as error:
            self._report_error(error)
            await asyncio.sleep(self._context.heartbeat_interval)
            return False
        self._download = None
        return True

    def _on_store_changed(self) -> None:
        # The ledger's round can be in archive/ without being held, if it was unreadable at the start.
        for round_number in sorted({*self._store.recent_rounds, self._context.ledger.round}, reverse=True):
            if round_number <= self.held_round:
                break
            commit = self._store.find_cached_commit(round_number)
            if commit and self._store.has_round(commit):
                self.held, self.server.held_round = commit, round_number
                if round_number >= self._context.ledger.round:
                    self._unheld_commit_count = 0
                self.held_changed.notify()
        self.server.schedule_advert()

    def _on_advert(self) -> None:
        if self._download:
            self._changed.notify()

    def _on_link_down(self, channel: Channel) -> None:
        """A link that is merely retired stays open, but no longer detects a failure of its source."""
        if download := self._download:
            download.abandon_source(channel.peer_id, download.policy.step_seconds if channel.is_open else 0.0)
