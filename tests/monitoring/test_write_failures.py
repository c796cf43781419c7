"""A part of the data directory that cannot be written is reported, although the state file can be."""

import errno
from unittest import mock

import pytest

from hubfleet.api.metrics import PeerMetrics
from hubfleet.service.events import EventLogger
from tests.monitoring.test_diagnosis import SETTLE_SECONDS, run_fleet


@pytest.mark.parametrize("prefix", ["updates/", "archive/", "model.safetensors"])
def test_failing_part_of_the_disk_is_reported_without_a_gap_until_it_is_repaired(prefix):
    with run_fleet(2, 2, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[3]

        async def get_metric(peer):
            return metrics.registry.get_sample_value("hubfleet_storage_failing")

        async def create_metrics(peer):
            return PeerMetrics(peer)

        metrics = simulation.call_peer(host, create_metrics)
        host.fail_syncs(errno.EIO, (prefix,))
        simulation.wait_for_round(simulation.history.latest_round + 3)

        for _ in range(20):
            simulation.run_for(0.7)
            assert simulation.call_peer(host, get_metric) == 1
        assert "disk error: p3" in fleet.fetch_health(fleet.hosts[0]).problems
        (problem,) = (item for item in fleet.fetch_health(host).problems if "this peer's disk fails" in item)
        assert "Input/output error" in problem
        host.disk.sync_fault = None
        simulation.run_until(lambda: simulation.call_peer(host, get_metric) == 0, 120, "a successful write")
        simulation.run_for(SETTLE_SECONDS)
        assert "disk error: p3" not in fleet.fetch_health(fleet.hosts[0]).problems


def test_problem_of_a_peer_is_reported_across_commits_with_slow_disks():
    with run_fleet(2, 2, 1) as fleet:
        simulation = fleet.simulation
        fleet.hosts[3].fail_syncs(errno.EIO, ("model.safetensors",))
        for host in fleet.hosts:
            host.disk.min_latency = 0.6
        simulation.wait_for_round(simulation.history.latest_round + 2)

        for index in range(200):
            simulation.run_for(0.3)
            assert "disk error: p3" in fleet.fetch_health(fleet.hosts[index % 3]).problems


@pytest.mark.parametrize("prefix", ["updates/", "rounds/"])
def test_storage_event_is_logged_once_and_only_after_the_repair(monkeypatch, prefix):
    monkeypatch.setattr("hubfleet.service.events.logger", logger := mock.Mock())
    event = mock.call("the data directory works again", extra={"event": "storage"})
    with run_fleet(2, 2, 1) as fleet:
        simulation, host = fleet.simulation, fleet.hosts[3]
        host.loop.create_task(host.loop.call_now(lambda: EventLogger(host.peer, fleet.monitors[host])).run())
        host.fail_syncs(errno.EIO, (prefix,))
        simulation.wait_for_round(simulation.history.latest_round + 6)
        assert logger.info.mock_calls.count(event) == 0

        host.disk.sync_fault = None
        simulation.run_for(120)
        assert logger.info.mock_calls.count(event) == 1


def test_majority_that_cannot_store_a_model_is_no_quorum():
    with run_fleet(2, 2, 1) as fleet:
        for host in fleet.hosts[:3]:
            host.fail_syncs(errno.EIO, ("rounds/",))
        fleet.simulation.run_for(2 * SETTLE_SECONDS)
        for _ in range(30):
            assert not fleet.hosts[4].loop.call_now(fleet.hosts[4].peer.is_quorum_heard)
            fleet.simulation.run_for(2.0)

        for host in fleet.hosts[:3]:
            host.repair_syncs()
        fleet.simulation.wait_for_round(fleet.simulation.history.latest_round + 2)
        assert fleet.hosts[4].loop.call_now(fleet.hosts[4].peer.is_quorum_heard)
