"""Which parts of the data directory cannot be written or read back. It never affects the protocol."""

from hubfleet.runtime.tasks import get_time

MAX_AGE_SECONDS = 1200.0
"""Two of the longest rounds. A write that is still needed has been repeated by then."""


class WriteFailures:
    """A failure lasts until a write to the same path succeeds, since a write elsewhere says nothing about it."""

    def __init__(self) -> None:
        self._failure_times: dict[str, float] = {}

    def record_failure(self, path: str) -> None:
        self._failure_times[path] = get_time()

    def record_success(self, path: str) -> None:
        self._failure_times.pop(path, None)

    def has_failure(self) -> bool:
        return any(get_time() - time < MAX_AGE_SECONDS for time in self._failure_times.values())
