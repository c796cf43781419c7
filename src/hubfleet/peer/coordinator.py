"""One ballot, as its coordinator runs it: phase 1 and roll call, collect, combine, phase 2."""

import asyncio
import enum
import logging
import math
from collections import Counter

from hubfleet.aggregation.collector import Collector, Submit
from hubfleet.aggregation.manifest import merge_metrics
from hubfleet.consensus.messages import Flag, Pulse, Report
from hubfleet.consensus.paxos import Ballot, PromiseTally
from hubfleet.consensus.roll_call import RollCall
from hubfleet.ledger.bitmap import has_bit, list_bits, make_bitmap
from hubfleet.ledger.record import ModelManifest, UpdateKey
from hubfleet.overlay.election import select_hubs
from hubfleet.overlay.plan import Plan, compute_shares
from hubfleet.peer.parts import Parts
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import RefusedError

logger = logging.getLogger(__name__)

STALL_TIMEOUT_FACTOR = 10  # Failure timeouts without a new vote, or without a finished sum, before resigning.
EXPIRY_TIMEOUT_FACTOR = 5  # Failure timeouts past the deadline, for an update in its last round.
MAX_EXTENSION_SECONDS = 60.0  # How far the replacement of hubs can move the collect deadline.


class Outcome(enum.Enum):
    ENDED = enum.auto()  # The round committed, or a stronger coordinator took over.
    OUTBID = enum.auto()  # Peers have promised a higher ballot, and no quorum is left for this one.
    RESIGNED = enum.auto()


