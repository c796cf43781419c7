"""The enrolled peers and the settings that they share."""

import math
import statistics
from functools import cached_property
from typing import Annotated, Literal, TypeAlias

import msgspec

from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.runtime.buffers import compute_digest

MIN_QUORUM_SIZE = 3
MAX_PEER_ID = 2**16 - 1
DEFAULT_LINK_MBIT = 1000.0

PeerId: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=MAX_PEER_ID)]


class Member(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One enrolled peer. An id is never reused. The link rates are those of the peer's site."""

    id: PeerId
    name: str
    site: str
    address: str
    uplink_mbit: float | None = None
    downlink_mbit: float | None = None
    batch_bits: Literal[8, 32] = 32
    """8 cuts the site's upload to about a quarter. It is off by default because it loses precision; turn it
    on for a site whose uplink cannot carry a model in a round. See journal/eight-bit-batches.md."""

    @property
    def uplink_bytes_per_second(self) -> float:
        return (self.uplink_mbit or DEFAULT_LINK_MBIT) * 125_000

    @property
    def downlink_bytes_per_second(self) -> float:
        return (self.downlink_mbit or DEFAULT_LINK_MBIT) * 125_000


class Settings(msgspec.Struct, frozen=True):
    """Fleet-wide settings. Times are in seconds, and every protocol timeout follows heartbeat_interval."""

    round_period: float = 300.0
    collect_timeout: float = 180.0
    hub_count: int | None = None
    max_staleness: int = 288
    heartbeat_interval: float = 2.0

    @property
    def request_timeout(self) -> float:
        """How long one request may go unanswered."""
        return 2.5 * self.heartbeat_interval

    @property
    def failure_timeout(self) -> float:
        """How long a link, hub or coordinator may be silent before it is presumed dead."""
        return 3.25 * self.heartbeat_interval


class Roster(msgspec.Struct, frozen=True, dict=True):
    members: tuple[Member, ...]
    settings: Settings
    version: int = 0

    @cached_property
    def by_id(self) -> dict[int, Member]:
        return {member.id: member for member in self.members}

    @cached_property
    def by_site(self) -> dict[str, list[int]]:
        """The peer ids of each site."""
        sites: dict[str, list[int]] = {}
        for member in self.members:
            sites.setdefault(member.site, []).append(member.id)
        return sites

    @cached_property
    def bitmap(self) -> int:
        return make_bitmap(self.by_id)

    @cached_property
    def well_connected(self) -> frozenset[int]:
        """The peers whose link has at least half the rate of the hub_count-th best site."""
        rates = {
            member.site: min(member.uplink_bytes_per_second, member.downlink_bytes_per_second)
            for member in self.members
        }
        threshold = sorted(rates.values(), reverse=True)[: self.hub_count][-1] / 2
        return frozenset(member.id for member in self.members if rates[member.site] >= threshold)

    @cached_property
    def slowest_uplink_bytes_per_second(self) -> float:
        return min(member.uplink_bytes_per_second for member in self.members)

    @cached_property
    def min_source_bytes_per_second(self) -> float:
        """A site with a slower uplink needs it for its own batch, and serves other sites only as a last resort."""
        return statistics.median_low(member.uplink_bytes_per_second for member in self.members) / 2

    @cached_property
    def encoded(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.encoded)

    @property
    def quorum_size(self) -> int:
        return max(MIN_QUORUM_SIZE, len(self.members) // 2 + 1)

    @property
    def hub_count(self) -> int:
        """The configured number of hubs, or about sqrt(peers / 10): 2 of 20, 10 of 1,000, 20 of 4,000."""
        default = max(2, round(math.sqrt(len(self.members) / 10)))
        return min(self.settings.hub_count or default, len(self.members))

    def is_quorum(self, bitmap: int) -> bool:
        """Rule S1: a majority of the enrolled peers, and at least 3."""
        return (bitmap & self.bitmap).bit_count() >= self.quorum_size
