"""Gets each round's model onto this peer's disk, from the chunks that its neighbours offer.

A peer that has the parent model fetches the round's delta, starting while it is only a candidate delta, and computes
the model itself. Any other peer catches up by the missed deltas or by the whole model, whichever takes fewer bytes.
"""

import asyncio
import dataclasses
import hashlib
import logging
import math
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial

from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.codec.chunks import ChunkCodec
from hubfleet.context import PeerContext
from hubfleet.dissemination.adverts import AdvertExchange
from hubfleet.dissemination.chunk_server import ChunkServer
from hubfleet.dissemination.delta_path import DeltaPaths, is_valid_delta
from hubfleet.dissemination.download import MAX_CHUNK_SECONDS, Download
from hubfleet.dissemination.evaluation import DeltaEvaluation
from hubfleet.dissemination.idle_time import IdleTimeEstimator
from hubfleet.dissemination.import_policy import ImportPolicy, find_importer, find_upstream
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.prefetch import DeltaPrefetcher
from hubfleet.dissemination.remote_source import RemoteSourceSearch
from hubfleet.dissemination.target import EMPTY_DELTA, Target
from hubfleet.dissemination.target_selection import TargetSelector
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from hubfleet.ledger.record import Commit, EncodedRecord, LastChange
from hubfleet.ledger.roster import CATCH_UP_SECONDS
from hubfleet.overlay.links import Links
from hubfleet.overlay.plan import CandidateDelta, CandidateProgress, CandidateResult, CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import COPY_BUFFER_COUNT, ROUND_BUFFER_COUNT
from hubfleet.runtime.milestones import Milestone, log_milestone
from hubfleet.runtime.tasks import Debouncer, Signal, get_time
from hubfleet.store.deltas import DeltaStep, is_small_delta
from hubfleet.store.round_store import PARENT_CHECK_SECONDS, RoundStore
from hubfleet.transport.channel import Channel

logger = logging.getLogger(__name__)

LAGGING_COMMIT_COUNT = 4
PARENT_CHECK_SHARE = 0.9  # Of the time for which a check serves, before it is repeated.
WRONG_MODEL_REASON = "it computes another model than a quorum, from the same delta"


