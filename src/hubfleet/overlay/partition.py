"""The members of this peer's network partition, which gossip their ids while they have no quorum contact."""

from collections.abc import Callable
from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit
from hubfleet.runtime.tasks import Debouncer, Signal
from hubfleet.transport.channel import Message

GOSSIP_DELAY_SECONDS = 0.2


class PartitionGossip(Message, frozen=True):
    generation: Annotated[int, msgspec.Meta(ge=0, le=2**48)]
    members: bytes
    dialling_peers: bytes = b""
    dialled_members: bytes = b""


class PartitionMembership:
    """The set of members only grows within a generation, so each generation begins with an empty one."""

    def __init__(self, context: PeerContext, broadcast: Callable[[PartitionGossip], None]) -> None:
        self.generation = 0
        self.members = 0
        """Bitmap of the peers that are known to have joined this generation."""
        self.dialling_peers = 0
        """Bitmap of the site's peers that have had a probe answer from another site to dial in this generation."""
        self.dialled_members = 0
        """Bitmap of the members that the site's peers have dialled after a probe in this generation."""
        self.generation_changed = Signal()
        self._routes: dict[int, int] = {}
        """For each neighbour, the bitmap of the members that it was the first to report in their latest generation."""
        self._context = context
        self._timer = Debouncer(lambda: broadcast(self.build_gossip()))

    def build_gossip(self) -> PartitionGossip:
        bitmaps = self.members, self.dialling_peers, self.dialled_members
        return PartitionGossip(self.generation, *map(encode_bitmap, bitmaps))

    def start_generation(self, generation: int, members: int = 0) -> None:
        self.generation, self.members = generation, members | 1 << self._context.peer_id
        self.dialling_peers = self.dialled_members = 0
        self._timer.schedule(0.0)
        self.generation_changed.notify()

    def add_dials(self, dialling_peers: int = 0, dialled_members: int = 0) -> None:
        if dialling_peers & ~self.dialling_peers or dialled_members & ~self.dialled_members:
            self.dialling_peers |= dialling_peers
            self.dialled_members |= dialled_members
            self._timer.schedule(GOSSIP_DELAY_SECONDS)

    def find_next_hop(self, target: int) -> int | None:
        return next((sender for sender, members in self._routes.items() if has_bit(members, target)), None)

    def _add_routes(self, sender: int, members: int) -> None:
        self._routes = {item: known & ~members for item, known in self._routes.items() if known & ~members}
        self._routes[sender] = self._routes.get(sender, 0) | members

    def merge_gossip(self, sender: int, gossip: PartitionGossip) -> None:
        enrolled = self._context.roster.bitmap
        members = decode_bitmap(gossip.members) & enrolled
        if gossip.generation >= self.generation:
            self._add_routes(sender, members & ~(self.members if gossip.generation == self.generation else 0))
        if gossip.generation > self.generation:
            self.start_generation(gossip.generation, members)
        elif gossip.generation < self.generation:
            self._timer.schedule(GOSSIP_DELAY_SECONDS)
        elif members & ~self.members:
            self.members |= members
            self._timer.schedule(GOSSIP_DELAY_SECONDS)
        if gossip.generation == self.generation and self._context.is_in_site(sender):
            self.add_dials(
                decode_bitmap(gossip.dialling_peers) & enrolled,
                decode_bitmap(gossip.dialled_members) & enrolled,
            )
