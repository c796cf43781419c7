"""What the status, the rounds and the metrics say after changes, stops and recoveries."""

import asyncio
import subprocess
from functools import partial
from operator import methodcaller
from unittest import mock

import numpy as np
import pytest
import yaml

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.metrics import PeerMetrics, RoundMetrics
from hubfleet.cli import members
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.upgrade.survey import UNFINISHED_ERROR, ReleaseReport
from simulator import FleetConfig, Simulation, create_sites
from tests.launcher import support
from tests.monitoring.test_alerts import RULES_PATH
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, MonitoredFleet, run_fleet
from tests.monitoring.test_round_reports import fetch_sites, fetch_times, get_unix_time
from tests.programs import find_program
from tests.simulation import test_membership, test_unusual_deltas
from tests.simulation.test_controls import commit_change
from tests.simulation.test_model_replacement import choose_model, set_model
from tests.simulation.test_recovery import recover_fleet

DEFAULT_TIMING = {"round_period": 300.0, "collect_timeout": 180.0}


def read_samples(host, create_collector):
    families = host.loop.call_now(lambda: list(create_collector(host.peer).collect()))
    return [sample for family in families for sample in family.samples]


def read_site_values(host, name):
    samples = read_samples(host, partial(RoundMetrics, has_all_sites=False))
    return {sample.labels["site"]: sample.value for sample in samples if sample.name == name}


def test_pin_after_each_trained_round_raises_no_alert(tmp_path):
    series = {}
    with run_fleet(2, 2, 1, **DEFAULT_TIMING) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        for _ in range(3):
            commit_change(simulation, pins={ALL_SITES: host.ledger.round})
            for _ in range(5):
                simulation.run_for(50.0)
                for sample in read_samples(host, PeerMetrics):
                    if not sample.labels and sample.value is not None:
                        series.setdefault(sample.name, []).append(float(sample.value))
            simulation.wait_for_round(host.ledger.round + 1, fleet.hosts)
            if not host.ledger.record.updates:
                pytest.fail(f"round {host.ledger.round} has no update")
    test = {
        "interval": "1m",
        "input_series": [
            {"series": f'{name}{{job="hubfleet",instance="a"}}', "values": " ".join(map(str, values))}
            for name, values in series.items()
        ],
        "alert_rule_test": [{"eval_time": "14m", "alertname": "HubfleetEmptyRounds", "exp_alerts": []}],
    }
    (path := tmp_path / "test.yml").write_text(
        yaml.safe_dump({"rule_files": [str(RULES_PATH)], "tests": [test]})
    )

    result = subprocess.run([find_program("promtool"), "test", "rules", path], capture_output=True, text=True)

    assert 'severity="critical"' not in result.stdout + result.stderr
    result.check_returncode()


def test_site_metrics_outlast_the_empty_round_of_a_pin():
    with run_fleet(2, 2, 1, **DEFAULT_TIMING) as fleet:
        host = fleet.hosts[0]
        if not (losses := read_site_values(host, "hubfleet_site_metric")):
            pytest.fail("round 2 has no loss")
        fleet.simulation.wait_for_round(commit_change(fleet.simulation, pins={ALL_SITES: 2}), fleet.hosts)

        assert read_site_values(host, "hubfleet_site_metric") == losses


def test_metrics_of_a_round_with_a_late_update_describe_its_evaluated_round(monkeypatch):
    weights = {"weight": np.zeros(4, np.float32)}
    with test_unusual_deltas.run_fleet(monkeypatch, weights, site_sizes=(2, 2)) as simulation:
        *timely_hosts, late_host = simulation.hosts

        def submit_update(host, base_round):
            vector, metrics = np.ones(4, np.float32).tobytes(), {"evaluated": float(base_round)}
            vector = vector.ljust(host.peer.layout.vector_size, b"\0")
            simulation.call_peer(host, methodcaller("submit_update", base_round, 10, vector, metrics))

        for host in timely_hosts:
            submit_update(host, 0)
        simulation.wait_for_round(1, simulation.hosts)
        submit_update(late_host, 0)
        for host in timely_hosts:
            submit_update(host, 1)
        simulation.wait_for_round(2, simulation.hosts)
        view = simulation.call_peer(late_host, methodcaller("get_round", 2))

    if sorted(update.base_round for update in view.updates) != [0, 1, 1, 1]:
        pytest.fail(f"round 2 has the updates {view.updates}")
    assert view.evaluated_round in (None, view.metrics["evaluated"])


