"""Faults during the upload of a batch. The uplink of the first site needs about a minute for one."""

import asyncio
import dataclasses
from types import SimpleNamespace

import pytest

from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.coordinator.hub_assignment import HubAssignment
from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.deltas import create_background
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round

UNSTATED_RATES_CONFIG = create_config(
    (Site(1, 100.0, 100.0),) * 5, coordinates_per_peer=2**16, has_rates_in_roster=False
)


def create_slow_site_config(collect_timeout):
    return create_config(
        (Site(2, 0.33, 100.0), *[Site(1, 100.0, 100.0)] * 8),
        settings=Settings(round_period=0.0, collect_timeout=collect_timeout, hub_count=3),
        coordinates_per_peer=2**16,
        training_time=5.0,
    )


def limit_first_uplink(simulation, copy_seconds):
    """Start a fleet without updates. Return the first host, and a vector that needs copy_seconds on its uplink."""
    simulation.workload.is_submitting = False
    simulation.start_all()
    simulation.wait_for_round(1, simulation.hosts)
    vector = create_background(simulation.config).tobytes()
    simulation.network.site_ports[0].uplink.set_rate(8e-6 * len(vector) / copy_seconds)
    return simulation.hosts[0], vector


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_restart_noticed", [False, True])
def test_replica_that_restarts_in_mid_upload_delays_no_update(monkeypatch, is_restart_noticed, seed):
    """The coordinator replaces a hub that answers a heartbeat before its quorum read ends. Any other stays a hub."""
    with Simulation(create_slow_site_config(collect_timeout=180.0), seed) as simulation:
        # The other sites submit after the restart, since a submitted batch is not offered again under its plan.
        simulation.workload.fixed_training_times |= dict.fromkeys(simulation.hosts[2:], 55.0)
        simulation.start_all()
        simulation.run_for(50.0)
        hubs, replica = simulation.find_hosts_with_role("hub"), find_host_with_role(simulation, "hub")
        assert simulation.history.latest_round == 0

        with monkeypatch.context() as patches:
            if not is_restart_noticed:
                patches.setattr(HubAssignment, "find_unusable", lambda *arguments: 0)
            replica.kill()
            replica.start()
            simulation.run_for(simulation.settings.request_timeout)

        view = run_to_round(simulation, 1)
        assert {hub.name for hub in hubs} - set(view.hubs) <= (
            {replica.name} if is_restart_noticed else set()
        )
        assert (len(view.hubs), len(view.updates)) == (len(hubs), len(simulation.hosts))


def test_first_copy_of_a_batch_ends_once_another_vector_has_left_its_only_replica(monkeypatch):
    """The relay's further batches wait for that copy."""
    with Simulation(create_config((Site(3, 100.0, 100.0),) * 2), 0) as simulation:
        run_to_round(simulation, 1)
        sender, replica = simulation.hosts[:2]
        replica_client = sender.peer.components.replicator._replica_client
        monkeypatch.setattr(
            replica_client, "copy_vector", lambda *arguments: asyncio.sleep(60.0, (replica.id, []))
        )
        vector = SimpleNamespace(
            manifest=SimpleNamespace(base_round=1, updates=[SimpleNamespace(id="0-1-00")])
        )

        async def send_batch(peer):
            asyncio.get_running_loop().call_later(
                1.0, replica_client._routes.suspect, replica.id, TimeoutError(), 0.0
            )
            return await replica_client.keep_vector(
                vector, VectorKind.BATCH, [replica.id], lambda replica_id: None
            )

        start_time = simulation.now
        assert simulation.call_peer(sender, send_batch) == []
        assert simulation.now - start_time <= 1.0 + simulation.settings.heartbeat_interval


def test_acknowledgement_waits_for_a_copy_that_makes_progress():
    """No rate is stated, and the copy needs 25 s, which is more than the timeout of 15 s."""
    with Simulation(UNSTATED_RATES_CONFIG, 0) as simulation:
        owner, vector = limit_first_uplink(simulation, copy_seconds=25.0)

        assert simulation.call_peer(owner, lambda peer: peer.submit_update(1, 1, vector))


@pytest.mark.parametrize(("is_cut_off", "expected_seconds"), [(False, 45.0), (True, 15.0)])
def test_wait_for_a_copy_is_bounded(is_cut_off, expected_seconds):
    with Simulation(UNSTATED_RATES_CONFIG, 0) as simulation:
        owner, vector = limit_first_uplink(simulation, copy_seconds=60.0)
        if is_cut_off:
            simulation.partition([owner], simulation.list_other_hosts([owner]))
        start_time = simulation.now

        with pytest.raises(UnavailableError, match="no second peer"):
            simulation.call_peer(owner, lambda peer: peer.submit_update(1, 1, vector))

        assert simulation.now - start_time == pytest.approx(expected_seconds, abs=0.5)


@pytest.mark.parametrize("seed", range(3))
def test_site_with_a_slow_uplink_sends_updates_that_are_crossing_its_lan_in_one_batch(seed):
    """An upload needs 6 s, and a LAN transfer 2 s. The root's own update makes two of those."""
    config = create_config(
        (Site(2, 2.0, 100.0), *[Site(1, 100.0, 100.0)] * 4),
        settings=Settings(round_period=0.0, collect_timeout=8.0),
        coordinates_per_peer=2**16,
        lan_mbit=6.0,
    )
    with Simulation(config, seed) as simulation:
        simulation.workload.fixed_training_times |= dict.fromkeys(simulation.hosts, 0.1)
        simulation.workload.sample_counts = [100] * len(simulation.hosts)
        simulation.start_all()
        simulation.run_until(
            lambda: len(simulation.history.submissions) == len(simulation.hosts), 30, "all updates"
        )
        simulation.workload.is_submitting = False

        included_rounds = simulation.monitor.exactly_once.included_rounds
        simulation.run_until(
            lambda: any(item.startswith(("0-", "1-")) for item in included_rounds), 60, "an inclusion"
        )

        batches = max(
            (host.ledger for host in simulation.hosts), key=lambda item: item.round
        ).record.body.batches
        assert {0, 1} in [{update.peer for update in batch.iterate_updates()} for batch in batches]


def test_rounds_do_not_wait_for_an_update_whose_first_copy_is_overdue():
    settings = Settings(round_period=10.0, collect_timeout=5.0, max_staleness=2)
    with Simulation(dataclasses.replace(UNSTATED_RATES_CONFIG, settings=settings), 0) as simulation:
        owner, vector = limit_first_uplink(simulation, copy_seconds=100.0)

        with pytest.raises((UnavailableError, InvalidUpdateError)):
            simulation.call_peer(owner, lambda peer: peer.submit_update(1, 1, vector))

        assert simulation.history.latest_round >= 4
