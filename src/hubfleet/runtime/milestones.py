"""Debug log records that time the data path of a round. `python -m testbed machines phases` evaluates them."""

import enum
import logging

logger = logging.getLogger(__name__)


class Milestone(enum.StrEnum):
    BATCH_STARTED = enum.auto()
    BATCH_ENCODED = enum.auto()
    BATCH_UPLOADED = enum.auto()
    REDUCE_STARTED = enum.auto()
    REDUCED = enum.auto()
    DOWNLOADED = enum.auto()
    REBUILT = enum.auto()
    STORED = enum.auto()
    VOTED = enum.auto()


def log_milestone(milestone: Milestone, round_number: int, size: int = 0) -> None:
    """size is that of the encoded batch or delta, in bytes."""
    fields = {"milestone": milestone, "round": round_number, "size": size}
    logger.debug("round %d: %s", round_number, milestone, extra=fields)
