"""Measures the operations that a round consists of, with the production code, and prints JSON.

Each figure is the minimum, median and maximum of the repeats. Both TLS ends run in this process.
"""

import argparse
import asyncio
import hashlib
import json
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.runtime.buffers import compute_digest
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.transport.tls import TlsNetwork

DATA_SIZE = 4 * 2**20
PAYLOAD_SIZE = 256 * 2**10
HEADER = b"h" * 50
FILES_PER_PROCESS = 12


class FrameQueue:
    def __init__(self):
        self.frames = asyncio.Queue()

    def on_frame(self, connection, header, payload):
        self.frames.put_nowait((bytes(header), payload))

    def on_close(self, connection):
        pass


def check_result(is_correct, operation):
    if not is_correct:
        raise SystemExit(f"{operation} returned wrong data")


async def start_network(directory, authority, peer_id, handler):
    credentials = authority.issue_credentials(peer_id)
    paths = [directory / f"{peer_id}.{suffix}" for suffix in ("ca", "crt", "key")]
    contents = (authority.encode_certificate(), credentials.encode_certificate(), credentials.encode_key())
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    network = TlsNetwork(address, *paths)
    await network.listen(handler)
    return network, address


async def measure_cpu_ms(operation, count):
    start = time.process_time()
    for _ in range(count):
        await operation()
    return (time.process_time() - start) / count * 1e3


async def measure_cpu_costs(directory, data):
    authority, handler = CertificateAuthority.create(b"benchmark"), FrameQueue()
    client, _ = await start_network(directory, authority, 0, handler)
    server, address = await start_network(directory, authority, 1, handler)
    connection = await client.connect(1, address)
    payloads = [data[start : start + PAYLOAD_SIZE] for start in range(0, len(data), PAYLOAD_SIZE)]

    async def send_small_frame(connection=connection):
        connection.send(HEADER)
        check_result(await handler.frames.get() == (HEADER, b""), "a small frame")

    async def open_connection():
        new_connection = await client.connect(1, address)
        await send_small_frame(new_connection)
        new_connection.close()

    async def transfer_data():
        for payload in payloads:
            connection.send(HEADER, payload)
        received = [(await handler.frames.get())[1] for _ in payloads]
        check_result(received == payloads, "a transfer")

    async def hash_blake3():
        compute_digest(data)

    async def hash_sha256():
        hashlib.sha256(data).digest()

    try:
        return {
            "handshake_cpu_ms": await measure_cpu_ms(open_connection, 30),
            "small_frame_cpu_ms": await measure_cpu_ms(send_small_frame, 5000),
            "transfer_4mib_cpu_ms": await measure_cpu_ms(transfer_data, 20),
            "blake3_4mib_cpu_ms": await measure_cpu_ms(hash_blake3, 20),
            "sha256_4mib_cpu_ms": await measure_cpu_ms(hash_sha256, 20),
        }
    finally:
        client.close()
        server.close()


def write_durable_files(root, data, barrier):
    disk = LocalDisk(root)
    barrier.wait()
    for index in range(FILES_PER_PROCESS):
        disk.create("temporary")
        disk.write("temporary", 0, [data])
        disk.sync_file("temporary")
        disk.rename("temporary", str(index))
        disk.sync_directory(".")
        disk.remove(str(index - 3))
    barrier.wait()


def measure_durable_writes(directory, data, process_count):
    """Return the elapsed milliseconds per file, which equal seconds per 1,000 files."""
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(process_count + 1, timeout=300)
    roots = [directory / f"disk{index}" for index in range(process_count)]
    processes = [context.Process(target=write_durable_files, args=(root, data, barrier)) for root in roots]
    for process in processes:
        process.start()
    barrier.wait()
    start = time.monotonic()
    barrier.wait()
    seconds = time.monotonic() - start
    for process, root in zip(processes, roots, strict=True):
        process.join()
        check_result((root / str(FILES_PER_PROCESS - 1)).read_bytes() == data, "a durable write")
    return seconds / (process_count * FILES_PER_PROCESS) * 1e3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", help="a directory on the disk to measure (default: the temporary one)")
    parser.add_argument("--processes", type=int, default=24, help="concurrent writers (default: 24)")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if min(arguments.processes, arguments.repeats) < 1:
        parser.error("--processes and --repeats must be at least 1")
    data, runs = os.urandom(DATA_SIZE), []
    for _ in range(arguments.repeats):
        with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
            run = uvloop.run(measure_cpu_costs(Path(name), data))
            run["durable_write_4mib_ms"] = measure_durable_writes(Path(name), data, arguments.processes)
        runs.append(run)
    summaries = {"min": min, "median": statistics.median, "max": max}
    report = {
        name: {
            label: round(summarize([run[name] for run in runs]), 3) for label, summarize in summaries.items()
        }
        for name in runs[0]
    }
    print(json.dumps({"processes": arguments.processes, **report}, indent=2))


if __name__ == "__main__":
    main()
