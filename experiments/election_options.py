"""Cycle-level comparison of frequency caps for the hub election, on graphs drawn as the overlay draws them."""

import random
import statistics
import sys

from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.overlay import election
from hubfleet.overlay.gateways import select_gateways

MAX_CYCLE_COUNT = 20
SEED_COUNT = 6


def draw_links(roster, rng):
    links = {member.id: set() for member in roster.members}
    gateways = [peer_id for site in roster.by_site.values() for peer_id in select_gateways(site, 0)]
    for member in roster.members:
        site = [peer_id for peer_id in roster.by_site[member.site] if peer_id != member.id]
        others = [item for item in rng.sample(gateways, 20) if roster.by_id[item].site != member.site]
        for peer_id in rng.sample(site, 2) + others[:3] if member.id in gateways else rng.sample(site, 3):
            links[member.id].add(peer_id)
            links[peer_id].add(member.id)
    return links


def run_election(roster, links, seed):
    """Return the cycle count, the share of peers with the commonest hubs, the would-be coordinators and the hubs."""
    peers = {item: election.Election(item, roster, 1, 0, bytes([seed] * 8), 100.0) for item in links}
    cycle_count, has_changed = 0, True
    while has_changed and cycle_count < MAX_CYCLE_COUNT:
        caches = {item: peer.build_cache(links[item]) for item, peer in peers.items()}
        changes = [peer.run_cycle([(n, caches[n]) for n in links[item]], 0.0) for item, peer in peers.items()]
        cycle_count, has_changed = cycle_count + 1, any(changes)
    views = [tuple(peer.hubs) for peer in peers.values()]
    hubs = statistics.mode(views)
    coordinator_count = sum(view[0] == item for item, view in enumerate(views))
    return cycle_count, round(views.count(hubs) / len(views), 2), coordinator_count, hubs


if __name__ == "__main__":
    peer_count, site_count, election.FREQUENCY_CAP = map(int, sys.argv[1:])
    members = tuple(Member(index, f"p{index}", f"s{index % site_count}", "") for index in range(peer_count))
    roster = Roster(members, Settings())
    links = draw_links(roster, random.Random(0))
    cycles, shares, coordinators, hubs = zip(
        *(run_election(roster, links, seed) for seed in range(SEED_COUNT)), strict=True
    )
    distinct_count = len({hub for item in hubs for hub in item})
    print(
        sys.argv[1:],
        f"{cycles=} {shares=} {coordinators=} distinct hubs {distinct_count}/{sum(map(len, hubs))}",
    )
