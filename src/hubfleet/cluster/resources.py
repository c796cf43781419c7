"""Checks that this machine can hold a number of peers before any of them starts."""

import os
import resource
from pathlib import Path

import psutil

from hubfleet.errors import ConfigurationError
from hubfleet.service.memory import read_cgroup_limits
from hubfleet.storage.local_disk import measure_free_bytes

PEER_BASE_MEMORY_BYTES = 25 * 2**20
MODEL_COPIES_IN_MEMORY = 6
MODEL_COPIES_ON_DISK = 8
THREADS_PER_PEER = 8
_SPARE_FILE_COUNT = 128


def check_resources(peer_count: int, model_size: int, directory: Path | None) -> None:
    """Raise ConfigurationError naming each resource that is short. Disk space is checked for directory."""
    shortages = []

    def check_bytes(name: str, required: int, available: int) -> None:
        if required > available:
            shortages.append(f"{required / 2**30:.1f} GiB of {name} ({available / 2**30:.1f} GiB available)")

    def check_limit(name: str, required: int, limit: int) -> None:
        if limit != resource.RLIM_INFINITY and required > limit:
            shortages.append(f"{required} {name} (the limit is {limit})")

    peer_memory_bytes = PEER_BASE_MEMORY_BYTES + MODEL_COPIES_IN_MEMORY * model_size
    memory_limits = [psutil.virtual_memory().available, *(size for _, size in read_cgroup_limits())]
    check_bytes("memory", peer_count * peer_memory_bytes, min(memory_limits))
    if directory is not None:
        required_bytes = peer_count * MODEL_COPIES_ON_DISK * model_size
        existing_path = next(path for path in (directory, *directory.absolute().parents) if path.exists())
        check_bytes(f"disk space in {existing_path}", required_bytes, measure_free_bytes(existing_path))
    # Two peers can have a connection in each direction.
    file_count = 2 * peer_count + _SPARE_FILE_COUNT
    check_limit(
        "open files per process, ulimit -Hn", file_count, resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    )
    if os.geteuid() != 0:
        thread_count = peer_count * THREADS_PER_PEER
        check_limit("threads, ulimit -u", thread_count, resource.getrlimit(resource.RLIMIT_NPROC)[0])
    if shortages:
        raise ConfigurationError(
            f"{peer_count} peers with a {model_size / 1e6:.1f} MB model need about {' and '.join(shortages)}"
        )
