"""`hubfleet audit` against real peers."""

import json
import shutil
import subprocess
import sys

from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory


def run_audit_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "hubfleet", "audit", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def test_audit_passes_on_a_healthy_fleet_and_fails_without_holders(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    last_round = workload.run_rounds(3)

    result = run_audit_command("--fleet-directory", fleet.directory / "fleet", "--all", "--json")

    assert result.returncode == 0, result
    report = json.loads(result.stdout)
    assert (report["record_count"], report["model_count"]) == (last_round + 1, last_round + 1)
    assert (report["compared_peer_count"], report["violations"]) == (5, [])

    fleet.kill(*fleet.names[2:])
    options = [f"--peer-directory={fleet.get_peer_directory(name)}" for name in fleet.names[1:3]]

    result = run_audit_command(*options, "--model-count", 1)

    assert result.returncode == 1, result
    assert f"P2 holders: round {last_round}" in result.stdout
    assert f"Skipped {fleet.names[2]}" in result.stdout

    fleet.kill(*fleet.names)

    result = run_audit_command(*options)

    assert result.returncode != 0
    assert "no peer reports a round" in result.stderr


def test_directory_whose_api_address_another_peer_uses_is_skipped(create_workload, tmp_path):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, (removed, other) = workload.fleet, workload.fleet.names[:2]
    workload.run_rounds(2)
    directory = tmp_path / "former"
    shutil.copytree(fleet.get_peer_directory(removed), directory, ignore=shutil.ignore_patterns("data"))
    config_path = directory / "peer.toml"
    config_path.write_text(
        config_path.read_text().replace(fleet.clients[removed].address, fleet.clients[other].address)
    )

    result = run_audit_command(
        f"--peer-directory={directory}", f"--peer-directory={fleet.get_peer_directory(other)}", "--json"
    )

    assert result.returncode == 0, result
    assert json.loads(result.stdout)["skipped_peers"] == {removed: f"peer {other} answers at its address"}


def test_directories_with_one_peer_name_are_all_asked(create_workload, tmp_path):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, (name, other) = workload.fleet, workload.fleet.names[:2]
    workload.run_rounds(2)
    current, former = fleet.get_peer_directory(name), tmp_path / "former"
    shutil.copytree(current, former, ignore=shutil.ignore_patterns("data"))
    (former / "api.token").write_text("0" * 64)

    for paths in ([current, former], [former, current, current]):
        options = [f"--peer-directory={path}" for path in (fleet.get_peer_directory(other), *paths)]
        result = run_audit_command(*options, "--json")

        assert result.returncode == 0, result
        report = json.loads(result.stdout)
        assert (report["compared_peer_count"], list(report["skipped_peers"])) == (2, [f"{name} ({former})"])
