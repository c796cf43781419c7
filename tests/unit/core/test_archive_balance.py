"""The archive's load on each peer, for any site sizes, and the copies of earlier placements."""

import random
from collections import Counter
from itertools import islice

import pytest

from hubfleet.archive.placement import ARCHIVE_COPY_COUNT, Placement, assign_holders
from tests.unit.core.builders import create_roster
from tests.unit.core.test_placement import change_roster, list_holder_sets

ROUND_COUNT = 2000


def compute_load_factor(roster, holder_sets):
    """Return the most rounds on one peer, as a multiple of the mean."""
    counts = Counter(peer_id for holders in holder_sets for peer_id in holders)
    return max(counts.values()) * len(roster.members) / counts.total()


def count_sites(roster, holders):
    return len({roster.by_id[peer_id].site for peer_id in holders})


def select_version_2_holders(roster, ring):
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
    holder_sets = list_holder_sets(roster, ROUND_COUNT)
    assert compute_load_factor(roster, holder_sets) <= 3
    assert {len(holders) for holders in holder_sets} == {ARCHIVE_COPY_COUNT}
    assert min(count_sites(roster, holders) for holders in holder_sets) >= min_site_count


@pytest.mark.parametrize("seed", range(10))
def test_load_stays_bounded_for_random_sites_and_removals(seed):
    rng = random.Random(seed)
    roster = create_roster(20, *(int(rng.paretovariate(0.7)) % 40 + 1 for _ in range(rng.randint(1, 8))))
    roster = change_roster(
        roster, rng.randrange(3), rng.sample(sorted(roster.by_id), len(roster.members) // 3)
    )
    assert compute_load_factor(roster, list_holder_sets(roster, ROUND_COUNT)) <= 3


@pytest.mark.parametrize("outside_count", [2, 3, 4, 5, 20])
def test_every_round_spans_two_sites_if_a_twelfth_is_outside_the_largest(outside_count):
    rng = random.Random(outside_count)
    for _ in range(100):
        sites = ["largest"] * rng.choice((11 * outside_count, rng.randint(outside_count, 11 * outside_count)))
        sites += [f"site-{rng.randrange(outside_count)}" for _ in range(outside_count)]
        rng.shuffle(sites)
        table = assign_holders(sites)
        assert all(len({sites[index] for index in holders}) >= 2 for holders in table)
        assert (
            max(Counter(index for holders in table for index in holders).values()) <= 3 * ARCHIVE_COPY_COUNT
        )


def test_added_peer_moves_few_copies_in_a_fleet_at_the_load_limit():
    roster = create_roster(40, 30, 20, 9, 1)
    pairs = zip(list_holder_sets(roster), list_holder_sets(change_roster(roster, added_count=1)), strict=True)
    assert sum(len(after - before) for before, after in pairs) < 0.1 * ROUND_COUNT * ARCHIVE_COPY_COUNT


@pytest.mark.parametrize(
    ("site_sizes", "max_moved_share"), [((5, 4, 3, 1), 0.0), ((13,) * 30, 0.0), ((40, 30, 20, 9, 1), 0.3)]
)
def test_copies_of_version_2_mostly_stay_and_are_searched_first(site_sizes, max_moved_share):
    roster = create_roster(*site_sizes)
    placement, moved_count = Placement(roster), 0
    for number in range(500):
        former = select_version_2_holders(roster, list(placement.iterate_peers(number)))
        moved_count += len(set(former) - set(placement.select_holders(number, lambda _: True)))
        assert set(former) <= set(islice(placement.iterate_former_holders(number), 2 * ARCHIVE_COPY_COUNT))
    assert moved_count <= max_moved_share * 500 * ARCHIVE_COPY_COUNT


def test_holders_before_a_roster_change_are_searched():
    roster = create_roster(*[4] * 50)
    placement = Placement(change_roster(roster, added_count=20, removed=range(0, 200, 10)))
    for number, holders in enumerate(list_holder_sets(roster, 500)):
        assert len(holders.intersection(placement.iterate_former_holders(number))) >= min(
            3, sum(peer_id % 10 > 0 for peer_id in holders)
        )
