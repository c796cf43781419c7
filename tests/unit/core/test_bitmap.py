import random

import pytest

from hubfleet.ledger.bitmap import list_bits, make_bitmap


@pytest.mark.parametrize("count", [0, 1, 64, 65, 10_000])
def test_bitmap_has_the_bit_of_each_index(count):
    indexes = random.Random(count).choices(range(20_000), k=count)
    assert list_bits(make_bitmap(iter(indexes))) == sorted(set(indexes))
