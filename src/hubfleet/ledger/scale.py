"""What a record remembers about the size of recent updates. aggregation/outliers.py maintains it."""

import msgspec


class Sample(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One measure, such as the norm, of one update."""

    peer: int
    base_round: int
    value: float


class Scale(msgspec.Struct, frozen=True, array_like=True):
    """The history of one measure."""

    samples: tuple[Sample, ...] = ()
    """Recent positive values of distinct peers, newest first: the reference in a round with few updates."""
    medians: tuple[tuple[int, float], ...] = ()
    """Pairs of a base round and a median, in decreasing order of the median: the reference for stale updates."""
    spreads: tuple[Sample, ...] = ()
    """The largest recent ratios of an included value to its median, of two peers, in decreasing order."""
    ordinary_peers: tuple[bytes, bytes] = (b"", b"")
    """Bitmaps of the peers whose latest non-zero value was accepted, in this generation of rounds and in the one
    before. A peer of the first that has since sent a zero is in both. Releases up to 0.2.2 omit it."""

    def get_peak_median(self, base_round: int) -> float:
        """Return the largest median among the updates of base_round and later base rounds, or 0."""
        return next((median for last_round, median in self.medians if last_round >= base_round), 0.0)
