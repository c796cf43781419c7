"""Properties of the erasure code, and of the quota of symbols."""

import hashlib
import itertools
import random
import re

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from hubfleet.archive.erasure_code import (
    BLOCK_COUNT,
    REQUIRED_SYMBOL_COUNT,
    STRIPE_BYTES,
    compute_symbol_size,
    decode_symbols,
    encode_symbols,
)
from hubfleet.archive.symbol_quota import compute_margins, compute_quota, needs_refresh
from hubfleet.cli.disk_forecast import describe_archive_growth
from hubfleet.ledger.roster import compute_quorum_size
from tests.unit.core.builders import create_roster

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=25)
BOUNDARY_SIZES = [base + offset for base in (BLOCK_COUNT, STRIPE_BYTES) for offset in (-1, 0, 1)]
sizes = st.integers(1, 5000) | st.sampled_from(BOUNDARY_SIZES)
seeds = st.binary(min_size=1, max_size=18)


def create_payloads(payload_sizes):
    return [random.Random(size).randbytes(size) for size in payload_sizes]


@seeded
@given(st.lists(sizes, min_size=1, max_size=2), st.integers(1, REQUIRED_SYMBOL_COUNT), seeds)
@example([1, 2 * STRIPE_BYTES + 1], 352, b"seed")
def test_required_symbols_of_any_peers_decode_the_payloads(payload_sizes, quota, seed):
    payloads = create_payloads(payload_sizes)
    peer_seeds = [seed + index.to_bytes(2) for index in range(-(-REQUIRED_SYMBOL_COUNT // quota))]

    symbols = {item: encode_symbols(payloads, item, quota) for item in peer_seeds}

    assert {len(item) for item in symbols.values()} == {quota * sum(map(compute_symbol_size, payload_sizes))}
    assert decode_symbols(symbols, payload_sizes) == payloads


@seeded
@given(st.integers(1, BLOCK_COUNT - 1), seeds)
def test_too_few_symbols_are_refused(symbol_count, seed):
    with pytest.raises(ValueError, match=f"{symbol_count} symbols have rank"):
        decode_symbols({seed: encode_symbols([b"payload"], seed, symbol_count)}, [7])


@seeded
@given(sizes, seeds, st.integers(1, 400), st.integers(0, 400))
def test_larger_quota_extends_the_same_symbols(size, seed, symbol_count, extra_count):
    payloads = create_payloads([size])

    symbols = encode_symbols(payloads, seed, symbol_count + extra_count)

    assert bytes(symbols).startswith(encode_symbols(payloads, seed, symbol_count))


def test_stored_symbols_keep_their_encoding():
    payloads = [b"record", hashlib.shake_128(b"model").digest(STRIPE_BYTES + 3000)]

    assert hashlib.sha256(encode_symbols(payloads, b"seed", 3)).hexdigest()[:16] == "ea8c9d867f5167dd"


def test_live_peers_decode_after_the_loss_of_any_minority():
    for member_count, live_share in itertools.product(
        (*range(11, 300), *range(300, 10001, 97)), (1.0, 0.7, 0.6)
    ):
        live_count = max(compute_quorum_size(member_count), round(live_share * member_count))
        quota = compute_quota(member_count, live_count / member_count)
        counts = np.array([[quota]] * live_count + [[0]] * (member_count - live_count), np.uint16)

        assert compute_margins(counts)[0] >= 0, (member_count, live_count)
        assert (quota - 1) * live_count <= 10 * BLOCK_COUNT
        assert not needs_refresh(quota, member_count)


@pytest.mark.parametrize(("member_count", "megabytes"), [(10, 80 * 5 / 10), (11, 80 * 5 / 11 + 27.5)])
def test_forecast_of_init_includes_the_symbols(member_count, megabytes):
    forecast = describe_archive_growth(create_roster(*[1] * member_count), 80 * 10**6, 80 * 10**6, 10**12)

    assert float(re.search(r"([\d.]+) MB per round", forecast)[1]) == pytest.approx(megabytes, abs=0.05)


def test_only_a_fleet_with_a_minority_of_five_has_symbols():
    assert [member_count for member_count in range(3, 13) if compute_quota(member_count)] == [11, 12]
    assert not needs_refresh(0, 10)


@seeded
@given(st.lists(st.sampled_from([0, 100, 214, 352, 1056]), min_size=11, max_size=11))
def test_margin_equals_that_of_an_exhaustive_search(counts):
    tolerated_counts = [
        lost_count
        for lost_count in range(12)
        if min(map(sum, itertools.combinations(counts, 11 - lost_count))) >= REQUIRED_SYMBOL_COUNT
    ]

    assert compute_margins(np.array([counts], np.uint16).T)[0] == max(tolerated_counts, default=-1) - 5
