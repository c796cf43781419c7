"""Cycle-level comparison of ways to count frequencies in the hub election. See journal/hub-election.md.

python -m experiments.election_options FLEET OPTION SEED_COUNT

FLEET is a file in benchmarks/fleets without its suffix, or SITESxPEERS for equal sites with 20 hubs. OPTION is a
number of counting cycles, or "local" for the published rule, by which a gateway uses only its own latest count.
"""

import statistics
import sys
from collections import Counter

import msgspec

from hubfleet.overlay import election
from tests.unit.core.builders import create_roster
from tests.unit.core.election_overlay import Overlay, load_roster

MAX_CYCLE_COUNT = 20


def use_local_counts():
    run_cycle = election.Election.run_cycle

    def run_local_cycle(self, caches, status):
        self._frequencies.clear()
        caches = [msgspec.structs.replace(item, frequencies=(0,) * len(item.entries)) for item in caches]
        return run_cycle(self, caches, status)

    election.Election.run_cycle = run_local_cycle
    election.COUNTING_CYCLE_COUNT = 2 * MAX_CYCLE_COUNT


def run_election(roster, seed):
    """Return the cycle from which the gateways have one set of hubs, or None, and the commonest set."""
    overlay, agreed_cycle = Overlay(roster, seed), None
    for cycle in range(1, MAX_CYCLE_COUNT + 1):
        has_ended = not overlay.run_cycles(1)
        hub_sets = Counter(frozenset(overlay.elections[peer_id].hubs) for peer_id in overlay.gateways)
        agreed_cycle = (agreed_cycle or cycle) if len(hub_sets) == 1 else None
        if has_ended:
            break
    return agreed_cycle, hub_sets.most_common(1)[0][0]


def main(fleet, option, seed_count):
    if fleet[0].isdigit():
        site_count, site_size = map(int, fleet.split("x"))
        roster = create_roster(*[site_size] * site_count, hub_count=20)
    else:
        roster = load_roster(fleet)
    if option == "local":
        use_local_counts()
    else:
        election.COUNTING_CYCLE_COUNT = int(option)
    cycles, differences, site_counts = Counter(), [], Counter()
    for seed in range(int(seed_count)):
        cycle, hubs = run_election(roster, seed)
        sites = {roster.by_id[hub].site for hub in hubs}
        by_seed = election.Election(0, roster, 1, 0, seed.to_bytes(8, "little")).extend_hubs([], roster.by_id)
        cycles[cycle] += 1
        differences.append(len(sites - {roster.by_id[hub].site for hub in by_seed}))
        site_counts.update(sites)
    counts = [site_counts[site] for site, ids in roster.by_site.items() if ids[0] in roster.well_connected]
    print(
        f"{fleet} {option}: runs by cycle count {dict(cycles)}; {statistics.mean(differences):.1f} of "
        f"{roster.hub_count} hub sites differ from the seed's order; elections per fast site {min(counts)} to "
        f"{max(counts)}, mean {statistics.mean(counts):.1f}"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
