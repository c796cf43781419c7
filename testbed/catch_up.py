"""Measures how the peers of one fault catch up, and who serves them."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from hubfleet.errors import UnavailableError
from testbed.history import CatchUp
from testbed.run_state import RunState
from testbed.targets import STATUS_TIMEOUT_SECONDS, RoleFinder


class CatchUpMeter:
    """Create it while the fault is in force, since reading every peer's counter takes time."""

    def __init__(self, state: RunState, roles: RoleFinder, peers: list[str]) -> None:
        self._state, self._roles = state, roles
        self._peers_by_site: dict[str, list[str]] = {}
        for name in peers:
            self._peers_by_site.setdefault(state.fleet.site_by_peer[name], []).append(name)
        self._served_before = self._read_served_bytes()

    def start(self) -> None:
        """Call it just before the fault is undone."""
        self._bytes_before = {s: self._state.fleet.network.read_byte_count(s) for s in self._peers_by_site}
        self._start_time, self._result = time.monotonic(), CatchUp(self._state.latest_round)

    def wait_for_result(self, timeout: float) -> CatchUp:
        state, result = self._state, self._result
        pending, hubs = dict(self._peers_by_site), set()
        end_time = self._start_time
        while pending and time.monotonic() < self._start_time + timeout and not state.load_stopped.wait(0.02):
            if plan := self._roles.fetch_plan():
                hubs.update(plan.hubs)
            for site, names in list(pending.items()):
                if all(state.get_round(name) >= result.target_round for name in names):
                    del pending[site]
                    end_time = max(end_time, self._finish_site(site, names))
        if not pending:
            result.seconds = end_time - self._start_time
        for name, count in self._read_served_bytes().items():
            served_bytes = max(0, count - self._served_before.get(name, 0))
            result.served_bytes += served_bytes
            result.hub_served_bytes += served_bytes if name in hubs else 0
        return result

    def _finish_site(self, site: str, names: list[str]) -> float:
        """Record the bytes of site, and return when its last peer reached the target round."""
        result, samples = self._result, self._state.history.samples
        before, after = self._bytes_before[site], self._state.fleet.network.read_byte_count(site)
        if before and after:
            result.site_down_bytes[site] = after.down - before.down
        reached = [[s for s in samples[name] if (s.round or 0) >= result.target_round] for name in names]
        result.site_model_counts[site] = len({sample.round for samples in reached for sample in samples})
        return max(samples[0].time for samples in reached)

    def _read_served_bytes(self) -> dict[str, int]:
        counts: dict[str, int] = {}

        def read_counter(name: str) -> None:
            with suppress(UnavailableError):
                client = self._state.fleet.create_client(name, 5 * STATUS_TIMEOUT_SECONDS)
                counts[name] = client.get_catch_up_served_bytes()

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(read_counter, self._state.list_responsive()))
        return counts
