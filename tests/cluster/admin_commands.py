"""Runs the operator's commands against a fleet of real peers."""

import json
import subprocess
from pathlib import Path
from typing import Any

from hubfleet.provisioning.admin import AdminDirectory
from testbed.fleet import Fleet
from tests.compatibility.stored_fleet import build_command


def run_through_peer(fleet: Fleet, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = build_command(*arguments, "--peer-directory", fleet.get_peer_directory(name))
    return subprocess.run(command, capture_output=True, text=True)


def run_as_admin(fleet: Fleet, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    return run_through_peer(fleet, name, *arguments, "--admin-directory", fleet.directory / "fleet" / "admin")


def parse_lines(result: subprocess.CompletedProcess[str]) -> list[Any]:
    """Return the JSON objects that a successful command printed."""
    assert result.returncode == 0, result
    return [json.loads(line) for line in result.stdout.splitlines()]


def copy_admin_with_other_key(fleet: Fleet) -> Path:
    """Return an admin directory with the fleet's genesis, and the key of another fleet."""
    path = fleet.directory / "other-admin"
    genesis = AdminDirectory(fleet.directory / "fleet" / "admin").read_genesis()
    AdminDirectory(path).create(genesis, b"")
    return path
