"""Runs the state machine of one ballot: passes it the messages and the time, and carries out its actions."""

import asyncio
import logging
import math
from contextlib import suppress
from itertools import filterfalse

import msgspec

from hubfleet.aggregation.admission import Submit, SubmitVerified, Verdict
from hubfleet.aggregation.reduction import ReduceShard, RoundInputs, Shard
from hubfleet.components import PeerComponents
from hubfleet.consensus.messages import Condition, Heartbeat, HeartbeatResponse, Notice
from hubfleet.consensus.paxos import Ballot
from hubfleet.coordinator.hub_monitor import HubMonitor
from hubfleet.coordinator.round import CheckContent, Outcome, Phase, RequestShard, Round
from hubfleet.coordinator.round_content import RoundContent
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.dissemination.record_patch import encode_patch
from hubfleet.ledger.bitmap import encode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.record import EncodedRecord, Update
from hubfleet.ledger.round_report import RoundReport
from hubfleet.membership.pending_change import PendingRosterChange, ProposeChange
from hubfleet.overlay.links import SEARCH_HEARTBEATS
from hubfleet.overlay.plan import CandidateDelta, is_large_plan
from hubfleet.runtime.buffers import compute_message_digest
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import RefusedError

logger = logging.getLogger(__name__)

RETRY_HEARTBEATS = 0.25


