"""The state that the threads of one run share."""

import sys
import threading
import time
import traceback
from collections.abc import Callable

import msgspec

from testbed.fleet import Fleet
from testbed.history import Condition, History


class RunState:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.start_time = time.monotonic()
        self.history = History(
            fleet.site_by_peer,
            fleet.settings.max_staleness,
            fleet.outbound_only_sites,
            conditions=[Condition(self.start_time)],
            samples={name: [] for name in fleet.names},
            byte_counts={site: {} for site in fleet.site_by_peer.values()},
        )
        self.latest_round = -1
        """The highest round that any peer has reported."""
        self.load_stopped = threading.Event()
        self.recording_stopped = threading.Event()
        self.fault_lock = threading.RLock()
        """Held while the fleet and the recorded condition may disagree."""

    @property
    def condition(self) -> Condition:
        return self.history.conditions[-1]

    def record_condition(self, **changes: frozenset[object]) -> None:
        with self.fault_lock:
            condition = msgspec.structs.replace(self.condition, time=time.monotonic(), **changes)
            self.history.conditions.append(condition)

    def get_round(self, name: str) -> int:
        """Return the round in the last status of a peer, or -1."""
        samples = self.history.samples[name]
        return -1 if not samples or samples[-1].round is None else samples[-1].round

    def list_responsive(self) -> list[str]:
        """Return the peers that are neither stopped nor paused."""
        excluded = self.condition.stopped | self.condition.paused
        return [name for name in self.fleet.names if name not in excluded]

    def record_peak_rss(self, *names: str) -> None:
        peaks = self.history.peak_rss_bytes
        for name, usage in self.fleet.read_usages(*names).items():
            peaks[name] = max(usage.peak_rss_bytes, peaks.get(name, 0))

    def wait_during_load(self, predicate: Callable[[], object], interval: float = 0.01) -> bool:
        """Return True once predicate holds, or False once the load has stopped."""
        while not self.load_stopped.is_set():
            if predicate():
                return True
            self.load_stopped.wait(interval)
        return False

    def start_thread(self, function: Callable[..., None], *arguments: object) -> threading.Thread:
        """An exception in function fails the run."""

        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:
                if not self.recording_stopped.is_set():
                    self.history.errors.append(traceback.format_exc())
                    self.load_stopped.set()

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def log(self, message: str) -> None:
        sys.stderr.write(f"[{time.monotonic() - self.start_time:8.2f} s] {message}\n")
