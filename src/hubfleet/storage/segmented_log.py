"""A sequence on disk that only grows, and whose appends take a time that does not grow with it.

The file PATH has the first items, and PATH-INDEX those from INDEX on. An append replaces only the last file.
"""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum, replace_file

SegmentT = TypeVar("SegmentT", bound=Sequence[Any])


def _format_path(path: str, first_index: int) -> str:
    return f"{path}-{first_index}" if first_index else path


def read_segments(read: Callable[[str], bytes], path: str, segment_type: type[SegmentT]) -> list[SegmentT]:
    """Return the content of each file, up to the first missing one after path. Raises OSError or ValueError."""
    segments = [decode_with_checksum(read(path), segment_type)]
    with suppress(FileNotFoundError):
        item_count = 0
        while segments[-1]:
            item_count += len(segments[-1])
            segments.append(decode_with_checksum(read(_format_path(path, item_count)), segment_type))
    return segments


class SegmentedLog:
    """Writes the files of one sequence."""

    def __init__(self, disk: Disk, path: str, min_segment_length: int) -> None:
        self._disk = disk
        self._path = path
        self._min_segment_length = min_segment_length
        self._next_start = 0
        """The first index of the file that the next append writes."""
        self._may_have_later_files = True

    def resume(self, segments: Sequence[Sequence[Any]], valid_count: int) -> None:
        """Continue after the first valid_count items of a result of read_segments. Later ones may be of any branch."""
        start = 0
        for segment in segments:
            if start + len(segment) > valid_count:
                self._next_start = start
                return
            self._set_last_segment(start, len(segment))
            start += len(segment)

    def _set_last_segment(self, start: int, length: int) -> None:
        self._next_start = start + length if length >= self._min_segment_length else start

    def append(self, get_items: Callable[[int], Sequence[Any]]) -> None:
        """get_items returns the whole sequence from an index on. Blocks, and can be repeated after an OSError."""
        disk, start = self._disk, self._next_start
        if self._may_have_later_files:
            matches = map(re.compile(rf"{self._path}-([0-9]+)").fullmatch, disk.list_directory("."))
            if later_paths := [match[0] for match in matches if match and int(match[1]) > start]:
                for path in later_paths:
                    disk.remove(path)
                disk.sync_directory(".")
            self._may_have_later_files = False
        replace_file(disk, _format_path(self._path, start), encode_with_checksum(items := get_items(start)))
        self._set_last_segment(start, len(items))
