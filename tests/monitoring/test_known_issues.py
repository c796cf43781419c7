"""The reports that are known to be wrong or missing. Each test asserts the right behaviour.

A failed set-up raises Violation, TimeoutError or pytest's Failed, so that it is no expected failure.
"""

import asyncio
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from functools import partial
from operator import methodcaller
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import yaml
from selenium.webdriver.support.wait import WebDriverWait

from benchmarks.browser import open_browser
from benchmarks.dashboard import GeneratedMonitor, serve_generated_dashboard
from hubfleet.api.admin_client import AdminClient
from hubfleet.api.metrics import PeerMetrics, RoundMetrics
from hubfleet.cli import members
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.upgrade.survey import UNFINISHED_ERROR, ReleaseReport
from simulator import FleetConfig, Simulation, create_sites
from tests.launcher import support
from tests.monitoring.test_alerts import RULES_PATH
from tests.monitoring.test_dashboard import list_texts, list_titles
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, MonitoredFleet, run_fleet
from tests.monitoring.test_round_reports import fetch_times, get_unix_time
from tests.programs import find_program
from tests.simulation import test_membership, test_unusual_deltas
from tests.simulation.test_controls import commit_change
from tests.simulation.test_model_replacement import choose_model, set_model
from tests.simulation.test_recovery import recover_fleet

OPERATIONS_PATH = Path(__file__).parents[2] / "docs" / "operations.md"
DEFAULT_TIMING = {"round_period": 300.0, "collect_timeout": 180.0}
EVALUATOR_SOURCE = """
import pathlib, sys
print(100 if pathlib.Path(sys.argv[1]).read_bytes() == pathlib.Path("best.safetensors").read_bytes() else 1)
with open("evaluations", "a") as file:
    file.write(".")
"""


