"""Tracks since when the conditions of the liveness promises P4 and P5 have held."""

import math
from collections.abc import Callable, Sequence

from simulator.host import Host
from simulator.membership import Membership, RosterVersion
from simulator.network import VirtualNetwork


class Connectivity:
    """Two hosts are connected if a chain of healthy hosts joins them, each hop working in both directions.

    A host behind NAT has a hop to another site only if it can dial an address that its own roster lists.
    """

    def __init__(self, hosts: Sequence[Host], network: VirtualNetwork, membership: Membership) -> None:
        self.connected_since = [math.inf] * len(hosts)
        """For each peer id, when it joined the component that has a quorum of hosts, or infinity."""
        self.majority_since = math.inf
        """Since when one and the same quorum of intact hosts has been connected, or infinity."""
        self.quorum_impossible_since = 0.0
        """Since when no quorum of running hosts has been joined, even by paused hosts and one-way hops."""
        self._hosts = hosts
        self._network = network
        self._membership = membership
        self._intact_since = [0.0] * len(hosts)

    @property
    def _quorum_size(self) -> int:
        return self._membership.versions[-1].quorum_size

    def _is_intact_quorum(self, peer_ids: set[int], roster: RosterVersion) -> bool:
        """Such peers can decide the round of a change again, although none has seen its commit."""
        return sum(host.id in peer_ids and host.is_intact for host in roster.hosts) >= roster.quorum_size

    def update(self) -> None:
        now, blocked = self._network.scheduler.now, self._network.blocked
        fully_blocked = self._network.fully_blocked
        majority = self._find_compatible_majority(
            [host.id for host in self._hosts if host.is_healthy and host.is_enrolled],
            lambda left, right: not (blocked[left] >> right | blocked[right] >> left) & 1,
        )
        is_quorum_possible = majority or self._find_majority(
            [host.id for host in self._hosts if host.is_running and host.is_enrolled],
            lambda left, right: not fully_blocked[left] >> right & fully_blocked[right] >> left & 1,
        )
        self.quorum_impossible_since = (
            math.inf if is_quorum_possible else min(self.quorum_impossible_since, now)
        )
        version = len(self._membership.versions) - 1
        if (
            version
            and all(self._hosts[peer_id].ledger.roster.version < version for peer_id in majority)
            and not self._is_intact_quorum(majority, self._membership.versions[-2])
        ):
            majority = set()  # A majority of a new roster can act only if one of its peers knows of it.
        for host in self._hosts:
            is_connected = host.id in majority
            self.connected_since[host.id] = (
                min(self.connected_since[host.id], now) if is_connected else math.inf
            )
            self._intact_since[host.id] = (
                min(self._intact_since[host.id], now)
                if host.is_intact and host.is_enrolled and host.has_joined
                else math.inf
            )
        self.majority_since = sorted(map(max, self.connected_since, self._intact_since))[
            self._quorum_size - 1
        ]

    def _can_dial(self, source_id: int, target_id: int) -> bool:
        network, source, target = self._network, self._hosts[source_id], self._hosts[target_id]
        if source_id not in network.nat_peers or target_id in network.nat_peers:
            return network.can_dial(source_id, target_id)
        member = source.ledger.roster.by_id.get(target_id)
        return member is not None and member.address == target.member.address

    def _find_compatible_majority(
        self, peer_ids: list[int], is_adjacent: Callable[[int, int], bool]
    ) -> set[int]:
        """Like _find_majority, without the hosts that lack the highest release of which the component knows.

        A later release does not help such a host while only hosts outside the component know of its commit.
        """
        majority = self._find_majority(peer_ids, is_adjacent)
        installations = {item: self._hosts[item].installation for item in sorted(majority)}
        if not majority or not all(installations.values()):
            return majority
        release = max(installation.known for installation in installations.values())
        return self._find_majority(
            [item for item, installation in installations.items() if release in installation.installed],
            is_adjacent,
        )

    def _find_majority(self, peer_ids: list[int], is_adjacent: Callable[[int, int], bool]) -> set[int]:
        """Return the connected component of at least quorum_size of peer_ids, or an empty set."""
        can_dial = self._can_dial
        while len(peer_ids) >= self._quorum_size:
            component = [peer_ids.pop()]
            for member in component:
                remaining: list[int] = []
                for peer_id in peer_ids:
                    is_joined = is_adjacent(member, peer_id) and (
                        can_dial(member, peer_id) or can_dial(peer_id, member)
                    )
                    (component if is_joined else remaining).append(peer_id)
                peer_ids = remaining
            if len(component) >= self._quorum_size:
                return set(component)
        return set()
