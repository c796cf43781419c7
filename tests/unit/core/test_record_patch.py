import random

import pytest
import zstandard

from hubfleet.dissemination.record_patch import apply_patch, encode_patch
from hubfleet.transport.network import MAX_HEADER_BYTES


@pytest.mark.parametrize("seed", range(20))
def test_patch_is_small_and_restores_the_record(seed):
    rng = random.Random(seed)
    parts = [rng.randbytes(rng.choice((1, 300, 20_000, 400_000))) for _ in range(3)]
    record = b"".join(rng.randbytes(50) + part for part in rng.sample(parts, 3))
    patch = encode_patch(b"".join(parts), record)
    assert apply_patch(b"".join(parts), patch) == record
    assert len(patch) < 1000


@pytest.mark.parametrize(
    "patch",
    [b"corrupt", zstandard.compress(bytes(MAX_HEADER_BYTES + 1)), zstandard.compress(b"record" * 9)[:-1]],
    ids=["no frame", "too large", "truncated"],
)
def test_invalid_patch_raises_value_error(patch):
    with pytest.raises(ValueError, match="a patch"):
        apply_patch(b"template", patch)
