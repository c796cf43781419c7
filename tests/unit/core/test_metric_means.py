"""The metrics of a round do not depend on how relays batch its updates."""

import numpy as np
import pytest

from hubfleet.aggregation.batching import group_inputs
from hubfleet.aggregation.manifest import MAX_METRIC_COUNT, Manifest, merge_metrics
from tests.unit.core.test_limits import LAYOUT, Fleet


def compute_round_metrics(sites):
    fleet, batches = Fleet(100), []
    peer_ids = iter(range(100))
    for site in sites:
        manifests = [fleet.create_manifest(next(peer_ids), 1, metrics=metrics) for metrics in site]
        for group in group_inputs(fleet.ledger, manifests, LAYOUT, [False] * len(site)):
            batches.append(Manifest.combine([manifests[index] for index in group]))
    return {name: mean for name, (mean, _) in merge_metrics(batches).items()}


@pytest.mark.parametrize(("name_count", "site_size"), [(100, 4), (3000, 30)])
def test_each_recorded_mean_covers_every_update_that_reports_it(name_count, site_size):
    generator = np.random.default_rng(0)
    sites = [
        [
            {f"recall_{index}": value for index in generator.choice(name_count, 60)} | {"loss": value}
            for _ in range(site_size)
        ]
        for value in (0.9, 0.4, 0.1)
    ]
    means = compute_round_metrics(sites)
    assert len(means) == MAX_METRIC_COUNT and "loss" in means
    for name, mean in means.items():
        assert mean == pytest.approx(np.mean([item[name] for site in sites for item in site if name in item]))


@pytest.mark.parametrize("losses", [[[1e30, 1], [1, 1]], [[1e30, 1], [1]], [[1e30], [1, 1, 1]]])
def test_faulty_metric_is_left_out_of_small_batches(losses):
    means = compute_round_metrics([[{"loss": loss} for loss in site] for site in losses])
    assert means == {"loss": pytest.approx(1)}


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([[0, 0, 30_000], [30_000] * 3, [30_000] * 3], 7 * 30_000 / 9),
        ([[12_000, 12_000, 2], [0.5] * 3, [0.5] * 3], 5 / 7),
        ([[1e30, 1e30, 0.9], [0.1] * 3, [0.1] * 3], 1.5 / 7),
        ([[1.7e308] * 3, [1.7e308] * 4], 1.7e308),
    ],
)
def test_limit_of_a_metric_follows_the_median_of_the_round_and_not_of_a_site(values, expected):
    means = compute_round_metrics([[{"loss": value} for value in site] for site in values])
    assert means == {"loss": pytest.approx(expected)}


@pytest.mark.parametrize(
    ("metric", "expected_count"), [((1.0, 150), 150), ((1.0, 500), 200), ((1.0, 10**9), 200), (1.0, 200)]
)
def test_metric_of_a_capped_update_keeps_its_count_up_to_the_cap(metric, expected_count):
    """The cap is 200. The other updates keep metric counts above their sample_count of 100."""
    fleet = Fleet(3)
    others = [fleet.create_manifest(peer, 1, metrics={"error": (0.0, 500)}) for peer in (1, 2)]
    assert fleet.commit(fleet.create_manifest(0, 1, 50_000, metrics={"error": metric}), *others) == {
        0: (200, 1)
    }
    assert fleet.weighting.metrics == {"error": pytest.approx(expected_count / (expected_count + 1000))}
