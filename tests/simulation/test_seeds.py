"""The quick, fixed set of random runs, and their reproducibility."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from simulator.runner import FIRST_COPY_FAULT_SEED, run_seed

REPOSITORY_ROOT = Path(__file__).parents[2]
SMALL_PEER_RANGE = (5, 9)


def run_simulator(*arguments, hash_seed="0"):
    return subprocess.run(
        [sys.executable, "-m", "simulator", *arguments],
        cwd=REPOSITORY_ROOT,
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
        check=False,
    )


@pytest.mark.parametrize("seed", range(40))
def test_seed_has_no_violation(seed):
    result = run_seed(seed, maintenance_probability=0.0)
    assert result.violation is None, f"replay with: python -m simulator replay {seed} --maintenance 0 --log"
    assert result.included_update_count > 0 or (
        result.has_lost_stores and not result.acknowledged_update_count
    )


def test_seed_determines_the_trace():
    digests = [run_seed(seed, SMALL_PEER_RANGE).trace_digest for seed in (1, 2, 1)]
    assert digests[0] == digests[2] != digests[1]


@pytest.mark.parametrize("seed", ["3", "4"])
def test_trace_is_independent_of_the_hash_seed_and_of_logging(seed):
    outputs = [
        run_simulator("replay", seed, "--peers", "8:12", *options, hash_seed=hash_seed).stdout
        for hash_seed, options in (("1", ()), ("2", ("--log",)))
    ]
    digests = [output.partition("trace digest: ")[2].split()[0] for output in outputs]
    assert digests[0] == digests[1]
    assert len(outputs[0]) < len(outputs[1])


def test_run_command_prints_a_summary():
    process = run_simulator("run", "--seeds", "0:2", "--jobs", "2", "--peers", "5:5")
    assert process.returncode == 0, process.stdout + process.stderr
    assert "seeds: 2, failed: 0" in process.stdout


def test_run_command_refuses_a_malformed_range():
    process = run_simulator("run", "--seeds", "ten")
    assert process.returncode == 2
    assert "expected two integers" in process.stderr


@pytest.mark.parametrize(
    ("seed", "change_probability"),
    [
        pytest.param(800170, 1.0, id="hand-over to peers outside the last liveness check"),
        pytest.param(911630, 0.5, id="relay cycle after a change of site"),
    ],
)
def test_seed_that_found_a_defect_has_no_violation(seed, change_probability):
    """A seed reaches its defect only while the simulator and the protocol draw the same random numbers."""
    assert (
        run_seed(seed, change_probability=change_probability, maintenance_probability=0.0).violation is None
    )


@pytest.mark.parametrize("seed", [920000236, 920001346], ids=["failed relay", "unreachable relays"])
def test_owner_without_another_site_copies_its_update_to_a_working_neighbour(seed):
    """These seeds have --acknowledgement remote, and a cut-off group in which a replica's disk fails."""
    assert run_seed(seed).violation is None


@pytest.mark.parametrize("seed", range(FIRST_COPY_FAULT_SEED, FIRST_COPY_FAULT_SEED + 12))
def test_seed_with_failed_disks_and_disturbed_removals_has_no_violation(seed):
    assert run_seed(seed).violation is None, f"replay with: python -m simulator replay {seed} --log"
