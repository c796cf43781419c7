from collections import Counter

import msgspec
import pytest

from hubfleet.overlay.election import (
    BACKUP_COUNT,
    EXPIRY_REFRESH_COUNT,
    FILTERED_ATTEMPT_COUNT,
    Cache,
    Descriptor,
    Election,
    Status,
)
from tests.unit.core.builders import create_roster
from tests.unit.core.election_overlay import Overlay, load_roster


def create_election(roster, peer_id=0, attempt=0):
    return Election(peer_id, roster, 1, attempt, bytes(8))


def create_cache(sender, *entries, counter=0, round_number=1, attempt=0):
    """All entries have the heartbeat counter counter, and have not been counted yet."""
    descriptors = tuple(Descriptor(peer_id, counter, Status.REACHABLE) for peer_id in entries)
    return Cache(
        round_number, attempt, Descriptor(sender, 0, Status.REACHABLE), 0, descriptors, (0,) * len(entries)
    )


def get_sites(roster, peer_ids):
    return {roster.by_id[peer_id].site for peer_id in peer_ids}


@pytest.mark.parametrize("seed", range(20))
def test_300_sites_agree_within_8_cycles(seed):
    roster = create_roster(*[1] * 300, hub_count=20 if seed % 4 else 40)
    overlay = Overlay(roster, seed)
    overlay.run_cycles(2)
    assert len(overlay.count_hub_lists()) > 100
    assert len(overlay.elect_hubs(cycle_count=6)) == roster.hub_count
    assert overlay.run_cycles(1) == 0


def test_reference_fleet_agrees_on_fast_sites_and_has_backups():
    roster = load_roster("sites-4000")
    overlay = Overlay(roster)
    overlay.run_cycles(8)
    assert len(overlay.count_hub_lists(overlay.gateways)) == 1
    hubs = overlay.elect_hubs(cycle_count=2)  # The other peers are up to 2 LAN hops behind.
    candidates = overlay.elections[95].list_candidates()
    assert tuple(candidates[:37]) == hubs
    assert len(get_sites(roster, candidates)) == 37 + BACKUP_COUNT
    assert {roster.by_id[peer_id].uplink_mbit for peer_id in candidates} == {500.0}


@pytest.mark.parametrize("site_sizes", [[100], [50, 50], [8] * 6, [10] * 20, [40, 9, 3, *[1] * 12]])
@pytest.mark.parametrize("seed", range(3))
def test_peers_converge_on_one_ordered_hub_list_and_keep_it(site_sizes, seed):
    overlay = Overlay(create_roster(*site_sizes, hub_count=4), seed)
    hubs = overlay.elect_hubs()
    assert len(set(hubs)) == 4
    overlay.draw_links(overlay.links)
    assert overlay.elect_hubs(EXPIRY_REFRESH_COUNT + 2, is_refresh=True) == hubs


@pytest.mark.parametrize("seed", range(3))
def test_turning_frequencies_off_changes_the_hubs(seed, monkeypatch):
    roster = create_roster(*[1] * 100, hub_count=10)

    def elect_on_two_graphs():
        overlays = Overlay(roster, seed=10), Overlay(roster, seed=11)
        for overlay in overlays:
            overlay.start_election(seed)
        return [set(overlay.elect_hubs()) for overlay in overlays]

    first, second = elect_on_two_graphs()
    monkeypatch.setattr(Election, "_run_counting_cycle", lambda election, remote: None)
    by_seed, second_by_seed = elect_on_two_graphs()

    assert by_seed == second_by_seed
    assert min(len(first - by_seed), len(second - by_seed), len(first - second)) >= 3


def test_frequency_is_uncapped_and_counts_each_other_site_once():
    election = create_election(create_roster(4, 5, *[1] * 8, hub_count=3))
    own_site = [create_cache(sender, 14, 15) for sender in (1, 2, 3)]
    large_site = [create_cache(sender, 14) for sender in range(4, 9)]
    small_sites = [create_cache(sender, 16, *([15] if sender < 13 else [])) for sender in range(9, 14)]
    election.run_cycle([*own_site, *large_site, *small_sites], Status.REACHABLE)
    assert list(election.hubs.items()) == [(16, 5), (15, 4), (14, 1)]


