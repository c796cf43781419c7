import random
from collections import Counter

import pytest

from hubfleet.aggregation.site_tree import FAN_IN, SiteTree

SITE_SIZES = [2, 3, FAN_IN + 1, FAN_IN + 2, 17, 18, 73, 74, 200]


def create_trees(site_size, base_round=0):
    """Return each peer's view of the tree. The peer ids are not contiguous."""
    site = range(5, 5 + 3 * site_size, 3)
    return {peer_id: SiteTree(site, base_round, peer_id) for peer_id in site}


@pytest.mark.parametrize("site_size", SITE_SIZES)
def test_tree_has_one_root_bounded_fan_in_and_minimal_depth(site_size):
    ancestor_lists = [tree.list_ancestors() for tree in create_trees(site_size).values()]
    assert ancestor_lists.count([]) == 1
    child_counts = Counter(ancestors[0] for ancestors in ancestor_lists if ancestors)
    assert max(child_counts.values()) == min(FAN_IN, site_size - 1)
    depth = max(map(len, ancestor_lists))
    assert sum(FAN_IN**level for level in range(depth)) < site_size


@pytest.mark.parametrize("site_size", SITE_SIZES)
def test_batches_cannot_cycle_when_peers_disagree_on_who_has_failed(site_size):
    trees, rng = create_trees(site_size), random.Random(0)
    order = trees[5].order
    for peer_id, tree in trees.items():
        for _ in range(10):
            skipped = set(rng.sample(order, rng.randrange(site_size)))
            preceding = set(order[: order.index(peer_id)]) - skipped
            upstream = tree.list_upstream(skipped)
            assert set(upstream) <= preceding
            assert bool(upstream) == bool(preceding)


@pytest.mark.parametrize("site_size", SITE_SIZES)
def test_relay_expects_exactly_the_updates_that_are_routed_through_it(site_size):
    trees = create_trees(site_size)
    expected_senders = {peer_id: [] for peer_id in trees}
    for peer_id, tree in trees.items():
        replica = tree.list_replicas(set())[0]
        assert replica != peer_id
        for relay in {replica, *trees[replica].list_ancestors()} - {peer_id}:
            expected_senders[relay].append(peer_id)
    assert {peer_id: sorted(tree.list_senders()) for peer_id, tree in trees.items()} == expected_senders


@pytest.mark.parametrize("site_size", [18, 40, 66, 73])
def test_root_of_two_levels_receives_no_more_vectors_than_another_relay(site_size):
    trees = create_trees(site_size)
    input_counts = Counter(tree.list_replicas(set())[0] for tree in trees.values())
    input_counts.update(
        [trees[relay].list_ancestors()[0] for relay in input_counts if relay != trees[5].order[0]]
    )
    assert input_counts[trees[5].order[0]] == max(input_counts.values()) == FAN_IN + 1


@pytest.mark.parametrize("site_size", SITE_SIZES)
def test_update_bypasses_a_failed_replica_along_its_route_and_the_parent_stays_a_likely_replica(site_size):
    for peer_id, tree in create_trees(site_size).items():
        route, replicas = tree.list_route(), tree.list_replicas(set())
        assert replicas[: len(route)] == route
        assert tree.list_replicas({route[0]})[: len(route) - 1] == route[1:]
        assert peer_id not in replicas
        assert set(tree.list_ancestors()) <= set(replicas)


def test_failed_parent_is_replaced_by_the_grandparent_and_a_failed_root_by_its_first_child():
    trees = create_trees(20)
    root, first_child, *_, leaf = trees[5].order
    parent = trees[leaf].list_ancestors()[0]
    assert trees[leaf].list_upstream(set())[:2] == [parent, root]
    assert trees[leaf].list_upstream({parent})[0] == root
    assert trees[parent].list_upstream({root}) == [first_child]
    assert trees[first_child].list_upstream({root}) == []


def test_root_rotates_with_the_base_round():
    assert {SiteTree(range(5), base_round, 0).order[0] for base_round in range(40)} == set(range(5))


def test_only_peer_of_a_site_has_no_route_inside_it():
    tree = SiteTree([7], 0, 7)
    assert tree.list_replicas(set()) == tree.list_upstream(set()) == tree.list_senders() == []
