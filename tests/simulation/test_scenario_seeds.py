"""Rows of the scenario table on further seeds. test_scenario_table.py runs each row's test_seed."""

import re

import pytest

from simulator.scenarios.runner import run_scenario
from simulator.scenarios.table import SCENARIOS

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
    "catch-up/lagging-peer-finishes-downloads": [2],
    "catch-up/only-fast-source-was-slow": [1, 2, 3, 5, 714],
    "catch-up/only-fast-source-timed-out": [2, 4, 6, 12, 16, 20, 24, 26],
    "catch-up/outage-in-download-heartbeat-10": [11, 25, 29],
    "catch-up/outdated-download-heartbeat-5": [2],
    "catch-up/sources-cut-after-outage": [23],
    "commit-gap/coordinator-loses-power-2-times": [9],
    "commit-gap/coordinator-uplink-slow-in-upload": [715],
    "failover/no-survivor-is-isolated": [*range(8), 22, 24],
    "slow-links/coordinator-at-128-kbit-in-20-s-rounds": [1, 7],
    "slow-links/failover-with-unacknowledged-update": [1, 6],
    "slow-links/holder-downlink-slow-after-slow-uplink": [1, 2],
    "slow-links/relay-port-slow-after-acknowledgement": [1, 2],
    "slow-links/slow-site-stated-rate-true": [3],
    "slow-links/uplink-1.5-mbit-in-mid-spread-sites-of-6": [4, 714],
}
FAILING_RUNS = {
    ("slow-links/slow-site-stated-rate-true", 3),
    ("capacity/sweep-50-percent", 7),
    ("capacity/sweep-70-percent", 7),
    *(("slow-links/coordinator-at-128-kbit-in-20-s-rounds", seed) for seed in (1, 7)),
    *(("slow-links/relay-port-slow-after-acknowledgement", seed) for seed in (1, 2)),
}
IS_OPEN_BUG = pytest.mark.xfail(raises=AssertionError, reason="listed in docs/known-issues.md")
RUNS = [
    pytest.param(name, seed, marks=[IS_OPEN_BUG] * ((name, seed) in FAILING_RUNS))
    for pattern, seeds in SEEDS_BY_PATTERN.items()
    for name, scenario in SCENARIOS.items()
    for seed in seeds
    if re.fullmatch(pattern, name) and seed != scenario.test_seed
]


@pytest.mark.parametrize(("name", "seed"), RUNS)
def test_scenario_meets_its_limits_on_a_further_seed(name, seed):
    assert not run_scenario(SCENARIOS[name], seed).failures


@pytest.mark.parametrize("pattern", SEEDS_BY_PATTERN)
def test_pattern_matches_a_scenario(pattern):
    assert any(re.fullmatch(pattern, name) for name in SCENARIOS)
