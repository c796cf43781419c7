"""A standing queue is told apart from latency, a clock's offset and drift, and the backlog of an outage."""

import pytest

from hubfleet.overlay.congestion import QueueMeter


def list_verdicts(samples):
    meter, verdicts = QueueMeter(), []
    for send_time, arrival_time in samples:
        meter.add_sample(send_time, arrival_time)
        verdicts.append(meter.has_standing_queue)
    return verdicts


@pytest.mark.parametrize("offset", [-1e6, 0.0, 1e6])
@pytest.mark.parametrize("clock_rate", [0.998, 1.002])
def test_latency_and_clocks_are_no_queue(offset, clock_rate):
    assert not any(list_verdicts((time, offset + 3 + clock_rate * time) for time in range(0, 86_400, 2)))


def test_backlog_of_an_outage_is_no_queue():
    samples = [(time, 40 + time / 100 if 10 <= time <= 40 else time) for time in range(60)]

    assert not any(list_verdicts(samples))


@pytest.mark.parametrize("offset", [-1e6, 1e6])
def test_link_at_half_of_the_needed_rate_has_a_queue_until_a_message_is_timely(offset):
    samples = [(time, offset + 2 * time) for time in range(6)] + [(11, offset + 11)]

    assert list_verdicts(samples) == [False, False, False, False, True, True, False]
