import dataclasses
import random
from collections import Counter

import msgspec

from hubfleet.dissemination.import_policy import (
    IMPORT_FAN_OUT,
    MAX_IMPORT_FAN_OUT,
    ImportPolicy,
    find_upstream,
    get_site_rank,
)
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ranking import shuffle_peers
from tests.unit.core.builders import build_next_record, create_ledger, create_roster

ROSTER = create_roster(4, 1, 1, 1, site_mbit={3: 1.0}, heartbeat_interval=2.0)
RANKED_PEERS = shuffle_peers(range(4), seed=1)
LOCAL, REMOTE, OTHER_REMOTE, SLOW_REMOTE = RANKED_PEERS[2], 4, 5, 6
ALL_CHUNKS = 0b1111


def create_target(roster, **fields):
    return Target.from_record(build_next_record(create_ledger(roster), **fields))


def create_policy(rank, absent=(), is_catch_up=False):
    target = create_target(ROSTER, live_peers=ROSTER.bitmap & ~make_bitmap(absent))
    return ImportPolicy(ROSTER, ROSTER.settings, ROSTER.by_id[RANKED_PEERS[rank]], target, is_catch_up)


def is_importing(policy, now):
    return bool(policy.split_sources({REMOTE: ALL_CHUNKS}, ALL_CHUNKS, (), now)[1])


def test_number_of_importers_doubles_per_heartbeat_without_local_progress():
    policies = [create_policy(rank) for rank in range(4)]
    importer_counts = [sum(is_importing(policy, now) for policy in policies) for now in (0.0, 1.9, 2.1, 4.1)]
    assert importer_counts == [1, 1, 2, 4]


def test_absent_peer_gives_up_its_rank():
    assert is_importing(create_policy(rank=1, absent=RANKED_PEERS[:1]), 0.0)
    assert not is_importing(create_policy(rank=0, absent=RANKED_PEERS[:1]), 0.0)


def test_hub_is_the_only_importer_of_a_delta_in_its_site():
    target = create_target(ROSTER, hubs=[RANKED_PEERS[3]], live_peers=ROSTER.bitmap)
    target = dataclasses.replace(target, parent=target.manifest)
    policies = [
        ImportPolicy(ROSTER, ROSTER.settings, ROSTER.by_id[peer_id], target, False)
        for peer_id in RANKED_PEERS
    ]
    assert [is_importing(policy, 0.0) for policy in policies] == [False, False, False, True]


def test_progress_over_the_lan_postpones_the_import():
    policy = create_policy(rank=1)
    for now in range(20):
        assert not is_importing(policy, now)
        policy.note_progress(LOCAL, now)
    assert is_importing(policy, 21.1)


def test_delay_starts_at_the_first_remote_offer_of_a_missing_chunk():
    policy = create_policy(rank=1)
    assert policy.split_sources({REMOTE: 0b0001}, 0b1110, (), 0.0) == ({}, {})
    assert [is_importing(policy, now) for now in (50.0, 52.1)] == [False, True]


def test_catch_up_waits_for_the_links_inside_the_site():
    policy = create_policy(rank=0, is_catch_up=True)
    assert [is_importing(policy, now) for now in (0.0, 0.9, 1.0)] == [False, False, True]


def test_importer_skips_chunks_that_the_site_has():
    sources = {LOCAL: 0b0011, REMOTE: ALL_CHUNKS}
    assert create_policy(rank=0).split_sources(sources, 0b0111, (), 0.0) == (
        {LOCAL: 0b0011},
        {REMOTE: 0b0100},
    )


def test_hub_takes_only_its_own_shard_from_a_slow_hub_before_a_stall():
    hub, target = RANKED_PEERS[0], create_target(ROSTER, live_peers=ROSTER.bitmap)
    manifest = msgspec.structs.replace(target.manifest, chunk_digests=(bytes(32),) * 4)
    target = dataclasses.replace(target, manifest=manifest, parent=manifest, hubs=(hub, SLOW_REMOTE))
    policy = ImportPolicy(ROSTER, ROSTER.settings, ROSTER.by_id[hub], target, is_catch_up=False)
    assert policy.split_sources({SLOW_REMOTE: ALL_CHUNKS}, ALL_CHUNKS, (), 0.0)[1] == {SLOW_REMOTE: 0b1100}


def test_slow_and_avoided_sources_are_used_only_after_a_stall():
    policy, sources = create_policy(rank=0), dict.fromkeys((REMOTE, OTHER_REMOTE, SLOW_REMOTE), ALL_CHUNKS)

    def list_remote_sources(now):
        return list(policy.split_sources(sources, ALL_CHUNKS, {OTHER_REMOTE}, now)[1])

    assert list_remote_sources(0.0) == [REMOTE]
    policy.note_progress(REMOTE, 2.0)
    assert list_remote_sources(4.9) == [REMOTE]
    assert list_remote_sources(5.1) == [REMOTE, OTHER_REMOTE, SLOW_REMOTE]