def test_round_names_a_site_that_is_killed_just_after_the_previous_commit():
    with run_fleet(3, 3, 2, 2, training_time=0.5, round_period=0.0, collect_timeout=30.0, seed=1) as fleet:
        simulation = fleet.simulation
        round_number = fleet.hosts[0].ledger.round + 2
        while fleet.hosts[0].ledger.round < round_number - 1:  # run_until polls too rarely.
            simulation.run_for(0.002)
        hub_sites = {host.site for host in simulation.find_hosts_with_role("hub")}
        lost_hosts = fleet.list_site_hosts(site := max(simulation.roster.by_site.keys() - hub_sites))
        observer = simulation.list_other_hosts(lost_hosts)[0]
        for host in lost_hosts:
            host.kill()
        simulation.wait_for_round(round_number, [observer])

        times = fetch_times(fleet, observer, round_number)

        assert site in times.waited_for + times.failed_sites, times


def test_round_names_the_sites_of_a_majority_that_was_stopped():
    with run_fleet(3, 3, 2, 2) as fleet:
        simulation, observer, stopped_hosts = (
            fleet.simulation,
            fleet.hosts[-1],
            fleet.list_site_hosts("s0", "s1"),
        )
        round_number = observer.ledger.round + 1
        for host in stopped_hosts:
            host.pause()
        simulation.run_for(30.0)
        for host in stopped_hosts:
            host.resume()
        simulation.wait_for_round(round_number, fleet.hosts)

        times = fetch_times(fleet, observer, round_number)

        assert {"s0", "s1"} & {*times.waited_for, *times.failed_sites}, times


def test_site_that_restarts_without_its_trainer_is_not_healthy(monkeypatch):
    with run_fleet(3, 3, 2, **DEFAULT_TIMING) as fleet:
        simulation, observer = fleet.simulation, fleet.hosts[0]
        monkeypatch.setattr(simulation.workload, "_run_trainer", lambda host: asyncio.sleep(0))
        for host in fleet.list_site_hosts("s2"):
            host.kill()
            host.start()
        simulation.wait_for_round(3, fleet.hosts)
        simulation.run_for(SETTLE_SECONDS)
        if len(updates := observer.ledger.record.updates) != 6:
            pytest.fail(f"round 3 has the updates {updates}")

        assert fleet.fetch_health(observer).level != "healthy"


def test_box_that_is_killed_during_a_long_round_is_down_since_then():
    with run_fleet(3, 2, 2, **DEFAULT_TIMING) as fleet:
        fleet.simulation.run_for(200.0)
        observer, lost_host = fleet.simulation.list_other_hosts(fleet.simulation.find_hosts_with_role("hub"))[
            :2
        ]
        kill_time = get_unix_time(observer)
        lost_host.kill()
        fleet.simulation.run_for(SETTLE_SECONDS)

        down_since = fleet.fetch_health(observer).down_since

        assert down_since.get(lost_host.name, kill_time) == pytest.approx(kill_time, abs=SETTLE_SECONDS)


def test_removed_peer_reports_no_running_box_as_down():
    with run_fleet(3, 2, 2) as fleet:
        test_membership.commit_change(fleet.simulation, fleet.hosts[0], removed=[removed := fleet.hosts[-1]])
        fleet.simulation.run_for(SETTLE_SECONDS)

        assert fleet.fetch_overview(removed).health.down_since == {}


def test_status_at_a_first_start_advises_no_deletion():
    with Simulation(FleetConfig(create_sites(2, 2, 1))) as simulation:
        fleet = MonitoredFleet(simulation)
        for host in fleet.hosts[:-1]:
            host.start()
        simulation.run_for(SETTLE_SECONDS)

        assert "delete" not in fleet.fetch_health(fleet.hosts[0]).summary


def test_members_warns_once_while_every_box_checks_a_release(capsys):
    with support.run_fleet(peers=5) as fleet:
        reports = {path.name: ReleaseReport("1.0.0", (), UNFINISHED_ERROR) for path in fleet.paths}
        with mock.patch.object(AdminClient, "get_releases", return_value=reports):
            members.list_members(fleet.paths[0])

    assert capsys.readouterr().err.count(UNFINISHED_ERROR) == 1


