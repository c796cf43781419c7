"""The chunk format, and the contract of the compact precision for one rounding."""

import tracemalloc
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.codec import dither, entropy, quantization
from hubfleet.codec.chunks import MAX_EXACT_VALUE_COUNT, ChunkCodec, CorruptChunkError
from hubfleet.codec.quantization import Rounding, RoundingError
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.model.ties import View
from hubfleet.runtime.buffers import compute_digest

LENGTH = 20_000
FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
STORED_DIGESTS = {
    2: "933c94c2078d987000eae15aec28d6b6",
    4: "be6a814d84f1042f86a31f95d8acab4a",
    8: "493714fb95e173b591ed267abfecb302",
}
seeded = settings(max_examples=150, deadline=None, derandomize=True)
GENERATORS = {
    "zeros": lambda rng, n: np.zeros(n),
    "normal": lambda rng, n: rng.normal(0, 1e-3, n),
    "heavy tails": lambda rng, n: rng.standard_t(2, n),
    "constant": lambda rng, n: np.full(n, 0.3),
    "one huge value": lambda rng, n: np.where(np.arange(n) == n // 2, 1e9, rng.normal(0, 1e-9, n)),
    "sparse rows": lambda rng, n: rng.normal(size=n) * (rng.random(n // 64 + 1) < 0.05).repeat(64)[:n],
    "denormals": lambda rng, n: rng.normal(0, 1e-42, n),
    "jump in scale": lambda rng, n: rng.normal(size=n) * np.where(np.arange(n) < n // 2, 1e-12, 1e12),
    "near the maximum": lambda rng, n: rng.uniform(-3e38, 3e38, n),
}


def create_codec(weights, chunk_size=2**20, statistics=(), ties=()):
    return ChunkCodec(Layout(extract_header(encode_weights(weights)), statistics, ties), chunk_size)


def create_vector(codec, deltas):
    vector = bytearray(codec.layout.vector_size)
    for name, values in codec.layout.decode_vector(vector).items():
        values[...] = deltas[name]
    return bytes(vector)


def transfer_vector(codec, vector, rounding=None, **options):
    """Return the decoded tensors, the encoded size, and the variance of each tensor."""
    values, size, variances = [], 0, np.zeros(len(codec.rounded_tensor_names))
    for index, start in enumerate(range(0, len(vector), codec.chunk_size)):
        raw = vector[start : start + codec.chunk_size]
        chunk = codec.encode(index, raw, rounding, **options)
        values.append(bytes(codec.decode(index, bytes(chunk.data))))
        assert values[-1] == bytes(codec.join_pieces(chunk.pieces))
        assert len(chunk.data) <= len(raw)
        size, variances = size + len(chunk.data), variances + chunk.variances
    tensors = codec.layout.decode_vector(b"".join(values))
    return tensors, size, dict(zip(codec.rounded_tensor_names, variances, strict=True))


tensor_lists = st.lists(
    st.tuples(
        st.sampled_from([np.float32, np.float64, np.float16, ml_dtypes.bfloat16, np.int64]),
        st.sampled_from([0, 1, 7, MAX_EXACT_VALUE_COUNT, MAX_EXACT_VALUE_COUNT + 1, LENGTH]),
        st.sampled_from(list(GENERATORS)),
    ),
    min_size=1,
    max_size=6,
)


@seeded
@given(
    tensor_lists,
    st.sampled_from([4104, 2**15, 2**20]),
    st.sampled_from([None, 0.25, 0.5, 1, 2]),
    st.randoms(),
)
def test_every_tensor_is_exact_or_within_its_stated_error(tensors, chunk_size, step_ratio, random):
    rng = np.random.default_rng(random.getrandbits(32))
    weights = {f"t{index}": np.zeros(length, dtype) for index, (dtype, length, _) in enumerate(tensors)}
    codec = create_codec(weights | {"last": np.zeros(1, np.float32)}, chunk_size)
    deltas = {f"t{index}": GENERATORS[kind](rng, length) for index, (_, length, kind) in enumerate(tensors)}
    vector = create_vector(codec, deltas | {"last": 1})

    decoded, _, variances = transfer_vector(codec, vector, step_ratio and Rounding(step_ratio, rng.bytes(8)))

    for name, expected in codec.layout.decode_vector(vector).items():
        is_roundable = expected.size > MAX_EXACT_VALUE_COUNT and weights[name].dtype != np.int64
        if step_ratio and is_roundable:
            squares = np.square(expected, dtype=float).sum()
            assert not decoded[name][expected == 0].any()
            squared_error = np.square(decoded[name].astype(float) - expected).sum()
            assert squared_error == pytest.approx(variances[name], rel=1e-4, abs=1e-40)
            assert squared_error <= 1.05 * step_ratio**2 / 4 * squares
        else:
            assert np.array_equal(decoded[name], expected)
            assert not variances.get(name)


@pytest.mark.parametrize("kind", ["normal", "heavy tails", "sparse rows", "constant"])
@pytest.mark.parametrize("step_ratio", [0.25, 1, 2])
def test_rounding_is_unbiased_and_has_the_stated_variance(kind, step_ratio):
    codec, count = create_codec({"a": np.zeros(LENGTH, np.float32)}), 200
    values = GENERATORS[kind](np.random.default_rng(1), LENGTH).astype(np.float32)
    results = [
        transfer_vector(codec, values.tobytes(), Rounding(step_ratio, bytes([n]))) for n in range(count)
    ]
    errors = np.array([item[0]["a"] for item in results], float) - values
    variance = np.mean([item[2]["a"] for item in results])

    assert np.square(errors).sum() / count == pytest.approx(variance, rel=1e-4)
    assert np.square(errors.mean(axis=0)).sum() == pytest.approx(variance / count, rel=0.2)


@pytest.mark.parametrize("seed", range(10))
def test_stated_error_of_a_rounded_input_is_the_actual_one(seed):
    """The momentum of a tensor that no update changes is close to the multiples of its next step."""
    codec, values = (
        create_codec({"a": np.zeros(LENGTH, np.float32)}),
        np.random.default_rng(seed).normal(size=LENGTH),
    )
    change = 0.9 * transfer_vector(codec, values.astype(np.float32).tobytes(), Rounding(0.22, b"1"))[0]["a"]
    decoded, _, variances = transfer_vector(codec, change.tobytes(), Rounding(0.22, b"2"))
    assert np.square(decoded["a"] - change, dtype=float).sum() == pytest.approx(variances["a"], rel=1e-4)


def test_small_steady_step_beside_a_large_one_adds_up_over_1000_rounds():
    codec, total = create_codec({"a": np.zeros(LENGTH, np.float32)}), np.zeros(LENGTH)
    values = np.where(np.arange(LENGTH) % 2, 1, 1e-5).astype(np.float32)
    for round_number in range(1000):
        total += transfer_vector(codec, values.tobytes(), Rounding(0.5, round_number.to_bytes(2)))[0]["a"]
    assert total[::2].mean() == pytest.approx(1000 * 1e-5, rel=0.2)
    assert total[1::2].mean() == pytest.approx(1000, rel=1e-3)


def measure_entropy(codes):
    shares = np.unique(codes, return_counts=True)[1] / len(codes)
    return -(shares * np.log2(shares)).sum()


@pytest.mark.parametrize("step_ratio", [0.25, 0.35, 0.5, 0.7, 1, 1.4, 2])
def test_size_is_within_8_percent_of_the_entropy(step_ratio):
    values = np.random.default_rng(2).standard_t(5.5, 2**17).astype(np.float32)
    _, size, _ = transfer_vector(create_codec({"a": values}), values.tobytes(), Rounding(step_ratio, b""))
    codes = np.empty(len(values), np.int16)
    quantization.round_values(values, quantization.choose_step(values, step_ratio), b"", codes)
    assert 8 * size / len(values) < 1.08 * measure_entropy(codes)


@pytest.mark.parametrize("zero_share", [0, 1e-4, 1e-2])
@pytest.mark.parametrize(("step_ratio", "max_bit_count"), [(1, 1.78), (0.5, 2.68), (0.22, 3.88)])
def test_subtractive_rounding_has_the_same_error_with_fewer_bits(step_ratio, max_bit_count, zero_share):
    """Without the subtraction, these need 2.18, 3.08 and 4.24 bits."""
    rng = np.random.default_rng(6)
    values = (rng.standard_t(5.5, 2**17) * (rng.random(2**17) >= zero_share)).astype(np.float32)
    decoded, size, variances = transfer_vector(
        create_codec({"a": values}), values.tobytes(), Rounding(step_ratio, b"")
    )
    assert 8 * size / len(values) < max_bit_count + 15 * zero_share
    assert variances["a"] == pytest.approx(step_ratio**2 / 6 * values.dot(values), rel=0.03)
    assert not decoded["a"][values == 0].any()


def test_subtractive_rounding_is_unbiased_over_all_windows():
    table = dither.generate_table()
    fractions, levels = table.fractions[: dither.PERIOD], table.levels[: dither.PERIOD]
    assert np.array_equal(np.sort(fractions), np.arange(dither.PERIOD) / dither.PERIOD - 0.5)
    assert levels.sum() == 0
    assert np.abs(dither.LEVEL_COUNT * fractions - levels).max() <= 0.5001


@pytest.mark.parametrize("peak", [17, 18, 2000])
def test_subtraction_does_not_overflow_at_the_limit_of_8_bits(peak):
    table, codes = dither.generate_table(), np.resize(np.array([peak, -peak, 0], np.int16), 999)
    side_data = dither.encode_side_data([5], np.zeros(len(codes), bool))
    expected = dither.LEVEL_COUNT * codes.astype(int) * table.signs[5:1004] - table.levels[5:1004]
    assert np.array_equal(dither.subtract_dither(codes, side_data), expected)


@pytest.mark.parametrize("rounding", [None, Rounding(0.5, b"")])
def test_frozen_tensors_among_150000_tiny_ones_cost_under_1_percent(rounding):
    weights = {f"t{index:06}": np.zeros(24, np.float32) for index in range(150_000)}
    codec, rng = create_codec(weights), np.random.default_rng(3)
    values = (rng.normal(size=(len(weights), 24)) * (rng.random((len(weights), 1)) < 0.3)).astype(np.float32)
    decoded, size, _ = transfer_vector(codec, values.tobytes(), rounding)
    assert np.array_equal(list(decoded.values()), values)
    assert size < 4 * np.count_nonzero(values) + 0.01 * values.nbytes


def test_dense_chunk_is_its_values_and_a_zero_chunk_is_empty():
    codec, values = create_codec({"a": np.zeros(LENGTH, np.float32)}), np.ones(LENGTH, np.float32).tobytes()
    assert codec.encode(0, values).data is values
    assert codec.decode(0, values) is values
    assert codec.encode(0, bytes(len(values)), Rounding(1, b"")).data == b""


def test_statistics_stay_exact_and_a_tied_copy_is_encoded_once():
    values = np.random.default_rng(4).normal(size=LENGTH).astype(np.float32)
    weights = dict.fromkeys(("copy", "original", "overlap", "variance"), values)
    tie = View("original"), View("copy"), View("overlap", offset=1)
    codec = create_codec(weights, statistics=["variance"], ties=(tie,))
    vector = create_vector(codec, weights)

    decoded, size, _ = transfer_vector(codec, vector, clears_tied_copies=True)
    rounded, _, variances = transfer_vector(codec, vector, Rounding(1, b""))

    assert [name for name, item in decoded.items() if not item.any()] == ["copy"]
    assert size < 3.01 * values.nbytes
    assert np.array_equal(rounded["variance"], values)
    assert variances.keys() == {"copy", "original", "overlap"}


def test_wrong_arithmetic_fails_the_check_of_the_residual(monkeypatch):
    values = np.random.default_rng(5).normal(size=LENGTH).astype(np.float32)
    monkeypatch.setattr(
        quantization, "scale_codes", lambda codes, step, out: np.multiply(codes + 1, step, out=out)
    )
    with pytest.raises(RoundingError, match="has the residual"):
        create_codec({"a": values}).encode(0, values.tobytes(), Rounding(1, b""))


@seeded
@given(st.lists(st.integers(-(2**14), 2**14) | st.integers(-2, 2), min_size=1), st.integers(1, 50))
def test_codes_round_trip(codes, repeat_count):
    codes = np.array(codes * repeat_count, np.int16)
    assert np.array_equal(entropy.decode_codes(memoryview(entropy.encode_codes(codes)), len(codes)), codes)


def create_mixed_chunk():
    values = ((np.arange(LENGTH) * 7919 % 1009 - 504.0) ** 3).astype(np.float32)
    weights = {"a": values, "b": values[:9], "c": np.zeros(5, np.float32)}
    codec = create_codec(weights)
    return codec, bytes(codec.encode(0, create_vector(codec, weights), Rounding(1, b"")).data)


@settings(seeded, max_examples=1000)
@given(st.integers(0, 64) | st.integers(0, 9000), st.binary(max_size=4), st.integers(0, 4) | st.just(10**6))
def test_damaged_chunk_is_refused_or_decodes_to_the_right_size(offset, inserted, removed_count):
    codec, data = create_mixed_chunk()
    try:
        values = codec.decode(0, data[:offset] + inserted + data[offset + removed_count :])
    except CorruptChunkError as error:
        assert "chunk 0" in str(error)
    else:
        assert len(values) == codec.layout.vector_size


def test_oversized_stream_is_refused_before_it_allocates():
    codec, _ = create_mixed_chunk()
    frame = entropy.compress_frame(bytes(2**28))
    tracemalloc.start()
    try:
        with pytest.raises(CorruptChunkError, match=f"states {2**28} bytes, expected 6"):
            codec.decode(0, len(frame).to_bytes(4, "little") + bytes(4) + frame)
        assert tracemalloc.get_traced_memory()[1] < 2**20
    finally:
        tracemalloc.stop()
    with pytest.raises(CorruptChunkError, match="has an encoding of"):
        codec.decode(0, bytes(codec.layout.vector_size + 1))
    with pytest.raises(CorruptChunkError, match="has no chunk 1"):
        codec.decode(1, b"")


@pytest.mark.parametrize("bit_count", [2, 4, 8])
def test_stored_chunk_decodes_to_the_same_bytes_in_every_release(bit_count):
    """Stores hold encoded chunks, and a record has the hash of the model that they rebuild."""
    codec = create_codec(
        {"a": np.zeros(4200, np.float32), "b": np.zeros(3, np.float32), "c": np.zeros(2, np.float32)}
    )
    data = (FIXTURE_DIRECTORY / "chunks" / f"{bit_count}-bits.chunk").read_bytes()
    assert compute_digest(codec.decode(0, data)).hex() == STORED_DIGESTS[bit_count]


def test_stored_subtractive_chunk_decodes_to_the_same_bytes_in_every_release():
    """It has a subtractive piece of three windows with zeros, a raw piece, and a plain rounded one."""
    lengths = {"a": 70_000, "b": 3, "c": 4200}
    codec = create_codec({name: np.zeros(length, np.float32) for name, length in lengths.items()})
    data = (FIXTURE_DIRECTORY / "chunks" / "subtractive.chunk").read_bytes()
    assert compute_digest(codec.decode(0, data)).hex() == "2cb32a0f74725795e71fefe99ab30e3b"