def test_importers_form_a_forest_below_the_hubs_with_slow_sites_as_leaves():
    roster = create_roster(*[3] * 20, site_mbit={4: 1.0, 9: 1.0})
    live_peers = roster.bitmap & ~make_bitmap(roster.by_site["s7"])
    target = create_target(roster, hubs=[0, 3], live_peers=live_peers)
    importers = [
        member
        for member in roster.members
        if get_site_rank(roster, member, 1, live_peers) == 0 and member.site not in ("s0", "s1", "s7")
    ]

    upstreams = {member.id: find_upstream(roster, member, target) for member in importers}

    assert [find_upstream(roster, roster.by_id[peer_id], target) for peer_id in (1, 4)] == [None, None]
    assert max(Counter(upstreams.values()).values()) == IMPORT_FAN_OUT
    assert not {roster.by_id[peer_id].site for peer_id in upstreams.values()} & {"s4", "s9"}
    for peer_id in upstreams:
        for _ in range(3):
            peer_id = upstreams.get(peer_id, peer_id)
        assert peer_id in (0, 3)
    assert {0, 3} <= set(upstreams.values())


def test_second_importer_stops_once_a_local_neighbour_has_a_chunk_first():
    policy = create_policy(rank=1)
    assert [is_importing(policy, now) for now in (0.0, 2.1)] == [False, True]
    assert policy.split_sources({LOCAL: 0b0001, REMOTE: ALL_CHUNKS}, ALL_CHUNKS, (), 2.2)[1] == {}
    assert policy.split_sources({LOCAL: 0b0001, REMOTE: ALL_CHUNKS}, ALL_CHUNKS, (), 4.3)[1] != {}


def test_outage_during_a_download_does_not_count_as_a_stall():
    target = create_target(ROSTER, live_peers=ROSTER.bitmap)
    manifest = msgspec.structs.replace(target.manifest, chunk_digests=(bytes(32),) * 4)
    target = dataclasses.replace(target, manifest=manifest)
    policy = ImportPolicy(ROSTER, ROSTER.settings, ROSTER.by_id[RANKED_PEERS[0]], target, is_catch_up=False)
    sources = dict.fromkeys((REMOTE, SLOW_REMOTE), ALL_CHUNKS)
    policy.split_sources(sources, 0b1110, (), 0.0)
    policy.split_sources({}, 0b1110, (), 10.0)
    assert list(policy.split_sources(sources, 0b1110, (), 100.0)[1]) == [REMOTE]


def test_importers_of_many_slow_sites_share_the_fast_ones():
    roster = create_roster(*[20] * 3, *[1] * 20, site_mbit=dict.fromkeys(range(3, 23), 1.0))
    target = create_target(roster, hubs=[0], live_peers=roster.bitmap)

    upstreams = [roster.by_id[find_upstream(roster, member, target)] for member in roster.members[60:]]

    assert {member.site for member in upstreams} == {"s0", "s1", "s2"}
    assert all(get_site_rank(roster, item, 1, roster.bitmap) == 0 for item in upstreams if item.site != "s0")


def count_children_by_site(roster):
    target = create_target(roster, hubs=[0], live_peers=roster.bitmap)
    return Counter(roster.by_id[find_upstream(roster, member, target)].site for member in roster.members[1:])


def test_fastest_sites_are_the_only_parents_while_they_have_more_uplink_per_child():
    rates = [100.0, *[500.0] * 4, *[100.0] * 27]
    child_counts = count_children_by_site(create_roster(*[1] * 32, site_mbit=dict(enumerate(rates))))

    assert child_counts.pop("s0") == IMPORT_FAN_OUT
    assert set(child_counts) == {"s1", "s2", "s3", "s4"}
    assert sorted(child_counts.values()) == [6, 6, 7, 9]


def test_much_faster_site_has_a_bounded_number_of_children():
    rates = [100.0, 10_000.0, *[100.0] * 30]
    child_counts = count_children_by_site(create_roster(*[1] * 32, site_mbit=dict(enumerate(rates))))

    assert child_counts.pop("s1") == MAX_IMPORT_FAN_OUT
    assert max(child_counts.values()) == IMPORT_FAN_OUT


def test_importer_whose_only_source_is_slow_dials_another_before_the_second_rank_imports():
    policy, rng = create_policy(rank=0), random.Random(0)

    def find_new_source(now):
        return policy.find_new_source({SLOW_REMOTE: ALL_CHUNKS}, ALL_CHUNKS, (), now, rng)

    assert find_new_source(0.0) is None
    assert find_new_source(1.0) in (REMOTE, OTHER_REMOTE)


def test_site_that_the_latest_record_lacks_has_an_upstream():
    roster = create_roster(*[3] * 20)
    returned = roster.by_site["s7"]
    for live_peers in (roster.bitmap & ~make_bitmap(returned), 0):
        target = create_target(roster, hubs=[0, 3], live_peers=live_peers)
        assert find_upstream(roster, roster.by_id[returned[0]], target) not in (None, *returned)
