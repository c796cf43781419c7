"""Decides when this peer stands as coordinator, and passes each plan on to the data path."""

import asyncio
import logging
import math

from hubfleet.aggregation.admission import SubmitVerified
from hubfleet.aggregation.routes import ReportSilentPeer
from hubfleet.aggregation.shard_admission import ReportFullHub
from hubfleet.aggregation.submission import SubmissionVerifier
from hubfleet.aggregation.upload import ReportSlowHub
from hubfleet.components import PeerComponents
from hubfleet.consensus.messages import Heartbeat, HeartbeatResponse
from hubfleet.coordinator.coordinator import Coordinator
from hubfleet.coordinator.round import Outcome
from hubfleet.coordinator.round_observer import RoundObserver
from hubfleet.ledger.bitmap import decode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.record import Update
from hubfleet.membership.pending_change import ProposeChange
from hubfleet.overlay.plan import Plan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.updates.pending_keys import ReportLostUpdate

logger = logging.getLogger(__name__)

STAGGER_HEARTBEATS = 0.25  # Each hub waits this much longer than the one ranked before it.
SLOW_SITE_RANK_OFFSET = 4  # The coordinator is a hub, so fast sites go first.
SUCCESSOR_COUNT = 3  # Hubs of a lost coordinator's plan, or of the last round, that go before a new election.


