"""The virtual network: latencies, link rates, partitions and traffic counters."""

import asyncio
import itertools
import random
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.network import FrameHandler, WrongPeerError
from simulator.bandwidth import SharedLink
from simulator.config import FleetConfig
from simulator.connection import VirtualConnection
from simulator.loop import Scheduler, VirtualLoop

LAN_LATENCY_SECONDS = 0.0002
SYN_RETRY_SECONDS = (1, 2, 4, 8, 16, 32, 64)

Tap = Callable[[int, int, bytes, Buffer], None]
"""Receives the source id, destination id, header and payload of each frame that a peer sends."""


@dataclass(slots=True)
class Counter:
    byte_count: float = 0
    message_count: int = 0


@dataclass
class Port:
    """The attachment of a peer to its LAN, or of a site to the WAN. A link of None has no rate limit."""

    uplink: SharedLink | None
    downlink: SharedLink | None
    sent: Counter = field(default_factory=Counter)
    received: Counter = field(default_factory=Counter)
    wan_sent: Counter = field(default_factory=Counter)
    wan_received: Counter = field(default_factory=Counter)
    """For a peer, the part of sent and received that crosses its site's link."""
    send_delay: float = 0.0
    """For a peer, the seconds that are added to the latency of each frame that it sends."""


class VirtualNetwork:
    def __init__(self, scheduler: Scheduler, config: FleetConfig, rng: random.Random) -> None:
        self.scheduler = scheduler
        self.rng = rng
        self.byte_scale = config.byte_scale
        self.jitter = config.latency_jitter
        self.connection_timeout = config.connection_timeout
        self.has_large_handshakes = False
        """Whether a black hole drops handshakes too, as it does with a post-quantum key exchange."""
        self.trace_hash = 0
        self.taps: list[Tap] = []
        self.interfaces: dict[int, NetworkInterface] = {}
        self.blocked = [0] * len(config.site_indexes)
        """For each source id, the bitmap of the destinations that its large packets do not reach."""
        self.fully_blocked = list(self.blocked)
        """The part of blocked that small packets do not reach either."""
        self.addresses: dict[int, str] = {}
        """The peers that have moved, and can be dialled only at this address."""
        self.first_addresses: dict[int, str] = {}
        """Where a dial that names no peer finds those that have not moved."""
        self.rejected_dials: set[tuple[int, int]] = set()
        """The (source id, destination id) pairs whose new connections a firewall refuses."""
        self.dropped_dials: set[tuple[int, int]] = set()
        """The pairs whose SYNs are dropped, as by a NAT. A connection in the other direction works."""
        self.nat_idle_timeout = config.nat_idle_timeout
        self.nat_dial_count = 0
        """The dials to addresses that are valid only in another site."""
        self.nat_peers = {
            peer_id
            for peer_id, index in enumerate(config.site_indexes)
            if config.sites[index].is_outbound_only
        }
        self.on_change: Callable[[], None] = lambda: None
        self.peer_ports = [self._create_port(config.lan_mbit, config.lan_mbit) for _ in self.blocked]
        self.site_ports = [self._create_port(site.uplink_mbit, site.downlink_mbit) for site in config.sites]
        self._site_indexes = config.site_indexes
        self._site_latencies = [
            site.round_trip_time / 4 if site.round_trip_time else config.wan_latency * rng.uniform(0.2, 0.8)
            for site in config.sites
        ]
        self._cuts: dict[int, list[tuple[int, int]]] = {}
        self._black_hole_ids: set[int] = set()
        self._cut_ids = itertools.count()
        self.is_batching = False

    def get_latency(self, source_id: int, destination_id: int) -> float:
        source_site, destination_site = self._site_indexes[source_id], self._site_indexes[destination_id]
        if source_site == destination_site:
            return LAN_LATENCY_SECONDS
        return self._site_latencies[source_site] + self._site_latencies[destination_site]

    def get_links(self, source_id: int, destination_id: int) -> list[SharedLink]:
        pairs = self._get_port_pairs(source_id, destination_id)
        return [link for source, target in pairs for link in (source.uplink, target.downlink) if link]

    def get_counters(self, source_id: int, destination_id: int) -> list[Counter]:
        pairs = self._get_port_pairs(source_id, destination_id)
        counters = [counter for source, target in pairs for counter in (source.sent, target.received)]
        if len(pairs) > 1:
            counters += pairs[0][0].wan_sent, pairs[0][1].wan_received
        return counters

    def can_dial(self, source_id: int, destination_id: int) -> bool:
        """Return whether no NAT prevents it."""
        is_in_site = self._site_indexes[source_id] == self._site_indexes[destination_id]
        return is_in_site or destination_id not in self.nat_peers

    def find_peer(self, address: str) -> int | None:
        """Return the peer at address, preferably one that listens."""
        peer_ids = [key for key, value in (self.first_addresses | self.addresses).items() if value == address]
        return max(peer_ids, key=self.interfaces.__contains__, default=None)

    def can_send(self, source_id: int, destination_id: int, is_large: bool = False) -> bool:
        blocked = self.blocked if is_large else self.fully_blocked
        return not blocked[source_id] >> destination_id & 1

    def partition(self, *sides: Iterable[int], is_one_way: bool = False, is_black_hole: bool = False) -> int:
        """Drop the traffic between sides of peer ids, and return a cut id for heal.

        A peer on no side reaches all. With is_one_way, only traffic to a later side is lost. With
        is_black_hole, only large packets are. Cuts add up.
        """
        bitmaps = [_make_side_bitmap(side) for side in sides]
        pairs = itertools.combinations(bitmaps, 2) if is_one_way else itertools.permutations(bitmaps, 2)
        cut_id = next(self._cut_ids)
        self._cuts[cut_id] = list(pairs)
        if is_black_hole:
            self._black_hole_ids.add(cut_id)
        self._update_blocked()
        return cut_id

    def heal(self, cut_id: int) -> None:
        self._cuts.pop(cut_id, None)
        self._update_blocked()

    @contextmanager
    def batch_changes(self) -> Iterator[None]:
        """Apply the partition and heal calls of the block together, at its end. Time must not advance in it."""
        self.is_batching = True
        try:
            yield
        finally:
            self.is_batching = False
            self._update_blocked()

    def get_cut_ids(self) -> list[int]:
        return list(self._cuts)

    def reset_connections(self, peer_id: int, probability: float = 1.0) -> None:
        """Reset each connection of peer_id at both ends with probability, dropping the frames in flight."""
        interface = self.interfaces.get(peer_id)
        for connection in list(interface.connections) if interface else []:
            if self.rng.random() < probability:
                connection.sever()
                connection.remote.sever()

    def inject_frames(self, source_id: int, destination_id: int, frames: list[tuple[bytes, bytes]]) -> None:
        """Deliver frames (header, payload) on a new connection from source_id, which then closes."""

        async def send_frames() -> None:
            try:
                connection = await interface.connect(destination_id, "")
            except OSError:
                return
            for header, payload in frames:
                connection.send(header, payload)
            await asyncio.sleep(1.0)
            connection.close()

        if source_id in self.interfaces:
            interface = NetworkInterface(self, source_id, self.interfaces[source_id].loop)
            interface.key_generation = self.interfaces[source_id].key_generation
            interface.wire_version = self.interfaces[source_id].wire_version
            interface.loop.spawn_task(send_frames(), "frame injection")

    def _create_port(self, uplink_mbit: float | None, downlink_mbit: float | None) -> Port:
        return Port(
            *(SharedLink(self.scheduler, rate) if rate else None for rate in (uplink_mbit, downlink_mbit))
        )

    def _get_port_pairs(self, source_id: int, destination_id: int) -> list[tuple[Port, Port]]:
        pairs = [(self.peer_ports[source_id], self.peer_ports[destination_id])]
        source_site, destination_site = self._site_indexes[source_id], self._site_indexes[destination_id]
        if source_site != destination_site:
            pairs.append((self.site_ports[source_site], self.site_ports[destination_site]))
        return pairs

    def _update_blocked(self) -> None:
        if self.is_batching:
            return
        self.blocked = self.fully_blocked = self._merge_cuts(self._cuts)
        if self._black_hole_ids:
            self.fully_blocked = self._merge_cuts(self._cuts.keys() - self._black_hole_ids)
        self.on_change()

    def _merge_cuts(self, cut_ids: Iterable[int]) -> list[int]:
        merged: dict[int, int] = {}  # The cuts of all hosts without power have the same sources.
        for sources, destinations in (pair for cut_id in cut_ids for pair in self._cuts[cut_id]):
            merged[sources] = merged.get(sources, 0) | destinations
        blocked = [0] * len(self.blocked)
        for sources, destinations in merged.items():
            for source_id in list_bits(sources):
                blocked[source_id] |= destinations & ~(1 << source_id)
        return blocked


