"""The byte stream of one direction of a connection. Pure: no sockets and no clock.

    stream   = preamble frame*
    preamble = "HUBF" version:u32 greeting_size:u16 greeting
    frame    = header_size:u32 payload_size:u32 header payload

Integers are little-endian. The preamble's format is fixed, and its greeting is handled before its version is
checked, so any two releases exchange the proof of an upgrade (upgrade/proof.py).
"""

import struct
from collections.abc import Callable

from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.network import MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES, WIRE_VERSION

_MAGIC = b"HUBF"
_PREAMBLE = struct.Struct("<4sI")
_FIRST_GREETING_VERSION = 9
_PREFIX = struct.Struct("<II")
PREFIX_SIZE = _PREFIX.size


class FramingError(ValueError):
    """The stream violates the wire format. The connection cannot be used any further."""


class WireVersionError(FramingError):
    def __init__(self, version: int) -> None:
        super().__init__(
            f"incompatible protocol: the remote peer uses wire version {version} and this peer uses "
            f"wire version {WIRE_VERSION}; install the same hubfleet release on both"
        )
        self.version = version


def encode_preamble(version: int = WIRE_VERSION, greeting: bytes = b"") -> bytes:
    return _PREAMBLE.pack(_MAGIC, version) + len(greeting).to_bytes(2, "little") + greeting


def encode_prefix(header_size: int, payload_size: int) -> bytes:
    """Return the bytes that precede a frame's header. Raises FramingError past a size limit."""
    _check_sizes(header_size, payload_size)
    return _PREFIX.pack(header_size, payload_size)


def _check_sizes(header_size: int, payload_size: int) -> None:
    if header_size > MAX_HEADER_BYTES:
        raise FramingError(f"a frame header of {header_size} bytes exceeds the limit of {MAX_HEADER_BYTES}")
    if payload_size > MAX_PAYLOAD_BYTES:
        raise FramingError(
            f"a frame payload of {payload_size} bytes exceeds the limit of {MAX_PAYLOAD_BYTES}"
        )


class FrameDecoder:
    """Calls on_frame(header, payload) for each frame of a stream that arrives in arbitrary pieces.

    The stream is a sequence of fields (preamble, prefix, header, payload). A field that is complete in
    the input is used in place. Any other gets a buffer of its exact size, which the caller may fill
    directly through get_window and advance, to avoid a copy. An idle decoder holds no buffer.
    """

    def __init__(
        self, on_frame: Callable[[Buffer, Buffer], None], on_greeting: Callable[[bytes], None]
    ) -> None:
        self._on_frame = on_frame
        self._on_greeting = on_greeting
        self._finish_field: Callable[[FrameDecoder, Buffer], None] = FrameDecoder._finish_preamble
        self._field_size = _PREAMBLE.size
        self._field: bytearray | None = None
        self._filled = 0
        self._header: Buffer = b""
        self._payload_size = self._version = 0

    @property
    def is_in_frame(self) -> bool:
        return self._field is not None or self._finish_field is FrameDecoder._finish_payload

    def feed(self, data: memoryview) -> None:
        """Decode data, which the caller may overwrite afterwards. Raises FramingError."""
        offset, end = 0, len(data)
        while offset < end:
            if self._field is None:
                if self._finish_field is FrameDecoder._finish_prefix and offset + PREFIX_SIZE <= end:
                    header_size, payload_size = _PREFIX.unpack_from(data, offset)
                    frame_end = offset + PREFIX_SIZE + header_size
                    if not payload_size and frame_end <= end and header_size <= MAX_HEADER_BYTES:
                        self._on_frame(data[offset + PREFIX_SIZE : frame_end], b"")  # Most frames.
                        offset = frame_end
                        continue
                field_end = offset + self._field_size
                if field_end <= end:
                    self._finish_field(self, data[offset:field_end])
                    offset = field_end
                    continue
                self._field = bytearray(self._field_size)
            size = min(end - offset, self._field_size - self._filled)
            memoryview(self._field)[self._filled : self._filled + size] = data[offset : offset + size]
            offset += size
            self.advance(size)

    def get_window(self) -> memoryview | None:
        """Return the unfilled part of a partly received field, or None between fields."""
        return None if self._field is None else memoryview(self._field)[self._filled :]

    def advance(self, size: int) -> None:
        """Account for size bytes written at the start of get_window(). Raises FramingError."""
        self._filled += size
        if self._filled == self._field_size:
            field, self._field, self._filled = self._field, None, 0
            assert field is not None
            self._finish_field(self, field)

    def _finish_preamble(self, field: Buffer) -> None:
        magic, self._version = _PREAMBLE.unpack(field)
        if magic != _MAGIC:
            raise FramingError(f"the stream starts with {magic!r}, not with the hubfleet preamble")
        if self._version < _FIRST_GREETING_VERSION:
            raise WireVersionError(self._version)
        self._finish_field, self._field_size = FrameDecoder._finish_greeting_size, 2

    def _finish_greeting_size(self, field: Buffer) -> None:
        self._finish_field, self._field_size = FrameDecoder._finish_greeting, int.from_bytes(field, "little")
        if not self._field_size:
            self._finish_greeting(b"")

    def _finish_greeting(self, field: Buffer) -> None:
        self._on_greeting(bytes(field))
        if self._version != WIRE_VERSION:
            raise WireVersionError(self._version)
        self._finish_field, self._field_size = FrameDecoder._finish_prefix, PREFIX_SIZE

    def _finish_prefix(self, field: Buffer) -> None:
        header_size, self._payload_size = _PREFIX.unpack(field)
        _check_sizes(header_size, self._payload_size)
        self._finish_field, self._field_size = FrameDecoder._finish_header, header_size
        if not header_size:
            self._finish_header(b"")

    def _finish_header(self, field: Buffer) -> None:
        if self._payload_size:
            self._header = _take_ownership(field)
            self._finish_field, self._field_size = FrameDecoder._finish_payload, self._payload_size
        else:
            self._finish_field, self._field_size = FrameDecoder._finish_prefix, PREFIX_SIZE
            self._on_frame(field, b"")

    def _finish_payload(self, field: Buffer) -> None:
        header, self._header = self._header, b""
        self._finish_field, self._field_size = FrameDecoder._finish_prefix, PREFIX_SIZE
        self._on_frame(header, _take_ownership(field))


def _take_ownership(field: Buffer) -> Buffer:
    """Copy a view of the caller's input. The decoder's own buffers need no copy."""
    return bytes(field) if isinstance(field, memoryview) else field
