"""Builds the RoundReport of one ballot, with work for each batch, site and absent peer only. No I/O."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from hubfleet.aggregation.admission import SiteMetrics, Submit
from hubfleet.aggregation.reduction import RoundInputs
from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import Condition, Heartbeat, Notice
from hubfleet.coordinator.outages import OutageTracker, compute_clock_shift
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.ledger.bitmap import has_bit, list_bits
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.round_report import RoundPhase, RoundReport, SiteReport, SiteTraffic

MAX_METRIC_VALUE_COUNT = 2400
"""Of all sites together: 8 names for 300 sites. The shortest names are kept, and always one."""
MIN_EXPORT_SHARE = 0.25
"""Of the dissemination. A hub that needs this long for its first copy also delays the readers that still ask it."""


class RoundRecorder:
    def __init__(self, timing: RoundTiming, previous: Heartbeat | None, now: float) -> None:
        """previous is the last heartbeat of an earlier ballot of this round."""
        self.clock_offset = 0.0
        """The Unix time minus the monotonic time."""
        self.previous_heartbeat_time = now
        self.parent_accept_seconds: float | None = None
        self.previous_lost_peers = 0
        """The latest Heartbeat.lost_peers of the earlier ballots."""
        self.unheard_peers = 0
        """Bitmap of the peers that a partition without a quorum has kept from the earlier ballots."""
        self.clock_shifts: list[float] = []
        """list_clock_shifts for the latest records, if this peer has not seen the parent's proposal."""
        self.last_peers: dict[RoundPhase, Iterable[int]] = {}
        """See RoundReport.last_sites."""
        self.export_times: dict[int, float] = {}
        """When each hub was last seen with a chunk that no other site had."""
        self._timing = timing
        self._transitions: list[tuple[RoundPhase, float]] = [("prepare", -math.inf)]
        self._submissions: dict[bytes, tuple[float, SiteMetrics]] = {}
        """The first acceptance of each batch and its metrics, by manifest id."""
        self._traffic: dict[str, tuple[int, int]] = {}
        self._previous = previous
        self._parent = RoundReport.decode(timing.ledger.record.body.report)
        self.outages = OutageTracker(self._parent, timing.settings, now)
        self._running_time = now
        self._stopped_peers = defaultdict[int, int](int)
        """By round, the bitmap of the peers with Condition.WAS_STOPPED."""
        self._is_commit_time_estimated = False
        if previous and previous.has_quorum:
            self._transitions = [("failover", -math.inf), ("prepare", now)]
            self.last_peers["failover"] = [previous.coordinator]

    def record_liveness(self, liveness: LivenessTracker, coordinator: int, now: float) -> None:
        """Call at least once per heartbeat, so that a longer gap is a pause of coordinator."""
        if now - self._running_time > self._timing.settings.request_timeout:
            self._transitions += [("failover", self._running_time), (self._transitions[-1][0], now)]
            self.last_peers["failover"] = [coordinator]
        self._running_time = now
        self.outages.sample_liveness(liveness, now)

    def record_notices(self, notices: Iterable[Notice]) -> None:
        for peer_id, condition, round_number in notices:
            if condition is Condition.WAS_STOPPED:
                self._stopped_peers[round_number] |= 1 << peer_id
            self._is_commit_time_estimated |= condition is Condition.STOPPED_WITH_QUORUM

    def build_outage_report(self, live_peers: int, now: float) -> RoundReport:
        """Return a report with only the time and the outages."""
        parent, previous, roster = self._parent, self._previous, self._timing.ledger.roster
        proposal_time = (
            min(self._timing.commit_time, now) - (self.parent_accept_seconds or 0.0) + self.clock_offset
        )
        parent_shift, is_shift_known = compute_clock_shift(proposal_time, parent.time), True
        is_restarted = self._timing.commit_time > min(self._timing.parent_known_time, now)
        if is_restarted := is_restarted or self._is_commit_time_estimated:
            # The time since the parent is unknown, so only clocks that have agreed so far can be compared.
            shifts = [*self.clock_shifts, *([parent_shift] if parent_shift < 0 else [])]
            parent_shift, is_shift_known = min([0.0, *shifts]), not shifts
        elif parent_shift > 0 and self.parent_accept_seconds is None:  # It may be a long accept phase.
            parent_shift, is_shift_known = 0.0, False
        check_time = parent.time + parent_shift if parent.time else proposal_time
        if not is_restarted and self.parent_accept_seconds is not None:
            check_time = self.outages.correct_time(check_time, proposal_time)
        checks = [(check_time, -1)]
        live_count = len(roster.members) - sum(len(peer_ids) for _, peer_ids in parent.outages)
        if previous and previous.has_quorum and previous.heard_peer_count >= live_count:
            # A peer that has returned can make up the count for one that is lost.
            checks.insert(0, (self.previous_heartbeat_time + self.clock_offset, ~self.previous_lost_peers))
        absent_peers = roster.bitmap & ~live_peers
        return self.outages.build_report(
            absent_peers, checks, parent_shift, is_shift_known, self.clock_offset, now
        )

    def _get_outage_seconds(self, now: float) -> float:
        """Return RoundTiming.outage_seconds, also if only another peer can tell that there was an outage."""
        timing = self._timing
        if self._is_commit_time_estimated:
            return max(0.0, min(timing.commit_time, now) - timing.parent_record_time)
        return timing.outage_seconds

    def record_phase(self, phase: RoundPhase, now: float) -> None:
        self._transitions.append((phase, now))

    def record_submission(self, request: Submit, now: float) -> None:
        self._submissions.setdefault(request.manifest.id, (now, request.site_metrics))

    def record_traffic(self, traffic: Iterable[SiteTraffic]) -> None:
        self._traffic.update((site, (sent, received)) for site, sent, received in traffic)

    def attach_report(
        self, record: EncodedRecord, inputs: RoundInputs, live_peers: int, now: float
    ) -> EncodedRecord:
        report = self.encode_report(inputs, live_peers, now)
        return EncodedRecord.encode(msgspec.structs.replace(record.body, report=report))

    def encode_report(self, inputs: RoundInputs, live_peers: int, now: float) -> bytes:
        ledger, commit_time = self._timing.ledger, min(self._timing.commit_time, now)
        # A roster change can close a round before it opens.
        close_time = next((time for phase, time in self._transitions if phase == "reduce"), now)
        open_time = max(commit_time, min(self._timing.open_time, close_time))
        phase_seconds = defaultdict[RoundPhase, float](float, {"period": open_time - commit_time})
        if outage_seconds := self._get_outage_seconds(now):
            phase_seconds["failover"] = outage_seconds
        end_times = [time for _, time in self._transitions[1:]] + [now]
        for (phase, start_time), end_time in zip(self._transitions, end_times, strict=True):
            phase_seconds[phase] += max(0.0, end_time - max(start_time, open_time))
        export_time = max(self.export_times.values(), default=-math.inf)
        if now - export_time < (1 - MIN_EXPORT_SHARE) * phase_seconds.get("disseminate", 0.0):
            self.last_peers["disseminate"] = [
                item for item in self.export_times if self.export_times[item] == export_time
            ]
        for phase in ("reduce", "disseminate"):
            if self._has_ended_in_failover(phase):
                self.last_peers[phase] = self.last_peers["failover"]
        if ledger.roster.is_paused:
            self.last_peers.pop("collect", None)
        submitted_ids = set(inputs.submitted_ids)
        submissions = [item for key, item in self._submissions.items() if key in submitted_ids]
        metric_names = sorted(inputs.metrics, key=lambda name: (len(name), name))
        del metric_names[max(1, MAX_METRIC_VALUE_COUNT // len(ledger.roster.by_site)) :]
        members, accept_seconds = ledger.roster.all_by_id, self.parent_accept_seconds
        outage_report = self.build_outage_report(live_peers, now)
        report = RoundReport(
            outage_report.time,
            {phase: round(1000 * seconds) for phase, seconds in phase_seconds.items()},
            None if accept_seconds is None else round(1000 * accept_seconds),
            {
                phase: tuple(sorted({members[item].site for item in peer_ids if item in members}))
                for phase, peer_ids in self._list_last_peers(live_peers).items()
            },
            tuple(metric_names),
            self._build_sites(self._parent, submissions, metric_names, open_time),
            outage_report.outages,
            outage_report.uncertain_peers,
        )
        return msgspec.msgpack.encode(report)

    def _has_ended_in_failover(self, phase: RoundPhase) -> bool:
        """Return whether the longest attempt at phase so far has waited for peers that were then replaced."""
        transitions = [*self._transitions, ("accept", self._running_time)]
        attempts = [
            (end_time - start_time, next_phase)
            for (name, start_time), (next_phase, end_time) in itertools.pairwise(transitions)
            if name == phase
        ]
        return bool(attempts) and max(attempts)[1] == "collect" and "failover" in self.last_peers

    def _list_last_peers(self, live_peers: int) -> dict[RoundPhase, Iterable[int]]:
        """Return last_peers, with the stopped peers if the other live_peers are no quorum, or else unheard_peers."""
        ledger, last_peers = self._timing.ledger, dict(self.last_peers)
        phases: dict[RoundPhase, int] = {"prepare": ledger.round + 1, "accept": ledger.round}
        for phase, round_number in phases.items():
            stopped_peers = self._stopped_peers.get(round_number, 0)
            if stopped_peers and not ledger.roster.is_quorum(live_peers & ~stopped_peers):
                last_peers[phase] = [*last_peers.get(phase, ()), *list_bits(stopped_peers)]
                if phase == "prepare":  # A coordinator that has lost its quorum has not failed.
                    last_peers["failover"] = [
                        item
                        for item in last_peers.get("failover", ())
                        if not has_bit(live_peers & ~stopped_peers, item)
                    ]
            elif phase == "prepare" and self.unheard_peers:
                last_peers[phase] = [*last_peers.get(phase, ()), *list_bits(self.unheard_peers)]
        return last_peers

    def _build_sites(
        self,
        parent: RoundReport,
        submissions: Iterable[tuple[float, SiteMetrics]],
        metric_names: list[str],
        open_time: float,
    ) -> dict[str, SiteReport]:
        indexes = {site: index for index, site in enumerate(self._timing.ledger.roster.by_site)}
        sums = [[0.0] * len(metric_names) for _ in indexes]
        counts = [[0] * len(metric_names) for _ in indexes]
        arrivals = {}
        for time, site_metrics in submissions:
            for site in site_metrics.keys() & indexes.keys():
                arrivals[site] = round(1000 * (time - open_time))
                for column, name in enumerate(metric_names):
                    mean, count = site_metrics[site].get(name, (0.0, 0))
                    sums[indexes[site]][column] += mean * count
                    counts[indexes[site]][column] += count
        with np.errstate(all="ignore"):
            means = np.divide(sums, counts).astype("<f4")
        sites = {}
        for site, index in indexes.items():
            previous, (sent, received) = parent.sites.get(site, SiteReport()), self._traffic.get(site, (0, 0))
            sites[site] = SiteReport(
                max(sent, previous.sent_bytes),
                max(received, previous.received_bytes),
                arrivals.get(site),
                means[index].tobytes() if site in arrivals else b"",
            )
        return sites
