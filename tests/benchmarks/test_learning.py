"""The learning and soak benchmarks run, and their checks can fail."""

import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.learning.comparison import summarize_results
from benchmarks.learning.differences import compare_runs
from benchmarks.learning.load import MAX_RELATIVE_ERROR, check_round
from benchmarks.learning.references import compute_gossip_curve, run_federated_averaging
from benchmarks.learning.staleness import measure_lag
from benchmarks.learning.task import Task
from benchmarks.soak import Sample, compute_quarter_means, find_growing_measures
from testbed.processes import REPOSITORY_ROOT


def run_module(module, arguments, expected_exit_codes=(0,)):
    command = [sys.executable, "-m", f"benchmarks.{module}", *arguments.split()]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True, timeout=400)
    assert result.returncode in expected_exit_codes and result.stdout, result.stderr
    return json.loads(result.stdout.splitlines()[-1])


@pytest.fixture
def task():
    return Task({"a": "yard0", "b": "yard1", "c": "yard2", "d": "yard3"}, 5000, seed=1)


def test_recomputation_detects_a_missing_a_repeated_and_an_undiscounted_update(task):
    vectors = run_federated_averaging(task, task.peers, 2)
    keys = [("a", 2), ("b", 2), ("c", 2), ("d", 1)]

    def measure_error(summed_keys, discount_exponent=0.5):
        vectors[3] = task.compute_round(vectors, 3, summed_keys, discount_exponent)
        return check_round(task, vectors, 3, keys, {})[0]

    assert measure_error(keys) == 0
    assert (
        min(measure_error(keys[1:]), measure_error(keys + keys[:1]), measure_error(keys, 0))
        > MAX_RELATIVE_ERROR
    )


def test_recomputation_holds_a_rounded_tensor_to_its_bound_and_the_others_to_the_formula():
    task = Task({"a": "yard0", "b": "yard1"}, 50_000, seed=1)
    vectors, keys = run_federated_averaging(task, task.peers, 1), [("a", 0), ("b", 0)]
    name, tensor = max(task.split_vector(vectors[1]).items(), key=lambda item: item[1].size)
    tensor += np.random.default_rng(1).normal(0, 1e-3, tensor.shape)
    assert check_round(task, vectors, 1, keys, {name: 1e-3}) == (0, [])
    assert "RMS error" in check_round(task, vectors, 1, keys, {name: 8e-4})[1][0]
    assert check_round(task, vectors, 1, keys, {})[0] > MAX_RELATIVE_ERROR


@pytest.mark.parametrize(("offset", "expected"), [(-0.002, True), (-0.004, False), (0.004, False)])
def test_differences_average_the_last_rounds_and_fail_for_one_seed(offset, expected):
    reference = [{"accuracy": 0.7}] * 10 + [{"accuracy": 0.8}] * 10
    candidate = [{"accuracy": 0.1}] * 10 + [{"accuracy": 0.8 + offset + sign / 100} for sign in (1, -1) * 5]
    result = compare_runs([reference, reference], [reference, candidate])
    assert result["passed"] == expected
    assert result["accuracy"]["difference"] == pytest.approx([0, 100 * offset])
    assert result["accuracy"]["final_gain"] == [10, 10]


def test_lag_equals_federated_averaging_at_staleness_0_and_absence_beyond_the_last_round(task):
    for staleness, peers in ((0, task.peers), (3, task.peers[:-1])):
        expected = run_federated_averaging(task, peers, 3)[3]
        np.testing.assert_array_equal(measure_lag(task, ["d"], staleness, 3), expected)


def test_gossip_between_two_peers_equals_federated_averaging():
    task = Task({"a": "yard0", "b": "yard1"}, 5000, seed=1)
    expected = task.evaluate_vector(run_federated_averaging(task, task.peers, 2)[2])
    assert compute_gossip_curve(task, 2)[2] == pytest.approx(expected, abs=1e-3)