def test_peer_that_restarts_takes_the_result_and_does_not_change_it():
    overlay = Overlay(create_roster(*[1] * 40, hub_count=4))
    hubs = overlay.elect_hubs(is_refresh=True)
    for peer_id in hubs[0], max(overlay.links, key=lambda item: len(overlay.links[item])):
        overlay.start_peer(peer_id)
    assert overlay.elect_hubs(cycle_count=1) == hubs
    assert overlay.elect_hubs(EXPIRY_REFRESH_COUNT + 2, is_refresh=True) == hubs


@pytest.mark.parametrize("seed", range(3))
def test_sides_of_a_partition_merge_over_one_link(seed):
    overlay = Overlay(create_roster(*[3] * 40, hub_count=4), seed)
    sides = range(60), range(60, 120)
    for side in sides:
        overlay.draw_links(side)
    overlay.run_cycles(10)
    (left,), (right,) = map(overlay.count_hub_lists, sides)
    assert set(left) <= set(sides[0]) and set(right) <= set(sides[1])

    overlay.links[0].add(60)
    overlay.links[60].add(0)

    assert set(overlay.elect_hubs()) <= {*left, *right}


def test_hubs_rotate_and_their_load_is_spread_over_the_fast_sites():
    """At the default timing, a gateway has redrawn its links to other sites after about 2 rounds."""
    site_mbit = dict.fromkeys(range(16), 500.0) | dict.fromkeys(range(16, 24), 10.0)
    roster = create_roster(*[2] * 24, site_mbit=site_mbit, hub_count=4)
    overlay, hubs, site_counts = Overlay(roster), (), Counter()
    for seed in range(100):
        if seed % 2:
            overlay.draw_links(overlay.links)
        previous_hubs = hubs
        overlay.start_election(seed, previous_hubs=previous_hubs)
        hubs = overlay.elect_hubs()
        assert set(hubs).isdisjoint(previous_hubs)
        site_counts.update(get_sites(roster, hubs))
    assert site_counts.keys() == {f"s{index}" for index in range(16)}
    mean_count = 100 * 4 / 16
    assert mean_count / 3 < min(site_counts.values()) <= max(site_counts.values()) < 2 * mean_count


@pytest.mark.parametrize("seed", range(5))
def test_sites_of_the_previous_hubs_rank_last(seed):
    roster = create_roster(*[4] * 10, hub_count=3)
    previous_hubs = Overlay(roster, seed).elect_hubs()
    hubs = Overlay(roster, seed, previous_hubs=previous_hubs).elect_hubs()
    assert get_sites(roster, hubs).isdisjoint(get_sites(roster, previous_hubs))


def test_overloaded_peer_ranks_last_and_is_still_a_hub_if_needed():
    overlay = Overlay(create_roster(1, 1, 1, hub_count=3))
    coordinator = overlay.elect_hubs()[0]
    overlay.statuses[coordinator] = Status.OVERLOADED
    assert overlay.elect_hubs()[2] == coordinator


def test_peers_of_a_site_take_turns():
    roster, hubs, elected = create_roster(*[4] * 5, hub_count=2), (), set()
    for seed in range(60):
        hubs = Overlay(roster, seed, previous_hubs=hubs).elect_hubs(cycle_count=6)
        elected.update(hubs)
    assert len(elected) >= 18


def test_new_attempt_elects_other_hubs():
    roster = create_roster(*[4] * 10, hub_count=3)
    assert set(Overlay(roster, attempt=0).elect_hubs()) != set(Overlay(roster, attempt=1).elect_hubs())


@pytest.mark.parametrize("seed", range(3))
def test_each_site_has_one_hub_although_most_peers_share_a_site(seed):
    roster = create_roster(20, 1, 1, hub_count=3)
    assert get_sites(roster, Overlay(roster, seed).elect_hubs()) == {"s0", "s1", "s2"}


def test_sites_repeat_when_there_are_fewer_sites_than_hubs():
    hubs = Overlay(create_roster(9, 1, hub_count=4)).elect_hubs()
    assert len(set(hubs)) == 4
    assert 9 in hubs


def test_hubs_serve_again_if_all_other_sites_are_too_slow():
    roster = create_roster(*[1] * 8, site_mbit=dict.fromkeys(range(2, 8), 10.0), hub_count=2)
    for seed in range(5):
        assert set(Overlay(roster, seed, previous_hubs={0, 1}).elect_hubs()) == {0, 1}


