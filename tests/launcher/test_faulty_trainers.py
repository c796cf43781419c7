"""What `cluster up` says about trainers that fail or diverge."""

import pytest

from tests.launcher.support import parse_json_lines, run_command

FLEET = ("cluster", "up", "--peers", 4, "--sites", 2, "--parameters", 10_000, "--trainer", "faulty:Trainer")
TRAINER = """
from hubfleet import FitResult

class Trainer:
    def __init__(self, name, site, settings):
        pass

    def fit(self, weights, context):
        {statement}
        return FitResult({{name: tensor + step for name, tensor in weights.items()}}, 10, {{"step": step}})
"""


def run_trainer(directory, statement, *arguments):
    (directory / "faulty.py").write_text(TRAINER.format(statement=statement))
    return run_command(*FLEET, *arguments, cwd=directory)


@pytest.mark.parametrize(
    ("statement", "cause"),
    [("raise RuntimeError('camera offline')", "camera offline"), ("step = float('nan')", "contains a NaN")],
)
def test_command_ends_with_the_cause_when_every_trainer_fails(tmp_path, statement, cause):
    result = run_trainer(tmp_path, statement, "--rounds", 3)
    last_line = result.stderr.splitlines()[-1]
    assert result.returncode == 1
    assert "the trainer failed on all 4 peers" in last_line and cause in last_line


def test_diverged_trainer_is_rejected_in_every_round(tmp_path):
    result = run_trainer(tmp_path, "step = 1e30 if context.peer == 'peer1' else 0.5", "--rounds", 3, "--json")
    rounds = parse_json_lines(result)
    assert [(line["update_count"], line["metrics"]) for line in rounds] == [(3, {"step": 0.5})] * 3
    assert result.stderr.count("was rejected: outlier: norm") == 3


def test_fleet_without_update_limits_includes_a_diverged_trainer(tmp_path):
    statement = "step = 1e30 if context.peer == 'peer1' else 0.5"
    result = run_trainer(tmp_path, statement, "--rounds", 1, "--json", "--no-update-limits")
    assert [line["update_count"] for line in parse_json_lines(result)] == [4]
