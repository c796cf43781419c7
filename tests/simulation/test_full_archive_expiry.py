"""Changes while no disk has space for an update: none expires (promise P3), and a hand-over waits."""

from collections import Counter

import msgspec
import pytest

from hubfleet.archive import space as archive_space
from hubfleet.ledger.roster import Settings
from hubfleet.membership.member_drain import PrepareChange, Step
from tests.simulation import test_concurrent_removals
from tests.simulation.test_membership import commit_change, retire_hosts, run_fleet, submit_change
from tests.simulation.test_working_space import set_free_rounds


def create_settings(max_staleness):
    return Settings(round_period=0.0, collect_timeout=15.0, max_staleness=max_staleness)


def defer_updates_without_vector_space(simulation):
    update_ids = test_concurrent_removals.defer_updates(simulation)
    set_free_rounds(simulation.hosts, archive_space.VOTING_ROUND_COUNT)
    for host in simulation.hosts:
        host.set_space_limit(2**40)  # Only with a limit do the checkers count the disk as full.
        host.disk.get_free_bytes = lambda disk=host.disk: disk.free_bytes
    simulation.run_for(10.0)
    return update_ids


def assert_updates_commit(simulation, update_ids):
    for host in simulation.hosts:
        host.set_space_limit(None)
    test_concurrent_removals.assert_updates_commit(simulation, update_ids)


def defer_updates_to_the_end_of_the_window(simulation):
    """The fleet must have max_staleness 1."""
    update_ids = defer_updates_without_vector_space(simulation)
    commit_change(simulation, simulation.hosts[0], settings=simulation.settings)
    simulation.run_for(10.0)
    assert update_ids.isdisjoint(simulation.monitor.exactly_once.included_rounds)
    return update_ids


@pytest.mark.parametrize("max_staleness", [1, 2])
@pytest.mark.parametrize("kind", ["settings", "prune", "renewal"])
def test_deferred_updates_outlast_more_changes_than_max_staleness(kind, max_staleness):
    with run_fleet(2, 2, 1, settings=create_settings(max_staleness)) as simulation:
        hosts = simulation.hosts
        update_ids = defer_updates_without_vector_space(simulation)

        for via in hosts[:4]:
            simulation.run_for(10.0)
            fields = {
                "settings": {"settings": simulation.settings},
                "prune": {"pruned_round_count": via.ledger.round},
                "renewal": {"renewed": [via]},
            }
            commit_change(simulation, via, **fields[kind])

        assert update_ids.isdisjoint(simulation.monitor.exactly_once.included_rounds)
        assert_updates_commit(simulation, update_ids)


@pytest.mark.parametrize("delay", [60.0, 700.0])
def test_round_for_fenced_members_expires_no_update(delay):
    with run_fleet(2, 2, 1, settings=create_settings(1)) as simulation:
        update_ids = defer_updates_to_the_end_of_the_window(simulation)
        via, leaving = simulation.hosts[0], simulation.hosts[2]
        for host in (simulation.hosts[1], simulation.hosts[3]):
            host.wipe_disk()
            host.start()
        simulation.run_for(delay)

        request = submit_change(simulation, via, removed=[leaving])
        simulation.run_for(150.0)

        assert "--accept-round-loss" in str(request.error)  # The fences have ended, and the disks are full.
        assert_updates_commit(simulation, update_ids)
        commit_change(simulation, via, removed=[leaving])
        retire_hosts([leaving])


def test_round_that_opens_without_vector_space_expires_no_update():
    with run_fleet(2, 2, 1, settings=create_settings(1)) as simulation:
        update_ids, via = defer_updates_to_the_end_of_the_window(simulation), simulation.hosts[0]
        for host in simulation.hosts:
            host.peer.components.voter._is_disk_full = lambda: False  # As for surplus copies.

        simulation.run_for(150.0)

        assert update_ids.isdisjoint(simulation.monitor.exactly_once.included_rounds)
        commit_change(simulation, via, pruned_round_count=1)
        assert_updates_commit(simulation, update_ids)


def test_lower_max_staleness_expires_no_deferred_update():
    with run_fleet(2, 2, 1, settings=create_settings(1)) as simulation:
        update_ids, via = defer_updates_without_vector_space(simulation), simulation.hosts[0]
        for _ in range(3):
            commit_change(simulation, via, settings=simulation.settings)

        settings = msgspec.structs.replace(simulation.settings, max_staleness=0)
        commit_change(simulation, via, settings=settings)

        assert_updates_commit(simulation, update_ids)


def test_hand_over_without_space_for_its_copies_names_the_remedy():
    with run_fleet(3, 2) as simulation:
        update_ids, hosts = defer_updates_without_vector_space(simulation), list(simulation.hosts)

        request = submit_change(simulation, hosts[0], removed=hosts[3:])
        simulation.run_for(60.0)

        assert request.error is None
        assert "if the archive is full, free disk space for the copies" in request.waiting_for
        assert_updates_commit(simulation, update_ids)
        simulation.run_until(lambda: request.round, 120, "the removal")
        retire_hosts(hosts[3:])


def test_peer_whose_connections_reset_during_its_hand_over_does_not_count_as_absent(monkeypatch):
    with run_fleet(3, 2) as simulation:
        via, leaving = simulation.hosts[0], simulation.hosts[3:]
        history = via.peer.components.history
        call, reset_counts = history.call, Counter()

        async def reset_first_drains(peer_id, request, *arguments, **options):
            if (
                isinstance(request, PrepareChange)
                and request.step == Step.DRAIN
                and reset_counts[peer_id] < 3
            ):
                reset_counts[peer_id] += 1
                raise ConnectionError(f"the connection to peer {peer_id} closed")
            return await call(peer_id, request, *arguments, **options)

        monkeypatch.setattr(history, "call", reset_first_drains)

        commit_change(simulation, via, removed=leaving)

        assert reset_counts == {host.id: 3 for host in leaving}
        retire_hosts(leaving)