def test_previous_hubs_fill_the_hub_list_when_no_other_peer_is_left():
    hubs = Overlay(create_roster(1, 1, 1, 1, hub_count=3), previous_hubs={0, 1, 2}).elect_hubs()
    assert len(set(hubs)) == 3
    assert hubs[0] == 3


def test_next_fastest_sites_replace_ineligible_fast_ones():
    site_mbit = {2: 20.0, 3: 20.0} | dict.fromkeys(range(4, 12), 10.0)
    overlay = Overlay(create_roster(*[1] * 12, site_mbit=site_mbit, hub_count=2))
    overlay.statuses.update({0: Status.INELIGIBLE, 1: Status.SLOW_LINK})
    assert set(overlay.elect_hubs()) == {2, 3}


def test_late_attempts_drop_the_link_filter_and_the_rotation_filter():
    roster = create_roster(*[1] * 8, site_mbit=dict.fromkeys(range(4, 8), 10.0), hub_count=2)

    def collect_hubs(attempt):
        overlays = [Overlay(roster, seed, attempt, previous_hubs={0, 1}) for seed in range(30)]
        return {hub for overlay in overlays for hub in overlay.elect_hubs()}

    assert collect_hubs(FILTERED_ATTEMPT_COUNT - 1) == {2, 3}
    assert collect_hubs(FILTERED_ATTEMPT_COUNT) == set(range(8))


@pytest.mark.parametrize("status", [Status.UNREACHABLE, Status.INELIGIBLE])
def test_every_peer_drops_a_hub_that_withdraws_and_takes_it_back(status):
    overlay = Overlay(create_roster(*[2] * 40, hub_count=3))
    hubs = overlay.elect_hubs()
    overlay.statuses[hubs[0]] = status
    assert hubs[0] not in overlay.elect_hubs()
    overlay.run_cycles(2)
    assert overlay.run_cycles(1) == 0
    overlay.statuses[hubs[0]] = Status.REACHABLE
    assert overlay.elect_hubs() == hubs


def test_unverified_peers_are_elected_only_if_no_fast_peer_is_reachable():
    overlay = Overlay(create_roster(2, 1, 1, 1, 1, site_mbit={3: 10.0, 4: 10.0}, hub_count=2))
    overlay.statuses.update(dict.fromkeys((2, 3), Status.UNVERIFIED))
    assert set(overlay.elect_hubs()).isdisjoint({2, 3})
    overlay.statuses.update(dict.fromkeys((0, 1), Status.UNREACHABLE))
    assert set(overlay.elect_hubs()) == {2, 3}


def test_interior_peers_are_elected_when_no_gateway_is_eligible():
    overlay = Overlay(create_roster(10, 10, hub_count=2))
    overlay.statuses.update(dict.fromkeys(overlay.gateways, Status.INELIGIBLE))
    hubs = overlay.elect_hubs()
    assert len(hubs) == 2
    assert set(hubs).isdisjoint(overlay.gateways)


def test_ineligible_peers_are_elected_when_there_is_no_other():
    overlay = Overlay(create_roster(2, 2, 2, hub_count=2))
    overlay.statuses.update(dict.fromkeys(overlay.gateways, Status.SLOW_LINK))
    assert len(overlay.elect_hubs()) == 2


def test_peers_with_slow_links_are_elected_before_those_with_failed_disks():
    overlay = Overlay(create_roster(2, 2, 2, hub_count=2))
    overlay.statuses.update(dict.fromkeys(range(6), Status.FAILED_DISK))
    overlay.statuses.update(dict.fromkeys((1, 4), Status.SLOW_LINK))
    assert set(overlay.elect_hubs()) == {1, 4}


def test_dead_hub_expires_although_every_cache_repeats_it():
    overlay = Overlay(create_roster(*[4] * 10, hub_count=3))
    dead_hub, *live_hubs = overlay.elect_hubs()
    overlay.remove_peer(dead_hub)
    assert dead_hub in overlay.elect_hubs(EXPIRY_REFRESH_COUNT - 1, is_refresh=True)
    hubs = overlay.elect_hubs(cycle_count=8, is_refresh=True)
    assert len(hubs) == 3
    assert dead_hub not in hubs
    assert set(live_hubs) < set(hubs)


