"""Which peers of a site keep links to other sites. No I/O.

Control traffic is per link, so a site's share of it would otherwise grow with its size. A gateway has no
authority: any peer that hears no quorum dials other sites too. See journal/control-traffic.md.
"""

from collections.abc import Sequence
from itertools import chain, islice

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.roster import Roster

GATEWAY_COUNT = 6
MIN_GATEWAY_COUNT = 2
GATEWAY_BYTES_PER_SECOND = 25_000  # In rounds of 2 s, the control traffic of one gateway takes up to 16,000.


def count_gateways(roster: Roster, site_peer_ids: Sequence[int]) -> int:
    """Return how many of site_peer_ids the stated rates of their site allow as gateways."""
    member = roster.by_id.get(site_peer_ids[0]) if site_peer_ids else None
    count = int(member.hub_bytes_per_second / GATEWAY_BYTES_PER_SECOND) if member else GATEWAY_COUNT
    return min(len(site_peer_ids), GATEWAY_COUNT, max(MIN_GATEWAY_COUNT, count))


def has_thin_link(context: PeerContext, peer_id: int) -> bool:
    """Return whether the site of peer_id is congested, or states too little for a hub and GATEWAY_COUNT gateways."""
    if (member := context.roster.by_id.get(peer_id)) is None:
        return False
    is_slow = member.hub_bytes_per_second < GATEWAY_COUNT * GATEWAY_BYTES_PER_SECOND
    return (is_slow and context.roster.has_slow_link(peer_id)) or member.site in context.congested_sites


def crosses_thin_link(context: PeerContext, peer_id: int) -> bool:
    """Return whether the path to peer_id leaves or enters a site with has_thin_link."""
    is_thin = has_thin_link(context, context.peer_id) or has_thin_link(context, peer_id)
    return is_thin and not context.is_in_site(peer_id)


def select_gateways(roster: Roster, site_peer_ids: Sequence[int], live_peers: int) -> list[int]:
    """Return the first peers of a site. Peers that missed the liveness check come last."""
    live = (peer_id for peer_id in site_peer_ids if has_bit(live_peers, peer_id))
    absent = (peer_id for peer_id in site_peer_ids if not has_bit(live_peers, peer_id))
    return list(islice(chain(live, absent), count_gateways(roster, site_peer_ids)))
