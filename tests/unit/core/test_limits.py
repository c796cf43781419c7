"""The rule for counts and norms, over sequences of rounds."""

import dataclasses
import math
import random
import statistics

import msgspec
import numpy as np
import pytest

from hubfleet.aggregation.admission import BatchAdmission, compute_weighting
from hubfleet.aggregation.batching import group_inputs
from hubfleet.aggregation.manifest import MAX_METRIC_COUNT, Manifest, merge_metrics
from hubfleet.codec.checksum import Checksum
from hubfleet.ledger.bitmap import decode_bitmap, list_bits
from hubfleet.ledger.record import Commit, EncodedRecord, Update
from hubfleet.ledger.size_history import LegacyScale, build_table, decode_table, encode_table
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from tests.unit.core.builders import build_next_record, create_ledger, create_roster

LAYOUT = Layout(extract_header(encode_weights({"weight": np.zeros((10, 10), np.float32)})))


class Fleet:
    def __init__(self, peer_count=10, model_magnitude=0.0, **settings):
        self.model_magnitude = model_magnitude
        self.ledger = create_ledger(create_roster(peer_count, **settings))

    def create_manifest(self, peer, norms, count=100, age=0, metrics=None):
        update = Update(peer, self.ledger.round - age, count, bytes(16))
        return Manifest.from_update(
            update, metrics or {}, norms if isinstance(norms, tuple) else (norms, 0, 0), Checksum(bytes(16))
        )

    def commit(self, *manifests):
        """Return the capped count and the clip factor of each limited peer, or "rejected"."""
        admission = BatchAdmission(self.ledger, LAYOUT)
        assert not any(map(admission.add, manifests))
        limits = admission.compute_limits()
        assert not admission.return_mixed_batches(limits)
        included, rejections = admission.apply_limits(limits)
        self.weighting = compute_weighting(limits, included, self.ledger)
        record = build_next_record(
            self.ledger,
            *included,
            rejections=rejections,
            adjustments=self.weighting.adjustments,
            size_history=limits.build_history().add_magnitudes([self.model_magnitude]),
        )
        self.ledger = self.ledger.advance(Commit(EncodedRecord.decode(record.data), 0))
        result = {item.peer: (item.capped_sample_count, item.clip_factor) for item in record.body.adjustments}
        return result | {item.update.peer: "rejected" for item in rejections}

    def commit_norms(self, norms, age=0):
        """norms is by peer. Return the norm that each limited update is scaled to, to 2 digits."""
        norms = norms if isinstance(norms, dict) else dict(enumerate(norms))
        result = self.commit(*(self.create_manifest(peer, norm, age=age) for peer, norm in norms.items()))
        return {
            peer: item if item == "rejected" else float(f"{item[1] * norms[peer]:.2g}")
            for peer, item in result.items()
        }


@pytest.mark.parametrize(
    "counts", [[1, 50, 5_000], [10, 10, 1_000], [10, 10, 10**6, 10**6], [3, 10, 20, 1_500]], ids=str
)
def test_uneven_fleet_whose_norms_follow_its_counts_is_not_limited(counts):
    fleet = Fleet(len(counts))
    norms = [min(count, 100 * sorted(counts)[1]) / 1_000 for count in counts]
    assert fleet.commit(*map(fleet.create_manifest, range(len(counts)), norms, counts)) == {}
    assert [pair[0] for pair in fleet.weighting.coefficients] == [count / sum(counts) for count in counts]


@pytest.mark.parametrize("counts", [[1, 5_000], [10, 10, 10**5, 10**5]], ids=str)
def test_large_half_of_a_fleet_may_have_norms_in_proportion_to_its_counts(counts):
    fleet = Fleet(len(counts))
    assert (
        fleet.commit(*map(fleet.create_manifest, range(len(counts)), np.divide(counts, 1e3).tolist(), counts))
        == {}
    )


@pytest.mark.parametrize("counts", [[1, 5, 7, 202, 791, 6_061], [10, 10, 10, 10**4, 10**4, 10**4]], ids=str)
def test_oversized_update_with_a_large_uncapped_count_is_clipped(counts):
    fleet = Fleet(len(counts))
    norms = [*[1.0] * (len(counts) - 1), 800.0]
    adjustments = fleet.commit(*map(fleet.create_manifest, range(len(counts)), norms, counts))
    assert adjustments == {len(counts) - 1: (counts[-1], pytest.approx(1 / 800, rel=0.01))}


