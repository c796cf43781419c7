"""The scale benchmark runs, its figures agree with the link rates, and its checkers can fail."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.scale.results import Parameters, read_result
from benchmarks.scale.run import Run, read_sites
from benchmarks.scale.summary import summarize_results
from hubfleet.aggregation import manifest
from hubfleet.transport import pacer
from simulator import FleetConfig, create_sites
from simulator.large_fleet import LargeSimulation, scale_flow_control

ROOT = Path(__file__).parents[2]
REFERENCE_SITES = str(ROOT / Parameters().sites_file)
SITES = "site,peer_count,uplink_mbit,downlink_mbit,rtt_ms\n" + "".join(
    f"yard{index},{row}\n"
    for index, row in enumerate(["3,500,500,20"] * 4 + ["2,100,100,30", "2,15,100,50", "2,10,30,70"])
)
FAST_OPTIONS = ["--heartbeat", "5", "--request-factor", "8"]


@pytest.fixture
def sites_path(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text(SITES)
    return path


def run_command(*arguments):
    command = [sys.executable, "-m", "benchmarks.scale", *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)


def test_run_reports_faults_and_costs(tmp_path, sites_path):
    output_path = tmp_path / "run.json"
    faults = ["--fault", "F1", "--fault", "F2", "--fault", "F3"]
    process = run_command("run", output_path, "--sites", sites_path, "--rounds", 9, *faults, *FAST_OPTIONS)
    assert process.returncode == 0, process.stdout + process.stderr
    summary = json.loads(process.stdout)
    assert json.loads(run_command("summarize", output_path).stdout) == summary
    assert (summary["peer_count"], summary["round_count"], summary["audited_run_count"]) == (18, 9, 1)
    assert summary["outage_counts"] == {"F1": 1, "F2": 1, "F3": 1}
    assert all(outage.end_time > outage.start_time for outage in read_result(output_path).outages)
    assert summary["included_share"] == 1 > summary["on_time_share"]
    assert summary["link_bound_seconds"] == 85.3  # 80 MB up at 10 Mbit/s, and down at 30 Mbit/s.
    assert summary["update_latency_seconds"]["p99"] > summary["link_bound_seconds"]
    assert summary["catch_up_seconds"].keys() == {"F1", "F2", "F3"}
    assert summary["election_cycles_of_last_peer"]["min"] >= 1
    # A site sends and receives at least one model per round, and a box writes a model and its update.
    model_gb_per_day = 0.08 * 24 / summary["virtual_hours"] * summary["round_count"]
    assert 0.7 < summary["wan_gb_per_site_per_month"]["min"] / (2 * 30 * model_gb_per_day) < 1.5
    assert 2 < summary["written_gb_per_box_per_day"]["mean"] / model_gb_per_day < 6


def test_violation_is_counted_and_the_run_continues(tmp_path, sites_path):
    """No peer can fetch 800 MB at 30 Mbit/s within the 60 s of promise P4."""
    parameters = Parameters(
        sites_file=str(sites_path), round_count=2, model_bytes=800e6, heartbeat_interval=5, request_factor=32
    )
    summary = summarize_results([Run(parameters, tmp_path / "run.json").execute()])
    assert summary["violation_counts"]["P4"] > 1
    assert summary["round_count"] == 2


def test_unknown_fault_is_refused(tmp_path):
    process = run_command("run", tmp_path / "run.json", "--fault", "F4")
    assert process.returncode == 2
    assert "F4" in process.stderr


@pytest.mark.parametrize(("peer_count", "expected_count"), [(None, 4000), (200, 200), (10_000, 10_000)])
def test_sites_are_repeated_or_cut_off(peer_count, expected_count):
    sites = read_sites(REFERENCE_SITES, peer_count)
    assert sum(site.peer_count for site in sites) == expected_count
    assert {site.uplink_mbit for site in sites} == {10, 15, 100, 500}


def test_flow_control_is_scaled_and_restored():
    request_bytes = pacer.Pacer().request_bytes
    max_request_bytes = manifest.MAX_REQUEST_BYTES
    with scale_flow_control(1024):
        assert pacer.Pacer().request_bytes == request_bytes // 1024
        assert max_request_bytes // 1024 == manifest.MAX_REQUEST_BYTES
    assert (pacer.Pacer().request_bytes, manifest.MAX_REQUEST_BYTES) == (request_bytes, max_request_bytes)


def test_sharing_values_leaves_the_trace_unchanged(monkeypatch):
    def compute_trace_digest():
        with LargeSimulation(FleetConfig(create_sites(4, 3, 2))) as simulation:
            simulation.start_all()
            simulation.wait_for_round(2)
            simulation.hosts[0].kill()
            simulation.finish()
            assert not simulation.violations
            return simulation.get_trace_digest()

    shared_digest = compute_trace_digest()
    monkeypatch.setattr("simulator.large_fleet.share_immutable_values", contextlib.nullcontext)
    assert compute_trace_digest() == shared_digest


def test_dense_outages_hit_only_the_slowest_site(tmp_path, sites_path):
    parameters = Parameters(
        sites_file=str(sites_path),
        round_count=4,
        round_period=200.0,
        heartbeat_interval=5,
        request_factor=8,
        has_dense_outages=True,
    )
    result = Run(parameters, tmp_path / "run.json").execute()
    assert result.is_audited and not result.violations
    assert result.outages and all(outage.peer_count <= 2 for outage in result.outages)


def test_run_ends_at_its_time_limit_without_the_audit(tmp_path, sites_path):
    parameters = Parameters(sites_file=str(sites_path), round_count=10_000, time_limit=1.0)
    Run(parameters, tmp_path / "run.json").execute()
    assert not read_result(tmp_path / "run.json").is_audited
