"""One ballot of a round, as its coordinator runs it. No I/O: events and the time come in, and actions go out.

    PREPARE -> COLLECT -> REDUCE -> DISSEMINATE -> ACCEPT
       |          ^---------+------------+           ^
       +---------------------------------+-----------+

PREPARE      Paxos phase 1. If a promise reports a vote, that record goes straight to ACCEPT.
             Otherwise the candidate delta of an earlier ballot goes on, if its template has arrived.
COLLECT      Sites submit their batches, until all have or the close time has come. That fixes the inputs.
REDUCE       A second peer confirms the weights, the limits and the metrics.
             Then each hub computes its shard of the delta, and returns the digests, which form the candidate delta.
DISSEMINATE  Peers fetch the delta, add it to the parent, store the model, and report its hash.
ACCEPT       Paxos phase 2, for the model that a quorum has reported. No vote can bind a round to a model
             that only a slow or a faulty peer has.

A Replacement of the model goes from any phase before ACCEPT to DISSEMINATE, with the whole model as the candidate.
A quorum has staged it before. If it stalls or is overdue, the ballot drops that change, and returns to COLLECT.

Failover is one transition, back to COLLECT under a new plan, which excludes a peer that is lost, has failed, or
needs a backup by the progress rule. The sites send only that peer's chunks again. An earlier candidate keeps
spreading meanwhile, and wins if a quorum reports it first. If failovers or slow links use up the time of
promise P5, the round closes without batches, and their shard owners keep the chunks for the next round.
"""

import bisect
import enum
import logging
import math
import random
from dataclasses import dataclass, field
from typing import TypeAlias, cast

import msgspec

from hubfleet.aggregation.admission import BatchAdmission, Submit
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.manifest import ChunkLayout, Manifest, ShardMap
from hubfleet.aggregation.reduction import ReduceShard, RoundInputs, Shard
from hubfleet.archive.progress import compute_progress
from hubfleet.archive.space import is_archive_full
from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.codec.error_bounds import encode_error_bounds
from hubfleet.consensus.liveness import FreshSet, LivenessTracker
from hubfleet.consensus.messages import Flag, Heartbeat, HeartbeatResponse, select_flagged
from hubfleet.consensus.paxos import Ballot, PromiseTally
from hubfleet.coordinator.arrivals import ArrivalTracker
from hubfleet.coordinator.hub_assignment import ExtendHubs, HubAssignment
from hubfleet.coordinator.round_content import RoundContent
from hubfleet.coordinator.round_recorder import RoundRecorder
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.record import LOST_REASON, EncodedRecord, Rejection, Update, UpdateKey
from hubfleet.ledger.round_report import RoundPhase
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.membership.pending_change import PendingRosterChange, ProposeChange
from hubfleet.overlay.plan import (
    PHASE_ONE_HEARTBEATS,
    CandidateDelta,
    CandidateProgress,
    CandidateResult,
    has_tail,
    is_large_plan,
)
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.progress import Progress

logger = logging.getLogger(__name__)

STALL_TIMEOUT_FACTOR = 10  # Failure timeouts without any progress, before the coordinator steps down.
MAX_SELECTIVE_BALLOT_NUMBER = 3  # After it, a suspect coordinator stays, since no better peer may ever stand.
MAX_LATE_FAILOVER_COUNT = 3  # See Heartbeat.late_failover_count.


class Phase(enum.IntEnum):
    PREPARE = enum.auto()
    COLLECT = enum.auto()
    REDUCE = enum.auto()
    DISSEMINATE = enum.auto()
    ACCEPT = enum.auto()


class Outcome(enum.Enum):
    ENDED = enum.auto()  # The round committed, or a stronger coordinator took over.
    PREEMPTED = enum.auto()  # A quorum of this roster or the next needs peers that promised a higher ballot.
    STEPPED_DOWN = enum.auto()


@dataclass(frozen=True)
class RequestShard:
    """Send request to hub, and pass the response to on_shard, for as long as the phase is REDUCE."""

    hub: int
    request: ReduceShard


@dataclass(frozen=True)
class CheckContent:
    """Have other peers repeat the computation of content, and pass the verdict to on_content_checked."""

    content: RoundContent


@dataclass
class _Candidate:
    """A candidate delta with all that is known of it, so that no report can count for another one."""

    delta: CandidateDelta
    inputs: RoundInputs
    start_time: float
    exported_chunks: FreshSet
    results: dict[CandidateResult, int] = field(default_factory=dict)
    """The bitmap of the peers that have reported each result."""


Action: TypeAlias = CheckContent | RequestShard | EncodedRecord | Heartbeat | Outcome
"""In order: start a check, make a request, offer a record, broadcast a heartbeat, or end the ballot."""


def _convert_to_milliseconds(seconds: float) -> float:
    """Clamp the result, since a stored setting may exceed the 64-bit integers of a message."""
    return min(max(1000 * seconds, -1e15), 1e15)


