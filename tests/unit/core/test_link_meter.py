"""The meter counts only the time in which bytes moved."""

import contextlib

import pytest

from hubfleet.transport import link_meter
from hubfleet.transport.link_meter import LinkMeter


class Clock:
    now = 0.0


@pytest.fixture
def clock(monkeypatch):
    clock = Clock()
    monkeypatch.setattr(link_meter, "get_time", lambda: clock.now)
    return clock


def test_idle_time_does_not_count_and_concurrent_requests_count_once(clock):
    meter = LinkMeter(lambda: 2.5)
    clock.now = 100.0
    meter.note_progress()
    with meter.measure_request(1000), meter.measure_request(3000):
        clock.now += 2.0

    assert meter.reading == (4000, 2.0)


def test_long_request_counts_while_it_advances_and_an_outage_counts_as_one_gap(clock):
    meter = LinkMeter(lambda: 2.5)
    with meter.measure_request(1000):
        for seconds in (2.0, 2.0, 80.0, 2.0):
            clock.now += seconds
            meter.note_progress()

    assert meter.reading == (1000, 8.5)


def test_failed_request_confirms_no_bytes(clock):
    meter = LinkMeter(lambda: 2.5)
    with contextlib.suppress(TimeoutError), meter.measure_request(1000):
        clock.now += 30.0
        raise TimeoutError

    assert meter.reading == (0, 0.0)
