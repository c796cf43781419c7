"""Creates and validates model files."""

from collections.abc import Mapping

import msgspec
import numpy as np
import safetensors.numpy

from hubfleet.errors import ConfigurationError
from hubfleet.model.arithmetic import is_finite
from hubfleet.model.header import (
    DTYPE_NAMES,
    METADATA_KEY,
    PREFIX_SIZE,
    Array,
    FormatError,
    is_float_dtype,
    parse_file,
    parse_submitted_file,
)
from hubfleet.runtime.buffers import Buffer

_DTYPE_CODES = {name: code for code, name in DTYPE_NAMES.items()}
_FILE_ORDER = ("U64", "I64", "F64", "F32", "U32", "I32", "BF16", "F16", "U16", "I16", "I8", "U8", "BOOL")


def validate_model(data: Buffer) -> None:
    """Raise ConfigurationError unless data is a safetensors file that a fleet can train."""
    try:
        tensors = parse_submitted_file(data).tensors
    except FormatError as error:
        is_archive = bytes(data[:4]) in (b"PK\x03\x04", b"\x80\x02\x8a\x0a")  # The two formats of torch.save.
        cause = "it is a ZIP archive or a pickle, as from torch.save; use save_initial_model(module, path)"
        raise ConfigurationError(
            f"the model is not a valid safetensors file: {cause if is_archive else error}"
        ) from None
    if not any(tensor.element_count for tensor in tensors):
        raise ConfigurationError("the model has no tensor with an element")
    for tensor in tensors:
        values = tensor.get_values(data)
        if is_float_dtype(tensor.dtype) and not is_finite(values):
            raise ConfigurationError(f"tensor {tensor.name!r} of the model contains a NaN or an infinity")
        if tensor.dtype.kind == "b" and values.view(np.uint8).max(initial=0) > 1:
            raise ConfigurationError(f"bool tensor {tensor.name!r} of the model has a byte other than 0 or 1")


def encode_weights(weights: Mapping[str, Array], metadata: dict[str, str] | None = None) -> bytes:
    """Return a safetensors file of weights. Raises ConfigurationError for a tensor that it cannot hold."""
    return safetensors.numpy.save(_convert_tensors(weights), metadata)


def encode_parts(weights: Mapping[str, Array]) -> list[Buffer]:
    """Return the header and the tensors of a safetensors file. Unlike encode_weights, this copies no tensor.

    The order is that of the safetensors library, so that the tensors line up with those of a model file.
    """
    tensors = _convert_tensors(weights)
    names = sorted(
        tensors, key=lambda name: (_FILE_ORDER.index(_DTYPE_CODES[tensors[name].dtype.name]), name)
    )
    table, parts, offset = {}, [], 0
    for name in names:
        tensor = tensors[name]
        table[name] = {
            "dtype": _DTYPE_CODES[tensor.dtype.name],
            "shape": tensor.shape,
            "data_offsets": (offset, offset + tensor.nbytes),
        }
        parts.append(tensor.reshape(-1).view(np.uint8).data)
        offset += tensor.nbytes
    header = msgspec.json.encode(table)
    header += b" " * (-len(header) % PREFIX_SIZE)
    return [len(header).to_bytes(PREFIX_SIZE, "little") + header, *parts]


def _convert_tensors(weights: Mapping[str, Array]) -> dict[str, Array]:
    """Return C-contiguous, little-endian arrays. Raises ConfigurationError."""
    tensors = {}
    for name, values in weights.items():
        if not isinstance(name, str) or name == METADATA_KEY:
            raise ConfigurationError(f"{name!r} is not a valid tensor name")
        # The safetensors library reads the memory of an array and ignores its strides.
        tensor = np.asarray(values, order="C")
        if tensor.dtype.name not in _DTYPE_CODES:
            raise ConfigurationError(
                f"tensor {name!r} has dtype {tensor.dtype}, expected one of {', '.join(_DTYPE_CODES)}"
            )
        tensors[name] = tensor if tensor.dtype.isnative else tensor.astype(tensor.dtype.name)
    return tensors


def decode_file(data: Buffer) -> dict[str, Array]:
    """Return views of the tensors in a safetensors file, bfloat16 included. Raises FormatError."""
    return {tensor.name: tensor.get_values(data).reshape(tensor.shape) for tensor in parse_file(data).tensors}