def test_wan_counter_does_not_fall_at_a_recovery():
    with run_fleet(2, 2, 1, 5) as fleet:
        simulation, host, name = fleet.simulation, fleet.hosts[0], "hubfleet_site_wan_sent_bytes_total"
        simulation.wait_for_round(5, fleet.hosts)
        if not (sent_bytes := read_site_values(host, name)["s0"]):
            pytest.fail("site s0 has sent nothing")
        test_membership.retire_hosts(fleet.list_site_hosts("s3"))
        simulation.run_for(SETTLE_SECONDS)
        recover_fleet(simulation, host)

        assert read_site_values(host, name).get("s0", sent_bytes) >= sent_bytes


def test_change_hides_no_round_without_updates():
    with run_fleet(2, 2, 1, round_period=60.0) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(4, fleet.hosts)
        simulation.wait_for_round(commit_change(simulation, pins={ALL_SITES: 2}), fleet.hosts)

        assert "round 4 included no update" in fleet.fetch_health(host).problems
        assert {site.state for site in fetch_sites(fleet, host, 5).values()} == {"lagging"}


def test_no_site_is_lagging_after_a_resume():
    with run_fleet(2, 2, 1, round_period=60.0, training_time=30.0, collect_timeout=50.0) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        simulation.wait_for_round(commit_change(simulation, is_paused=True) + 3, fleet.hosts)
        simulation.wait_for_round(commit_change(simulation, is_paused=False), fleet.hosts)

        assert fleet.fetch_health(host).problems == []
        assert {(site.state, site.lag) for site in fetch_sites(fleet, host, 5).values()} == {("healthy", 0)}


def test_site_metrics_start_after_a_rollback():
    with run_fleet(1, 1, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        simulation.workload.scale = 100.0  # The loss is an update's norm.
        simulation.wait_for_round(6, fleet.hosts)
        simulation.workload.scale = 1.0
        round_number = set_model(simulation, host, *choose_model(simulation, "rollback"))
        simulation.wait_for_round(round_number + 2, fleet.hosts)

        sites = fetch_sites(fleet, host, 20).values()

        assert fetch_times(fleet, host, round_number).change == "rollback to round 1"
        assert all(site.metrics["loss"] <= 2 and site.metric_round_count == 2 for site in sites)


def test_error_of_several_lines_is_one_line_of_the_status():
    with run_fleet(2, 1) as fleet:
        fleet.hosts[0].peer.trainer_error = "cannot load:\n\tsize mismatch"

        assert "trainer fails: cannot load: size mismatch" in fleet.fetch_health(fleet.hosts[0]).summary


def test_outage_starts_by_the_clock_of_the_asked_peer():
    with run_fleet(2, 2, 2, 1) as fleet:
        simulation, (*others, lost_host) = fleet.simulation, fleet.hosts
        for host in others:
            host.set_wall_clock_offset(3600.0 * (host.id - 3))
        simulation.wait_for_round(4, fleet.hosts)
        kill_times = {host: get_unix_time(host) for host in others}
        lost_host.kill()

        for host in others:
            simulation.run_for(SETTLE_SECONDS)
            expected = pytest.approx({lost_host.name: kill_times[host]}, abs=10, rel=0)
            assert fleet.fetch_health(host).down_since == expected


def test_round_names_the_site_of_its_longest_collection():
    with run_fleet(2, 2, 2, 2, training_time=0.5, round_period=0.0, collect_timeout=60.0) as fleet:
        simulation = fleet.simulation
        simulation.workload.fixed_training_times[slow_host := fleet.hosts[-1]] = 30.0
        simulation.wait_for_round(4, fleet.hosts)
        simulation.run_for(20.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        state, round_number = coordinator.peer.driver.coordinator.round, coordinator.ledger.round + 1
        slow_host.loop.call_now(partial(slow_host.peer.skip_round, round_number - 1))
        coordinator.loop.call_now(lambda: state._start_plan(coordinator.loop.time()))
        simulation.wait_for_round(round_number, fleet.hosts)

        times = fetch_times(fleet, coordinator, round_number)

        assert (times.slowest_phase, times.waited_for) == ("collect", [slow_host.site])


def test_coordinator_that_is_being_cut_off_calls_no_running_peer_down():
    with run_fleet(2, 2, 2, 1, round_period=60.0) as fleet:
        simulation = fleet.simulation
        simulation.run_for(10.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        first, *others = simulation.list_other_hosts([coordinator])
        simulation.partition([first], [coordinator, *others])
        simulation.run_for(2.0)
        simulation.partition([coordinator], others)

        for _ in range(40):
            simulation.run_for(0.25)
            assert fleet.fetch_health(coordinator).down_since == {}
