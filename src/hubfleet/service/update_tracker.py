"""Measures update latency, update outcomes and round intervals for the Prometheus metrics."""

import asyncio
import logging
from collections import deque
from contextlib import suppress

from hubfleet.api.metrics import PeerMetrics
from hubfleet.errors import HubfleetError, PrunedError
from hubfleet.ledger.record import parse_update_key
from hubfleet.ledger.replacement import REPLACED_REASON
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.updates.expiry_log import LOSS_REASONS

_ARRIVAL_HISTORY_LENGTH = 64
_REJECTION_HISTORY_LENGTH = 1024

logger = logging.getLogger(__name__)


class UpdateTracker:
    """Follows the updates that this process acknowledged, whoever submitted them."""

    def __init__(self, peer: Peer, metrics: PeerMetrics) -> None:
        self._peer = peer
        self._metrics = metrics
        self._submit_times: dict[str, float] = {}
        self._arrivals: deque[tuple[int, float]] = deque(maxlen=_ARRIVAL_HISTORY_LENGTH)
        """Each round that the peer reported, with the time."""
        self._rejected_ids: deque[str] = deque(maxlen=_REJECTION_HISTORY_LENGTH)
        """A client may submit a rejected update again."""
        self._round_arrived = asyncio.Event()
        peer.acknowledgement_callbacks.append(self._add_update)
        peer.components.expiry_log.expired.subscribe(metrics.rejected_updates.labels("expired").inc)
        peer.components.expiry_log.replaced.subscribe(metrics.rejected_updates.labels("other").inc)

    async def run(self) -> None:
        # Two tasks, since finding an outcome in a skipped round waits for other peers.
        await run_concurrently([self._record_arrivals(), self._settle_updates()])

    def _add_update(self, update_id: str, submit_time: float) -> None:
        if update_id not in self._rejected_ids:
            self._submit_times.setdefault(update_id, submit_time)
            if (
                key := parse_update_key(update_id)
            ) and not self._peer.components.context.ledger.settled.is_open(key):
                self._round_arrived.set()  # No later round need come.

    async def _record_arrivals(self) -> None:
        round_number = -1
        while True:
            round_number = await self._peer.wait_for_round(round_number + 1)
            if self._arrivals:
                self._metrics.round_interval.observe(get_time() - self._arrivals[-1][1])
            self._arrivals.append((round_number, get_time()))
            self._round_arrived.set()

    async def _settle_updates(self) -> None:
        while True:
            await self._round_arrived.wait()
            self._round_arrived.clear()
            for update_id in list(self._submit_times):
                key = parse_update_key(update_id)
                if key and not self._peer.components.context.ledger.settled.is_open(key):
                    with suppress(HubfleetError):
                        await self._settle_update(update_id)

    async def _settle_update(self, update_id: str) -> None:
        try:
            update = await self._peer.get_update(update_id)
        except PrunedError:
            del self._submit_times[update_id]
            return
        if update.reason in LOSS_REASONS:  # The local copy may have been damaged, and dropped before.
            del self._submit_times[update_id]
            self._peer.components.expiry_log.report_expiry(update_id, update.reason)
        elif update.reason == REPLACED_REASON:  # One that was submitted after the replacement has no file.
            del self._submit_times[update_id]
            self._peer.components.expiry_log.report_replacement(update_id)
        elif update.round is None or update.state == "rejected":
            del self._submit_times[update_id]
            self._rejected_ids.append(update_id)
            self._metrics.rejected_updates.labels("other").inc()
            fields = {"event": "update_rejected", "update_id": update_id, "reason": update.reason}
            logger.warning("update %s is rejected: %s", update_id, update.reason, extra=fields)
        elif arrival_times := [time for number, time in self._arrivals if number >= update.round]:
            latency = arrival_times[0] - self._submit_times.pop(update_id)
            if latency >= 0:  # Otherwise the submission repeated an update that was already committed.
                self._metrics.update_latency.observe(latency)
