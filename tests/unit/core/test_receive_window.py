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
