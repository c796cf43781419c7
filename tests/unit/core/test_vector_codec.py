"""An update's encodings, the errors that a sum of them reports, and the step of a site."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec, WrongSumError, choose_site_step_ratio
from hubfleet.codec.checksum import combine_checksums, join_checksums
from hubfleet.codec.error_bounds import decode_error_bounds, encode_error_bounds
from hubfleet.codec.quantization import Rounding
from hubfleet.ledger.bitmap import encode_bitmap
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.model.ties import View

SIZES = {"bias": 100, "copy": 30_000, "frozen": 50_000, "kernel": 30_000, "variance": 10_000}


def create_codec(ties=()):
    weights = {name: np.zeros(size, np.float32) for name, size in SIZES.items()}
    return VectorCodec(Layout(extract_header(encode_weights(weights)), ["variance"], ties))


def draw_vector(codec, seed, scale=1.0, frozen_value=0.0):
    vector = (
        (scale * np.random.default_rng(seed).standard_normal(sum(SIZES.values()))).astype(np.float32).data
    )
    tensors = codec.layout.decode_vector(vector := vector.cast("B"))
    tensors["frozen"][:], tensors["copy"][:] = frozen_value, tensors["kernel"]
    return vector


def test_encodings_of_an_update_share_its_id_and_norms_and_nothing_else():
    codec = create_codec()
    vector = draw_vector(codec, 0, frozen_value=1.0)
    manifests = [codec.encode_update((1, 2), 3, vector, {}, ratio).manifest for ratio in (None, 0.25, 1.0)]
    assert len({(item.updates[0].id, item.norms) for item in manifests}) == 1
    assert len({item.id for item in manifests}) == len({item.encoding_digests for item in manifests}) == 3
    assert (manifests[0].encoding_digests, manifests[0].chunk_sizes) == ((), ())


def test_frozen_and_tied_tensors_take_no_bytes_in_the_exact_precision():
    codec = create_codec(((View("kernel"), View("copy")),))
    manifest, chunks, _ = codec.encode_update((0, 0), 1, draw_vector(codec, 0), {}, None)
    trained_size = 4 * (SIZES["bias"] + SIZES["kernel"] + SIZES["variance"])
    assert trained_size < sum(map(len, chunks)) < trained_size + 200
    assert not manifest.checksum.variances


@pytest.mark.parametrize("scale", [1e-12, 1.0, 1e12])
@pytest.mark.parametrize("seed", range(3))
def test_error_bounds_of_a_rounded_sum_of_rounded_updates_are_its_errors(seed, scale):
    codec, pairs = create_codec(((View("kernel"), View("copy")),)), [(0.5, 0.9), (0.1, 0.0), (0.3, 0.1)]
    layout, chunks = codec.layout, codec.chunk_layout.chunks
    vectors = [draw_vector(codec, [seed, index], scale) for index in range(3)]
    updates = [
        codec.encode_update((index, 0), 1, vectors[index], {}, ratio)
        for index, ratio in enumerate((1.0, None, 2.0))
    ]
    checksum = combine_checksums(
        [(pair, item.manifest.checksum) for pair, item in zip(pairs, updates, strict=True)],
        codec.calculator.are_statistics,
    )
    terms = zip(pairs, (codec.decode_chunks(chunks, item.chunks) for item in updates), strict=True)

    run = codec.encode_chunks(chunks, codec.add_terms(chunks, terms, checksum, False), Rounding(0.5, b""))

    values, checksum = codec.decode_chunks(chunks, run.chunks), join_checksums([run.checksum], checksum)
    assert codec.matches_checksum(chunks, values, checksum)
    bounds = decode_error_bounds(layout, encode_error_bounds(checksum.variances))
    assert bounds.keys() == {"kernel", "copy"} and bounds["copy"] == bounds["kernel"]
    actual = layout.decode_vector(values)
    expected = layout.decode_vector(layout.sum_weighted(0, zip(pairs, vectors, strict=True)))
    assert np.std(actual["kernel"] - expected["kernel"], dtype="f8") == pytest.approx(
        bounds["kernel"], 0.03, 0
    )
    for name in ("bias", "frozen", "variance"):
        np.testing.assert_array_equal(actual[name], expected[name])


def create_ledger(sites, capped_peers=0):
    """sites has the sample count of each peer in the earlier rounds."""
    peer_ids = iter(range(1000))
    by_site = {index: [next(peer_ids) for _ in site] for index, site in enumerate(sites)}
    counts = tuple(count for site in sites for count in site)
    history = SizeHistory(counts, capped_peers=encode_bitmap(capped_peers))
    return SimpleNamespace(
        roster=SimpleNamespace(members=counts, by_site=by_site), record=SimpleNamespace(size_history=history)
    )


def compute_error_over_change(ledger, sites):
    """Return the expected RMS error of a round of independent updates, divided by the RMS of its change."""
    squares = [sum(count**2 for count in site) for site in sites]
    site_error = np.average(
        [choose_site_step_ratio(ledger, len(site), site) ** 2 / 6 for site in sites], weights=squares
    )
    return math.sqrt((1 + 0.25**2 / 6 + site_error) * (1 + 0.5**2 / 6) - 1)


@pytest.mark.parametrize("history_factor", [0, 1, 8])
@pytest.mark.parametrize(
    "sites",
    [[[9] * 3, [9] * 2, [9]], [[50, 1500, 60], [90, 50, 70], [900, 800, 50]], [[9] * 40, *[[9] * 3] * 20]],
)
def test_steps_of_the_sites_keep_the_error_of_independent_updates_below_half_of_the_change(
    sites, history_factor
):
    ledger = create_ledger([[history_factor * count for count in site] for site in sites])
    assert compute_error_over_change(ledger, sites) < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site chooses its step from earlier counts")
def test_error_is_below_half_of_the_change_when_small_sites_have_most_samples():
    ledger = create_ledger([[1299, 1466], [483, 1439], [1078, 250], [1120], [1195], [788]])
    sites = [[380, 541], [654, 75], [324, 369], [1038], [706], [300]]
    assert compute_error_over_change(ledger, sites) < 0.5


def test_small_site_gets_a_coarse_step_unless_it_has_many_samples_and_a_mistaken_count_changes_nothing():
    ledger = create_ledger([[10**9, *[10] * 6], *[[10] * 8] * 4, [10]], capped_peers=1)
    assert choose_site_step_ratio(ledger, 1, [10]) == 2
    assert choose_site_step_ratio(ledger, 1, [100]) == 1
    assert choose_site_step_ratio(create_ledger([[10] * 8] * 4 + [[10]]), 1, [10]) == 1


@pytest.mark.parametrize(("name", "error"), [("bias", 1e-6), ("variance", 1e-6), ("kernel", 0.1)])
def test_wrong_value_in_a_sum_of_rounded_updates_is_found_if_it_exceeds_the_rounding(
    monkeypatch, name, error
):
    codec = create_codec()
    update, start = (
        codec.encode_update((0, 0), 1, draw_vector(codec, 0), {}, 0.25),
        codec.layout.tensor_ranges[name],
    )
    start = start[len(start) // 8 * 4]
    index, sum_weighted = start // codec.chunk_layout.chunk_size, codec.layout.sum_weighted
    chunks, checksum = range(index, index + 1), combine_checksums([(0.5, update.manifest.checksum)] * 2)
    terms = [(0.5, codec.decode_chunks(chunks, update.chunks[index : index + 1]))] * 2

    def sum_wrongly(offset, terms):
        total = sum_weighted(offset, terms)
        np.frombuffer(total, np.float32)[(start - offset) // 4] += error
        return total

    rounded_ranges, _ = codec.chunk_codec.split_ranges(chunks, checksum.variances)
    assert any(start in item for item in rounded_ranges) == (name == "kernel")
    codec.add_terms(chunks, terms, checksum, False)
    monkeypatch.setattr(codec.layout, "sum_weighted", sum_wrongly)
    with pytest.raises(WrongSumError):
        codec.add_terms(chunks, terms, checksum, False)
