"""Compares the memory that a peer needs for its model with the limits of its process."""

import functools
import math
import resource
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import psutil

from hubfleet.errors import ConfigurationError

ROUND_BUFFER_COUNT = 4
"""The model-sized buffers of any peer: the parent model, the delta, the next model and its own update."""
API_BUFFER_COUNT = 3
"""The model-sized buffers for one slot of each kind of API transfer: upload, download and fetch."""
WORKING_BYTES = 64 * 2**20
"""Connections, records and chunks in transit."""
THREAD_BYTES = 256 * 2**20
"""Thread stacks and the buffers of BLAS. They count against a limit of mapped memory, but are hardly touched."""

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMBERSHIP_PATH = Path("/proc/self/cgroup")


class MemoryLimit(NamedTuple):
    name: str
    limit_bytes: int
    base_bytes: int
    """What the peer needs under this limit, without the model-sized buffers."""


@functools.cache
def _measure_base_usage() -> tuple[int, int, int]:
    """Return the resident, mapped and data bytes at the first call. Later they include a Peer's buffers."""
    usage = psutil.Process().memory_info()
    return usage.rss, usage.vms, usage.data


def list_memory_limits() -> list[MemoryLimit]:
    """The first call must precede the first round of the process."""
    rss_bytes, mapped_bytes, data_bytes = _measure_base_usage()
    resident_bytes = rss_bytes + WORKING_BYTES
    limits = [MemoryLimit("the machine's memory", psutil.virtual_memory().total, resident_bytes)]
    limits += [MemoryLimit(str(path), size, resident_bytes) for path, size in read_cgroup_limits()]
    for name, kind, used_bytes in (
        ("RLIMIT_AS (ulimit -v)", resource.RLIMIT_AS, mapped_bytes),
        ("RLIMIT_DATA (ulimit -d)", resource.RLIMIT_DATA, data_bytes),
    ):
        if (limit_bytes := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            limits.append(MemoryLimit(name, limit_bytes, used_bytes + WORKING_BYTES + THREAD_BYTES))
    return limits


def read_cgroup_limits() -> Iterator[tuple[Path, int]]:
    """Yield the limit of this process's memory cgroup, of version 1 or 2, and those of its ancestors."""
    for line in _MEMBERSHIP_PATH.read_text().splitlines() if _MEMBERSHIP_PATH.exists() else ():
        _, controllers, name = line.split(":", 2)
        if controllers in ("", "memory"):
            group = PurePosixPath(name.lstrip("/"))
            file_name = "memory.limit_in_bytes" if controllers else "memory.max"
            for path in (_CGROUP_ROOT / controllers / item / file_name for item in (group, *group.parents)):
                if path.is_file() and (value := path.read_text().strip()) != "max":
                    yield path, int(value)


def count_transfer_slots(limits: list[MemoryLimit], buffer_bytes: int) -> int:
    """Return how many API transfers of each kind fit beside a round. Raises ConfigurationError if none does."""
    limit = min(limits, key=lambda item: item.limit_bytes - item.base_bytes)
    round_bytes = limit.base_bytes + ROUND_BUFFER_COUNT * buffer_bytes
    required_bytes = round_bytes + API_BUFFER_COUNT * buffer_bytes
    if limit.limit_bytes < required_bytes:
        raise ConfigurationError(
            f"a peer needs {math.ceil(required_bytes / 1e6):,} MB of memory for a model of "
            f"{math.ceil(buffer_bytes / 1e6):,} MB, without its trainer, "
            f"but {limit.name} is {limit.limit_bytes // 10**6:,} MB"
        )
    return (limit.limit_bytes - round_bytes) // (API_BUFFER_COUNT * buffer_bytes)
