"""One ballot, as its coordinator runs it: phase 1 and liveness check, the collect phase, phase 2."""

import enum
import logging
import math

from hubfleet.aggregation.collector import Submit
from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import FLAG_BIT_COUNT, Condition, Flag, Heartbeat, HeartbeatResponse, Notice
from hubfleet.consensus.paxos import Ballot, PromiseTally
from hubfleet.distribution.archive_progress import compute_progress
from hubfleet.distribution.archive_space import is_archive_full
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.record import UpdateKey
from hubfleet.peer.collection import Collection, RoundContent
from hubfleet.peer.components import PeerComponents
from hubfleet.peer.hub_plan import HubPlan
from hubfleet.peer.spread_watch import SpreadWatch
from hubfleet.peer.staging import ProposeChange, Staging
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import RefusedError

logger = logging.getLogger(__name__)

STALL_TIMEOUT_FACTOR = 10  # Failure timeouts for the promises, a new vote or the sum, before stepping down.
MIN_OBJECTION_COUNT = 2  # A single peer that objects to a model may be the faulty one.
CHANGE_DELAY_HEARTBEATS = 1.0  # A round with a roster change closes this long after the change arrived.


class Outcome(enum.Enum):
    ENDED = enum.auto()  # The round committed, or a stronger coordinator took over.
    OUTBID = enum.auto()  # A quorum of this roster or the next needs peers that promised a higher ballot.
    STEPPED_DOWN = enum.auto()


