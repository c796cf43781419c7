"""What the monitoring says about trainers during frequent changes, exports and pauses, and about running boxes."""

import asyncio
from functools import partial

import msgspec
import pytest

from hubfleet.api.metrics import PeerMetrics, RoundMetrics
from hubfleet.api.monitoring.diagnosis import get_heard_peers
from hubfleet.ledger.roster import ALL_SITES
from tests.launcher.support import wait_until
from tests.manual.examples import run_example_fleet
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, run_fleet
from tests.monitoring.test_round_reports import fetch_sites
from tests.monitoring.test_statements import read_samples, read_site_values
from tests.simulation.test_controls import commit_change

TIMING = {"round_period": 30.0, "collect_timeout": 24.0}


def read_gauge(host, name):
    return next(sample.value for sample in read_samples(host, PeerMetrics) if sample.name == name)


def repeat_changes(fleet, count):
    """Yield after each change. While a trainer is awaited, no round without a change fits between two of them."""
    for _ in range(count):
        commit_change(fleet.simulation, config_patch={ALL_SITES: {"time": fleet.simulation.now}})
        fleet.simulation.run_for(12.0)
        yield


def stop_trainers(fleet, monkeypatch, hosts):
    """The peers have had contact with their trainers, so they send no notice."""
    for host in hosts:
        monkeypatch.setattr(host.peer, "submit_update", lambda *_, **__: asyncio.Event().wait())


def test_frequent_changes_do_not_hide_that_every_trainer_has_stopped(monkeypatch):
    with run_fleet(2, 2, 1, **TIMING) as fleet:
        host = fleet.hosts[0]
        stop_trainers(fleet, monkeypatch, fleet.hosts)
        list(repeat_changes(fleet, 10))

        for _ in repeat_changes(fleet, 6):
            assert host.ledger.record.is_change_only
            assert read_gauge(host, "hubfleet_round_updates") == 0
            assert read_site_values(host, "hubfleet_site_included_ratio") == {"s0": 0}
            assert "included no update" in fleet.fetch_health(host).summary
            assert {site.state for site in fetch_sites(fleet, host, 20).values()} == {"lagging"}


def test_frequent_changes_do_not_hide_that_the_trainers_of_one_site_have_stopped(monkeypatch):
    with run_fleet(2, 2, 1, **TIMING) as fleet:
        host = fleet.hosts[-1]
        stop_trainers(fleet, monkeypatch, [host])
        list(repeat_changes(fleet, 20))

        for _ in repeat_changes(fleet, 6):
            sites = fetch_sites(fleet, host, 15)
            assert host.ledger.record.body.change
            assert read_gauge(host, "hubfleet_round_updates") > 0
            assert read_site_values(host, "hubfleet_site_included_ratio") == {"s2": 0}
            assert fleet.fetch_health(host).problems == [f"no recent update: {host.name}"]
            assert [site.included_share for site in sites.values()] == [1, 1, 0]
            assert [site.state for site in sites.values()] == ["healthy", "healthy", "degraded"]
            assert sites["s2"].lag != 0


@pytest.mark.parametrize("training_time", [3.0, 20.0])
def test_frequent_changes_blame_no_running_trainer(training_time):
    with run_fleet(2, 2, 1, training_time=training_time, round_period=60.0, collect_timeout=50.0) as fleet:
        host = fleet.hosts[0]
        for _ in repeat_changes(fleet, 30):
            sites = fetch_sites(fleet, host, 20).values()
            assert fleet.fetch_health(host).problems == []
            assert {(site.state, site.included_share) for site in sites} == {("healthy", 1)}


def test_changes_during_a_pause_blame_no_trainer_and_leave_the_shares_unknown():
    with run_fleet(2, 2, 1, **TIMING) as fleet:
        host = fleet.hosts[0]
        commit_change(fleet.simulation, is_paused=True)
        list(repeat_changes(fleet, 12))
        fleet.simulation.wait_for_round(commit_change(fleet.simulation, is_paused=False), fleet.hosts)

        sites = fetch_sites(fleet, host, 10).values()

        assert fleet.fetch_health(host).problems == []
        assert {(site.state, site.included_share, site.late_share) for site in sites} == {
            ("healthy", None, None)
        }


def test_export_is_no_contact_with_a_trainer(tmp_path, monkeypatch):
    with run_example_fleet(tmp_path, monkeypatch, trainer=None) as fleet:
        client = fleet.clients["north-1"]

        def is_named():
            return any("no trainer" in item and "north-1" in item for item in client.get_health().problems)

        wait_until(is_named)
        fleet.run_script("hubfleet export")
        fleet.clients["north-2"].wait_for_model()
        wait_until(lambda: "north-2" not in client.get_health().summary.partition("no trainer")[2])

        wait_until(is_named)


def test_site_with_a_disk_error_is_not_absent():
    with run_fleet(3, 3, 1, 1) as fleet:
        host, *_, failing_host, lost_host = fleet.hosts
        failing_host.set_disk_full(True)
        lost_host.kill()
        fleet.simulation.run_for(2 * SETTLE_SECONDS)

        assert not host.ledger.record.live_peers >> failing_host.id
        assert get_heard_peers(host.ledger) == host.ledger.roster.bitmap & ~(1 << lost_host.id)
        assert read_gauge(host, "hubfleet_absent_sites") == 1


def test_metrics_of_a_peer_without_a_quorum_call_no_box_down():
    with run_fleet(3, 3, 1) as fleet:
        simulation, (host, *others, lost_host) = fleet.simulation, fleet.hosts

        def list_outage_metrics():
            samples = read_samples(host, partial(RoundMetrics, has_all_sites=True))
            return [sample.name for sample in samples if sample.labels.get("peer") == lost_host.name]

        lost_host.kill()
        simulation.run_for(2 * SETTLE_SECONDS)
        assert list_outage_metrics() == ["hubfleet_peer_down_since_timestamp_seconds"]
        simulation.partition([host], others)
        simulation.run_for(SETTLE_SECONDS)

        assert list_outage_metrics() == ["hubfleet_peer_last_heard_timestamp_seconds"]


def test_earlier_rounds_of_a_moved_box_count_for_its_former_site():
    with run_fleet(3, 2, 2) as fleet:
        simulation, (host, _, moved_host, *_) = fleet.simulation, fleet.hosts
        moved_host.kill()
        simulation.wait_for_round(8, [host])
        commit_change(simulation, updated=[msgspec.structs.replace(moved_host.member, site="s1")])
        simulation.run_for(1.0)

        sites = fetch_sites(fleet, host, 5)

        assert (sites["s0"].peer_count, sites["s1"].peer_count) == (2, 3)
        assert sites["s0"].included_share < sites["s1"].included_share == 1
