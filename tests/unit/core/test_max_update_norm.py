"""Settings.max_update_norm bounds each update, also where the adaptive limits cannot."""

import math
import random

import pytest

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.aggregation.batching import group_inputs
from hubfleet.aggregation.manifest import Manifest
from hubfleet.ledger.bitmap import decode_bitmap, list_bits
from tests.unit.core.test_limits import LAYOUT, Fleet


def list_errors(fleet):
    """4 of 10 peers grow by 5% per round. As in least squares, each honest update removes 90% of the error."""
    errors = [1.0]
    for exponent in range(round(math.log(1e9, 1.05))):
        steps = [1.05**exponent] * 4 + [-0.9 * errors[-1]] * 6
        fleet.commit_norms(list(map(abs, steps)))
        pairs = zip(fleet.weighting.coefficients, steps, strict=True)
        errors.append(errors[-1] + sum(pair[0] * step for pair, step in pairs))
    return errors


def test_large_minority_that_grows_slowly_cannot_raise_the_limit_through_its_damage():
    """The error settles where 0.6 * 0.9 * error equals 0.4 * max_update_norm."""
    assert max(list_errors(Fleet(max_update_norm=2.0))) == pytest.approx(0.4 * 2.0 / (0.6 * 0.9))
    assert max(list_errors(Fleet())) > 1e6


def test_oversized_update_of_one_of_two_large_peers_is_clipped():
    for settings, expected in (({"max_update_norm": 1.0}, {3: (10**4, 1 / 800)}), ({}, {})):
        fleet = Fleet(4, **settings)
        manifests = map(fleet.create_manifest, range(4), [1.0, 1.0, 1.0, 800.0], [10, 10, 10**4, 10**4])
        assert fleet.commit(*manifests) == expected


@pytest.mark.parametrize("update_limits", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_no_update_or_round_exceeds_the_bound(seed, update_limits):
    rng = random.Random(seed)
    bound, peer_count = 10 ** rng.uniform(-3, 3), rng.randint(3, 30)
    fleet = Fleet(peer_count, max_update_norm=bound, update_limits=update_limits)
    for _ in range(10):
        norms = [(bound * rng.lognormvariate(0, 3), 0, bound * rng.random()) for _ in range(peer_count)]
        counts = [1 + int(rng.lognormvariate(5, 3)) for _ in norms]
        result = fleet.commit(*map(fleet.create_manifest, range(peer_count), norms, counts))
        included = {peer: item[0] for peer, item in enumerate(norms) if result.get(peer) != "rejected"}
        for peer, norm in included.items():
            scaled_norm = norm * result.get(peer, (0, 1))[1]
            assert scaled_norm <= bound * (1 + 1e-12)
            assert update_limits or scaled_norm == pytest.approx(min(norm, bound))
        pairs = zip(fleet.weighting.coefficients, included.values(), strict=True)
        assert sum(coefficients[0] * norm for coefficients, norm in pairs) <= bound * (1 + 1e-12)


def test_norm_covers_only_the_parameters():
    """BatchNorm's first variances would otherwise scale an ordinary step by 0.0007."""
    fleet = Fleet(3, max_update_norm=5.0, update_limits=False)
    norms = [(25.0, 0, 4.0), (0.96, 500.0, 6900.0), (1.7e308, 0, 1.7e308)]
    result = fleet.commit(*map(fleet.create_manifest, range(3), norms))
    assert result.keys() == {0, 2}
    assert result[0] == (100, 0.2)
    assert 0 < result[2][1] < 1e-307


def test_clipped_peer_is_listed_until_its_next_ordinary_update():
    fleet = Fleet(3, max_update_norm=1.0)
    for norms, expected in (([1, 1.5, 1], [1]), ([1, 1, 1], [])):
        fleet.commit_norms(norms)
        assert list_bits(decode_bitmap(fleet.ledger.record.size_history.clipped_peers)) == expected


def test_update_over_the_bound_shares_no_batch():
    fleet = Fleet(4, max_update_norm=1.0)
    manifests = list(map(fleet.create_manifest, range(4), [0.9, 1.1, 1.0, 1.2]))
    assert group_inputs(fleet.ledger, manifests, LAYOUT, [False] * 4) == [[0, 2], [1], [3]]

    admission = BatchAdmission(fleet.ledger, LAYOUT)
    assert not admission.add(Manifest.combine(manifests))  # It was summed before the setting changed.
    assert len(admission.return_mixed_batches(admission.compute_limits())) == 4
    assert list_bits(admission.separated_peers) == [1, 3]
