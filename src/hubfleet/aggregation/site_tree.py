"""The tree in which a site sums its updates of one base round. No I/O.

The site's peers are shuffled with the base round as the seed, and laid out as a heap. A leaf copies its own update to
its parent, which is its second replica and its relay. A relay sends its sum to its parent, and the root to the hubs.

A relay copies its own update to the next relay in the order, and only the last one to its parent. Otherwise the root
would verify two vectors of each child, and its one thread would set the site's time. See journal/relay-updates.md.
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
        route = [peer_id for peer_id in self.list_route() if peer_id not in skipped]
        later = [peer_id for peer_id in self.order[self._index + 1 :] if peer_id not in skipped]
        return list(dict.fromkeys(route + self.list_upstream(skipped) + later[:FALLBACK_COUNT]))

    def list_route(self, peer_id: int | None = None) -> list[int]:
        """Return the other peers that the update of peer_id, by default of this peer, passes without failures."""
        index = self._index if peer_id is None else self.order.index(peer_id)
        if (replica_index := self._find_replica_index(index)) == len(self.order):
            return []
        replica = self.order[replica_index]
        return [item for item in (replica, *self.list_ancestors(replica)) if item != self.order[index]]

    def _find_replica_index(self, index: int) -> int:
        is_next_relay = (index + 1) * FAN_IN + 1 < len(self.order)
        return index + 1 if is_next_relay or not index else (index - 1) // FAN_IN

    def list_relays(self, peer_id: int) -> list[int]:
        """Return the relays that the update of peer_id passes before this peer, when no peer has failed."""
        return list(takewhile(lambda item: item != self.order[self._index], self.list_route(peer_id)))

    def list_senders(self) -> list[int]:
        """Return the peers whose updates pass through this one when no peer has failed."""
        subtree, first, last = set[int](), self._index, self._index
        while first < len(self.order):
            subtree.update(range(first, min(last + 1, len(self.order))))
            first, last = first * FAN_IN + 1, last * FAN_IN + FAN_IN
        return [
            peer_id
            for index, peer_id in enumerate(self.order)
            if index != self._index and self._find_replica_index(index) in subtree
        ]