@pytest.mark.parametrize("half_size", [2, 3])
def test_one_small_norm_does_not_clip_the_rest_of_the_large_half(half_size):
    fleet, counts = Fleet(2 * half_size), [10] * half_size + [10**4] * half_size
    norms = [count / 1e3 for count in counts[:-1]] + [0.01]
    assert fleet.commit(*map(fleet.create_manifest, range(len(counts)), norms, counts)) == {}


@pytest.mark.parametrize("peer_count", [2, 3, 8])
@pytest.mark.parametrize("factor", [1000, 3e38])
def test_absurd_update_is_limited_in_every_round_from_the_first(peer_count, factor):
    fleet = Fleet(peer_count)
    for norm in (1.0, 0.1, 0.1):
        expected = {0: "rejected" if factor > 1000 else 1}
        assert fleet.commit_norms([factor * norm, *[norm] * (peer_count - 1)]) == expected


def test_absurd_update_among_zero_updates_is_rejected():
    assert Fleet().commit_norms([0, 0, 3e38]) == {2: "rejected"}


def test_large_heterogeneous_fleet_loses_no_update_and_has_a_small_history():
    """Of these distributions, 1.2% of the norms exceed 15 medians, and 1.1% of the counts exceed 100 medians."""
    fleet, rng = Fleet(4000), random.Random(1)
    for _ in range(3):
        manifests = [
            fleet.create_manifest(peer, rng.lognormvariate(0, 1.2), 1 + int(rng.lognormvariate(5, 2)))
            for peer in range(1, 4000)
        ]
        limited = fleet.commit(fleet.create_manifest(0, 1000), *manifests)
        assert limited.keys() == {0} and limited[0][1] < 0.002
    assert len(msgspec.msgpack.encode(fleet.ledger.record.size_history)) < 8 * 4000


@pytest.mark.parametrize("seed", range(5))
def test_fleet_of_400_with_a_long_tail_of_counts_caps_only_a_mistaken_count(seed):
    fleet, rng = Fleet(400), random.Random(seed)
    counts = [10**9, *(1 + int(rng.lognormvariate(5, 2)) for _ in range(399))]
    limited = fleet.commit(*map(fleet.create_manifest, range(400), [1] * 400, counts))
    assert limited == {0: (100 * statistics.median(counts), 1)}


@pytest.mark.parametrize("others", [1e-9, 1 / 14, 1, 14, 1e3])
def test_minority_cannot_widen_the_limits_of_a_large_even_fleet(others):
    fleet, sizes = Fleet(400), [1] * 201 + [others] * 198
    counts = [math.ceil(100 * size) for size in sizes]
    assert fleet.commit(*map(fleet.create_manifest, range(400), [*sizes, 16], [*counts, 100]))[399][1] < 1
    assert fleet.commit(fleet.create_manifest(399, 1, 10_001)).keys() == {399}


@pytest.mark.parametrize("factor", [1e3, 1e6])
def test_large_minority_of_a_large_uneven_fleet_is_clipped(factor):
    fleet, rng = Fleet(400), random.Random(0)
    norms = [factor * rng.uniform(1, 2) for _ in range(160)] + [
        rng.lognormvariate(0, 1.2) for _ in range(240)
    ]
    assert fleet.commit_norms(norms).keys() == set(range(160))


@pytest.mark.parametrize(("peer_count", "max_ratio"), [(10, 100), (40, 400), (2000, 10_000)])
def test_widest_limit_of_a_count_follows_the_size_of_the_fleet(peer_count, max_ratio):
    fleet = Fleet(peer_count)
    counts = [(10, 100, 1000)[(peer + 2) % 3] for peer in range(peer_count)]
    fleet.commit(*map(fleet.create_manifest, range(peer_count), [1] * peer_count, counts))
    assert fleet.commit(fleet.create_manifest(0, 1, 100 * max_ratio)) == {}
    assert fleet.commit(fleet.create_manifest(0, 1, 100 * max_ratio + 1)) == {0: (10_000, 1)}


def test_stale_update_with_the_norm_of_its_base_round_is_not_limited():
    fleet = Fleet(7)
    for index in range(200):
        fleet.commit_norms([0.9**index] * 4)
    fresh = [fleet.create_manifest(peer, 0.9**200) for peer in range(4)]
    stale = [
        fleet.create_manifest(4, 1.0, age=200),
        fleet.create_manifest(5, 0.9**100, age=100),
        fleet.create_manifest(6, 1000 * 0.9**50, age=150),
    ]
    assert fleet.commit(*fresh, *stale).keys() == {6}


def test_cap_is_exact_when_the_median_is_that_of_absent_peers():
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    manifests = map(fleet.create_manifest, range(3), [1] * 3, [10_001, 10_000, 9_000])
    assert fleet.commit(*manifests) == {0: (10_000, 1)}


