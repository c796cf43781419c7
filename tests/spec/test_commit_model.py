"""Checks spec/commit.pml with spin. `pytest -rP` prints the state count of each search."""

import re
import shutil
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.programs import find_program

SPEC_DIRECTORY = Path(__file__).resolve().parents[2] / "spec"
MEMORY_LIMIT_MB = 4000
DEPTH_LIMIT = 1000
HASH_TABLE_BITS = 24
COMMAND_TIMEOUT_SECONDS = 900

Defines = Mapping[str, int | str]


def make_peer_set(*peer_ids: int) -> int:
    return sum(1 << peer_id for peer_id in peer_ids)


# Peers that are interchangeable need only one representative in FAULTY_PEERS for each wipe.
# In a roster change, peer 0 retires, peers 1 and 2 stay, and peer 3 joins.
ROSTER_CHANGE: Defines = {
    "NEW_ROSTER": make_peer_set(1, 2, 3),
    "CHANGE_ROUND": 1,
    "FAULTY_PEERS": make_peer_set(0, 1, 3),
}
CONFIGURATIONS: dict[str, Defines] = {
    "one_wipe": {"FAULTY_PEERS": make_peer_set(0)},
    "two_wipes": {"MAX_WIPES": 2, "CONTENDED_ROUND": 2, "FAULTY_PEERS": make_peer_set(0, 1)},
    "three_ballots": {"ROUND_COUNT": 1, "BALLOT_COUNT": 3, "FAULTY_PEERS": make_peer_set(0)},
    "read_errors": {"CONTENDED_ROUND": 2, "MAX_REBOOTS": 0, "MAX_READ_ERRORS": 2},
    "five_peers": {
        "OLD_ROSTER": make_peer_set(0, 1, 2, 3, 4),
        "MIN_QUORUM": 3,
        "ROUND_COUNT": 1,
        "MAX_REBOOTS": 0,
        "FAULTY_PEERS": make_peer_set(0),
    },
    "contended_change": {**ROSTER_CHANGE, "CONTENDED_ROUND": 1, "MAX_REBOOTS": 0},
    "first_round_after_change": {**ROSTER_CHANGE, "CONTENDED_ROUND": 2},
    "second_round_after_change": {**ROSTER_CHANGE, "ROUND_COUNT": 3, "CONTENDED_ROUND": 3, "MAX_REBOOTS": 0},
    "reboot_between_quorum_reads": {
        **ROSTER_CHANGE,
        "ROUND_COUNT": 3,
        "CONTENDED_ROUND": 3,
        "FAULTY_PEERS": make_peer_set(3),
    },
}


@dataclass(frozen=True)
class SearchResult:
    output: str
    error_count: int
    failed_assertion: str | None


@pytest.fixture(autouse=True)
def require_tools() -> None:
    find_program("spin")
    find_program("gcc")