@dataclasses.dataclass
class _CandidateState:
    candidate: CandidateDelta
    ballot: Hashable
    target: Target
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
        check_space: Callable[[int], None],
    ) -> None:
        """report_error is told when a model cannot be written. get_excluded_sources returns the neighbours that
        report a slow link or a fault. From another site, they serve only after a stall. check_space blocks, and
        raises OSError if that many more bytes would take the space that voting needs.
        """
        self.held: Commit | None = None
        """The latest committed round whose record and model are durable here."""
        self.held_changed = Signal()
        self.result_changed = Signal()
        self.idle_estimator = IdleTimeEstimator(context)
        self._context = context
        self._links = links
        self._current_plan = current_plan
        self._store = store
        self._calculator = calculator
        self._codec = ChunkCodec(calculator.layout, calculator.chunk_size)
        self._report_error = report_error
        self._get_excluded_sources = get_excluded_sources
        self._check_space = check_space
        self._last_step: DeltaStep | None = None
        """Of the latest non-empty delta that this peer has added."""
        self._changed = Signal(context.ledger_changed, store.changed)
        self._candidate: _CandidateState | None = None
        self._proposal: EncodedRecord | None = None
        self._download: Download | None = None
        self._evaluation: DeltaEvaluation | None = None
        self._path_policy: ImportPolicy | None = None
        """That of the previous download, if it was a step of the catch-up that goes on."""
        self._next_check_time = -math.inf
        self.count_unfetched_commits: Callable[[], int] = int
        self._unheld_commit_count = 0
        """How often the ledger has advanced since this peer last held its latest round."""
        self._outdated_time: float | None = None
        """Since when a candidate delta or a commit has been ahead of held, without a break."""
        self._adverts = AdvertExchange(context, links, self._on_advert)
        self._remote_search = RemoteSourceSearch(context, links, self._adverts, lambda: self._download)
        self.server = ChunkServer(context, self._adverts, store)
        self._paths = DeltaPaths(context, store, self.server, calculator, self._changed.notify)
        self._prefetcher = DeltaPrefetcher(context, self._adverts, self._paths, self._create_download)
        self._selector = TargetSelector(context, links, store, self.server, self._paths, self._has_local_copy)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        store.changed.subscribe(self._on_store_changed)
        links.down_callbacks.append(self._on_link_down)
        dial_timer = Debouncer(self._dial_sources)
        self._plan_changed = Signal(current_plan.changed, self.held_changed)
        self._plan_changed.subscribe(
            lambda: dial_timer.schedule(max(0.0, current_plan.open_time - get_time()))
        )

    @property
    def held_round(self) -> int:
        return self.held.round if self.held else -1

    @property
    def is_lagging(self) -> bool:
        """Whether rounds commit faster than this peer downloads them. The rounds of an outage count as one."""
        return self._unheld_commit_count + self.count_unfetched_commits() >= LAGGING_COMMIT_COUNT

    @property
    def needs_downlink(self) -> bool:
        """Whether this peer lacks the latest round, or downloads the next one. The rest of its site then does too."""
        return self._download is not None or self.held_round < self._context.ledger.round

    @property
    def expects_newer_round(self) -> bool:
        """Whether a short download is about to supersede the held round. A lasting one counts only at first."""
        context, delta = self._context, self._context.ledger.record.body.delta
        plan, state = self._current_plan.plan, self._candidate
        is_collecting = plan and (state is None or plan.id != state.candidate.plan_id)
        if is_collecting and self.held_round >= context.ledger.round:
            return False  # A failover has discarded any candidate delta.
        missing_bytes = max(1, context.ledger.round - self.held_round) * (delta or EMPTY_DELTA).encoded_size
        return (
            self._outdated_time is not None
            and get_time() < self._outdated_time + self.idle_estimator.max_delay_seconds
            and missing_bytes < context.settings.failure_timeout * context.member.downlink_bytes_per_second
        )

    def _update_outdated_time(self) -> None:
        if self._candidate is None and self.held_round >= self._context.ledger.round:
            self._outdated_time = None
        elif self._outdated_time is None:
            self._outdated_time = get_time()

    def is_catch_up_critical(self) -> bool:
        """Return whether this peer lacks the latest round, on a link that keeps P4 for one model but not two."""
        context, download = self._context, self._download
        if (
            download is None
            or self.held_round >= context.ledger.round
            or download.get_idle_seconds() > MAX_CHUNK_SECONDS
        ):
            return False
        seconds = context.ledger.record.body.model.size / context.member.downlink_bytes_per_second
        return seconds <= CATCH_UP_SECONDS < 2 * seconds + context.settings.catch_up_delay

    def is_exporting(self) -> bool:
        return self._adverts.is_round_confined(self._context.ledger.round)

    def _on_ledger_changed(self) -> None:
        is_held = self.held_round >= self._context.ledger.round
        self._unheld_commit_count = 0 if is_held else self._unheld_commit_count + 1
        self._candidate = None
        self._update_outdated_time()

    def _dial_sources(self) -> None:
        """Otherwise the delta waits for a handshake at each level of the importers' forest, and of the site."""
        context, plan = self._context, self._current_plan.plan
        if plan is None or self._candidate or self._download:
            return
        context.messenger.prepare_calls(filter(context.is_in_site, self._links.get_peer_ids()))
        live_peers = context.ledger.record.live_peers & ~plan.excluded_peers
        target = Target(plan.round, EMPTY_DELTA, plan.hubs, live_peers, None, None)
        if find_importer(context.roster, context.site_peer_ids, plan.round, live_peers) == context.peer_id:
            upstream = find_upstream(context.roster, context.member, target)
            if upstream is not None:
                self._links.add_link(upstream)
                context.messenger.prepare_calls([upstream])

    def set_candidate(self, candidate: CandidateDelta, ballot: Hashable) -> None:
        """Compute the open round's model from candidate. Each plan or ballot repeats that, in case it went wrong."""
        state, calculator = self._candidate, self._calculator
        if candidate.delta and not (
            is_valid_delta(calculator, candidate.delta) and calculator.is_well_formed(candidate.checksum)
        ):
            return
        if state is None or (state.candidate.plan_id, state.ballot) != (candidate.plan_id, ballot):
            target = Target.from_candidate(candidate, self._context.ledger.record)
            if plan := self._current_plan.plan:  # No import may wait for a site that has just failed.
                target = dataclasses.replace(target, live_peers=target.live_peers & ~plan.excluded_peers)
            if state and self._download and self._download.target.key == state.target.key != target.key:
                self._download.cancel_overdue_requests()
            result = state.result if state and state.target.key == target.key else None
            self._candidate = _CandidateState(candidate, ballot, target, result=result)
            self.idle_estimator.note_candidate()
            self._update_outdated_time()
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
        buffer = self.server.buffers.get(state.target.key)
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

    async def wait_for_download(self, allowed_seconds: float = 0.0) -> None:
        """Return once any download in progress has ended, is starved, or will take less than allowed_seconds."""
        download = self._download
        while download and download is self._download and not download.policy.is_starved(get_time()):
            if download.estimate_total_seconds() < allowed_seconds:
                return
            await self._changed.wait(self._context.heartbeat_interval / 4)

    async def run(self) -> None:
        self._on_store_changed()
        self._context.tasks.spawn(self._maintain_chain())
        while True:
            if (target := self._choose_target()) is None:
                self._end_download()
                self._prefetcher.retain_targets(())
                self._remote_search.update_polling()
                self._release_buffers()
                await self._changed.wait(
                    self.server.retention_seconds if self._store.cache.entry else math.inf
                )
                continue
            if self._download is None or self._download.target.key != target.key:
                self._download = await self._start_download(target)
            self._download.target = target
            await self._advance_download(self._download)

    async def _maintain_chain(self) -> None:
        """Write the checkpoints, and verify the next round's parent, while no vote waits for either."""
        context = self._context
        while True:
            if held := self.held:
                if (step := self._last_step) and context.ledger.last_change == LastChange(
                    step.round, step.delta
                ):
                    await self._save_change(step)  # Its round may have turned the momentum on.
                delay = self.idle_estimator.idle_time - get_time()
                if held is self.held and delay > 0 and not self._store.is_space_short():
                    await self.held_changed.wait(delay)  # The write would delay the fsync of the next update.
                latest = self.held or held
                await self._store.shorten_chain(latest.round, latest.record.body.model.sha256)
                await self._verify_next_parent(held)
            if held is self.held:
                await self.held_changed.wait()

    async def _verify_next_parent(self, held: Commit) -> None:
        """Keep the check of held recent while the next round collects, so that its delta finds that work done."""
        plan, min_time = self._current_plan, self.idle_estimator.idle_time
        while held is self.held and self._candidate is None and self._context.settings.is_compact:
            is_collecting = plan.plan and plan.plan.round == held.round + 1 and get_time() < plan.deadline
            if (delay := max(min_time, plan.open_time) - get_time() if is_collecting else math.inf) > 0:
                await self._plan_changed.wait(delay)
            else:
                min_time = get_time() + PARENT_CHECK_SHARE * PARENT_CHECK_SECONDS
                await self._store.verify_parent(held.round, held.record.body.model, max_age=0.0)

    async def _advance_download(self, download: Download) -> None:
        target, buffer = download.target, download.buffer
        is_old = target.round < self._context.ledger.round
        is_skipped = is_old and not self._store.find_cached_commit(target.round)
        if target.parent and not is_skipped and (buffer.chunks or buffer.is_complete):
            self._start_evaluation(target, buffer)
        if not buffer.is_complete:
            self._remote_search.update_polling()
            self._request_chunks(download)
            return await self._changed.wait(self._context.heartbeat_interval / 4)
        log_milestone(Milestone.DOWNLOADED, target.round, len(buffer.data))
        self.server.advertise()
        if target.parent is None:
            await self._finish_model(target, buffer)
        elif (evaluation := self._evaluation) is None:
            await self._finish_skipped_round(target, buffer)
        else:
            await asyncio.wait([evaluation.task])
            self._evaluation = None
            await self._finish_delta(target, buffer, evaluation)

    def _start_evaluation(self, target: Target, delta: ModelBuffer) -> None:
        """An evaluation that began for the candidate delta also serves its record."""
        state, evaluation = self._get_state(target), self._evaluation
        checksum = state.candidate.checksum if state else None
        if evaluation:
            has_same_inputs = evaluation.inputs == (target.key, target.parent, delta)
            if has_same_inputs and checksum in (None, evaluation.checksum):
                return
            evaluation.task.cancel()
        self._evaluation = DeltaEvaluation(
            self._context, self._store, self._calculator, self._codec, target, delta, checksum, self._changed
        )

    def _get_state(self, target: Target) -> _CandidateState | None:
        state = self._candidate
        return state if state and state.target.key == target.key and target.model is None else None

    def _end_download(self) -> None:
        if self._evaluation:
            self._evaluation.task.cancel()
        if self._download:
            self._download.release_requests()
        self._download = self._evaluation = None

    def _release_buffers(self) -> None:
        """Keep the newest delta and model in memory for their first readers."""
        record, state = self._context.ledger.record, self._candidate
        self.server.release_buffers(
            state.target.key if state else (record.round, (record.body.delta or EMPTY_DELTA).sha256)
        )
        self._store.release_cache(self.server.retention_seconds)

    def _choose_target(self) -> Target | None:
        ledger, state, proposal = self._context.ledger, self._candidate, self._proposal
        target = state.target if state and not state.is_evaluated else None
        if target and target.parent and not self._store.has_model(ledger.round, target.parent.sha256):
            target = None
        proposals = [proposal] if proposal and proposal.round == ledger.round + 1 else []
        target = self._selector.choose_target(self._download, target, [*proposals, ledger.record])
        if target is None or self._has_memory(target):
            return target
        # A proposal must commit before any rollback can, and its whole model needs fewer buffers than its delta.
        target = Target.from_record(proposals[0]) if proposals else None
        is_missing = target and not self._store.has_model(target.round, target.manifest.sha256)
        return target if target and is_missing and self._has_memory(target, is_proposal=True) else None

    def _has_memory(self, target: Target, is_proposal: bool = False) -> bool:
        """The model of a change needs less, since a Replacement that a quorum has voted for must commit."""
        buffer_count = COPY_BUFFER_COUNT if is_proposal or target.may_be_stored else ROUND_BUFFER_COUNT
        return self._context.memory_limit.has_room((target.parent or target.manifest).size, buffer_count)

    def _has_local_copy(self, target: Target) -> bool:
        sha256, staged = target.manifest.sha256, self.server.staged
        is_cached = self._store.cache.find_entry(sha256) or (
            staged and staged.is_complete and staged.manifest.sha256 == sha256
        )
        return bool(is_cached) or self._store.has_model(self._find_source_round(target), sha256)

    async def read_local_copy(self, target: Target) -> Buffer | None:
        """Return the model of target if the store has it, under any round that target allows."""
        if not self._has_local_copy(target):
            return None
        return await self._store.read_model(self._find_source_round(target), target.manifest)

    def _find_source_round(self, target: Target) -> int:
        """Return the stored round that may have the model of target."""
        store = self._store
        rounds = store.recent_rounds | store.archived_rounds if target.may_be_stored else ()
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
        context, abandoned, buffer = self._context, self._download, self.server.buffers.get(target.key)
        previous_policy, self._path_policy = abandoned.policy if abandoned else self._path_policy, None
        if has_chunks := abandoned and abandoned.buffer.chunks:
            self._selector.abandon_download(abandoned)
        del abandoned
        self._end_download()
        self._release_buffers()  # Before the next one is allocated.
        if has_chunks:
            self.server.correct_adverts()  # Its neighbours in the site may be waiting for further chunks.
        self._store.pinned_round = target.round
        if download := self._prefetcher.take_download(target):
            buffer = download.buffer
        elif buffer is None and (staged := self.server.staged) and staged.manifest == target.manifest:
            buffer = staged
        elif buffer is None:
            model = await self.read_local_copy(target)
            buffer = ModelBuffer(target.manifest, model, is_delta=target.parent is not None)
        self.server.buffers[target.key] = buffer
        download = download or self._create_download(target, buffer)
        stalled, self._selector.stalled_sources = self._selector.stalled_sources, set()
        download.policy.predecessors = [item for item in download.policy.predecessors if item not in stalled]
        if previous_policy and download.is_catch_up:
            download.policy.continue_delays(previous_policy)
        if not buffer.is_complete and download.policy.is_importer and not download.is_catch_up:
            upstream = find_upstream(context.roster, context.member, download.target)
            if upstream is not None:
                self._links.add_link(upstream)
        return download

    def _create_download(self, target: Target, buffer: ModelBuffer) -> Download:
        context = self._context
        is_behind = (
            target.round < context.ledger.round if target.parent else self.held_round < target.round - 1
        )
        is_catch_up = is_behind and target.round <= context.ledger.round
        if self.is_lagging:
            target = dataclasses.replace(target, live_peers=self._merge_live_peers(target))
        download = Download(
            context, target, buffer, is_behind, is_catch_up, self._changed, self.server.schedule_advert
        )
        if self.is_lagging:
            download.policy.skip_first_delay()
        return download

    def _request_chunks(self, download: Download) -> None:
        context, plan, buffer, now = self._context, self._current_plan.plan, download.buffer, get_time()
        target, policy = download.target, download.policy
        sources, missing = self._adverts.list_sources(target), buffer.all_chunks & ~buffer.chunks
        hubs = set(plan.hubs if plan and download.is_catch_up else ())
        if buffer.chunks and all(item in hubs or context.is_in_site(item) for item in sources):
            hubs = set()  # The only supplier has become a hub, and no other peer keeps an old delta.
        avoided = set() if policy.lacks_fast_source else self._get_excluded_sources() | hubs
        if target.is_site_only:
            sources = {peer_id: chunks for peer_id, chunks in sources.items() if context.is_in_site(peer_id)}
        elif target.round <= context.ledger.round:
            download.probe_predecessors(self._links.get_peer_ids(), now)
            excluded = avoided | download.failing_sources
            if (peer_id := policy.find_new_source(sources, missing, excluded, now, context.rng)) is not None:
                self._links.add_link(peer_id)
        is_cut_off = not self._links.has_quorum_contact()
        # The hubs exchange their shards directly. Any other peer asks them only if no neighbour has a chunk.
        if target.parent and (
            context.peer_id in target.hubs or (download.has_stalled(now) and not is_cut_off)
        ):
            for hub, chunks in target.shards.items():
                sources[hub] = sources.get(hub, 0) | chunks
                avoided.discard(hub)
        if self._adverts.remote_sources or download.has_stalled(now):
            download.forwarded_sources = sources.keys() - self._links.get_peer_ids()
        download.was_cut_off |= is_cut_off
        if is_cut_off and all(map(context.is_in_site, sources)):
            policy.reset_delays()
        policy.has_only_path = self._links.may_have_only_path()
        local, remote = policy.split_sources(sources, missing, avoided, now)
        download.request_chunks(local, context.transfer_engine.lan_downlink)
        download.request_chunks(remote, context.transfer_engine.wan_downlink)
        download.abandon_sources(self._links.search.lost_peers)
        self._prefetcher.request_chunks(target, remote.keys() - download.failing_sources)

    async def _finish_delta(self, target: Target, delta: ModelBuffer, evaluation: DeltaEvaluation) -> None:
        context, state, result = self._context, self._get_state(target), evaluation.result
        assert target.parent is not None
        if evaluation.model is None:
            if self._store.has_model(target.round - 1, target.parent.sha256):  # It is still a target.
                await self._changed.wait(context.heartbeat_interval / 4)
        elif target.model and not (result and result.model == target.model):
            if result:
                context.faults.report_own_fault(WRONG_MODEL_REASON)
            self._paths.failed_keys.add(target.key)
        elif state and state.candidate.checksum != evaluation.checksum:
            return  # Another ballot has replaced the candidate delta meanwhile.
        elif result is None or (target.model is None and evaluation.wrong_chunks):
            if evaluation.wrong_chunks:
                logger.warning("the delta of round %d is not the sum of its updates", target.round)
            if state:
                state.is_evaluated, state.wrong_chunks = True, evaluation.wrong_chunks
        else:
            log_milestone(Milestone.REBUILT, target.round)
            if state and state.result and state.result.model != result.model:
                context.faults.report_own_fault("it computes two different models from the same delta")
            step = DeltaStep(target.round, target.parent, target.manifest, result.model)
            entry = self._store.cache.put_model(target.round, result.model, evaluation.model)
            write = self._write_round(step, delta.data, entry.create_view(), evaluation.may_derive)
            if await self._save(write) and state:
                state.is_evaluated, state.result = True, result
                self.result_changed.notify()

    async def _write_round(self, step: DeltaStep, delta: Buffer, model: Buffer, may_derive: bool) -> None:
        """A small delta is stored beside a whole model too, for the catch-up of other peers."""
        save_delta = partial(self._store.save_delta, step, delta, self._codec.layout.kinds)
        if may_derive:
            await save_delta()
        await self._store.save_model(step.round, step.model.sha256, model)
        log_milestone(Milestone.STORED, step.round)
        follows_delta = (step.round - 1, step.parent.sha256) in self._store.deltas.files
        if is_small_delta(step.delta, step.model) and (len(delta) or follows_delta):
            with suppress(OSError):
                await save_delta()
        if len(delta):
            self._last_step = step
            await self._save_change(step)

    async def _save_change(self, step: DeltaStep) -> None:
        """With momentum, the next round adds the delta of step again, also after a restart of every peer."""
        buffer = self.server.buffers.get((step.round, step.delta.sha256))
        is_stored = (step.round, step.model.sha256) in self._store.deltas.files
        if self._context.settings.server_momentum and buffer and not is_stored:
            try:
                await self._store.run_on_disk(partial(self._check_space, len(buffer.data)))
                await self._store.save_delta(step, buffer.data, self._codec.layout.kinds)
            except OSError as error:  # The other peers' copies serve.
                logger.warning("cannot store the change of round %d for the momentum: %s", step.round, error)

    async def _finish_skipped_round(self, target: Target, delta: ModelBuffer) -> None:
        """Only store the delta. The next round that this peer holds is computed from it, and so verifies it."""
        assert target.parent is not None
        assert target.model is not None
        step = DeltaStep(target.round, target.parent, target.manifest, target.model)
        if await self._save(self._store.save_delta(step, delta.data, self._codec.layout.kinds)):
            if self._store.has_model(target.round, target.model.sha256):
                self.server.newest_delta_key = target.round, target.model.sha256
            else:
                self._paths.failed_keys.add(target.key)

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
        self._store.cache.put_model(target.round, model.manifest, model.data.toreadonly())
        is_saved = await self._save(self._store.save_model(target.round, model.manifest.sha256, model.data))
        if is_saved and (state := self._candidate) and state.target.key == target.key:
            state.is_evaluated, state.result = (
                True,
                CandidateResult(model.manifest, has_same_statistics=False),
            )
            self.result_changed.notify()

    async def _save(self, write: Awaitable[None]) -> bool:
        """Return whether write has succeeded, which ends the download."""
        try:
            await write
        except OSError as error:
            self._report_error(error)
            await asyncio.sleep(self._context.heartbeat_interval)
            return False
        if self._download and self._download.is_catch_up and self._download.target.parent:
            self._path_policy = self._download.policy
        self._download = None
        return True

    def _on_store_changed(self) -> None:
        # The ledger's round can be in archive/ without being held, if it was unreadable at the start.
        for round_number in sorted({*self._store.recent_rounds, self._context.ledger.round}, reverse=True):
            if round_number <= self.held_round:
                break
            commit = self._store.find_cached_commit(round_number)
            if commit and self._store.has_round(commit):
                self.held = commit
                if round_number >= self._context.ledger.round:
                    self._unheld_commit_count = 0
                self.idle_estimator.note_held_round()
                self.held_changed.notify()
        if self.held and self.held.round > self.server.held_round:
            self.server.set_held(self.held)
            self._paths.discard_rounds(self.held.round)
        self._update_outdated_time()
        self.server.schedule_advert()

    def _on_advert(self) -> None:
        if self._download or self.held_round < self._context.ledger.round:
            self._changed.notify()

    def _on_link_down(self, channel: Channel) -> None:
        """A link that is merely retired stays open, but no longer detects a failure of its source."""
        for download in filter(None, (self._download, *self._prefetcher.downloads.values())):
            download.abandon_source(channel.peer_id, download.policy.step_seconds if channel.is_open else 0.0)
