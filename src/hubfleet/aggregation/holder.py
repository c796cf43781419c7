"""Keeps a whole vector on one other peer, for as long as that peer moves it towards the hubs."""

import asyncio
import logging
from collections.abc import Callable

from hubfleet.aggregation.inbox import Purpose, Vector
from hubfleet.aggregation.progress import StallMonitor
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.transfer import Transfers
from hubfleet.context import PeerContext
from hubfleet.ledger.record import UpdateKey
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.tasks import get_time

logger = logging.getLogger(__name__)


async def keep_on_holder(
    context: PeerContext,
    current_plan: CurrentPlan,
    routes: Routes,
    transfers: Transfers,
    vector: Vector,
    holder: int,
    purpose: Purpose,
    on_delivered: Callable[[], None],
) -> list[UpdateKey]:
    """Repeat the offer every heartbeat. Return the keys that holder declines, or none if it fails or stalls."""
    base_round, progress, monitor = vector.manifest.base_round, transfers.progress, None
    while True:
        start_time = get_time()
        try:
            if conflicts := await transfers.push_vector(vector, holder, purpose):
                return conflicts
            if monitor:
                monitor.check_rounds(holder, get_time() - start_time)
            monitor = monitor or StallMonitor(context, current_plan, base_round)
            if (
                monitor.check_progress(progress.holder_counts[base_round][holder])
                and purpose == Purpose.BATCH
            ):
                progress.note_progress(base_round)
        except OSError as error:
            logger.debug("peer %d does not hold update %s: %s", holder, vector.manifest.updates[0].id, error)
            routes.suspect(holder, error, start_time)
            return []
        on_delivered()
        await asyncio.sleep(context.heartbeat_interval)