class Coordinator:
    def __init__(self, components: PeerComponents, ballot: Ballot, previous: Heartbeat | None) -> None:
        """previous is the last heartbeat of an earlier coordinator of this round, whose live hubs are kept."""
        self.highest_ballot_number = ballot[0]
        self.notice_times: dict[Notice, float] = {}
        """When each notice was last reported."""
        self.may_raise_ballot = True
        """False from when a change raises the ballot until it is refused, so it restarts the round once (rule S5)."""
        self._components = components
        self._context = context = components.context
        self._ledger = context.ledger
        self._ballot = ballot
        self._changed = Signal()
        self._liveness = LivenessTracker(components.follower.timeout)
        self._promises = PromiseTally(context.roster)
        self._quorum_time = self._progress_time = get_time()
        self._is_outbid = self._needs_higher_ballot = False
        self._archived_rounds: set[int] = set()
        self._hub_plan = HubPlan(components, self._liveness, previous)
        self._collection = Collection(components, self._liveness, self._hub_plan, self._changed)
        self._proposal: bytes | None = None
        self._staging: Staging | None = None
        self._staged: bytes | None = None
        self._spread_watch: SpreadWatch | None = None
        self._change_deadline = math.inf
        self._is_running = True
        self._voters = self._objecting_peers = 0
        self._heartbeat: Heartbeat | None = None
        self._heartbeat_time = -math.inf

    def get_tallies(self) -> tuple[LivenessTracker, Collection, int]:
        """Return the liveness check, the collect phase and the bitmap of voters, for monitoring to read."""
        return self._liveness, self._collection, self._voters

    def notify_change(self) -> None:
        self._changed.notify()

    async def run(self) -> Outcome:
        try:
            while (outcome := self._check_leadership()) is None:
                self._advance_ballot()
                self._send_heartbeat()
                now, interval = get_time(), self._context.heartbeat_interval
                times = (
                    now + interval / 4,
                    self._heartbeat_time + interval,
                    self._collection.open_time or now,
                    self._collection.deadline,
                )
                await self._changed.wait(min((time - now for time in times if time > now), default=0.0))
            if outcome == Outcome.STEPPED_DOWN:
                self._send_heartbeat(is_stepping_down=True)
            return outcome
        finally:
            self._collection.cancel()
            self._is_running = False
            self._changed.notify()

    def on_response(self, response: HeartbeatResponse) -> None:
        if response.ballot != self._ballot:
            return
        now = get_time()
        self._promises.add(self._liveness.add(response.entries, now), response.latest_vote)
        self._hub_plan.on_response(response)
        self._collection.on_response(response)
        self._archived_rounds.update(response.archived_rounds)
        self.notice_times.update(dict.fromkeys(response.notices, now))
        self.notice_times.update({(item, Condition.WRONG_RESULT, 0): now for item in response.faulty_peers})
        self._objecting_peers |= make_bitmap(response.objecting_peers)
        if self._staging and self._staging.add_entries(response.entries):
            self._progress_time = now
        if response.higher_ballot:
            self._is_outbid = True
            self.highest_ballot_number = max(self.highest_ballot_number, response.higher_ballot[0])
        voters = make_bitmap(entry >> FLAG_BIT_COUNT for entry in response.entries if entry & Flag.VOTED)
        if self._proposal and voters & ~self._voters:
            self._voters |= voters
            self._progress_time = now
            self._components.voter.confirm_proposal(self._proposal)
        self._changed.notify()

    def on_submit(self, request: Submit) -> list[UpdateKey]:
        return self._collection.on_submit(request)

    async def on_change(self, request: ProposeChange) -> int:
        """Return the number of live voters in the new roster, and accept the change if they are a quorum."""
        context, ledger = self._context, self._ledger
        try:
            context.verify_change(request.change)
            roster = ledger.build_roster(request.change)
        except ValueError as error:
            raise RefusedError(str(error)) from error
        if request.round != ledger.round + 1 or roster.timeline != ledger.roster.timeline:
            raise RefusedError(f"the change cannot be proposed in round {ledger.round + 1}")
        staging = Staging(request.change, ledger.roster, roster, self._liveness)
        await self._changed.wait_until(
            lambda: staging.has_live_quorum(get_time()) or not self._is_running, context.heartbeat_interval
        )
        live_count = staging.get_live(get_time()).bit_count()
        if live_count < roster.quorum_size:
            if self._is_outbid and self.may_raise_ballot:
                self._raise_ballot()
                raise RefusedError("some members have promised a higher ballot")
            if self._needs_higher_ballot or not self._has_all_promises():
                raise RefusedError("the liveness check is not over")
            self.may_raise_ballot = True
            if request.was_offered and self._change_deadline == math.inf:
                self._close_early()
        elif self._staging and self._staging.change != request.change:
            raise RefusedError("another change is being committed")
        elif not self._staging and not request.is_probe:
            if self._proposal or not self._is_running:
                raise RefusedError(f"round {request.round} is already being decided")
            self._staging = staging
            self._close_early()
        if self._staging and self._staging.change == request.change:
            self._staging.unconfirmed_peers |= decode_bitmap(request.unconfirmed_peers)
        return live_count

    def _raise_ballot(self) -> None:
        """Repeat phase 1 above the ballots that peers promised during a partition, unless the round is closing."""
        _, _, is_closed = self._collection.get_progress()
        if not is_closed and not self._proposal and self._change_deadline == math.inf:
            self._needs_higher_ballot, self.may_raise_ballot = True, False
            self._changed.notify()

    def _close_early(self) -> None:
        self._change_deadline = get_time() + CHANGE_DELAY_HEARTBEATS * self._context.heartbeat_interval
        self._heartbeat_time = -math.inf  # The next heartbeat tells the relays of the earlier deadline.
        self._changed.notify()

    def _has_all_promises(self) -> bool:
        """Return whether a peer without a promise can be taken as down. A promise waits for an fsync."""
        now, ledger = get_time(), self._ledger
        missing = (ledger.record.live_peers or ledger.roster.bitmap) & ~self._liveness.get_promised(now)
        has_expired = now - self._hub_plan.start_time > self._components.follower.timeout
        return self._has_quorum() and (has_expired or not missing)

    def _has_quorum(self) -> bool:
        return self._ledger.roster.is_quorum(self._liveness.get_promised(get_time()))

    def _can_gain_majority(self) -> bool:
        """Return whether a quorum has voted or can. A peer may promise, and then fail to verify or store a model."""
        now, failing_peers = get_time(), self._hub_plan.faulty_peers | self._objecting_peers
        able_peers = self._liveness.get_promised(now) & self._liveness.get_healthy(now) & ~failing_peers
        return self._ledger.roster.is_quorum(self._voters | able_peers)

    def _check_leadership(self) -> Outcome | None:
        """Rule S5: a coordinator without fresh promises from a quorum takes a higher ballot or stands down."""
        context, follower, now = self._context, self._components.follower, get_time()
        is_displaced = self._heartbeat and follower.heartbeat and follower.heartbeat.ballot != self._ballot
        if context.ledger is not self._ledger or is_displaced:
            return Outcome.ENDED
        if self._needs_higher_ballot:
            return Outcome.OUTBID
        # After the first vote, the next ballot adopts the proposal. A staged record gets no vote.
        if self._is_outbid and (self._voters or self._staged) and not self._can_gain_majority():
            return Outcome.OUTBID
        if self._has_quorum():
            self._quorum_time = now
        elif self._is_outbid and now - self._quorum_time > context.heartbeat_interval / 4:
            return Outcome.OUTBID
        if self._spread_watch:
            self._progress_time = max(self._progress_time, self._spread_watch.poll_progress_time())
        if self._is_model_rejected():
            context.faults.report_own_fault("the other peers reject the model that it computed")
            self._proposal = self._staged = None
            return Outcome.STEPPED_DOWN
        if self._should_abandon_model():
            self._proposal = self._staged = None
            self._components.elevator.note_slow_link()
            return Outcome.STEPPED_DOWN
        has_live_quorum = self._ledger.roster.is_quorum(self._liveness.get_live_peers(now))
        is_restart_cheap = self._collection.budget.get_usual_seconds() < context.heartbeat_interval
        if self._promises.has_quorum and not has_live_quorum and is_restart_cheap:
            self._hub_plan.exclude_hub(context.peer_id, "a quorum's answers no longer reach it in time")
        # A quorum that answers without promising waits for its disks, and a new ballot would add writes.
        is_answering = self._ledger.roster.is_quorum(self._liveness.get_healthy(now))
        if (
            now - self._quorum_time > (self._get_stall_timeout() if is_answering else follower.timeout)
            or not self._components.catch_up.is_voter
            or self._is_stalled()
            or (self._proposal is None and self._staged is None and self._hub_plan.is_coordinator_excluded())
        ):
            logger.info("stepping down as coordinator of round %d", self._ledger.round + 1)
            return Outcome.STEPPED_DOWN
        return None

    def _get_stall_timeout(self) -> float:
        link_seconds = self._collection.budget.get_slowest_upload_seconds()
        return STALL_TIMEOUT_FACTOR * self._components.follower.timeout + link_seconds

    def _is_stalled(self) -> bool:
        """The hard deadline for combining, and for each further vote."""
        since = self._progress_time if self._proposal else self._collection.deadline
        return not self._staged and get_time() > since + self._get_stall_timeout()

    def _is_model_rejected(self) -> bool:
        """Return whether the model that this peer computed is wrong. Without a vote, it binds no later ballot."""
        has_objections = self._objecting_peers.bit_count() >= MIN_OBJECTION_COUNT
        return self._spread_watch is not None and has_objections and not self._voters

    def _should_abandon_model(self) -> bool:
        """Return whether the new model leaves this site so slowly that another coordinator should compute it again."""
        watch, now = self._spread_watch, get_time()
        if watch is None:
            return False
        site = make_bitmap(self._context.site_peer_ids)
        remote = self._liveness.get_healthy(now) & self._ledger.roster.bitmap & ~site
        if not remote or self._voters & remote:
            return False
        usual_seconds, spare_seconds = (
            self._collection.budget.get_usual_seconds(),
            self._collection.get_spare_seconds(),
        )
        if not self._is_stalled() and not watch.is_too_slow(remote, usual_seconds, spare_seconds):
            return False
        self._hub_plan.exclude_hub(self._context.peer_id, "the model leaves its site too slowly")
        return self._hub_plan.is_coordinator_excluded()

    def _advance_ballot(self) -> None:
        if self._proposal or not self._promises.has_quorum:
            return
        collection = self._collection
        collection.open()
        if not collection.plan_id and (vote := self._promises.latest_vote):
            self._proposal, self._progress_time = vote.record_hash, get_time()
        elif collection.content:
            self._propose(collection.content)
        elif collection.plan_id or self._change_deadline < math.inf or not self._is_archive_full():
            collection.limit_deadline(self._change_deadline)
            collection.advance()

    def _is_archive_full(self) -> bool:
        """Rule S9: a round that cannot be archived would take the disk space that a prune's commit needs."""
        healthy = self._liveness.get_healthy(get_time()) & self._ledger.roster.bitmap
        full = healthy & self._liveness.full
        return is_archive_full(self._ledger.roster, healthy.bit_count(), full.bit_count())

    def _propose(self, content: RoundContent) -> None:
        """Propose the round's record, after staging it if it changes the membership (rule S1)."""
        staging, now = self._staging, get_time()
        is_stalled = self._staged is not None and now - self._progress_time > self._get_stall_timeout()
        if staging and (is_stalled or not staging.has_live_quorum(now)):
            logger.warning("proposing round %d without its roster change", self._ledger.round + 1)
            staging = self._staging = self._staged = None
        if staging is None or not staging.is_needed:
            self._proposal = self._add_candidate(content)
        elif self._staged is None:
            self._staged = self._add_candidate(content)
        elif staging.is_staged(now):
            self._proposal, self._staged, self._progress_time = self._staged, None, now

    def _add_candidate(self, content: RoundContent) -> bytes:
        """Build the round's record, start its spread, and return its hash."""
        components, ledger = self._components, self._ledger
        if self._staging and self._staging.is_needed:
            self._archived_rounds.clear()  # The confirmations may come from peers that the change removes.
        archived_round_count, unarchived_rounds = compute_progress(ledger, self._archived_rounds)
        record = ledger.build_record(
            content.manifest,
            hubs=self._hub_plan.hubs,
            batches=content.batches,
            rejections=content.rejections,
            metrics=content.metrics,
            adjustments=content.adjustments,
            size_history=content.size_history,
            has_same_statistics=content.has_same_statistics,
            model_checksum=content.model_checksum,
            live_peers=self._liveness.get_healthy(get_time()) & ledger.roster.bitmap,
            promised=self._promises.promised & ledger.roster.bitmap,
            archived_round_count=archived_round_count,
            unarchived_rounds=unarchived_rounds,
            change=self._staging.change if self._staging else None,
            unconfirmed_peers=self._staging.unconfirmed_peers if self._staging else 0,
        )
        components.records.add_candidate(record)
        components.disseminator.set_candidate(record, content.model)
        self._progress_time = get_time()
        if content.model is not None:
            self._spread_watch = SpreadWatch(components, record)
        return record.hash

    def _send_heartbeat(self, is_stepping_down: bool = False) -> None:
        now, last = get_time(), self._heartbeat
        quorum_age = self._liveness.get_promise_age(self._ledger.roster.is_quorum, now)
        has_quorum = quorum_age is not None
        separated_peers = encode_bitmap(self._collection.separated_peers)
        is_unchanged = (
            last
            and (last.has_quorum, last.plan_id) == (has_quorum, self._collection.plan_id)
            and (last.proposal, last.staged) == (self._proposal, self._staged)
            and last.separated_peers == separated_peers
        )
        if (
            is_unchanged
            and not is_stepping_down
            and now - self._heartbeat_time < self._context.heartbeat_interval - 0.002
        ):
            return
        self._heartbeat_time = now
        self._heartbeat = Heartbeat(
            round=self._ledger.round + 1,
            ballot=self._ballot,
            sequence=last.sequence + 1 if last else 1,
            has_quorum=has_quorum,
            heard_peer_count=self._liveness.get_live_peers(now).bit_count(),
            hubs=tuple(self._hub_plan.hubs),
            shares=self._hub_plan.shares,
            plan_id=self._collection.plan_id,
            open_milliseconds=0
            if self._collection.open_time is None
            else math.floor(1000 * (now - self._collection.open_time)),
            left_milliseconds=round(1000 * (self._collection.deadline - now))
            if self._collection.plan_id
            else 0,
            proposal=self._proposal,
            is_stepping_down=is_stepping_down,
            staged=self._staged,
            quorum_age_milliseconds=math.ceil(1000 * (quorum_age or 0.0)),
            separated_peers=separated_peers,
        )
        self._components.follower.send_heartbeat(self._heartbeat)
