"""Which peers keep a saved round (rule S9). No I/O."""

import bisect
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from itertools import chain, islice, product

from hubfleet.ledger.ranking import mix_seed
from hubfleet.ledger.roster import Roster

ARCHIVE_COPY_COUNT = 5
MIN_COPY_COUNT = 3  # Promise P2.
MAX_LOAD_FACTOR = 3
"""No peer holds more than this multiple of the mean number of rounds."""
MAX_ENTRY_COUNT = 12
"""Ring entries that one peer serves. The mean is ARCHIVE_COPY_COUNT, so this is 2.4 times the mean: rounds are
hashed to entries, and the variance of that hash needs the margin to MAX_LOAD_FACTOR."""
MAX_CANDIDATE_COUNT = 64
"""Substitutes for unavailable replicas come from this many peers after the round's ring entry."""
_RING_SEED = mix_seed(0, 0)


def list_buckets(key: int, bucket_count: int) -> list[int]:
    """Jump consistent hashing. Return the bucket of key last, after those that it had with fewer buckets."""
    buckets, bucket = [], 0
    while bucket < bucket_count:
        buckets.append(bucket)
        key = mix_seed(key, 1)
        bucket = ((bucket + 1) << 64) // (key + 1)
    return buckets


def assign_replicas(sites: Sequence[str]) -> list[list[int]]:
    """Return the ring indices of the replicas for each entry of a ring whose peers are in sites.

    An entry takes the nearest peers of further sites, and then the nearest others, but no peer that already
    serves MAX_ENTRY_COUNT entries. Every entry gets its k-th site before any entry gets site k + 1, and a peer
    serves the nearest entries, so that a roster change has only local effects.
    """
    size = len(sites)
    max_entry_count = size if size <= MAX_LOAD_FACTOR * ARCHIVE_COPY_COUNT else MAX_ENTRY_COUNT
    table, entry_counts = [[entry] for entry in range(size)], [1] * size
    open_counts = Counter(sites)  # Peers below max_entry_count, for each site that has any.
    ((largest_site, largest_count),) = open_counts.most_common(1)
    # The entries of the largest site may need all that the other peers can serve, so those do not serve each other.
    is_tight = largest_count > (MAX_ENTRY_COUNT - 2) * (size - largest_count)
    reserved_sites = set(sites) - {largest_site} if is_tight else set()
    for needs_new_site, _ in product((True, False), range(1, ARCHIVE_COPY_COUNT)):
        waiting = {
            entry: {sites[index] for index in replicas} if needs_new_site else set()
            for entry, replicas in enumerate(table)
            if len(replicas) < min(ARCHIVE_COPY_COUNT, size)
        }  # The sites that each entry cannot use.
        for entry, excluded_sites in waiting.items():
            if len(table[entry]) == 1 and sites[entry] in reserved_sites:
                excluded_sites.update(reserved_sites)
        for distance in range(1, size):
            for entry, excluded_sites in list(waiting.items()):
                index = (entry + distance) % size
                is_eligible = sites[index] not in excluded_sites and index not in table[entry]
                if is_eligible and entry_counts[index] < max_entry_count:
                    table[entry].append(index)
                    entry_counts[index] += 1
                    if entry_counts[index] == max_entry_count:
                        open_counts -= Counter([sites[index]])
                    del waiting[entry]
                elif open_counts.keys() <= excluded_sites:
                    del waiting[entry]
    return table