class RoundDriver:
    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self._context = context = components.context
        self.coordinator: Coordinator | None = None
        """The ballot that this peer runs now, if any."""
        self._observer = RoundObserver(components)
        self._step_down_time = -math.inf
        self._failed_site: str | None = None
        """The site of the latest coordinator that stepped down without a quorum, until a ballot has one or is of
        another site. So one step-down justifies one challenge, and two sites cannot preempt each other for ever."""
        self._led_attempt = (
            0  # The election at the latest heartbeat. All who miss the next heartbeat start the same new one.
        )
        self._changed = Signal(
            context.ledger_changed,
            components.follower.heartbeat_received,
            components.follower.suspected,
            components.elevator.changed,
        )
        components.follower.deliver_response = self._on_response
        components.follower.heartbeat_received.subscribe(self._on_heartbeat)
        components.follower.suspected.subscribe(self._wake_coordinator)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        SubmissionVerifier(context, components.current_plan)
        context.messenger.serve(SubmitVerified, self._serve_submit)
        context.messenger.serve(ReportSlowHub, self._serve_slow_hub)
        context.messenger.serve(ReportFullHub, self._serve_full_hub)
        context.messenger.serve(ReportSilentPeer, self._serve_silent_peer)
        context.messenger.serve(ReportLostUpdate, self._serve_lost_update)
        context.messenger.serve(ProposeChange, self._serve_change)

    async def run(self) -> None:
        components, context = self._components, self._context
        context.tasks.spawn(self._monitor_coordinator())
        while True:
            if not self._may_lead():
                await components.catch_up.changed.wait_until(self._may_lead)
                await asyncio.sleep(STAGGER_HEARTBEATS * context.heartbeat_interval)
            if (rank := await self._wait_for_turn()) is not None:
                await self._run_ballots(rank)

    async def _monitor_coordinator(self) -> None:
        """The hubs and the successors ping the coordinator."""
        follower, detector = self._components.follower, self._components.failure_detector

        def find_monitored() -> int | None:
            heartbeat, own_id = follower.live_heartbeat, self._context.peer_id
            if not heartbeat or not follower.has_quorum_contact() or heartbeat.coordinator == own_id:
                return None
            is_monitor = own_id in heartbeat.hubs or own_id in self._list_successors(heartbeat)
            return heartbeat.coordinator if is_monitor else None

        async def wait_for_change(coordinator: int) -> int | None:
            await self._changed.wait_until(lambda: find_monitored() != coordinator)
            return None

        while True:
            if (coordinator := find_monitored()) is None:
                await follower.heartbeat_received.wait()
                continue
            suspicion = detector.wait_for_suspicion(coordinator, lambda: detector.hub_timeout)
            suspect = await run_until_first(wait_for_change(coordinator), suspicion)
            if follower.heartbeat and follower.heartbeat.coordinator == suspect:
                logger.debug("coordinator %s does not answer a ping", self._context.get_name(coordinator))
                follower.suspect_coordinator(follower.heartbeat)

    def _list_successors(self, heartbeat: Heartbeat) -> list[int]:
        hubs = dict.fromkeys((*heartbeat.hubs, *self._context.ledger.record.body.hubs))
        members = self._context.roster.by_id
        return [hub for hub in hubs if hub != heartbeat.coordinator and hub in members][:SUCCESSOR_COUNT]

    def _may_lead(self) -> bool:
        return self._components.catch_up.is_voter and self._components.catch_up.is_caught_up

    async def _wait_for_turn(self) -> int | None:
        """Follow the open round. Return this peer's rank if it is its turn to coordinate, or None at a commit."""
        context, follower, elevator = self._context, self._components.follower, self._components.elevator
        ledger = context.ledger
        vacant_time, attempt, was_led = get_time(), elevator.current.attempt, follower.heartbeat is not None
        has_lost_coordinator = False
        while context.ledger is ledger and self._may_lead():
            now = get_time()
            if (heartbeat := follower.live_heartbeat) and not self._should_challenge(heartbeat):
                attempt, was_led = self._led_attempt, True
                await self._changed.wait(follower.expiry_time - now)
                continue
            if was_led or now - vacant_time > context.settings.request_timeout:
                if elevator.current.attempt == attempt:
                    elevator.elect_again()
                has_lost_coordinator = was_led
                vacant_time, attempt, was_led = now, elevator.current.attempt, False
            elif elevator.current.attempt != attempt:
                # Another peer began a new attempt. Its hubs get their full time, or peers whose timers
                # differ would cut each other's attempts short for ever.
                vacant_time, attempt = now, elevator.current.attempt
            rank = self._get_rank(follower.heartbeat if has_lost_coordinator else None)
            turn_time = math.inf
            if rank is not None:
                turn_time = vacant_time + rank * STAGGER_HEARTBEATS * context.heartbeat_interval
                turn_time = max(turn_time, self._step_down_time + context.settings.request_timeout)
                if now >= turn_time:
                    return rank
            await self._changed.wait(min(turn_time, vacant_time + context.settings.request_timeout) - now)
        return None

    def _should_challenge(self, heartbeat: Heartbeat) -> bool:
        """Behind a saturated uplink, a site starts its next ballot before other sites learn that the last one ended."""
        site = self._context.roster.by_id[heartbeat.coordinator].site
        return not heartbeat.has_quorum and site == self._failed_site != self._context.member.site

    def _get_rank(self, lost: Heartbeat | None) -> int | None:
        own_id, election = self._context.peer_id, self._components.elevator.current
        if self._components.disseminator.is_lagging:
            return None  # Its throttled links delay the election's caches and the coordinator's heartbeats.
        is_behind = not self._components.can_lead()  # It may have fallen behind since its election.
        if is_behind and self._context.roster.slow_majority_site not in (None, self._context.member.site):
            return None  # That site would commit at once, and not wait for the export that this peer lacks.
        if is_behind and not (lost or election.attempt):
            return None  # The shards would fill its link. The next attempt has its present status.
        successors = self._list_successors(lost) if lost else []
        is_faulty = own_id in self._context.faults.list_faulty_peers()
        if own_id in successors and not is_faulty and not self._components.elevator.is_site_slow():
            return successors.index(own_id)
        if own_id not in election.hubs:
            return None
        # The election precedes the latest round, in which many of its hubs may have been lost.
        hubs = sorted(election.hubs, key=lambda hub: not has_bit(self._context.ledger.expected_peers, hub))
        # A new attempt needs a few cycles before its top rank means anything.
        rank = max(len(successors), election.attempt > 0) + hubs.index(own_id)
        is_interior = self._components.elevator.is_interior(election)  # It may not have the result yet.
        return rank + SLOW_SITE_RANK_OFFSET * (
            is_faulty or is_interior or is_behind or own_id not in self._context.roster.well_connected
        )

    async def _run_ballots(self, rank: int) -> None:
        components, context = self._components, self._context
        outcome = Outcome.PREEMPTED
        promised = components.state.acceptor.promised
        number = max(components.follower.highest_ballot_number, promised[0] if promised else 0)
        may_raise_ballot = True
        while outcome == Outcome.PREEMPTED:
            ballot = number + 1, -rank, context.peer_id, context.rng.getrandbits(63)
            logger.debug("coordinating round %d with ballot %s", context.ledger.round + 1, ballot)
            self.coordinator = coordinator = Coordinator(
                components, ballot, components.follower.heartbeat, may_raise_ballot
            )
            self._observer.start_ballot(coordinator.round.recorder)
            try:
                outcome = await coordinator.run()
            finally:
                self.coordinator = None
            number, may_raise_ballot = (
                coordinator.round.highest_ballot_number,
                coordinator.round.may_raise_ballot,
            )
        if outcome == Outcome.STEPPED_DOWN:
            self._step_down_time = get_time()
            heard_peers = coordinator.round.liveness.get_live_peers(get_time())
            self._observer.record_side(heard_peers, heard_peers.bit_count())

    def _on_heartbeat(self) -> None:
        follower = self._components.follower
        heartbeat = follower.heartbeat
        if heartbeat is None:  # The voter's response to it has completed a quorum, and committed the round.
            return
        self._led_attempt = self._components.elevator.current.attempt
        if heartbeat.proposal:
            self._components.current_plan.publish(None)
            self._dial_next_hubs(heartbeat)
        elif heartbeat.plan_id:
            plan = Plan(
                heartbeat.round,
                heartbeat.coordinator,
                heartbeat.hubs,
                heartbeat.plan_id,
                decode_bitmap(heartbeat.separated_peers),
                decode_bitmap(heartbeat.excluded_peers),
            )
            # A slow peer has a penalty of its own.
            lost_peers = plan.excluded_peers & ~decode_bitmap(heartbeat.slow_peers)
            self._components.elevator.outages.add_plan(
                self._context.ledger, make_bitmap(plan.hubs), lost_peers
            )
            now, flush_milliseconds = follower.heartbeat_time, heartbeat.flush_milliseconds
            self._components.current_plan.publish(
                plan,
                deadline=now + heartbeat.left_milliseconds / 1000,
                open_time=now - heartbeat.open_milliseconds / 1000,
                flush_time=math.inf if flush_milliseconds is None else now + flush_milliseconds / 1000,
            )
        elif heartbeat.sequence == 1:  # The handshakes of each site's root overlap with phase 1.
            tree = self._components.routes.get_tree(heartbeat.round - 1)
            if tree.order[0] == self._context.peer_id:
                self._components.relay.prepare_upload(heartbeat.hubs)
        self._components.elevator.add_penalty(decode_bitmap(heartbeat.slow_peers))
        site = self._context.roster.by_id[heartbeat.coordinator].site
        has_failed = not heartbeat.has_quorum and (heartbeat.is_stepping_down or site == self._failed_site)
        self._failed_site = site if has_failed else None
        if heartbeat.has_quorum:
            self._components.elevator.elect_next(heartbeat.hubs)
        self._wake_coordinator()

    def _dial_next_hubs(self, heartbeat: Heartbeat) -> None:
        """Otherwise the first pings of the next round wait for handshakes, behind those of every site."""
        context, hubs = self._context, self._components.elevator.list_next_hubs()
        open_seconds = context.settings.round_period - heartbeat.open_milliseconds / 1000
        if context.peer_id in hubs and open_seconds < context.settings.progress_window:
            context.messenger.prepare_calls(hubs if hubs[0] == context.peer_id else hubs[:1])

    def _wake_coordinator(self) -> None:
        if self.coordinator:
            self.coordinator.changed.notify()

    def _on_ledger_changed(self) -> None:
        self._failed_site = None
        self._components.current_plan.publish(None)
        self._wake_coordinator()

    def _on_response(self, response: HeartbeatResponse) -> None:
        if self.coordinator:
            self.coordinator.on_response(response)

    async def _serve_submit(self, sender: int, request: SubmitVerified, payload: Buffer) -> Reply:
        return self._require_coordinator().on_submit(sender, request), b""

    async def _serve_slow_hub(self, sender: int, request: ReportSlowHub, payload: Buffer) -> Reply:
        self._require_coordinator().round.assignment.add_slow_report(
            sender, request.hub, request.site_count, get_time()
        )
        self._wake_coordinator()
        return True, b""

    async def _serve_full_hub(self, sender: int, request: ReportFullHub, payload: Buffer) -> Reply:
        current_round = self._require_coordinator().round
        current_round.check_collecting(request.plan_id)
        current_round.admission.has_full_hub = True
        self._wake_coordinator()
        return True, b""

    async def _serve_silent_peer(self, sender: int, request: ReportSilentPeer, payload: Buffer) -> Reply:
        self._require_coordinator().round.liveness.clear_contribution(request.peer_id)
        self._wake_coordinator()
        return True, b""

    async def _serve_lost_update(self, sender: int, request: ReportLostUpdate, payload: Buffer) -> Reply:
        # The sample count is lost with the file.
        self._require_coordinator().on_lost_update(Update(sender, request.base_round, 1, request.digest))
        return True, b""

    async def _serve_change(self, sender: int, request: ProposeChange, payload: Buffer) -> Reply:
        return await self._require_coordinator().on_change(request), b""

    def _require_coordinator(self) -> Coordinator:
        if self.coordinator is None:
            raise RefusedError("this peer is not the coordinator")
        return self.coordinator
