"""Checks spec/epochs.pml with spin."""

from pathlib import Path

import pytest

from tests.programs import find_program
from tests.spec.test_commit_model import Defines, SearchResult, assert_search_is_complete, search_model

CONFIGURATIONS: dict[str, Defines] = {
    "two_commands": {"MAX_PROPOSALS": 1},
    "three_commands": {"MAX_COMMANDS": 3, "MAX_PROPOSALS": 1, "MAX_WIPES": 0},
    "two_proposals": {"MAX_COMMANDS": 1},
    "lost_report": {"HAS_LOST_REPORT": 1, "MAX_COMMANDS": 1},
    "damaged_round": {"MAX_DAMAGES": 1, "MAX_COMMANDS": 1, "MAX_PROPOSALS": 1},
    "new_peer": {"HAS_NEW_PEER": 1, "MAX_COMMANDS": 1},
    "new_peer_and_rival": {"HAS_NEW_PEER": 1, "MAX_PROPOSALS": 1, "MAX_WIPES": 0},
}


def search_epochs_model(defines: Defines, build_directory: Path) -> SearchResult:
    find_program("spin")
    find_program("gcc")
    return search_model(defines, build_directory, optimization_level=2, model_name="epochs.pml")


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_properties_hold_in_every_state(configuration: str, tmp_path: Path) -> None:
    assert_search_is_complete(search_epochs_model(CONFIGURATIONS[configuration], tmp_path))


@pytest.mark.parametrize(
    ("mutation", "configuration", "violated_property"),
    [
        ("ADOPT_ANY_HIGHER_EPOCH", "two_commands", "NO_KEPT_ROUND_ABANDONED"),
        ("GOSSIP_ENDS_FENCE", "two_proposals", "NO_FORGOTTEN_VOTE"),
        ("GOSSIP_FREEZE_ORDERS", "two_proposals", "NO_FORGOTTEN_VOTE"),
        ("ORDER_BY_CLOCK", "two_commands", "RECOVERY_ENDS_EVERY_STATE"),
        ("DENIAL_OMITS_EPOCH", "three_commands", "RECOVERY_ENDS_EVERY_STATE"),
        ("REPLACED_STORE_STAYS_UNFENCED", "new_peer", "NO_FORGOTTEN_VOTE"),
        ("PROPOSAL_IS_DROPPED", "two_proposals", "CHOSEN_ROUND_IS_KEPT"),
        ("FROZEN_PEER_VOTES", "two_proposals", "FROZEN_QUORUM_ENDS_EPOCH"),
        ("START_FENCES_SURVIVOR", "damaged_round", "RECOVERY_ENDS_EVERY_STATE"),
        ("RECOVERY_EXCUSES_ANY_LOSS", "damaged_round", "NEEDED_LOSS_FENCES"),
    ],
)
def test_mutation_breaks_its_property(
    mutation: str, configuration: str, violated_property: str, tmp_path: Path
) -> None:
    defines = {**CONFIGURATIONS[configuration], "MUTATION": mutation}

    assert search_epochs_model(defines, tmp_path).failed_assertion == violated_property


@pytest.mark.parametrize(
    ("witness", "configuration"),
    [(1, "two_commands"), (2, "new_peer"), (3, "two_commands"), (4, "lost_report"), (5, "damaged_round")],
)
def test_witness_is_reachable(witness: int, configuration: str, tmp_path: Path) -> None:
    defines = {**CONFIGURATIONS[configuration], "WITNESS": witness}

    assert search_epochs_model(defines, tmp_path).failed_assertion == "NO_WITNESS"
