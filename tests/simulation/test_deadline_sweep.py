"""Fleets for which `init` gives no warning keep promises P4 and P5, through an outage and the operator's commands."""

import random

import pytest

from simulator.deadlines.fleets import draw_config, get_model_bytes
from simulator.deadlines.runner import run_deadline_seed

FIRST_SEED = 2_000_000_000
REGRESSION_OFFSETS = (25, 69, 120, 147, 178, 235, 4073)
"""Each has failed once. See journal/sweep-of-deadlines.md."""


@pytest.mark.parametrize("seed", [FIRST_SEED + offset for offset in (2, 5, 6, 8, *REGRESSION_OFFSETS)])
def test_fleet_without_a_warning_meets_its_deadlines(seed):
    result = run_deadline_seed(seed)

    assert result.violation is None, result


def check_known_issue(seed, checker):
    """A violation that another checker reports is no expected failure."""
    result = run_deadline_seed(seed)
    if result.violation and not result.violation.startswith(f"{checker} at "):
        pytest.fail(str(result))
    assert result.violation is None, result


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="archive copies arrive at 2 of 100 Mbit/s")
def test_removal_hands_over_its_rounds_in_10_minutes_at_a_round_trip_of_600_ms():
    check_known_issue(FIRST_SEED + 312, "S1")


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="uploads share the uplink with the export")
def test_fast_sites_follow_a_majority_on_the_thinnest_link_after_a_removal():
    check_known_issue(FIRST_SEED + 1083, "P4")


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known issue in README.md")
def test_site_that_needs_20_seconds_per_model_follows_a_series_of_changes():
    check_known_issue(FIRST_SEED + 65, "P4")


def test_fleets_reach_the_thresholds_of_the_warnings_in_both_precisions():
    configs = [draw_config(random.Random(seed)) for seed in range(300)]

    for is_compact, threshold_seconds in ((False, 28), (True, 40)):
        download_seconds = [
            get_model_bytes(config) / 125_000 / config.sites[0].downlink_mbit
            for config in configs
            if config.settings.is_compact == is_compact
        ]
        assert threshold_seconds - 2 < max(download_seconds) < threshold_seconds + 0.1
