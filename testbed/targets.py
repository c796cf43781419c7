"""Resolves the role that a fault names to peers, and a partition's shape to pairs of sites."""

import itertools
import random
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from hubfleet.api.schema import Status
from hubfleet.errors import UnavailableError
from testbed.network.provider import SitePair
from testbed.run_state import RunState
from testbed.scenario import Fault, PartitionShape

STATUS_TIMEOUT_SECONDS = 2.0
PLAN_TARGETS = ("hub", "coordinator", "all_hubs")
SEEDED_TARGETS = ("all_peers", "random_peers", "sites")


def select_plan_peers(target: str, plan: Status) -> list[str]:
    """Resolve one of PLAN_TARGETS. "hub" is the first hub that is not the coordinator."""
    if target == "all_hubs":
        return plan.hubs
    if target == "coordinator":
        return [plan.coordinator] if plan.coordinator else []
    return [hub for hub in plan.hubs if hub != plan.coordinator][:1]


def select_sites(
    site_by_peer: Mapping[str, str],
    share: float,
    rng: random.Random,
    required: Collection[str] = (),
    excluded: Collection[str] = (),
) -> set[str]:
    """Extend required with random sites, as long as all of them have at most that share of the peers."""
    sizes = Counter(site_by_peer.values())
    candidates = [site for site in sizes if site not in required and site not in excluded]
    sites, peer_count = set(required), sum(sizes[site] for site in required)
    for site in rng.sample(candidates, len(candidates)):
        if peer_count + sizes[site] <= round(share * len(site_by_peer)):
            sites.add(site)
            peer_count += sizes[site]
    return sites


def select_seeded_peers(fault: Fault, site_by_peer: Mapping[str, str], rng: random.Random) -> list[str]:
    """Resolve one of SEEDED_TARGETS, which do not depend on the state of the fleet."""
    names = list(site_by_peer)
    if fault.target == "all_peers":
        return names
    if fault.target == "random_peers":
        return rng.sample(names, max(1, round(fault.share * len(names))))
    sites = fault.sites or select_sites(site_by_peer, fault.share, rng)
    return [name for name in names if site_by_peer[name] in sites]


def build_blocked_pairs(
    shape: PartitionShape, side: Collection[str], sites: Iterable[str], rng: random.Random
) -> set[SitePair]:
    """Return the pairs that separate the sites of side from the other sites."""
    others = [site for site in dict.fromkeys(sites) if site not in side]
    if not others:
        return set()
    if shape == "two_sites":
        side, others = [min(side)], [rng.choice(others)]
    pairs = set(itertools.product(side, others))
    if shape == "three_way":
        pairs.update(itertools.product(others[::2], others[1::2]))
    return pairs if shape == "one_way" else pairs | {(b, a) for a, b in pairs}


class RoleFinder:
    """Asks the peers who has which role. Every answer is a snapshot, and may be empty."""

    def __init__(self, state: RunState) -> None:
        self._state = state
        self._clients = {n: state.fleet.create_client(n, STATUS_TIMEOUT_SECONDS) for n in state.fleet.names}

    def _fetch_status(self, name: str) -> Status | None:
        with suppress(UnavailableError):
            return self._clients[name].get_status()
        return None

    def _fetch_statuses(self, names: Iterable[str]) -> list[Status]:
        with ThreadPoolExecutor(8) as pool:
            responsive = set(self._state.list_responsive())
            return list(filter(None, pool.map(self._fetch_status, (n for n in names if n in responsive))))

    def fetch_plan(self) -> Status | None:
        """Return the status of a peer that holds the latest round and knows the hubs of the next."""
        state = self._state
        current = [name for name in state.list_responsive() if state.get_round(name) == state.latest_round]
        status = self._fetch_status(random.choice(current)) if current else None
        return status if status and status.state == "active" and status.hubs else None

    def find_busiest(self, fault: Fault, plan: Status) -> Status | None:
        """Return the hub that holds most updates, or that relay of the largest site without a hub."""
        if fault.target == "relay":
            site_by_peer = self._state.fleet.site_by_peer
            sizes, hub_sites = Counter(site_by_peer.values()), {site_by_peer[hub] for hub in plan.hubs}
            site = max(sizes, key=lambda site: (site not in hub_sites, sizes[site]))
            statuses = self._fetch_statuses(name for name in site_by_peer if site_by_peer[name] == site)
            statuses = [status for status in statuses if "relay" in status.roles]
        else:
            statuses = self._fetch_statuses(plan.hubs)
        return max(statuses, key=lambda status: status.held_update_count, default=None)

    def select_peers(self, fault: Fault, rng: random.Random) -> list[str]:
        site_by_peer, names = self._state.fleet.site_by_peer, self._state.fleet.names
        if fault.target in SEEDED_TARGETS:
            return select_seeded_peers(fault, site_by_peer, rng)
        plan = self.fetch_plan()
        if plan is None:
            return []
        if fault.target in PLAN_TARGETS:
            return select_plan_peers(fault.target, plan)
        if fault.target == "half_of_hubs":
            hub_sites = list(dict.fromkeys(site_by_peer[hub] for hub in plan.hubs))
            half = max(1, len(hub_sites) // 2)
            sites = select_sites(site_by_peer, fault.share, rng, hub_sites[:half], hub_sites[half:])
            return [name for name in names if site_by_peer[name] in sites]
        busiest = self.find_busiest(fault, plan)
        return [busiest.peer] if busiest else []
