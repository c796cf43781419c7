"""An update's encodings, the errors that a sum of them reports, and the size of those errors."""

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec, WrongSumError
from hubfleet.codec.checksum import combine_checksums, join_checksums
from hubfleet.codec.error_bounds import decode_error_bounds, encode_error_bounds
from hubfleet.codec.quantization import (
    CHANGE_STEP_RATIO,
    MAX_NORM_GROWTH,
    RELAY_STEP_RATIO,
    SITE_STEP_RATIO,
    UPDATE_STEP_RATIO,
    Rounding,
    choose_step,
    round_values,
)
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


@pytest.mark.parametrize("tree_depth", [1, 2, 3])
@pytest.mark.parametrize("value_count", [1, 8, 200, 50_000])
def test_roundings_of_one_batch_stay_within_half_of_its_norm_and_within_the_growth(tree_depth, value_count):
    """value_count is that of a piece, which a chunk's boundary can make short."""
    rng = np.random.default_rng(value_count)
    for _ in range(2 + 2000 // value_count):
        values = rounded = rng.standard_normal(value_count).astype(np.float32)
        for step_ratio in (
            UPDATE_STEP_RATIO,
            *[RELAY_STEP_RATIO] * (tree_depth - 1),
            SITE_STEP_RATIO,
            CHANGE_STEP_RATIO,
        ):
            step, codes = choose_step(rounded, step_ratio), np.empty(value_count, np.int16)
            rounded = round_values(rounded, step, rng.bytes(8), codes).codes * np.float32(step.size)
        assert np.linalg.norm(rounded - values) < 0.5 * np.linalg.norm(values)
        assert np.linalg.norm(rounded) < MAX_NORM_GROWTH * np.linalg.norm(values)


@pytest.mark.parametrize("value_count", [1, 2, 5, 64, 1024, 65_536])
def test_codes_of_a_dominant_value_do_not_overflow_at_any_step_ratio(value_count):
    """A server momentum close to 1 gives a small step ratio."""
    rng = np.random.default_rng(value_count)
    for step_ratio in np.geomspace(1e-5, 1, 300):
        values = rng.standard_normal(value_count).astype(np.float32)
        values[0] *= 10
        step, codes = choose_step(values, step_ratio), np.empty(value_count, np.int16)
        rounded = round_values(values, step, rng.bytes(8), codes).codes * np.float32(step.size)
        assert np.abs(rounded - values).max() < 0.1 * np.linalg.norm(values)


@pytest.mark.parametrize("seed", range(40))
def test_error_of_values_with_few_magnitudes_is_at_most_that_of_smooth_values(seed):
    rng = np.random.default_rng(seed)
    values = rng.choice(rng.standard_normal(2 + seed % 3), 65_536).astype(np.float32)
    step, codes = choose_step(values, SITE_STEP_RATIO), np.empty(len(values), np.int16)
    assert round_values(values, step, rng.bytes(8), codes).squared_error < 0.18 * values.dot(values)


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


@pytest.mark.parametrize("value_count", [1, 2, 5, 20])
def test_stated_errors_bound_the_error_of_several_roundings_of_few_values(value_count):
    rng, values = np.random.default_rng(value_count), np.zeros(5000, np.float32)
    codec = VectorCodec(Layout(extract_header(encode_weights({"weight": values})), ()))
    chunks = codec.chunk_layout.chunks
    for _ in range(100):
        values[:value_count] = rng.standard_normal(value_count)
        rounded, variance = values.tobytes(), 0.0
        for step_ratio in (UPDATE_STEP_RATIO, SITE_STEP_RATIO, CHANGE_STEP_RATIO):
            run = codec.encode_chunks(chunks, rounded, Rounding(step_ratio, rng.bytes(8)))
            rounded = codec.decode_chunks(chunks, run.chunks)
            variance += np.frombuffer(run.checksum.variances).sum()
        errors = np.frombuffer(rounded, np.float32) - values
        assert errors.dot(errors) <= variance < values.dot(values) / 4
