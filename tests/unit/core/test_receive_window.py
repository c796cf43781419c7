"""The windows that bound the payloads in flight to one peer."""

import random

import pytest

from hubfleet.aggregation.receive_window import WINDOW_REQUEST_COUNT, ReceiveWindows, get_receive_budget
from hubfleet.transport.pacer import MAX_REQUEST_BYTES

MAX_WINDOW_BYTES = WINDOW_REQUEST_COUNT * MAX_REQUEST_BYTES
TIMEOUT = 5.0
VECTOR_BYTES = 2**40


@pytest.mark.parametrize("seed", range(5))
def test_senders_that_fill_their_windows_stay_within_the_budget_and_get_equal_shares(seed):
    rng, windows, payloads = random.Random(seed), ReceiveWindows(), {}
    for _ in range(20_000):
        if (sender := rng.randrange(100)) in payloads:
            size = payloads[sender].pop(0) if payloads[sender] else 0
            window_bytes = windows.renew_window(sender, size, 0.0, TIMEOUT)
        else:
            payloads[sender], window_bytes = [], windows.open_window(sender, VECTOR_BYTES, 0.0, TIMEOUT)
        while window_bytes >= 4 and sum(payloads[sender]) + window_bytes // 4 <= window_bytes:
            payloads[sender].append(window_bytes // 4)

        assert sum(map(sum, payloads.values())) <= get_receive_budget()

    assert min(map(sum, payloads.values())) > get_receive_budget() / 100 / 2


def test_finished_and_silent_senders_return_their_shares():
    windows = ReceiveWindows()
    for sender in range(100):
        windows.open_window(sender, VECTOR_BYTES, 0.0, TIMEOUT)
    assert windows.open_window("early", 1, TIMEOUT - 1, TIMEOUT) == 0

    for sender in range(100, 200):
        assert windows.open_window(sender, MAX_WINDOW_BYTES, TIMEOUT + 1, TIMEOUT) == MAX_WINDOW_BYTES
        windows.renew_window(sender, MAX_WINDOW_BYTES, TIMEOUT + 1, TIMEOUT)


def test_shards_that_fit_the_buffer_leave_the_budget_to_other_vectors():
    shard_bytes, sender_count = 230_000, 300
    windows = ReceiveWindows(lambda: sender_count * shard_bytes)
    for sender in range(sender_count):
        assert windows.open_window(sender, shard_bytes, 0.0, TIMEOUT, is_shard=True) >= shard_bytes

    assert windows.open_window("update", VECTOR_BYTES, 0.0, TIMEOUT) == MAX_WINDOW_BYTES
    sizes = [windows.open_window(("update", index), VECTOR_BYTES, 0.0, TIMEOUT) for index in range(1000)]
    assert MAX_WINDOW_BYTES + sum(sizes) <= get_receive_budget()


@pytest.mark.parametrize("seed", range(5))
def test_payloads_and_buffered_shards_stay_within_the_budget_and_the_buffer_limit(seed):
    rng, payloads, limit_bytes, buffered_bytes = random.Random(seed), {}, 80 * 2**20, 0
    windows, peak_bytes = ReceiveWindows(lambda: limit_bytes - buffered_bytes), 0
    for _ in range(5000):
        is_shard = (sender := rng.randrange(300)) >= 10
        if sender in payloads:
            buffered_bytes = min(limit_bytes, buffered_bytes + is_shard * payloads[sender])
            payloads[sender] = windows.renew_window(sender, payloads[sender], 0.0, TIMEOUT, is_shard)
        else:
            payloads[sender] = windows.open_window(sender, VECTOR_BYTES, 0.0, TIMEOUT, is_shard)
        peak_bytes = max(peak_bytes, sum(payloads.values()))

        assert sum(payloads.values()) + buffered_bytes <= get_receive_budget() + limit_bytes

    assert peak_bytes > get_receive_budget() and buffered_bytes == limit_bytes
