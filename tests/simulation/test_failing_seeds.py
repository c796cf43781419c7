"""The seeds that show the README's known issues. A change of timing can hide an issue, so none is strict."""

import pytest

from simulator.runner import run_seed
from simulator.scenarios.runner import run_scenario
from simulator.scenarios.table import SCENARIOS


@pytest.mark.xfail(raises=AssertionError, reason="hubs with slow disks are replaced one at a time")
def test_change_commits_despite_three_slow_hubs():
    assert run_seed(25002804).violation is None


@pytest.mark.xfail(raises=AssertionError, reason="a slowed uplink delays the commit or the catch-up")
@pytest.mark.parametrize(
    ("name", "seed"),
    [
        *[("catch-up/only-fast-source-was-slow", seed) for seed in (2, 3, 714)],
        ("commit-gap/coordinator-uplink-slow-in-upload", 715),
        *[("slow-links/uplink-1.5-mbit-in-mid-spread-sites-of-6", seed) for seed in (4, 714)],
    ],
)
def test_deadlines_hold_when_an_uplink_slows(name, seed):
    assert not run_scenario(SCENARIOS[name], seed).failures
