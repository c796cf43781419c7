"""A short pause of a relay or a shard owner does not make a slow site upload anything twice."""

import asyncio

import pytest

from hubfleet.aggregation.transfer import Transfers
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.checkers.p4_catch_up import CatchUpChecker
from simulator.large_fleet import scale_flow_control
from simulator.traffic import record_transfers
from tests.simulation.fleets import create_config, run_to_round, wait_for_updates
from tests.simulation.test_absent_replicas import acknowledge_update

UPLOAD_SECONDS = 160


@pytest.fixture(params=range(3))
def slow_upload(request):
    """Yield a fleet whose first site has just begun one upload, its hosts, the base round and the transfers."""
    config = create_config(
        (Site(2, 5.0, 100.0), *[Site(2, 100.0, 100.0)] * 3),
        settings=Settings(10.0, 6.0, hub_count=2),
        training_time=0.5,
        coordinates_per_peer=4096,
        chunk_count=64,
        scaled_model_bytes=8e6,
    )
    with scale_flow_control(config.byte_scale), Simulation(config, request.param) as simulation:
        site = simulation.hosts[:2]
        simulation.workload.submit_delays |= dict.fromkeys(site, 1e9)
        run_to_round(simulation, 3)
        checkers = simulation.monitor.checkers
        checkers[:] = [item for item in checkers if not isinstance(item, CatchUpChecker)]
        simulation.network.site_ports[0].uplink.set_rate(64 / UPLOAD_SECONDS)
        transfers, base_round = record_transfers(simulation), site[0].ledger.round
        for host in site:
            acknowledge_update(simulation, host)
        simulation.run_until(lambda: list_uploads(transfers, site), 60, "the start of the upload")
        yield simulation, site, base_round, transfers


def list_uploads(transfers, site):
    return [item for item in transfers if item.is_wan and item.source in site]


def pause_host(simulation, host, seconds):
    host.pause()
    simulation.run_for(seconds)
    host.resume()


@pytest.mark.parametrize("is_root", [True, False], ids=["root", "other peer"])
def test_site_returns_to_its_relay_after_a_pause(slow_upload, is_root):
    simulation, site, base_round, transfers = slow_upload
    root = list_uploads(transfers, site)[0].source
    simulation.run_for(20.0)

    pause_host(simulation, next(host for host in site if (host is root) == is_root), 8.0)

    wait_for_updates(simulation, base_round, 10 * UPLOAD_SECONDS, site)
    assert sum(item.size for item in list_uploads(transfers, site)) < 1.3


def test_confirmed_chunks_stay_on_a_shard_owner_that_was_excluded_for_one_round(slow_upload):
    simulation, site, base_round, transfers = slow_upload
    owner = list_uploads(transfers, site)[0].destination
    simulation.run_for(UPLOAD_SECONDS / 3)
    simulation.run_until(
        lambda: owner in simulation.find_hosts_with_role("hub"), 80, "its next turn as a hub"
    )

    pause_host(simulation, owner, 8.0)

    wait_for_updates(simulation, base_round, 10 * UPLOAD_SECONDS, site)
    assert sum(item.size for item in list_uploads(transfers, site)) < 1.1


def test_site_returns_to_a_stalled_relay_once_its_upload_advances(slow_upload, monkeypatch):
    """On a congested link, the root's handshakes with the hubs can outlast the timeout of a stall."""
    simulation, site, base_round, transfers = slow_upload
    root, push_chunks = list_uploads(transfers, site)[0].source, Transfers.push_chunks
    end_time = simulation.now + 50.0

    async def push_late(self, *arguments):
        if self._context.peer_id == root.id:
            await asyncio.sleep(end_time - simulation.now)
        await push_chunks(self, *arguments)

    async def restart_senders(peer):
        for task, _ in peer.components.relay._outputs[0].upload._senders.values():
            task.cancel()
        peer.components.relay._outputs[0].upload._senders.clear()

    monkeypatch.setattr(Transfers, "push_chunks", push_late)
    simulation.call_peer(root, restart_senders)
    other = next(host for host in site if host is not root)
    simulation.run_until(lambda: list_uploads(transfers, [other]), 50, "the bypass")

    wait_for_updates(simulation, base_round, 10 * UPLOAD_SECONDS, site)
    assert sum(item.size for item in list_uploads(transfers, site)) < 1.4
