"""The start time that follows from a trainer's history."""

import math
import random

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.peer.training_schedule import HISTORY_LENGTH, TrainingSchedule

SETTINGS = Settings()


def create_schedule(durations):
    schedule = TrainingSchedule()
    for base_round, seconds in enumerate(durations):
        schedule.record_start(base_round, 1000.0 * base_round)
        schedule.record_acknowledgement(base_round, 1000.0 * base_round + seconds)
    return schedule


def test_trainer_without_a_history_starts_at_once():
    assert create_schedule([]).estimate_lead_seconds(SETTINGS) == math.inf


def test_variation_inside_the_tolerance_needs_no_margin():
    assert create_schedule([63, 66, 69]).estimate_lead_seconds(SETTINGS) == 66


def test_ordinary_variation_needs_no_margin_at_a_short_period():
    schedule = create_schedule([61, 62, 63, 64, 69])
    assert 63.8 < schedule.estimate_lead_seconds(Settings(round_period=130.0)) < 65


def test_extreme_durations_within_the_ordinary_variation_count_for_the_typical_one():
    assert create_schedule([54, *[64] * 9, 66, 66]).estimate_lead_seconds(SETTINGS) == 62


@pytest.mark.parametrize(("now", "is_finishing"), [(10.0, False), (35.0, True), (49.0, True), (51.0, False)])
def test_training_is_finishing_near_its_typical_end(now, is_finishing):
    schedule = create_schedule([40])
    schedule.record_start(7, 0.0)
    assert schedule.is_finishing(7, now) == is_finishing
    assert not schedule.is_finishing(8, now)


def test_two_hung_trainings_do_not_move_the_start():
    assert create_schedule([*[30] * 18, 150, 3000]).estimate_lead_seconds(SETTINGS) == 30


@pytest.mark.parametrize("ordinary_count", range(1, 8))
def test_one_slow_training_in_a_short_history_does_not_move_the_start(ordinary_count):
    assert create_schedule([*[30] * ordinary_count, 150]).estimate_lead_seconds(SETTINGS) == 30


def test_two_slow_trainings_in_a_short_history_get_a_margin():
    assert create_schedule([30, 30, 150, 150]).estimate_lead_seconds(SETTINGS) >= 150


def test_lasting_change_replaces_the_history():
    assert create_schedule([60] * 50 + [10] * HISTORY_LENGTH).estimate_lead_seconds(SETTINGS) == 10
    assert create_schedule([10] * 50 + [60] * 3).estimate_lead_seconds(SETTINGS) >= 60


@pytest.mark.parametrize(
    "draw_seconds",
    [lambda rng: rng.uniform(6, 66), lambda rng: rng.choice((10, 10, 60))],
    ids=["wide", "two"],
)
def test_trainer_whose_time_varies_widely_ends_within_the_tolerance(draw_seconds):
    rng, late_count, tolerance = random.Random(1), 0, SETTINGS.tolerance_seconds
    for _ in range(1000):
        schedule = create_schedule([draw_seconds(rng) for _ in range(HISTORY_LENGTH)])
        late_count += draw_seconds(rng) > schedule.estimate_lead_seconds(SETTINGS) + tolerance
    assert late_count <= 20


def test_only_the_first_acknowledgement_of_the_started_base_round_is_measured():
    schedule = TrainingSchedule()
    schedule.record_acknowledgement(0, 5.0)
    schedule.record_start(1, 10.0)
    for base_round, now in ((0, 11.0), (1, 14.0), (1, 99.0)):
        schedule.record_acknowledgement(base_round, now)
    assert list(schedule.durations) == [4.0]


def test_training_is_expected_until_it_is_overdue_unless_it_would_miss_the_deadline():
    schedule = create_schedule([30])
    schedule.record_start(7, 0.0)
    assert schedule.is_training(7, deadline=100.0, now=50.0)
    assert not schedule.is_training(7, deadline=100.0, now=70.0)
    assert not schedule.is_training(7, deadline=20.0, now=10.0)
    assert not schedule.is_training(8, deadline=100.0, now=10.0)
