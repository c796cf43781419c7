"""When a transfer that the whole round waits for is too slow to continue.

A site that falls back to a slow backup link still answers the liveness check. See journal/slow-links.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from hubfleet.context import PeerContext
from hubfleet.ledger.roster import Settings
from hubfleet.overlay.plan import Plan
from hubfleet.runtime.tasks import get_time

MIN_MEASUREMENT_SECONDS = 10.0
MAX_REMAINING_SECONDS = 60.0
MAX_SLOWDOWN_FACTOR = 4
MAX_CARRIED_ROUND_COUNT = 2
CONGESTED_LAN_SECONDS = 0.5
DEGRADED_BYTES_PER_SECOND = 1.25e6
"""Every uplink may fall to this rate during a round, which no stated or earlier rate predicts."""


def get_measurement_seconds(settings: Settings) -> float:
    """Return how long a transfer runs before it is judged. By then, a dead peer has left the liveness check."""
    return max(MIN_MEASUREMENT_SECONDS, 2 * settings.failure_timeout)


def is_overdue(
    settings: Settings,
    finished_bytes: float,
    elapsed_seconds: float,
    usual_seconds: float,
    spare_seconds: float,
) -> bool:
    """Return whether a transfer takes so much longer than usual that starting again is cheaper.

    is_lagging allows minutes, since it knows only stated rates. usual_seconds includes a measured time.
    """
    timeout = max(get_measurement_seconds(settings), MAX_SLOWDOWN_FACTOR * usual_seconds)
    if 2 * finished_bytes >= DEGRADED_BYTES_PER_SECOND * elapsed_seconds:
        # The round has time for this rate, and none for a restart if all links have fallen to it.
        timeout = max(timeout, settings.round_period / 2)
    return timeout <= min(elapsed_seconds, spare_seconds)


def is_lagging(
    settings: Settings,
    finished_share: float,
    elapsed_seconds: float,
    expected_seconds: float,
    spare_seconds: float = 0.0,
) -> bool:
    """Return whether the rest will take long, and much longer than the whole transfer should.

    spare_seconds is what promise P5 leaves of the round. A restart costs an upload, so half may be used.
    """
    max_seconds = max(MAX_REMAINING_SECONDS, MAX_SLOWDOWN_FACTOR * expected_seconds, spare_seconds / 2)
    return (
        elapsed_seconds >= get_measurement_seconds(settings)
        and elapsed_seconds * (1 - finished_share) > max_seconds * finished_share
    )


class CarrierWatch:
    """A holder may confirm a vector every heartbeat, and yet be too slow to send its slices."""

    def __init__(self, context: PeerContext, holder: int, plan: Plan | None) -> None:
        """holder has just received the whole vector, under plan."""
        self._context = context
        self._holder = holder
        self._was_hub = plan is not None and holder in plan.hubs
        self._start_round = context.ledger.round
        self._deadline = get_time() + get_measurement_seconds(context.settings)

    def check_progress(self, offer_seconds: float) -> None:
        """Raise TimeoutError if the vector should have been settled by now. A replaced hub gets only one round.

        offer_seconds is how long the latest confirmation took.
        """
        ledger = self._context.ledger
        round_count = ledger.round - self._start_round
        was_replaced = self._was_hub and self._holder not in ledger.record.body.hubs
        is_late = (
            round_count >= (1 if was_replaced else MAX_CARRIED_ROUND_COUNT) and get_time() > self._deadline
        )
        # Another relay shares the site's uplink, so it helps only if this one's own port is congested.
        can_bypass = not self._context.is_in_site(self._holder) or offer_seconds > CONGESTED_LAN_SECONDS
        # A round without any update says nothing about this carrier.
        if is_late and ledger.record.body.batches and can_bypass:
            raise TimeoutError(f"the vector is still unsettled in round {ledger.round}")


@dataclass(eq=False)
class SliceProgress:
    hub: int
    blocks: range
    size: int
    start_time: float = field(default_factory=get_time)
    end_time: float | None = None
    sent_block_count: int = 0
    """Without the blocks that hub already had."""

    def count_piece(self, block_count: int) -> None:
        self.sent_block_count += block_count


def find_lagging_hubs(context: PeerContext, slices: Sequence[SliceProgress]) -> list[int]:
    """Compare the slices of one batch. A hub cannot measure its own downlink, since its senders may be slow."""

    def list_lagging(seconds_per_byte: float) -> list[int]:
        roster, hubs = context.roster, []
        for item in slices:
            # Every site may be sending to the hub at once.
            hub_rate = roster.all_by_id[item.hub].downlink_bytes_per_second / len(roster.by_site)
            share, seconds = item.sent_block_count / len(item.blocks), get_time() - item.start_time
            expected_seconds = item.size * max(seconds_per_byte, 1 / hub_rate)
            if item.end_time is None and is_lagging(roster.settings, share, seconds, expected_seconds):
                hubs.append(item.hub)
        return hubs

    for item in slices:
        if item.end_time and item.sent_block_count >= len(item.blocks) and not context.is_in_site(item.hub):
            return list_lagging((item.end_time - item.start_time) / item.size)
    # If the slices for all other sites lag, the cause is this site's uplink.
    local_hubs = [item.hub for item in slices if context.is_in_site(item.hub)]
    lagging_count = len(list_lagging(len(slices) / context.member.uplink_bytes_per_second))
    return local_hubs if lagging_count >= max(2, len(slices) - len(local_hubs)) else []
