"""Applies and undoes faults, and records the conditions that result. Faults may overlap."""

import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from hubfleet.errors import UnavailableError
from testbed.network.provider import SitePair
from testbed.run_state import RunState
from testbed.scenario import Fault

DAMAGING_ACTIONS = ("wipe", "restore", "bit_flip")
_STOP_DELIVERY_SECONDS = 0.05


class Actions:
    """Two overlapping faults must not pause or stop the same peer."""

    def __init__(self, state: RunState) -> None:
        self._state = state
        self._blocked: Counter[SitePair] = Counter()

    @contextmanager
    def pause_peers(self, names: list[str]) -> Iterator[None]:
        state = self._state
        with state.fault_lock:
            state.fleet.pause(*names)
            state.record_condition(paused=state.condition.paused.union(names))
        yield
        with state.fault_lock:
            state.record_condition(paused=state.condition.paused.difference(names))
            state.fleet.resume(*names)

    @contextmanager
    def kill_peers(self, names: list[str]) -> Iterator[None]:
        state = self._state
        with state.fault_lock:
            state.record_peak_rss(*names)
            state.fleet.kill(*names)
            state.record_condition(stopped=state.condition.stopped.union(names))
        yield
        with state.fault_lock:
            state.record_condition(stopped=state.condition.stopped.difference(names))
            state.fleet.start(*names)

    @contextmanager
    def block_pairs(self, pairs: set[SitePair]) -> Iterator[None]:
        state = self._state
        with state.fault_lock:
            self._blocked += Counter(pairs)
            state.fleet.network.block_pairs(self._blocked)
            state.record_condition(blocked=frozenset(self._blocked))
        yield
        with state.fault_lock:
            self._blocked -= Counter(pairs)
            state.record_condition(blocked=frozenset(self._blocked))
            state.fleet.network.block_pairs(self._blocked)

    @contextmanager
    def throttle_sites(self, sites: set[str], factor: float) -> Iterator[None]:
        """Like starve_peers, this records no condition, so every promise still applies."""
        for site in sites:
            self._state.fleet.network.scale_link(site, factor)
        yield
        for site in sites:
            self._state.fleet.network.scale_link(site, 1.0)

    @contextmanager
    def starve_peers(self, names: list[str], running_share: float, period: float) -> Iterator[None]:
        """Let each of names run for running_share of every period seconds."""
        stopped = threading.Event()

        def stall_repeatedly(name: str) -> None:
            while not stopped.wait(running_share * period):
                self._state.fleet.stall(name, (1 - running_share) * period)

        threads = [self._state.start_thread(stall_repeatedly, name) for name in names]
        try:
            yield
        finally:
            stopped.set()
            for thread in threads:
                thread.join()

    def back_up_stores(self, names: list[str]) -> None:
        with self.pause_peers(names):
            time.sleep(_STOP_DELIVERY_SECONDS)
            for name in names:
                self._state.fleet.stores[name].back_up()

    @contextmanager
    def damage_stores(self, fault: Fault, names: list[str], rng: random.Random) -> Iterator[None]:
        """The peers are stopped inside the context, and count as damaged until they vote again."""
        state = self._state
        with self.kill_peers(names):
            with state.fault_lock:
                state.record_condition(damaged=state.condition.damaged.union(names))
            for name in names:
                self._damage_store(fault, name, rng)
            yield
        for name in names:
            state.start_thread(self._wait_for_repair, name)

    def _damage_store(self, fault: Fault, name: str, rng: random.Random) -> None:
        store = self._state.fleet.stores[name]
        update_ids, flipped_names = set(store.list_update_ids()), set()
        if fault.action == "wipe":
            store.wipe()
        elif fault.action == "restore":
            store.restore()
        else:
            flipped_names = {path.name for path in store.flip_bit(fault.file_pattern, rng)}
        with self._state.fault_lock:
            for update_id in update_ids - (set(store.list_update_ids()) - flipped_names):
                self._state.history.destroyed_copies.setdefault(update_id, []).append(
                    (name, time.monotonic())
                )

    def _wait_for_repair(self, name: str) -> None:
        state = self._state
        while not state.recording_stopped.wait(0.2):
            with suppress(UnavailableError):
                status = state.fleet.clients[name].get_status()
                if status.is_voter and status.state == "active":
                    with state.fault_lock:
                        state.record_condition(damaged=state.condition.damaged - {name})
                    return
