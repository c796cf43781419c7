import numpy as np
import pytest

from hubfleet.model.arithmetic import BLOCK_LENGTH, FLOAT32_MAX
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.model.quantization import GROUP_LENGTH, dequantize, quantize

LENGTH = BLOCK_LENGTH + GROUP_LENGTH + 5
LAYOUT = Layout(extract_header(encode_weights({"a": np.zeros(3), "b": np.zeros(LENGTH, np.float32)})))
WIDE = np.float64([np.pi, 2**53 - 1, -1e300]).tobytes()


def test_error_is_bounded_by_each_groups_own_scale():
    generator = np.random.default_rng(0)
    scales = (10.0 ** generator.integers(-20, 20, LENGTH)).repeat(GROUP_LENGTH)[:LENGTH]
    values = (generator.uniform(-1, 1, LENGTH) * scales).astype(np.float32)
    encoded = quantize(LAYOUT, 0, WIDE + values.tobytes())
    decoded = dequantize(LAYOUT, 0, LAYOUT.vector_size, encoded)
    assert len(encoded) < 0.26 * LAYOUT.vector_size
    assert decoded[: len(WIDE)] == WIDE
    assert (np.abs(LAYOUT.decode_vector(decoded)["b"] - values) <= scales / 253).all()


@pytest.mark.parametrize("value", [0, FLOAT32_MAX, -FLOAT32_MAX, 1e-45])
@pytest.mark.parametrize(
    ("offset", "wide_size", "length"), [(0, 16, 0), (16, 8, 3), (800, 0, 200), (8, 0, 0)]
)
def test_extreme_values_round_trip_in_any_range(value, offset, wide_size, length):
    data = WIDE[:wide_size] + np.full(length, value, np.float32).tobytes()
    assert dequantize(LAYOUT, offset, len(data), quantize(LAYOUT, offset, data)) == data


@pytest.mark.parametrize(
    ("size", "data", "message"),
    [
        (8, bytes(5), "5 bytes, expected 6"),
        (2**50, bytes(6), "not an aligned range"),
        (8, np.float32(np.nan).tobytes() + bytes(2), "NaN"),
        (8, np.float32(1).tobytes() + b"\x80\0", "code below"),
    ],
)
def test_invalid_encoding_is_refused(size, data, message):
    with pytest.raises(ValueError, match=message):
        dequantize(LAYOUT, len(WIDE), size, data)
