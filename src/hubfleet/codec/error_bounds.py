"""The bounds in a record on the expected RMS error that the compact precision adds to each tensor.

The encoding has the upper half of a float32, rounded up, for each of ChunkCodec.rounded_tensor_names.
"""

import math

import numpy as np

from hubfleet.codec.chunks import MAX_EXACT_VALUE_COUNT
from hubfleet.model.layout import Layout


def encode_error_bounds(variances: bytes) -> bytes:
    """variances is that of a Checksum. The result has the L2 norm of each tensor's error."""
    norms = np.nextafter(
        np.sqrt(np.frombuffer(variances, "<f8")).astype(np.float32), np.inf, dtype=np.float32
    )
    codes = np.where(np.frombuffer(variances, "<f8") > 0, (norms.view(np.uint32) + 0xFFFF) >> 16, 0)
    return codes.astype("<u2").tobytes()


def decode_error_bounds(layout: Layout, data: bytes) -> dict[str, float]:
    """Return the bound of each tensor with a rounded input. A tied tensor also has the errors of the earlier views."""
    values = (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32).tolist()
    norms = dict(zip(layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1), values, strict=False))
    for tie in layout.ties:
        total = 0.0
        for view in tie:
            total = norms[view.name] = math.hypot(total, norms.get(view.name, 0.0))
    extents = {name: layout.tensor_ranges[name] for name, norm in norms.items() if norm}
    counts = {
        name: len(item) // (8 if item.start < layout.float64_size else 4) for name, item in extents.items()
    }
    return {name: norms[name] / math.sqrt(count) for name, count in counts.items() if count}
