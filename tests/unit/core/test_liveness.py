import functools
import random

import msgspec
import pytest

from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import (
    FLAG_BIT_COUNT,
    Flag,
    HeartbeatResponse,
    group_entries,
    merge_responses,
    select_flagged,
)
from hubfleet.ledger.bitmap import list_bits

TIMEOUT = 8.0


def create_entry(peer_id, *flags):
    return peer_id << FLAG_BIT_COUNT | sum(flags)


def test_each_flag_has_its_own_bitmap():
    entries = tuple(create_entry(peer_id, flag) for peer_id, flag in enumerate(Flag))
    liveness = LivenessTracker(TIMEOUT)
    bitmaps = {
        Flag.PROMISED: liveness.add(entries, 0.0),
        Flag.HEALTHY: liveness.get_healthy(0.0),
        Flag.CONTRIBUTING: liveness.get_contributing(0.0),
        Flag.ACCEPTING: liveness.get_accepting(0.0, TIMEOUT),
    }
    for index, flag in enumerate(Flag):
        if flag != Flag.VOTED:
            assert list_bits(bitmaps.get(flag) or getattr(liveness, flag.name.lower())) == [index]
    assert list_bits(liveness.get_live_peers(0.0)) == [*range(len(Flag))]
    assert [list_bits(select_flagged(entries, flag)) for flag in Flag] == [
        [index] for index in range(len(Flag))
    ]


def test_later_entry_of_a_merged_response_clears_health_but_not_a_promise_or_vote():
    entries = create_entry(0, *Flag), create_entry(0)
    liveness = LivenessTracker(TIMEOUT)
    assert (
        liveness.add(entries, 0.0) == liveness.get_live_peers(0.0) == select_flagged(entries, Flag.VOTED) == 1
    )
    assert liveness.get_healthy(0.0) == liveness.get_contributing(0.0) == 0


def test_response_changes_only_the_peers_that_it_lists():
    liveness = LivenessTracker(TIMEOUT)
    assert liveness.add((create_entry(0, *Flag), create_entry(1, *Flag)), now=0.0) == 0b11
    assert liveness.add((create_entry(1, Flag.HEALTHY),), now=1.0) == 0
    assert (liveness.get_healthy(1.0), liveness.get_contributing(1.0)) == (0b11, 0b01)
    liveness.add((create_entry(0),), now=2.0)
    assert (liveness.get_live_peers(2.0), liveness.get_healthy(2.0)) == (0b11, 0b10)


def test_silent_peer_expires_after_the_timeout_while_another_reports_often():
    liveness = LivenessTracker(TIMEOUT)
    liveness.add((create_entry(0, *Flag),), now=0.0)
    for step in range(80):
        liveness.add((create_entry(1, *Flag),), now=step / 10)
    getters = (
        liveness.get_live_peers,
        liveness.get_healthy,
        liveness.get_contributing,
        liveness.get_promised,
    )
    assert [get_bitmap(TIMEOUT) for get_bitmap in getters] == [0b11] * 4
    assert [get_bitmap(TIMEOUT + 0.1) for get_bitmap in getters] == [0b10] * 4
    assert liveness.ever_live_peers == 0b11


def test_response_without_a_promise_does_not_renew_the_promise():
    liveness = LivenessTracker(TIMEOUT)
    liveness.add((create_entry(0, Flag.PROMISED),), now=0.0)
    liveness.add((create_entry(0, Flag.HEALTHY),), now=5.0)
    assert (liveness.get_live_peers(9.0), liveness.get_promised(9.0)) == (1, 0)


def test_promise_age_is_that_of_the_oldest_promise_that_the_quorum_needs():
    def is_quorum(bitmap):
        return bitmap.bit_count() >= 2

    liveness = LivenessTracker(TIMEOUT)
    for peer_id, now in [(0, 0.0), (1, 2.0), (2, 4.0), (2, 6.0)]:
        liveness.add((create_entry(peer_id, Flag.PROMISED), create_entry(3, Flag.HEALTHY)), now)
    assert [liveness.get_promise_age(is_quorum, now) for now in (7.0, 10.0, 10.1)] == [5.0, 8.0, None]


@pytest.mark.parametrize("seed", range(5))
def test_merged_response_has_the_latest_flags_of_each_peer_in_a_few_bitmaps(seed):
    rng = random.Random(seed)
    choices = [0, Flag.HEALTHY, Flag.HEALTHY | Flag.PROMISED, sum(Flag)]
    reports = [(rng.randrange(700), rng.choice(choices)) for _ in range(1000)]
    responses = [HeartbeatResponse(1, (1, 0, 0, 0), (create_entry(*report),)) for report in reports]
    subtrees = [
        functools.reduce(merge_responses, responses[start : start + 200]) for start in range(0, 1000, 200)
    ]
    data = msgspec.msgpack.encode(functools.reduce(merge_responses, subtrees))

    groups = group_entries(msgspec.msgpack.decode(data, type=HeartbeatResponse).entries)
    assert {peer_id: flags for flags, peers in groups.items() for peer_id in list_bits(peers)} == dict(
        reports
    )
    assert len(data) < 700
