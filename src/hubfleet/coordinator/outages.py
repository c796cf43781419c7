"""When each absent peer was last heard, and whether that is the start of its outage. No I/O.

See journal/outage-start-times.md.
"""

from collections import defaultdict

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
    """All times are Unix times of this ballot's clock."""

    def __init__(
        self, parent: RoundReport, clock_shift: float, settings: Settings, last_check_time: float, now: float
    ) -> None:
        """At last_check_time, no peer was absent except those of parent. clock_shift is that of parent's times."""
        self._interval = settings.heartbeat_interval
        self._max_unobserved_seconds = MAX_UNOBSERVED_TIMEOUTS * settings.failure_timeout
        self._groups = [(time + clock_shift, make_bitmap(peer_ids)) for time, peer_ids in parent.outages]
        self._uncertain_peers = decode_bitmap(parent.uncertain_peers)
        other_peers = ~sum(peers for _, peers in self._groups)
        self._groups.append((last_check_time, other_peers))
        if now - last_check_time > self._max_unobserved_seconds:
            self._uncertain_peers |= other_peers
        self._recent_peers = 0
        self._sample_time = now

    def sample_liveness(self, liveness: LivenessTracker, now: float, clock_offset: float) -> None:
        """now is the monotonic time of liveness. The work is done once per heartbeat."""
        if (elapsed_seconds := now + clock_offset - self._sample_time) < self._interval:
            return
        recent_peers = liveness.get_live_peers(now, RECENT_HEARTBEATS * self._interval)
        if lost_peers := self._recent_peers & ~recent_peers:
            self._groups = [(time, kept) for time, peers in self._groups if (kept := peers & ~lost_peers)]
            self._groups.append((self._sample_time - self._interval, lost_peers))
            self._uncertain_peers &= ~lost_peers
            if elapsed_seconds > self._max_unobserved_seconds:  # This peer was paused.
                self._uncertain_peers |= lost_peers
        self._recent_peers, self._sample_time = recent_peers, now + clock_offset

    def build_report(self, absent_peers: int, now: float) -> RoundReport:
        """Return a report with only the time and the outages."""
        groups = defaultdict[float, int](int)
        for time, peers in self._groups:
            groups[time] |= peers & absent_peers & ~self._recent_peers
        groups[self._sample_time] |= absent_peers & self._recent_peers
        return RoundReport(
            now,
            outages=tuple((time, tuple(list_bits(peers))) for time, peers in groups.items() if peers),
            uncertain_peers=encode_bitmap(self._uncertain_peers & absent_peers & ~self._recent_peers),
        )