def test_minority_that_is_most_of_a_round_has_its_counts_capped():
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    for _ in range(20):
        manifests = [fleet.create_manifest(peer, 1, count) for peer, count in enumerate([10**9, 2**40, 70])]
        assert fleet.commit(*manifests) == {0: (70, 1), 1: (70, 1)}
    assert fleet.commit(fleet.create_manifest(0, 1, 10**9))[0][0] == 10_000


def test_mistaken_count_does_not_raise_the_threshold_of_its_norm():
    fleet = Fleet(3)
    assert fleet.commit(*map(fleet.create_manifest, range(3), [1, 1, 20], [5, 5, 10**6])) == {2: (10, 0.05)}


@pytest.mark.parametrize("growth", [1.05, 4])
@pytest.mark.parametrize("others", ["ordinary", "absent", "zero"])
def test_minority_cannot_raise_the_limit(growth, others):
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    for exponent in range(round(math.log(1e9, growth))):
        norm = growth**exponent
        norms = [norm] * 4 + {"ordinary": [1] * 6, "absent": [], "zero": [0] * 6}[others]
        assert fleet.commit_norms(norms) == (dict.fromkeys(range(4), 1) if norm > 15 else {})


@pytest.mark.parametrize("growth", [1.2, 2, 4])
@pytest.mark.parametrize("faulty_count", [2, 3])
def test_minority_cannot_raise_the_limit_through_the_damage_that_it_does(faulty_count, growth):
    """As in least squares, each honest update removes 90% of the model's error."""
    fleet, error = Fleet(), 1.0
    for exponent in range(round(math.log(1e9, growth))):
        steps = [growth**exponent] * faulty_count + [-0.9 * error] * (10 - faulty_count)
        fleet.commit_norms(list(map(abs, steps)))
        error += sum(pair[0] * step for pair, step in zip(fleet.weighting.coefficients, steps, strict=True))
        assert abs(error) < 15


@pytest.mark.parametrize("growth", [1.2, 3, 10])
def test_fleet_with_uneven_norms_may_raise_its_learning_rate(growth):
    fleet = Fleet()
    for exponent in range(round(math.log(1e6, growth))):
        assert fleet.commit_norms([norm * growth**exponent for norm in [12, 6, 3] + [1] * 7]) == {}


def test_changing_minority_cannot_raise_the_limit():
    fleet = Fleet()
    for index in range(30):
        assert fleet.commit_norms(dict.fromkeys(range(10), 1) | {index % 10: 1e6}) == {index % 10: 1}


def test_minority_that_was_alone_in_the_first_rounds_does_not_set_the_limit():
    fleet = Fleet()
    assert fleet.commit_norms([1e3, 1e3, 1e6]) == {2: "rejected"}
    for _ in range(5):
        assert fleet.commit_norms([1e3] * 4) == {}
    assert fleet.commit_norms([1e3] * 4 + [1] * 6) == dict.fromkeys(range(4), 1)


def test_minority_that_is_alone_in_its_base_round_is_clipped():
    fleet = Fleet()
    fleet.commit_norms(dict.fromkeys(range(3, 10), 1))
    assert fleet.commit_norms([1e3] * 3, age=1) == dict.fromkeys(range(3), 1)


def test_minority_with_tiny_updates_does_not_limit_the_others():
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    assert fleet.commit_norms([1e-20] * 4) == fleet.commit_norms([1e-20] * 4 + [1]) == {}


def test_fleet_wide_change_of_scale_passes_once_a_majority_shows_it():
    fleet = Fleet()
    for norm in (1e-6, 1, 1e6, 1e-6):
        assert fleet.commit_norms([norm] * 10) == {}
    assert [bool(fleet.commit_norms({peer: 1})) for peer in range(10)] == [True] * 5 + [False] * 5


def test_one_diverged_round_does_not_disable_the_limit():
    fleet = Fleet()
    for norm in (1, 1e9):
        fleet.commit_norms([norm] * 10)
    assert fleet.commit_norms([100] + [1] * 9) == {0: 2}


@pytest.mark.parametrize("norms", [{}, {0: 1, 1: 1}], ids=["empty", "ordinary"])
def test_peak_does_not_grow_while_most_peers_are_silent_after_a_diverged_round(norms):
    fleet = Fleet()
    for norm in (1, 1e9):
        fleet.commit_norms([norm] * 10)
    for _ in range(40):
        fleet.commit_norms(norms)
    assert fleet.commit_norms([100] + [1] * 9) == {0: 2}


