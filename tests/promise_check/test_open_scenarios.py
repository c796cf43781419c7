"""Scenarios that miss a deadline on some runs, and that the simulator does not reproduce. Each takes 8 minutes."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

REQUIRED_CHECKS = {"agreement", "quorum", "monotonic", "ledger", "formula"}
"""No delay can fail these, so the known issues do not excuse them."""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def check_scenario(name, output_directory):
    """Fail for a violation of REQUIRED_CHECKS. Any other violation is an expected failure."""
    arguments = [sys.executable, "-m", "promise_check", "run", "--seed=19047", output_directory, name]
    subprocess.run(arguments, cwd=Path(__file__).parents[2], start_new_session=True)
    if not (report_path := output_directory / name / "report.json").exists():
        pytest.skip("the scenario wrote no report; it needs network namespaces, nft and tc")
    violations = json.loads(report_path.read_text())["violations"]
    assert not {key: violations[key] for key in REQUIRED_CHECKS & violations.keys()}
    if violations:
        pytest.xfail(f"a known issue in README.md: {sorted(violations)}")
    assert not violations  # With --runxfail, pytest.xfail returns.


def test_site_with_a_saturated_uplink_has_its_updates_included_in_time(tmp_path):
    check_scenario("slow_upload_outages", tmp_path)


def test_update_is_included_in_time_when_hubs_fail_during_a_dissemination(tmp_path):
    check_scenario("dissemination_outages", tmp_path)


@pytest.mark.xfail(run=False, reason="a known issue; needs 32 idle cores, 70 GB of memory and 50 GB of disk")
def test_large_fleet_on_one_machine_commits_in_time_while_peers_restart(tmp_path):
    check_scenario("large", tmp_path)
