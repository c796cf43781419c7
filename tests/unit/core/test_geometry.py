from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.aggregation.manifest import MAX_BLOCK_BYTES, Geometry
from hubfleet.overlay.plan import MAX_SHARE, Plan, compute_shares
from tests.unit.core.builders import create_roster


def split_vector(vector_size, hubs, shares):
    return Geometry(vector_size).split_among_hubs(Plan(1, hubs[0], tuple(hubs), tuple(shares), 1))


def test_slices_follow_the_downlinks_of_the_hubs():
    roster = create_roster(1, 1, 1, site_mbit={0: 100.0, 1: 50.0, 2: 1.0})
    hubs = [1, 0, 2]
    slices = split_vector(70 * MAX_BLOCK_BYTES, hubs, compute_shares(hubs, roster))
    assert slices == [(1, range(20)), (0, range(20, 60)), (2, range(60, 70))]


def test_replacement_hub_takes_the_slice_of_the_lost_hub():
    before, after = (dict(split_vector(10**6, hubs, [4, 1, 2])) for hubs in ([3, 5, 7], [3, 9, 7]))
    assert after == {3: before[3], 9: before[5], 7: before[7]}


def test_hubs_without_a_block_are_omitted():
    assert split_vector(4, [3, 5, 7], [1, 1, 1]) == [(7, range(1))]


@settings(derandomize=True, database=None, deadline=None)
@given(
    st.integers(1, 100) | st.integers(1, 20_000_000),
    st.lists(st.integers(1, MAX_SHARE), min_size=1, max_size=20),
)
def test_slices_are_aligned_and_cover_the_vector_once(value_count, shares):
    geometry, offset = Geometry(4 * value_count), 0
    for hub, blocks in split_vector(geometry.vector_size, range(len(shares)), shares):
        assert geometry.get_offset(blocks) == offset
        assert offset % 8 == 0
        assert geometry.get_size(blocks) > 0
        assert abs(len(blocks) - len(geometry.blocks) * shares[hub] / sum(shares)) < 1
        offset += geometry.get_size(blocks)
    assert offset == geometry.vector_size
