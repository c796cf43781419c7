"""The commands, probes and metrics that show which site is the problem, on real processes."""

import re
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.api.support import send_request
from tests.cluster.workload import NO_COLLECT_TIMEOUT, create_tensors, wait_until
from tests.launcher.support import parse_json_lines, run_command

METRIC_NAME = 'loss "<b>"'


def run_round(workload, base_round):
    """The last site hands in its updates after the others have arrived, and with three times their loss."""
    fleet = workload.fleet
    observer = fleet.clients[fleet.names[0]]
    workload.wait_for_round(base_round, *fleet.names)
    for index, name in enumerate(fleet.names):
        if index == 2:
            wait_until(lambda: "from 1 site" in observer.get_health().progress, "two sites have arrived")
        metrics = {METRIC_NAME: 3.0 if index == 2 else 1.0}
        fleet.clients[name].submit_update(
            create_tensors(index, base_round), base_round=base_round, sample_count=10, metrics=metrics
        )
    workload.wait_for_round(base_round + 1, *fleet.names)


def scrape_metrics(path, target):
    text = send_request(path, "GET", target, Authorization=None).body.decode()
    return {
        (sample.name, *sorted(sample.labels.values())): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def test_late_site_with_a_high_loss_stands_out_after_a_restart_and_without_its_models(create_workload):
    workload = create_workload(peer_count=3, site_count=3, collect_timeout=NO_COLLECT_TIMEOUT, keep_rounds=2)
    fleet, start_time = workload.fleet, time.time()
    path, sites = (
        fleet.get_peer_directory(fleet.names[0]),
        [workload.get_status(name).site for name in fleet.names],
    )
    for base_round in range(4):
        run_round(workload, base_round)
    fleet.stop(fleet.names[0])
    fleet.start(fleet.names[0])
    workload.wait_for_round(4, fleet.names[0])

    views = parse_json_lines(run_command("sites", "--peer-directory", path, "--last", 4, "--json"))
    rounds = parse_json_lines(run_command("rounds", "--peer-directory", path, "--first-round", 1, "--json"))
    table = run_command("sites", "--peer-directory", path).stdout.splitlines()

    assert [
        (view["name"], view["included_share"], view["last_count"], view["metrics"]) for view in views
    ] == [
        (sites[0], 1.0, 0, {METRIC_NAME: 1.0}),
        (sites[1], 1.0, 0, {METRIC_NAME: 1.0}),
        (sites[2], 1.0, 4, {METRIC_NAME: 3.0}),
    ]
    assert METRIC_NAME in table[0] and table[-1].split()[::-1][0] == sites[2]
    assert all(start_time < view["time"] < time.time() and view["updates"] for view in rounds)
    assert all(
        view["duration_seconds"] == pytest.approx(sum(view["phase_seconds"].values())) for view in rounds
    )
    own, every = (scrape_metrics(path, target) for target in ("/metrics", "/metrics?sites=all"))
    assert own["hubfleet_site_metric", METRIC_NAME, sites[0]] == 1.0
    assert ("hubfleet_site_metric", METRIC_NAME, sites[2]) not in own
    assert every["hubfleet_site_metric", METRIC_NAME, sites[2]] == 3.0
    assert every["hubfleet_site_last", sites[2]] == 1
    for target in ("/metrics?sites=some", "/v1/sites?last=0", "/v1/sites?last=1001", "/v1/sites?first=1"):
        assert send_request(path, "GET", target).get_error_code() == "bad_request"
    assert send_request(path, "GET", "/v1/rounds/99/times").get_error_code() == "not_found"
    for target in ("/v1/sites", "/v1/rounds/1/times"):
        assert send_request(path, "GET", target, Authorization=None).status == 401


def test_probes_and_check_follow_a_fleet_from_healthy_to_stalled(create_workload):
    workload = create_workload(peer_count=3, site_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    path = fleet.get_peer_directory(fleet.names[0])

    def get_results():
        statuses = [
            send_request(path, "GET", item, Authorization=None).status for item in ("/healthz", "/readyz")
        ]
        return [*statuses, run_command("status", "--check", "--peer-directory", path).returncode]

    workload.run_rounds()
    wait_until(lambda: get_results() == [200, 200, 0], "the fleet is healthy")
    fleet.stop(fleet.names[2])
    wait_until(lambda: get_results() == [200, 200, 1], "the fleet is degraded")
    fleet.stop(fleet.names[1])
    wait_until(lambda: get_results() == [200, 503, 1], "the peer is isolated")

    def lists_outages():
        result = run_command("status", "--peer-directory", path)
        patterns = (rf"(?m)^unreachable .*{name}[^;\n]* last heard 20" for name in fleet.names[1:3])
        return result.returncode == 0 and all(re.search(item, result.stdout) for item in patterns)

    wait_until(lists_outages, "the status lists both outages")
