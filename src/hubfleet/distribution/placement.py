"""Which peers keep a saved round (rule S9). No I/O."""

from collections.abc import Callable, Iterator
from itertools import chain

from hubfleet.ledger.ranking import mix_seed, shuffle_peers
from hubfleet.ledger.roster import Roster

ARCHIVE_COPY_COUNT = 5


class Placement:
    """A fixed ring of all peers, entered at a different point for each round.

    A peer therefore shares all of its rounds with the same few ring neighbours, and checking on them is cheap.
    """

    def __init__(self, roster: Roster) -> None:
        self.copy_count = min(ARCHIVE_COPY_COUNT, len(roster.members))
        self._roster = roster
        self._ring = shuffle_peers(roster.by_id, seed=0)

    def iterate_peers(self, round_number: int) -> Iterator[int]:
        """Yield every peer, the preferred holders of round_number first."""
        start = mix_seed(0, round_number) % len(self._ring)
        return (self._ring[index] for index in chain(range(start, len(self._ring)), range(start)))

    def select_holders(self, round_number: int, is_available: Callable[[int], bool]) -> list[int]:
        """Return the first available peers, in as many different sites as possible.

        A peer that is selected among some peers is selected among any subset that contains it. So
        the best holders of a round never see a reason to delete it, whatever each of them can reach.
        """
        site_count = min(self.copy_count, len(self._roster.by_site))
        firsts: dict[str, int] = {}
        repeats: list[int] = []
        for peer_id in filter(is_available, self.iterate_peers(round_number)):
            site = self._roster.by_id[peer_id].site
            if site not in firsts:
                firsts[site] = peer_id
            elif len(repeats) < self.copy_count:
                repeats.append(peer_id)
            if len(firsts) >= site_count and len(firsts) + len(repeats) >= self.copy_count:
                break
        return [*firsts.values(), *repeats][: self.copy_count]
