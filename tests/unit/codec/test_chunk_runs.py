"""Chunks that are added together give the same model, and the same wrong chunks, as chunks that are added singly."""

from types import SimpleNamespace

import numpy as np
import pytest

from hubfleet.codec.chunks import ChunkCodec
from hubfleet.dissemination.evaluation import MAX_RUN_BYTES, ModelBuilder
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.ledger.record import ModelManifest
from hubfleet.model.files import encode_weights
from tests.unit.codec.test_checksum import create_calculator

WEIGHTS = {"counts": np.ones(5_000, np.int64), "weight": np.ones(3 * MAX_RUN_BYTES // 4 + 5, np.float32)}
EMPTY_INDEX = 11


def add_groups(groups, replace_chunks=lambda chunks: {}):
    """Add a delta with one call per bitmap of groups. Return the builder, its model and the expected model."""
    calculator, parent = create_calculator(WEIGHTS), encode_weights(WEIGHTS)
    layout, size = calculator.layout, calculator.chunk_size
    vector = bytearray(layout.vector_size)
    deltas = layout.decode_vector(vector)
    for values in deltas.values():
        values[:] = np.random.default_rng(0).integers(1, 100, len(values))
    vector[EMPTY_INDEX * size : (EMPTY_INDEX + 1) * size] = bytes(size)
    chunks = dict(enumerate(vector[start : start + size] for start in range(0, len(vector), size)))
    chunks[EMPTY_INDEX] = b""
    chunks |= replace_chunks(chunks)

    target = Target(1, ModelManifest.from_model(vector, size), (), 0, None, ModelManifest.from_model(parent))
    model, checksum = memoryview(bytearray(parent)), calculator.compute_checksum(vector)
    builder = ModelBuilder(calculator, ChunkCodec(layout, size), target, model, checksum, False)
    for group in groups:
        builder.add_chunks(SimpleNamespace(get_chunk=chunks.__getitem__), group & make_bitmap(chunks))
    expected = {name: (values + deltas[name]).astype(values.dtype) for name, values in WEIGHTS.items()}
    return builder, model, encode_weights(expected)


@pytest.mark.parametrize("seed", range(5))
def test_model_does_not_depend_on_the_groups_of_chunks(seed):
    first_group = int(np.random.default_rng(seed).integers(2**62)) if seed else 0

    builder, model, expected = add_groups([first_group, ~first_group])

    assert (builder.wrong_chunks, builder.is_complete) == (0, True)
    assert builder.finish().model == ModelManifest.from_model(expected)
    assert model == bytes(expected)


@pytest.mark.parametrize("indices", [[0], [2, 4], [EMPTY_INDEX - 1, EMPTY_INDEX + 1, 20]], ids=str)
@pytest.mark.parametrize(
    ("damage_chunk", "is_complete"),
    [
        pytest.param(lambda data: data[8:] + data[:8], True, id="moved"),
        pytest.param(lambda data: b"", True, id="empty"),
        pytest.param(lambda data: data[:5], False, id="corrupt"),
        pytest.param(lambda data: b"\xff" * 8 + data[8:], False, id="nan"),
    ],
)
def test_only_the_damaged_chunks_of_a_run_are_wrong(indices, damage_chunk, is_complete):
    builder, _, _ = add_groups([-1], lambda chunks: {index: damage_chunk(chunks[index]) for index in indices})

    assert (list_bits(builder.wrong_chunks), builder.is_complete) == (indices, is_complete)
