"""What the sites' link rates alone allow, whatever the software does."""

import math

import numpy as np

from hubfleet.codec.chunks import MAX_EXACT_VALUE_COUNT
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.model.layout import Layout

COMPACT_BATCH_SHARE, COMPACT_CHANGE_SHARE = 2.2 / 32, 3.1 / 32
"""Of a rounded tensor's raw size. The first is for a site of the mean size. See journal/chunk-format.md."""


def estimate_round_sizes(layout: Layout, is_compact: bool) -> tuple[float, float]:
    """Return the bytes of a site's batch and of the round's change, if no tensor is frozen."""
    names = layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1) if is_compact else ()
    rounded = sum(len(layout.tensor_ranges[name]) for name in names)
    raw = layout.vector_size - rounded
    return raw + COMPACT_BATCH_SHARE * rounded, raw + COMPACT_CHANGE_SHARE * rounded


def compute_link_bound(roster: Roster, batch_size: float, change_size: float) -> float:
    """Return the seconds that one round takes at least, if each site sends a batch and receives the change.

    The hubs are assumed to be at the sites with the fastest downlinks, one per site.
    """
    links = list_site_links(roster)
    uplinks = [link.uplink_bytes_per_second for link in links]
    downlinks = sorted((link.downlink_bytes_per_second for link in links), reverse=True)
    collect_seconds = max(1 / min(uplinks), len(links) / sum(downlinks[: roster.hub_count]))
    dissemination_seconds = max(1 / min(downlinks), (len(links) - 1) / sum(uplinks))
    return batch_size * collect_seconds + change_size * dissemination_seconds


def compute_catch_up_bound(settings: Settings, download_seconds: float, change_seconds: float) -> float:
    """Return the longest time for which a returning site lacks a round, if further rounds commit meanwhile.

    The arguments are its times for the model and for one round's change. See journal/return-before-a-commit.md.
    """
    if download_seconds <= settings.round_period:  # It restarts or finishes, whichever is sooner.
        return download_seconds + min(download_seconds, change_seconds) / 2
    commit_count = math.ceil(download_seconds / settings.round_period) if settings.round_period else math.inf
    return download_seconds + min(download_seconds, commit_count * change_seconds)


def find_slowest_quorum(roster: Roster) -> list[Member]:
    """Return one member of each of the sites with the least total uplink that are a quorum without some other site.

    They commit during the outage of the others, and are then the only sources. The list is empty if there are none.
    """
    rates = np.full(len(roster.members), math.inf)  # The least total uplink, by the number of peers.
    rates[0], steps = 0.0, []
    for link in list_site_links(roster):
        size, with_site = len(roster.by_site[link.site]), np.full_like(rates, math.inf)
        with_site[size:] = rates[:-size] + link.uplink_bytes_per_second
        steps.append((link, size, with_site < rates))
        rates = np.minimum(rates, with_site)
    peer_count = min(range(roster.quorum_size, len(rates)), key=lambda count: rates[count], default=0)
    links = []
    for link, size, is_included in reversed(steps):
        if is_included[peer_count]:
            links.append(link)
            peer_count -= size
    return links[::-1]


def list_site_links(roster: Roster) -> list[Member]:
    """Return one member of each site. All members of a site have the same link rates."""
    return [roster.by_id[peer_ids[0]] for peer_ids in roster.by_site.values()]
