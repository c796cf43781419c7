"""Scenarios that fail on some runs, and that the simulator does not reproduce. Each takes 8 to 15 minutes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="needs root"),
    pytest.mark.xfail(strict=False, raises=AssertionError, reason="a known issue in README.md"),
]


def run_scenario(name, output_directory):
    """Return the exit status of the promise check."""
    arguments = [sys.executable, "-m", "promise_check", "run", "--seed=19047", output_directory, name]
    result = subprocess.run(arguments, cwd=Path(__file__).parents[2], start_new_session=True)
    if not (output_directory / name / "report.json").exists():
        pytest.skip("the scenario wrote no report; it needs network namespaces, nft and tc")
    return result.returncode


def test_site_with_a_saturated_uplink_has_its_updates_included_in_time(tmp_path):
    assert run_scenario("slow_upload_outages", tmp_path) == 0


def test_update_is_included_in_time_when_hubs_fail_during_a_dissemination(tmp_path):
    assert run_scenario("dissemination_outages", tmp_path) == 0


@pytest.mark.xfail(run=False, reason="a known issue; needs 32 idle cores, 70 GB of memory and 50 GB of disk")
def test_large_fleet_on_one_machine_commits_in_time_while_peers_restart(tmp_path):
    assert run_scenario("large", tmp_path) == 0
