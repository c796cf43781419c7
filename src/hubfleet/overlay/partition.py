"""The members of this peer's network partition, which gossip their ids while they have no quorum contact."""

from collections.abc import Callable
from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.runtime.tasks import Debouncer, Signal
from hubfleet.transport.channel import Message

GOSSIP_DELAY_SECONDS = 0.2


class PartitionGossip(Message, frozen=True):
    generation: Annotated[int, msgspec.Meta(ge=0, le=2**48)]
    members: bytes


class PartitionMembership:
    """The set of members only grows within a generation, so each generation begins with an empty one."""

    def __init__(self, context: PeerContext, broadcast: Callable[[PartitionGossip], None]) -> None:
        self.generation = 0
        self.members = 0
        """Bitmap of the peers that are known to have joined this generation."""
        self.generation_changed = Signal()
        self._context = context
        self._timer = Debouncer(lambda: broadcast(self.build_gossip()))

    def build_gossip(self) -> PartitionGossip:
        return PartitionGossip(self.generation, encode_bitmap(self.members))

    def start_generation(self, generation: int, members: int = 0) -> None:
        self.generation, self.members = generation, members | 1 << self._context.peer_id
        self._timer.schedule(0.0)
        self.generation_changed.notify()

    def merge_gossip(self, gossip: PartitionGossip) -> None:
        members = decode_bitmap(gossip.members) & self._context.roster.bitmap
        if gossip.generation > self.generation:
            self.start_generation(gossip.generation, members)
        elif gossip.generation < self.generation:
            self._timer.schedule(GOSSIP_DELAY_SECONDS)
        elif members & ~self.members:
            self.members |= members
            self._timer.schedule(GOSSIP_DELAY_SECONDS)
