"""The checks accept every result of the real kernels, and reject results that rounding cannot explain."""

import copy
import hashlib
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from hubfleet.aggregation.manifest import ChunkLayout
from hubfleet.codec.addition import WrongModelError
from hubfleet.codec.checksum import (
    WEIGHT_PERIOD,
    Checksum,
    ChecksumCalculator,
    _generate_weights,
    combine_checksums,
)
from hubfleet.codec.chunks import ChunkCodec, Piece
from hubfleet.codec.quantization import Rounding
from hubfleet.dissemination.evaluation import ModelBuilder
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.record import ModelManifest
from hubfleet.model import arithmetic
from hubfleet.model.files import encode_weights
from hubfleet.model.header import DTYPE_NAMES, extract_header, get_dtype, is_float_dtype
from hubfleet.model.layout import Layout
from hubfleet.overlay.plan import split_into_shards
from tests.unit.model.reference import apply_delta

DTYPES = [get_dtype(code) for code in DTYPE_NAMES]


def create_calculator(weights, statistics=()):
    layout = Layout(extract_header(encode_weights(weights)), statistics)
    return ChecksumCalculator(layout, ChunkLayout(layout.vector_size).chunk_size)


def sum_with_checksum(calculator, terms):
    """terms has a pair of coefficients, a vector and its checksum for each summand."""
    vector = calculator.layout.sum_weighted(0, [(pair, data) for pair, data, _ in terms])
    return vector, combine_checksums([(pair, item) for pair, _, item in terms], calculator.are_statistics)


def build_model(calculator, model, delta, round_number=1, checksum=None):
    """Add the chunks of delta to model in place, in a random order."""
    manifest = ModelManifest.from_model(delta, calculator.chunk_size)
    target = Target(round_number, manifest, (), 0, None, ModelManifest.from_model(model))
    codec = ChunkCodec(calculator.layout, calculator.chunk_size)
    builder = ModelBuilder(calculator, codec, target, model, checksum, needs_magnitudes=True)
    for index in np.random.default_rng(round_number).permutation(len(manifest.chunk_digests)).tolist():
        builder.add_chunks(ModelBuffer(manifest, delta), 1 << index)
    return builder


def list_wrong_chunks(calculator, checksum, delta):
    header = calculator.layout.header
    model = memoryview(bytearray(header.ljust(calculator.layout.model_size, b"\0")))
    return list_bits(build_model(calculator, model, delta, checksum=checksum).wrong_chunks)


def rebuild_result(layout, parent, delta, round_number=1):
    """Return the model, and the result that a peer reports for it."""
    calculator = ChecksumCalculator(layout, ChunkLayout(layout.vector_size).chunk_size)
    model = memoryview(bytearray(parent))
    return model, build_model(calculator, model, delta, round_number).finish()


def assert_rebuild_is_deterministic(layout, parent, delta, round_number=1):
    """The second peer has a Layout of its own, and its buffers have another alignment. Return the model."""
    model, result = rebuild_result(layout, parent, delta, round_number)
    copies = [memoryview(bytes(8) + bytes(data))[8:] for data in (parent, delta)]
    assert rebuild_result(copy.deepcopy(layout), *copies, round_number)[1] == result
    assert result.model.sha256 == hashlib.sha256(model).digest()
    assert result.model.matches(model)
    assert bytes(model) == bytes(apply_delta(layout, parent, delta, round_number))
    return model


@st.composite
def draw_weights(draw):
    """Any finite bit patterns, in tensors of any dtype."""
    weights = {}
    for index, dtype in enumerate(draw(st.lists(st.sampled_from(DTYPES), min_size=1, max_size=4))):
        length = draw(st.integers(0 if index else 1, 20))
        values = draw(arrays(bool if dtype.kind == "b" else f"u{dtype.itemsize}", length)).view(dtype)
        with np.errstate(invalid="ignore"):
            values[~np.isfinite(values)] = 0
        weights[f"tensor{index}"] = values
    return weights


def draw_vector(data, layout):
    """Hypothesis favours zeros, denormal numbers and the largest values."""
    float64_count, float32_count = map(len, layout.split_range(0, bytes(layout.vector_size)))
    finite = {"allow_nan": False, "allow_infinity": False}
    float64_section = data.draw(arrays("<f8", float64_count, elements=finite))
    return float64_section.tobytes() + data.draw(arrays("<f4", float32_count, elements=finite)).tobytes()


