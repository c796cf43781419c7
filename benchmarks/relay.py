"""The CPU time of a site's root in the compact precision, as its inputs arrive and after the last one.

One process with the real vector store, and no network. The batch is verified against a float64 sum.
"""

import asyncio
import tempfile
import time
from pathlib import Path
from typing import Annotated
from unittest import mock

import numpy as np
import typer

from hubfleet.aggregation.encoding import EncodedUpdate, VectorCodec
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.codec.quantization import SITE_STEP_RATIO, UPDATE_STEP_RATIO
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.runtime.tasks import TaskOwner
from hubfleet.service.limits import limit_blas_threads, tune_allocator
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.transport.pacer import MAX_REQUEST_BYTES
from testbed.workload import DELTA_DEGREES_OF_FREEDOM, build_shapes


def create_updates(codec: VectorCodec, count: int, seed: int) -> list[EncodedUpdate]:
    rng, length, updates = np.random.default_rng(seed), codec.layout.vector_size // 4, []
    noise = rng.standard_t(DELTA_DEGREES_OF_FREEDOM, length // 8).astype(np.float32) * np.float32(1e-3)
    for peer in range(1, count + 1):
        vector = np.resize(np.roll(noise, rng.integers(len(noise))), length).data.cast("B")
        sample_count = int(rng.integers(20, 2000))
        updates.append(codec.encode_update((peer, 0), sample_count, vector, {}, UPDATE_STEP_RATIO))
    return updates


async def measure_root(layout: Layout, updates: list[EncodedUpdate], directory: Path) -> str:
    context = mock.Mock(peer_id=0, disk=LocalDisk(directory), tasks=TaskOwner(), settings=Settings())
    context.ledger.record.body.model.size, context.ledger.record.data = layout.model_size, b""
    store = VectorStore(context, layout, mock.Mock(), print, print)
    await store.load()

    async def receive_update(update: EncodedUpdate) -> Entry:
        entry = store.open_entry(update.manifest, VectorKind.BATCH)  # It needs no fsync.
        await asyncio.sleep(0)
        missing = list(entry.chunk_layout.chunks)
        while missing:
            run = entry.chunk_layout.pop_chunks(missing, MAX_REQUEST_BYTES)
            payload = b"".join(update.chunks[run.start : run.stop])
            await store.write(entry, entry.chunk_layout.get_blocks(run), [payload])
        return entry

    start_time = time.process_time()
    entries = await asyncio.gather(*map(receive_update, updates))
    arrival_time = time.process_time()
    batch = WeightedSum.from_entries(entries)
    batch.open_stream(SITE_STEP_RATIO)
    await batch.encode(store)
    end_time = time.process_time()

    def decode_vector(chunks: list) -> np.ndarray:
        return np.frombuffer(store.codec.decode_chunks(store.chunk_layout.chunks, chunks), np.float32)

    shares = [np.float64(item.manifest.sample_count / batch.manifest.sample_count) for item in updates]
    expected = sum(share * decode_vector(item.chunks) for share, item in zip(shares, updates, strict=True))
    error = np.std(decode_vector(batch.rounded_chunks) - expected) / np.std(expected)
    if not error < 0.42:  # SITE_STEP_RATIO / sqrt(6) is 0.408.
        raise SystemExit(f"the batch has a relative error of {error:.3f}")
    return f"{arrival_time - start_time:.3f} s on arrival, {end_time - arrival_time:.3f} s after the last"


def main(
    parameter_count: int = 20_000_000,
    input_counts: Annotated[list[int], typer.Option("--input-count")] = [2, 4, 8, 16],  # noqa: B006
    seed: int = 0,
) -> None:
    limit_blas_threads()
    tune_allocator()
    weights = {name: np.zeros(shape, np.float32) for name, shape in build_shapes(parameter_count).items()}
    layout = Layout(extract_header(encode_weights(weights)), ())
    updates = create_updates(VectorCodec(layout), max(input_counts), seed)
    for count in input_counts:
        with tempfile.TemporaryDirectory() as directory:
            print(f"{count} inputs:", asyncio.run(measure_root(layout, updates[:count], Path(directory))))


if __name__ == "__main__":
    typer.run(main)
