"""Routes the peers' log lines into the timeline."""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager

from simulator.fleet import Fleet
from simulator.loop import VirtualLoop


class _TimelineHandler(logging.Handler):
    def __init__(self, fleet: Fleet) -> None:
        super().__init__()
        self._fleet = fleet

    def emit(self, record: logging.LogRecord) -> None:
        loop = asyncio._get_running_loop()
        if isinstance(loop, VirtualLoop) and not loop.is_stopped:
            module = record.name.rpartition(".")[2]
            self._fleet.write_line(loop.name, f"{record.levelname} {module}: {self.format(record)}")


@contextmanager
def capture_logs(fleet: Fleet, level: int) -> Iterator[None]:
    logger = logging.getLogger("hubfleet")
    previous_level, previous_propagate = logger.level, logger.propagate
    handler = _TimelineHandler(fleet)
    logger.addHandler(handler)
    logger.setLevel(level)
    logger.propagate = False
    try:
        yield
    finally:
        logger.removeHandler(handler)
        logger.setLevel(previous_level)
        logger.propagate = previous_propagate