def test_peak_follows_a_fleet_whose_peers_take_turns():
    fleet = Fleet()
    for norm in [1] + [100] * 10 + [1e-3]:
        for peer in range(10):
            fleet.commit_norms({peer: norm})
    assert fleet.commit_norms({0: 300}) == {}


def test_converged_fleet_accepts_a_step_as_large_as_its_first():
    fleet = Fleet()
    for exponent in range(30):
        fleet.commit_norms([0.5**exponent] * 10)
    assert fleet.commit_norms([3, 100] + [1e-9] * 8) == {1: 1}


def test_converged_fleet_accepts_its_first_steps_although_most_peers_never_trained():
    fleet = Fleet()
    for exponent in range(30):
        fleet.commit_norms([0.5**exponent] * 5)
    assert fleet.commit_norms([1e-9] * 5 + [3, 100]) == {6: 1}


@pytest.mark.parametrize(("norm", "expected"), [(0.1, 0.05), (5, 2), (10, 2), (100, 0.02), (1e8, 1e-6)])
def test_floor_follows_the_first_model_and_fades_above_its_norm(norm, expected):
    fleet = Fleet(model_magnitude=1.0)
    fleet.commit_norms([1e-6] * 10)
    fleet.model_magnitude = 1e3
    for _ in range(3):
        assert fleet.commit_norms([norm] * 4 + [1e-6] * 6) == dict.fromkeys(range(4), expected)


def test_model_magnitude_ignores_a_mask_and_is_separate_for_statistics():
    values = {"a.weight": (200_000, -0.5), "b.bias": (30_000, -1e9), "c.running_var": (8, 40)}
    model = encode_weights({name: np.full(*item, np.float32) for name, item in values.items()})
    assert Layout(extract_header(model)).measure_magnitudes(model) == (0.5, 0, 40)


def test_fleet_wide_divergence_is_rejected_and_not_remembered():
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    assert fleet.commit_norms([3e38] * 10) == dict.fromkeys(range(10), "rejected")
    assert fleet.commit_norms([1e3]) == {0: 1}


def test_statistics_and_counters_neither_hide_parameters_nor_clip_an_uneven_site():
    fleet = Fleet(7)
    norms = [(1, 20, 5e3)] * 4 + [(100, 20, 5e3), (1, 2e3, 5e5), (1, 20, 5e9)]
    assert fleet.commit(*map(fleet.create_manifest, range(7), norms)) == {4: (100, 0.01), 6: (100, 1e-6)}


def test_record_names_a_limited_peer_until_its_next_ordinary_update():
    fleet = Fleet(5)

    def list_limited():
        history = fleet.ledger.record.size_history
        return [list_bits(decode_bitmap(data)) for data in (history.capped_peers, history.clipped_peers)]

    fleet.commit(*map(fleet.create_manifest, range(5), [1, 1, 1, 1e3, 1e30], [10**6, 1, 1, 1, 1]))
    fleet.commit()
    assert list_limited() == [[0], [3, 4]]
    fleet.commit(fleet.create_manifest(0, 1, 1), fleet.create_manifest(3, 1, 1))
    assert list_limited() == [[], [4]]


def test_setting_turns_every_limit_off():
    fleet = Fleet(3, update_limits=False)
    assert fleet.commit(*map(fleet.create_manifest, range(3), [1, 1, 3e38], [1, 1, 2**40])) == {}


def test_limits_continue_from_a_record_of_store_version_2():
    fleet = Fleet()
    scales = [
        LegacyScale(medians=((0, value),), contributors=(b"\xff\x03", b"")) for value in (2.0, 0.0, 100.0)
    ]
    scales[1] = LegacyScale()
    body = msgspec.structs.replace(fleet.ledger.record.body, scales=tuple(scales))
    fleet.ledger = dataclasses.replace(fleet.ledger, commit=Commit(EncodedRecord.encode(body), 0))
    manifests = map(fleet.create_manifest, range(3), [2e3, 2e3, 2e3], [100, 10**6, 10**6])
    assert fleet.commit(*manifests) == dict.fromkeys(range(3), (100, 1e-3))


def test_table_rounds_up_slightly_and_does_not_drift():
    values = dict(enumerate(np.geomspace(1e-30, 1e30, 4_000), start=3))
    decoded = decode_table(table := encode_table(build_table(values)))
    assert all(1 - 1e-9 <= decoded[peer] / value < 1.003 for peer, value in values.items())
    assert encode_table(decoded) == table


