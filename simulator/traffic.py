"""Records the payloads that the network carries, whatever their messages are."""

from typing import NamedTuple

import msgspec

from hubfleet.aggregation.transfer import WriteBlocks
from hubfleet.aggregation.vector_files import VectorKind
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Envelope
from simulator.fleet import Fleet
from simulator.host import Host


class Transfer(NamedTuple):
    """A frame with a payload, at the time when its source passed it to the network."""

    time: float
    source: Host
    destination: Host
    size: float
    """In models: the payload's bytes divided by those of the model's weights."""
    header: bytes

    @property
    def is_wan(self) -> bool:
        return self.source.site != self.destination.site

    @property
    def is_shard(self) -> bool:
        """Whether the payload is part of a site's upload to a hub."""
        envelope = msgspec.msgpack.decode(self.header, type=Envelope)
        return (
            envelope.type_name == WriteBlocks.__name__
            and msgspec.msgpack.decode(envelope.body, type=WriteBlocks).kind == VectorKind.SHARD
        )


def record_transfers(fleet: Fleet) -> list[Transfer]:
    """Return a list that receives every later frame with a payload."""
    transfers: list[Transfer] = []

    def record_frame(source_id: int, destination_id: int, header: bytes, payload: Buffer) -> None:
        if len(payload):
            size = len(payload) / (4 * fleet.config.value_count)
            transfers.append(
                Transfer(fleet.now, fleet.all_hosts[source_id], fleet.all_hosts[destination_id], size, header)
            )

    fleet.network.taps.append(record_frame)
    return transfers
