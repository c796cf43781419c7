"""A running sum equals the sum in order, whatever has arrived in whichever order."""

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec, WrongSumError
from hubfleet.aggregation.running_sum import RunningSum, compute_sum
from hubfleet.codec.quantization import Rounding
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout

SIZES = {"bias": 101, "frozen": 5001, "kernel": 9000, "mean": 33, "other": 2**20}
TERM_COUNT = 18


@pytest.fixture(scope="module")
def codec():
    weights = {name: np.zeros(size, np.float32) for name, size in SIZES.items()} | {"count": np.zeros(3, int)}
    return VectorCodec(Layout(extract_header(encode_weights(weights)), ["mean"]))


def draw_chunk(codec, rng, scale=1.0, is_frozen=True, step_ratio=1.0):
    vector = memoryview(bytearray(codec.layout.vector_size))
    for name, tensor in codec.layout.decode_vector(vector).items():
        if not (name == "frozen" and is_frozen):
            head = tensor[: codec.chunk_layout.chunk_size // 4]
            head[:] = scale * rng.standard_t(3, len(head))
    rounding = Rounding(step_ratio, rng.bytes(8)) if step_ratio else None
    return codec.chunk_codec.encode(0, vector[: codec.chunk_layout.chunk_size], rounding).data


def sum_after_arrivals(codec, chunks, weights, arrivals, terms):
    """Return the sum, and the keys that were read for it."""
    running_sum, read_keys = RunningSum(codec, 0), set()
    for key in arrivals:
        running_sum.add_term(key, weights[key], codec.chunk_codec.decode_pieces(0, chunks[key]))
    total = compute_sum(codec, [running_sum], terms, b"", lambda key, _: read_keys.add(key) or chunks[key])
    return bytes(total), read_keys


def list_terms(weights, keys):
    total = sum(weights[key] for key in keys)
    return [((weights[key] / total, (key + 1) / 100), key) for key in keys]


def assert_equals_sum_in_order(codec, total, chunks, terms):
    expected = codec.layout.sum_weighted(
        0, [(pair, codec.chunk_codec.decode(0, chunks[key])) for pair, key in terms]
    )
    for item in codec.chunk_codec.split_ranges(range(1))[1]:
        assert total[item.start : item.stop] == expected[item.start : item.stop]
    actual_values, expected_values = (codec.layout.split_range(0, item)[1] for item in (total, expected))
    np.testing.assert_allclose(actual_values, expected_values, rtol=2.0**-23, atol=1e-14)
    assert not any(total[codec.layout.tensor_ranges["frozen"].start :][: 4 * SIZES["frozen"]])


@pytest.mark.parametrize("seed", range(10))
def test_only_irregular_terms_are_read_and_the_order_of_arrival_changes_no_bit(codec, seed):
    rng = np.random.default_rng(seed)
    chunks = [draw_chunk(codec, rng, rng.lognormal()) for _ in range(TERM_COUNT)]
    chunks[0], chunks[1] = (
        draw_chunk(codec, rng, 100, is_frozen=False),
        draw_chunk(codec, rng, step_ratio=None),
    )
    weights = rng.integers(1, 10**5, TERM_COUNT).tolist()
    terms = list_terms(weights, range(1, TERM_COUNT))
    terms[1] = (terms[1][0][0] / 2, 0.0), 2

    results = [
        sum_after_arrivals(codec, chunks, weights, [*rng.permutation(TERM_COUNT).tolist(), 5], terms)
        for _ in range(3)
    ]

    assert results == [(results[0][0], {0, 1, 2})] * 3
    assert_equals_sum_in_order(codec, results[0][0], chunks, terms)


@pytest.mark.parametrize("factors", [(1e-6,), (1e-6, 3e-7)])
def test_each_base_round_has_its_own_factor_and_no_term_is_read(codec, factors):
    rng, running_sums = np.random.default_rng(0), [RunningSum(codec, 0) for _ in factors]
    chunks, terms = [draw_chunk(codec, rng, rng.lognormal()) for _ in range(2 * TERM_COUNT)], []
    for key, weight in enumerate(rng.integers(1, 10**5, len(chunks)).tolist()):
        running_sums[key % len(factors)].add_term(
            key, weight, codec.chunk_codec.decode_pieces(0, chunks[key])
        )
        terms.append(((weight * factors[key % len(factors)], 0.01), key))
    variances = np.ones(len(codec.chunk_codec.rounded_tensor_names)).tobytes()

    total = compute_sum(codec, running_sums, terms, variances, None)

    assert_equals_sum_in_order(codec, total, chunks, terms)
    assert all(0 < item.byte_count <= 2.75 * codec.chunk_layout.chunk_size for item in running_sums)


@pytest.mark.parametrize("position", [0, 3])
@pytest.mark.parametrize("scale", [1e-30, 1e-13, 1e6, 1e13, 1e30])
def test_rejected_terms_of_any_scale_leave_no_trace(codec, scale, position):
    rng = np.random.default_rng(position)
    chunks = [draw_chunk(codec, rng, factor * scale, is_frozen=False) for factor in (1, 1e-9, 3)]
    chunks += [draw_chunk(codec, rng) for _ in range(4)]
    weights, arrivals = rng.integers(1, 10**4, 7).tolist(), [3, 4, 5, 6]
    terms = list_terms(weights, arrivals)
    arrivals[position:position] = 0, 1, 2

    total, _ = sum_after_arrivals(codec, chunks, weights, arrivals, terms)

    assert_equals_sum_in_order(codec, total, chunks, terms)


def test_wrong_value_of_a_small_tensor_is_found(codec, monkeypatch):
    rng, sum_weighted = np.random.default_rng(0), codec.layout.sum_weighted
    chunks, weights = [draw_chunk(codec, rng) for _ in range(3)], [1, 2, 3]

    def sum_wrongly(offset, terms):
        total = sum_weighted(offset, terms)
        total[0] ^= offset == codec.layout.tensor_ranges["mean"].start
        return total

    monkeypatch.setattr(codec.layout, "sum_weighted", sum_wrongly)
    with pytest.raises(WrongSumError):
        sum_after_arrivals(codec, chunks, weights, range(3), list_terms(weights, range(3)))


def test_terms_with_16_bit_codes_and_large_sample_counts_are_not_read_again(codec):
    """A subtractive piece needs 16 bits from 24 standard deviations, which heavy tails often exceed."""
    rng, weights = np.random.default_rng(0), [10**9 + key for key in range(TERM_COUNT)]
    chunks, terms = [draw_chunk(codec, rng) for _ in weights], list_terms(weights, range(TERM_COUNT))
    pieces = codec.chunk_codec.decode_pieces(0, chunks[0])
    assert any(piece.step and piece.codes.dtype == np.int16 for piece in pieces)

    total, read_keys = sum_after_arrivals(codec, chunks, weights, range(TERM_COUNT), terms)

    assert not read_keys
    assert_equals_sum_in_order(codec, total, chunks, terms)
