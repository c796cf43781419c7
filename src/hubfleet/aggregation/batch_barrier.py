"""Decides when a relay stops waiting for the updates of its site."""

import asyncio
import enum
import math
from collections.abc import Callable
from typing import NoReturn

from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.transfer import Transfers
from hubfleet.context import PeerContext
from hubfleet.ledger.record import RoundNumber, UpdateKey
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently, run_until_first
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

FIRST_PROBE_HEARTBEATS = 0.25
PROBE_HEARTBEATS = 0.5
MAX_PROBE_WIDTH = 16
UPLOAD_MARGIN = 1.3
RESERVE_SHARE = 0.1  # Of the collect timeout, and at most a progress window, for the hops to the hubs.
FILL_SHARE = 0.25  # Of one upload: how long a batch that is too late for its round waits for its senders.
LEVEL_HEARTBEATS = 0.25  # With one LAN transfer, the time that a relay waits longer than those below it.


class Contribution(enum.IntEnum):
    NONE = 0
    TRAINING = 1
    IN_TRANSIT = 2


class IsContributing(Message, frozen=True):
    """Answered with the Contribution for base_round that is still to be expected from this peer."""

    base_round: RoundNumber


class BatchBarrier:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        routes: Routes,
        transfers: Transfers,
        detector: FailureDetector,
    ) -> None:
        self.get_contribution: Callable[[int], Contribution] = lambda base_round: Contribution.NONE
        self.is_training_timed = False
        """Whether this peer's latest training had time to spare. Its neighbours are taken to be alike."""
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._transfers = transfers
        self._detector = detector
        context.messenger.serve(IsContributing, self._serve_probe)

    def estimate_training_interval(self, pending_rounds: list[int]) -> float:
        """Return the least time between two starts of the trainer, beside its updates of pending_rounds."""
        transfers, settings = self._transfers, self._context.settings
        uploaded_round, seconds = transfers.site_upload or (0, 0.0)
        if len(pending_rounds) != 1:
            return math.inf if pending_rounds else 0.0
        if max(transfers.get_stated_seconds(), seconds) < settings.round_period:
            return 0.0
        # No round waits for such an upload. The site's peers hear of its end at different times, and must train on
        # one base round, so they all start by the duration of an earlier upload that has missed a round.
        is_predicted = seconds > settings.collect_timeout and uploaded_round + 1 < pending_rounds[0]
        return seconds if is_predicted else math.inf

    def estimate_lead_seconds(self) -> float:
        """Return how long before the opening an own update must be acknowledged. An early close has no effect."""
        context, open_time = self._context, self._current_plan.open_time
        # A second copy in another site is on a hub, so the acknowledgement includes the upload.
        is_remote = len(context.site_peer_ids) == 1 or context.settings.has_remote_acknowledgement
        upload_seconds = 0.0 if is_remote else self._transfers.estimate_site_seconds()
        if not open_time <= self._current_plan.deadline < math.inf:
            return upload_seconds
        latest_time = self._get_upload_deadline(upload_seconds) - context.settings.tolerance_seconds
        return max(upload_seconds, open_time - latest_time)

    async def wait_for_senders(
        self, base_round: int, is_root: bool, has_arrived: Callable[[UpdateKey], bool], arrived: Signal
    ) -> None:
        """Return when no more updates are expected, or when waiting longer would miss the round."""
        tree = self._routes.get_tree(base_round)
        expected = list(tree.order if is_root else tree.list_senders())

        def list_missing() -> list[int]:
            is_open = self._context.ledger.settled.is_open
            expected[:] = [
                item
                for item in expected
                if not has_arrived((item, base_round)) and is_open((item, base_round))
            ]
            return expected

        async def wait_for_arrivals() -> None:
            await arrived.wait_until(lambda: not list_missing())

        skipped = self._routes.get_skipped()
        expected[:] = [item for item in expected if item not in skipped]
        if list_missing():
            level_seconds = LEVEL_HEARTBEATS * self._context.heartbeat_interval
            delay = tree.count_relay_levels() * (level_seconds + self._transfers.estimate_lan_seconds())
            start_time, flushed = get_time(), asyncio.Event()
            await run_until_first(
                wait_for_arrivals(),
                self._wait_for_deadline(start_time, delay, flushed),
                self._probe(base_round, expected, flushed, arrived),
            )

    async def _wait_for_deadline(self, start_time: float, delay: float, flushed: asyncio.Event) -> None:
        """Set flushed at the flush time, and return at the deadline. Both come delay seconds later for this relay."""
        context, current_plan = self._context, self._current_plan
        while True:
            now, upload_seconds = get_time(), self._transfers.estimate_wan_seconds()
            deadline, flush_time = (
                time if time > start_time else start_time + FILL_SHARE * upload_seconds
                for time in (self._get_upload_deadline(upload_seconds), current_plan.flush_time)
            )
            if (seconds := min(deadline, flush_time, self._get_site_flush_time(start_time)) - now) <= 0:
                break
            await current_plan.changed.wait(min(seconds, PROBE_HEARTBEATS * context.heartbeat_interval))
        await asyncio.sleep(delay)
        flushed.set()
        # An update in transit that misses the batch needs a further upload.
        await asyncio.sleep(min(deadline - now, max(context.settings.progress_window, upload_seconds)))

    def _get_site_flush_time(self, start_time: float) -> float:
        """Timed trainers hand in one upload before the opening, so a slow site cannot wait for the fleet's flush."""
        context, transfers = self._context, self._transfers
        time = self._current_plan.open_time + context.settings.tolerance_seconds
        time -= min(transfers.get_stated_seconds(), transfers.estimate_site_seconds())
        return time if self.is_training_timed and start_time < time else math.inf

    def _get_upload_deadline(self, upload_seconds: float) -> float:
        """Return the latest start of an upload that ends before the plan's deadline."""
        settings = self._context.settings
        reserve_seconds = min(RESERVE_SHARE * settings.collect_timeout, settings.progress_window)
        return self._current_plan.deadline - UPLOAD_MARGIN * upload_seconds - reserve_seconds

    async def _probe(
        self, base_round: int, expected: list[int], flushed: asyncio.Event, arrived: Signal
    ) -> None:
        """Remove from expected the peers that will not contribute. One that will is reason enough to wait."""
        context = self._context

        async def detect_failure(peer_id: int) -> NoReturn:
            await self._detector.wait_for_relay_failure(peer_id, self._transfers.estimate_wan_seconds)
            raise TimeoutError(f"peer {peer_id} does not answer its pings")

        async def ask_peer(peer_id: int) -> bool:
            start_time = get_time()
            try:
                answer, _ = await run_until_first(
                    context.messenger.call(peer_id, IsContributing(base_round), Contribution),
                    detect_failure(peer_id),
                )
                if answer >= (Contribution.IN_TRANSIT if flushed.is_set() else Contribution.TRAINING):
                    return True
            except OSError as error:
                self._routes.suspect(peer_id, error, start_time)
            if peer_id in expected:
                expected.remove(peer_id)
                arrived.notify()
            return False

        await asyncio.sleep(FIRST_PROBE_HEARTBEATS * context.heartbeat_interval)
        width = 2
        while expected:
            skipped = self._routes.get_skipped()
            expected[:] = [peer_id for peer_id in expected if peer_id not in skipped]
            if not any(await run_concurrently([ask_peer(peer_id) for peer_id in expected[:width]])):
                width = min(2 * width, MAX_PROBE_WIDTH)
                continue
            interval = asyncio.sleep(PROBE_HEARTBEATS * context.heartbeat_interval, False)
            await (interval if flushed.is_set() else run_until_first(interval, flushed.wait()))

    async def _serve_probe(self, sender: int, request: IsContributing, payload: Buffer) -> Reply:
        return self.get_contribution(request.base_round), b""
