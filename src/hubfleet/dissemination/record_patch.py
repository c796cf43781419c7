"""Encodes a proposed record as a patch of its template, which has spread with the candidate delta. No I/O.

A record grows with the fleet, and all but its model and bitmaps is known at the close. See journal/record-template.md.
"""

import zstandard

from hubfleet.transport.network import MAX_HEADER_BYTES


def _load_template(template: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(template, dict_type=zstandard.DICT_TYPE_RAWCONTENT)


def encode_patch(template: bytes, data: bytes) -> bytes:
    return zstandard.ZstdCompressor(dict_data=_load_template(template)).compress(data)


def apply_patch(template: bytes, patch: bytes) -> bytes:
    """Raises ValueError."""
    try:
        if not 0 <= (size := zstandard.frame_content_size(patch)) <= MAX_HEADER_BYTES:
            raise ValueError(f"a patch states {size} bytes, expected at most {MAX_HEADER_BYTES}")
        return zstandard.ZstdDecompressor(dict_data=_load_template(template)).decompress(patch)
    except zstandard.ZstdError as error:
        raise ValueError(f"a patch is corrupt: {error}") from error
