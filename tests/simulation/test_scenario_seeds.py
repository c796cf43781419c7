"""Rows of the scenario table on further seeds. test_scenario_table.py runs each row's test_seed."""

import re
from dataclasses import replace

import pytest

from simulator.scenarios.runner import run_scenario
from simulator.scenarios.steps import Sleep
from simulator.scenarios.table import SCENARIOS
from simulator.workload import Workload

SEEDS_BY_PATTERN = {
    # The seeds of the scripted tests that these rows have replaced.
    "aggregation/(relay-cut-from-(its-site|hub|coordinator)|relay-paused|one-peer-sites|one-model-each-way)": range(
        2
    ),
    "aggregation/(hung-disk-of-(hub|coordinator)|second-copy-in-other-site-.*)": range(2),
    "aggregation/relay-cut-from-large-site": range(8),
    "catch-up/rounds-of-half-a-second": range(4),
    "catch-up/source-cut-in-mid-request": range(3),
    "commit-gap/coordinator-loses-power-.*": range(2),
    "failover/(killed-hubs-are-replaced|firewall-before-coordinator|no-slow-successor)": range(4),
    "failover/(every-disk-hangs-before-promises|all-hubs-.*-period-300|no-slow-first-coordinator)": range(2),
    "slow-links/(coordinator-holds-second-copies|slow-site-stated-rate-(as-fast-as-others|missing))": range(
        2
    ),
    # Seeds on which a row has failed.
    "capacity/sweep-(50|70)-percent": [7],
    "catch-up/lagging-peer-finishes-downloads": [2, 9],
    "catch-up/only-fast-source-was-slow": [1, 2, 3, 5, 714],
    "catch-up/only-fast-source-timed-out": [2, 4, 6, 12, 16, 20, 24, 26],
    "catch-up/outage-in-download-heartbeat-10": [11, 25, 29],
    "catch-up/outdated-download-heartbeat-5": [2],
    "catch-up/sources-cut-after-outage": [23],
    "commit-gap/coordinator-loses-power-2-times": [9],
    "commit-gap/coordinator-uplink-slow-in-upload": [715],
    "failover/H2-fastest-sites-cut-others-slow": [1, 2],
    "failover/no-survivor-is-isolated": [*range(8), 22, 24],
    "slow-links/coordinator-at-128-kbit-in-20-s-rounds": [1, 3, 7],
    "slow-links/failover-with-unacknowledged-update": [1, 6],
    "slow-links/holder-downlink-slow-after-slow-uplink": [1, 2],
    "slow-links/relay-port-slow-after-acknowledgement": [1, 2, 3, 5, 11],
    "slow-links/slow-site-stated-rate-true": [3],
    "slow-links/uplink-1.5-mbit-in-mid-spread-sites-of-6": [4, 714],
}
FAILING_RUNS = {
    ("capacity/sweep-50-percent", 7),
    ("capacity/sweep-70-percent", 7),
}
IS_OPEN_BUG = pytest.mark.xfail(raises=AssertionError, reason="a known issue in README.md")
RUNS = [
    pytest.param(name, seed, marks=[IS_OPEN_BUG] * ((name, seed) in FAILING_RUNS))
    for pattern, seeds in SEEDS_BY_PATTERN.items()
    for name, scenario in SCENARIOS.items()
    for seed in seeds
    if re.fullmatch(pattern, name) and seed != scenario.test_seed
]
# By base round and peer id: what seed 7 of capacity/sweep-70-percent drew in release 0.3.0.
RECORDED_SAMPLE_COUNTS = (
    (940, 340, 45, 2373, 1, 8, 4418, 4, 28, 34, 3755, 292, 248, 60, 633, 3),
    (706, 276, 196, 4223, 16, 47, 10693, 11, 10, 12, 1307, 583, 167, 72, 202, 2),
    (498, 402, 116, 1593, 8, 21, 102, 9, 24, 54, 3581, 112, 84, 101, 426, 2),
    (1469, 289, 10, 767, 22, 58, 10397, 9, 27, 52, 1528, 242, 271, 116, 759, 5),
    (1224, 111, 151, 3527, 12, 19, 4217, 11, 32, 3, 595, 511, 351, 11, 697, 9),
    (921, 25, 261, 1200, 18, 10, 15992, 5, 8, 43, 3638, 480, 277, 28, 542, 16),
    (972, 334, 150, 2891, 22, 13, 4773, 8, 10, 30, 3299, 389, 289, 22, 94, 1),
    (1394, 182, 41, 3679, 21, 59, 5629, 9, 12, 9, 397, 49, 222, 106, 1128, 4),
)


@pytest.mark.parametrize(("name", "seed"), RUNS)
def test_scenario_meets_its_limits_on_a_further_seed(name, seed):
    assert not run_scenario(SCENARIOS[name], seed).failures


def test_sweep_meets_its_limit_with_recorded_sample_counts(monkeypatch):
    """The workload draws counts in the order of events, so a seed alone does not determine them."""
    choose_submission = Workload._choose_submission

    def choose_recorded_submission(workload, host, base_round):
        submission = choose_submission(workload, host, base_round)
        submission.sample_count = RECORDED_SAMPLE_COUNTS[base_round][host.id]
        return submission

    monkeypatch.setattr(Workload, "_choose_submission", choose_recorded_submission)
    assert not run_scenario(SCENARIOS["capacity/sweep-70-percent"], 7).failures


@pytest.mark.parametrize("seed", [2, 11])
def test_neighbours_of_a_slow_importer_catch_up_in_time(seed):
    """The row ends before the deadline of promise P4. On these seeds, its relay is also the site's importer."""
    scenario = SCENARIOS["slow-links/relay-port-slow-after-acknowledgement"]
    assert not run_scenario(replace(scenario, steps=[*scenario.steps, Sleep(65.0)]), seed).failures


@pytest.mark.parametrize("pattern", SEEDS_BY_PATTERN)
def test_pattern_matches_a_scenario(pattern):
    assert any(re.fullmatch(pattern, name) for name in SCENARIOS)
