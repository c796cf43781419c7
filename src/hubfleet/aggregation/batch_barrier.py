"""Decides when a relay stops waiting for the updates of its site."""

import asyncio
import enum
import math
from collections.abc import Callable
from typing import NoReturn

from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.site_tree import SiteTree
from hubfleet.aggregation.transfer import Transfers
from hubfleet.context import PeerContext
from hubfleet.ledger.record import RoundNumber, UpdateKey
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.plan import CurrentPlan, has_tail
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
ENCODING_HEARTBEATS = 0.5  # About the time to sum and encode a batch.


class Contribution(enum.IntEnum):
    NONE = 0
    TRAINING = 1
    FINISHING = 2  # A training that has not outlasted its ordinary variation.
    IN_TRANSIT = 3
    AT_RELAY = 4


class _Threshold:
    """The least Contribution that a relay still waits for."""

    def __init__(self) -> None:
        self.value = Contribution.TRAINING
        self.raised = Signal()

    def raise_to(self, value: Contribution) -> None:
        self.value = max(self.value, value)
        self.raised.notify()

    async def wait_above(self, value: Contribution, timeout: float) -> None:
        await self.raised.wait_until(lambda: self.value > value, timeout)


class IsContributing(Message, frozen=True):
    """Answered with the Contribution of owner for base_round that is still to be expected through this peer."""

    base_round: RoundNumber
    owner: PeerId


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
        self.can_forward: Callable[[UpdateKey], bool] = lambda key: False
        self.is_training_timed = False
        """Whether this peer's latest training had time to spare. Its neighbours are taken to be alike."""
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._transfers = transfers
        self._detector = detector
        self._expected: dict[int, list[int]] = {}
        """For the base round of each running wait_for_senders, the peers that no probe has ruled out."""
        self._flushed_round = -1
        """The base round of the latest early flush."""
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
        site_seconds = self._transfers.estimate_site_seconds()
        upload_seconds = 0.0 if is_remote else site_seconds
        lead_seconds = upload_seconds - self._compute_delay_seconds(site_seconds)
        if not open_time <= self._current_plan.deadline < math.inf:
            return lead_seconds
        latest_time = self._get_upload_deadline(upload_seconds) - context.settings.tolerance_seconds
        return max(lead_seconds, open_time - latest_time)

    def _compute_delay_seconds(self, upload_seconds: float) -> float:
        """Return how long after the opening a typical upload should end. Slow sites have the longest latencies."""
        settings = self._context.settings
        return min(upload_seconds, settings.heartbeat_interval, settings.tolerance_seconds / 2)

    def list_missing(
        self, base_round: int, is_root: bool, has_arrived: Callable[[UpdateKey], bool]
    ) -> list[int]:
        """Return the peers whose updates this relay still expects."""
        if (expected := self._expected.get(base_round)) is None:
            expected = self._list_senders(base_round, is_root)
        keys, is_open = ((item, base_round) for item in expected), self._context.ledger.settled.is_open
        return [key[0] for key in keys if not has_arrived(key) and is_open(key)]

    def _list_senders(self, base_round: int, is_root: bool) -> list[int]:
        tree, skipped = self._routes.get_tree(base_round), self._routes.get_skipped()
        return [item for item in (tree.order if is_root else tree.list_senders()) if item not in skipped]

    async def wait_for_senders(
        self, base_round: int, is_root: bool, has_arrived: Callable[[UpdateKey], bool], arrived: Signal
    ) -> None:
        """Return when no more updates are expected, or when waiting longer would miss the round."""
        tree, senders = self._routes.get_tree(base_round), self._list_senders(base_round, is_root)
        self._expected[base_round] = expected = list(senders)

        def is_complete() -> bool:
            expected[:] = self.list_missing(base_round, is_root, has_arrived)
            return not expected

        async def wait_for_arrivals() -> None:
            await arrived.wait_until(is_complete)

        def has_majority() -> bool:
            return 2 * sum(has_arrived((item, base_round)) for item in senders) >= len(senders)

        try:
            if not is_complete():
                threshold = _Threshold()
                await run_until_first(
                    wait_for_arrivals(),
                    self._wait_for_deadline(threshold),
                    self._wait_for_site_flush(threshold),
                    self._wait_for_early_flush(base_round, has_majority, threshold, arrived),
                    self._probe(base_round, tree, expected, threshold, arrived),
                )
        finally:
            # A cancelled call can end after its successor began.
            if self._expected.get(base_round) is expected:
                del self._expected[base_round]

    async def _wait_for_early_flush(
        self, base_round: int, has_majority: Callable[[], bool], threshold: _Threshold, arrived: Signal
    ) -> None:
        """Where a further batch is cheap, wait for the last few only as long as that batch would take.

        The round can then close without these few updates, instead of waiting for their whole site.
        """
        context, current_plan, transfers = self._context, self._current_plan, self._transfers
        upload_seconds = max(transfers.get_stated_seconds(), transfers.estimate_site_seconds())
        is_cheap = max(upload_seconds, transfers.estimate_lan_seconds()) <= context.heartbeat_interval
        if not (is_cheap and has_tail(context.roster)):
            await asyncio.get_running_loop().create_future()
        await arrived.wait_until(has_majority)
        if base_round != self._flushed_round:  # The late updates do not wait for each other.
            await current_plan.published.wait_until(lambda: current_plan.flush_time < math.inf)
            self._flushed_round = base_round
            encoding_seconds = ENCODING_HEARTBEATS * context.heartbeat_interval
            threshold.raise_to(Contribution.IN_TRANSIT)
            await asyncio.sleep(encoding_seconds)
            threshold.raise_to(Contribution.AT_RELAY)
            await asyncio.sleep(encoding_seconds + upload_seconds)

    async def _wait_for_deadline(self, threshold: _Threshold) -> None:
        """Raise threshold at the flush time, and return at the deadline."""
        context, current_plan, start_time = self._context, self._current_plan, get_time()
        while True:
            now, upload_seconds = get_time(), self._transfers.estimate_wan_seconds()
            deadline, flush_time = (
                time if time > start_time else start_time + FILL_SHARE * upload_seconds
                for time in (self._get_upload_deadline(upload_seconds), current_plan.flush_time)
            )
            if (seconds := min(deadline, flush_time) - now) <= 0:
                break
            await current_plan.published.wait(min(seconds, PROBE_HEARTBEATS * context.heartbeat_interval))
        threshold.raise_to(Contribution.IN_TRANSIT)
        # An update in transit that misses the batch needs a further upload.
        await asyncio.sleep(min(deadline - now, max(context.settings.progress_window, upload_seconds)))

    async def _wait_for_site_flush(self, threshold: _Threshold) -> None:
        """Timed trainers hand in one upload before the opening, so a slow site cannot wait for the fleet's flush."""
        context, transfers, start_time = self._context, self._transfers, get_time()
        while True:
            upload_seconds = min(transfers.get_stated_seconds(), transfers.estimate_site_seconds())
            lead_seconds = upload_seconds - self._compute_delay_seconds(upload_seconds)
            time = self._current_plan.open_time + context.settings.tolerance_seconds - lead_seconds
            seconds = time - get_time() if self.is_training_timed and start_time < time else math.inf
            if seconds <= 0:
                break
            await self._current_plan.published.wait(seconds)
        threshold.raise_to(Contribution.FINISHING)
        await asyncio.sleep(max(context.settings.progress_window, transfers.estimate_wan_seconds()))

    def _get_upload_deadline(self, upload_seconds: float) -> float:
        """Return the latest start of an upload that ends before the plan's deadline."""
        settings = self._context.settings
        reserve_seconds = min(RESERVE_SHARE * settings.collect_timeout, settings.progress_window)
        return self._current_plan.deadline - UPLOAD_MARGIN * upload_seconds - reserve_seconds

    async def _probe(
        self, base_round: int, tree: SiteTree, expected: list[int], threshold: _Threshold, arrived: Signal
    ) -> None:
        """Remove from expected the peers that will not contribute. One that will is reason enough to wait."""
        context = self._context

        async def detect_failure(peer_id: int) -> NoReturn:
            await self._detector.wait_for_relay_failure(peer_id, self._transfers.estimate_wan_seconds)
            raise TimeoutError(f"peer {peer_id} does not answer its pings")

        async def ask_peer(peer_id: int, owner: int) -> Contribution:
            start_time = get_time()
            try:
                answer, _ = await run_until_first(
                    context.messenger.call(peer_id, IsContributing(base_round, owner), Contribution),
                    detect_failure(peer_id),
                )
                return answer
            except OSError as error:
                self._routes.suspect(peer_id, error, start_time)
                return Contribution.NONE

        async def check_sender(owner: int, min_answer: Contribution) -> bool:
            answer = await ask_peer(owner, owner)
            for relay in tree.list_relays(owner):
                if answer < min_answer and relay not in self._routes.get_skipped():
                    answer = await ask_peer(relay, owner)
            if answer >= min_answer:
                return True
            if owner in expected:
                expected.remove(owner)
                arrived.notify()
            return False

        await threshold.wait_above(Contribution.TRAINING, FIRST_PROBE_HEARTBEATS * context.heartbeat_interval)
        width = 2
        while expected:
            skipped, min_answer = self._routes.get_skipped(), threshold.value
            expected[:] = [peer_id for peer_id in expected if peer_id not in skipped]
            if any(
                await run_concurrently([check_sender(peer_id, min_answer) for peer_id in expected[:width]])
            ):
                await threshold.wait_above(min_answer, PROBE_HEARTBEATS * context.heartbeat_interval)
            else:
                width = min(2 * width, MAX_PROBE_WIDTH)

    async def _serve_probe(self, sender: int, request: IsContributing, payload: Buffer) -> Reply:
        if request.owner == self._context.peer_id:
            return self.get_contribution(request.base_round), b""
        is_relaying = self._is_relaying((request.owner, request.base_round), sender)
        return Contribution.AT_RELAY if is_relaying else Contribution.NONE, b""

    def _is_relaying(self, key: UpdateKey, receiver: int) -> bool:
        """Return whether this peer holds the update of key, and will send it towards receiver."""
        upstream = self._routes.get_tree(key[1]).list_upstream(self._routes.get_skipped())
        return receiver in upstream and not self._transfers.upload_count and self.can_forward(key)
