"""Decides when a relay stops waiting for the updates of its site."""

import asyncio
import math
from collections.abc import Callable

from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.transfer import Transfers
from hubfleet.context import PeerContext
from hubfleet.ledger.record import RoundNumber, UpdateKey
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently, run_until_first
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

FIRST_PROBE_HEARTBEATS = 0.25
MAX_PROBE_WIDTH = 16
UPLOAD_MARGIN = 1.3
LEVEL_SHARE = 0.8  # Each level of the tree leaves the rest of its parent's time for the LAN transfer.


class IsContributing(Message, frozen=True):
    """Answered with whether an update for base_round is still to be expected from this peer."""

    base_round: RoundNumber


class BatchBarrier:
    def __init__(
        self, context: PeerContext, current_plan: CurrentPlan, routes: Routes, transfers: Transfers
    ) -> None:
        self.is_contributing: Callable[[int], bool] = lambda base_round: False
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._transfers = transfers
        context.messenger.serve(IsContributing, self._serve_probe)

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
            level = 0 if is_root else len(tree.list_ancestors())
            await run_until_first(
                wait_for_arrivals(), self._wait_for_deadline(level), self._probe(base_round, expected)
            )

    async def _wait_for_deadline(self, level: int) -> None:
        current_plan, collect_timeout = self._current_plan, self._context.settings.collect_timeout
        close_time = math.inf
        while (now := get_time()) < close_time:
            if current_plan.plan:
                upload_seconds = self._transfers.estimate_wan_seconds() * self._context.member.batch_bits / 32
                spare_seconds = (
                    current_plan.deadline
                    - now
                    - UPLOAD_MARGIN * upload_seconds
                    - min(collect_timeout / 10, 10.0)
                )
                if spare_seconds <= 0:
                    # This round is out of reach, so fill the batch a little.
                    spare_seconds = upload_seconds / 4
                elif upload_seconds < collect_timeout / 10:
                    spare_seconds /= 2  # A further batch is cheap on this link.
                close_time = min(close_time, now + spare_seconds * LEVEL_SHARE**level)
            await current_plan.changed.wait(close_time - now)

    async def _probe(self, base_round: int, expected: list[int]) -> None:
        """Remove from expected the peers that will not contribute. One that will is reason enough to wait."""
        context = self._context

        async def ask_peer(peer_id: int) -> bool:
            start_time = get_time()
            try:
                if (await context.messenger.call(peer_id, IsContributing(base_round), bool))[0]:
                    return True
            except OSError as error:
                self._routes.suspect(peer_id, error, start_time)
            if peer_id in expected:
                expected.remove(peer_id)
            return False

        await asyncio.sleep(FIRST_PROBE_HEARTBEATS * context.heartbeat_interval)
        width = 2
        while expected:
            skipped = self._routes.get_skipped()
            expected[:] = [peer_id for peer_id in expected if peer_id not in skipped]
            if any(await run_concurrently([ask_peer(peer_id) for peer_id in expected[:width]])):
                await asyncio.sleep(context.heartbeat_interval / 2)
            else:
                width = min(2 * width, MAX_PROBE_WIDTH)

    async def _serve_probe(self, sender: int, request: IsContributing, payload: Buffer) -> Reply:
        return self.is_contributing(request.base_round), b""
