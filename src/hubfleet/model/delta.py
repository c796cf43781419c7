"""Computes the tensors that Client.submit_update takes."""

from collections.abc import Mapping

import numpy as np

from hubfleet.model.files import encode_parts
from hubfleet.model.header import Array, is_float_dtype
from hubfleet.model.layout import Layout
from hubfleet.model.recycling import BufferRecycler

_delta_buffers = BufferRecycler()


def compute_delta(weights: Mapping[str, Array], base_weights: Mapping[str, Array]) -> dict[str, Array]:
    """Return weights - base_weights, as a peer computes it for a Trainer. Raises InvalidUpdateError.

    Plain subtraction wraps around for unsigned integers, fails for bool and rounds 16-bit floats.
    """
    layout = Layout(bytes(encode_parts(base_weights)[0]))
    output = _delta_buffers.allocate(layout.vector_size)
    delta = layout.decode_vector(layout.subtract_tensors(weights, base_weights, output))
    for name, base in base_weights.items():
        if not is_float_dtype(base.dtype) and np.abs(delta[name]).max(initial=0) < 2.0**63:
            delta[name] = np.asarray(delta[name], np.int64)
    return delta
