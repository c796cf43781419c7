from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.distribution.placement import ARCHIVE_COPY_COUNT, Placement
from tests.unit.core.builders import create_roster

SEEDED = settings(derandomize=True, database=None, deadline=None, max_examples=300)
ROSTERS = st.lists(st.integers(1, 6), min_size=1, max_size=9).map(lambda sizes: create_roster(*sizes))
ROUND_NUMBERS = st.integers(0, 2**48)


def draw_subset(data, peer_ids):
    return {peer_id for peer_id in sorted(peer_ids) if data.draw(st.integers(0, 3))}


@SEEDED
@given(ROSTERS, ROUND_NUMBERS, st.data())
def test_holder_is_selected_in_every_subset_that_contains_it(roster, round_number, data):
    placement, available = Placement(roster), draw_subset(data, roster.by_id)
    subset = draw_subset(data, available)
    holders = set(placement.select_holders(round_number, available.__contains__))
    assert holders & subset <= set(placement.select_holders(round_number, subset.__contains__))


@SEEDED
@given(ROSTERS, ROUND_NUMBERS, st.data())
def test_holders_are_distinct_available_peers_in_as_many_sites_as_possible(roster, round_number, data):
    available = draw_subset(data, roster.by_id)
    holders = Placement(roster).select_holders(round_number, available.__contains__)
    assert set(holders) <= available
    assert len(holders) == len(set(holders)) == min(ARCHIVE_COPY_COUNT, len(available))
    site_count = len({roster.by_id[peer_id].site for peer_id in available})
    assert len({roster.by_id[peer_id].site for peer_id in holders}) == min(ARCHIVE_COPY_COUNT, site_count)


def test_rounds_are_spread_evenly_over_single_peer_sites():
    placement, round_counts = Placement(create_roster(*[1] * 20)), Counter()
    for round_number in range(2000):
        round_counts.update(placement.select_holders(round_number, lambda peer_id: True))
    expected_count = 2000 * ARCHIVE_COPY_COUNT / 20
    assert all(0.8 < round_counts[peer_id] / expected_count < 1.2 for peer_id in range(20))