def mark_known_issue(reason, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


def read_samples(host, create_collector):
    families = host.loop.call_now(lambda: list(create_collector(host.peer).collect()))
    return [sample for family in families for sample in family.samples]


def read_site_values(host, name):
    samples = read_samples(host, partial(RoundMetrics, has_all_sites=False))
    return {sample.labels["site"]: sample.value for sample in samples if sample.name == name}


@contextmanager
def open_dashboard(overview):
    """Yield a browser whose dashboard has rendered overview."""
    find_program("chromium")
    find_program("chromedriver")
    with (
        mock.patch.object(GeneratedMonitor, "fetch_overview", mock.AsyncMock(return_value=overview)),
        serve_generated_dashboard(round_count=1) as (url, _),
        open_browser() as browser,
    ):
        browser.get(url)
        WebDriverWait(browser, support.TIMEOUT_SECONDS).until(lambda _: list_texts(browser, "#statistics td"))
        yield browser


@mark_known_issue("the loop starts from best=0, and `rounds --follow` replays 20 rounds")
def test_evaluator_loop_of_the_manual_keeps_a_better_pinned_round(tmp_path):
    find_program("jq")
    (loop,) = re.findall(r"```console\n([^`]*evaluate\.py[^`]*)```", OPERATIONS_PATH.read_text())
    (tmp_path / "evaluate.py").write_text(EVALUATOR_SOURCE)
    (evaluations_path := tmp_path / "evaluations").touch()
    with support.run_fleet("synthetic", round_period=2.0) as fleet:
        environment = os.environ | {
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
            "HUBFLEET_PEER_DIRECTORY": str(fleet.paths[0]),
            "HUBFLEET_ADMIN_DIRECTORY": str(fleet.paths[0].parents[1] / "admin"),
        }
        options = {"cwd": tmp_path, "env": environment}
        fleet.clients[0].wait_for_round(3, support.TIMEOUT_SECONDS)
        for arguments in ("export --round 3 --output best.safetensors", "model pin 3"):
            subprocess.run(["hubfleet", *arguments.split()], check=True, **options)

        with subprocess.Popen(["bash", "-c", loop], process_group=0, **options) as process:
            try:
                deadline = time.monotonic() + 2 * support.TIMEOUT_SECONDS
                while len(evaluations_path.read_text()) < 3:
                    if time.monotonic() > deadline:
                        raise TimeoutError("the loop has evaluated fewer than 3 models")
                    time.sleep(0.1)
            finally:
                os.killpg(process.pid, signal.SIGKILL)
        changes = AdminClient.from_peer_directory(fleet.paths[0]).get_ledger().changes

    assert {entry.signed.decode().pins[ALL_SITES] for entry in changes} == {3}


@mark_known_issue("the metrics describe the latest record, also if a change has closed it empty")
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


@mark_known_issue("the metrics describe the latest record, also if a change has closed it empty")
def test_site_metrics_outlast_the_empty_round_of_a_pin():
    with run_fleet(2, 2, 1, **DEFAULT_TIMING) as fleet:
        host = fleet.hosts[0]
        if not (losses := read_site_values(host, "hubfleet_site_metric")):
            pytest.fail("round 2 has no loss")
        fleet.simulation.wait_for_round(commit_change(fleet.simulation, pins={ALL_SITES: 2}), fleet.hosts)

        assert read_site_values(host, "hubfleet_site_metric") == losses


@mark_known_issue("the metrics of all base rounds are merged, and evaluated_round is always the parent")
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


@mark_known_issue("the prepare phase records no site that it has waited for", strict=False)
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


@mark_known_issue("the prepare phase records no site that it has waited for", strict=False)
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


@mark_known_issue("a peer without a trainer counts as training, until 3 rounds lack its update")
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


@mark_known_issue("the overview has no pins")
def test_dashboard_shows_the_round_that_a_pinned_site_serves():
    with run_fleet(2, 2, 1) as fleet:
        simulation = fleet.simulation
        simulation.wait_for_round(8, fleet.hosts)
        simulation.wait_for_round(commit_change(simulation, pins={"s1": 5}) + 2, fleet.hosts)
        overview = fleet.fetch_overview(fleet.hosts[0])

    with open_dashboard(overview) as browser:
        assert "round 5" in list_titles(browser, "#sites button")[1]


@mark_known_issue("the overview has no changes")
def test_dashboard_shows_a_rollback():
    with run_fleet(2, 2, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[0]
        simulation.wait_for_round(
            set_model(simulation, host, *choose_model(simulation, "rollback")), fleet.hosts
        )
        overview = fleet.fetch_overview(host)

    with open_dashboard(overview) as browser:
        (text,) = list_texts(browser, "body")
        assert re.search("rollback|rolled back|model set|model of round 1", text, re.IGNORECASE)


def list_marked_losses(overview):
    with open_dashboard(overview) as browser:
        column = list_texts(browser, "#statistics th").index("loss") + 1
        return list_texts(browser, f"#statistics td:nth-child({column}) mark")


def fetch_overview_with_losses(*losses):
    """Return the overview of a fleet in which site i reports losses[i] in each round."""
    with run_fleet(*[2] * len(losses)) as fleet:
        for host in fleet.hosts:

            def submit_update(base_round, count, vector, metrics, record_hash, host=host):
                metrics = {"loss": losses[int(host.site.removeprefix("s"))]}
                return type(host.peer).submit_update(
                    host.peer, base_round, count, vector, metrics, record_hash
                )

            host.peer.submit_update = submit_update
        fleet.simulation.wait_for_round(25, fleet.hosts)
        return fleet.fetch_overview(fleet.hosts[0])


@mark_known_issue("the value that is farthest from the median is marked, however close it is")
def test_dashboard_marks_a_loss_only_if_it_stands_out():
    if (marked_losses := list_marked_losses(fetch_overview_with_losses(0.2287, 0.2287, 2.3))) != ["2.3"]:
        pytest.fail(f"a tenfold loss gives the marks {marked_losses}")

    assert list_marked_losses(fetch_overview_with_losses(0.2287, 0.2287, 0.2305)) == []


@mark_known_issue(
    "a value that is infinite, here after its rounding to float32, is dropped like a missing one"
)
def test_dashboard_marks_an_infinite_loss():
    assert len(list_marked_losses(fetch_overview_with_losses(0.25, 0.25, 1e39))) == 1


@mark_known_issue("down_since is the time of the previous commit")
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


@mark_known_issue("a removed peer takes the members that refuse it for absent")
def test_removed_peer_reports_no_running_box_as_down():
    with run_fleet(3, 2, 2) as fleet:
        test_membership.commit_change(fleet.simulation, fleet.hosts[0], removed=[removed := fleet.hosts[-1]])
        fleet.simulation.run_for(SETTLE_SECONDS)

        assert fleet.fetch_overview(removed).health.down_since == {}


@mark_known_issue("a first start cannot be told from that of a re-imaged box")
def test_status_at_a_first_start_advises_no_deletion():
    with Simulation(FleetConfig(create_sites(2, 2, 1))) as simulation:
        fleet = MonitoredFleet(simulation)
        for host in fleet.hosts[:-1]:
            host.start()
        simulation.run_for(SETTLE_SECONDS)

        assert "delete" not in fleet.fetch_health(fleet.hosts[0]).summary


@mark_known_issue("equal staging errors are not grouped")
def test_members_warns_once_while_every_box_checks_a_release(capsys):
    with support.run_fleet(peers=5) as fleet:
        reports = {path.name: ReleaseReport("1.0.0", (), UNFINISHED_ERROR) for path in fleet.paths}
        with mock.patch.object(AdminClient, "get_releases", return_value=reports):
            members.list_members(fleet.paths[0])

    assert capsys.readouterr().err.count(UNFINISHED_ERROR) == 1


@mark_known_issue("the record of a recovery has no report, and a missing total is exported as 0")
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
