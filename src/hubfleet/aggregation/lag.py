"""When a transfer that the whole round waits for is too slow to continue. No I/O.

A site that falls back to a slow backup link still answers the roll call. See journal/slow-links.md.
"""

from hubfleet.ledger.roster import Settings

MIN_MEASUREMENT_SECONDS = 10.0
MAX_REMAINING_SECONDS = 60.0
MAX_SLOWDOWN_FACTOR = 4


def get_measurement_seconds(settings: Settings) -> float:
    """Return how long a transfer runs before it is judged. By then, a dead peer has left the roll call."""
    return max(MIN_MEASUREMENT_SECONDS, 2 * settings.failure_timeout)


def is_lagging(
    settings: Settings, finished_share: float, elapsed_seconds: float, stated_seconds: float
) -> bool:
    """Return whether the rest will take long, and much longer than stated_seconds, the time at the roster's rates."""
    max_seconds = max(MAX_REMAINING_SECONDS, MAX_SLOWDOWN_FACTOR * stated_seconds)
    return (
        elapsed_seconds >= get_measurement_seconds(settings)
        and elapsed_seconds * (1 - finished_share) > max_seconds * finished_share
    )
