"""Which parts of the data directory cannot be written or read back. It never affects the protocol."""

from hubfleet.runtime.tasks import get_time

MAX_AGE_SECONDS = 1200.0
"""Two of the longest rounds. A write that is still needed has been repeated by then."""


class WriteFailures:
    """A failure lasts until a write to the same path succeeds, since a write elsewhere says nothing about it."""

    def __init__(self) -> None:
        self._failures: dict[str, tuple[float, str]] = {}

    def record_failure(self, path: str, cause: object) -> None:
        self._failures[path] = (get_time(), f"{path}: {cause}")

    def record_success(self, path: str) -> None:
        self._failures.pop(path, None)

    def get_error(self) -> str | None:
        errors = [error for time, error in self._failures.values() if get_time() - time < MAX_AGE_SECONDS]
        return ", ".join(errors) or None
