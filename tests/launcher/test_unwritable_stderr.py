"""A stderr on a full disk changes neither what a command does nor its exit code."""

import json
import os
import subprocess

import pytest

from tests.compatibility.stored_fleet import build_command
from tests.launcher.support import TIMEOUT_SECONDS, run_fleet
from tests.security.test_renewal import wait_for_full_round

pytestmark = pytest.mark.parametrize("is_unbuffered", [False, True])


def run_with_full_stderr(is_unbuffered, *arguments):
    environment = os.environ | {"PYTHONUNBUFFERED": "1" * is_unbuffered}
    with open("/dev/full", "w") as stderr:
        return subprocess.run(
            build_command(*arguments),
            stdout=subprocess.PIPE,
            stderr=stderr,
            env=environment,
            timeout=TIMEOUT_SECONDS,
        )


def test_changes_commit_and_are_reported_with_a_full_stderr(is_unbuffered):
    with run_fleet("noop", peers=5, round_period=0.1) as fleet:
        path = fleet.paths[0]
        options = ("--peer-directory", path, "--admin-directory", path.parents[1] / "admin", "--json")
        wait_for_full_round(fleet, 5)

        renewal = run_with_full_stderr(is_unbuffered, "certificates", "renew", *options)
        assert renewal.returncode == 0
        report = json.loads(renewal.stdout)
        assert report["round"] and len(report["renewed"]) == 5

        # A collect timeout above the round period causes a warning after the commit.
        update = run_with_full_stderr(is_unbuffered, "members", "update", "--collect-timeout", 77, *options)
        assert update.returncode == 0
        assert json.loads(update.stdout)["roster_version"] == 2


def test_error_exits_with_1_with_a_full_stderr(is_unbuffered, tmp_path):
    assert run_with_full_stderr(is_unbuffered, "status", "--peer-directory", tmp_path).returncode == 1
