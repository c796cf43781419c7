"""Creates and validates model files."""

from collections.abc import Mapping

import numpy as np
import safetensors.numpy

from hubfleet.errors import ConfigurationError
from hubfleet.model.arithmetic import is_finite
from hubfleet.model.header import DTYPES, METADATA_KEY, Array, FormatError, is_float_dtype, parse_file
from hubfleet.runtime.buffers import Buffer


def validate_model(data: Buffer) -> None:
    """Raise ConfigurationError unless data is a safetensors file that a fleet can train."""
    try:
        tensors = parse_file(data).tensors
    except FormatError as error:
        raise ConfigurationError(f"the model is not a valid safetensors file: {error}") from None
    if not any(tensor.element_count for tensor in tensors):
        raise ConfigurationError("the model has no tensor with an element")
    for tensor in tensors:
        values = tensor.get_values(data)
        if is_float_dtype(tensor.dtype) and not is_finite(values):
            raise ConfigurationError(f"tensor {tensor.name!r} of the model contains a NaN or an infinity")
        if tensor.dtype.kind == "b" and values.view(np.uint8).max(initial=0) > 1:
            raise ConfigurationError(f"bool tensor {tensor.name!r} of the model has a byte other than 0 or 1")


def encode_weights(weights: Mapping[str, Array]) -> bytes:
    """Return a safetensors file of weights. Raises ConfigurationError for a tensor that it cannot hold."""
    tensors = {}
    for name, values in weights.items():
        if not isinstance(name, str) or name == METADATA_KEY:
            raise ConfigurationError(f"{name!r} is not a valid tensor name")
        # The safetensors library reads the memory of an array and ignores its strides.
        tensor = np.asarray(values, order="C")
        if tensor.dtype.name not in _DTYPE_NAMES:
            raise ConfigurationError(
                f"tensor {name!r} has dtype {tensor.dtype}, expected one of {', '.join(_DTYPE_NAMES)}"
            )
        tensors[name] = tensor
    return safetensors.numpy.save(tensors)


def decode_file(data: Buffer) -> dict[str, Array]:
    """Return views of the tensors in a safetensors file, bfloat16 included. Raises FormatError."""
    return {tensor.name: tensor.get_values(data).reshape(tensor.shape) for tensor in parse_file(data).tensors}


_DTYPE_NAMES = [dtype.name for dtype in DTYPES.values()]
