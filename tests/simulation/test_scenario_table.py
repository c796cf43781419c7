"""Every scenario of the table with one seed, and the runner's own verdicts."""

from dataclasses import replace

import pytest
from typer.testing import CliRunner

from simulator.__main__ import app
from simulator.config import create_sites
from simulator.host import Host
from simulator.scenarios.hosts import ALL, COORDINATORS, HUBS
from simulator.scenarios.known_failures import KNOWN_FAILURES
from simulator.scenarios.metrics import LateUpdateCount, ReplacedHubCount
from simulator.scenarios.runner import Scenario, run_scenario, summarize_results
from simulator.scenarios.steps import Apply, Expect, Finish, SetDiskRate, Sleep, WaitForRound
from simulator.scenarios.table import SCENARIOS
from simulator.scenarios.table.common import create_slow_training_config, expect_commit, start_fleet

MARKS_BY_NAME = {
    name: pytest.mark.xfail(strict=False, raises=AssertionError, reason="listed in KNOWN_FAILURES")
    for name in KNOWN_FAILURES
}
CONFIG = create_slow_training_config(create_sites(1, 1, 1, 1, 1))


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=MARKS_BY_NAME.get(name, ())) for name in SCENARIOS]
)
def test_scenario_meets_its_limits(name):
    scenario = SCENARIOS[name]
    result = run_scenario(scenario, scenario.test_seed)
    assert not result.failures, f"python -m simulator replay-scenario {name} {scenario.test_seed} --log"
    assert result.measurements or any(isinstance(step, Finish) for step in scenario.steps)


def test_known_failures_are_scenarios():
    assert SCENARIOS.keys() >= KNOWN_FAILURES


def test_each_missed_limit_is_reported_with_its_value():
    steps = [
        *start_fleet(1),
        Apply(Host.kill, (ALL - HUBS)[0]),
        Sleep(30.0),
        Apply(Host.kill, COORDINATORS),
        WaitForRound(2),
        Expect(ReplacedHubCount() == 0),
        Expect(LateUpdateCount(ALL, 2, 2) == 0),
    ]
    result = run_scenario(Scenario("", CONFIG, steps), seed=0)
    replaced_hubs, late_updates = result.measurements
    assert replaced_hubs.value == 1
    assert late_updates.value >= 1
    assert len(result.failures) == 2
    assert summarize_results([result]).startswith(" 0/1")


def test_fault_that_selects_no_host_fails_the_scenario():
    result = run_scenario(Scenario("", CONFIG, [Apply(Host.kill, ALL[5:])]), seed=0)
    assert "ALL[5:] selects no host" in result.error


def test_disk_rate_applies_to_the_scaled_size_of_a_model():
    """An update and then the model must be written, 8 s each, before the commit."""
    config = replace(CONFIG, training_time=0.0, coordinates_per_peer=4096, scaled_model_bytes=80e6)
    steps = [*start_fleet(1), SetDiskRate(ALL, 10e6), expect_commit(2, 600)]
    (measurement,) = run_scenario(Scenario("", config, steps), seed=0).measurements
    assert 16 < measurement.value < 600


def test_command_prints_one_line_per_scenario_and_replays_a_seed():
    name = "failover/minority-commits-nothing"
    result = CliRunner().invoke(
        app, ["scenarios", "--only", "minority-commits", "--seeds", "0:2", "--jobs", "1"]
    )
    assert result.exit_code == 0
    assert result.output.split()[:2] == [name, "2/2"]

    result = CliRunner().invoke(app, ["replay-scenario", name, "1"])
    assert "Partition(ALL[:4], ALL[4:])" in result.output
    assert result.output.endswith("passed\n")
    assert CliRunner().invoke(app, ["scenarios", "--only", "no such name"]).exit_code == 2