def test_only_a_higher_counter_is_evidence_that_a_hub_is_alive():
    election = create_election(create_roster(1, 1, 1, hub_count=3))

    def receive_cache(counter):
        election.refresh()
        election.run_cycle([create_cache(1, 2, counter=counter)], Status.REACHABLE)
        return set(election.hubs)

    assert [receive_cache(5) for _ in range(EXPIRY_REFRESH_COUNT)] == [{0, 1, 2}] * EXPIRY_REFRESH_COUNT
    assert receive_cache(5) == {0, 1}
    assert receive_cache(6) == {0, 1, 2}


def test_caches_of_another_election_and_unknown_peers_are_ignored():
    election = create_election(create_roster(1, 1, 1, 1, hub_count=4))
    caches = create_cache(1, 99), create_cache(2, 2, round_number=2), create_cache(3, 3, attempt=1)
    election.run_cycle(caches, Status.REACHABLE)
    assert set(election.hubs) == {0, 1}


def test_hubs_are_in_fast_sites_from_the_first_cycle():
    roster = load_roster("sites-1000")
    overlay = Overlay(roster)
    for election in overlay.elections.values():
        election.presumed_peers = roster.bitmap
    for _ in range(3):
        overlay.run_cycles(1)
        assert all(roster.well_connected.issuperset(hubs) for hubs in overlay.count_hub_lists())
    assert overlay.elect_hubs(cycle_count=7) == Overlay(roster).elect_hubs(cycle_count=10)


def test_live_peers_extend_the_candidates_in_new_fast_sites_first():
    roster = create_roster(*[2] * 12, site_mbit=dict.fromkeys(range(9, 12), 10.0), hub_count=2)
    overlay = Overlay(roster)
    hubs = overlay.elect_hubs()
    candidates = overlay.elections[0].list_candidates(roster.by_id)
    assert tuple(candidates[:2]) == hubs
    assert get_sites(roster, candidates[:9]) == {f"s{index}" for index in range(9)}
    assert sorted(candidates) == list(roster.by_id)


def test_peers_of_an_unreachable_site_do_not_extend_the_hubs():
    election = create_election(create_roster(2, 3, hub_count=3))
    election.run_cycle([Cache(1, 0, Descriptor(2, 1, Status.UNREACHABLE), 0, (), ())], Status.REACHABLE)
    assert election.extend_hubs([0], range(5)) == [0, 1]


@pytest.mark.parametrize(
    ("statuses", "expected"),
    [
        ([Status.INELIGIBLE, Status.INELIGIBLE, Status.SLOW_LINK] * 2, {0, 1, 3, 4}),
        ([Status.REACHABLE] * 3 + [Status.SLOW_LINK, Status.SLOW_LINK, Status.INELIGIBLE], {0, 1, 2, 5}),
        ([Status.SLOW_LINK] * 4, {0, 1, 2, 3}),
        ([Status.REACHABLE] * 3 + [Status.SLOW_LINK] * 3, {0, 1, 2}),
        ([Status.REACHABLE] * 3 + [Status.INELIGIBLE] * 3, {0, 1, 2}),
    ],
    ids=["both-sites", "one-site", "every-peer", "slow-site", "unable-site"],
)
def test_peers_of_penalized_sites_complete_the_hubs(statuses, expected):
    election = create_election(create_roster(3, 3, hub_count=4))
    descriptors = [Descriptor(peer_id, 1, status) for peer_id, status in enumerate(statuses)]
    election.run_cycle([Cache(1, 0, item, 0, (), ()) for item in descriptors[1:]], statuses[0])
    assert set(election.extend_hubs([0], range(len(statuses)))) == expected


@pytest.mark.parametrize(("attempt", "is_elected"), [(0, False), (FILTERED_ATTEMPT_COUNT + 1, True)])
def test_outbound_only_peer_is_elected_once_a_slow_dialable_one_has_failed_to_lead(attempt, is_elected):
    roster = create_roster(2, 3, hub_count=2)
    roster = msgspec.structs.replace(roster, outbound_only_sites=(roster.by_id[2].site,))
    election = create_election(roster, peer_id=2, attempt=attempt)
    descriptors = Descriptor(0, 0, Status.INELIGIBLE), Descriptor(1, 0, Status.SLOW_LINK)

    election.run_cycle([Cache(1, attempt, item, 0, (item,), (0,)) for item in descriptors], Status.UNVERIFIED)

    assert (2 in election.hubs) == is_elected
