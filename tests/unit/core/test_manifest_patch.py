"""The patches of a stream, in any valid order, give its final manifest. Those of another encoding are refused."""

import random

import msgspec
import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.manifest_patch import MISMATCH_REASON, apply_patch, create_patch, strip_chunks
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.transport.channel import RefusedError


def create_manifests(rng):
    """Return a codec, and the manifests of two roundings of one update."""
    weights = {
        f"tensor{index}": np.zeros(rng.randint(1, 30_000), rng.choice([np.float32, np.float64]))
        for index in range(rng.randint(0, 4))
    } | {"rounded": np.zeros(rng.randint(50_000, 100_000), np.float32)}
    codec = VectorCodec(Layout(extract_header(encode_weights(weights)), ()))
    generator, float64_size = np.random.default_rng(rng.getrandbits(32)), codec.layout.float64_size
    vector = (
        generator.standard_normal(float64_size // 8).tobytes()
        + generator.standard_normal((codec.layout.vector_size - float64_size) // 4, np.float32).tobytes()
    )
    first, second = (codec.encode_update((1, 0), 1, vector, {}, ratio).manifest for ratio in (0.25, 1.0))
    return codec, first, msgspec.structs.replace(second, encoding_digests=first.encoding_digests)


@pytest.mark.parametrize("seed", range(20))
def test_overlapping_and_repeated_patches_keep_the_offsets_and_give_the_final_manifest(seed):
    codec, final, _ = create_manifests(rng := random.Random(seed))
    chunks, final_layout = codec.chunk_layout.chunks, codec.chunk_layout.with_sizes(final.chunk_sizes)
    manifest, count = strip_chunks(final, keeps_variances=rng.random() < 0.5), 0
    for _ in range(8):
        first = rng.randint(0, count)
        patch = create_patch(codec, final, first, stop := rng.randint(first, len(chunks)))
        expected_count = max(count, stop)

        manifest, count = apply_patch(codec, manifest, count, patch)

        assert count == expected_count
        layout, blocks = (
            codec.chunk_layout.with_sizes(manifest.chunk_sizes),
            final_layout.get_blocks(chunks[:count]),
        )
        assert (layout.get_blocks(chunks[:count]), layout.get_size(blocks)) == (
            blocks,
            final_layout.get_size(blocks),
        )
    last_patch = create_patch(codec, final, rng.randint(0, count), None)
    assert apply_patch(codec, manifest, count, last_patch) == (final, None)
    assert (
        apply_patch(codec, final, None, patch) == apply_patch(codec, final, None, last_patch) == (final, None)
    )


@pytest.mark.parametrize("seed", range(10))
def test_stream_of_one_encoding_never_takes_the_manifest_of_another(seed):
    codec, final, other = create_manifests(rng := random.Random(seed))
    chunk_count = len(codec.chunk_layout.chunks)
    manifest, count = apply_patch(
        codec, strip_chunks(final, True), 0, create_patch(codec, final, 0, chunk_count - 1)
    )
    other_metrics = msgspec.structs.replace(final, metrics={"loss": (1.0, 1)})

    for patch in (
        create_patch(codec, other, 0, count),
        create_patch(codec, other, rng.randint(0, count), None),
        create_patch(codec, other_metrics, count, None),
    ):
        for state in ((manifest, count), (final, None)):
            with pytest.raises(RefusedError, match=MISMATCH_REASON):
                apply_patch(codec, *state, patch)


@pytest.mark.parametrize(
    "changes",
    [
        {"first_chunk": 1},
        {"chunk_sizes": (1,) * 1000},
        {"chunk_sizes": (2**30, 1)},
        {"cells": b"short"},
        {"final_digest": bytes(16)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_malformed_patch_is_refused(changes):
    codec, final, _ = create_manifests(random.Random(0))
    patch = msgspec.structs.replace(create_patch(codec, final, 0, 2), **changes)

    with pytest.raises(RefusedError):
        apply_patch(codec, strip_chunks(final, True), 0, patch)
