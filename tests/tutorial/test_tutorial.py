"""Runs the `sh` blocks of docs/quick-start.md. Its `console` blocks need a package index or other machines."""

import contextlib
import importlib.util
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

TUTORIAL_PATH = Path(__file__).parents[2] / "docs" / "quick-start.md"
PYTORCH_SECTION = "Train a PyTorch model"
FLOWER_SECTION = "Train a Flower client"


def read_scripts():
    """Return the commands of each section that has any, by heading."""
    scripts = {}
    for section in TUTORIAL_PATH.read_text().split("\n## "):
        if blocks := re.findall(r"^```sh\n(.*?)^```$", section, re.DOTALL | re.MULTILINE):
            scripts[section.partition("\n")[0]] = "".join(blocks)
    return scripts


def run_section(heading, directory):
    """Return the output of the section's commands."""
    output_path = directory / "output.txt"
    with output_path.open("w") as output_file:
        process = subprocess.Popen(
            ["bash", "-e", "-c", read_scripts()[heading]],
            cwd=directory,
            env={**os.environ, "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"},
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(400)
        assert process.returncode == 0, output_path.read_text()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
        process.wait()
    return output_path.read_text()


def read_rounds(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_every_section_with_commands_has_a_test():
    assert list(read_scripts()) == [PYTORCH_SECTION, FLOWER_SECTION]


@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="the torch extra is not installed")
def test_pytorch_section(tmp_path):
    output = run_section(PYTORCH_SECTION, tmp_path)
    assert "All keys matched successfully" in output
    metrics = [line["metrics"] for line in read_rounds(tmp_path / "progress.jsonl")]
    assert max(values.get("accuracy", 0) for values in metrics) > 0.5
    assert (tmp_path / "fleet" / "peers" / "north-1" / "peer.toml").is_file()


@pytest.mark.skipif(not importlib.util.find_spec("flwr"), reason="the flower extra is not installed")
def test_flower_section(tmp_path):
    run_section(FLOWER_SECTION, tmp_path)
    rounds = read_rounds(tmp_path / "flower.jsonl")
    losses = [line["metrics"]["loss"] for line in rounds if line["update_count"] and line["round"] > 1]
    assert rounds[-1]["round"] == 5
    assert losses[-1] < losses[0] / 10
