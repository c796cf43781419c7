"""A SegmentedLog keeps what a state file relies on, whenever a process ends and whichever branch the next one takes."""

import itertools
import random
from contextlib import closing

import pytest

from hubfleet.storage.local_disk import LocalDisk
from hubfleet.storage.segmented_log import SegmentedLog, read_segments

SEGMENT_LENGTH = 4


@pytest.mark.parametrize("seed", range(20))
def test_log_has_exactly_the_items_of_the_latest_append(tmp_path, seed):
    rng, items, segments = random.Random(seed), [], []
    with closing(LocalDisk(tmp_path)) as disk:
        for _ in range(8):
            log = SegmentedLog(disk, "log", SEGMENT_LENGTH)
            del items[max(0, len(items) - rng.choice([0, 0, 1, 5, 100])) :]
            log.resume(segments if items else [], len(items))
            for _ in range(rng.randint(1, 6)):
                items += [rng.getrandbits(32) for _ in range(rng.choice([1, 1, 1, 9]))]
                log.append(lambda index: items[index:])  # noqa: B023
                segments = read_segments(disk.read, "log", list[int])
                assert list(itertools.chain(*segments)) == items
                assert len(segments) == len(disk.list_directory("."))


def test_single_file_of_an_earlier_release_is_not_written_again(tmp_path):
    items = list(range(100))
    with closing(LocalDisk(tmp_path)) as disk:
        SegmentedLog(disk, "log", SEGMENT_LENGTH).append(lambda index: items[index:])
        identity, log = disk.get_identity("log"), SegmentedLog(disk, "log", SEGMENT_LENGTH)
        log.resume(read_segments(disk.read, "log", list[int]), len(items))
        log.append(lambda index: [*items, 100][index:])

        assert disk.get_identity("log") == identity
        assert read_segments(disk.read, "log", list[int]) == [items, [100]]
