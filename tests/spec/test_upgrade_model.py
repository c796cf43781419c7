"""Checks spec/upgrade.pml and spec/upgrade_suspension.pml with spin."""

from pathlib import Path

import pytest

from tests.programs import find_program
from tests.spec.test_commit_model import Defines, SearchResult, assert_search_is_complete, search_model

CONFIGURATIONS: dict[str, Defines] = {
    "one_upgrade": {"HAS_LATE_INSTALLATION": 1, "HAS_DAMAGE": 1, "HAS_RECOVERY": 1},
    "two_upgrades": {"LAST_RELEASE": 2},
    "deleted_release": {"LAST_RELEASE": 2, "HAS_DAMAGE": 1, "HAS_DELETION": 1},
    "thief": {"HAS_THIEF": 1},
    "decision": {"HAS_THIEF": 1, "HAS_DECISION": 1, "HAS_RECOVERY": 1},
}


def search_upgrade_model(
    defines: Defines, build_directory: Path, model_name: str = "upgrade.pml"
) -> SearchResult:
    find_program("spin")
    find_program("gcc")
    return search_model(
        defines, build_directory, optimization_level=1, model_name=model_name, depth_limit=10**6
    )


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_properties_hold_in_every_state(configuration: str, tmp_path: Path) -> None:
    assert_search_is_complete(search_upgrade_model(CONFIGURATIONS[configuration], tmp_path))


@pytest.mark.parametrize(
    ("mutation", "configuration", "violated_property"),
    [
        ("ORDER_IS_PROOF", "one_upgrade", "NO_EARLY_START"),
        ("START_RUNS_NEWEST_RELEASE", "two_upgrades", "NO_EARLY_START"),
        ("SEARCH_IGNORES_MARKERS", "deleted_release", "NO_EARLY_START"),
        ("SENDER_IS_WITNESS", "thief", "NO_EARLY_START"),
        ("ORDER_BEFORE_DECISION", "decision", "NO_EARLY_START"),
        ("DECISION_MAKES_NO_WITNESS", "decision", "QUORUM_CONVERGES"),
        ("NEWER_STORE_EXITS", "deleted_release", "QUORUM_CONVERGES"),
        ("SWITCH_WITHOUT_CHECK", "one_upgrade", "RELEASE_IS_STAGED"),
        ("NO_SEARCH_FOR_NEWER_STORE", "one_upgrade", "STORE_OPENS"),
        ("VERSION_CHECK_FIRST", "one_upgrade", "QUORUM_CONVERGES"),
        ("SWITCH_BEFORE_FSYNC", "one_upgrade", "QUORUM_CONVERGES"),
        ("LOWER_PROOF_REPLACES", "two_upgrades", "QUORUM_CONVERGES"),
        ("RECOVERY_UNDOES_UPGRADE", "one_upgrade", "QUORUM_CONVERGES"),
        ("LOCK_OUT_SPANS_RECOVERIES", "one_upgrade", "QUORUM_CONVERGES"),
    ],
)
def test_mutation_breaks_its_property(
    mutation: str, configuration: str, violated_property: str, tmp_path: Path
) -> None:
    result = search_upgrade_model(CONFIGURATIONS[configuration] | {"MUTATION": mutation}, tmp_path)

    assert result.failed_assertion == violated_property


@pytest.mark.parametrize(
    "witness", [1, 2], ids=["switch by the proof of a peer that is off", "switch by an abandoned branch"]
)
def test_witness_is_reachable(witness: int, tmp_path: Path) -> None:
    result = search_upgrade_model(CONFIGURATIONS["one_upgrade"] | {"WITNESS": witness}, tmp_path)

    assert result.failed_assertion == "NO_WITNESS"


def test_recovery_suspends_the_lost_majority_in_every_state(tmp_path: Path) -> None:
    assert_search_is_complete(search_upgrade_model({}, tmp_path, "upgrade_suspension.pml"))


@pytest.mark.parametrize("mutation", ["PROOF_DOES_NOT_SUSPEND", "RECOVERY_HAS_NO_ORDER", "NO_STAGING_CHECK"])
def test_mutation_leaves_the_lost_majority_running(mutation: str, tmp_path: Path) -> None:
    result = search_upgrade_model({"MUTATION": mutation}, tmp_path, "upgrade_suspension.pml")

    assert result.failed_assertion == "LOST_MAJORITY_STOPS"