class Coordinator:
    def __init__(
        self, components: PeerComponents, ballot: Ballot, previous: Heartbeat | None, may_raise_ballot: bool
    ) -> None:
        """previous is the last heartbeat of an earlier ballot of this round."""
        self.notice_times: dict[Notice, float] = {}
        """When each notice was last reported."""
        self.changed = Signal()
        self._components = components
        self._context = context = components.context
        self._ledger = context.ledger
        self._ballot = ballot
        self._previous = previous
        self._is_running = True
        self._loss_report_time = get_time() + context.settings.failure_timeout
        self._lost_peers = 0
        """The latest Heartbeat.lost_peers."""
        self._shard_requests: list[asyncio.Task[None]] = []
        self._early_requests: dict[int, asyncio.Task[Shard]] = {}
        """By hub, the requests for the latest content that were sent before its confirmation."""
        self._template = self._patch = b""
        self._template_hash: bytes | None = None
        self._template_candidate: CandidateDelta | None = None
        follower, vector_store = components.follower, components.vector_store
        open_time = math.inf if follower.open_time is None else follower.open_time
        clock_offset = context.get_unix_time() - get_time()
        report = RoundReport.decode(context.ledger.record.body.report)
        timing = RoundTiming(
            context.ledger,
            context.settings,
            vector_store.chunk_layout.vector_size,
            open_time,
            follower.commit_time,
            follower.dissemination_seconds,
            follower.remaining_deferral_count,
            parent_known_time=min(get_time(), follower.load_time),
            parent_record_time=(report.time or math.inf) - clock_offset,
        )
        self.round = Round(
            ballot,
            previous,
            timing,
            vector_store.chunk_layout,
            vector_store.calculator,
            self._extend_hubs,
            context.rng,
            follower.timeout,
            may_raise_ballot,
            get_time(),
        )
        self.round.recorder.clock_offset = clock_offset
        self.round.recorder.previous_heartbeat_time = follower.heartbeat_time
        self.round.recorder.parent_accept_seconds = follower.accept_seconds

    def _extend_hubs(self, hubs: list[int], candidates: int) -> list[int]:
        """The election's own entries come first, since other peers may be unreachable or slow."""
        elevator, roster = self._components.elevator, self._ledger.roster
        election = elevator.current
        unpenalized = candidates & ~elevator.get_penalized_peers() & ~elevator.outages.unstable_peers
        candidates = roster.bitmap & (
            unpenalized if 2 * unpenalized.bit_count() > candidates.bit_count() else candidates
        )
        elected = [
            item
            for item in election.list_candidates()
            if has_bit(candidates, item) and item in roster.well_connected
        ]
        hubs = election.extend_hubs(hubs, elected)
        # A neighbour that lags sends few caches. Without its earlier status, it would count as UNVERIFIED.
        lagging = make_bitmap(filterfalse(election.has_status, elevator.get_ineligible_neighbours()))
        for peers in (candidates & ~lagging, candidates):
            if len(hubs) < roster.hub_count:
                hubs = election.extend_hubs(hubs, list_bits(peers))
        return hubs

    async def run(self) -> Outcome:
        components, context, follower = self._components, self._context, self._components.follower
        detector = components.failure_detector
        hub_monitor = HubMonitor(context, detector, self.round, self.changed)
        monitors = [
            context.tasks.spawn(components.elevator.monitor_event_loop(follower.open_time)),
            context.tasks.spawn(hub_monitor.run(self._previous)),
        ]
        if self._previous and self._previous.candidate:
            monitors.append(context.tasks.spawn(self._resume_candidate(self._previous.candidate)))
        was_suspected = False
        try:
            while context.ledger is self._ledger:
                if follower.is_suspected and follower.parent is None:
                    detector.record_false_suspicion()
                    self.round.start_liveness_check()
                    was_suspected = True
                for action in self.round.advance(get_time(), components.catch_up.is_voter):
                    match action:
                        case CheckContent():
                            self._cancel_shard_requests()
                            self._shard_requests.append(
                                context.tasks.spawn(self._check_content(action.content))
                            )
                        case RequestShard():
                            self._shard_requests.append(context.tasks.spawn(self._request_shard(action)))
                        case EncodedRecord():
                            components.records.add_candidate(action)
                            # No template has a change, which can be too large for every heartbeat.
                            template = b"" if action.body.change else self._template
                            self._patch = template and encode_patch(template, action.data)
                        case Heartbeat():
                            self._update_template(action.candidate)
                            follower.send_heartbeat(
                                msgspec.structs.replace(
                                    action,
                                    has_expired_update=self._has_expired_update(),
                                    backoff=detector.backoff,
                                    lost_peers=self._report_lost_peers(action),
                                    template_hash=self._template_hash,
                                    patch=self._patch,
                                )
                            )
                            self.round.recorder.parent_accept_seconds = follower.accept_seconds
                        case Outcome():
                            return action
                if self.round.phase != Phase.REDUCE:
                    self._cancel_shard_requests()
                timeout = self.round.get_wake_time(get_time()) - get_time()
                await (asyncio.sleep if self.round.is_idle(get_time()) else self.changed.wait)(timeout)
                if follower.heartbeat and follower.heartbeat.ballot != self._ballot:
                    if was_suspected:  # It has received the suspicion, and its refutation was too slow.
                        components.elevator.add_penalty(1 << context.peer_id)
                    break
            return Outcome.ENDED
        finally:
            self._cancel_shard_requests()
            for task in monitors:
                task.cancel()
            self._is_running = False
            self.changed.notify()

    def _update_template(self, candidate: CandidateDelta | None) -> None:
        if candidate and candidate != self._template_candidate:
            self._template_candidate, self._template = candidate, self.round.build_template(get_time())
            self._template_hash = self._components.records.add_template(self._template)

    def _report_lost_peers(self, heartbeat: Heartbeat) -> bytes | None:
        """Return Heartbeat.lost_peers. The bitmap has 500 bytes for 4,000 peers, so most heartbeats omit it."""
        now, unreachable_peers = get_time(), self.round.assignment.unreachable_peers
        if not heartbeat.has_quorum:
            return None
        lost_peers = self._ledger.record.live_peers & ~self.round.liveness.get_live_peers(now)
        if now >= self._loss_report_time:
            self._loss_report_time = now + SEARCH_HEARTBEATS * self._context.heartbeat_interval
        elif (lost_peers := lost_peers & (unreachable_peers | self._lost_peers)) == self._lost_peers:
            return None
        self._lost_peers = lost_peers
        return encode_bitmap(lost_peers)

    def _has_expired_update(self) -> bool:
        return any(condition == Condition.EXPIRED_UPDATE for _, condition, _ in self.notice_times)

    def _cancel_shard_requests(self) -> None:
        for task in (*self._shard_requests, *self._early_requests.values()):
            task.cancel()
        self._shard_requests, self._early_requests = [], {}

    async def _resume_candidate(self, candidate: CandidateDelta) -> None:
        """The template of an earlier ballot has the inputs of candidate, and may still be on its way."""
        records = self._components.records
        await records.changed.wait_until(lambda: records.template)
        with suppress(msgspec.DecodeError):
            inputs, *_ = msgspec.msgpack.decode(records.template, type=tuple[RoundInputs, object, object])
            if compute_message_digest(inputs) == candidate.inputs_digest:
                self.round.on_earlier_candidate(candidate, inputs, get_time())
                self.changed.notify()

    async def _check_content(self, content: RoundContent) -> None:
        """The check grows with the fleet, so the hubs of a large plan compute their shards meanwhile."""
        hubs, site = self.round.assignment.hubs, self._context.site_peer_ids

        def list_peers() -> list[int]:
            """The hubs have the manifests, and go first unless they are busy with their shards."""
            live_peers = self.round.liveness.get_live_peers(get_time())
            peer_ids = (*(site if is_large_plan(hubs) else ()), *hubs, *site, *list_bits(live_peers))
            return [peer_id for peer_id in peer_ids if has_bit(live_peers, peer_id)]

        for hub in content.shards if is_large_plan(hubs) else ():
            task = self._context.tasks.spawn(self._fetch_shard(hub, content.build_request(hub)))
            self._early_requests[hub] = task
        is_correct = await self._components.cross_checker.check_round(
            content.check_request, content.inputs, content.spec, list_peers
        )
        self.round.on_content_checked(content, is_correct, get_time())
        self.changed.notify()

    async def _request_shard(self, action: RequestShard) -> None:
        """Only a failure needs the confirmed request, which makes the hub report a fault of its own."""
        early_request = self._early_requests.get(action.hub)
        if not (early_request and (shard := await early_request).chunk_digests):
            shard = await self._fetch_shard(action.hub, action.request)
        self.round.on_shard(action.hub, shard, get_time())
        self.changed.notify()

    async def _fetch_shard(self, hub: int, request: ReduceShard) -> Shard:
        """A hub that is lost or slow is the state machine's to replace, so only a refusal ends the retries."""
        context = self._context
        while True:
            try:
                # Keepalives extend the timeout, and a repeated request joins the hub's computation.
                return (await context.messenger.call(hub, request, Shard, may_forward=True))[0]
            except RefusedError as error:
                logger.info("hub %s refuses its shard: %s", context.roster.get_name(hub), error)
                return Shard()
            except OSError:
                await asyncio.sleep(RETRY_HEARTBEATS * context.heartbeat_interval)

    def on_response(self, response: HeartbeatResponse) -> None:
        notices = *response.notices, *((item, Condition.WRONG_RESULT, 0) for item in response.faulty_peers)
        self.notice_times.update(dict.fromkeys(notices, get_time()))
        self.round.recorder.record_traffic(response.site_traffic)
        self.round.recorder.record_notices(response.notices)
        self.round.on_response(response, get_time())
        self.changed.notify()

    def on_submit(self, sender: int, request: SubmitVerified) -> list[Verdict]:
        hubs = self.round.assignment.hubs
        if sender != self._context.peer_id and not (is_large_plan(hubs) and sender in hubs):
            raise RefusedError(f"peer {sender} does not verify signatures in this plan")
        self.changed.notify()
        return list(map(self._admit_batch, request.requests))

    def _admit_batch(self, request: Submit) -> Verdict:
        vector_store, manifest = self._components.vector_store, request.manifest
        if self._ledger.roster.is_paused:
            return "the fleet is paused"
        if not manifest.norms or not vector_store.calculator.is_well_formed(manifest.checksum):
            return "the batch has no norms or no valid checksum"
        if not vector_store.chunk_layout.is_valid_shard_map(request.shard_map):
            return "the shard_map of the batch does not fit the vector"
        try:
            return self.round.on_submit(request, get_time())
        except RefusedError as error:
            return str(error)

    def on_lost_update(self, update: Update) -> None:
        if update.base_round <= self._ledger.round and self._ledger.settled.is_open(update.key):
            self.round.lost_updates[update.key] = update

    async def on_change(self, request: ProposeChange) -> int:
        context, ledger = self._context, self._ledger
        try:
            context.verify_change(request.change)
            roster = ledger.build_roster(request.change)
        except ValueError as error:
            raise RefusedError(str(error)) from error
        if request.round != ledger.round + 1 or roster.timeline != ledger.roster.timeline:
            raise RefusedError(f"the change cannot be proposed in round {ledger.round + 1}")
        pending_change = PendingRosterChange(request.change, ledger.roster, roster, self.round.liveness)
        replacement, model = (
            request.change.decode().replacement,
            request.candidate and request.candidate.model,
        )
        expected = (replacement.sha256, replacement.size, False) if replacement else None
        if expected != ((model.sha256, model.size, pending_change.changes_membership) if model else None):
            raise RefusedError("a replacement needs the manifest of its model, and must keep the members")
        await self.changed.wait_until(
            lambda: pending_change.has_live_quorum(get_time()) or not self._is_running,
            context.heartbeat_interval,
        )
        self._check_running()
        self.changed.notify()
        return self.round.on_change(request, pending_change, get_time())

    def _check_running(self) -> None:
        if not self._is_running:
            raise RefusedError("the ballot has ended")