class Coordinator:
    def __init__(self, parts: Parts, ballot: Ballot, previous: Pulse | None) -> None:
        """previous is the last pulse of an earlier coordinator of this round, whose live hubs are kept."""
        self.highest_ballot_number = ballot[0]
        self._parts = parts
        self._context = context = parts.context
        self._ledger = context.ledger
        self._ballot = ballot
        self._changed = Signal()
        self._roll_call = RollCall(parts.follower.timeout)
        self._promises = PromiseTally(context.roster)
        self._start_time = self._quorum_time = self._progress_time = get_time()
        self._is_outbid = False
        self._open_time = parts.follower.open_time
        self._deadline = math.inf
        self._slow_peers = 0
        self._expiring_owners: set[int] = set()
        self._on_time = self._ledger.record.present or context.roster.bitmap
        self._archived_rounds: set[int] = set()
        self._hubs = self._choose_first_hubs(previous)
        self._shares = (
            previous.shares if previous and previous.plan_id else compute_shares(self._hubs, context.roster)
        )
        self._lost_hubs = 1 << previous.coordinator if previous and previous.plan_id else 0
        self._plan_id = 0  # No plan is in force until phase 1 has shown that the ballot may choose its value.
        self._collector = Collector(self._ledger)
        self._combining: asyncio.Task[None] | None = None
        self._proposal: bytes | None = None
        self._voter_entries: set[int] = set()
        self._pulse: Pulse | None = None
        self._pulse_time = -math.inf

    def wake(self) -> None:
        self._changed.notify()

    async def run(self) -> Outcome:
        try:
            while (outcome := self._check_standing()) is None:
                self._advance()
                self._send_pulse()
                now, interval = get_time(), self._context.heartbeat_interval
                times = (
                    now + interval / 4,
                    self._pulse_time + interval,
                    self._open_time or now,
                    self._deadline,
                )
                await self._changed.wait(min((time - now for time in times if time > now), default=0.0))
            if outcome == Outcome.RESIGNED:
                self._send_pulse(is_resigning=True)
            return outcome
        finally:
            if self._combining:
                self._combining.cancel()

    def on_report(self, report: Report) -> None:
        if report.ballot != self._ballot:
            return
        now = get_time()
        self._promises.add(self._roll_call.add(report.entries, now), report.latest_vote)
        self._slow_peers |= make_bitmap(report.slow_peers)
        self._expiring_owners.update(report.expiring_owners)
        self._archived_rounds.update(report.archived_rounds)
        if report.is_awaited and self._plan_id:
            self._deadline = min(self._deadline, now + self._context.settings.request_timeout)
        if report.higher_ballot:
            self._is_outbid = True
            self.highest_ballot_number = max(self.highest_ballot_number, report.higher_ballot[0])
        if report.open_milliseconds is not None and not self._plan_id:
            self._open_time = min(self._open_time or math.inf, now - report.open_milliseconds / 1000)
        if (
            self._proposal
            and (voters := {entry for entry in report.entries if entry & Flag.VOTED}) - self._voter_entries
        ):
            self._voter_entries |= voters
            self._progress_time = now
        self._changed.notify()

    def on_submit(self, request: Submit) -> list[UpdateKey]:
        if request.plan_id != self._plan_id or self._combining or self._proposal:
            raise RefusedError("the plan is not collecting updates")
        self._changed.notify()
        return self._collector.add(request.manifest)

    def _has_quorum(self) -> bool:
        return self._ledger.roster.is_quorum(self._roll_call.get_promised(get_time()))

    def _check_standing(self) -> Outcome | None:
        """Rule S5: a coordinator without fresh promises from a quorum takes a higher ballot or stands down."""
        context, follower, now = self._context, self._parts.follower, get_time()
        is_displaced = self._pulse and follower.pulse and follower.pulse.ballot != self._ballot
        if context.ledger is not self._ledger or is_displaced:
            return Outcome.ENDED
        if self._has_quorum():
            self._quorum_time = now
        elif self._is_outbid and now - self._quorum_time > context.heartbeat_interval / 4:
            return Outcome.OUTBID
        if (
            now - self._quorum_time > follower.timeout
            or not self._parts.recovery.is_voter
            or self._is_stalled()
            or self._is_too_slow()
        ):
            logger.info("resigning as coordinator of round %d", self._ledger.round + 1)
            return Outcome.RESIGNED
        return None

    def _is_stalled(self) -> bool:
        """The hard deadline for combining, and for each further vote."""
        link_seconds = (
            self._ledger.record.body.model.size / self._ledger.roster.slowest_uplink_bytes_per_second
        )
        timeout = STALL_TIMEOUT_FACTOR * self._parts.follower.timeout + link_seconds
        return get_time() > (self._progress_time if self._proposal else self._deadline) + timeout

    def _advance(self) -> None:
        if self._proposal or not self._promises.has_quorum:
            return
        now = get_time()
        if not self._plan_id:
            self._open_time = now if self._open_time is None else self._open_time
            if vote := self._promises.latest_vote:
                self._proposal, self._progress_time = vote.record_hash, now
                return
            self._deadline = self._open_time + self._context.settings.collect_timeout
            self._start_plan(limit=math.inf)
        self._replace_lost_hubs()
        if self._combining is None and self._should_close():
            self._combining = self._context.tasks.spawn(self._combine())

    def _start_plan(self, limit: float | None = None) -> None:
        """Forget all submissions, and leave the senders time to repeat them."""
        assert self._open_time is not None
        settings, roster = self._context.settings, self._ledger.roster
        if limit is None:
            limit = self._open_time + settings.collect_timeout + MAX_EXTENSION_SECONDS
        slice_seconds = (
            self._ledger.record.body.model.size / len(self._hubs) / roster.slowest_uplink_bytes_per_second
        )
        repair_seconds = min(settings.collect_timeout, settings.request_timeout + 1.5 * slice_seconds)
        self._deadline = max(self._deadline, min(get_time() + repair_seconds, limit))
        self._plan_id = 1 + self._context.rng.getrandbits(31)
        self._collector = Collector(self._ledger)
        if self._combining:
            self._combining.cancel()
        self._combining = None

    def _choose_first_hubs(self, previous: Pulse | None) -> list[int]:
        own_id = self._context.peer_id
        if previous and previous.plan_id and own_id in previous.hubs:
            return list(previous.hubs)
        if previous and previous.plan_id:
            return [own_id if hub == previous.coordinator else hub for hub in previous.hubs]
        present = self._ledger.record.present or self._ledger.roster.bitmap
        elected = [hub for hub in self._parts.elevator.current.hubs if has_bit(present, hub)]
        if not self._parts.elevator.current.is_filtered:
            elected = [hub for hub in elected if hub in self._ledger.roster.well_connected]
        hubs = select_hubs(elected, self._ledger.roster, [own_id])
        return self._add_hubs(hubs, present) if len(hubs) < self._ledger.roster.hub_count else hubs

    def _add_hubs(self, hubs: list[int], candidates: int) -> list[int]:
        election, roster = self._parts.elevator.current, self._ledger.roster
        return election.extend_hubs(hubs, list_bits(candidates & roster.bitmap), Counter(election.hubs))

    def _is_roll_call_over(self) -> bool:
        """The peers of the last roll call have all answered, or have had time to."""
        expected = self._ledger.record.present or self._ledger.roster.bitmap
        has_expired = get_time() - self._start_time > self._context.heartbeat_interval
        return has_expired or not expected & ~self._roll_call.ever_heard & ~self._lost_hubs

    def _list_hub_candidates(self) -> int:
        """Return the bitmap of the healthy peers, without the slow ones if enough remain."""
        healthy = self._roll_call.get_healthy(get_time())
        fast = healthy & ~self._slow_peers
        return fast if fast.bit_count() >= len(self._hubs) else healthy

    def _is_too_slow(self) -> bool:
        """Every model starts from the coordinator's uplink, so it leaves the round to a faster peer."""
        own_id = self._context.peer_id
        is_excluded = has_bit(self._slow_peers, own_id) and not has_bit(self._list_hub_candidates(), own_id)
        return is_excluded and self._proposal is None and self._parts.elevator.current.is_filtered

    def _replace_lost_hubs(self) -> None:
        """Each replacement takes the index of a lost hub, so the other hubs keep what they have received."""
        candidates = self._list_hub_candidates()
        healthy = candidates | 1 << self._context.peer_id
        if get_time() - self._start_time < self._context.settings.request_timeout:
            # Replacing a hub that is merely slow to answer would waste what was sent to it.
            healthy |= ~self._roll_call.ever_heard & ~self._lost_hubs
        kept = [hub for hub in self._hubs if has_bit(healthy, hub)]
        if len(kept) < len(self._hubs) and self._is_roll_call_over():
            replacements = self._add_hubs(kept, candidates)[len(kept) :]
            logger.info("replacing hubs %s by %s", sorted(set(self._hubs) - set(kept)), replacements)
            self._hubs = [
                hub if hub in kept else replacements.pop()
                for hub in self._hubs
                if hub in kept or replacements
            ]
            self._shares = self._shares[: len(self._hubs)]
            self._start_plan()

    def _list_awaited(self) -> int:
        """A peer that returns in mid-round may contribute, but the others do not wait for it."""
        assert self._open_time is not None
        now = get_time()
        contributing = self._roll_call.get_contributing(now)
        if now < max(self._open_time, self._start_time) + self._context.settings.failure_timeout:
            self._on_time |= contributing
        return contributing & self._on_time

    def _should_close(self) -> bool:
        assert self._open_time is not None
        now, contributors = get_time(), self._collector.contributors
        last_base_round = self._ledger.round - self._context.settings.max_staleness
        if not all(self._collector.has_key((owner, last_base_round)) for owner in self._expiring_owners):
            # Closing now would reject an update of which a copy is alive (promise P3).
            return now >= self._deadline + EXPIRY_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        is_complete = not self._list_awaited() & ~contributors and contributors
        return now >= self._deadline or bool(
            now >= self._open_time and is_complete and self._is_roll_call_over()
        )

    async def _combine(self) -> None:
        """Compute the next model from what was accepted, and propose its record."""
        parts, ledger, collector = self._parts, self._ledger, self._collector
        manifest, model = ledger.record.body.model, None
        try:
            if collector.accepted:
                model, manifest = await self._compute_model()
        except OSError as error:
            logger.info("collecting round %d again: %s", ledger.round + 1, error)
            await asyncio.sleep(self._context.heartbeat_interval / 4)
            self._combining = None
            self._start_plan()
            self._changed.notify()
            return
        if self._context.ledger is not ledger:
            return
        archived_round_count = ledger.record.body.archived_round_count
        while archived_round_count in self._archived_rounds:
            archived_round_count += 1
        manifests = collector.accepted
        record = ledger.build_record(
            manifest,
            hubs=self._hubs,
            batches=[item.batch for item in manifests],
            metrics={name: mean for name, (mean, _) in merge_metrics(manifests).items()},
            present=self._roll_call.get_healthy(get_time()) & ledger.roster.bitmap,
            promised=self._promises.promised & ledger.roster.bitmap,
            archived_round_count=archived_round_count,
        )
        parts.records.add_candidate(record)
        parts.spread.set_candidate(record, model)
        self._proposal, self._progress_time = record.hash, get_time()
        self._changed.notify()

    async def _compute_model(self) -> tuple[Buffer, ModelManifest]:
        parts, ledger = self._parts, self._ledger
        parent = ledger.record.body.model
        plan = Plan(ledger.round + 1, self._context.peer_id, tuple(self._hubs), self._shares, self._plan_id)
        delta = await parts.reduction.gather_delta(plan, self._collector.accepted)
        while (previous_model := await parts.spread.read_model(ledger.round, parent)) is None:
            await parts.store.changed.wait(self._context.heartbeat_interval)

        def apply_delta() -> tuple[Buffer, ModelManifest]:
            model = parts.layout.apply_delta(previous_model, delta)
            return model, ModelManifest.from_model(model, parent.chunk_size)

        return await self._context.disk.run(apply_delta)

    def _send_pulse(self, is_resigning: bool = False) -> None:
        now, last = get_time(), self._pulse
        has_quorum = self._has_quorum()
        is_unchanged = last and (last.has_quorum, last.plan_id, last.proposal) == (
            has_quorum,
            self._plan_id,
            self._proposal,
        )
        if (
            is_unchanged
            and not is_resigning
            and now - self._pulse_time < self._context.heartbeat_interval - 0.002
        ):
            return
        self._pulse_time = now
        self._pulse = Pulse(
            round=self._ledger.round + 1,
            ballot=self._ballot,
            sequence=last.sequence + 1 if last else 1,
            has_quorum=has_quorum,
            heard_peer_count=self._roll_call.get_heard(now).bit_count(),
            hubs=tuple(self._hubs),
            shares=self._shares,
            plan_id=self._plan_id,
            open_milliseconds=0 if self._open_time is None else math.floor(1000 * (now - self._open_time)),
            left_milliseconds=round(1000 * (self._deadline - now)) if self._plan_id else 0,
            proposal=self._proposal,
            is_resigning=is_resigning,
        )
        self._parts.follower.send_pulse(self._pulse)
