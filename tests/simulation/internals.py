"""Helpers that depend on the internals of the data path, for the tests that inject faults into it."""

from dataclasses import dataclass

import msgspec

from hubfleet.aggregation.site_tree import SiteTree
from hubfleet.aggregation.transfer import Offer, RemovalOffer, WriteBlocks
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Envelope, Kind
from hubfleet.transport.messenger import Forward
from simulator.fleet import Fleet
from simulator.host import Host

_REQUEST_TYPES = {
    request_type.__name__: request_type for request_type in (Offer, RemovalOffer, WriteBlocks, Forward)
}


@dataclass(frozen=True)
class SentFrame:
    time: float
    source: Host
    destination: Host
    request: Offer | WriteBlocks | Forward | None
    """None for any other frame with a payload, such as a model chunk or a hub's sum."""
    payload_size: int
    """In bytes, before FleetConfig.byte_scale is applied."""

    @property
    def is_wan(self) -> bool:
        return self.source.site != self.destination.site


def record_frames(fleet: Fleet) -> list[SentFrame]:
    """Return a list that receives every later Offer, WriteBlocks, Forward and frame with a payload."""
    frames: list[SentFrame] = []
    decoder = msgspec.msgpack.Decoder(Envelope)

    def record_frame(source_id: int, destination_id: int, header: bytes, payload: Buffer) -> None:
        envelope = decoder.decode(header)
        request_type = _REQUEST_TYPES.get(envelope.type_name) if envelope.kind == Kind.REQUEST else None
        if request_type or len(payload):
            request = msgspec.msgpack.decode(envelope.body, type=request_type) if request_type else None
            source, destination = fleet.hosts[source_id], fleet.hosts[destination_id]
            frames.append(SentFrame(fleet.now, source, destination, request, len(payload)))

    fleet.network.taps.append(record_frame)
    return frames


def list_site_tree(simulation, site, base_round):
    """Return the hosts of site in heap order, the root relay first."""
    peer_ids = simulation.roster.by_site[site]
    return [simulation.hosts[peer_id] for peer_id in SiteTree(peer_ids, base_round, peer_ids[0]).order]


def list_offers(frames, *purposes):
    return [frame for frame in frames if isinstance(frame.request, Offer) and frame.request.kind in purposes]
