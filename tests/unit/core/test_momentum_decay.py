"""The momentum of a tensor that no update changes decays to zero, and is then not sent."""

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.server_step import apply_server_step
from hubfleet.codec.quantization import Rounding
from hubfleet.ledger.record import ServerStep
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout

VALUE_COUNT = 20_000


def iterate_changes(dtype, step_ratio, round_count, head_size=8, head_scale=1.0):
    """Yield the encoded size and the tensors of each change. Only the first mean changes the backbone."""
    weights = {"backbone": np.zeros(VALUE_COUNT, dtype), "head": np.zeros(head_size, dtype)}
    codec = VectorCodec(Layout(extract_header(encode_weights(weights)), []))
    chunks, last_chunks, mean = codec.chunk_layout.chunks, [], memoryview(bytearray(codec.layout.vector_size))
    tensors = codec.layout.decode_vector(mean)
    tensors["head"][:] = head_scale
    scale = 1e-3 if step_ratio else 1e9 * np.finfo(dtype).smallest_normal
    tensors["backbone"][:] = np.random.default_rng(0).normal(0, scale, VALUE_COUNT)
    for index in range(round_count):
        change = apply_server_step(codec, ServerStep(1.0, 0.9, None), step_ratio, chunks, mean, last_chunks)
        last_chunks = codec.encode_chunks(
            chunks, change, step_ratio and Rounding(step_ratio, bytes(index))
        ).chunks
        yield sum(map(len, last_chunks)), codec.layout.decode_vector(codec.decode_chunks(chunks, last_chunks))
        tensors["backbone"][:] = 0


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("step_ratio", [None, 0.22])
def test_frozen_tensor_never_costs_more_than_a_trained_one_and_finally_nothing(dtype, step_ratio):
    sizes, changes = zip(*iterate_changes(dtype, step_ratio, 260), strict=True)
    assert max(sizes) <= 1.2 * sizes[0]
    assert sizes[-1] < 200
    assert changes[-1]["head"] == pytest.approx(10, 1e-5)
    if step_ratio is None:
        total = np.sum([item["backbone"] for item in changes], axis=0, dtype=np.float64)
        np.testing.assert_allclose(
            total, 10 * changes[0]["backbone"], rtol=1e-5, atol=10 * np.finfo(dtype).smallest_normal
        )


def test_tiny_change_of_a_trained_tensor_keeps_its_momentum():
    *_, (_, change) = iterate_changes(np.float32, 0.22, 2, VALUE_COUNT, 1e-39)
    assert change["head"] == pytest.approx(1.9e-39, 1e-4, 0)
