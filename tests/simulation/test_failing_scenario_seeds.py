"""Seeds on which rows of the scenario table show an open bug, although their test_seed passes."""

import pytest

from simulator.scenarios.runner import run_scenario
from simulator.scenarios.table import SCENARIOS


@pytest.mark.xfail(raises=AssertionError, reason="a slow link delays a commit or a catch-up past its limit")
@pytest.mark.parametrize(
    ("name", "seed"),
    [
        *[("catch-up/only-fast-source-was-slow", seed) for seed in (2, 3, 714)],
        ("commit-gap/coordinator-uplink-slow-in-upload", 715),
        *[("slow-links/uplink-1.5-mbit-in-mid-spread-sites-of-6", seed) for seed in (4, 714)],
        ("catch-up/lagging-peer-finishes-downloads", 2),
        ("slow-links/slow-site-stated-rate-true", 3),
        *[("slow-links/holder-downlink-slow-after-slow-uplink", seed) for seed in (1, 2)],
    ],
)
def test_scenario_meets_its_limits_on_a_further_seed(name, seed):
    assert not run_scenario(SCENARIOS[name], seed).failures
