"""Neither the status line nor a site's tile is healthy while a reachable peer contributes nothing."""

from hubfleet.api.monitoring.views import Overview
from tests.cluster.test_update_limits import run_round
from tests.cluster.workload import NO_COLLECT_TIMEOUT, wait_until


def fetch_overview(workload):
    return workload.fleet.clients[workload.fleet.names[0]]._get_json("/v1/overview", Overview)


def test_peers_without_a_trainer_are_named_until_they_submit(create_workload):
    workload = create_workload(peer_count=7, site_count=3, collect_timeout=3.0)
    workload.wait_for_round(0, *workload.fleet.names)
    whole, partial, idle = (site.peers for site in fetch_overview(workload).sites)
    assert "healthy" not in [site.state for site in fetch_overview(workload).sites]
    idle_names = sorted(partial[1:] + idle)

    def has_expected_diagnosis():
        overview = fetch_overview(workload)
        return overview.health.problems == [f"no recent update: {', '.join(idle_names)}"] and [
            site.state for site in overview.sites
        ] == ["healthy", "degraded", "degraded"]

    workload.run_rounds(2, whole + partial[:1])
    wait_until(has_expected_diagnosis, "the diagnosis")
    workload.run_rounds_until(lambda: fetch_overview(workload).health.level == "healthy", "the recovery")


def test_peer_whose_updates_are_rejected_is_not_called_clipped(create_workload):
    workload = create_workload(peer_count=5, site_count=5, collect_timeout=NO_COLLECT_TIMEOUT)
    for scale in (1.0, 1.0, 1e30):
        run_round(workload, [1, 1, 1, 1, scale])
    overview, problem = fetch_overview(workload), f"update rejected: {workload.fleet.names[-1]}"
    assert overview.rounds[-1].rejected_update_count == 1
    assert (overview.health.level, overview.health.problems) == ("degraded", [problem])
    assert [(site.state, site.problems) for site in overview.sites if site.problems] == [
        ("degraded", [problem])
    ]

    run_round(workload, [1] * 5)
    assert fetch_overview(workload).health.problems == []
