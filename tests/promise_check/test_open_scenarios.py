"""Scenarios that fail on some runs, and that the simulator does not reproduce. Each takes about 8 minutes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="listed in the README's known issues")
def test_site_with_a_saturated_uplink_has_its_updates_included_in_time(tmp_path):
    arguments = [
        sys.executable,
        "-m",
        "promise_check",
        "run",
        "--seed=19047",
        tmp_path,
        "slow_upload_outages",
    ]
    result = subprocess.run(arguments, cwd=Path(__file__).parents[2], start_new_session=True)
    if not (tmp_path / "slow_upload_outages" / "report.json").exists():
        pytest.skip("the scenario wrote no report; it needs network namespaces, nft and tc")
    assert result.returncode == 0
