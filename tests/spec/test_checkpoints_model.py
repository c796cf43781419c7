"""Checks spec/checkpoints.pml with spin. `pytest -rP` prints the state count of each search."""

from pathlib import Path

import pytest

from tests.spec.test_commit_model import (
    assert_search_is_complete,
    require_tools,  # noqa: F401
    search_model,
)

MODEL_NAME = "checkpoints.pml"


def test_own_files_rebuild_the_voted_and_the_held_round(tmp_path: Path) -> None:
    assert_search_is_complete(search_model({}, tmp_path, 1, MODEL_NAME))


@pytest.mark.parametrize(
    ("mutation", "assertion"),
    [
        ("REMOVAL_DELETES_CHECKPOINT", "model_is_rebuildable"),
        ("REMOVAL_WITHOUT_LOCK", "model_is_rebuildable"),
        ("COLLECTION_BEFORE_FSYNC", "model_is_rebuildable"),
        ("VOTE_BEFORE_FSYNC", "model_is_rebuildable"),
        ("START_WITHOUT_FSYNC", "model_is_rebuildable"),
        ("NO_PARENT_CHECK", "model_is_rebuildable"),
        ("NO_LENGTH_LIMIT", "chain_is_short"),
    ],
)
def test_mutation_breaks_the_chain(mutation: str, assertion: str, tmp_path: Path) -> None:
    assert search_model({"MUTATION": mutation}, tmp_path, 0, MODEL_NAME).failed_assertion == assertion


@pytest.mark.parametrize("witness", [1, 2, 3])
def test_witness_is_reachable(witness: int, tmp_path: Path) -> None:
    result = search_model({"WITNESS": witness}, tmp_path, 0, MODEL_NAME)

    assert result.failed_assertion == "witness_is_unreached"
