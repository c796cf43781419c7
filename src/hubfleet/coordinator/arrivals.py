"""Whose updates a ballot still waits for, and when it stops waiting for the last few. No I/O.

A peer is training until it hands in an update or skips the round, and its update is then in transit until the
coordinator accepts it. Once only stragglers are training, the plan has a flush time, at which the relays stop
waiting for them. Their updates, and the uploads that the stated rates do not explain, continue into the next round.
The last TAIL_SHARE of the updates, and any stale ones, get only as long as their delay by a round would cost, unless
their owners have just been late. See journal/timed-training.md and journal/last-percent.md.
"""

import math
from collections.abc import Sequence
from functools import cached_property

from hubfleet.aggregation.admission import BatchAdmission, Submit
from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.overlay.plan import TAIL_SHARE

STRAGGLER_SHARE = 0.05
"""Of the live peers. A round may close without this many, so a fleet of under 20 waits for all."""
GRACE_SHARE = 0.25
"""Of the time from the opening until only stragglers train. One heartbeat more covers the age of the flags."""
UPLOAD_MARGIN = 1.25
ARRIVAL_MARGIN = 1.5
"""Times the wait for the latest accepted batch. Slow disks or CPUs delay every site, which no link rate explains."""


class ArrivalTracker:
    def __init__(self, timing: RoundTiming, liveness: LivenessTracker, now: float) -> None:
        self.flush_time = math.inf
        """Infinite while more than the stragglers are training."""
        self._timing = timing
        self._liveness = liveness
        self._start_time = now
        self.tail_time = math.inf
        """When the round stops waiting for the last TAIL_SHARE. Infinite while more are awaited."""
        self._break_even_time = self._max_tail_time = math.inf
        """The tail_time of peers that were in time with their previous update, and of those that were late."""
        self._hand_in_time = math.inf
        """Since when only stragglers are training."""
        self._on_time = timing.ledger.expected_peers
        self._slow_contributors = 0
        """The peers of the accepted batches whose upload has outlasted a collect timeout, as their next one will."""
        rates = sorted(member.uplink_bytes_per_second for member in timing.ledger.roster.members)
        self._uplink_bytes_per_second = rates[int(STRAGGLER_SHARE * len(rates))]

    def _get_arrived_peers(self, admission: BatchAdmission) -> int:
        """Return the bitmap of the contributors, except those whose update for this round is still to come."""
        liveness = self._liveness
        unfinished = (liveness.current | liveness.training) & ~admission.current_contributors
        return admission.contributors & ~unfinished

    def get_awaited_peers(self, admission: BatchAdmission, now: float) -> int:
        """Return the bitmap of the peers without whose update the round does not close before its close time."""
        awaited = self._liveness.get_contributing(now) & self._on_time & ~self._get_arrived_peers(admission)
        return awaited | admission.returned_peers & self._liveness.get_live_peers(now)

    def record_submission(self, request: Submit) -> None:
        if request.upload_seconds > self._timing.settings.collect_timeout:
            self._slow_contributors |= make_bitmap(update.peer for update in request.manifest.updates)

    def count_in_transit(self, admission: BatchAdmission, now: float) -> int:
        """Count the peers for whose updates the close may be postponed."""
        liveness = self._liveness
        submitted = liveness.pending & ~(
            (liveness.training | self._slow_contributors) & admission.contributors
        )
        return (submitted & liveness.get_live_peers(now) & ~self._get_arrived_peers(admission)).bit_count()

    def advance(self, admission: BatchAdmission, is_liveness_check_over: bool, now: float) -> None:
        timing, liveness, settings = self._timing, self._liveness, self._timing.settings
        live_peers, contributing = liveness.get_live_peers(now), liveness.get_contributing(now)
        live_count = live_peers.bit_count()
        # A peer that returns or catches up later may contribute, but the others do not wait for it.
        member_count = len(timing.ledger.roster.members)
        is_exhaustive = STRAGGLER_SHARE * member_count < 1 or not timing.ledger.record.live_peers
        join_seconds = min(
            settings.failure_timeout, math.inf if is_exhaustive else settings.tolerance_seconds
        )
        if now < max(timing.open_time, self._start_time) + join_seconds:
            self._on_time |= contributing
        elif not is_exhaustive:
            self._on_time &= contributing | ~live_peers
        awaited = self.get_awaited_peers(admission, now)
        training = awaited & (liveness.training | ~liveness.pending)
        training_count = training.bit_count()
        if training_count > STRAGGLER_SHARE * live_count or not is_liveness_check_over:
            self.flush_time = math.inf
        elif not training_count:
            self.flush_time = min(self.flush_time, now)
        elif (
            not (tolerance_time := timing.open_time + settings.tolerance_seconds)
            <= self.flush_time
            < math.inf
        ):
            grace_seconds = GRACE_SHARE * max(0.0, now - timing.open_time) + settings.heartbeat_interval
            self.flush_time = max(now + grace_seconds, tolerance_time)
        self._hand_in_time = min(self._hand_in_time, now) if self.flush_time < math.inf else math.inf
        # Without an update to delay, the wait costs nothing, and an empty round would only age the awaited ones.
        is_tail = bool(admission.contributors and awaited) and TAIL_SHARE * live_count >= 1
        # An update that has already missed its first round does not count towards TAIL_SHARE.
        stale_peers = liveness.pending & ~liveness.current & ~liveness.training
        is_tail &= (awaited & ~stale_peers).bit_count() <= TAIL_SHARE * live_count
        if is_tail and is_liveness_check_over and not admission.returned_updates:
            self._update_tail_time(admission, awaited, now)
        else:
            self.tail_time = self._break_even_time = self._max_tail_time = math.inf

    def _update_tail_time(self, admission: BatchAdmission, awaited: int, now: float) -> None:
        """An arrival can only advance tail_time."""
        timing, settings, start_time = self._timing, self._timing.settings, max(now, self._timing.open_time)
        wait_seconds = self._compute_break_even_seconds(awaited.bit_count(), admission, now)
        self._break_even_time = min(self._break_even_time, start_time + wait_seconds)
        elapsed_seconds = max(settings.heartbeat_interval, now - max(timing.open_time, timing.plan_time))
        self._max_tail_time = min(
            self._max_tail_time, start_time + elapsed_seconds + settings.tolerance_seconds
        )
        # No site is left out for its stated rate alone, or the same sites would be the last in every round.
        roster = timing.ledger.roster
        rates = (
            roster.by_id[peer_id].uplink_bytes_per_second for peer_id in list_bits(awaited & roster.bitmap)
        )
        rate = max(min(rates, default=math.inf), self._uplink_bytes_per_second)
        link_seconds = self._get_batch_size(admission) / rate
        upload_time = (
            max(self._hand_in_time, timing.plan_time) + link_seconds - self._get_lead_seconds(link_seconds)
        )
        self.tail_time = max(
            self._break_even_time, upload_time, timing.open_time + settings.tolerance_seconds
        )
        if awaited & self._get_late_peers(admission):
            self.tail_time = max(self.tail_time, self._max_tail_time)

    def _compute_break_even_seconds(self, missing_count: int, admission: BatchAdmission, now: float) -> float:
        """Closing delays each missing update by a round, and waiting delays those that have arrived."""
        round_seconds = max(self._timing.settings.round_period, now - self._timing.commit_time)
        return missing_count / admission.contributors.bit_count() * round_seconds

    def _get_late_peers(self, admission: BatchAdmission) -> int:
        """Return the bitmap of the peers whose previous update was one round late. No wait helps a later one."""
        base_round = self._timing.ledger.round - 1
        keys = (key for item in admission.accepted if item.base_round == base_round for key in item.keys)
        return self._recorded_late_peers | make_bitmap(peer_id for peer_id, _ in keys)

    @cached_property
    def _recorded_late_peers(self) -> int:
        """The bitmap of the peers whose newest update in the previous round was one round late."""
        ledger = self._timing.ledger
        late_peers, timely_peers = (
            make_bitmap(update.peer for update in ledger.record.updates if update.base_round == base_round)
            for base_round in (ledger.round - 2, ledger.round - 1)
        )
        return late_peers & ~timely_peers

    def _get_batch_size(self, admission: BatchAdmission) -> int:
        return sum(admission.accepted[0].chunk_sizes) or self._timing.vector_size

    def _get_lead_seconds(self, link_seconds: float) -> float:
        """A site starts its upload before the opening if the period leaves the time."""
        timing = self._timing
        return min(link_seconds, max(0.0, timing.open_time - max(timing.commit_time, timing.plan_time)))

    def get_close_time(self, admission: BatchAdmission, hubs: Sequence[int], now: float) -> float:
        """Return when the round stops waiting for the updates in transit, or infinity if it waits for all."""
        timing, arrived_count = self._timing, admission.contributors.bit_count()
        straggler_count = int(STRAGGLER_SHARE * self._liveness.get_live_peers(now).bit_count())
        if not (straggler_count and arrived_count) or self.flush_time == math.inf:
            return math.inf
        start_time = max(self.flush_time, timing.open_time, timing.plan_time)
        if admission.returned_updates:  # The next round would return their batches again.
            start_time = max(start_time, timing.plan_time + timing.resend_seconds)
        if not (in_transit_count := self.count_in_transit(admission, now)):
            return start_time
        size = self._get_batch_size(admission)
        link_seconds = size / self._uplink_bytes_per_second
        intake_seconds = timing.ledger.roster.estimate_intake_seconds(hubs, size)
        upload_seconds = UPLOAD_MARGIN * max(link_seconds, intake_seconds) - self._get_lead_seconds(
            link_seconds
        )
        excess_seconds = self._compute_break_even_seconds(in_transit_count - straggler_count, admission, now)
        timeout = timing.settings.request_timeout
        if in_transit_count <= straggler_count:  # A new plan does not renew the timeout of the stragglers.
            elapsed_seconds = start_time - max(self.flush_time, timing.open_time)
            timeout = max(timeout - elapsed_seconds, timing.settings.heartbeat_interval)
        wait_seconds = max(timeout + upload_seconds, excess_seconds)
        return start_time + max(wait_seconds, ARRIVAL_MARGIN * (timing.submit_time - start_time))