class Round:
    def __init__(
        self,
        ballot: Ballot,
        previous: Heartbeat | None,
        timing: RoundTiming,
        chunk_layout: ChunkLayout,
        calculator: ChecksumCalculator,
        extend_hubs: ExtendHubs,
        rng: random.Random,
        failure_timeout: float,
        may_raise_ballot: bool,
        now: float,
    ) -> None:
        """previous is the last heartbeat of an earlier ballot of this round."""
        self.phase = Phase.PREPARE
        self.highest_ballot_number = ballot[0]
        self.may_raise_ballot = may_raise_ballot
        """False from when a change raises the ballot until it is refused, so it restarts the round once (rule S5)."""
        self.liveness = LivenessTracker(failure_timeout)
        self.assignment = HubAssignment(timing, ballot[2], self.liveness, previous, extend_hubs, now)
        self.admission = BatchAdmission(timing.ledger, calculator.layout)
        self.voters = 0
        self.lost_updates: dict[UpdateKey, Update] = {}
        """Those that their owners have reported. The proposal rejects them."""
        self._ballot = ballot
        self._inherited_slow_peers = self.assignment.slow_peers
        self._previous = previous
        self._late_failover_count = previous.late_failover_count if previous else 0
        self._timing = timing
        self._ledger = ledger = timing.ledger
        self._roster, self._settings = ledger.roster, timing.settings
        self._chunk_layout = chunk_layout
        self._calculator = calculator
        self._rng = rng
        self._failure_timeout = failure_timeout
        self._start_time = self._phase_time = self._quorum_time = self._progress_time = now
        self._actions: list[Action] = []
        self._heartbeat: Heartbeat | None = None
        self._next_heartbeat_time = self._close_time = -math.inf
        self._max_collect_seconds = -math.inf
        self._last_awaited_peers = 0
        """The latest peers that have kept the open round from closing, for the round's report."""
        self._promises = PromiseTally(ledger.roster)
        self._is_preempted = self._needs_higher_ballot = False
        self._has_pending_fence = False
        """A fence waited for this round before it opened, which a full archive prevents."""
        self._archived_rounds: set[int] = set()
        self._pending_change: PendingRosterChange | None = None
        self._replacement: CandidateDelta | None = None
        """The model that _pending_change needs in its record."""
        self._has_dropped_replacement = False
        """Each further model that does not spread would delay this round by another stall timeout."""
        self._plan_id = 0
        self._shard_maps: dict[bytes, ShardMap] = {}
        self._shard_owners = 0
        """Bitmap of the peers in _shard_maps."""
        self._upload_times: list[float] = []
        """Sorted."""
        self._arrivals = ArrivalTracker(timing, self.liveness, now)
        self._content: RoundContent | None = None
        """Of the latest close."""
        self._input_ids: frozenset[bytes] | None = None
        self._shard_progress: dict[int, Progress] = {}
        self._candidate: _Candidate | None = None
        self._proposal: bytes | None = None
        self.recorder = RoundRecorder(timing, previous, now)

    # Events

    def on_response(self, response: HeartbeatResponse, now: float) -> None:
        if response.ballot != self._ballot:
            return
        self._promises.add(self.liveness.add(response.entries, now), response.latest_vote)
        self.assignment.faulty_peers |= make_bitmap(response.faulty_peers)
        self._archived_rounds.update(response.archived_rounds)
        self._has_pending_fence |= response.has_pending_fence and self.phase == Phase.PREPARE
        if response.higher_ballot:
            self._is_preempted = True
            self.highest_ballot_number = max(self.highest_ballot_number, response.higher_ballot[0])
        if response.is_awaited and self._plan_id:
            self._close_by(now + self._settings.request_timeout)
        if response.open_milliseconds is not None and not self._plan_id:
            self._timing.open_time = min(self._timing.open_time, now - response.open_milliseconds / 1000)
            commit_time = now - response.commit_milliseconds / 1000
            self._timing.commit_time = min(self._timing.commit_time, commit_time)
        if response.is_commit_time_estimated:  # This peer may have received the parent after that restart.
            self._timing.parent_known_time = -math.inf
        if response.candidate_progress:
            self._add_candidate_progress(response.candidate_progress, now)
        if new_voters := select_flagged(response.entries, Flag.VOTED) & ~self.voters:
            self.voters |= new_voters
            self._progress_time = now

    def _add_candidate_progress(self, progress: CandidateProgress, now: float) -> None:
        if self._candidate is None or progress.candidate_id != self._candidate.delta.id:
            return
        self._candidate.exported_chunks.add(decode_bitmap(progress.exported_chunks), now)
        known = dict(results := self._candidate.results)
        for result, peer_ids in progress.replicas:
            results[result] = known.get(result, 0) | make_bitmap(peer_ids)
            if new_peers := results[result] & ~known.get(result, 0):
                self.recorder.last_peers["disseminate"] = list_bits(new_peers)[-1:]
        if progress.is_advancing or results != known:
            self._progress_time = now

    def on_earlier_candidate(self, candidate: CandidateDelta, inputs: RoundInputs, now: float) -> None:
        """Go on with the candidate delta of an earlier ballot, unless this one has closed the round itself."""
        try:
            self._ledger.build_record(
                self._ledger.record.body.model, batches=inputs.batches, rejections=inputs.rejections
            )
        except ValueError:
            return
        if self.phase <= Phase.COLLECT and self._content is None and inputs.plan_id == candidate.plan_id:
            self._set_candidate(candidate, inputs, now)
            self._input_ids = frozenset(inputs.submitted_ids)

    def start_liveness_check(self) -> None:
        self.liveness.start_check()
        self.request_heartbeat()

    def request_heartbeat(self) -> None:
        self._next_heartbeat_time = -math.inf

    def check_collecting(self, plan_id: int) -> None:
        if self.phase != Phase.COLLECT or plan_id != self._plan_id:
            raise RefusedError("the plan is not collecting updates")

    def on_submit(self, request: Submit, now: float) -> list[UpdateKey]:
        """The caller has verified the request. Return the keys that keep it out, if any. Raises RefusedError."""
        self.check_collecting(request.plan_id)
        if not (conflicts := self.admission.add(request.manifest)):
            self._shard_maps[request.manifest.id], self._timing.submit_time = request.shard_map, now
            self._shard_owners |= make_bitmap(shard_owner for shard_owner, _ in request.shard_map)
            self.recorder.record_submission(request, now)
            self._arrivals.record_submission(request)
            self.assignment.clear_slow_reports(update.peer for update in request.manifest.updates)
            bisect.insort(self._upload_times, request.upload_seconds)
            self._timing.typical_upload_seconds = self._upload_times[(len(self._upload_times) - 1) // 2]
        elif request.manifest.keys <= self.admission.returned_updates.keys() and self._is_slow(
            request.manifest
        ):
            # Its relay now learns that it must split the batch.
            self.admission.deferred_keys.update(request.manifest.keys)
            if self.admission.deferred_keys >= self.admission.returned_updates.keys():
                self._timing.resend_seconds = 0.0
        return conflicts

    def _is_slow(self, manifest: Manifest) -> bool:
        """Return whether a further upload like that of manifest outlasts max_resend_seconds, by the stated rate."""
        members, hubs = self._roster.all_by_id, self.assignment.hubs
        owner = members[manifest.updates[0].peer]
        remote_share = sum(members[hub].site != owner.site for hub in hubs) / len(hubs)
        size = remote_share * (sum(manifest.chunk_sizes) or self._timing.vector_size)
        return size / owner.uplink_bytes_per_second > self._timing.max_resend_seconds

    def on_content_checked(self, content: RoundContent, is_correct: bool, now: float) -> None:
        """No shard counts before this. See ReduceShard.is_confirmed."""
        if not is_correct:
            self.assignment.failed_peers |= 1 << self._ballot[2]
        elif self.phase == Phase.REDUCE and content is self._content:
            content.is_confirmed, content.finished_shards, self._progress_time = True, {}, now
            for hub in content.shards:
                self._shard_progress[hub] = Progress(1, now, self._settings.progress_window)
                self._actions.append(RequestShard(hub, content.build_request(hub)))

    def on_shard(self, hub: int, shard: Shard, now: float) -> None:
        assert self.phase == Phase.REDUCE
        assert self._content is not None
        if shard.lacks_last_change:
            logger.warning("round %d goes on without momentum", self._ledger.round + 1)
            self._content.drop_momentum()
            self._actions.append(CheckContent(self._content))  # It cancels and repeats the requests.
        elif self._content.add_shard(hub, shard):
            self._shard_progress[hub].set_remaining_count(0, now)
            self.recorder.last_peers["reduce"] = [hub]
            self._progress_time = now
        else:
            shard_owner = (
                0
                if shard.failed_shard_owner is None
                else self._content.get_shard_owners(hub) & 1 << shard.failed_shard_owner
            )
            self.assignment.failed_peers |= shard_owner or 1 << hub

    def on_change(self, request: ProposeChange, pending_change: PendingRosterChange, now: float) -> int:
        """Return the number of live voters in the new roster, and accept the change if they are a quorum."""
        is_closing = self._timing.early_close_time < math.inf
        is_vacant = not self._pending_change or pending_change.displaces(self._pending_change)
        if not pending_change.has_live_quorum(now):
            if self._is_preempted and self.may_raise_ballot:
                # Phase 1 is repeated above the ballots that peers promised during a partition.
                if self.phase <= Phase.COLLECT and not is_closing:
                    self._needs_higher_ballot, self.may_raise_ballot = True, False
                raise RefusedError("some members have promised a higher ballot")
            if self._needs_higher_ballot or not self._has_all_promises(now):
                raise RefusedError("the liveness check is not over")
            self.may_raise_ballot = True
            needs_early_close = self.phase == Phase.PREPARE or is_closing
            if self._has_pending_fence and needs_early_close and pending_change.has_healthy_quorum(now):
                self._close_by(now + self._settings.heartbeat_interval)
                raise RefusedError(
                    f"the change needs fenced members, which wait for round {request.round}; "
                    "if full disks keep that round from committing, run `hubfleet prune`"
                )
            if request.was_offered:
                self._close_by(now + self._settings.heartbeat_interval)
        elif self._pending_change and not is_vacant and self._pending_change.change != request.change:
            raise RefusedError("another change is being committed")
        elif is_vacant and not request.is_probe:
            if self.phase == Phase.ACCEPT:
                raise RefusedError(f"round {request.round} is already being decided")
            if request.candidate and self._has_dropped_replacement:
                raise RefusedError(f"a new model has not reached a quorum in round {request.round}")
            if request.may_wait:
                self._check_catch_up(now)
            self._pending_change, self._replacement = pending_change, request.candidate
            self._close_by(now + self._settings.heartbeat_interval)
        return pending_change.get_live(now).bit_count()

    def _check_catch_up(self, now: float) -> None:
        """Raise RefusedError while a slow link carries the latest round. No period delays a change (P4)."""
        liveness, roster = self.liveness, self._roster
        is_slow_majority = roster.find_exporting_site(self._ballot[2]) is not None
        peers = liveness.catching_up | (liveness.exporting if is_slow_majority else 0)
        if peer_ids := list_bits(peers & liveness.get_live_peers(now) & roster.bitmap):
            site = roster.by_id[peer_ids[0]].site
            raise RefusedError(f"the slow link of site {site} still carries round {self._ledger.round}")

    def _has_all_promises(self, now: float) -> bool:
        """Return whether a peer without a promise can be taken as down. A promise waits for an fsync."""
        promised = self.liveness.get_promised(now)
        missing = self._ledger.expected_peers & ~promised
        return self._roster.is_quorum(promised) and (
            now - self._start_time > self._failure_timeout or not missing
        )

    def _close_by(self, time: float) -> None:
        if time < self._timing.early_close_time:
            self._timing.early_close_time = time
            self._next_heartbeat_time = -math.inf  # The relays must learn of it.

    # Transitions

    def advance(self, now: float, is_voter: bool) -> list[Action]:
        """Call after any event, and at get_wake_time. After an Outcome the object must not be used."""
        self.recorder.record_liveness(self.liveness, self._ballot[2], now)
        if self.phase == Phase.PREPARE:
            self._advance_prepare(now)
        if self._replacement:
            self._advance_replacement(self._replacement, now)
        elif self._candidate and self.phase != Phase.ACCEPT:
            self._propose_reported_model(now)
        if Phase.PREPARE < self.phase < Phase.ACCEPT and not self._replacement:
            self._replace_workers(now)
            if self._should_defer_batches(now):
                self._close_without_batches(now)
        if self.phase == Phase.COLLECT and self._should_close(now):
            self._close(now)
        if self.phase == Phase.REDUCE:
            self._advance_reduce(now)
        outcome = self._check_leadership(now) if is_voter else Outcome.STEPPED_DOWN
        if outcome != Outcome.PREEMPTED:
            self._add_heartbeat(now, is_stepping_down=outcome is not None)
        actions, self._actions = self._actions, []
        return [*actions, outcome] if outcome else actions

    def get_wake_time(self, now: float) -> float:
        interval = self._settings.heartbeat_interval
        times = now + interval / 4, self._next_heartbeat_time, self._timing.open_time, self._close_time
        return min(time for time in times if time > now)

    def is_idle(self, now: float) -> bool:
        """Return whether the many responses of a large fleet can share one call of advance at get_wake_time."""
        start_time = min(self._timing.open_time, self._close_time) - self._settings.progress_window
        return self.phase == Phase.COLLECT and now < start_time and is_large_plan(self.assignment.hubs)

    def _enter_phase(self, phase: Phase, now: float) -> None:
        logger.debug("round %d enters phase %s", self._ledger.round + 1, phase.name)
        self.phase, self._phase_time, self._progress_time = phase, now, now
        self.recorder.record_phase(cast(RoundPhase, phase.name.lower()), now)
        self._shard_progress = {}

    def _advance_prepare(self, now: float) -> None:
        timing = self._timing
        if not self._promises.has_quorum:
            return
        if timing.open_time == math.inf:
            timing.open_time = timing.commit_time = now
        if vote := self._promises.latest_vote:
            self._proposal = vote.record_hash
            self._enter_phase(Phase.ACCEPT, now)
            return
        if self._candidate:
            self._plan_id = self._candidate.delta.plan_id
            self._start_dissemination(self._candidate.delta, self._candidate.inputs, now)
            return
        # The first plan releases the syncs of updates, which would delay the remaining promises.
        # In a large fleet some promise is always late, so the rest of phase 1 overlaps with the uploads.
        assignment, hubs = self.assignment, make_bitmap(self.assignment.hubs)
        is_early = now - self._start_time < PHASE_ONE_HEARTBEATS * self._settings.heartbeat_interval
        is_early &= not is_large_plan(assignment.hubs)
        if self._previous:  # One plan replaces all the hubs that were lost with the previous coordinator.
            is_early = bool(hubs & ~self.liveness.ever_live_peers)
        if is_early and not assignment.is_liveness_check_over(now):
            self._last_awaited_peers = self._get_silent_peers() & (hubs if self._previous else -1)
            return
        if silent_peers := self._last_awaited_peers & ~self.liveness.ever_live_peers:
            self.recorder.last_peers["prepare"] = list_bits(silent_peers)
        self._last_awaited_peers = 0
        if unusable := assignment.find_unusable(hubs, now):
            assignment.exclude_peers(unusable, now)
        # Rule S9: a round that cannot be archived would take the disk space that the commit of a prune needs.
        if not self._is_archive_full(now) or timing.early_close_time < math.inf:
            self._start_plan(now)

    def _get_silent_peers(self) -> int:
        """Return the bitmap of the peers that the liveness check waits for."""
        return (
            self._ledger.expected_peers & ~self.liveness.ever_live_peers & ~self.assignment.unreachable_peers
        )

    def _advance_replacement(self, candidate: CandidateDelta, now: float) -> None:
        if not Phase.PREPARE < self.phase < Phase.ACCEPT:
            return
        inputs = RoundInputs(candidate.plan_id, (), (), (), {}, (), SizeHistory())
        if self._candidate is None or self._candidate.delta != candidate:
            self._start_dissemination(candidate, inputs, now)
        self._propose_reported_model(now)
        has_source = self.liveness.get_live_peers(now) & make_bitmap(candidate.hubs)
        timeout = self._get_stall_timeout() if has_source else self._failure_timeout
        # A quorum had staged the model, but may have lost it since, and a slow source must not break promise P5.
        assert self._candidate is not None
        min_end_time = self._candidate.start_time + STALL_TIMEOUT_FACTOR * self._failure_timeout
        is_overdue = now > max(self._timing.empty_close_time, min_end_time)
        if self.phase != Phase.ACCEPT and (now - self._progress_time > timeout or is_overdue):
            logger.warning("round %d goes on without its new model", self._ledger.round + 1)
            self._pending_change = self._replacement = self._candidate = None
            self._has_dropped_replacement = True
            self._start_plan(now)

    def _is_archive_full(self, now: float) -> bool:
        healthy = self.liveness.get_healthy(now) & self._roster.bitmap
        return is_archive_full(self._roster, healthy.bit_count(), (healthy & self.liveness.full).bit_count())

    def _start_plan(self, now: float) -> None:
        """Forget all submissions. The senders repeat them once their shard owners have confirmed the chunks."""
        hubs = self.assignment.hubs
        if self.phase == Phase.COLLECT:
            self._record_collection(self._last_awaited_peers, now)
        self._plan_id = 1 + self._rng.getrandbits(31)
        self._reset_admission()
        self._shard_maps, self._shard_owners = {}, 0
        if self.phase != Phase.PREPARE:  # An early close also waits for the senders.
            self._timing.early_close_time = max(
                self._timing.early_close_time, now + self._settings.request_timeout
            )
        self._timing.plan_time = now
        previous = self._previous if self.phase == Phase.PREPARE else None
        if self.phase != Phase.PREPARE or (previous and (previous.plan_id or previous.is_closed)):
            self._timing.resend_seconds = self._timing.estimate_resend_seconds(hubs, 1 / len(hubs))
            was_closed = previous.is_closed if previous else self.phase > Phase.COLLECT
            is_overdue = now > self._timing.open_time + self._settings.collect_timeout
            self._late_failover_count += was_closed or is_overdue
        elif now > self._timing.open_time:  # No sender could submit before the first plan.
            self._timing.resend_seconds = min(
                self._settings.collect_timeout, self._timing.estimate_resend_seconds(hubs, 1 / len(hubs))
            )
        self._enter_phase(Phase.COLLECT, now)

    def _reset_admission(self) -> None:
        self.admission = BatchAdmission(self._ledger, self._calculator.layout, self.admission.separated_peers)

    def _replace_workers(self, now: float) -> None:
        assignment, hubs, timing = self.assignment, self.assignment.hubs, self._timing
        workers = make_bitmap([*hubs, *self._shard_progress]) | self._shard_owners
        estimated_seconds = timing.estimate_shard_seconds(hubs)
        if self.phase == Phase.DISSEMINATE:
            for hub, count in self._count_unexported_chunks(now).items():
                self._shard_progress[hub].set_remaining_count(count, now)
                if count:
                    self.recorder.export_times[hub] = now
            if now - self._phase_time < self._settings.progress_window + estimated_seconds:
                # An exported shard no longer needs its hub, unless it has reached only slow peers.
                workers = make_bitmap(
                    hub for hub, item in self._shard_progress.items() if item.remaining_count
                )
        for hub in assignment.list_stragglers(self._shard_progress, estimated_seconds, now):
            if former_hubs := self._get_awaited_former_hubs(hub):
                # A replacement would wait for them too. The hub is judged once it holds its whole shard.
                assignment.failed_peers |= former_hubs
            else:
                logger.warning(
                    "hub %s needs a backup in phase %s", self._roster.get_name(hub), self.phase.name
                )
                assignment.mark_slow(hub)
        if now - self._progress_time > self._get_stall_timeout():
            # Otherwise this coordinator would step down, and each successor would read from them anew.
            for hub in self._shard_progress:
                assignment.failed_peers |= self._get_awaited_former_hubs(hub)
        if unusable := assignment.find_unusable(workers, now):
            unusable |= assignment.find_unusable(make_bitmap(hubs), now)  # The new plan needs them all.
            assignment.exclude_peers(unusable, now)
            self.recorder.last_peers["failover"] = list_bits(unusable)
            self._start_plan(now)

    def _get_awaited_former_hubs(self, hub: int) -> int:
        """Return the bitmap of the peers that are no hubs, and whose partial sums hub may still be reading."""
        if self.phase != Phase.REDUCE or not self._content or hub in self._content.finished_shards:
            return 0
        return self._content.get_shard_owners(hub) & ~make_bitmap(self.assignment.hubs)

    def _count_unexported_chunks(self, now: float) -> dict[int, int]:
        if self._candidate is None:
            return {}
        exported, shards = self._candidate.exported_chunks.get_bitmap(now), self._candidate.delta.shards
        return {hub: sum(not has_bit(exported, index) for index in shard) for hub, shard in shards.items()}

    def get_awaited_peers(self, now: float) -> int:
        return self._arrivals.get_awaited_peers(self.admission, now)

    def _has_all_inputs(self) -> bool:
        """Return whether every batch of an earlier close has been submitted again."""
        return self._input_ids is not None and self._input_ids <= self._shard_maps.keys()

    def _is_candidate_finishing(self, now: float) -> bool:
        """Return whether the candidate delta has left its hubs, and is not yet overdue. A close would replace it."""
        timeout = self._settings.progress_window + 2 * self._timing.estimate_shard_seconds(
            self.assignment.hubs
        )
        return (
            self._candidate is not None
            and now < self._candidate.start_time + timeout
            and not any(self._count_unexported_chunks(now).values())
        )

    def _is_exporting(self, now: float) -> bool:
        """A slow site that is a quorum would commit rounds faster than they leave it (promise P4)."""
        return (
            bool(self.liveness.exporting and self.liveness.exporting & self.liveness.get_live_peers(now))
            and now < self._timing.export_end_time
            and self._roster.find_exporting_site(self._ballot[2]) is not None
        )

    def _should_close(self, now: float) -> bool:
        timing, admission, arrivals, hubs = self._timing, self.admission, self._arrivals, self.assignment.hubs
        arrivals.advance(admission, self.assignment.is_liveness_check_over(now), now)
        if self._is_exporting(now) or (self._is_candidate_finishing(now) and not self._has_all_inputs()):
            return False
        missing_count = arrivals.count_in_transit(admission, now)
        arrived_count = admission.contributors.bit_count()
        missing_ratio = missing_count / arrived_count if arrived_count else math.inf if missing_count else 0.0
        is_quorum_resending = bool(self._late_failover_count) and (
            arrived_count < self._roster.quorum_size <= arrived_count + missing_count
        )
        due_time = arrivals.get_close_time(admission, hubs, now)
        close_time = timing.get_close_time(hubs, missing_ratio, is_quorum_resending, due_time)
        self._close_time = min(close_time, arrivals.tail_time)
        if (
            admission.has_full_hub and arrived_count
        ):  # The admitted batches are waiting for other hubs at most.
            full_time = max(timing.open_time, timing.submit_time + self._settings.heartbeat_interval)
            self._close_time = min(self._close_time, full_time)
        if now >= self._close_time:
            return True
        if now >= timing.open_time:
            if awaited := self.get_awaited_peers(now):
                self._last_awaited_peers = awaited
            elif not self.assignment.is_liveness_check_over(now):
                self._last_awaited_peers = self._get_silent_peers()
            elif arrived_count:
                return True
        return self._has_all_inputs()

    def _should_defer_batches(self, now: float) -> bool:
        """Deferrals in a row are limited, or a fleet with slow links would commit only empty rounds."""
        is_empty = self.phase > Phase.COLLECT and not self._input_ids
        if is_empty or now < self._timing.empty_close_time:
            return False
        may_defer = self._timing.may_defer_batches or (
            self._late_failover_count and self._ledger.record.body.batches
        )
        if may_defer and self._timing.get_spare_seconds(now):
            return True
        return self.phase == Phase.COLLECT and self._late_failover_count >= MAX_LATE_FAILOVER_COUNT

    def _close_without_batches(self, now: float) -> None:
        logger.warning(
            "closing round %d without updates after %d failovers",
            self._ledger.round + 1,
            self._late_failover_count,
        )
        self._start_plan(now)  # A hub knows the inputs of a close by its plan id.
        self._candidate = None
        self._close(now)

    def _return_mixed_batches(self, limits: Limits, now: float) -> bool:
        """Return whether any batch must be split."""
        timing, hubs = self._timing, self.assignment.hubs
        if keys := self.admission.return_mixed_batches(limits, self._is_slow):
            # Their relays split them, and send them again.
            timing.plan_time = now
            timing.resend_seconds = self._settings.failure_timeout + timing.estimate_resend_seconds(hubs, 2.0)
            self._input_ids = None
        return bool(keys)

    def _close(self, now: float) -> None:
        hubs = self.assignment.hubs
        if self._candidate and self._input_ids and self._has_all_inputs():
            # Further batches would change every chunk of the candidate delta that is already spreading.
            accepted = self.admission.accepted
            self._reset_admission()
            for manifest in accepted:
                if manifest.id in self._input_ids:
                    self.admission.add(manifest)
        limits = self.admission.compute_limits()
        if self._return_mixed_batches(limits, now) and not self._should_close(now):
            return
        self._content = content = RoundContent(
            self._ledger,
            self._chunk_layout,
            self._calculator,
            self.admission,
            limits,
            self._shard_maps,
            hubs,
            self._plan_id,
        )
        self._input_ids = frozenset(content.round_inputs.submitted_ids)
        lost_peers = self._last_awaited_peers & ~self.admission.contributors
        self._record_collection(self.get_awaited_peers(now) or lost_peers, now)
        self._enter_phase(Phase.REDUCE, now)
        self._actions.append(CheckContent(content))

    def _record_collection(self, awaited_peers: int, now: float) -> None:
        """A failover repeats the collection, and the report names the peers of the longest one."""
        seconds = now - max(self._phase_time, self._timing.open_time)
        if seconds >= self._max_collect_seconds:
            self._max_collect_seconds, self.recorder.last_peers["collect"] = seconds, list_bits(awaited_peers)

    def _advance_reduce(self, now: float) -> None:
        content = self._content
        assert content is not None
        if content.is_confirmed and len(content.finished_shards) == len(content.shards):
            self._start_dissemination(content.build_candidate(), content.round_inputs, now)

    def _set_candidate(self, delta: CandidateDelta, inputs: RoundInputs, now: float) -> None:
        """The reports stay only if delta has the same bytes as the previous candidate."""
        if (known := self._candidate) and known.delta.id == delta.id:
            self._candidate = _Candidate(delta, inputs, now, known.exported_chunks, known.results)
        else:
            self._candidate = _Candidate(delta, inputs, now, FreshSet(self._failure_timeout))

    def _start_dissemination(self, candidate: CandidateDelta, inputs: RoundInputs, now: float) -> None:
        self._set_candidate(candidate, inputs, now)
        self._enter_phase(Phase.DISSEMINATE, now)
        for hub, shard in candidate.shards.items():
            self._shard_progress[hub] = Progress(
                len(shard), now, self.assignment.estimate_export_window(hub, now)
            )

    def _propose_reported_model(self, now: float) -> None:
        """A change of the membership also needs the model on a quorum of the new roster (rule S1)."""
        assert self._candidate is not None
        candidate, inputs, results = self._candidate.delta, self._candidate.inputs, self._candidate.results
        able = self.liveness.get_possible_voters(now)
        result = next((item for item, peers in results.items() if self._roster.is_quorum(peers & able)), None)
        if result is None:
            return
        pending_change, ledger = self._pending_change, self._ledger
        if pending_change and not pending_change.is_staged(results[result], now):
            if pending_change.has_live_quorum(now) and now - self._progress_time < self._get_stall_timeout():
                return
            logger.warning("proposing round %d without its roster change", ledger.round + 1)
            pending_change = self._pending_change = None
        is_replaced = pending_change is not None and pending_change.change.decode().replacement is not None
        assert is_replaced == (candidate.model is not None), "only a Replacement commits a whole model"
        assert (
            candidate.delta or result.model.sha256 == (candidate.model or ledger.record.body.model).sha256
        ), "a round without a delta has the model of its Replacement or of its parent"
        rejections = (*inputs.rejections, *self._reject_lost_updates(inputs))
        for rejection in rejections:
            logger.warning("rejecting update %s: %s", rejection.update.id, rejection.reason)
        if pending_change and pending_change.changes_membership:
            self._archived_rounds.clear()  # The confirmations may come from peers that the change removes.
        archived_round_count, unarchived_rounds = compute_progress(ledger, self._archived_rounds)
        record = ledger.build_record(
            result.model,
            delta=candidate.delta,
            server_step=candidate.server_step,
            error_bounds=encode_error_bounds(candidate.checksum.variances if candidate.checksum else b""),
            hubs=candidate.hubs,
            batches=inputs.batches,
            rejections=rejections,
            metrics=inputs.metrics,
            adjustments=inputs.adjustments,
            size_history=inputs.size_history.add_magnitudes(result.parent_magnitudes),
            has_same_statistics=result.has_same_statistics,
            live_peers=self.liveness.get_healthy(now),
            unencoded_peers=self.liveness.unencoded,
            incomplete_peers=self.liveness.incomplete,
            promised=self._promises.promised & self._roster.bitmap,
            archived_round_count=archived_round_count,
            unarchived_rounds=unarchived_rounds,
            change=pending_change.change if pending_change else None,
        )
        record = self.recorder.attach_report(record, inputs, self.liveness.get_live_peers(now), now)
        self._proposal = record.hash
        self._actions.append(record)
        self._enter_phase(Phase.ACCEPT, now)

    def build_template(self, now: float) -> bytes:
        """Return what is known of the record of the candidate delta. See dissemination/record_patch.py."""
        assert self._candidate is not None
        candidate, inputs = self._candidate.delta, self._candidate.inputs
        report = self.recorder.encode_report(inputs, self.liveness.get_live_peers(now), now)
        return msgspec.msgpack.encode((inputs, candidate, report))

    def _reject_lost_updates(self, inputs: RoundInputs) -> list[Rejection]:
        """A client may have submitted a lost update again since its report."""
        keys = {update.key for batch in inputs.batches for update in batch.iterate_updates()}
        keys.update(rejection.update.key for rejection in inputs.rejections)
        return [
            Rejection(update, LOST_REASON) for key, update in self.lost_updates.items() if key not in keys
        ]

    def _get_stall_timeout(self) -> float:
        link_seconds = self._chunk_layout.vector_size / self._roster.slowest_uplink_bytes_per_second
        return STALL_TIMEOUT_FACTOR * self._failure_timeout + link_seconds

    def _check_leadership(self, now: float) -> Outcome | None:
        """Rule S5: a coordinator that cannot finish takes a higher ballot if that may help, or else steps down."""
        assignment, own_bit = self.assignment, 1 << self._ballot[2]
        if self._roster.is_quorum(self.liveness.get_promised(now)):
            self._quorum_time = now
        idle_seconds = now - self._progress_time if self.phase > Phase.COLLECT else 0.0
        is_blocked = now - self._quorum_time > self._settings.heartbeat_interval / 4
        is_blocked |= self.phase >= Phase.DISSEMINATE and idle_seconds > self._failure_timeout
        if self._needs_higher_ballot or (self._is_preempted and is_blocked):
            return Outcome.PREEMPTED
        # A quorum that responds without promising waits for its disks, and a new ballot would add writes.
        healthy = self.liveness.get_healthy(now)
        quorum_timeout = (
            self._get_stall_timeout() if self._roster.is_quorum(healthy) else self._failure_timeout
        )
        candidates = assignment.get_candidates(now)
        excluded = assignment.slow_peers | assignment.faulty_peers | self.liveness.quarantined
        if self._ballot[0] > MAX_SELECTIVE_BALLOT_NUMBER:
            excluded = assignment.slow_peers & ~self._inherited_slow_peers
        is_excluded = own_bit & excluded & ~candidates
        is_replaceable = 2 * candidates.bit_count() > len(assignment.hubs)
        if is_stalled := idle_seconds > self._get_stall_timeout():
            # The candidate delta's hubs may have lost their shards, and each successor would wait for them again.
            self._candidate = None
        if (
            now - self._quorum_time > quorum_timeout
            or is_stalled
            or (
                self.phase < Phase.ACCEPT
                and (own_bit & assignment.failed_peers or (is_excluded and is_replaceable))
            )
        ):
            logger.info("stepping down as coordinator of round %d", self._ledger.round + 1)
            return Outcome.STEPPED_DOWN
        return None

    def _add_heartbeat(self, now: float, is_stepping_down: bool) -> None:
        """A heartbeat leaves once per interval, and whenever more than its times and counts would change."""
        last, assignment, open_time = self._heartbeat, self.assignment, self._timing.open_time
        quorum_age = self.liveness.get_promise_age(self._roster.is_quorum, now)
        candidate = self._candidate.delta if self._candidate and not self._proposal else None
        separated_peers = encode_bitmap(self.admission.separated_peers)
        content = quorum_age is not None, self._plan_id, candidate, self._proposal, separated_peers
        interval = self._settings.heartbeat_interval
        has_pending_quorum = quorum_age is None and self._roster.is_quorum(
            self.liveness.get_accepting(now, max_age=1.5 * interval)
        )
        is_due = is_stepping_down or now >= self._next_heartbeat_time - 0.002
        is_due |= has_pending_quorum and not (last and last.has_pending_quorum)
        flush_time = self._arrivals.flush_time
        is_announced = last is not None and last.flush_milliseconds is not None
        is_due |= flush_time < math.inf and not is_announced and has_tail(self._roster)
        if (
            last
            and not is_due
            and content
            == (last.has_quorum, last.plan_id, last.candidate, last.proposal, last.separated_peers)
        ):
            return
        self._next_heartbeat_time = now + interval
        self._heartbeat = Heartbeat(
            round=self._ledger.round + 1,
            ballot=self._ballot,
            sequence=last.sequence + 1 if last else 1,
            has_quorum=quorum_age is not None,
            heard_peer_count=self.liveness.get_live_peers(now).bit_count(),
            hubs=tuple(assignment.hubs),
            plan_id=self._plan_id,
            open_milliseconds=math.floor(_convert_to_milliseconds(now - open_time))
            if open_time < math.inf
            else 0,
            left_milliseconds=round(
                _convert_to_milliseconds(self._timing.get_close_time(assignment.hubs) - now)
            )
            if self._plan_id
            else 0,
            candidate=candidate,
            proposal=self._proposal,
            is_stepping_down=is_stepping_down,
            quorum_age_milliseconds=math.ceil(1000 * (quorum_age or 0.0)),
            has_pending_quorum=has_pending_quorum,
            separated_peers=separated_peers,
            excluded_peers=encode_bitmap(assignment.excluded_peers),
            slow_peers=encode_bitmap(assignment.slow_peers),
            late_failover_count=self._late_failover_count,
            check_count=self.liveness.check_count,
            commit_milliseconds=math.floor(1000 * max(0.0, now - self._timing.commit_time)),
            flush_milliseconds=round(_convert_to_milliseconds(flush_time - now))
            if flush_time < math.inf
            else None,
        )
        self._actions.append(self._heartbeat)
