"""Runs the evaluator loop of docs/operations.md on real peers."""

from contextlib import contextmanager

import pytest

from hubfleet.ledger.roster import ALL_SITES
from tests.launcher.support import wait_until
from tests.manual.examples import read_example, run_example_fleet, start_script
from tests.programs import find_program

EVALUATOR_SOURCE = """
import hashlib, pathlib, subprocess, sys

score_path = pathlib.Path("scores", hashlib.sha256(pathlib.Path(sys.argv[1]).read_bytes()).hexdigest())
print(int(score_path.read_text() if score_path.exists() else pathlib.Path("scores", "default").read_text()))
if (hook_path := score_path.with_suffix(".sh")).exists():
    subprocess.run(["bash", hook_path.replace("hook.sh")], stdout=sys.stderr, check=True)
with open("evaluations", "a") as file:
    file.write(".")
"""


class Evaluator:
    """A model has the default score, unless set_score has given it another."""

    def __init__(self, fleet):
        self.fleet, self.client = fleet, fleet.clients["north-1"]
        (fleet.directory / "evaluate.py").write_text(EVALUATOR_SOURCE)
        (fleet.directory / "evaluations").touch()
        (fleet.directory / "scores").mkdir()
        self.set_score(None, 1)

    def set_score(self, round_number, score):
        name = "default" if round_number is None else self.client.get_round(round_number).model_hash
        (path := self.fleet.directory / "score.tmp").write_text(str(score))
        path.replace(self.fleet.directory / "scores" / name)

    def set_hook(self, round_number, script):
        """Run script once, during the next evaluation of round_number."""
        name = f"{self.client.get_round(round_number).model_hash}.sh"
        (self.fleet.directory / "scores" / name).write_text(script)

    def list_trained_rounds(self, count):
        def list_rounds():
            rounds = range(1, self.client.get_status().round + 1)
            return [number for number in rounds if self.client.get_round(number).updates]

        wait_until(lambda: len(list_rounds()) >= count)
        return list_rounds()[:count]

    def list_pins(self):
        return [entry.signed.decode().pins[ALL_SITES] for entry in self.client.get_whole_ledger().changes]

    @contextmanager
    def run_loop(self):
        loop = read_example("docs/operations.md", "evaluate.py")
        with start_script(loop, self.fleet.directory, self.fleet.environment):
            yield

    def wait_for_evaluations(self, count):
        path = self.fleet.directory / "evaluations"
        for expected_count in range(size := path.stat().st_size, size + count + 1):
            wait_until(lambda expected_count=expected_count: path.stat().st_size >= expected_count)


@pytest.fixture
def evaluator(tmp_path, monkeypatch):
    find_program("jq")
    with run_example_fleet(tmp_path, monkeypatch) as fleet:
        yield Evaluator(fleet)


def test_loop_keeps_a_better_pinned_round_and_releases_a_still_better_one(evaluator):
    best_round = evaluator.list_trained_rounds(3)[-1]
    evaluator.set_score(best_round, 100)
    evaluator.fleet.run_script(f"hubfleet model pin {best_round}")

    with evaluator.run_loop():
        evaluator.wait_for_evaluations(5)
        assert evaluator.list_pins() == [best_round]

        evaluator.set_score(None, 101)
        wait_until(lambda: len(evaluator.list_pins()) > 1)
        evaluator.wait_for_evaluations(5)

    _, released_round = evaluator.list_pins()
    assert released_round > best_round
    wait_until(lambda: evaluator.fleet.clients["south-1"].get_status().served_round == released_round)


def test_restarted_loop_does_not_undo_a_rollback_by_the_operator(evaluator):
    safe_round, withdrawn_round = evaluator.list_trained_rounds(2)
    evaluator.set_score(withdrawn_round, 100)
    evaluator.fleet.run_script(f"hubfleet model pin {withdrawn_round}; hubfleet model pin {safe_round}")

    with evaluator.run_loop():
        evaluator.wait_for_evaluations(5)

    assert evaluator.list_pins() == [withdrawn_round, safe_round]


def test_loop_pins_nothing_until_the_operator_has_pinned_a_round(evaluator):
    (best_round,) = evaluator.list_trained_rounds(1)
    with evaluator.run_loop():
        evaluator.wait_for_evaluations(3)
        assert evaluator.list_pins() == []

        evaluator.set_score(best_round, 100)
        evaluator.fleet.run_script(f"hubfleet model pin {best_round}")
        evaluator.wait_for_evaluations(5)

    assert evaluator.list_pins() == [best_round]


@pytest.mark.parametrize("is_unpinned", [False, True])
def test_loop_keeps_what_the_operator_commits_while_it_scores_the_old_pin(evaluator, is_unpinned):
    old_round, best_round, _ = evaluator.list_trained_rounds(3)
    evaluator.set_score(old_round, 0)
    evaluator.set_score(best_round, 100)
    evaluator.fleet.run_script(f"hubfleet model pin {old_round}")
    evaluator.set_hook(old_round, "hubfleet model " + ("unpin" if is_unpinned else f"pin {best_round}"))

    with evaluator.run_loop():
        evaluator.wait_for_evaluations(4)

    assert evaluator.list_pins() == [old_round, None if is_unpinned else best_round]
