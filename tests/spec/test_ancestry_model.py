"""Checks spec/ancestry.pml with spin."""

from pathlib import Path

import pytest

from tests.programs import find_program
from tests.spec.test_commit_model import Defines, SearchResult, search_model

CONFIGURATIONS: dict[str, Defines] = {
    "no_rollback": {"MAX_ROLLBACKS": 0},
    "two_rollbacks": {"MAX_ROLLBACKS": 2},
    "five_peers": {"PEER_COUNT": 5, "RECORD_COUNT": 6},
}


def search_ancestry_model(defines: Defines, build_directory: Path) -> SearchResult:
    find_program("spin")
    find_program("gcc")
    return search_model(defines, build_directory, optimization_level=1, model_name="ancestry.pml")


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_safety_holds_in_every_state(configuration: str, tmp_path: Path) -> None:
    result = search_ancestry_model(CONFIGURATIONS[configuration], tmp_path)

    assert result.error_count == 0
    assert "Search not completed" not in result.output and "depth too small" not in result.output


@pytest.mark.parametrize(
    ("mutation", "violated_property"),
    [
        ("NO_ANCESTRY_PROOF", "NO_SILENT_JOIN"),
        ("REPORT_IGNORES_RECOVERY", "NO_FALSE_REPORT"),
        ("MINORITY_FREEZE", "RECOVERY_ENDS_OLD_BRANCHES"),
    ],
)
def test_mutation_breaks_its_property(mutation: str, violated_property: str, tmp_path: Path) -> None:
    assert search_ancestry_model({"MUTATION": mutation}, tmp_path).failed_assertion == violated_property