def draw_sum(data, calculator, depth):
    if depth == 0:
        vector = draw_vector(data, calculator.layout)
        return vector, calculator.compute_checksum(vector)
    counts = data.draw(st.lists(st.integers(1, 2**40), min_size=1, max_size=3))
    terms = []
    for count in counts:
        share, factor = count / sum(counts), data.draw(st.sampled_from([1.0, 0.5**0.5, 1e-12, 1e-300]))
        pair = factor * share, data.draw(st.sampled_from([0.0, share]))
        terms.append((pair, *draw_sum(data, calculator, data.draw(st.integers(0, depth - 1)))))
    return sum_with_checksum(calculator, terms)


@settings(max_examples=300, deadline=None)
@given(draw_weights(), st.data())
def test_correct_sums_always_pass_and_every_peer_rebuilds_the_same_model(weights, data):
    float_names = [name for name, values in weights.items() if is_float_dtype(values.dtype)]
    calculator = create_calculator(weights, [name for name in float_names if data.draw(st.booleans())])
    parent = encode_weights(weights)

    delta, checksum = draw_sum(data, calculator, data.draw(st.integers(0, 3)))
    round_number = data.draw(st.integers(0, 10**6))

    assert calculator.is_well_formed(checksum)
    assert list_wrong_chunks(calculator, checksum, delta) == []
    assert_rebuild_is_deterministic(calculator.layout, parent, delta, round_number)


def test_rounding_errors_that_all_move_the_projection_in_one_direction_pass():
    calculator = create_calculator({"weight": np.zeros(64, np.float32)})
    signs = np.sign(
        [calculator.measure_range(0, row.tobytes())[:, 0].sum() for row in np.eye(64, dtype="f4")]
    )
    vector = signs.astype(np.float32).tobytes()
    checksum = calculator.compute_checksum(vector)
    for _ in range(20):  # Each product is just below the midpoint between 1 and the next float32.
        vector, checksum = sum_with_checksum(calculator, [((1 + 0.999 * 2.0**-24,) * 2, vector, checksum)])

    assert list_wrong_chunks(calculator, checksum, vector) == []


@pytest.fixture(scope="module")
def hub_terms():
    """300 sites, of which the first has 1 of 4,000 samples. The counter is 10^9 times a typical change."""
    generator = np.random.default_rng(0)
    calculator = create_calculator(
        {"weight": np.zeros(100_000, np.float32), "counter": np.zeros(1, np.int64)}
    )
    terms = []
    for share in [1 / 4000, *[3999 / 4000 / 299] * 299]:
        vector = np.float64(1e6).tobytes() + (1e-3 * generator.standard_normal(100_000, np.float32)).tobytes()
        terms.append(((share, share), vector, calculator.compute_checksum(vector)))
    return calculator, terms


@pytest.mark.parametrize("error", ["zeros", "scale", "dropped", "doubled", "value", "nan", "moved"])
def test_wrong_sum_is_found_in_the_shard_of_its_hub_only(hub_terms, error):
    calculator, terms = hub_terms
    chunk_layout = ChunkLayout(calculator.layout.vector_size)
    shards = split_into_shards(len(chunk_layout.chunks), (0, 1, 2))
    vector, checksum = sum_with_checksum(calculator, terms)
    for chunks in shards.values():
        result, blocks = bytearray(vector), chunk_layout.get_blocks(chunks)
        offset, size = chunk_layout.get_offset(blocks), chunk_layout.get_size(blocks)
        values = calculator.layout.split_range(offset, memoryview(result)[offset : offset + size])[1]
        term = terms[0][0][0] * calculator.layout.split_range(offset, terms[0][1][offset : offset + size])[1]
        values[:] = {
            "zeros": 0,
            "scale": 1.01 * values,
            "dropped": values - term,
            "doubled": values + term,
            "value": values + 1e-4 * (np.arange(len(values)) == 7),
            "nan": np.where(np.arange(len(values)) == 7, np.nan, values),
            "moved": np.roll(values, 1),
        }[error]

        wrong_chunks = list_wrong_chunks(calculator, checksum, result)

        assert wrong_chunks
        assert set(wrong_chunks) <= set(chunks)


@given(st.integers(1, 6000), st.integers(1, 30))
def test_no_cell_spans_two_shards(block_count, hub_count):
    chunk_layout = ChunkLayout(block_count * 2**15)
    header = b'{"w":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}' % (
        chunk_layout.vector_size // 4,
        chunk_layout.vector_size,
    )
    layout = Layout(len(header).to_bytes(8, "little") + header, ())
    calculator = ChecksumCalculator(layout, chunk_layout.chunk_size)
    for chunks in [*split_into_shards(len(chunk_layout.chunks), range(hub_count)).values()][1:]:
        offset = chunk_layout.get_offset(chunk_layout.get_blocks(chunks))
        cells = calculator.measure_range(offset - 8, np.ones(4, np.float32).tobytes())
        assert np.count_nonzero(cells[:, 1]) == 2


