"""Structured logs: one JSON object per line on stderr."""

import atexit
import json
import logging
import sys
from datetime import UTC, datetime

from hubfleet.runtime.shared_stderr import shared_stderr

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Writes the keys of a log call's `extra` as fields."""

    def __init__(self, peer_name: str) -> None:
        super().__init__()
        self._peer_name = peer_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "peer": self._peer_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        fields |= {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def configure_logging(peer_name: str, level: str) -> None:
    """Log hubfleet's messages from level, and those of libraries from WARNING. No write to sys.stderr blocks."""
    sys.stderr = shared_stderr
    atexit.register(shared_stderr.drain)
    handler = logging.StreamHandler(shared_stderr)
    handler.setFormatter(JsonFormatter(peer_name))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("hubfleet").setLevel(level)
    logging.captureWarnings(True)
