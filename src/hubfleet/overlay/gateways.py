"""Which peers of a site keep links to other sites. No I/O.

Control traffic is per link, so a site's share of it would otherwise grow with its size. A gateway has no
authority: any peer that hears no quorum dials other sites too. See journal/control-traffic.md.
"""

from collections.abc import Sequence
from itertools import chain, islice

from hubfleet.ledger.bitmap import has_bit

GATEWAY_COUNT = 6


def select_gateways(site_peer_ids: Sequence[int], live_peers: int) -> list[int]:
    """Return the first GATEWAY_COUNT peers of a site. Peers that missed the liveness check come last."""
    live = (peer_id for peer_id in site_peer_ids if has_bit(live_peers, peer_id))
    absent = (peer_id for peer_id in site_peer_ids if not has_bit(live_peers, peer_id))
    return list(islice(chain(live, absent), GATEWAY_COUNT))
