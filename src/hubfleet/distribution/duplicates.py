"""Limits second requests for the chunks of an overdue request. No I/O: time is an argument.

A request spans several chunks only if the downlink was recently fast. If it is overdue and its duplicates are slow
too, that link has become slow, and further duplicates would only take its bandwidth. See journal/slow-links.md.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from hubfleet.transport.pacer import CONGESTED_DELAY

BACKOFF_SECONDS = 15.0


class DuplicateBackoff:
    def __init__(self, get_site: Callable[[int], str]) -> None:
        self._get_site = get_site
        self._overdue: list[tuple[int, Callable[[], bool]]] = []
        self._retry_times: dict[str, float] = {}
        """By the site of a slow duplicate's source, since that site's uplink may be the cause instead."""

    @contextmanager
    def track_overdue(self, chunks: int, has_link_failed: Callable[[], bool]) -> Iterator[None]:
        """Count the request for the bitmap chunks as overdue during the block."""
        self._overdue.append(request := (chunks, has_link_failed))
        try:
            yield
        finally:
            self._overdue.remove(request)

    def note_delay(self, source: int, chunks: int, delay: float, now: float) -> None:
        """Record that a request for chunks has ended, or has become overdue, after delay seconds."""
        if delay > CONGESTED_DELAY and chunks & self._get_overdue_chunks():
            # Only once, since the overdue request's source may be slow as well (promise P4).
            self._retry_times.setdefault(self._get_site(source), now + BACKOFF_SECONDS)

    def get_excluded_chunks(self, source: int, now: float) -> int:
        is_delayed = self._retry_times and now < self._retry_times.get(self._get_site(source), now)
        return self._get_overdue_chunks() if is_delayed else 0

    def _get_overdue_chunks(self) -> int:
        overdue = 0
        for chunks, has_link_failed in self._overdue:
            if chunks.bit_count() > 1 and not has_link_failed():
                overdue |= chunks
        return overdue
