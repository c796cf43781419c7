import asyncio
from collections import deque
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hubfleet.transport.pacer import (
    MAX_REQUEST_BYTES,
    MAX_WINDOW_BYTES,
    MIN_WINDOW_BYTES,
    TARGET_DELAY,
    Pacer,
    Priority,
)
from hubfleet.transport.transfer_engine import TransferEngine

ROUND = Priority.ROUND


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr("hubfleet.transport.pacer.get_time", lambda: clock.now)
    return clock


def saturate_link(pacer, clock, bytes_per_second, piece_count=300):
    """Keep the window full on a link with an unbounded FIFO queue. Return the delay of the last piece."""
    queue, idle_time, delay = deque(), clock.now, None
    for index in range(piece_count):
        while pacer.has_room(ROUND) and index + len(queue) < piece_count:
            size = pacer.request_bytes
            idle_time = max(idle_time, clock.now) + size / bytes_per_second
            queue.append((size, pacer.start(size, ROUND), idle_time))
        size, start_time, clock.now = queue.popleft()
        pacer.finish(size, ROUND, start_time, None)
        delay = clock.now - start_time
    return delay


@pytest.mark.parametrize("bytes_per_second", [5e5, 2e6, 1e7])
def test_window_converges_to_the_target_delay_and_measures_the_link(clock, bytes_per_second):
    pacer = Pacer()
    assert saturate_link(pacer, clock, bytes_per_second) == pytest.approx(TARGET_DELAY, rel=0.3)
    assert pacer.window_bytes / TARGET_DELAY == pytest.approx(bytes_per_second, rel=0.2)


@pytest.mark.parametrize(
    ("model_size", "downlink_mbit", "expected_bytes"),
    [(80e6, 500, 3_125_000), (80e6, 30, 937_500), (80e6, 0, 2**18), (1e6, 500, 2**18), (1e9, 10_000, 2**23)],
)
def test_first_download_window_follows_the_stated_rate(model_size, downlink_mbit, expected_bytes):
    engine = TransferEngine(Mock(), lambda peer_id: False, model_size, downlink_mbit)

    assert engine.wan_downlink.window_bytes == expected_bytes


def test_window_follows_the_link_rate_between_its_limits(clock):
    pacer = Pacer()
    saturate_link(pacer, clock, 2e4)
    assert pacer.window_bytes == MIN_WINDOW_BYTES
    saturate_link(pacer, clock, 1e9)
    assert (pacer.window_bytes, pacer.request_bytes) == (MAX_WINDOW_BYTES, MAX_REQUEST_BYTES)


def test_one_slow_transfer_of_a_small_model_shrinks_the_window_below_the_model(clock):
    pacer = Pacer(MAX_WINDOW_BYTES, model_size=100_000)
    start_time = pacer.start(100_000, ROUND)
    clock.now += 6.0
    pacer.finish(100_000, ROUND, start_time, None)
    assert pacer.window_bytes < 20_000
    saturate_link(pacer, clock, 1e9)
    assert pacer.window_bytes == MAX_WINDOW_BYTES


def test_long_round_trip_leaves_a_small_model_the_usual_smallest_window(clock):
    pacer = Pacer(model_size=100_000)
    for _ in range(100):
        start_time = pacer.start(32_000, ROUND)
        clock.now += 1.2
        pacer.finish(32_000, ROUND, start_time, None)
    assert pacer.window_bytes == MIN_WINDOW_BYTES


def test_two_requests_are_allowed_whatever_their_size(clock):
    pacer = Pacer()
    pacer.start(MAX_WINDOW_BYTES, ROUND)
    assert pacer.has_room(ROUND)
    pacer.start(1, ROUND)
    assert not pacer.has_room(ROUND)


@pytest.mark.parametrize(("error", "expected_factor"), [(TimeoutError(), 2), (ConnectionError(), 1)])
def test_only_a_timeout_doubles_the_extra_timeout(clock, error, expected_factor):
    pacer = Pacer()
    pacer.start(1000, ROUND)
    extra_timeout, window_bytes = pacer.get_extra_timeout(), pacer.window_bytes
    pacer.finish(500, ROUND, pacer.start(500, ROUND), error)
    assert pacer.get_extra_timeout() == expected_factor * extra_timeout > 0
    assert pacer.window_bytes == window_bytes


def test_reservations_are_granted_in_order_and_cancellation_releases_them():
    pacer, granted = Pacer(), []

    async def hold_reservation(index):
        async with pacer.reserve(MAX_WINDOW_BYTES, ROUND):
            granted.append(index)
            await asyncio.Event().wait()

    async def run_ready_tasks():
        for _ in range(10):
            await asyncio.sleep(0)

    async def run_script():
        tasks = [asyncio.create_task(hold_reservation(index)) for index in range(5)]
        await run_ready_tasks()
        assert granted == [0, 1]
        tasks[2].cancel()
        tasks[0].cancel()
        await run_ready_tasks()
        assert granted == [0, 1, 3]

    asyncio.run(run_script())
    assert pacer.get_extra_timeout() == 0


@pytest.mark.parametrize("in_flight", Priority)
@pytest.mark.parametrize("requested", Priority)
def test_request_waits_only_for_a_more_urgent_one_in_flight(clock, in_flight, requested):
    pacer = Pacer()
    start_time = pacer.start(1, in_flight)
    assert pacer.has_room(requested) == (requested <= in_flight)
    pacer.finish(1, in_flight, start_time, None)
    assert pacer.has_room(requested)


def test_round_starts_two_requests_although_the_archive_fills_the_window(clock):
    pacer = Pacer()
    for priority in (Priority.ARCHIVE, Priority.ARCHIVE, ROUND, ROUND):
        assert pacer.has_room(priority)
        pacer.start(MAX_WINDOW_BYTES, priority)
    assert not any(map(pacer.has_room, Priority))


def test_queued_reservations_are_granted_by_priority():
    pacer, granted = Pacer(), []

    async def send_request(priority):
        async with pacer.reserve(MAX_WINDOW_BYTES, priority):
            granted.append(priority)
            await asyncio.sleep(0)

    async def run_script():
        async with pacer.reserve(MAX_WINDOW_BYTES, ROUND), pacer.reserve(MAX_WINDOW_BYTES, ROUND):
            tasks = [asyncio.create_task(send_request(item)) for item in [*reversed(Priority)] * 3]
            await asyncio.sleep(0)
            assert granted == []
        await asyncio.gather(*tasks)

    asyncio.run(run_script())
    assert granted == sorted([*Priority] * 3)


@pytest.mark.parametrize(
    ("model_size", "expected_bytes"),
    [(100_000, MIN_WINDOW_BYTES), (2_400_000, 150_000), (80e6, MAX_REQUEST_BYTES)],
)
def test_largest_piece_is_a_fixed_share_of_the_model(model_size, expected_bytes):
    assert Pacer(MAX_WINDOW_BYTES, model_size).request_bytes == expected_bytes


def test_lowest_order_is_served_first():
    pacer, served = Pacer(), []

    async def send_request(order):
        async with pacer.reserve(MAX_WINDOW_BYTES, ROUND, order):
            served.append(order)
            await asyncio.sleep(0)

    async def send_requests():
        await asyncio.gather(*map(send_request, (9, 9, 7, 3, 5, 3)))

    asyncio.run(send_requests())
    assert served == [9, 9, 3, 3, 5, 7]
