"""Process-wide resource settings."""

import ctypes
import functools
import os
import resource

from threadpoolctl import threadpool_limits  # type: ignore[import-untyped]

BLAS_THREAD_VARIABLE = "OPENBLAS_NUM_THREADS"


_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8  # From glibc's malloc.h.


def tune_allocator() -> None:
    """Reuse the memory of transfer buffers, instead of mapping and zeroing fresh pages for each one."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 8 * 2**20)
        mallopt(_M_TRIM_THRESHOLD, 16 * 2**20)
        mallopt(_M_ARENA_MAX, 1)


def trim_heap() -> None:
    """Return the free pages inside the heap to the kernel. By itself, glibc returns only those at its end."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def raise_file_limit() -> int:
    """Raise the limit of open files to the hard limit, and return it."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return hard_limit


@functools.cache
def limit_blas_threads() -> None:
    """Limit the loaded BLAS libraries to one thread, unless OPENBLAS_NUM_THREADS is set.

    The cache makes this do nothing in a forked child, where OpenBLAS would start one thread per core.
    """
    if BLAS_THREAD_VARIABLE not in os.environ:
        threadpool_limits(1, user_api="blas")
