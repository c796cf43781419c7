"""The coordinator's failure detector, built from heartbeat responses. No I/O: time is an argument."""

import math
from collections import deque
from collections.abc import Callable

from hubfleet.consensus.messages import Entry, Flag, group_entries, select_flagged


class FreshSet:
    """The peers that were added within the last timeout seconds, with a resolution of timeout / 8."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._buckets: deque[tuple[float, int]] = deque()

    def add(self, bitmap: int, now: float) -> None:
        if self._buckets and now - self._buckets[-1][0] < self._timeout / 8:
            start_time, known = self._buckets.pop()
            self._buckets.append((start_time, known | bitmap))
        else:
            self._buckets.append((now, bitmap))

    def retain(self, bitmap: int) -> None:
        self._buckets = deque((start_time, bucket & bitmap) for start_time, bucket in self._buckets)

    def get_bitmap(self, now: float, max_age: float = math.inf) -> int:
        while self._buckets and now - self._buckets[0][0] > self._timeout:
            self._buckets.popleft()
        bitmap = 0
        for start_time, bucket in self._buckets:
            bitmap |= bucket if now - start_time <= max_age else 0
        return bitmap

    def get_quorum_age(self, is_quorum: Callable[[int], bool], now: float) -> float | None:
        """Return the seconds within which a quorum was added, or None if the fresh peers are no quorum."""
        bitmap = 0
        for start_time, bucket in reversed(self._buckets):
            bitmap |= bucket
            if now - start_time <= self._timeout and is_quorum(bitmap):
                return now - start_time
        return None


class LivenessTracker:
    def __init__(self, timeout: float) -> None:
        self.ever_live_peers = 0
        self.check_count = 0
        """See Heartbeat.check_count."""
        self.checked_peers = 0
        """Bitmap of the peers that have responded since the latest liveness check began."""
        self.reached_peers = 0
        """checked_peers, and the peers from which a ping or its response has arrived since then."""
        self.full = 0
        """Bitmap of the peers whose latest response has Flag.FULL."""
        self.quarantined = self.pending = self.current = self.training = 0
        """Likewise for Flag.QUARANTINED, Flag.PENDING, Flag.CURRENT and Flag.TRAINING."""
        self.unencoded = self.incomplete = self.exporting = self.catching_up = 0
        """Likewise for Flag.UNENCODED, Flag.INCOMPLETE, Flag.EXPORTING and Flag.CATCHING_UP."""
        self._live_peers = FreshSet(timeout)
        self._promised = FreshSet(timeout)
        self._accepting = FreshSet(timeout)
        self._healthy = 0
        self._contributing = 0

    def add(self, entries: tuple[Entry, ...], now: float) -> int:
        """Record HeartbeatResponse.entries, and return the bitmap of the peers with Flag.PROMISED."""
        peers_by_flags = group_entries(entries)
        live_peers, promised = sum(peers_by_flags.values()), select_flagged(entries, Flag.PROMISED)

        def merge_flag(bitmap: int, flag: Flag) -> int:
            return bitmap & ~live_peers | sum(
                peers for flags, peers in peers_by_flags.items() if flags & flag
            )

        self.ever_live_peers |= live_peers
        self.checked_peers |= live_peers
        self.reached_peers |= live_peers
        self._live_peers.add(live_peers, now)
        self._promised.add(promised, now)
        self._accepting.add(merge_flag(0, Flag.ACCEPTING), now)
        self._healthy = merge_flag(self._healthy, Flag.HEALTHY)
        self._contributing = merge_flag(self._contributing, Flag.CONTRIBUTING)
        self.full = merge_flag(self.full, Flag.FULL)
        self.quarantined = merge_flag(self.quarantined, Flag.QUARANTINED)
        self.current = merge_flag(self.current, Flag.CURRENT)
        self.training = merge_flag(self.training, Flag.TRAINING)
        self.pending = merge_flag(self.pending, Flag.PENDING)
        self.unencoded = merge_flag(self.unencoded, Flag.UNENCODED)
        self.incomplete = merge_flag(self.incomplete, Flag.INCOMPLETE)
        self.exporting = merge_flag(self.exporting, Flag.EXPORTING)
        self.catching_up = merge_flag(self.catching_up, Flag.CATCHING_UP)
        return promised

    def start_check(self) -> None:
        self.check_count += 1
        self.checked_peers = self.reached_peers = 0

    def expire_unchecked_peers(self) -> None:
        """Count only reached_peers as live, until the others respond."""
        self._live_peers.retain(self.reached_peers)

    def clear_contribution(self, peer_id: int) -> None:
        """Expect no update from peer_id, until its next response."""
        self._contributing &= ~(1 << peer_id)
        self.pending &= ~(1 << peer_id)

    def add_live_peer(self, peer_id: int, now: float) -> None:
        """Record a sign of life that carries no flags."""
        self._live_peers.add(1 << peer_id, now)
        self.reached_peers |= 1 << peer_id

    def get_live_peers(self, now: float, max_age: float = math.inf) -> int:
        return self._live_peers.get_bitmap(now, max_age)

    def get_healthy(self, now: float) -> int:
        return self.get_live_peers(now) & self._healthy

    def get_contributing(self, now: float) -> int:
        return self.get_live_peers(now) & self._contributing

    def get_promised(self, now: float) -> int:
        return self._promised.get_bitmap(now)

    def get_accepting(self, now: float, max_age: float) -> int:
        return self._accepting.get_bitmap(now, max_age)

    def get_possible_voters(self, now: float) -> int:
        return self.get_promised(now) & self.get_healthy(now)

    def get_promise_age(self, is_quorum: Callable[[int], bool], now: float) -> float | None:
        """Return the seconds within which a quorum has promised, or None if that exceeds the timeout."""
        return self._promised.get_quorum_age(is_quorum, now)
