"""The checkers allow a wider limit only as far as the spread of the values justifies it."""

import random

import numpy as np
import pytest

from hubfleet.aggregation.limits import _compute_median_ratio
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from promise_check.limits import Floor, Interval, _bound_median_ratio
from promise_check.workload import create_initial_weights
from simulator.checkers.update_limits import _compute_widening


@pytest.mark.parametrize("peer_count", [11, 20, 1000])
def test_even_fleet_has_no_wider_limit(peer_count):
    counts = [10**9, *range(1000, 1000 + peer_count - 1)]
    assert _bound_median_ratio(100, [Interval(count, count) for count in counts]) == (100, 100)
    assert _compute_widening(counts) == 1


@pytest.mark.parametrize("ratio", [15, 100])
def test_bounds_contain_the_ratio_of_the_peers(ratio):
    rng = random.Random(ratio)
    for _ in range(2000):
        sigma = rng.uniform(0, 3)
        values = [1 + int(rng.lognormvariate(5, sigma)) for _ in range(rng.randint(1, 60))]
        intervals = [
            Interval(value / rng.choice((1, 1.003)), value * rng.choice((1, 1.2))) for value in values
        ]
        actual = _compute_median_ratio(np.array(values, float), ratio)
        low, high = _bound_median_ratio(ratio, intervals)
        assert low <= actual <= high * (1 + 1e-12)
        assert ratio != 100 or actual <= 100 * _compute_widening(values) * (1 + 1e-12)


@pytest.mark.parametrize(
    ("value_count", "max_ratio"),
    [(25_000, 1.0021), (131_070, 1.0021), (131_080, 1.04), (300_000, 1.04), (1_200_000, 1.04)],
)
def test_quartile_bounds_contain_the_estimate_of_the_peers_and_are_wide_only_for_a_sample(
    value_count, max_ratio
):
    weights = create_initial_weights(value_count)
    model = encode_weights(weights)
    low, high = Floor(np.concatenate([item.ravel() for item in weights.values()]), value_count).quartile
    assert low <= Layout(extract_header(model)).measure_magnitudes(model)[0] <= high < max_ratio * low
