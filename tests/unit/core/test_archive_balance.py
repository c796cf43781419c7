"""The archive's load on each peer, for any site sizes, and the copies of earlier placements."""

import random
from collections import Counter
from itertools import islice

import pytest

from hubfleet.archive.placement import ARCHIVE_COPY_COUNT, ReplicaPlacement, assign_replicas
from tests.unit.core.builders import create_roster
from tests.unit.core.test_placement import change_roster, list_replica_sets

ROUND_COUNT = 2000


def compute_load_factor(roster, replica_sets):
    """Return the most rounds on one peer, as a multiple of the mean."""
    counts = Counter(peer_id for replicas in replica_sets for peer_id in replicas)
    return max(counts.values()) * len(roster.members) / counts.total()


def count_sites(roster, replicas):
    return len({roster.by_id[peer_id].site for peer_id in replicas})


def select_version_2_replicas(roster, ring):
    """Store versions 1 and 2 took the first peer of each site on the ring, and then the nearest others."""
    firsts = {}
    for peer_id in ring:
        firsts.setdefault(roster.by_id[peer_id].site, peer_id)
    return list(dict.fromkeys([*firsts.values(), *ring]))[:ARCHIVE_COPY_COUNT]


@pytest.mark.parametrize(
    ("site_sizes", "min_site_count"),
    [
        ((40, 30, 20, 9, 1), 3),
        ((90, 10), 2),
        ((88, *[1] * 12), 2),
        ((14, 1), 2),
        ((99, 1), 1),  # A second site for every round would put 20 times the mean on the lone peer.
        ((20, 20, 20, 20, 20), 5),
        ((60, 2, 2, 2, 2), 2),
    ],
)
def test_no_peer_holds_over_three_times_the_mean(site_sizes, min_site_count):
    roster = create_roster(*site_sizes)
    replica_sets = list_replica_sets(roster, ROUND_COUNT)
    assert compute_load_factor(roster, replica_sets) <= 3
    assert {len(replicas) for replicas in replica_sets} == {ARCHIVE_COPY_COUNT}
    assert min(count_sites(roster, replicas) for replicas in replica_sets) >= min_site_count


@pytest.mark.parametrize("seed", range(10))
def test_load_stays_bounded_for_random_sites_and_removals(seed):
    rng = random.Random(seed)
    roster = create_roster(20, *(int(rng.paretovariate(0.7)) % 40 + 1 for _ in range(rng.randint(1, 8))))
    roster = change_roster(
        roster, rng.randrange(3), rng.sample(sorted(roster.by_id), len(roster.members) // 3)
    )
    assert compute_load_factor(roster, list_replica_sets(roster, ROUND_COUNT)) <= 3


@pytest.mark.parametrize("outside_count", [2, 3, 4, 5, 20])
def test_every_round_spans_two_sites_if_a_twelfth_is_outside_the_largest(outside_count):
    rng = random.Random(outside_count)
    for _ in range(100):
        sites = ["largest"] * rng.choice((11 * outside_count, rng.randint(outside_count, 11 * outside_count)))
        sites += [f"site-{rng.randrange(outside_count)}" for _ in range(outside_count)]
        rng.shuffle(sites)
        table = assign_replicas(sites)
        assert all(len({sites[index] for index in replicas}) >= 2 for replicas in table)
        assert (
            max(Counter(index for replicas in table for index in replicas).values()) <= 3 * ARCHIVE_COPY_COUNT
        )


def test_added_peer_moves_few_copies_in_a_fleet_at_the_load_limit():
    roster = create_roster(40, 30, 20, 9, 1)
    pairs = zip(
        list_replica_sets(roster), list_replica_sets(change_roster(roster, added_count=1)), strict=True
    )
    assert sum(len(after - before) for before, after in pairs) < 0.1 * ROUND_COUNT * ARCHIVE_COPY_COUNT


@pytest.mark.parametrize(
    ("site_sizes", "max_moved_share"), [((5, 4, 3, 1), 0.0), ((13,) * 30, 0.0), ((40, 30, 20, 9, 1), 0.3)]
)
def test_copies_of_version_2_mostly_stay_and_are_searched_first(site_sizes, max_moved_share):
    roster = create_roster(*site_sizes)
    placement, moved_count = ReplicaPlacement(roster), 0
    for number in range(500):
        former = select_version_2_replicas(roster, list(placement.iterate_peers(number)))
        moved_count += len(set(former) - set(placement.select_replicas(number, lambda _: True)))
        assert set(former) <= set(islice(placement.iterate_former_replicas(number), 2 * ARCHIVE_COPY_COUNT))
    assert moved_count <= max_moved_share * 500 * ARCHIVE_COPY_COUNT


def test_replicas_before_a_roster_change_are_searched():
    roster = create_roster(*[4] * 50)
    placement = ReplicaPlacement(change_roster(roster, added_count=20, removed=range(0, 200, 10)))
    for number, replicas in enumerate(list_replica_sets(roster, 500)):
        assert len(replicas.intersection(placement.iterate_former_replicas(number))) >= min(
            3, sum(peer_id % 10 > 0 for peer_id in replicas)
        )
