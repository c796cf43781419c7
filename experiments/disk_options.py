"""Times the ways to write durable files that journal/disk.md compares. Prints one line each.

Usage: python experiments/disk_options.py DIRECTORY [PROCESS_COUNT]
"""

import asyncio
import mmap
import multiprocessing
import os
import resource
import sys
import tempfile
import time

import uvloop

from hubfleet.storage.worker_pool import WorkerPool

FILE_SIZE = 4 * 2**20
ROUND_COUNT = 4
LARGE_OPTIONS = (
    "fsync",
    "fdatasync",
    "fallocate",
    "direct",
    "direct with copy",
    "reuse",
    "reuse direct",
    "no removal",
)
SMALL_OPTIONS = ("small fsync", "small fdatasync", "small in place")


def write_file(option, directory, index, data):
    path = f"{directory}/{index}"
    is_reused = option.startswith("reuse") or option == "small in place"
    temporary_path = path if is_reused else f"{path}.tmp"
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | (os.O_DIRECT * ("direct" in option)))
    if option == "fallocate":
        os.posix_fallocate(descriptor, 0, len(data))
    if option == "direct with copy":  # Received payloads are not aligned.
        with mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE) as aligned:
            for offset in range(0, len(data), len(aligned)):
                aligned[:] = data[offset : offset + len(aligned)]
                os.pwrite(descriptor, aligned, offset)
    else:
        os.pwrite(descriptor, data, 0)
    (os.fdatasync if "fdatasync" in option or option == "small in place" else os.fsync)(descriptor)
    os.close(descriptor)
    if option != "small in place":
        os.rename(temporary_path, f"{path}.kept")
        descriptor = os.open(directory, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


def run_writer(option, directory, barrier):
    os.mkdir(directory)
    is_small = option in SMALL_OPTIONS
    buffer = mmap.mmap(-1, FILE_SIZE, flags=mmap.MAP_PRIVATE)
    buffer.write(os.urandom(2**16) * (FILE_SIZE // 2**16))
    data = memoryview(buffer)[: 2000 if is_small else FILE_SIZE]
    for round_number in range(ROUND_COUNT + 1):
        if round_number == 1:  # Round 0 creates the files that are reused or replaced.
            barrier.wait()
        for index in range(40 if is_small else 3):
            write_file(option, directory, index + 3 * round_number * (option == "no removal"), data)
        for index in range(0 if is_small or option == "no removal" else 3):
            if option.startswith("reuse"):
                os.rename(f"{directory}/{index}.kept", f"{directory}/{index}")
            else:
                os.unlink(f"{directory}/{index}.kept")
    barrier.wait()


def measure_option(option, parent_directory, process_count):
    """Return wall and CPU milliseconds per file, which equal seconds per 1,000 files."""
    barrier = multiprocessing.Barrier(process_count + 1)
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        processes = [
            multiprocessing.Process(target=run_writer, args=(option, f"{directory}/{index}", barrier))
            for index in range(process_count)
        ]
        for process in processes:
            process.start()
        barrier.wait()
        start = time.perf_counter()
        barrier.wait()
        seconds = time.perf_counter() - start
        for process in processes:
            process.join()
    cpu_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_stime - before.ru_stime
    file_count = process_count * (40 if option in SMALL_OPTIONS else 3)
    return seconds / (file_count * ROUND_COUNT) * 1e3, cpu_seconds / (file_count * (ROUND_COUNT + 1)) * 1e3


async def compare_pools(count=5000):
    loop, pool = asyncio.get_running_loop(), WorkerPool(4)
    options = {"WorkerPool": pool.submit, "run_in_executor": lambda job: loop.run_in_executor(None, job)}
    for _ in range(3):
        for name, submit in options.items():
            start = time.process_time()
            for _ in range(count):
                await submit(int)
            print(f"{name:18} {(time.process_time() - start) / count * 1e6:.0f} us CPU per call")
    pool.close()


if __name__ == "__main__":
    process_count = int(sys.argv[2]) if len(sys.argv) > 2 else 24
    results = {option: [] for option in LARGE_OPTIONS + SMALL_OPTIONS}
    for _ in range(3):
        for option, runs in results.items():
            runs.append(measure_option(option, sys.argv[1], process_count))
    for option, runs in results.items():
        print(f"{option:18}", " | ".join(f"{wall:.3f} wall, {cpu:.2f} system CPU" for wall, cpu in runs))
    uvloop.run(compare_pools())
