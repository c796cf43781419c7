"""Decides when this peer stands as coordinator, and passes each plan on to the data path."""

import asyncio
import logging
import math

from hubfleet.aggregation.authorship import verify_signatures
from hubfleet.aggregation.collector import Submit
from hubfleet.consensus.messages import Pulse, Report
from hubfleet.ledger.bitmap import decode_bitmap
from hubfleet.overlay.plan import Plan
from hubfleet.peer.coordinator import Coordinator, Outcome
from hubfleet.peer.parts import Parts
from hubfleet.peer.staging import ProposeChange
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel, RefusedError
from hubfleet.transport.exit_probe import is_refusing_connections
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

STAGGER_HEARTBEATS = 0.25  # Each hub waits this much longer than the one ranked before it.
SLOW_SITE_RANK_OFFSET = 4  # Every model starts from the coordinator's uplink, so fast sites go first.
SUCCESSOR_COUNT = 3  # Hubs of a lost coordinator's plan that may take over before a new election counts.


class RoundDriver:
    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        self._context = context = parts.context
        self._coordinator: Coordinator | None = None
        self._resigned_time = -math.inf
        self._verification_lock = asyncio.Lock()
        self._led_attempt = (
            0  # The election at the latest pulse. All who miss the next pulse start the same new one.
        )
        self._changed = Signal(
            context.ledger_changed, parts.follower.pulsed, parts.follower.suspected, parts.elevator.changed
        )
        parts.links.down_callbacks.append(self._on_link_down)
        parts.follower.deliver_report = self._on_report
        parts.follower.pulsed.subscribe(self._on_pulse)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        context.messenger.serve(Submit, self._serve_submit)
        context.messenger.serve(ProposeChange, self._serve_change)

    @property
    def coordinator(self) -> Coordinator | None:
        """The ballot that this peer runs now, if any."""
        return self._coordinator

    async def run(self) -> None:
        parts, context = self._parts, self._context
        while True:
            if not self._may_lead():
                await parts.recovery.changed.wait_until(self._may_lead)
                await asyncio.sleep(STAGGER_HEARTBEATS * context.heartbeat_interval)
            if (rank := await self._wait_for_turn()) is not None:
                await self._lead(rank)

    def _may_lead(self) -> bool:
        return self._parts.recovery.is_voter and self._parts.recovery.is_caught_up

    async def _wait_for_turn(self) -> int | None:
        """Follow the open round. Return this peer's rank if it is its turn to coordinate, or None at a commit."""
        context, follower, elevator = self._context, self._parts.follower, self._parts.elevator
        ledger = context.ledger
        vacant_time, attempt, was_led = get_time(), elevator.current.attempt, follower.pulse is not None
        has_lost_coordinator = False
        while context.ledger is ledger and self._may_lead():
            now = get_time()
            if follower.is_live:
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
            rank = self._get_rank(follower.pulse if has_lost_coordinator else None)
            turn_time = math.inf
            if rank is not None:
                turn_time = vacant_time + rank * STAGGER_HEARTBEATS * context.heartbeat_interval
                turn_time = max(turn_time, self._resigned_time + context.settings.request_timeout)
                if now >= turn_time:
                    return rank
            await self._changed.wait(min(turn_time, vacant_time + context.settings.request_timeout) - now)
        return None

    def _get_rank(self, lost: Pulse | None) -> int | None:
        own_id, election = self._context.peer_id, self._parts.elevator.current
        hubs = lost.hubs if lost and len(lost.hubs) > 1 else self._context.ledger.record.body.hubs
        hubs = tuple(hub for hub in hubs if hub in self._context.roster.by_id)
        successors = [hub for hub in hubs if hub != lost.coordinator][:SUCCESSOR_COUNT] if lost else []
        is_faulty = own_id in self._context.faults.list_faulty_peers()
        if own_id in successors and not is_faulty and not self._parts.elevator.is_site_slow():
            return successors.index(own_id)
        if own_id not in election.hubs:
            return None
        # A new attempt needs a few cycles before its top rank means anything.
        rank = max(len(successors), election.attempt > 0) + list(election.hubs).index(own_id)
        return rank + SLOW_SITE_RANK_OFFSET * (is_faulty or own_id not in self._context.roster.well_connected)

    async def _lead(self, rank: int) -> None:
        parts, context = self._parts, self._context
        outcome, previous = Outcome.OUTBID, parts.follower.pulse
        promised = parts.state.acceptor.promised
        number = max(parts.follower.highest_ballot_number, promised[0] if promised else 0)
        may_raise_ballot = True
        while outcome == Outcome.OUTBID:
            ballot = number + 1, -rank, context.peer_id, context.rng.getrandbits(63)
            logger.debug("coordinating round %d with ballot %s", context.ledger.round + 1, ballot)
            self._coordinator = coordinator = Coordinator(parts, ballot, previous)
            coordinator.may_raise_ballot = may_raise_ballot
            try:
                outcome = await coordinator.run()
            finally:
                self._coordinator = None
            number, may_raise_ballot = coordinator.highest_ballot_number, coordinator.may_raise_ballot
        if outcome == Outcome.RESIGNED:
            self._resigned_time = get_time()

    def _on_pulse(self) -> None:
        follower = self._parts.follower
        pulse = follower.pulse
        assert pulse is not None
        self._led_attempt = self._parts.elevator.current.attempt
        if pulse.candidate:
            self._parts.board.publish(None)
        elif pulse.plan_id:
            separated_peers = decode_bitmap(pulse.separated_peers)
            plan = Plan(
                pulse.round, pulse.coordinator, pulse.hubs, pulse.shares, pulse.plan_id, separated_peers
            )
            self._parts.board.publish(plan, follower.heard_time + pulse.left_milliseconds / 1000)
        if pulse.has_quorum:
            self._parts.elevator.elect_next(pulse.hubs)
        if self._coordinator:
            self._coordinator.wake()

    def _on_link_down(self, channel: Channel) -> None:
        follower = self._parts.follower

        async def probe_coordinator(pulse: Pulse) -> None:
            if await is_refusing_connections(self._context.messenger, pulse.coordinator):
                follower.suspect_coordinator(pulse)

        if follower.pulse and follower.pulse.coordinator == channel.peer_id and not channel.is_open:
            self._context.tasks.spawn(probe_coordinator(follower.pulse))

    def _on_ledger_changed(self) -> None:
        self._parts.board.publish(None)
        if self._coordinator:
            self._coordinator.wake()

    def _on_report(self, report: Report) -> None:
        if self._coordinator:
            self._coordinator.on_report(report)

    async def _serve_submit(self, sender: int, request: Submit, payload: Buffer) -> Reply:
        self._require_coordinator()
        context, manifest = self._context, request.manifest
        # 4,000 signatures take a second, and the event loop is also a hub's. Concurrent verifications
        # would contend for the GIL, and occupy the threads that write the slices.
        async with self._verification_lock:
            await context.disk.run(
                lambda: verify_signatures(context.keyring, manifest.updates, manifest.signatures)
            )
        if not self._parts.inbox.projector.is_well_formed(manifest.checksum):
            raise RefusedError("the batch has no valid checksum")
        return self._require_coordinator().on_submit(request), b""

    async def _serve_change(self, sender: int, request: ProposeChange, payload: Buffer) -> Reply:
        return await self._require_coordinator().on_change(request), b""

    def _require_coordinator(self) -> Coordinator:
        if self._coordinator is None:
            raise RefusedError("this peer is not the coordinator")
        return self._coordinator
