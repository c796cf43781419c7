"""The CPU time of one hub of the 4,000-peer fleet in the compact precision, before and after the close of a round.

One process with the real vector store and reducer, and no network. The shard is verified against a float64 sum.
"""

import asyncio
import csv
import itertools
import math
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Annotated, Any
from unittest import mock

import msgspec
import numpy as np
import typer

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.reduction import ReduceShard, ShardReducer
from hubfleet.aggregation.vector_store import VectorKind, VectorStore
from hubfleet.codec.checksum import combine_checksums
from hubfleet.codec.quantization import CHANGE_STEP_RATIO, SITE_STEP_RATIO, Rounding
from hubfleet.ledger.record import Update
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.runtime.tasks import TaskOwner
from hubfleet.service.limits import limit_blas_threads, tune_allocator
from hubfleet.storage.local_disk import LocalDisk
from testbed.workload import DELTA_DEGREES_OF_FREEDOM, build_shapes

SITES_PATH = Path(__file__).parent / "fleets" / "sites-4000.csv"
SHARD_COUNT = 19
"""The fleet has 20 hubs, and the coordinator holds no shard."""


def create_batches(codec: VectorCodec, shard: range, seed: int) -> list[tuple[Manifest, list[Any]]]:
    """Return one batch per site, with the encoded chunks of shard. All other chunks are empty."""
    with SITES_PATH.open() as file:
        peer_counts = [int(row["peer_count"]) for row in csv.DictReader(file)]
    rng, length, batches = np.random.default_rng(seed), codec.chunk_layout.measure_chunks(shard) // 4, []
    noise = rng.standard_t(DELTA_DEGREES_OF_FREEDOM, 2 * length).astype(np.float32)
    for site, peer_count in enumerate(peer_counts):
        values = noise[rng.integers(length) :][:length] * np.float32(1e-3 / math.sqrt(peer_count))
        run = codec.encode_chunks(shard, values.data.cast("B"), Rounding(SITE_STEP_RATIO, str(site).encode()))
        sizes = [0] * len(codec.chunk_layout.chunks)
        sizes[shard.start : shard.stop] = map(len, run.chunks)
        update = Update(site, 0, int(rng.integers(20, 2000, peer_count).sum()), bytes(16))
        manifest = Manifest.from_update(update, {}, (1.0,), run.checksum)
        batches.append((msgspec.structs.replace(manifest, chunk_sizes=tuple(sizes)), run.chunks))
    return batches


async def measure_hub(layout: Layout, hub: int, irregular_count: int, seed: int, directory: Path) -> str:
    """irregular_count batches miss the close, and as many have half their weight."""
    record = SimpleNamespace(data=b"", body=SimpleNamespace(model=SimpleNamespace(size=layout.model_size)))
    context = mock.Mock(
        peer_id=0,
        disk=LocalDisk(directory),
        tasks=TaskOwner(),
        settings=Settings(precision=Precision.COMPACT),
    )
    context.ledger.record, context.roster.hub_count = record, SHARD_COUNT
    store, published = VectorStore(context, layout, mock.Mock(), print, print), []
    reducer = ShardReducer(
        context, mock.Mock(), store, lambda number, first, chunks: published.extend(chunks)
    )
    await store.load()
    codec, chunk_count = store.codec, len(store.chunk_layout.chunks)
    shard = range(hub * chunk_count // SHARD_COUNT, (hub + 1) * chunk_count // SHARD_COUNT)
    batches = create_batches(codec, shard, seed)
    included = batches[irregular_count:]
    weights = [
        item.sample_count / (2 if index < irregular_count else 1) for index, (item, _) in enumerate(included)
    ]
    shares = [(weight / sum(weights), item) for weight, (item, _) in zip(weights, included, strict=True)]
    terms = tuple(((share, share), item.id) for share, item in shares)
    checksum = combine_checksums([(share, item.get_checksum()) for share, item in shares])
    groups = ((((0, chunk_count),), terms),)
    request = ReduceShard(1, shard.start, len(shard), groups, checksum, CHANGE_STEP_RATIO)

    async def receive_batch(manifest: Manifest, chunks: list[Any]) -> None:
        entry = store.open_entry(manifest, VectorKind.SHARD)
        for index, chunk in zip(shard, chunks, strict=True):
            blocks = entry.chunk_layout.get_blocks(range(index, index + 1))
            if not await store.try_buffer_blocks(entry, blocks, chunk):
                await store.write(entry, blocks, [chunk])

    start_time = time.process_time()
    await asyncio.gather(*itertools.starmap(receive_batch, batches))
    close_time = time.process_time()
    await reducer._serve_shard(0, request, b"")
    end_time = time.process_time()

    expected = sum(
        share * np.frombuffer(codec.decode_chunks(shard, chunks), np.float32).astype(np.float64)
        for (share, _), (_, chunks) in zip(shares, included, strict=True)
    )
    error = np.std(np.frombuffer(codec.decode_chunks(shard, published), np.float32) - expected) / np.std(
        expected
    )
    if not error < 0.21:  # CHANGE_STEP_RATIO / sqrt(6) is 0.204.
        raise SystemExit(f"the shard has a relative error of {error:.3f}")
    arrival_seconds, close_seconds = close_time - start_time, end_time - close_time
    return f"{len(shard)} chunks: {arrival_seconds:.3f} s on arrival, {close_seconds:.3f} s after the close"


def main(
    parameter_count: int = 20_000_000,
    hubs: Annotated[list[int], typer.Option("--hub")] = [0, 9, 18],  # noqa: B006
    irregular_count: int = 3,
    seed: int = 0,
) -> None:
    limit_blas_threads()
    tune_allocator()
    weights = {name: np.zeros(shape, np.float32) for name, shape in build_shapes(parameter_count).items()}
    layout = Layout(extract_header(encode_weights(weights)), ())
    for hub in hubs:
        with tempfile.TemporaryDirectory() as directory:
            print(
                f"hub {hub},", asyncio.run(measure_hub(layout, hub, irregular_count, seed, Path(directory)))
            )


if __name__ == "__main__":
    typer.run(main)