def _make_side_bitmap(side: Iterable[int]) -> int:
    if isinstance(side, range) and side.step == 1:
        return (1 << len(side)) - 1 << side.start
    return make_bitmap(side)


class _DiscardingHandler:
    def on_frame(self, connection: object, header: Buffer, payload: Buffer) -> None:
        """Discard the frame."""

    def on_close(self, connection: object) -> None:
        """Ignore the event."""


class NetworkInterface:
    """Implements hubfleet.transport.network.Network for one process. Peers are found by id."""

    def __init__(self, network: VirtualNetwork, peer_id: int, loop: VirtualLoop) -> None:
        self.network = network
        self.peer_id = peer_id
        self.loop = loop
        self.key_generation = 0
        """That of the certificate which new connections present."""
        self.wire_version: object = None
        self.greeting = b""
        self.open_times: dict[int, float] = {}
        self.on_greeting: Callable[[int, bytes], None] = lambda peer_id, greeting: None
        self.handler: FrameHandler = _DiscardingHandler()
        self.connections: dict[VirtualConnection, None] = {}

    @property
    def is_listening(self) -> bool:
        """False for the interfaces of inject_frames."""
        return self.network.interfaces.get(self.peer_id) is self

    async def listen(self, handler: FrameHandler) -> None:
        self.handler = handler
        self.network.interfaces[self.peer_id] = self

    async def probe_port(self, peer_id: int, address: str) -> None:
        await self._reach_listener(self._find_target(peer_id, address), address)

    def _find_target(self, peer_id: int | None, address: str) -> int:
        """Return peer_id, unless it is None or has left address to another peer."""
        network = self.network
        if peer_id is not None and (not address or network.addresses.get(peer_id, address) == address):
            return peer_id
        if (found_id := network.find_peer(address)) is not None:
            return found_id
        if peer_id is None:
            raise ConnectionRefusedError(f"no peer has the address {address}")
        return peer_id

    async def _reach_listener(self, peer_id: int, address: str) -> "NetworkInterface":
        network = self.network
        is_dropped = not network.can_dial(self.peer_id, peer_id)
        network.nat_dial_count += is_dropped and bool(address)
        for retry_delay in SYN_RETRY_SECONDS:
            await asyncio.sleep(2 * network.get_latency(self.peer_id, peer_id))
            is_routed = network.can_send(self.peer_id, peer_id) and network.can_send(peer_id, self.peer_id)
            if is_routed and not is_dropped and (self.peer_id, peer_id) not in network.dropped_dials:
                break
            await asyncio.sleep(retry_delay)
        else:
            raise TimeoutError(f"connect to {address} timed out")
        if (self.peer_id, peer_id) in network.rejected_dials:
            raise ConnectionRefusedError(f"a firewall rejects connections to {address}")
        target = network.interfaces.get(peer_id)
        if target is None or (address and network.addresses.get(peer_id, address) != address):
            raise ConnectionRefusedError(f"nothing listens on {address}")
        self.open_times[peer_id] = self.loop.time()
        return target

    async def connect(
        self, peer_id: int | None, address: str, has_small_packets: bool = False
    ) -> VirtualConnection:
        target = await self._reach_listener(self._find_target(peer_id, address), address)
        if peer_id not in (None, target.peer_id):
            raise WrongPeerError(f"{address} has the certificate of peer {target.peer_id}", target.peer_id)
        connection = VirtualConnection(self, target.peer_id)
        connection.remote = VirtualConnection(target, self.peer_id)
        connection.remote.remote = connection
        connection.has_small_packets = connection.remote.has_small_packets = has_small_packets
        connection.key_generation = target.key_generation
        connection.remote.key_generation = self.key_generation
        await connection.perform_handshake()
        return connection

    def close(self) -> None:
        self._stop_listening()
        for connection in list(self.connections):
            connection.close()

    def lose_power(self) -> None:
        """Forget every connection without notifying the other ends."""
        self._stop_listening()
        for connection in list(self.connections):
            if self.network.rng.random() < 0.25:
                connection.sever()
            else:
                connection.abandon()

    def _stop_listening(self) -> None:
        if self.is_listening:
            del self.network.interfaces[self.peer_id]
