"""When each absent peer was last heard, and whether that is the start of its outage. No I/O.

See journal/outage-start-times.md.
"""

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


def compute_clock_shift(own_time: float, other_time: float) -> float:
    """Return the seconds by which this peer's clock is ahead, from two Unix times of the same event."""
    shift = own_time - other_time
    return shift if other_time and abs(shift) > MIN_CLOCK_SHIFT_SECONDS else 0.0


def estimate_report_shift(report: RoundReport, follower: Follower, clock_offset: float) -> float:
    """Return compute_clock_shift for the latest record's report, or 0 if follower has not seen its proposal."""
    if follower.accept_seconds is None or follower.open_time is None:
        return 0.0
    return compute_clock_shift(follower.commit_time - follower.accept_seconds + clock_offset, report.time)


class OutageTracker:
    def __init__(self, parent: RoundReport, settings: Settings, now: float) -> None:
        self._parent = parent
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

    def build_report(
        self, absent_peers: int, check_time: float, parent_shift: float, clock_offset: float, now: float
    ) -> RoundReport:
        """Return a report with only the time and the outages.

        At the Unix time check_time, only the peers of the parent's outages were absent. parent_shift converts the
        parent's times to this peer's clock, and clock_offset its monotonic times.
        """
        is_check_old = self._start_time + clock_offset - check_time > self._max_unobserved_seconds
        parent_uncertain_peers = decode_bitmap(self._parent.uncertain_peers)
        sources = [
            (self._sample_time + clock_offset, self._recent_peers, 0),
            *((time + clock_offset, peers, self._uncertain_peers) for time, peers in self._groups),
            *(
                (time + parent_shift, make_bitmap(ids), parent_uncertain_peers)
                for time, ids in self._parent.outages
            ),
            (check_time, absent_peers, absent_peers if is_check_old else 0),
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
