"""The share of a large fleet's work that each hub gets."""

import math
from collections import Counter

import pytest

from hubfleet.overlay.hub_groups import MAX_PARTIAL_SUM_BYTES, list_upload_hubs, select_verifier
from hubfleet.overlay.plan import MIN_LARGE_HUB_COUNT, Plan, split_into_shards
from tests.unit.core.builders import create_roster


def count_connections(site_count, hub_count, vector_size):
    """Return the sites per hub, and the distinct groups."""
    roster, hubs = create_roster(*[1] * site_count), tuple(range(hub_count))
    groups = {site: list_upload_hubs(roster, site, hubs, vector_size) for site in roster.by_site}
    for site, group in groups.items():
        assert select_verifier(roster, site, Plan(1, hubs[0], hubs, 1)) in group
    return Counter(hub for group in groups.values() for hub in group), set(groups.values())


def test_small_plan_uses_every_hub_and_the_coordinator_verifies():
    roster, hubs = create_roster(*[1] * 300), tuple(range(MIN_LARGE_HUB_COUNT - 1))
    assert list_upload_hubs(roster, "s7", hubs, 10**6) == hubs == tuple(split_into_shards(100, hubs))
    assert select_verifier(roster, "s7", Plan(1, 3, hubs, 1)) == 3


@pytest.mark.parametrize(("site_count", "hub_count"), [(300, 20), (750, 32), (3000, 63)])
def test_connections_of_a_hub_grow_with_the_square_root_of_the_sites(site_count, hub_count):
    site_counts, groups = count_connections(site_count, hub_count, 10**6)
    assert site_counts.keys() == set(range(1, hub_count)) == split_into_shards(100, range(hub_count)).keys()
    assert max(site_counts.values()) + len(groups) < 4 * math.sqrt(site_count)
    assert sum(map(len, groups)) == hub_count - 1


@pytest.mark.parametrize("vector_size", [10**6, 10**7, 4 * 10**7, 8 * 10**7, 4 * 10**8])
def test_partial_sums_stay_small_and_the_intake_stays_even(vector_size):
    site_counts, groups = count_connections(300, 20, vector_size)
    assert (len(groups) - 1) * vector_size / 19 <= MAX_PARTIAL_SUM_BYTES
    intakes = [site_counts[hub] / len(group) for group in groups for hub in group]
    assert max(intakes) < 1.1 * 300 / 19
