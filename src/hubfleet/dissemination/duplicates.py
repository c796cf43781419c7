"""Decides which sources may be asked again for the chunks of an overdue request. No I/O: time is an argument.

A duplicate helps only if the first source is the bottleneck. If this peer's downlink is, every source is slow, and
a duplicate takes bandwidth from the first request. So a source must have been much faster than the overdue request
already is. See journal/slow-links.md.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

MIN_SPEEDUP_FACTOR = 3
MAX_EXCLUSION_SECONDS = 20.0  # The first source may hang while the downlink is slow too (promise P4).


@dataclass(eq=False)
class ChunkRequest:
    source: int
    chunks: int
    """A bitmap."""
    start_time: float
    has_link_failed: Callable[[], bool]


class DuplicatePolicy:
    def __init__(self) -> None:
        self._requests: list[ChunkRequest] = []
        self._delays: dict[int, float] = {}
        """How long the latest successful request to each source took."""

    def add_request(self, request: ChunkRequest) -> None:
        self._requests.append(request)

    def remove_request(self, request: ChunkRequest, has_succeeded: bool, now: float) -> None:
        self._requests.remove(request)
        if has_succeeded:
            self._delays[request.source] = now - request.start_time

    def is_measured(self, source: int) -> bool:
        return source in self._delays

    def get_excluded_chunks(self, source: int, now: float) -> int:
        """Return the bitmap of the requested chunks that source is not expected to deliver much sooner."""
        ages = [now - request.start_time for request in self._requests if request.source == source]
        # An unmeasured source gets one duplicate, which measures it.
        expected_delay = max([self._delays.get(source, math.inf if ages else 0.0), *ages])
        excluded, min_age = 0, min(MAX_EXCLUSION_SECONDS, MIN_SPEEDUP_FACTOR * expected_delay)
        for request in self._requests:
            if now - request.start_time < min_age and not request.has_link_failed():
                excluded |= request.chunks
        return excluded
