"""What the coordinator has observed of a round, for operators. No peer's decision depends on it.

Its size follows the numbers of sites and of absent peers. See journal/round-reports.md.
"""

from typing import Literal, Self, TypeAlias

import msgspec

from hubfleet.ledger.roster import PeerId

RoundPhase: TypeAlias = Literal["period", "failover", "prepare", "collect", "reduce", "disseminate", "accept"]
SiteTraffic: TypeAlias = tuple[str, int, int]
"""A site, and the bytes that its peers have sent to and received from other sites since the fleet began."""


class SiteReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    sent_bytes: int = 0
    received_bytes: int = 0
    """Both as in SiteTraffic."""
    arrival_milliseconds: int | None = None
    """From the opening until the site's last batch was accepted. Negative if that was earlier."""
    metrics: bytes = b""
    """A little-endian float32 for each of RoundReport.metric_names, NaN if the site has none. May be empty."""


class RoundReport(msgspec.Struct, frozen=True, omit_defaults=True):
    time: float = 0.0
    """The Unix time of the proposal, by the coordinator's clock."""
    phase_milliseconds: dict[RoundPhase, int] = {}
    """From the parent's commit until the proposal."""
    parent_accept_milliseconds: int | None = None
    """The parent's last phase, which its own record cannot hold."""
    last_sites: dict[RoundPhase, tuple[str, ...]] = {}
    """The sites that prepare and collect ended without, those of the last peer in reduce and disseminate, and the
    failed ones. prepare also has the stopped sites that the quorum needed, and accept has those of the parent."""
    metric_names: tuple[str, ...] = ()
    sites: dict[str, SiteReport] = {}
    outages: tuple[tuple[float, tuple[PeerId, ...]], ...] = ()
    """The absent peers, grouped by when they were last heard, by the clock of time."""
    uncertain_peers: bytes = b""
    """Bitmap of the absent peers that no coordinator has watched after that time, so they may have run longer."""

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Return an empty report if data is empty, as in a record of release 0.3.0 or of a recovery, or malformed."""
        try:
            return msgspec.msgpack.decode(data, type=cls)
        except (ValueError, msgspec.DecodeError):
            return cls()
