"""Of two concurrent removals one commits, also if each needs the other's leaving peers for its copies."""

import pytest

from hubfleet.archive import space as archive_space
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from tests.simulation.test_absent_replicas import submit_update
from tests.simulation.test_membership import commit_change, retire_hosts, run_fleet, submit_change
from tests.simulation.test_stale_confirmations import stop_updates
from tests.simulation.test_working_space import set_free_rounds


def defer_updates(simulation):
    """Fill the archive, so that no round opens, and return the id of one acknowledged update of each host."""
    set_free_rounds(simulation.hosts, archive_space.WORKING_ROUND_COUNT - 2)
    simulation.run_for(60.0)
    checker = simulation.monitor.exactly_once
    update_ids = checker.acknowledgements.keys() - checker.included_rounds.keys()
    assert len(update_ids) == len(simulation.hosts)
    return update_ids


def start_drain(simulation, hosts):
    leaving = frozenset(host.id for host in hosts)
    for host in hosts:
        simulation.call_peer(host, lambda peer: peer.components.drain.renew_lease("test", leaving))


def assert_updates_commit(simulation, update_ids):
    set_free_rounds(simulation.hosts, 10**6)
    included = simulation.monitor.exactly_once.included_rounds
    simulation.run_until(lambda: update_ids <= included.keys(), 120, "the deferred updates")


@pytest.mark.parametrize("via_indexes", [(4, 4), (2, 0)])
def test_one_of_two_site_removals_commits_on_a_full_archive(via_indexes):
    with run_fleet(2, 2, 1) as simulation:
        update_ids, hosts = defer_updates(simulation), list(simulation.hosts)
        sites = hosts[:2], hosts[2:4]
        requests = [
            submit_change(simulation, hosts[index], removed=site)
            for index, site in zip(via_indexes, sites, strict=True)
        ]

        simulation.run_until(lambda: any(item.round for item in requests), 120, "one removal")

        winner = 0 if requests[0].round else 1
        if hosts[via_indexes[1 - winner]] not in sites[winner]:
            simulation.run_until(lambda: requests[1 - winner].error, 60, "the refusal")
            assert "another change replaced" in str(requests[1 - winner].error)
        retire_hosts(sites[winner])
        assert_updates_commit(simulation, update_ids)


def test_drain_of_an_abandoned_removal_does_not_block_another_removal():
    with run_fleet(2, 2, 1) as simulation:
        update_ids, hosts = defer_updates(simulation), list(simulation.hosts)
        start_drain(simulation, hosts[2:4])

        commit_change(simulation, hosts[4], removed=hosts[:2])

        retire_hosts(hosts[:2])
        assert_updates_commit(simulation, update_ids)


def copy_unacknowledged_update_to_leaving_peer(simulation):
    """Return the owner and the replica."""
    stop_updates(simulation)
    owner, replica, other = simulation.hosts
    start_drain(simulation, [replica, other])
    with pytest.raises(UnavailableError, match="no second peer"):
        submit_update(simulation, owner)
    (entry,) = owner.peer.components.replicator.list_own()
    repair = owner.peer.components.drain._repair
    owner.peer.components.replicator._transfers.is_drained = lambda: True
    assert simulation.call_peer(owner, lambda _: repair.ensure_other_copy(entry, {other.id})) == replica.id
    return owner, replica


def test_owner_does_not_acknowledge_with_a_hand_over_copy_on_a_leaving_peer():
    with run_fleet(3, settings=Settings(), is_audited=False) as simulation:
        owner, _ = copy_unacknowledged_update_to_leaving_peer(simulation)

        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)


def test_owner_does_not_acknowledge_with_a_hand_over_copy_after_a_restart_of_its_replica():
    with run_fleet(3, settings=Settings(), is_audited=False) as simulation:
        owner, replica = copy_unacknowledged_update_to_leaving_peer(simulation)
        replica.kill()
        replica.start()
        simulation.run_for(10.0)
        assert replica.peer.components.drain.is_leaving

        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)

        assert replica.peer.components.vector_store.count_held_updates() == 1
