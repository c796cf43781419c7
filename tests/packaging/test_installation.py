"""The package installs into a new environment outside the checkout, with only its declared dependencies."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]
TIMEOUT_SECONDS = 900


def run_checked(*command, cwd):
    # Variables such as PYTHONPATH or GIT_DIR would lead back to the checkout.
    environment = {
        name: value for name, value in os.environ.items() if not name.startswith(("PYTHON", "GIT_"))
    }
    result = subprocess.run(
        command, cwd=cwd, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_wheel(source):
    run_checked(sys.executable, "-m", "build", "--wheel", cwd=source)
    (wheel,) = (source / "dist").glob("*.whl")
    return wheel


def create_git_url(source):
    run_checked("git", "init", cwd=source)
    run_checked("git", "add", ".", cwd=source)
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false")
    run_checked("git", *identity, "commit", "--message", "Add the source", cwd=source)
    return f"git+{source.as_uri()}"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_git_url])
def test_installed_package_trains_three_rounds(tmp_path, create_requirement):
    source, environment = tmp_path / "source", tmp_path / "environment"
    shutil.copytree(CHECKOUT / "src", source / "src", ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md", "LICENSE", ".gitignore"):
        shutil.copy(CHECKOUT / name, source)
    run_checked(sys.executable, "-m", "venv", environment, cwd=tmp_path)
    run_checked(environment / "bin/pip", "install", create_requirement(source), cwd=tmp_path)
    shutil.rmtree(source)

    output = run_checked(
        environment / "bin/hubfleet", "cluster", "up", "--rounds", "3", "--json", cwd=tmp_path
    )
    shutil.rmtree(environment)
    rounds = [json.loads(line) for line in output.splitlines()]
    assert [line["round"] for line in rounds] == [1, 2, 3]
    assert rounds[-1]["update_count"] > 0 and "accuracy" in rounds[-1]["metrics"]
