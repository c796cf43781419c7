"""Checks spec/stores.pml with spin. `pytest -rP` prints the state count of each search."""

from pathlib import Path

import pytest

from tests.spec.test_commit_model import (
    Defines,
    assert_search_is_complete,
    require_tools,  # noqa: F401
    search_model,
)

MODEL_NAME = "stores.pml"


@pytest.mark.parametrize(
    "defines",
    [
        {"MAX_NUMBER": 3},
        {"HAS_RECOVERY": 1},
        {"STORE_COUNT": 3, "MAX_NUMBER": 1},
        {"STORE_COUNT": 3, "MAX_NUMBER": 1, "IS_MIGRATED": 1, "RANDOM_ORDER": 3},
    ],
    ids=str,
)
def test_no_store_votes_without_the_votes_of_another(defines: Defines, tmp_path: Path) -> None:
    assert_search_is_complete(search_model(defines, tmp_path, 1, MODEL_NAME))


@pytest.mark.parametrize(
    "mutation",
    [
        "SHARED_CLAIM_ID",
        "HIGHEST_CLAIM_ID_WINS",
        "EARLY_ACTIVATION",
        "COPY_IS_NOT_FENCED",
        "COPY_KEEPS_INCARNATION",
        "UNFROZEN_STORE_VOTES",
        "UNLISTED_STORE_VOTES",
        "LATE_REGISTRATION_VOTES",
    ],
)
def test_mutation_forgets_a_vote(mutation: str, tmp_path: Path) -> None:
    defines = {"MUTATION": mutation, "HAS_RECOVERY": int(mutation.endswith("_VOTES"))}
    result = search_model(defines, tmp_path, 0, MODEL_NAME)

    assert result.failed_assertion == "no_forgotten_vote"


@pytest.mark.parametrize("witness", [1, 2, 3])
def test_witness_is_reachable(witness: int, tmp_path: Path) -> None:
    result = search_model({"WITNESS": witness, "HAS_RECOVERY": int(witness == 3)}, tmp_path, 0, MODEL_NAME)

    assert result.failed_assertion == "witness_is_unreached"
