"""How long a round waits for its last few peers. The trainers, the relays and the coordinator share these limits.

See journal/timed-training.md.
"""

from hubfleet.ledger.roster import Settings

STRAGGLER_SHARE = 0.05
"""Of the live peers. A round may close without this many, so a fleet of under 20 waits for all."""
TOLERANCE_SHARE = 0.04
"""Of the round period."""


def count_stragglers(peer_count: int) -> int:
    """Return how many of peer_count peers a round need not wait for."""
    return int(STRAGGLER_SHARE * peer_count)


def get_tolerance_seconds(settings: Settings) -> float:
    """Return how long after its opening every round still waits for an update that a trainer has timed to it."""
    return min(TOLERANCE_SHARE * settings.round_period, settings.collect_timeout / 2)
