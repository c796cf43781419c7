"""Compares the statistics and tied tensors of this peer with those of its neighbours.

No record covers them, and an earlier release's `members add` omits them from the directory that it issues.
"""

import msgspec

from hubfleet.context import PeerContext
from hubfleet.ledger.record import Digest
from hubfleet.model.layout import Layout
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import compute_digest
from hubfleet.transport.channel import Channel, Message


class KindsDigest(Message, frozen=True):
    """Sent over each new link."""

    digest: Digest
    is_stored: bool
    """The sender's genesis lists its statistics, so no earlier release has copied it."""


class KindCheck:
    def __init__(self, context: PeerContext, links: Links, layout: Layout) -> None:
        digest = compute_digest(msgspec.msgpack.encode(layout.kinds))
        self._own = KindsDigest(digest, context.model_format.statistics is not None)
        self._links = links
        self._differing_channels: set[Channel] = set()
        context.messenger.subscribe(KindsDigest, self._on_digest)
        links.up_callbacks.append(lambda channel: channel.send(self._own))
        links.down_callbacks.append(self._differing_channels.discard)

    @property
    def has_other_kinds(self) -> bool:
        """Whether a neighbour computes other models than this peer, and this peer may be the wrong one."""
        return bool(self._differing_channels)

    def _on_digest(self, channel: Channel, other: KindsDigest) -> None:
        is_only_sender_wrong = self._own.is_stored and not other.is_stored
        if other.digest != self._own.digest and not is_only_sender_wrong and channel in self._links.channels:
            self._differing_channels.add(channel)
