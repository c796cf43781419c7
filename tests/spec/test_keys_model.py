"""Checks spec/keys.pml with spin."""

from pathlib import Path

import pytest

from tests.programs import find_program
from tests.spec.test_commit_model import Defines, SearchResult, assert_search_is_complete, search_model

CONFIGURATIONS: dict[str, Defines] = {
    "intact_store": {"ROUND_COUNT": 8, "MAX_WINDOW": 5},
    "power_losses": {"HAS_POWER_LOSSES": 1, "ROUND_COUNT": 6, "MAX_WINDOW": 4},
    "wipes": {"HAS_WIPES": 1, "MAX_WINDOW": 5},
    "wipes_and_power_losses": {"HAS_WIPES": 1, "HAS_POWER_LOSSES": 1, "ROUND_COUNT": 6, "MAX_WINDOW": 4},
    "deleted_files": {"HAS_DELETIONS": 1, "MAX_WINDOW": 5},
    "deleted_files_and_power_losses": {
        "HAS_DELETIONS": 1,
        "HAS_POWER_LOSSES": 1,
        "ROUND_COUNT": 6,
        "MAX_WINDOW": 4,
    },
    "damaged_files": {"MAX_DAMAGES": 2},
    "upgrade_and_removal": {"ROUND_COUNT": 8, "LEGACY_ROUND_COUNT": 3, "HAS_REMOVAL": 1},
}


def search_keys_model(defines: Defines, build_directory: Path) -> SearchResult:
    find_program("spin")
    find_program("gcc")
    return search_model(defines, build_directory, optimization_level=1, model_name="keys.pml")


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_safety_holds_in_every_state(configuration: str, tmp_path: Path) -> None:
    assert_search_is_complete(search_keys_model(CONFIGURATIONS[configuration], tmp_path))


@pytest.mark.parametrize(
    ("mutation", "configuration", "violated_property"),
    [
        ("WINDOW_CLOSES_KEYS", "intact_store", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("NO_LIMIT_FOR_PENDING_KEYS", "intact_store", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("NO_LIMIT_FOR_NEW_KEY", "intact_store", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("HIGH_WATER_MARK", "intact_store", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("STATE_OMITS_KEYS", "power_losses", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("NO_LIMIT_AFTER_WIPE", "wipes", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("NO_LIMIT_AFTER_WIPE", "wipes_and_power_losses", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("STATE_OMITS_KEYS", "deleted_files", "ACKNOWLEDGED_NEVER_EXPIRES"),
        ("DROPPED_KEY_REOPENS", "intact_store", "SETTLED_ONCE"),
        ("UPGRADE_REOPENS_KEYS", "upgrade_and_removal", "SETTLED_ONCE"),
        ("REMOVAL_DROPS_LIST", "upgrade_and_removal", "SETTLED_ONCE"),
    ],
)
def test_mutation_breaks_its_property(
    mutation: str, configuration: str, violated_property: str, tmp_path: Path
) -> None:
    result = search_keys_model(CONFIGURATIONS[configuration] | {"MUTATION": mutation}, tmp_path)

    assert result.failed_assertion == violated_property


@pytest.mark.parametrize(
    ("witness", "configuration"),
    [(1, "intact_store"), (2, "wipes")],
    ids=["overtaken update is included far below the window", "update of a wiped owner expires"],
)
def test_witness_is_reachable(witness: int, configuration: str, tmp_path: Path) -> None:
    result = search_keys_model(CONFIGURATIONS[configuration] | {"WITNESS": witness}, tmp_path)

    assert result.failed_assertion == "NO_WITNESS"
