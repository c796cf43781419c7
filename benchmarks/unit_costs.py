"""Measures the operations that a round consists of, with the production code.

Both TLS ends run in the calling process. benchmarks/roofline.py adds the costs up.
"""

import asyncio
import ipaddress
import itertools
import multiprocessing
import os
import socket
import time

import numpy as np

from hubfleet.model.arithmetic import copy_buffer
from hubfleet.model.files import encode_weights
from hubfleet.model.layout import Layout
from hubfleet.provisioning.credentials import CertificateAuthority
from hubfleet.runtime.buffers import compute_digest
from hubfleet.storage.durable import replace_file
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.transport.tls import TlsNetwork

DATA_SIZE = 4_000_000
PAYLOAD_SIZE = 2**20
HEADER = b"h" * 50
SMALL_FILE_SIZE = 2000
LARGE_FILE_COUNT = SMALL_FILE_COUNT = 3
KEPT_FILE_COUNT = 6  # Four models and two updates. Sustained speed falls with the number of distinct blocks.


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
    # An address per process, so that no other process takes the port between the probe and the bind.
    host = str(ipaddress.IPv4Address("127.128.0.0") + os.getpid())
    with socket.create_server((host, 0)) as probe:
        address = f"{host}:{probe.getsockname()[1]}"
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

    weights = np.random.default_rng(0).random(DATA_SIZE // 4, np.float32)
    model = encode_weights({"weights": weights})
    layout = Layout(model[: len(model) - DATA_SIZE])

    async def compute_delta():
        trained = layout.decode_weights(copy_buffer(model))
        trained["weights"] += weights
        vector = layout.subtract_weights(trained, model)
        check_result(layout.measure_norms(vector)[0] > 0, "a delta")

    async def sum_vectors():
        layout.sum_weighted(0, [(0.125, weights.data.cast("B"))] * 8)

    try:
        return {
            "handshake": await measure_cpu_ms(open_connection, 30),
            "small_frame": await measure_cpu_ms(send_small_frame, 5000),
            "transfer": await measure_cpu_ms(transfer_data, 30),
            "hash": await measure_cpu_ms(hash_blake3, 100),
            "delta": await measure_cpu_ms(compute_delta, 50),
            "sum_term": await measure_cpu_ms(sum_vectors, 10) / 8,
        }
    finally:
        client.close()
        server.close()


def write_round(disk, data, paths):
    for path in itertools.islice(paths, LARGE_FILE_COUNT):
        replace_file(disk, path, data)
    for _ in range(SMALL_FILE_COUNT):
        replace_file(disk, "state", data[:SMALL_FILE_SIZE])


def write_rounds(root, data, round_count, barrier, cpu_seconds):
    disk = LocalDisk(root)
    paths = itertools.cycle(f"./{index}" for index in range(KEPT_FILE_COUNT))
    for _ in range(KEPT_FILE_COUNT // LARGE_FILE_COUNT):
        write_round(disk, data, paths)  # Creates the files that the timed rounds replace.
    barrier.wait()
    start = time.process_time()
    for _ in range(round_count):
        write_round(disk, data, paths)
    with cpu_seconds.get_lock():
        cpu_seconds.value += time.process_time() - start
    barrier.wait()


def measure_durable_writes(directory, data, process_count, round_count):
    """Return the elapsed and the CPU milliseconds for the files that one peer writes in one round."""
    context = multiprocessing.get_context("fork")
    barrier, cpu_seconds = context.Barrier(process_count + 1, timeout=300), context.Value("d")
    roots = [directory / f"disk{index}" for index in range(process_count)]
    processes = [
        context.Process(target=write_rounds, args=(root, data, round_count, barrier, cpu_seconds))
        for root in roots
    ]
    for process in processes:
        process.start()
    barrier.wait()
    start = time.monotonic()
    barrier.wait()
    seconds = time.monotonic() - start
    for process, root in zip(processes, roots, strict=True):
        process.join()
        check_result((root / "0").read_bytes() == data, "a durable write")
    total_count = process_count * round_count
    return seconds / total_count * 1e3, cpu_seconds.value / total_count * 1e3
