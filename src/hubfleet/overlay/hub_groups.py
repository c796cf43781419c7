"""Which hubs a site of a large fleet sends its batch to. No I/O.

If every site reached every hub and the coordinator, their handshakes and messages would grow with the number of sites.
So the hubs form groups, and a site uploads to one group and submits through one hub of it. In the Reduce phase, each
hub then adds one partial sum per group. See journal/large-fleet-roles.md.
"""

import math
from collections.abc import Sequence

from hubfleet.ledger.roster import Roster
from hubfleet.overlay.plan import Plan, is_large_plan, list_shard_hubs

MAX_PARTIAL_SUM_BYTES = 4 * 2**20
"""What one hub receives of the other groups, which is not overlapped with the uploads."""


def list_upload_hubs(roster: Roster, site: str, hubs: Sequence[int], vector_size: int) -> Sequence[int]:
    """Return the group of site. A hub has sites / groups + 2 * groups connections, which this minimizes."""
    if not is_large_plan(hubs):
        return hubs
    hubs = list_shard_hubs(hubs)
    max_count = min(math.isqrt(len(roster.by_site) // 2), MAX_PARTIAL_SUM_BYTES * len(hubs) // vector_size)
    count = len(hubs) // math.ceil(len(hubs) / max(1, max_count))
    return hubs[_get_hub_index(roster, site, hubs) % count :: count]


def select_verifier(roster: Roster, site: str, plan: Plan) -> int:
    """Return the peer that verifies the signatures of the batches of site."""
    hubs = list_shard_hubs(plan.hubs)
    return hubs[_get_hub_index(roster, site, hubs)] if is_large_plan(plan.hubs) else plan.coordinator


def _get_hub_index(roster: Roster, site: str, hubs: Sequence[int]) -> int:
    return [*roster.by_site, site].index(site) % len(hubs)
