"""When a round stops waiting for its last peers."""

import math
from unittest.mock import Mock

import pytest

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import FLAG_BIT_COUNT, Flag
from hubfleet.coordinator.arrivals import ArrivalTracker
from hubfleet.coordinator.round_timing import RoundTiming
from hubfleet.ledger.roster import Settings
from tests.unit.core.builders import commit_round, create_ledger, create_manifest, create_roster

BATCH_BYTES = 5_000_000


@pytest.mark.parametrize("contributors", [0, 0b10])
def test_last_percent_is_left_behind_only_once_an_update_has_arrived(contributors):
    """Of 100 peers, peer 0 trains, and all but the contributors have skipped the round."""
    roster = create_roster(*[10] * 10)
    timing = Mock(settings=roster.settings, open_time=0.0, plan_time=0.0, commit_time=0.0)
    timing.ledger, timing.vector_size = create_ledger(roster), BATCH_BYTES
    liveness = Mock(current=0, training=0b1, pending=0)
    liveness.get_live_peers.return_value = roster.bitmap
    liveness.get_contributing.return_value = 0b1 | contributors
    admission = Mock(
        contributors=contributors, current_contributors=contributors, returned_peers=0, returned_updates=()
    )
    admission.accepted = [create_manifest(1)] if contributors else []
    tracker = ArrivalTracker(timing, liveness, 0.0)

    tracker.advance(admission, True, 1.0)

    assert (tracker.tail_time < math.inf) == bool(contributors)
    assert contributors or tracker.get_close_time(admission, [1], 1.0) == math.inf


class LargeRound:
    """Round 4 of 400 peers, which opens at time 0. Every peer has handed in, and the last 40 are on 10 Mbit/s."""

    def __init__(self, round_period=0.0, late_peers=(), staleness=1):
        """The previous round has an update with this staleness from each of late_peers."""
        site_mbit = {index: 500.0 if index < 180 else 10.0 for index in range(200)}
        roster = create_roster(*[2] * 200, site_mbit=site_mbit, round_period=round_period)
        ledger = commit_round(commit_round(create_ledger(roster)))
        ledger = commit_round(
            ledger, *(create_manifest(item, base_round=2 - staleness) for item in late_peers)
        )
        timing = RoundTiming(ledger, roster.settings, BATCH_BYTES, 0.0, -round_period, None)
        timing.plan_time = -round_period
        self.liveness = LivenessTracker(math.inf)
        flags = Flag.CONTRIBUTING | Flag.PENDING | Flag.CURRENT
        self.liveness.add(tuple(peer_id << FLAG_BIT_COUNT | flags for peer_id in range(400)), 0.0)
        self.admission = BatchAdmission(ledger, Mock())
        self.tracker = ArrivalTracker(timing, self.liveness, -round_period)
        self.tracker.advance(self.admission, True, 0.0)

    def accept_batch(self, peer_ids, now, base_round=3):
        """Return the tail time."""
        assert not self.admission.add(create_manifest(*peer_ids, base_round=base_round))
        self.tracker.advance(self.admission, True, now)
        return self.tracker.tail_time


def test_round_waits_for_more_than_the_last_percent():
    assert LargeRound().accept_batch(range(5, 400), 8.0) == math.inf


@pytest.mark.parametrize(("round_period", "round_seconds"), [(0.0, 14.0), (300.0, 314.0)])
def test_last_percent_gets_as_long_as_its_delay_by_a_round_would_cost(round_period, round_seconds):
    tail_time = LargeRound(round_period).accept_batch(range(4, 400), 14.0)
    assert tail_time == pytest.approx(14.0 + round_seconds * 4 / 396)


def test_last_percent_gets_at_least_the_tolerance():
    assert LargeRound(300.0).accept_batch(range(1, 400), 1.0) == Settings().tolerance_seconds


def test_arrival_never_postpones_the_close():
    large_round = LargeRound(300.0)
    tail_time = large_round.accept_batch(range(4, 400), 14.0)
    assert large_round.accept_batch([3], tail_time - 0.1) == tail_time


def test_site_is_not_left_out_before_its_stated_rate_lets_it_arrive():
    assert LargeRound().accept_batch(range(398), 1.0) == pytest.approx(BATCH_BYTES / 1.25e6)


@pytest.mark.parametrize(("staleness", "is_awaited"), [(0, False), (1, True), (2, False)])
def test_peer_that_was_one_round_late_gets_the_elapsed_time_again(staleness, is_awaited):
    tail_time = LargeRound(late_peers=[0], staleness=staleness).accept_batch(range(2, 400), 8.0)
    assert tail_time == pytest.approx(16.0 if is_awaited else 8.04, abs=0.01)


def test_peer_whose_late_update_is_in_this_round_is_awaited_with_its_next_one():
    large_round = LargeRound(300.0)
    large_round.accept_batch([0], 0.0, base_round=2)
    assert large_round.accept_batch(range(2, 400), 8.0) == 16.0 + Settings().tolerance_seconds
    assert large_round.accept_batch([0], 12.0) <= 12.0


def test_stale_updates_get_as_long_as_their_delay_by_a_round_would_cost():
    large_round = LargeRound()
    flags = Flag.CONTRIBUTING | Flag.PENDING
    large_round.liveness.add(tuple(peer_id << FLAG_BIT_COUNT | flags for peer_id in range(100)), 0.0)
    assert large_round.accept_batch(range(105, 400), 6.0) == math.inf
    assert large_round.accept_batch(range(100, 105), 9.0) == pytest.approx(9.0 + 9.0 * 100 / 300)
