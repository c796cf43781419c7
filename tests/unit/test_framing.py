import itertools
import struct
import tracemalloc

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.transport.framing import FrameDecoder, FramingError, encode_preamble, encode_prefix
from hubfleet.transport.network import MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES, WIRE_VERSION

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=300)
frame_lists = st.lists(st.tuples(st.binary(max_size=40), st.binary(max_size=200)), max_size=8)
piece_size_lists = st.lists(st.integers(1, 300), min_size=1, max_size=10)


def encode_stream(frames):
    encoded = (encode_prefix(len(header), len(payload)) + header + payload for header, payload in frames)
    return encode_preamble() + b"".join(encoded)


def decode_stream(stream, piece_sizes, use_window=False, greetings=None):
    """Decode through one scratch buffer that is overwritten after each piece, as the transport's is."""
    frames, greetings = [], [] if greetings is None else greetings
    decoder = FrameDecoder(lambda header, payload: frames.append((bytes(header), payload)), greetings.append)
    scratch = memoryview(bytearray(max(piece_sizes)))
    for size in itertools.cycle(piece_sizes):
        if not stream:
            return frames
        window = decoder.get_window() if use_window else None
        size = min(size, len(stream), len(window or scratch))
        (window or scratch)[:size], stream = stream[:size], stream[size:]
        if window:
            decoder.advance(size)
        else:
            decoder.feed(scratch[:size])
        scratch[:] = b"\xaa" * len(scratch)


@seeded
@given(frame_lists, piece_size_lists, st.booleans())
def test_frames_survive_any_split(frames, piece_sizes, use_window):
    assert decode_stream(encode_stream(frames), piece_sizes, use_window) == frames


@seeded
@given(frame_lists, piece_size_lists, st.data())
def test_truncated_stream_yields_exactly_the_complete_frames(frames, piece_sizes, data):
    stream = encode_stream(frames)
    size = data.draw(st.integers(0, len(stream)))
    expected = [
        frame for index, frame in enumerate(frames) if len(encode_stream(frames[: index + 1])) <= size
    ]
    assert decode_stream(stream[:size], piece_sizes) == expected


@seeded
@given(st.lists(st.binary(max_size=12) | st.integers(0, 9).map(struct.Struct("<I").pack)), piece_size_lists)
def test_random_input_is_refused_or_decoded_faithfully(parts, piece_sizes):
    stream = encode_preamble() + b"".join(parts)
    try:
        frames = decode_stream(stream, piece_sizes)
    except FramingError as error:
        assert "exceeds the limit" in str(error)
    else:
        assert stream.startswith(encode_stream(frames))


@pytest.mark.parametrize("sizes", [(MAX_HEADER_BYTES + 1, 0), (0, MAX_PAYLOAD_BYTES + 1), (2**32 - 1,) * 2])
def test_oversized_frame_is_refused_before_allocation(sizes):
    tracemalloc.start()
    try:
        with pytest.raises(FramingError, match="exceeds the limit"):
            decode_stream(encode_preamble() + struct.pack("<II", *sizes) + b"x", [100])
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 2**20
    with pytest.raises(FramingError):
        encode_prefix(*sizes)


def test_frame_at_the_limits_is_accepted():
    frames = [(b"h" * MAX_HEADER_BYTES, b"p" * MAX_PAYLOAD_BYTES)]
    assert decode_stream(encode_stream(frames), [2**20]) == frames


@seeded
@given(st.binary(max_size=700), piece_size_lists, st.booleans())
def test_greeting_is_delivered_before_the_version_check(greeting, piece_sizes, use_window):
    greetings, frame = [], encode_prefix(1, 0) + b"h"
    stream = encode_preamble(greeting=greeting) + frame
    assert decode_stream(stream, piece_sizes, use_window, greetings) == [(b"h", b"")]
    with pytest.raises(FramingError, match="wire version 99"):
        decode_stream(encode_preamble(99, greeting) + frame, piece_sizes, use_window, greetings)
    assert greetings == [greeting] * 2


def test_release_without_a_greeting_is_refused_after_its_version():
    with pytest.raises(FramingError, match="wire version 7"):
        decode_stream(b"HUBF\7\0\0\0", [100])


def test_wrong_preamble_names_the_cause():
    with pytest.raises(FramingError, match=f"wire version 99 .* wire version {WIRE_VERSION}"):
        decode_stream(encode_preamble(99), [3])
    with pytest.raises(FramingError, match="not with the hubfleet preamble"):
        decode_stream(b"GET / HTTP/1.1", [100])
