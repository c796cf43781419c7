"""Measures update latency and round intervals for the Prometheus histograms."""

import asyncio
import time
from collections import deque
from collections.abc import Mapping
from contextlib import suppress

from hubfleet.api.metrics import PeerMetrics
from hubfleet.errors import HubfleetError
from hubfleet.peer.peer import Peer
from hubfleet.runtime.buffers import Buffer

_ARRIVAL_HISTORY_LENGTH = 64


class TimedPeer(Peer):
    """A peer that reports the submission time of each acknowledged update, whoever submitted it."""

    latency_tracker: "LatencyTracker"

    async def submit_update(
        self, base_round: int, sample_count: int, vector: Buffer, metrics: Mapping[str, float] | None = None
    ) -> str:
        submit_time = time.monotonic()
        update_id = await super().submit_update(base_round, sample_count, vector, metrics)
        self.latency_tracker.add_update(update_id, base_round, submit_time)
        return update_id


class LatencyTracker:
    def __init__(self, peer: Peer, metrics: PeerMetrics) -> None:
        self._peer = peer
        self._metrics = metrics
        self._pending: dict[str, tuple[int, float]] = {}
        """The base round and the submission time of each unsettled update."""
        self._arrivals: deque[tuple[int, float]] = deque(maxlen=_ARRIVAL_HISTORY_LENGTH)
        """Each round that the peer reported, with the time."""
        self._round_arrived = asyncio.Event()

    def add_update(self, update_id: str, base_round: int, submit_time: float) -> None:
        self._pending.setdefault(update_id, (base_round, submit_time))

    async def run(self) -> None:
        # Two tasks, since looking up a deferred update waits for other peers.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._record_arrivals())
            tasks.create_task(self._settle_updates())

    async def _record_arrivals(self) -> None:
        round_number = -1
        while True:
            round_number = await self._peer.wait_for_round(round_number + 1)
            now = time.monotonic()
            if self._arrivals:
                self._metrics.round_interval.observe(now - self._arrivals[-1][1])
            self._arrivals.append((round_number, now))
            self._round_arrived.set()

    async def _settle_updates(self) -> None:
        while True:
            await self._round_arrived.wait()
            self._round_arrived.clear()
            for update_id, (base_round, submit_time) in list(self._pending.items()):
                if base_round < self._arrivals[-1][0]:
                    with suppress(HubfleetError):
                        await self._settle_update(update_id, submit_time)

    async def _settle_update(self, update_id: str, submit_time: float) -> None:
        update = await self._peer.get_update(update_id)
        if update.state == "rejected":
            del self._pending[update_id]
        for round_number, arrival_time in self._arrivals:
            if update.state == "committed" and update.round is not None and round_number >= update.round:
                del self._pending[update_id]
                # A repeated submission of a committed update is not a new observation.
                if arrival_time >= submit_time:
                    self._metrics.update_latency.observe(arrival_time - submit_time)
                return
