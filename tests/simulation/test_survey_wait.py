"""The surveys of `recover` and `start` wait for outbound-only sites, however long ago the quorum was lost."""

import asyncio

from hubfleet.recovery.scatter_gather import poll_members
from hubfleet.recovery.status import collect_recovery_status
from hubfleet.transport.black_holes import Probe
from tests.simulation.test_outbound_only_sites import list_site_hosts, run_fleet


def run_survey_across_reconnection(simulation, via, site_hosts, run_survey):
    """The link of site_hosts is down for long, and returns after the survey's first requests have failed."""
    cut_id = simulation.partition(site_hosts, simulation.list_other_hosts(site_hosts))
    simulation.run_for(120.0)

    async def request_survey(peer):
        asyncio.get_running_loop().call_later(12.0, simulation.heal_partition, cut_id)
        return await run_survey(peer)

    return simulation.call_peer(via, request_survey)


def test_recovery_long_after_the_loss_of_the_majority_keeps_a_site_that_reconnects():
    with run_fleet((1, 6), (2, 2)) as simulation:
        simulation.monitor.checkers.clear()
        lost = list_site_hosts(simulation, "s1")
        for host in lost:
            host.kill()

        status = run_survey_across_reconnection(
            simulation,
            simulation.hosts[0],
            list_site_hosts(simulation, "s3"),
            lambda peer: collect_recovery_status(peer.components, peer.genesis, None),
        )

        assert list(status.plan.survivors) == [host.id for host in simulation.list_other_hosts(lost)]


def test_survey_of_an_unfounded_fleet_finds_a_site_that_reconnects():
    with run_fleet((1, 6), (2, 2), is_started=False) as simulation:
        running = simulation.list_other_hosts(list_site_hosts(simulation, "s1"))
        for host in running:
            host.start()

        def poll_running(peer):
            messenger = peer.components.context.messenger
            peer_ids = [host.id for host in running[1:]]
            return poll_members(
                peer.components, peer_ids, lambda item: messenger.call(item, Probe(b""), bytes), 1
            )

        reports, _ = run_survey_across_reconnection(
            simulation, running[0], list_site_hosts(simulation, "s3"), poll_running
        )

        assert set(reports) == {host.id for host in running[1:]}
