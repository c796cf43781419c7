"""The steps from the announcement of a delta to its commit wait for no handshake and for no record."""

import asyncio
import random
from unittest import mock

from hubfleet.dissemination.download import Download
from hubfleet.dissemination.records import RecordExchange
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site, connection
from tests.simulation.fleets import create_config
from tests.simulation.test_membership import submit_change
from tests.simulation.test_round_delays import run_fleet, wait_for_heartbeat


def test_peers_build_the_proposal_from_its_template():
    with run_fleet() as (simulation, _):
        simulation.wait_for_round(2, simulation.hosts)
        with mock.patch.object(
            RecordExchange, "add_candidate", autospec=True, side_effect=RecordExchange.add_candidate
        ) as add_candidate:
            heartbeat = wait_for_heartbeat(simulation, lambda item: item.proposal)
            simulation.wait_for_round(3, simulation.hosts)
        patched_count = sum(call.kwargs.get("is_patched", False) for call in add_candidate.call_args_list)
        assert patched_count >= simulation.roster.quorum_size
        assert len(heartbeat.patch) < len(simulation.hosts[0].ledger.record.data) / 2


def test_round_commits_although_its_patch_is_corrupt():
    with (
        run_fleet() as (simulation, _),
        mock.patch("hubfleet.coordinator.coordinator.encode_patch", return_value=b"corrupt"),
    ):
        assert simulation.wait_for_round(3) < 3.0


def test_large_change_commits_on_slow_links(monkeypatch):
    """No template has the change, so a patch would repeat it in every heartbeat and on every link."""
    monkeypatch.setattr(connection, "UNSHAPED_FRAME_BYTES", 0)
    settings, rng = Settings(round_period=0.0, collect_timeout=30.0), random.Random(0)
    with Simulation(create_config((Site(3, 0.256, 0.256),) * 6, settings=settings), 0) as simulation:
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 3.0)
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        config = {host.name: {"key": rng.randbytes(2000).hex()} for host in simulation.hosts}

        request = submit_change(simulation, simulation.hosts[0], config=config)

        simulation.run_until(lambda: request.round, 40, "the commit of the change")


def test_peer_that_loses_its_parent_link_gets_the_next_heartbeat_at_once():
    with run_fleet() as (simulation, _):
        heartbeat = wait_for_heartbeat(simulation, lambda item: item.plan_id)
        simulation.run_for(0.7)
        host = next(item for item in simulation.hosts if item.id not in heartbeat.hubs)
        follower = host.peer.components.follower

        async def retire_parent_link(peer):
            peer.components.links.retire(follower.parent)

        simulation.call_peer(host, retire_parent_link)
        coordinator = simulation.hosts[heartbeat.coordinator].peer.components.follower
        while not coordinator.heartbeat.candidate:
            simulation.run_for(0.002)
        simulation.run_for(0.1)
        assert follower.heartbeat.is_closed


def test_redraws_keep_the_link_to_a_source_until_the_commit():
    with run_fleet() as (simulation, _):
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 20.0)
        simulation.wait_for_round(3, simulation.hosts)
        simulation.run_for(2.0)
        host = simulation.hosts[0]
        links = host.peer.components.links
        source, *others = [item.id for item in simulation.hosts[3:] if item.id not in links.get_peer_ids()]

        async def dial_peers(peer):
            links.add_link(source)
            await asyncio.sleep(1.0)
            links._dial_in_turn(others, 5)
            await asyncio.sleep(3.0)

        simulation.call_peer(host, dial_peers)
        assert source in links.get_peer_ids()


def test_request_that_hangs_in_the_site_delays_a_download_by_a_second(monkeypatch):
    with run_fleet(site_count=3, site_size=8, hub_count=2) as (simulation, _):
        simulation.wait_for_round(2, simulation.hosts)
        fetch, hosts = Download._fetch, []

        async def hang_once(download, source, request):
            context = download._context
            if not hosts and context.is_in_site(source) and context.peer_id not in download.target.hubs:
                hosts.append(simulation.hosts[context.peer_id])
                await asyncio.sleep(60.0)
            return await fetch(download, source, request)

        monkeypatch.setattr(Download, "_fetch", hang_once)
        simulation.run_until(lambda: hosts, 10, "a request in the site")
        assert simulation.wait_for_round(3, hosts) < 2.0
