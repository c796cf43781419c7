"""Reads the limits of this process's memory."""

import functools
import resource
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import psutil

from hubfleet.runtime.memory_limit import MemoryLimit

WORKING_BYTES = 64 * 2**20
"""Connections, records and chunks in transit."""
RESIDENT_BYTES = 135 * 10**6
"""The interpreter and WORKING_BYTES. The measured RSS is no substitute: it counts the pages of shared libraries that
the kernel has mapped ahead and can reclaim, so it varies by tens of MB between kernels and starts."""
THREAD_BYTES = 256 * 2**20
"""Thread stacks and the buffers of BLAS. They count against a limit of mapped memory, but are hardly touched."""

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMBERSHIP_PATH = Path("/proc/self/cgroup")


@functools.cache
def _measure_base_usage() -> tuple[int, int]:
    """Return the mapped and data bytes at the first call. Later they include a Peer's buffers."""
    usage = psutil.Process().memory_info()
    return usage.vms, usage.data


def measure_memory_limit() -> MemoryLimit:
    """Return the tightest limit. The first call must precede the first round of the process."""
    mapped_bytes, data_bytes = _measure_base_usage()
    limits = [MemoryLimit("the machine's memory", psutil.virtual_memory().total, RESIDENT_BYTES)]
    limits += [MemoryLimit(str(path), size, RESIDENT_BYTES) for path, size in read_cgroup_limits()]
    for name, kind, used_bytes in (
        ("RLIMIT_AS (ulimit -v)", resource.RLIMIT_AS, mapped_bytes),
        ("RLIMIT_DATA (ulimit -d)", resource.RLIMIT_DATA, data_bytes),
    ):
        if (limit_bytes := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            limits.append(MemoryLimit(name, limit_bytes, used_bytes + WORKING_BYTES + THREAD_BYTES))
    return min(limits, key=lambda limit: limit.spare_bytes)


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
