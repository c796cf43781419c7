"""Records the payloads that the network carries, whatever their messages are."""

from typing import NamedTuple

from hubfleet.runtime.buffers import Buffer
from simulator.fleet import Fleet
from simulator.host import Host


class Transfer(NamedTuple):
    """A frame with a payload, at the time when its source passed it to the network."""

    time: float
    source: Host
    destination: Host
    size: float
    """In models: the payload's bytes divided by those of the model's weights."""

    @property
    def is_wan(self) -> bool:
        return self.source.site != self.destination.site


def record_transfers(fleet: Fleet) -> list[Transfer]:
    """Return a list that receives every later frame with a payload."""
    transfers: list[Transfer] = []

    def record_frame(source_id: int, destination_id: int, header: bytes, payload: Buffer) -> None:
        if len(payload):
            size = len(payload) / (4 * fleet.config.value_count)
            transfers.append(
                Transfer(fleet.now, fleet.all_hosts[source_id], fleet.all_hosts[destination_id], size)
            )

    fleet.network.taps.append(record_frame)
    return transfers