def test_mixed_batch_is_returned_and_accepted_in_parts():
    fleet = Fleet(5)
    manifests = list(map(fleet.create_manifest, range(5), [1, 1, 1, 1e3, 1], [1, 1, 1, 1, 10**6]))
    admission = BatchAdmission(fleet.ledger, LAYOUT)
    admission.add(Manifest.combine(manifests))
    assert len(admission.return_mixed_batches(admission.compute_limits())) == 5
    assert admission.add(Manifest.combine(manifests)) == [(3, 0), (4, 0)]
    assert not any(map(admission.add, [Manifest.combine(manifests[:3]), *manifests[3:]]))
    assert not admission.return_mixed_batches(admission.compute_limits())
    assert (admission.contributors, admission.returned_peers) == (0b11111, 0)


def test_clipped_site_shares_one_batch_and_one_factor():
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    manifests = [fleet.create_manifest(0, 500), fleet.create_manifest(1, 1000)]
    assert group_inputs(fleet.ledger, manifests, LAYOUT, [False] * 2) == [[0, 1]]
    assert fleet.commit(Manifest.combine(manifests)) == {0: (100, 1e-3), 1: (100, 1e-3)}


def test_clipped_updates_of_dissimilar_norms_do_not_share_a_factor():
    fleet = Fleet(7)
    manifests = list(map(fleet.create_manifest, range(7), [20, 1e3, 1e3, 1, 1, 1, 1]))
    assert group_inputs(fleet.ledger, manifests[:3], LAYOUT, [False] * 3) == [[0, 1, 2]]
    admission = BatchAdmission(fleet.ledger, LAYOUT)
    assert not any(map(admission.add, [Manifest.combine(manifests[:3]), *manifests[3:]]))

    assert admission.return_mixed_batches(admission.compute_limits()) == [(0, 0), (1, 0), (2, 0)]

    assert admission.separated_peers == 0b111
    assert fleet.commit(*manifests) == {0: (100, 0.05), 1: (100, 1e-3), 2: (100, 1e-3)}


def test_clipped_update_does_not_share_the_factor_of_a_far_larger_one_with_a_large_count():
    fleet = Fleet()
    fleet.commit_norms([1] * 10)
    batch = Manifest.combine([fleet.create_manifest(0, 17), fleet.create_manifest(1, 280, 9_900)])
    admission = BatchAdmission(fleet.ledger, LAYOUT)
    assert not admission.add(batch)
    limits = admission.compute_limits()
    assert all(limits.compute_clip_factor(item) < 1 for item in batch.measured_updates)

    assert admission.return_mixed_batches(limits) == [(0, 1), (1, 1)]


def test_relay_sends_ordinary_updates_first_and_together():
    fleet = Fleet(20)
    fleet.commit_norms([1] * 20)
    manifests = list(map(fleet.create_manifest, range(6), [1e30, 1e3, 1, 5, 0, 1], [100] * 5 + [10**6]))
    assert group_inputs(fleet.ledger, manifests, LAYOUT, [False] * 6) == [[2, 3, 4], [5], [1], [0]]


@pytest.mark.parametrize(
    ("has_history", "count", "expected_groups"),
    [(True, 9_000, [[0, 1, 2]]), (True, 11_000, [[0, 1], [2]]), (False, 9_000, [[0, 1], [2]])],
)
def test_count_below_the_limit_is_separated_only_without_a_history(has_history, count, expected_groups):
    fleet = Fleet(20)
    if has_history:
        fleet.commit_norms([1] * 20)
    manifests = list(map(fleet.create_manifest, range(3), [1] * 3, [100, 100, count]))
    assert group_inputs(fleet.ledger, manifests, LAYOUT, [False] * 3) == expected_groups


def test_metrics_of_one_peer_do_not_displace_those_of_the_others():
    fleet = Fleet()
    junk = {f"junk_{index}": 1.7e308 for index in range(MAX_METRIC_COUNT)}
    metrics = [junk, {"loss": 1.0}, {"loss": 3.0}, {"loss": float("nan")}]
    merged = merge_metrics(
        [fleet.create_manifest(peer, 1, metrics=item) for peer, item in enumerate(metrics)]
    )
    assert len(merged) == MAX_METRIC_COUNT
    assert merged["loss"] == (2.0, 200)


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        ([1.0, 3.0, 1e30], 2.0),
        ([-1e9, 1.0, 2.0, 3.0], 2.0),
        ([0.0, 0.0, 9000.0], 3000.0),
        ([1e12, 2e12, 6e12], 3e12),
        ([0.0, 1e9], 5e8),
    ],
)
def test_absurd_metric_of_a_minority_is_left_out_of_the_mean(losses, expected):
    fleet = Fleet()
    manifests = [fleet.create_manifest(peer, 1, metrics={"loss": loss}) for peer, loss in enumerate(losses)]
    assert merge_metrics(manifests)["loss"][0] == pytest.approx(expected)
