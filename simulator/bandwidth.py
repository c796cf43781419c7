"""A link whose rate is shared equally by the transfers in progress."""

import itertools
from collections.abc import Callable
from heapq import heapify, heappop, heappush

from simulator.loop import Scheduler

BYTES_PER_MBIT = 125_000


class SharedLink:
    """Processor sharing in O(log n) per transfer.

    _service is the number of bytes that a transfer present since time 0 would have received, so a
    transfer ends when _service has grown by its size.
    """

    def __init__(self, scheduler: Scheduler, rate_mbit: float) -> None:
        self._scheduler = scheduler
        self._bytes_per_second = rate_mbit * BYTES_PER_MBIT
        self._service = 0.0
        self._service_time = 0.0
        self._transfers: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence = itertools.count()
        self._timer_generation = 0

    def transmit(self, size: float, on_done: Callable[[], None]) -> None:
        self._advance_service()
        heappush(self._transfers, (self._service + size, next(self._sequence), on_done))
        self._restart_timer()

    def set_rate(self, rate_mbit: float) -> None:
        self._advance_service()
        self._bytes_per_second = rate_mbit * BYTES_PER_MBIT
        self._restart_timer()

    def cancel_transfer(self, on_done: Callable[[], None]) -> None:
        self._advance_service()
        self._transfers = [transfer for transfer in self._transfers if transfer[2] != on_done]
        heapify(self._transfers)
        self._restart_timer()

    def _advance_service(self) -> None:
        now = self._scheduler.now
        if self._transfers:
            self._service += (now - self._service_time) * self._bytes_per_second / len(self._transfers)
        self._service_time = now

    def _restart_timer(self) -> None:
        self._timer_generation += 1
        if self._transfers:
            remaining_bytes = max(0.0, self._transfers[0][0] - self._service)
            delay = remaining_bytes * len(self._transfers) / self._bytes_per_second
            self._scheduler.call_later(delay, self._finish_transfer, self._timer_generation)

    def _finish_transfer(self, generation: int) -> None:
        if generation == self._timer_generation:
            self._advance_service()
            on_done = heappop(self._transfers)[2]
            self._restart_timer()
            on_done()
