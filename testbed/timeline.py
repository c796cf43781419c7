"""Derives from the recorded faults who could talk to whom, and when a majority was connected."""

import bisect
from collections.abc import Callable, Collection, Iterable
from functools import cache, reduce
from operator import or_
from typing import TypeAlias

from hubfleet.audit.checks import compute_quorum_size
from testbed.history import Condition, History

Interval: TypeAlias = tuple[float, float]


class Timeline:
    def __init__(self, history: History) -> None:
        self._history = history
        self._times = [condition.time for condition in history.conditions]
        self.quorum_size = compute_quorum_size(len(history.site_by_peer))
        self._majorities = [self._find_majority(condition) for condition in history.conditions]
        self._count_influences = cache(self._count_influences_between)

    def list_majority_intervals(self, peer: str | None = None) -> list[Interval]:
        """Return when a majority with intact stores was connected, to peer too if it is given."""
        intervals: list[Interval] = []
        ends = [*self._times[1:], self._history.end_time]
        for start, end, majority in zip(self._times, ends, self._majorities, strict=True):
            if majority and (peer is None or peer in majority):
                continues_previous = intervals and intervals[-1][1] == start
                intervals.append((intervals.pop()[0] if continues_previous else start, end))
        return intervals

    def count_influences(self, peer: str, start_time: float, end_time: float) -> int:
        """Return how many peers could get a message to peer in that time, also stored and forwarded."""
        first, last = (max(0, bisect.bisect_right(self._times, time) - 1) for time in (start_time, end_time))
        return self._count_influences(first, last)[peer]

    def _count_influences_between(self, first: int, last: int) -> dict[str, int]:
        # This is an upper bound: the sockets of a paused peer still receive, and one direction suffices.
        masks = {peer: 1 << index for index, peer in enumerate(self._history.site_by_peer)}
        for condition in self._history.conditions[first : last + 1]:
            for component in self._find_components(condition, condition.stopped, is_cut=all):
                masks.update(dict.fromkeys(component, reduce(or_, (masks[peer] for peer in component))))
        return {peer: mask.bit_count() for peer, mask in masks.items()}

    def _find_majority(self, condition: Condition) -> set[str]:
        for component in self._find_components(condition, condition.stopped | condition.paused, is_cut=any):
            if len(component - condition.damaged) >= self.quorum_size:
                return component
        return set()

    def _find_components(
        self, condition: Condition, excluded: Collection[str], is_cut: Callable[[Iterable[bool]], bool]
    ) -> list[set[str]]:
        """Group the peers that are not excluded. is_cut gets whether each direction of a pair is blocked."""
        unvisited: dict[str, set[str]] = {}
        for peer, site in self._history.site_by_peer.items():
            if peer not in excluded:
                unvisited.setdefault(site, set()).add(peer)
        components = []
        while unvisited:
            first_site, component = unvisited.popitem()
            frontier = [first_site]
            while frontier:
                site = frontier.pop()
                for other in list(unvisited):
                    if not is_cut(pair in condition.blocked for pair in ((site, other), (other, site))):
                        component |= unvisited.pop(other)
                        frontier.append(other)
            components.append(component)
        return components