class ReplicaPlacement:
    """A ring of the enrolled peers, which each round enters at a uniformly hashed peer.

    A peer therefore shares all of its rounds with a few ring neighbours, which are cheap to monitor. A position
    on the ring depends only on the peer's id, so a roster change moves only the copies around the peers that it
    adds or removes.
    """

    def __init__(self, roster: Roster, get_sharing_round: Callable[[int], int] = int) -> None:
        """get_sharing_round is that of the current ledger. By default, no two rounds share their replicas."""
        self.get_sharing_round = get_sharing_round
        self.set_roster(roster)

    def set_roster(self, roster: Roster) -> None:
        self.copy_count = min(ARCHIVE_COPY_COUNT, len(roster.members))
        self._roster = roster
        self._first_ring = sorted(range(roster.list_versions()[0].id_count), key=_get_position)
        self._ring = ring = sorted(roster.by_id, key=_get_position)
        self._positions = list(map(_get_position, ring))
        table = assign_replicas([roster.by_id[peer_id].site for peer_id in ring])
        self._replicas = {ring[row[0]]: [ring[index] for index in row] for row in table}
        self._entry_counts = Counter(chain.from_iterable(self._replicas.values()))

    def get_share(self, peer_id: int) -> float:
        """Return the expected fraction of all rounds that peer_id holds."""
        return self._entry_counts[peer_id] / len(self._ring)

    def iterate_peers(self, round_number: int) -> Iterator[int]:
        """Yield every peer in ring order, from the entry of round_number."""
        return self._iterate_from(self._get_entry_id(round_number))

    def select_replicas(self, round_number: int, is_available: Callable[[int], bool]) -> list[int]:
        """Return the available replicas of round_number, and then a substitute for each of the others."""
        entry_id = self._get_entry_id(round_number)
        replicas = list(filter(is_available, self._replicas[entry_id]))
        if len(replicas) == self.copy_count:
            return replicas
        nearby = list(filter(is_available, islice(self._iterate_from(entry_id), MAX_CANDIDATE_COUNT)))
        unloaded = [peer_id for peer_id in nearby if not self._is_fully_loaded(peer_id)]
        in_new_sites = self._iterate_site_firsts(chain(replicas, unloaded))
        return list(dict.fromkeys(chain(replicas, in_new_sites, unloaded, nearby)))[: self.copy_count]

    def iterate_former_replicas(self, round_number: int) -> Iterator[int]:
        """Yield the likely replicas under earlier rosters and under store versions 1 and 2, which had no load limit.

        Up to store version 9, only the rounds of a pause shared their replicas.
        """
        keys = dict.fromkeys(
            (self.get_sharing_round(round_number), self._roster.get_sharing_round(round_number))
        )
        for entry_ids in chain.from_iterable(map(self._iterate_entry_ids, keys)):
            for entry_id in reversed(entry_ids):
                yield from islice(self._iterate_site_firsts(self._iterate_from(entry_id)), self.copy_count)
                yield from islice(self._iterate_from(entry_id), self.copy_count)

    def _is_fully_loaded(self, peer_id: int) -> bool:
        is_limited = len(self._ring) > MAX_LOAD_FACTOR * ARCHIVE_COPY_COUNT
        return is_limited and self._entry_counts[peer_id] >= MAX_ENTRY_COUNT

    def _get_entry_id(self, round_number: int) -> int:
        *_, entry_ids = self._iterate_entry_ids(self.get_sharing_round(round_number))
        return entry_ids[-1]

    def _iterate_entry_ids(self, key: int) -> Iterator[list[int]]:
        """Hash a sharing round to an id, again while that id is removed. Each list ends with the id of its hash."""
        first_ring = self._first_ring
        while True:
            # The ids of the first roster are hashed as in store version 1, so that its copies stay where they are.
            entry_ids = [first_ring[mix_seed(0, key) % len(first_ring)]]
            entry_ids += [
                item for item in list_buckets(key, self._roster.id_count) if item >= len(first_ring)
            ]
            yield entry_ids
            if entry_ids[-1] in self._roster.by_id:
                return
            key = mix_seed(key, 2)

    def _iterate_from(self, peer_id: int) -> Iterator[int]:
        return (self._ring[index] for index in _iterate_ring(self._find_index(peer_id), len(self._ring)))

    def _find_index(self, peer_id: int) -> int:
        """For a removed peer_id, return the ring index of its successor."""
        return bisect.bisect_left(self._positions, _get_position(peer_id)) % len(self._ring)

    def _iterate_site_firsts(self, peer_ids: Iterator[int]) -> Iterator[int]:
        sites: set[str] = set()
        for peer_id in peer_ids:
            if (site := self._roster.by_id[peer_id].site) not in sites:
                sites.add(site)
                yield peer_id


def _iterate_ring(start: int, size: int) -> Iterator[int]:
    return chain(range(start, size), range(start))


def _get_position(peer_id: int) -> int:
    return mix_seed(_RING_SEED, peer_id)
