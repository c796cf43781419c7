"""Whole runs of `python -m testbed run`, at small scale."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import psutil
import pytest

from testbed.processes import REPOSITORY_ROOT

SMALL_MACHINE_OVERRIDES = ("fleet.peer_count=10", "settings.heartbeat_interval=1.0")


def build_command(name: str, *overrides: str) -> list[str]:
    if len(os.sched_getaffinity(0)) < 8:
        overrides = (*SMALL_MACHINE_OVERRIDES, *overrides)
    options = [f"--set={override}" for override in overrides]
    return [sys.executable, "-m", "testbed", "run", f"testbed/scenarios/{name}.toml", *options]


def run_scenario(command: list[str], expected_exit_code: int = 0) -> dict[str, Any]:
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True, timeout=500)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert result.returncode == expected_exit_code, f"{report['violations']} {report['errors']}"
    return report


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize("precision", ["exact", "compact"])
def test_f1_hub_dies_holding_updates(precision: str) -> None:
    report = run_scenario(build_command("f1", f"settings.precision={precision}"))

    (fault,) = report["faults"]
    assert fault["held_update_count"] >= 3
    assert report["included_share"] == 1


@pytest.mark.usefixtures("require_namespaces")
def test_f2_partition_splits_the_hubs() -> None:
    report = run_scenario(build_command("f2"))

    (fault,) = report["faults"]
    assert fault["peer_count"] == 0.4 * report["peer_count"]
    assert fault["catch_up"]["rounds_behind"] >= 3
    assert max(row["missing_peer_count"] for row in report["rounds"]) >= fault["peer_count"]
    assert report["included_share"] == 1


@pytest.mark.usefixtures("require_namespaces")
def test_f3_sites_restart_together() -> None:
    report = run_scenario(build_command("f3"))

    (fault,) = report["faults"]
    assert fault["peer_count"] == 0.3 * report["peer_count"]
    assert fault["catch_up"]["rounds_behind"] >= 3
    assert fault["catch_up"]["seconds"] is not None
    assert min(fault["catch_up"]["site_down_in_m_per_model"].values()) >= 1


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize(
    ("override", "max_size"),
    [("settings.precision=compact", 0.25), ("load.trained_pattern=classifier.*", 0.1)],
)
def test_rounded_and_frozen_tensors_save_traffic(override: str, max_size: float) -> None:
    """Control traffic and the tensors that stay exact are a large share of this model of 4 MB."""
    report = run_scenario(build_command("main-shares", "fleet.parameter_count=1000000", override))

    assert report["summary"]["down_without_hub_in_m"] < max_size
    assert report["summary"]["slowest_up_in_m"] < max_size
    assert (report["rounding"] is not None) == ("compact" in override)


@pytest.mark.usefixtures("require_namespaces")
def test_trainer_load_cannot_beat_the_links() -> None:
    report = run_scenario(build_command("small", "load.kind=trainer", "fleet.rate_scale=0.2"))

    assert report["included_share"] == 1
    assert report["update_latency_seconds"]["max"] > report["link_bound_seconds"]
    sites = report["bytes_per_round_in_m"]["sites"].values()
    assert len(sites) == report["site_count"]
    assert all(site["down"] > 0.9 for site in sites)


@pytest.mark.usefixtures("require_namespaces")
def test_main_benchmark_measures_every_round_of_impaired_boxes() -> None:
    overrides = (
        "fleet={peer_count=4, site_count=4, uplink_mbit=4, downlink_mbit=40, parameter_count=250_000}",
        "load.training_range_seconds=[0.3, 0.6]",
        "load.round_count=2",
        "boxes={stall_seconds=0.1, mean_stall_interval=2, disk_mb_per_second=10}",
    )

    report = run_scenario(build_command("main", *overrides))

    assert [row["round"] for row in report["rounds"]] == [1, 2]
    for row in report["rounds"]:
        *phase_seconds, _ = row["phase_seconds"].values()
        assert sum(phase_seconds) == pytest.approx(row["seconds"], abs=0.01)
    assert report["included_share"] == 1
    training_seconds = (
        report["latency_with_training_seconds"]["p50"] - report["update_latency_seconds"]["p50"]
    )
    assert training_seconds > 0.26
    assert report["cpu_seconds_per_peer_and_round"]["mean"] > 0


def test_random_faults_on_loopback() -> None:
    overrides = (
        "network.provider=loopback",
        "random_faults={duration=30, mean_interval=3, max_fault_duration=4, "
        'actions=["kill", "pause", "wipe", "restore", "bit_flip"]}',
    )

    assert run_scenario(build_command("small", *overrides))["fault_count"] >= 3


def test_bug_in_another_checkout_is_caught(tmp_path: Path) -> None:
    package = tmp_path / "src" / "hubfleet"
    shutil.copytree(REPOSITORY_ROOT / "src" / "hubfleet", package)
    with (package / "ledger" / "staleness.py").open("a") as file:
        file.write(
            "\n_compute_correctly = compute_coefficients\n"
            "compute_coefficients = lambda *args: [(2 * a, 2 * b) for a, b in _compute_correctly(*args)]\n"
        )
    command = build_command("small", "network.provider=loopback", "load.round_count=1")

    report = run_scenario([*command, f"--source-directory={package.parent}"], expected_exit_code=1)

    assert report["package_directory"] == str(package)
    assert {violation["check"] for violation in report["violations"]} == {"weights"}


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_no_process(tmp_path: Path, signal_number: int) -> None:
    command = build_command("small", "load.round_count=1000")
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, cwd=REPOSITORY_ROOT, env=environment, stderr=subprocess.PIPE) as harness:
        assert any(line.endswith(b"round 1\n") for line in harness.stderr)
        descendants = psutil.Process(harness.pid).children(recursive=True)

        harness.send_signal(signal_number)

    _, alive = psutil.wait_procs(descendants, timeout=10)
    assert len(descendants) > 10
    assert [process for process in alive if process.status() != psutil.STATUS_ZOMBIE] == []
    if signal_number == signal.SIGINT:
        assert list(tmp_path.iterdir()) == []


@pytest.mark.usefixtures("require_namespaces")
def test_upload_finishes_although_its_queue_outlasts_the_request_timeout() -> None:
    """At 128 kbit/s, the lowest supported rate, the modem's queue of 32 frames takes 3 s."""
    overrides = "fleet.rate_scale=0.854", "settings.heartbeat_interval=1", "deadlines.catch_up=600"

    report = run_scenario(build_command("very-slow-site", *overrides, "deadlines.settle=420"))

    assert report["included_share"] == 1
    assert report["included_count_by_site"]["slow"] == 2
