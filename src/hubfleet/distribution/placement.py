"""Which peers keep a saved round (rule S9). No I/O."""

import bisect
from collections.abc import Callable, Iterator
from itertools import chain, islice

from hubfleet.ledger.ranking import mix_seed
from hubfleet.ledger.roster import Roster

ARCHIVE_COPY_COUNT = 5
MAX_CANDIDATE_COUNT = 32
"""How far along the ring a copy moves for lack of disk space."""
_RING_SEED = mix_seed(0, 0)


def compute_bucket(key: int, bucket_count: int) -> int:
    """Jump consistent hashing: uniform, and a new bucket takes its share without moving any other key."""
    bucket = next_bucket = 0
    while next_bucket < bucket_count:
        bucket, key = next_bucket, mix_seed(key, 1)
        next_bucket = ((bucket + 1) << 64) // (key + 1)
    return bucket


class Placement:
    """A ring of the enrolled peers, entered at a different point for each round.

    A peer therefore shares all of its rounds with the same few ring neighbours, and checking on them is cheap.
    A position on the ring depends only on the peer's id, so a roster change moves only the copies of the
    peers that it adds or removes.
    """

    def __init__(self, roster: Roster) -> None:
        self.set_roster(roster)

    def set_roster(self, roster: Roster) -> None:
        self.copy_count = min(ARCHIVE_COPY_COUNT, len(roster.members))
        self._roster = roster
        self._first_ring = sorted(range(roster.list_epochs()[0].id_count), key=_get_position)
        self._ring = sorted(roster.by_id, key=_get_position)

    def iterate_peers(self, round_number: int) -> Iterator[int]:
        """Yield every peer, the preferred holders of round_number first."""
        ring, first_id = self._ring, compute_bucket(round_number, self._roster.id_count)
        if first_id < len(self._first_ring):  # As in store version 1, so that its copies stay where they are.
            first_id = self._first_ring[mix_seed(0, round_number) % len(self._first_ring)]
        start = bisect.bisect_left(ring, _get_position(first_id), key=_get_position)
        return (ring[index] for index in chain(range(start, len(ring)), range(start)))

    def select_holders(self, round_number: int, is_available: Callable[[int], bool]) -> list[int]:
        """Return the first available peers, in as many different sites as possible."""
        return self._select_peers(filter(is_available, self.iterate_peers(round_number)))

    def select_holders_with_space(
        self, round_number: int, is_available: Callable[[int], bool], has_space: Callable[[int], bool]
    ) -> list[int]:
        """Pass over the holders without space, unless too few peers nearby have any."""
        holders = self.select_holders(round_number, is_available)
        if all(map(has_space, holders)):
            return holders
        nearby = islice(filter(is_available, self.iterate_peers(round_number)), MAX_CANDIDATE_COUNT)
        preferred = self._select_peers(filter(has_space, dict.fromkeys([*nearby, *holders])))
        return list(dict.fromkeys(preferred + holders))[: self.copy_count]

    def _select_peers(self, candidates: Iterator[int]) -> list[int]:
        site_count = min(self.copy_count, len(self._roster.by_site))
        firsts: dict[str, int] = {}
        repeats: list[int] = []
        for peer_id in candidates:
            site = self._roster.by_id[peer_id].site
            if site not in firsts:
                firsts[site] = peer_id
            elif len(repeats) < self.copy_count:
                repeats.append(peer_id)
            if len(firsts) >= site_count and len(firsts) + len(repeats) >= self.copy_count:
                break
        return [*firsts.values(), *repeats][: self.copy_count]


def _get_position(peer_id: int) -> int:
    return mix_seed(_RING_SEED, peer_id)