@pytest.mark.parametrize("dtype", [dtype for dtype in DTYPES if dtype.kind != "b"], ids=str)
@pytest.mark.parametrize("error", ["unchanged", "twice", "one value", "wrong delta"])
def test_wrong_model_is_found_in_every_dtype(dtype, error, monkeypatch):
    """A wrong delta fails its checksum. Any other error fails the second computation."""
    weights, trained = ({"weight": np.full(2 * WEIGHT_PERIOD, value, dtype)} for value in (8, 9))
    calculator, parent = create_calculator(weights), encode_weights(weights)
    layout = calculator.layout
    delta = layout.subtract_weights(trained, parent)
    model, _ = rebuild_result(layout, parent, delta)
    assert bytes(model) == bytes(encode_weights(trained))
    if error == "wrong delta":
        wrong_delta = layout.sum_weighted(0, [(2.0, delta)])
        wrong_chunks = list_wrong_chunks(calculator, calculator.compute_checksum(delta), wrong_delta)
        assert wrong_chunks == list(ChunkLayout(layout.vector_size).chunks)
        return
    add_values = arithmetic.add_values

    def add_wrongly(base, values, output, *arguments):
        add_values(base, values * {"unchanged": 0, "twice": 2}.get(error, 1), output, *arguments)
        if error == "one value":
            output[-1] = 8

    monkeypatch.setattr(arithmetic, "add_values", add_wrongly)

    with pytest.raises(WrongModelError):
        rebuild_result(layout, parent, delta)


def test_malformed_checksums_are_recognized():
    calculator = create_calculator({"weight": np.ones(4, np.float32)})
    infinite = Checksum.from_cells(np.full((calculator.cell_count, 2), np.inf))

    assert not any(map(calculator.is_well_formed, [None, Checksum(b"x"), infinite]))


@pytest.mark.parametrize("step_ratio", [0.1, 0.25, 2.0])
def test_checksum_of_codes_equals_the_exact_sum_of_their_products(step_ratio):
    """So it does not depend on the order in which BLAS adds them."""
    values = np.random.default_rng(3).standard_t(3, WEIGHT_PERIOD).astype(np.float32)
    calculator = ChecksumCalculator(create_calculator({"weight": values}).layout, values.nbytes + 4)
    chunk = ChunkCodec(calculator.layout, calculator.chunk_size).encode(
        0, values.tobytes(), Rounding(step_ratio, b"")
    )
    (piece,) = chunk.pieces
    products = _generate_weights()[0][:WEIGHT_PERIOD] * piece.codes

    expected = [piece.step * math.fsum(products), piece.step * math.fsum(np.abs(products))]
    assert calculator.measure_range(0, chunk.pieces).tolist() == [expected]


@pytest.mark.parametrize(
    "count", [1, WEIGHT_PERIOD + 1, 5 * WEIGHT_PERIOD - 1, 16 * WEIGHT_PERIOD, 17 * WEIGHT_PERIOD + 5]
)
@pytest.mark.parametrize(
    ("dtype", "code"), [("i1", 1), ("i1", -128), ("i2", 2047), ("i2", -2048), ("i2", 2**14)]
)
def test_codes_of_several_periods_have_the_checksum_of_their_values(count, dtype, code):
    """Equal codes are the worst case for the overflow of their sum."""
    offset, codes = 4 * 1001, np.full(count, code, dtype)
    codes[count // 2] = 0
    layout = create_calculator({"weight": np.zeros(1001 + count, np.float32)}).layout
    calculator, values = ChecksumCalculator(layout, 2**22), codes * np.float32(0.375)
    pieces = [Piece(range(offset), b""), Piece(range(offset, layout.vector_size), b"", 0.375, codes)]
    checksum = calculator.compute_checksum(bytes(offset) + values.tobytes())

    error = calculator.measure_range(0, pieces) - checksum.cells
    assert np.abs(error).max() <= 1e-13 * checksum.cells[0, 1]
    assert not calculator.find_wrong_offsets(checksum, 0, pieces)
    codes[-1000:] = -1
    assert calculator.find_wrong_offsets(checksum, 0, pieces) == {0}
