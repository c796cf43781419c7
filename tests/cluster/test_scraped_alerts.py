"""A real Prometheus with deploy/alerts.yml scrapes real peers."""

import json
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import contextmanager, suppress

from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.key_store import replace_credentials
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.renewal import SECONDS_PER_DAY
from tests.cluster.admin_commands import run_as_admin
from tests.cluster.test_forks import create_fork, loop_disk, wait_until_reported  # noqa: F401
from tests.cluster.test_recover import destroy_peers
from tests.cluster.workload import NO_COLLECT_TIMEOUT, wait_until
from tests.monitoring.test_alerts import RULES_PATH
from tests.programs import find_program


class Prometheus:
    def __init__(self, port):
        self._url = f"http://{LOOPBACK_HOST}:{port}/api/v1/query?query="

    def query_labels(self, expression, label="name"):
        """Return the values of label in the result, or an empty set while Prometheus is starting."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), opener.open(self._url + urllib.parse.quote(expression), timeout=30) as reply:
            return {item["metric"][label] for item in json.load(reply)["data"]["result"]}
        return set()

    def wait_for_evaluation(self, names):
        """Return once the rules have run on samples of names that were scraped after this call."""
        expression = f"timestamp(hubfleet_round) > {time.time()}"
        wait_until(lambda: self.query_labels(expression) >= set(names), "a scrape")
        for _ in range(3):  # The two rule groups run at different offsets of one interval.
            expression = f"timestamp(job:up:max) > {time.time()}"
            wait_until(lambda query=expression: self.query_labels(query, "job"), "an evaluation")

    def list_alerts(self, alert_name, label="name", has_history=False):
        selector = f'ALERTS{{alertname="{alert_name}",alertstate="firing"}}'
        return self.query_labels(selector + "[1h]" * has_history, label)


@contextmanager
def run_prometheus(fleet, directory):
    targets = [
        {
            "targets": [PeerDirectory(fleet.get_peer_directory(name)).config.api_address],
            "labels": {"name": name},
        }
        for name in fleet.names
    ]
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "hubfleet", "static_configs": targets}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(configuration))
    with reserve_ports(1) as (port,):
        options = "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"
        command = [find_program("prometheus"), *options, f"--web.listen-address={LOOPBACK_HOST}:{port}"]
        with subprocess.Popen(command, cwd=directory) as process:
            try:
                yield Prometheus(port)
            finally:
                process.kill()


def test_fork_alert_ends_with_the_recovery_which_lowers_the_abandoned_rounds(
    loop_disk,  # noqa: F811
    create_workload,
    tmp_path,
):
    forked = create_fork(create_workload, loop_disk, minority_round_count=5, majority_round_count=2)
    workload, fleet = forked.workload, forked.workload.fleet
    wait_until_reported(forked, fleet.names)
    with run_prometheus(fleet, tmp_path) as prometheus:
        prometheus.wait_for_evaluation(fleet.names)
        assert prometheus.list_alerts("HubfleetHistoryForked", "job") == {"hubfleet"}
        assert not prometheus.list_alerts("HubfleetRoundDecreased")

        assert run_as_admin(fleet, forked.majority[0], "recover", "--yes").returncode == 0
        wait_until(lambda: not any(workload.get_status(name).fork for name in fleet.names), "the fork's end")
        prometheus.wait_for_evaluation(fleet.names)

        assert not prometheus.list_alerts("HubfleetHistoryForked", "job")
        assert prometheus.list_alerts("HubfleetRoundDecreased") == set(forked.minority)


def test_restart_and_wipe_raise_neither_alert(create_workload, tmp_path):
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    with run_prometheus(fleet, tmp_path) as prometheus:
        workload.run_rounds(3)
        prometheus.wait_for_evaluation(fleet.names)
        destroy_peers(workload, fleet.names[0])
        fleet.kill(*fleet.list_running())
        fleet.start(*fleet.names)
        prometheus.wait_for_evaluation(fleet.names)

        for alert_name in ("HubfleetHistoryForked", "HubfleetRoundDecreased"):
            assert not prometheus.list_alerts(alert_name, "job", has_history=True)


def test_renewal_alert_fires_from_30_days_before_the_due_time_until_the_renewal(create_workload, tmp_path):
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    authority = AdminDirectory(fleet.directory / "fleet" / "admin").authority
    for name, age_days in zip(fleet.names[:3], (334.9, 335.1, 400), strict=True):
        directory = PeerDirectory(fleet.get_peer_directory(name))
        key_generation = int(1000 * (time.time() - age_days * SECONDS_PER_DAY))
        replace_credentials(directory, authority.issue_credentials(directory.config.peer_id, key_generation))
    fleet.start(*fleet.names)
    with run_prometheus(fleet, tmp_path) as prometheus:
        prometheus.wait_for_evaluation(fleet.names)
        assert prometheus.list_alerts("HubfleetCertificateRenewalDue") == set(fleet.names[1:3])

        assert run_as_admin(fleet, fleet.names[0], "certificates", "renew").returncode == 0
        prometheus.wait_for_evaluation(fleet.names)

        assert not prometheus.list_alerts("HubfleetCertificateRenewalDue")
