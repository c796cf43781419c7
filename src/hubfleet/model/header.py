"""Parses safetensors headers, so that tensors are read as views. The safetensors library copies them."""

import math
from dataclasses import dataclass
from typing import Annotated, Any, TypeAlias

import ml_dtypes
import msgspec
import numpy as np
from numpy.typing import NDArray

from hubfleet.runtime.buffers import Buffer

Array: TypeAlias = NDArray[Any]
DType: TypeAlias = np.dtype[Any]

PREFIX_SIZE = 8
MAX_HEADER_BYTES = 16 * 2**20
MAX_ELEMENT_COUNT = 2**40
METADATA_KEY = "__metadata__"

BFLOAT16: DType = np.dtype(ml_dtypes.bfloat16)
DTYPES: dict[str, DType] = {
    "F64": np.dtype("<f8"),
    "F32": np.dtype("<f4"),
    "F16": np.dtype("<f2"),
    "BF16": BFLOAT16,
    "I64": np.dtype("<i8"),
    "I32": np.dtype("<i4"),
    "I16": np.dtype("<i2"),
    "I8": np.dtype("i1"),
    "U64": np.dtype("<u8"),
    "U32": np.dtype("<u4"),
    "U16": np.dtype("<u2"),
    "U8": np.dtype("u1"),
    "BOOL": np.dtype("?"),
}


class FormatError(ValueError):
    """The bytes are not a supported safetensors file."""


def is_float_dtype(dtype: DType) -> bool:
    return dtype.kind == "f" or dtype == BFLOAT16


@dataclass(frozen=True, slots=True)
class Tensor:
    name: str
    dtype: DType
    shape: tuple[int, ...]
    element_count: int
    file_offset: int

    @property
    def file_end(self) -> int:
        return self.file_offset + self.element_count * self.dtype.itemsize

    def get_values(self, data: Buffer) -> Array:
        """Return a flat view of this tensor in data, the whole file."""
        return np.frombuffer(data, self.dtype, self.element_count, self.file_offset)


@dataclass(frozen=True, slots=True)
class Header:
    tensors: tuple[Tensor, ...]
    """In file order."""
    file_size: int


_Size: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**48)]


class _Entry(msgspec.Struct):
    dtype: str
    shape: Annotated[tuple[_Size, ...], msgspec.Meta(max_length=32)]
    data_offsets: tuple[_Size, _Size]


_table_decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])
_entry_decoder = msgspec.json.Decoder(_Entry)
_metadata_decoder = msgspec.json.Decoder(dict[str, str] | None)
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def extract_header(model: Buffer) -> bytes:
    """Return the length prefix and the JSON header of a valid file."""
    return bytes(model[: PREFIX_SIZE + int.from_bytes(model[:PREFIX_SIZE], "little")])


def parse_header(data: Buffer) -> Header:
    """Parse the header that data starts with. Raises FormatError."""
    if len(data) < PREFIX_SIZE:
        raise FormatError(f"{len(data)} bytes are fewer than the {PREFIX_SIZE}-byte length prefix")
    json_size = int.from_bytes(data[:PREFIX_SIZE], "little")
    if json_size > MAX_HEADER_BYTES:
        raise FormatError(f"the header size {json_size} exceeds the limit of {MAX_HEADER_BYTES} bytes")
    header_size = PREFIX_SIZE + json_size
    if header_size > len(data):
        raise FormatError(f"the header is truncated: got {len(data)} of {header_size} bytes")
    try:
        table = _table_decoder.decode(memoryview(data)[PREFIX_SIZE:header_size])
        _metadata_decoder.decode(table.pop(METADATA_KEY, b"null"))
    except _DECODE_ERRORS as error:
        raise FormatError(f"the JSON header is invalid: {error}") from None

    tensors = [_parse_tensor(name, entry, header_size) for name, entry in table.items()]
    tensors.sort(key=lambda tensor: (tensor.file_offset, tensor.element_count))
    file_size = header_size
    for tensor in tensors:
        if tensor.file_offset != file_size:
            raise FormatError(
                f"tensor {tensor.name!r} starts at data offset {tensor.file_offset - header_size}, "
                f"expected {file_size - header_size}"
            )
        file_size = tensor.file_end
    return Header(tuple(tensors), file_size)


def parse_file(data: Buffer) -> Header:
    """Parse the header of a whole file, and check the file's size. Raises FormatError."""
    header = parse_header(data)
    if len(data) != header.file_size:
        raise FormatError(f"the file has {len(data)} bytes, but its header describes {header.file_size}")
    return header


def _parse_tensor(name: str, raw_entry: msgspec.Raw, header_size: int) -> Tensor:
    try:
        entry = _entry_decoder.decode(raw_entry)
    except _DECODE_ERRORS as error:
        raise FormatError(f"tensor {name!r} has an invalid header entry: {error}") from None
    dtype = DTYPES.get(entry.dtype)
    if dtype is None:
        raise FormatError(f"tensor {name!r} has dtype {entry.dtype!r}, expected one of {', '.join(DTYPES)}")
    # NumPy also refuses an empty array whose other dimensions overflow.
    if math.prod(max(1, dimension) for dimension in entry.shape) > MAX_ELEMENT_COUNT:
        raise FormatError(f"tensor {name!r} has shape {entry.shape}, over {MAX_ELEMENT_COUNT} elements")
    start, end = entry.data_offsets
    element_count = math.prod(entry.shape)
    if end - start != element_count * dtype.itemsize:
        raise FormatError(
            f"tensor {name!r} has {end - start} bytes, expected {element_count * dtype.itemsize} "
            f"for shape {entry.shape} and dtype {entry.dtype}"
        )
    return Tensor(name, dtype, entry.shape, element_count, header_size + start)
