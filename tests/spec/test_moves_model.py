"""Checks spec/moves.pml with spin. `pytest -rP` prints the state count of each search."""

from pathlib import Path

import pytest

from tests.spec.test_commit_model import (
    Defines,
    assert_search_is_complete,
    require_tools,  # noqa: F401
    search_model,
)

MODEL_NAME = "moves.pml"


def test_only_old_copies_of_a_quorum_can_fork(tmp_path: Path) -> None:
    assert_search_is_complete(search_model({}, tmp_path, 1, MODEL_NAME))


@pytest.mark.parametrize(
    ("defines", "failed_assertion"),
    [
        ({"MUTATION": "NO_CANDIDATE"}, "agreement"),
        ({"MUTATION": "UNUSED_STORE_CLAIMS_WITH_MOVED"}, "agreement"),
        ({"MUTATION": "SOURCE_COUNTS_AS_DESTINATION"}, "agreement"),
        ({"MUTATION": "FENCED_ANSWER_COUNTS"}, "agreement"),
        ({"WITNESS": 1}, "witness_is_unreached"),
        ({"WITNESS": 2}, "agreement"),
    ],
    ids=str,
)
def test_counterexample_is_found(defines: Defines, failed_assertion: str, tmp_path: Path) -> None:
    assert search_model(defines, tmp_path, 1, MODEL_NAME).failed_assertion == failed_assertion