@pytest.mark.parametrize(
    ("method", "recall", "expected"),
    [
        ("fleet", 0.904, True),
        ("fleet", 0.894, False),
        ("fleet_with_faults", 0.894, True),
        ("fleet_with_faults", 0.911, False),
    ],
)
def test_comparison_fails_outside_the_tolerance(method, recall, expected):
    results = {
        ("centralized", 1): {"curve": [{"accuracy": 0.8, "defect_recall": 0.9}]},
        (method, 1): {"curve": [{"accuracy": 0.8, "defect_recall": recall}]},
    }
    assert summarize_results(results)["passed"] == expected


def test_comparison_recomputes_every_round_of_a_real_fleet(tmp_path):
    sites_path = tmp_path / "sites.csv"
    sites_path.write_text("site,peer_count,uplink_mbit,downlink_mbit\nyard0,3,100,100\nyard1,2,100,100\n")
    overrides = (
        f"--set fleet.sites_file={sites_path} --set network.provider=loopback --set load.round_count=4"
    )
    # A peer that starts late changes the first rounds by more than the tolerance, which exits with 1.
    result = run_module(
        "learning.comparison", f"{tmp_path} --seeds 1 --methods site_alone fleet {overrides}", (0, 1)
    )
    centralized, _, fleet = result["runs"]
    assert (fleet["peer_count"], fleet["rejected_update_count"]) == (5, 0)
    assert fleet["max_relative_error"] <= MAX_RELATIVE_ERROR
    assert min(centralized["percent"]["accuracy"], fleet["percent"]["accuracy"]) > 40  # Chance is 20.


def test_returning_site_has_its_stale_updates_included():
    overrides = (
        "fleet.peer_count=5 network.provider=loopback faults.0.action=pause faults.0.duration_round_count=4 "
        "faults.0.round=3 settings.heartbeat_interval=0.5 load.round_count=40 fleet.parameter_count=5000"
    )
    options = " ".join(f"--set {override}" for override in overrides.split())
    (run,) = run_module("learning.staleness", f"site --seeds 1 {options}")["runs"]
    (returned,) = run["returns"]
    assert returned["stalenesses"] == [run["max_staleness"]]
    assert run["max_staleness"] >= 4


def test_sweep_reports_each_staleness():
    arguments = "sweep --seeds 1 --stalenesses 0 3 --site-counts 2 --rounds 4 --set fleet.peer_count=5"
    fresh, stale = run_module("learning.staleness", arguments)["runs"]
    assert (fresh["return"]["effect"]["accuracy"], fresh["lag"]["accuracy"]) == (0, 0)
    assert stale["stale_share"] == 0.4
    assert stale["return"]["effect"] != stale["return"]["without_discount"]


def test_soak_reports_growth_after_the_first_quarter_outside_the_archive():
    samples = [
        Sample(
            number,
            {
                "private_bytes": 20e6 + 1000 * number,
                "tasks": min(number, 500),
                "bytes:data/archive": 1000 * number,
                "bytes:data/updates": 1000 * number,
                "files:data/scratch": number // 1990,
            },
        )
        for number in range(20, 2001, 20)
    ]
    growing = find_growing_measures(compute_quarter_means(samples, 2000), model_size=40_000)
    assert list(growing) == ["bytes:data/updates", "private_bytes"]


def test_soak_verifies_every_round_and_samples_every_quarter():
    # The staleness window has not filled after so few rounds, so growth, which exits with 1, is expected.
    result = run_module("soak", "--peers 5 --sites 2 --rounds 40 --heartbeat-interval 0.5", (0, 1))
    assert (result["verified_round_count"], result["restart_count"]) == (40, 7)
    for name in ("private_bytes", "descriptors", "tasks", "bytes:data/state"):
        assert min(result["quarter_means"][name]) > 0
    assert max(result["quarter_means"]["startup_cpu_seconds"]) > 0
    archive_sizes = result["quarter_means"]["bytes:data/archive"]
    assert archive_sizes[3] > 2 * archive_sizes[0]
