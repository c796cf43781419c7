"""When each absent peer was last heard, and whether that is the start of its outage. No I/O.

See journal/outage-start-times.md.
"""

import itertools
from collections.abc import Sequence

from hubfleet.consensus.follower import Follower
from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, list_bits, make_bitmap
from hubfleet.ledger.roster import Settings
from hubfleet.ledger.round_report import RoundReport

MAX_UNOBSERVED_TIMEOUTS = 3
"""Failure timeouts without a liveness check, as in a failover, within which an outage has a known start."""
MIN_CLOCK_SHIFT_SECONDS = 30.0
"""A smaller difference between two peers' times of one event may be the delay of a message."""
RECENT_HEARTBEATS = 1.5
CLOCK_HISTORY_ROUND_COUNT = 24
"""The records that show whether the clocks agreed before a restart of a whole quorum."""


def compute_clock_shift(own_time: float, other_time: float) -> float:
    """Return the seconds by which this peer's clock is ahead, from two Unix times of the same event."""
    shift = own_time - other_time
    return shift if other_time and abs(shift) > MIN_CLOCK_SHIFT_SECONDS else 0.0


def estimate_report_shift(report: RoundReport, follower: Follower, clock_offset: float) -> float:
    """Return compute_clock_shift for the latest record's report, or 0 if follower has not seen its proposal."""
    if follower.accept_seconds is None or follower.open_time is None:
        return 0.0
    return compute_clock_shift(follower.commit_time - follower.accept_seconds + clock_offset, report.time)


def list_clock_shifts(reports: Sequence[RoundReport]) -> list[float]:
    """Return the seconds by which each earlier clock is ahead of that of reports[0], if they differ.

    reports are those of consecutive rounds, the newest first. An unknown one is empty.
    """
    shifts, total_shift = [], 0.0
    for child, parent in itertools.pairwise(reports):
        if parent.time and child.parent_accept_milliseconds is not None:
            seconds = (child.parent_accept_milliseconds + sum(child.phase_milliseconds.values())) / 1000
            total_shift += parent.time + seconds - child.time
            if abs(total_shift) > MIN_CLOCK_SHIFT_SECONDS:
                shifts.append(total_shift)
    return shifts


class OutageStarts:
    """The starts of the latest record's outages on this peer's monotonic clock.

    Each is converted once, since the errors of a conversion in every round would add up.
    """

    def __init__(self) -> None:
        self.times: dict[int, float] = {}

    def add_report(self, report: RoundReport, proposal_time: float, settings: Settings) -> None:
        """report is that of the next round, whose proposal this peer has seen at the monotonic proposal_time."""
        round_milliseconds = (report.parent_accept_milliseconds or 0) + sum(
            report.phase_milliseconds.values()
        )
        known_times, self.times = self.times, {}
        for unix_time, peer_ids in report.outages:
            age = report.time - unix_time
            for peer_id in peer_ids:
                time = known_times.get(peer_id, proposal_time - age)
                # The peer has left again in this round, or this peer saw the earlier proposal late.
                is_outdated = age < round_milliseconds / 1000 - settings.failure_timeout
                is_outdated |= time > proposal_time - age + 2 * settings.failure_timeout
                self.times[peer_id] = proposal_time - age if is_outdated else time


class OutageTracker:
    def __init__(self, parent: RoundReport, settings: Settings, now: float) -> None:
        self.known_starts: dict[int, float] = {}
        """OutageStarts.times for parent."""
        self._parent = parent
        self._failure_timeout = settings.failure_timeout
        self._interval = settings.heartbeat_interval
        self._max_unobserved_seconds = MAX_UNOBSERVED_TIMEOUTS * settings.failure_timeout
        self._start_time = self._sample_time = now
        self._groups: list[tuple[float, int]] = []
        """The bitmaps of the peers that this ballot has stopped hearing, by when it last heard them."""
        self._recent_peers = self._uncertain_peers = 0

    def sample_liveness(self, liveness: LivenessTracker, now: float) -> None:
        """The work is done once per heartbeat."""
        if (elapsed_seconds := now - self._sample_time) < self._interval:
            return
        recent_peers = liveness.get_live_peers(now, RECENT_HEARTBEATS * self._interval)
        if lost_peers := self._recent_peers & ~recent_peers:
            self._groups = [(time, kept) for time, peers in self._groups if (kept := peers & ~lost_peers)]
            self._groups.append((self._sample_time - self._interval, lost_peers))
            self._uncertain_peers &= ~lost_peers
            if elapsed_seconds > self._max_unobserved_seconds:  # This peer was paused.
                self._uncertain_peers |= lost_peers
        self._recent_peers, self._sample_time = recent_peers, now

    def correct_time(self, recorded_time: float, observed_time: float) -> float:
        """Keep recorded_time while it is near observed_time, so that equal clocks state one time in every round."""
        return recorded_time if abs(recorded_time - observed_time) <= self._failure_timeout else observed_time

    def _convert_start(self, recorded_time: float, peer_ids: Sequence[int], clock_offset: float) -> float:
        if not peer_ids or peer_ids[0] not in self.known_starts:
            return recorded_time
        return self.correct_time(recorded_time, self.known_starts[peer_ids[0]] + clock_offset)

    def build_report(
        self,
        absent_peers: int,
        checks: Sequence[tuple[float, int]],
        parent_shift: float,
        is_shift_known: bool,
        clock_offset: float,
        now: float,
    ) -> RoundReport:
        """Return a report with only the time and the outages.

        checks are Unix times, the latest first, each with the peers that were then heard unless the parent lists
        them. parent_shift converts the parent's times to this peer's clock, and clock_offset its monotonic times.
        Unless is_shift_known, parent_shift is a lower bound.
        """
        min_check_time = self._start_time + clock_offset - self._max_unobserved_seconds
        parent_uncertain_peers = decode_bitmap(self._parent.uncertain_peers) if is_shift_known else -1
        sources = [
            (self._sample_time + clock_offset, self._recent_peers, 0),
            *((time + clock_offset, peers, self._uncertain_peers) for time, peers in self._groups),
            *(
                (
                    self._convert_start(time + parent_shift, ids, clock_offset),
                    make_bitmap(ids),
                    parent_uncertain_peers,
                )
                for time, ids in self._parent.outages
            ),
            *(
                (time, peers, 0 if is_shift_known and time >= min_check_time else -1)
                for time, peers in checks
            ),
        ]
        outages, uncertain_peers = [], 0
        for time, peers, uncertain_bitmap in sources:  # The first source of a peer is the newest.
            if group := peers & absent_peers:
                outages.append((time, tuple(list_bits(group))))
                absent_peers, uncertain_peers = (
                    absent_peers & ~group,
                    uncertain_peers | group & uncertain_bitmap,
                )
        return RoundReport(
            now + clock_offset, outages=tuple(sorted(outages)), uncertain_peers=encode_bitmap(uncertain_peers)
        )
