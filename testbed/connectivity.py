"""Derives from the recorded faults which peers were connected to a quorum, and which no quorum could reach."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import reduce
from operator import or_

from promise_check.settings import compute_quorum_size
from testbed.history import Condition, History


def find_intact_peers(history: History, condition: Condition) -> set[str]:
    """Return the running peers that are connected, also indirectly, to a quorum of undamaged stores."""
    for component in _find_components(history, condition, condition.stopped | condition.paused, is_cut=any):
        if len(component - condition.damaged) >= compute_quorum_size(len(history.site_by_peer)):
            return component
    return set()


def iterate_cuts(history: History) -> Iterator[tuple[float, float, list[str]]]:
    """Yield the start, the end and the peers of each maximal interval in which no quorum could reach a peer.

    A message may be stored and forwarded, the sockets of a paused peer still receive, and one direction suffices.
    """
    peers, conditions = list(history.site_by_peer), history.conditions
    times = [*(condition.time for condition in conditions), history.end_time]
    components = [_find_components(history, item, item.stopped, is_cut=all) for item in conditions]
    quorum_size = compute_quorum_size(len(peers))
    end_indexes = dict.fromkeys(peers, 0)  # Of the first condition after each peer's latest cut.
    for start_index in range(len(conditions)):
        sender_masks = {peer: 1 << index for index, peer in enumerate(peers)}
        unreached_peers = [peer for peer in peers if end_indexes[peer] < len(conditions)]
        new_end_indexes = {}
        for index in range(start_index, len(conditions)):
            for component in components[index]:
                sender_masks.update(dict.fromkeys(component, reduce(or_, map(sender_masks.get, component))))
            unreached_peers = [
                peer for peer in unreached_peers if sender_masks[peer].bit_count() < quorum_size
            ]
            if not unreached_peers:
                break
            new_end_indexes.update(
                (peer, index + 1) for peer in unreached_peers if index >= end_indexes[peer]
            )
        end_indexes.update(new_end_indexes)
        peers_by_end_index = defaultdict(list)
        for peer, end_index in new_end_indexes.items():
            peers_by_end_index[end_index].append(peer)
        for end_index, cut_peers in peers_by_end_index.items():
            yield times[start_index], times[end_index], cut_peers


def _find_components(
    history: History,
    condition: Condition,
    excluded: Collection[str],
    is_cut: Callable[[Iterable[bool]], bool],
) -> list[set[str]]:
    """Group the peers that are not excluded. is_cut gets whether each direction of a pair is blocked."""
    unvisited: dict[str, set[str]] = {}
    for peer, site in history.site_by_peer.items():
        if peer not in excluded:
            unvisited.setdefault(site, set()).add(peer)
    components = []
    while unvisited:
        first_site, component = unvisited.popitem()
        frontier = [first_site]
        while frontier:
            site = frontier.pop()
            for other in list(unvisited):
                is_blocked = is_cut(pair in condition.blocked for pair in ((site, other), (other, site)))
                if not (is_blocked or {site, other} <= history.outbound_only_sites):
                    component |= unvisited.pop(other)
                    frontier.append(other)
        components.append(component)
    return components
