import numpy as np
import pytest

from hubfleet.aggregation.eight_bit_codes import GROUP_LENGTH, MARGIN_BYTES, dequantize, quantize
from hubfleet.model.arithmetic import BLOCK_LENGTH, FLOAT32_MAX
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout

LENGTH = BLOCK_LENGTH + GROUP_LENGTH + 5
LAYOUT = Layout(extract_header(encode_weights({"a": np.zeros(3), "b": np.zeros(LENGTH, np.float32)})))
FLOAT64 = np.float64([np.pi, 2**53 - 1, -1e300]).tobytes()


def test_error_is_bounded_by_each_groups_own_scale():
    generator = np.random.default_rng(0)
    scales = (10.0 ** generator.integers(-20, 20, LENGTH)).repeat(GROUP_LENGTH)[:LENGTH]
    values = (generator.uniform(-1, 1, LENGTH) * scales).astype(np.float32)
    encoded = quantize(LAYOUT, 0, LAYOUT.vector_size, 0, FLOAT64 + values.tobytes())
    decoded = dequantize(LAYOUT, 0, LAYOUT.vector_size, encoded)
    assert len(encoded) < 0.26 * LAYOUT.vector_size
    assert decoded[: len(FLOAT64)] == FLOAT64
    assert (np.abs(LAYOUT.decode_vector(decoded)["b"] - values) <= scales / 253).all()


@pytest.mark.parametrize("value", [0, FLOAT32_MAX, -FLOAT32_MAX, 1e-45])
@pytest.mark.parametrize(
    ("offset", "float64_size", "length"), [(0, 16, 0), (16, 8, 3), (800, 0, 200), (8, 0, 0)]
)
def test_extreme_values_round_trip_in_any_range(value, offset, float64_size, length):
    vector, size = FLOAT64 + np.full(LENGTH, value, np.float32).tobytes(), float64_size + 4 * length
    encoded = quantize(LAYOUT, offset, size, 0, vector)
    assert dequantize(LAYOUT, offset, size, encoded) == vector[offset : offset + size]


@pytest.mark.parametrize("piece_size", [8, 200, 1024])
def test_decoded_values_depend_only_on_their_tensor(piece_size):
    generator = np.random.default_rng(0)
    tied = generator.standard_normal((3, 99), np.float32)
    tensors = {"a": tied, "b": 1000 * tied[0, :5], "c.running_var": tied[1], "d": tied, "e": np.ones(3)}
    model = encode_weights(tensors)
    layout = Layout(extract_header(model))

    def round_vector(vector, piece_size):
        pieces = []
        for offset in range(0, len(vector), piece_size):
            size, start = min(piece_size, len(vector) - offset), max(0, offset - MARGIN_BYTES)
            encoded = quantize(layout, offset, size, start, vector[start : offset + size + MARGIN_BYTES])
            pieces.append(dequantize(layout, offset, size, encoded))
        return b"".join(pieces)

    vector = layout.decode_delta_file(model)
    rounded = round_vector(vector, piece_size)
    assert rounded == round_vector(vector, len(vector)) == round_vector(rounded, piece_size)
    decoded = layout.decode_vector(rounded)
    assert decoded["a"].tobytes() == decoded["d"].tobytes() != tied.tobytes()
    assert np.abs(decoded["a"] - tied).max() <= np.abs(tied).max() / 254
    assert decoded["c.running_var"].tobytes() == tied[1].tobytes()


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
        dequantize(LAYOUT, len(FLOAT64), size, data)
