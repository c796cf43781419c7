"""The interface between a fleet and its network."""

from collections.abc import Collection
from contextlib import AbstractContextManager
from typing import Protocol, TypeAlias

import msgspec

SitePair: TypeAlias = tuple[str, str]
"""A source site and a destination site."""


class Site(msgspec.Struct, frozen=True):
    """A rate of None is an unshaped link."""

    name: str
    peer_count: int
    uplink_mbit: float | None = None
    downlink_mbit: float | None = None
    is_outbound_only: bool = False
    """Its modem masquerades, and drops every packet from outside that belongs to no connection from inside."""

    def list_peer_names(self) -> list[str]:
        return [f"{self.name}-{index:03d}" for index in range(self.peer_count)]


class ByteCount(msgspec.Struct, frozen=True):
    up: int
    down: int


class NetworkProvider(Protocol):
    def allocate_addresses(self, site: str) -> tuple[str, str]:
        """Return the peer address and the API address, both host:port, for one more peer of site."""

    def get_namespace_path(self, site: str) -> str | None:
        """Return the network namespace file that the peers of site must enter, if any."""

    def enter_management_network(self) -> AbstractContextManager[None]:
        """Let the calling thread, and the threads that it starts, reach every API address."""

    def block_pairs(self, pairs: Collection[SitePair]) -> None:
        """Drop the packets of exactly these pairs from now on. API addresses stay reachable."""

    def set_links_connected(self, sites: Collection[str], is_connected: bool) -> None:
        """Forward or silently drop all packets between each of sites and every other site."""

    def scale_link(self, site: str, factor: float) -> None:
        """Set both rates of the link of site to factor times their configured values."""

    def read_byte_count(self, site: str) -> ByteCount | None:
        """Return the bytes that have crossed the link of site, or None if they are not counted."""

    def close(self) -> None: ...
