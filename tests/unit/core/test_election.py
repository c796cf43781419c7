import random

import pytest

from hubfleet.overlay.election import FILTERED_ATTEMPT_COUNT, Cache, Election
from tests.unit.core.builders import create_roster

EVIDENCE_TIMEOUT = 6.5


def create_election(roster, peer_id=0, seed=0, attempt=0):
    return Election(peer_id, roster, 1, attempt, seed.to_bytes(8, "little"), EVIDENCE_TIMEOUT)


class Overlay:
    """Runs one Election per peer in synchronous cycles of 1 s, over a ring with random extra links."""

    def __init__(self, roster, seed=0, attempt=0, previous_hubs=()):
        rng, peer_count = random.Random(0), len(roster.members)
        self.now = 0.0
        self.elections = {
            peer_id: create_election(roster, peer_id, seed, attempt) for peer_id in roster.by_id
        }
        self.links = {peer_id: set() for peer_id in roster.by_id}
        for peer_id, election in self.elections.items():
            election.previous_hubs = previous_hubs
            for neighbour in {(peer_id + 1) % peer_count, *rng.sample(range(peer_count), 4)} - {peer_id}:
                self.links[peer_id].add(neighbour)
                self.links[neighbour].add(peer_id)

    def remove_peer(self, peer_id):
        del self.elections[peer_id]
        for neighbour in self.links.pop(peer_id):
            self.links[neighbour].remove(peer_id)

    def run_cycles(self, cycle_count):
        for _ in range(cycle_count):
            self.now += 1.0
            caches = {}
            for peer_id, election in self.elections.items():
                election.heartbeat_counter += 1
                caches[peer_id] = election.build_cache(self.links[peer_id])
            for peer_id, election in self.elections.items():
                received = [(neighbour, caches[neighbour]) for neighbour in self.links[peer_id]]
                for neighbour, cache in received:
                    election.note_evidence(neighbour, cache, self.now)
                election.run_cycle(received, self.now)

    def get_hub_lists(self):
        return {tuple(election.hubs) for election in self.elections.values()}

    def elect_hubs(self, cycle_count=8):
        self.run_cycles(cycle_count)
        hub_lists = self.get_hub_lists()
        assert len(hub_lists) == 1, f"the peers disagree after {cycle_count} cycles: {hub_lists}"
        return hub_lists.pop()


@pytest.mark.parametrize("seed", range(3))
def test_peers_converge_on_one_ordered_hub_list_and_keep_it(seed):
    overlay = Overlay(create_roster(*[10] * 20, hub_count=4), seed)
    overlay.run_cycles(1)
    assert len(overlay.get_hub_lists()) > 1
    hubs = overlay.elect_hubs()
    assert len(set(hubs)) == 4
    assert overlay.elect_hubs(cycle_count=10) == hubs


def test_hubs_rotate_with_the_seed_and_are_not_elected_twice_in_a_row():
    roster, hubs, elected = create_roster(*[4] * 5, hub_count=2), (), set()
    for seed in range(60):
        previous_hubs, hubs = hubs, Overlay(roster, seed, previous_hubs=hubs).elect_hubs(4)
        assert set(hubs).isdisjoint(previous_hubs)
        elected.update(hubs)
    assert len(elected) >= 18


def test_new_attempt_elects_other_hubs():
    roster = create_roster(*[4] * 10, hub_count=3)
    assert set(Overlay(roster, attempt=0).elect_hubs()) != set(Overlay(roster, attempt=1).elect_hubs())


@pytest.mark.parametrize("seed", range(3))
def test_each_site_has_one_hub_although_most_peers_share_a_site(seed):
    roster = create_roster(20, 1, 1, hub_count=3)
    assert {roster.by_id[hub].site for hub in Overlay(roster, seed).elect_hubs()} == {"s0", "s1", "s2"}


def test_sites_repeat_when_there_are_fewer_sites_than_hubs():
    hubs = Overlay(create_roster(9, 1, hub_count=4)).elect_hubs()
    assert len(set(hubs)) == 4
    assert 9 in hubs


def test_slow_sites_are_elected_only_when_the_fast_ones_are_ineligible():
    roster = create_roster(*[1] * 8, site_mbit=dict.fromkeys(range(2, 8), 10.0), hub_count=2)
    for seed in range(5):
        assert set(Overlay(roster, seed).elect_hubs()) == {0, 1}
    assert set(Overlay(roster, previous_hubs={0, 1}).elect_hubs()).isdisjoint({0, 1})


def test_ineligible_peers_fill_the_hub_list_when_no_other_peer_is_left():
    hubs = Overlay(create_roster(1, 1, 1, 1, hub_count=3), previous_hubs={0, 1, 2}).elect_hubs()
    assert len(set(hubs)) == 3
    assert hubs[0] == 3


def test_late_attempts_drop_the_link_filter_and_the_rotation_filter():
    roster = create_roster(*[1] * 8, site_mbit=dict.fromkeys(range(4, 8), 10.0), hub_count=2)

    def collect_hubs(attempt):
        overlays = [Overlay(roster, seed, attempt, previous_hubs={0, 1}) for seed in range(30)]
        return {hub for overlay in overlays for hub in overlay.elect_hubs(cycle_count=4)}

    assert collect_hubs(FILTERED_ATTEMPT_COUNT - 1) == {2, 3}
    assert collect_hubs(FILTERED_ATTEMPT_COUNT) == set(range(8))


def test_dead_hub_expires_although_every_cache_repeats_it():
    overlay = Overlay(create_roster(*[4] * 10, hub_count=3))
    dead_hub, *live_hubs = overlay.elect_hubs()
    overlay.remove_peer(dead_hub)
    assert dead_hub in overlay.elect_hubs(cycle_count=5)
    hubs = overlay.elect_hubs(cycle_count=12)
    assert len(hubs) == 3
    assert dead_hub not in hubs
    assert set(live_hubs) < set(hubs)


def test_only_a_higher_heartbeat_counter_is_evidence_that_a_hub_is_alive():
    election = create_election(create_roster(1, 1, 1, hub_count=3))

    def receive_cache(hub_counter, now):
        cache = Cache(1, 0, hubs=(2,), hub_counters=(hub_counter,), links=(), heartbeat_counter=int(now))
        election.note_evidence(1, cache, now)
        return election.run_cycle([(1, cache)], now), set(election.hubs)

    assert receive_cache(hub_counter=5, now=0.0) == (True, {0, 1, 2})
    assert receive_cache(hub_counter=5, now=EVIDENCE_TIMEOUT) == (False, {0, 1, 2})
    assert receive_cache(hub_counter=5, now=7.0) == (True, {0, 1})
    assert receive_cache(hub_counter=6, now=8.0) == (True, {0, 1, 2})


def test_hubs_of_another_election_and_unknown_peers_are_ignored():
    election = create_election(create_roster(1, 1, 1, 1, hub_count=4))
    other_round, other_attempt = Cache(2, 0, (2,), (1,), (99,), 1), Cache(1, 1, (3,), (1,), (), 1)
    election.run_cycle([(1, other_round), (1, other_attempt)], now=0.0)
    assert set(election.hubs) == {0, 1}


def test_next_fastest_sites_replace_the_well_connected_ones():
    site_mbit = {2: 100.0, 3: 100.0} | dict.fromkeys(range(4, 12), 10.0)
    roster = create_roster(*[1] * 12, site_mbit=site_mbit, hub_count=2)
    for seed in range(5):
        assert set(Overlay(roster, seed, previous_hubs={0, 1}).elect_hubs()) == {2, 3}
