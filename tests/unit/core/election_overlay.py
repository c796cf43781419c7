"""Runs one Election per peer in synchronous cycles, over links that are drawn as overlay/links.py draws them."""

import csv
import random
from collections import Counter
from pathlib import Path

from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.overlay import links
from hubfleet.overlay.election import Election, Status
from hubfleet.overlay.gateways import select_gateways

FLEET_DIRECTORY = Path(__file__).parents[3] / "benchmarks" / "fleets"


def load_roster(name, has_rates=True, **settings):
    members = []
    with (FLEET_DIRECTORY / f"{name}.csv").open() as file:
        for row in csv.DictReader(file):
            rates = (float(row["uplink_mbit"]), float(row["downlink_mbit"])) if has_rates else ()
            for peer_id in range(len(members), len(members) + int(row["peer_count"])):
                members.append(Member(peer_id, f"p{peer_id}", row["site"], "", *rates))
    return Roster(tuple(members), Settings(**settings))


class Overlay:
    def __init__(self, roster, seed=0, attempt=0, previous_hubs=()):
        self.roster = roster
        self.rng = random.Random(seed)
        self.gateways = [
            item for site in roster.by_site.values() for item in select_gateways(roster, site, 0)
        ]
        self.statuses = dict.fromkeys(roster.by_id, Status.INTERIOR)
        if len(roster.by_site) > 1:
            self.statuses.update(dict.fromkeys(self.gateways, Status.REACHABLE))
        self.links = {peer_id: set() for peer_id in roster.by_id}
        self.draw_links(roster.by_id)
        self.start_election(seed, attempt, previous_hubs)

    def draw_links(self, side):
        """Replace the links of the peers in side by links among them."""
        by_id, side = self.roster.by_id, set(side)
        gateways = [peer_id for peer_id in self.gateways if peer_id in side]
        gateway_set = set(gateways)
        self.links.update({peer_id: set() for peer_id in side})
        for peer_id in sorted(side):
            site = by_id[peer_id].site
            local = [item for item in self.roster.by_site[site] if item != peer_id and item in side]
            if peer_id in gateway_set:
                remote = [item for item in self._draw_peers(gateways, 32) if by_id[item].site != site]
                local_count = min(links.DIALLED_SITE_LINK_COUNT, len(local))
                remote = remote[: min(links.DIALLED_LINK_COUNT - local_count, links.REMOTE_DEGREE // 2)]
                neighbours = remote + self._draw_peers(local, links.DIALLED_LINK_COUNT - len(remote))
            else:
                neighbours = self._draw_peers(local, links.INTERIOR_LINK_COUNT)
            for neighbour in neighbours:
                self.links[peer_id].add(neighbour)
                self.links[neighbour].add(peer_id)

    def _draw_peers(self, peer_ids, count):
        return self.rng.sample(peer_ids, min(count, len(peer_ids)))

    def start_election(self, seed, attempt=0, previous_hubs=()):
        """Each peer starts with a cache that lists only itself, before any message."""
        self.elections, self.caches = {}, {}
        for peer_id in self.links:
            self.start_peer(peer_id, seed, attempt, previous_hubs)

    def start_peer(self, peer_id, seed=0, attempt=0, previous_hubs=()):
        election = Election(peer_id, self.roster, 1, attempt, seed.to_bytes(8, "little"))
        election.previous_hubs = previous_hubs
        election.run_cycle([], self.statuses[peer_id])
        self.elections[peer_id], self.caches[peer_id] = election, election.build_cache()

    def remove_peer(self, peer_id):
        del self.elections[peer_id]
        for neighbour in self.links.pop(peer_id):
            self.links[neighbour].remove(peer_id)

    def run_cycles(self, cycle_count, is_refresh=False):
        """Return the number of peers that broadcast in the last cycle."""
        sent = {}
        for _ in range(cycle_count):
            sent = {}
            for peer_id, election in self.elections.items():
                if is_refresh:
                    election.refresh()
                caches = [self.caches[neighbour] for neighbour in self.links[peer_id]]
                if election.run_cycle(caches, self.statuses[peer_id]):
                    sent[peer_id] = election.build_cache()
            self.caches.update(sent)
        return len(sent)

    def count_hub_lists(self, peer_ids=None):
        return Counter(tuple(self.elections[peer_id].hubs) for peer_id in peer_ids or self.elections)

    def elect_hubs(self, cycle_count=8, is_refresh=False):
        self.run_cycles(cycle_count, is_refresh)
        hub_lists = self.count_hub_lists()
        assert len(hub_lists) == 1, f"the peers disagree after {cycle_count} cycles: {hub_lists}"
        return next(iter(hub_lists))
