"""The tree in which a site sums its updates of one base round. No I/O.

The site's peers are shuffled with the base round as the seed, and laid out as a heap. Each peer copies
its own update to its parent, which is both its second replica and its relay. The root has no parent, so
it copies its update to its first child. A relay sends its sum to its parent, and the root to the hubs.
"""

from collections.abc import Sequence
from itertools import takewhile

from hubfleet.ledger.ranking import shuffle_peers

FAN_IN = 8
FALLBACK_COUNT = 3  # Peers to try after the ancestors, before leaving the site.


class SiteTree:
    def __init__(self, site: Sequence[int], base_round: int, peer_id: int) -> None:
        self.order = shuffle_peers(site, base_round)
        self._index = self.order.index(peer_id)

    def list_ancestors(self, peer_id: int | None = None) -> list[int]:
        """Return the parent of peer_id, by default of this peer, first and the root last."""
        ancestors, index = [], self._index if peer_id is None else self.order.index(peer_id)
        while index:
            index = (index - 1) // FAN_IN
            ancestors.append(self.order[index])
        return ancestors

    def list_upstream(self, skipped: set[int]) -> list[int]:
        """Return whom to send a batch to, best first. They all precede this peer, so batches cannot circle."""
        ancestors = [peer_id for peer_id in self.list_ancestors() if peer_id not in skipped]
        earlier = [peer_id for peer_id in self.order[: self._index] if peer_id not in skipped]
        return list(dict.fromkeys(ancestors + earlier[:FALLBACK_COUNT]))

    def list_replicas(self, skipped: set[int]) -> list[int]:
        """Return whom to copy this peer's own update to, best first."""
        later = [peer_id for peer_id in self.order[self._index + 1 :] if peer_id not in skipped]
        return self.list_upstream(skipped) + later[:FALLBACK_COUNT]

    def list_relays(self, peer_id: int) -> list[int]:
        """Return the relays that the update of peer_id passes before this peer, when no peer has failed."""
        path = self.list_ancestors(peer_id) or self.order[1:2]
        return list(takewhile(lambda item: item != self.order[self._index], path))

    def list_senders(self) -> list[int]:
        """Return the peers whose updates pass through this one when no peer has failed."""
        senders = self.order[:1] if self._index == 1 else []
        first = last = self._index
        while (first := first * FAN_IN + 1) < len(self.order):
            last = last * FAN_IN + FAN_IN
            senders += self.order[first : last + 1]
        return senders
