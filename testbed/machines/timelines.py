"""Indexes the milestones and the samples of a run, and splits the time between two milestones of a peer."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from testbed.machines.merge import MachineRecord, iterate_events
from testbed.machines.record import CoreSeconds, MachineSampled, Reached, SpeedMeasured
from testbed.network.provider import Site

BYTES_PER_MEGABIT = 125_000


class TimeSplit(NamedTuple):
    """Seconds that add up to an interval. Threads overlap, so each field takes only what those before it leave."""

    computing: float
    run_queue: float
    disk: float
    link: float
    """What the site's link needs for the bytes that crossed it, in the busier direction."""
    waiting: float


class Timelines:
    def __init__(
        self, records: Sequence[MachineRecord], site_by_peer: dict[str, str], sites: Sequence[Site]
    ) -> None:
        by_name = {site.name: site for site in sites}
        self.site_by_peer = {peer: by_name[site] for peer, site in site_by_peer.items()}
        self.host_by_peer = {peer: record.host for record in records for peer in record.peers}
        self.speeds: dict[str, SpeedMeasured] = {}
        """By host."""
        self._events: dict[tuple[str, int], dict[str, list[Reached]]] = defaultdict(dict)
        self._samples: dict[str, list[MachineSampled]] = {}
        self._link_seconds: dict[str, tuple[np.ndarray, np.ndarray]] = {}
        for event in iterate_events(records, Reached):
            self._events[event.milestone, event.round].setdefault(event.peer, []).append(event)
        for record in records:
            self.speeds[record.host] = next(iterate_events([record], SpeedMeasured))
            samples = self._samples[record.host] = list(iterate_events([record], MachineSampled))
            for name in samples[0].byte_counts:
                self._link_seconds[name] = _accumulate_link_seconds(by_name[name], samples)

    def get_events(self, milestone: str, round_number: int) -> dict[str, list[Reached]]:
        """Return the events of each peer that reached milestone, in order."""
        return self._events[milestone, round_number]

    def list_first_events(self, milestone: str, round_number: int) -> list[Reached]:
        return [events[0] for events in self.get_events(milestone, round_number).values()]

    def split_interval(self, start: Reached, end: Reached) -> TimeSplit:
        """start and end must be of one process."""
        link_seconds = 0.0
        if series := self._link_seconds.get(self.site_by_peer[end.peer].name):
            link_seconds = float(np.diff(np.interp([start.time, end.time], *series))[0])
        remaining_seconds, parts = end.time - start.time, []
        for seconds in (
            end.counters.cpu_seconds - start.counters.cpu_seconds,
            end.counters.run_queue_seconds - start.counters.run_queue_seconds,
            end.counters.sync_seconds - start.counters.sync_seconds,
            link_seconds,
        ):
            parts.append(min(seconds, remaining_seconds))
            remaining_seconds -= parts[-1]
        return TimeSplit(*parts, remaining_seconds)

    def compute_core_shares(self, host: str, start_time: float, end_time: float) -> CoreSeconds:
        """Return the shares of the machine's cores, over the samples that enclose the interval."""
        samples = self._samples[host]
        first = next((item for item in reversed(samples) if item.time <= start_time), samples[0])
        last = next((item for item in samples if item.time >= end_time), samples[-1])
        seconds = np.subtract(last.core_seconds, first.core_seconds)
        return CoreSeconds(*(seconds / (seconds.sum() or 1)).tolist())

    def compute_slowdowns(self, start_time: float, end_time: float) -> dict[str, float]:
        """Return the time that each machine needs for the same work, over that of the median machine."""
        seconds = {}
        for host, speed in self.speeds.items():
            shares = self.compute_core_shares(host, start_time, end_time)
            stolen_factor = 1 + shares.stolen / shares.busy if shares.busy else 1
            seconds[host] = stolen_factor / speed.core_bytes_per_second
        median_seconds = statistics.median(seconds.values())
        return {host: value / median_seconds for host, value in seconds.items()}


def _accumulate_link_seconds(site: Site, samples: Sequence[MachineSampled]) -> tuple[np.ndarray, np.ndarray]:
    """Return the times of samples, and the link's busy seconds until each. A restart resets its counters."""
    increments = [0.0]
    for first, second in itertools.pairwise(sample.byte_counts[site.name] for sample in samples):
        transfers = (second.up - first.up, site.uplink_mbit), (second.down - first.down, site.downlink_mbit)
        increments.append(max([0.0, *(size / rate / BYTES_PER_MEGABIT for size, rate in transfers if rate)]))
    return np.array([sample.time for sample in samples]), np.cumsum(increments)
