"""The sets of survivors that can vouch for the new peers of a recovery."""

import itertools

from hubfleet.consensus.registry import is_sponsor_majority


def test_majorities_intersect_and_one_side_of_each_split_is_one():
    for sponsors in range(1, 64):
        majorities = {peers for peers in range(64) if is_sponsor_majority(sponsors, peers)}

        assert all(first & second & sponsors for first, second in itertools.product(majorities, repeat=2))
        assert all((peers in majorities) != (63 - peers in majorities) for peers in range(64))
