"""Parses safetensors headers, so that tensors are read as views. The safetensors library copies them."""

import json
import math
from dataclasses import dataclass
from operator import attrgetter
from typing import Annotated, Any, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from hubfleet.runtime.buffers import Buffer

Array: TypeAlias = NDArray[Any]
DType: TypeAlias = np.dtype[Any]

PREFIX_SIZE = 8
MAX_HEADER_BYTES = 16 * 2**20
MAX_ELEMENT_COUNT = 2**40
MAX_JSON_DEPTH = 127
METADATA_KEY = "__metadata__"

DTYPE_NAMES = {
    "F64": "float64",
    "F32": "float32",
    "F16": "float16",
    "BF16": "bfloat16",
    "I64": "int64",
    "I32": "int32",
    "I16": "int16",
    "I8": "int8",
    "U64": "uint64",
    "U32": "uint32",
    "U16": "uint16",
    "U8": "uint8",
    "BOOL": "bool",
}
"""The NumPy name of each supported safetensors dtype."""


class FormatError(ValueError):
    """The bytes are not a supported safetensors file."""


def get_dtype(code: str) -> DType:
    """Return the dtype for a key of DTYPE_NAMES."""
    if code == "BF16":
        from hubfleet.model.bfloat16 import BFLOAT16

        return BFLOAT16
    return np.dtype(DTYPE_NAMES[code])


def is_bfloat16(dtype: DType) -> bool:
    return dtype.type.__name__ == "bfloat16"


def is_float_dtype(dtype: DType) -> bool:
    return dtype.kind == "f" or is_bfloat16(dtype)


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
    metadata: dict[str, str]


_Size: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**48)]
_Shape: TypeAlias = tuple[int, ...]


class _Entry(msgspec.Struct):
    dtype: str
    shape: Annotated[tuple[_Size, ...], msgspec.Meta(max_length=32)]
    data_offsets: tuple[_Size, _Size]


_table_decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])
_entry_decoder = msgspec.json.Decoder(_Entry)
_metadata_decoder = msgspec.json.Decoder(dict[str, str] | None)
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_TWO_LEVELS: list[object] = [[]]


def extract_header(model: Buffer) -> bytes:
    """Return the length prefix and the JSON header of a valid file."""
    return bytes(model[: PREFIX_SIZE + int.from_bytes(model[:PREFIX_SIZE], "little")])


def _get_header_size(data: Buffer) -> int:
    """Return the size of the length prefix and the JSON header. Raises FormatError."""
    if len(data) < PREFIX_SIZE:
        raise FormatError(f"{len(data)} bytes are fewer than the {PREFIX_SIZE}-byte length prefix")
    json_size = int.from_bytes(data[:PREFIX_SIZE], "little")
    if json_size > MAX_HEADER_BYTES:
        raise FormatError(f"the header size {json_size} exceeds the limit of {MAX_HEADER_BYTES} bytes")
    header_size = PREFIX_SIZE + json_size
    if header_size > len(data):
        raise FormatError(f"the header is truncated: got {len(data)} of {header_size} bytes")
    return header_size


def parse_header(data: Buffer) -> Header:
    """Parse the header that data starts with. Raises FormatError."""
    header_size = _get_header_size(data)
    try:
        table = _table_decoder.decode(memoryview(data)[PREFIX_SIZE:header_size])
        metadata = _metadata_decoder.decode(table.pop(METADATA_KEY, b"null"))
    except _DECODE_ERRORS as error:
        raise FormatError(f"the JSON header is invalid: {error}") from None

    # A header can have 200,000 tensors, so each entry is freed once it is parsed, and the sorts build no keys.
    shapes: dict[_Shape, _Shape] = {}
    tensors = [_parse_tensor(name, table.pop(name), header_size, shapes) for name in list(table)]
    tensors.sort(key=attrgetter("element_count"))
    tensors.sort(key=attrgetter("file_offset"))
    file_size = header_size
    for tensor in tensors:
        if tensor.file_offset != file_size:
            raise FormatError(
                f"tensor {tensor.name!r} starts at data offset {tensor.file_offset - header_size}, "
                f"expected {file_size - header_size}"
            )
        file_size = tensor.file_end
    return Header(tuple(tensors), file_size, metadata or {})


def parse_file(data: Buffer) -> Header:
    """Parse the header of a whole file, and check the file's size. Raises FormatError."""
    header = parse_header(data)
    if len(data) != header.file_size:
        raise FormatError(f"the file has {len(data)} bytes, but its header describes {header.file_size}")
    return header


def parse_submitted_file(data: Buffer) -> Header:
    """Like parse_file, but also refuse the JSON that msgspec tolerates and the safetensors library does not.

    A stored model is exempt, since an earlier release may have accepted its header.
    """
    problem = _describe_invalid_json(data)  # Before the tensors exist, so that they reuse its memory.
    header = parse_file(data)
    if problem:
        raise FormatError(f"the JSON header is invalid: {problem}")
    return header


def _describe_invalid_json(data: Buffer) -> str | None:
    header = memoryview(data)[PREFIX_SIZE : _get_header_size(data)]
    try:
        value = json.loads(
            str(header, "utf-8"),
            object_pairs_hook=_list_containers,
            parse_int=_check_number,
            parse_float=_check_number,
        )
    except (ValueError, RecursionError) as error:
        return str(error)
    level = [[value]]
    for _ in range(MAX_JSON_DEPTH + 1):
        level = [item for items in level for item in items if isinstance(item, list)]
    return f"it has over {MAX_JSON_DEPTH} levels" if level else None


def _list_containers(pairs: list[tuple[str, object]]) -> list[object]:
    """Return a list of the same depth as the object. The entries of all tensors share one."""
    values = {}
    for key, value in pairs:
        if key in values:
            raise ValueError(f"the key {key!r} occurs twice")
        values[key] = value
    containers = [value for value in values.values() if isinstance(value, list)]
    is_nested = any(isinstance(item, list) for value in containers for item in value)
    return _TWO_LEVELS if containers and not is_nested else [*containers]


def _check_number(text: str) -> None:
    if text == "-0" or math.isinf(float(text)):
        raise ValueError(f"the number {text[:32]} is out of range")


def _parse_tensor(
    name: str, raw_entry: msgspec.Raw, header_size: int, shapes: dict[_Shape, _Shape]
) -> Tensor:
    """Tensors of equal shapes share the tuple in shapes."""
    try:
        entry = _entry_decoder.decode(raw_entry)
    except _DECODE_ERRORS as error:
        raise FormatError(f"tensor {name!r} has an invalid header entry: {error}") from None
    if entry.dtype not in DTYPE_NAMES:
        raise FormatError(
            f"tensor {name!r} has dtype {entry.dtype!r}, expected one of {', '.join(DTYPE_NAMES)}"
        )
    dtype = get_dtype(entry.dtype)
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
    return Tensor(
        name, dtype, shapes.setdefault(entry.shape, entry.shape), element_count, header_size + start
    )
