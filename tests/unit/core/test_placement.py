from collections import Counter

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.archive.placement import ARCHIVE_COPY_COUNT, MAX_ENTRY_COUNT, ReplicaPlacement
from hubfleet.ledger.change import Change, CommittedChange, SignedChange, apply_changes
from hubfleet.ledger.ranking import mix_seed, shuffle_peers
from hubfleet.ledger.roster import Member
from tests.unit.core.builders import create_roster

SEEDED = settings(derandomize=True, database=None, deadline=None, max_examples=300)
ROSTERS = st.lists(st.integers(1, 6), min_size=1, max_size=9).map(lambda sizes: create_roster(*sizes))
ROUND_NUMBERS = st.integers(0, 2**48)


def draw_subset(data, peer_ids):
    return {peer_id for peer_id in sorted(peer_ids) if data.draw(st.integers(0, 3))}


@SEEDED
@given(ROSTERS, ROUND_NUMBERS, st.data())
def test_replica_is_selected_in_every_subset_that_contains_it(roster, round_number, data):
    placement, available = ReplicaPlacement(roster), draw_subset(data, roster.by_id)
    subset = draw_subset(data, available)
    replicas = set(placement.select_replicas(round_number, available.__contains__))
    assert replicas & subset <= set(placement.select_replicas(round_number, subset.__contains__))


@SEEDED
@given(ROSTERS, ROUND_NUMBERS, st.data())
def test_replicas_are_distinct_available_peers_in_as_many_sites_as_possible(roster, round_number, data):
    placement, available = ReplicaPlacement(roster), draw_subset(data, roster.by_id)
    replicas = placement.select_replicas(round_number, available.__contains__)
    assert set(replicas) <= available
    assert len(replicas) == len(set(replicas)) == min(ARCHIVE_COPY_COUNT, len(available))
    site_count = len({roster.by_id[peer_id].site for peer_id in available})
    max_entry_count = round(max(map(placement.get_share, roster.by_id)) * len(roster.members))
    # The load limit has priority over the sites: see test_archive_balance.py.
    if len(roster.members) <= 15 or max_entry_count < MAX_ENTRY_COUNT:
        assert len({roster.by_id[peer_id].site for peer_id in replicas}) == min(
            ARCHIVE_COPY_COUNT, site_count
        )


def test_rounds_are_spread_evenly_over_single_peer_sites():
    placement, round_counts = ReplicaPlacement(create_roster(*[1] * 20)), Counter()
    for round_number in range(2000):
        round_counts.update(placement.select_replicas(round_number, lambda peer_id: True))
    expected_count = 2000 * ARCHIVE_COPY_COUNT / 20
    assert all(0.8 < round_counts[peer_id] / expected_count < 1.2 for peer_id in range(20))


def change_roster(roster, added_count=0, removed=()):
    peer_ids = range(roster.id_count, roster.id_count + added_count)
    members = tuple(Member(item, f"p{item}", f"s{item}", f"p{item}.invalid:1") for item in peer_ids)
    change = Change(roster.version, roster.digest, 100, members, tuple(removed))
    return apply_changes(roster, [CommittedChange(1, SignedChange(msgspec.msgpack.encode(change), b""))])


def list_replica_sets(roster, round_count=2000):
    placement = ReplicaPlacement(roster)
    return [set(placement.select_replicas(number, lambda peer_id: True)) for number in range(round_count)]


def test_first_roster_keeps_the_placement_of_store_version_1():
    roster = create_roster(3, 4, 2, 5)
    ring = shuffle_peers(roster.by_id, seed=0)
    for round_number in range(100):
        start = mix_seed(0, round_number) % len(ring)
        assert list(ReplicaPlacement(roster).iterate_peers(round_number)) == ring[start:] + ring[:start]


def test_removal_moves_only_rounds_of_the_removed_peer_and_under_twice_its_share():
    roster = create_roster(*[1] * 40)
    pairs = list(
        zip(list_replica_sets(roster), list_replica_sets(change_roster(roster, removed=[7])), strict=True)
    )
    assert all(before == after for before, after in pairs if 7 not in before)
    assert sum(len(after - before) for before, after in pairs) < 2 * sum(7 in before for before, _ in pairs)


def test_new_peers_take_their_share_and_little_else_moves():
    roster = create_roster(*[1] * 40)
    before, after = list_replica_sets(roster), list_replica_sets(change_roster(roster, added_count=4))
    share = 2000 * ARCHIVE_COPY_COUNT / 44
    assert all(0.7 < sum(peer_id in replicas for replicas in after) / share < 1.3 for peer_id in range(44))
    assert sum(len(new - old) for old, new in zip(before, after, strict=True)) < 2 * 4 * share
