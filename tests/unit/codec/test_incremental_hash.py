"""A model is hashed while the chunks of its delta are added."""

import numpy as np
import pytest

from hubfleet.codec.chunks import ChunkCodec
from hubfleet.dissemination import evaluation
from hubfleet.dissemination.evaluation import ModelBuilder
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.record import ModelManifest
from hubfleet.model.files import encode_weights
from tests.unit.codec.test_checksum import DTYPES, create_calculator


def add_delta(weights, deltas, order_chunks, statistics=()):
    """Return the builder and its model, after every chunk has been added in the order of order_chunks."""
    calculator, model = create_calculator(weights, statistics), memoryview(bytearray(encode_weights(weights)))
    vector = bytearray(calculator.layout.vector_size)
    for name, values in calculator.layout.decode_vector(vector).items():
        values[...] = deltas[name]
    manifest = ModelManifest.from_model(vector, calculator.chunk_size)
    target = Target(1, manifest, (), 0, None, ModelManifest.from_model(model))
    codec = ChunkCodec(calculator.layout, calculator.chunk_size)
    builder = ModelBuilder(calculator, codec, target, model, None, needs_magnitudes=False)
    for index in order_chunks(len(manifest.chunk_digests)):
        builder.add_chunks(ModelBuffer(manifest, vector), 1 << int(index))
    return builder, model


@pytest.mark.parametrize("is_ordered", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_manifest_is_that_of_the_final_model(seed, is_ordered):
    rng = np.random.default_rng(seed)
    weights = {
        f"t{index}": np.zeros(rng.choice([0, 1, 777, 20_000]), DTYPES[rng.integers(len(DTYPES))])
        for index in range(8)
    } | {"weight": np.zeros(10_000, np.float32)}

    builder, model = add_delta(weights, dict.fromkeys(weights, 1.0), range if is_ordered else rng.permutation)

    assert builder.finish().model == ModelManifest.from_model(model)
    assert model != encode_weights(weights)


def test_cleared_residue_of_a_statistic_is_in_the_hash():
    weights = {"a": np.ones(8, np.float32), "b": np.ones(100_000, np.float32)}
    builder, model = add_delta(weights, {"a": -1.001, "b": 1.0}, range, statistics=["a"])
    uncleared = bytes(model)

    assert builder.finish().model == ModelManifest.from_model(model)
    assert model != uncleared


def test_chunks_in_order_leave_nothing_to_hash_at_the_end(monkeypatch):
    builder, model = add_delta({"weight": np.ones(100_000, np.float32)}, {"weight": 1.0}, range)
    monkeypatch.setattr(evaluation, "compute_digest", None)

    assert builder.finish().model == ModelManifest.from_model(model)