def run_command(arguments: list[str], working_directory: Path) -> str:
    process = subprocess.run(
        arguments,
        cwd=working_directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    assert process.returncode == 0, f"{arguments} exited with {process.returncode}:\n{process.stdout}"
    return process.stdout


def search_model(
    defines: Defines,
    build_directory: Path,
    optimization_level: int,
    model_name: str = "commit.pml",
    depth_limit: int = DEPTH_LIMIT,
) -> SearchResult:
    """Build the verifier in build_directory and search until the first error or the last state."""
    shutil.copytree(SPEC_DIRECTORY, build_directory, dirs_exist_ok=True)
    define_flags = [f"-D{name}={value}" for name, value in defines.items()]
    run_command(["spin", *define_flags, "-a", model_name], build_directory)
    # Every transition touches global state, so partial order reduction would only cost time.
    compiler_flags = [f"-O{optimization_level}", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={MEMORY_LIMIT_MB}"]
    run_command(["gcc", *compiler_flags, "-w", "-o", "pan", "pan.c"], build_directory)
    output = run_command(["./pan", "-n", f"-m{depth_limit}", f"-w{HASH_TABLE_BITS}"], build_directory)
    print(" ".join(define_flags), output, sep="\n")
    summary = re.search(r"errors: (\d+)", output)
    assert summary, f"the verifier printed no error count:\n{output}"
    violation = re.search(r"assertion violated (\w+)", output)
    return SearchResult(output, int(summary[1]), violation[1] if violation else None)


def assert_search_is_complete(result: SearchResult) -> None:
    assert result.error_count == 0
    assert "Full statespace search" in result.output
    for truncation_message in ("Search not completed", "depth too small", "MEMLIM", "out of memory"):
        assert truncation_message not in result.output


@pytest.mark.parametrize("configuration", CONFIGURATIONS)
def test_safety_holds_in_every_state(configuration: str, tmp_path: Path) -> None:
    assert_search_is_complete(search_model(CONFIGURATIONS[configuration], tmp_path, optimization_level=2))


@pytest.mark.parametrize(
    ("mutation", "configuration", "violated_property"),
    [
        ("SHORT_FENCE", "two_wipes", "AGREEMENT"),
        ("REBOOT_ERASES_FENCE", "two_wipes", "AGREEMENT"),
        ("FENCED_PEER_ANSWERS", "two_wipes", "AGREEMENT"),
        ("OWN_ANSWER_COUNTS", "one_wipe", "AGREEMENT"),
        ("UNDETECTED_WIPE", "three_ballots", "AGREEMENT"),
        ("NO_SECOND_QUORUM_READ", "reboot_between_quorum_reads", "AGREEMENT"),
        ("NO_SECOND_QUORUM_READ", "reboot_between_quorum_reads", "MONOTONIC_REPORTS"),
        ("FENCE_IGNORES_LEDGER", "first_round_after_change", "AGREEMENT"),
        ("VOTE_BEFORE_FSYNC", "three_ballots", "AGREEMENT"),
        ("PROMISE_BEFORE_FSYNC", "three_ballots", "AGREEMENT"),
        ("READ_ERROR_DROPS_VOTE", "read_errors", "AGREEMENT"),
        ("PROMISE_WITH_UNREADABLE_MODEL", "read_errors", "READABLE_REPORTED_MODEL"),
        ("NO_BALLOT_NONCE", "three_ballots", "AGREEMENT"),
        ("VOTE_BEFORE_MODEL", "three_ballots", "HOLDER_IN_EVERY_QUORUM"),
        ("UNFENCE_WITHOUT_MODEL", "three_ballots", "HOLDER_IN_EVERY_QUORUM"),
        ("REBOOT_DROPS_STAGED_MODEL", "reboot_between_quorum_reads", "HOLDER_IN_EVERY_QUORUM"),
    ],
)
def test_mutation_yields_counterexample(
    mutation: str, configuration: str, violated_property: str, tmp_path: Path
) -> None:
    defines = {**CONFIGURATIONS[configuration], "MUTATION": mutation, "PROPERTY": violated_property}

    result = search_model(defines, tmp_path, optimization_level=1)

    assert result.failed_assertion == violated_property.lower()


@pytest.mark.parametrize(
    ("negated_witness", "configuration"),
    [
        ("NO_COMMIT_BY_NEW_ROSTER", "contended_change"),
        ("NO_VOTE_AFTER_FENCE", "two_wipes"),
        ("NO_VOTE_AFTER_FENCE", "reboot_between_quorum_reads"),
        ("NO_UNFENCE_AFTER_SECOND_QUORUM_READ", "reboot_between_quorum_reads"),
        ("NO_PROMISE_AFTER_READ_ERROR", "read_errors"),
        ("NO_COMMIT_OF_REPORTED_VALUE", "three_ballots"),
    ],
)
def test_witness_is_reachable(negated_witness: str, configuration: str, tmp_path: Path) -> None:
    defines = {**CONFIGURATIONS[configuration], "PROPERTY": negated_witness}

    result = search_model(defines, tmp_path, optimization_level=1)

    assert result.failed_assertion == "witness_is_unreached"
