"""Checks spec/bootstrap.pml with spin. `pytest -rP` prints the state count of each search."""

from pathlib import Path

import pytest

from tests.spec.test_commit_model import (
    Defines,
    assert_search_is_complete,
    make_peer_set,
    require_tools,  # noqa: F401
    search_model,
)

MODEL_NAME = "bootstrap.pml"
CONFIGURATIONS: dict[str, Defines] = {
    "start": {"MAX_STARTS": 1},
    "late_reimage": {"HAS_CLOCK": 1, "FAULTY_PEERS": make_peer_set(0, 1, 2), "MAX_REIMAGES": 3},
    "repeated_start": {"HAS_CLOCK": 1, "MAX_STARTS": 2},
    "empty_stores": {"IS_WIPED": 1, "MAX_STARTS": 2, "HAS_CLOCK": 1},
    "recovery": {"SURVIVORS": make_peer_set(2), "MAX_STARTS": 2, "MAX_REBOOTS": 1},
    "five_peers": {"PEER_COUNT": 5, "LISTED_PEERS": make_peer_set(2, 3, 4)},
}


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_safety_holds_in_every_state(configuration: str, tmp_path: Path) -> None:
    assert_search_is_complete(search_model(CONFIGURATIONS[configuration], tmp_path, 1, MODEL_NAME))


@pytest.mark.parametrize(
    ("mutation", "defines", "violated_property"),
    [
        ("UNUSED_QUORUM_FOUNDS", {}, "AGREEMENT"),
        ("OWN_ANSWER_COUNTS", {"MAX_REIMAGES": 1}, "AGREEMENT"),
        ("VOTE_BEFORE_REGISTRATION", {}, "AGREEMENT"),
        ("NEW_PROCESS_COUNTS", {}, "AGREEMENT"),
        ("ALL_ANSWERS_SUFFICE", CONFIGURATIONS["start"], "AGREEMENT"),
        ("REPLAYABLE_ORDER", CONFIGURATIONS["start"], "AGREEMENT"),
        ("START_IGNORES_STARTED", {"MAX_STARTS": 1, "MAX_REIMAGES": 1}, "AGREEMENT"),
        ("START_IGNORES_RECORD", CONFIGURATIONS["repeated_start"], "AGREEMENT"),
        ("NO_WINDOW", CONFIGURATIONS["late_reimage"], "AGREEMENT"),
        ("EMPTY_QUORUM_FOUNDS", CONFIGURATIONS["empty_stores"], "AGREEMENT"),
        ("NEW_PEERS_FOUND", CONFIGURATIONS["recovery"], "AGREEMENT"),
        ("NO_CONFIRMATION", CONFIGURATIONS["five_peers"], "ONE_VOTE_PER_PEER"),
        ("EARLY_REGISTRATION", {"MAX_REIMAGES": 0}, "FOUNDERS_ARE_DURABLE"),
    ],
)
def test_mutation_yields_counterexample(
    mutation: str, defines: Defines, violated_property: str, tmp_path: Path
) -> None:
    result = search_model(
        {**defines, "MUTATION": mutation, "PROPERTY": violated_property}, tmp_path, 1, MODEL_NAME
    )

    assert result.failed_assertion == violated_property.lower()


@pytest.mark.parametrize(
    ("negated_witness", "configuration"),
    [
        ("NO_COMMIT_WITH_ABSENT_PEER", "start"),
        ("NO_COMMIT_WITH_ABSENT_PEER", "recovery"),
        ("NO_REGISTRATION_BY_NEW_PEERS", "recovery"),
        ("NO_COMMIT_AFTER_WINDOW", "repeated_start"),
        ("NO_CLAIM_OF_EMPTY_STORE", "empty_stores"),
    ],
)
def test_witness_is_reachable(negated_witness: str, configuration: str, tmp_path: Path) -> None:
    result = search_model(
        {**CONFIGURATIONS[configuration], "PROPERTY": negated_witness}, tmp_path, 0, MODEL_NAME
    )

    assert result.failed_assertion == "witness_is_unreached"
