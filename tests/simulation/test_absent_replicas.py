"""Two peers can acknowledge an update of which no other peer knows, and a removal must not lose it."""

from unittest import mock

import msgspec
import pytest

from hubfleet.errors import UnavailableError
from hubfleet.transport.admission import Denied
from simulator.deltas import create_background
from simulator.history import Submission
from tests.simulation.test_membership import commit_change, run_fleet, submit_change


def submit_update(simulation, host):
    vector = create_background(simulation.config).tobytes()
    return simulation.call_peer(host, lambda peer: peer.submit_update(host.ledger.round, 1, vector))


def acknowledge_update(simulation, owner):
    """Like submit_update, for an update that a round may include."""
    key = owner.name, owner.ledger.round
    simulation.history.submissions[key] = [Submission(*key, 1, 0, 0.0, simulation.now)]
    return submit_update(simulation, owner)


def test_removal_of_two_absent_peers_in_different_sites_is_refused():
    """The site mates of both answer, but they may have been down when the pair acknowledged an update."""
    with run_fleet(3, 3, 3) as simulation:
        pair, via = [simulation.hosts[0], simulation.hosts[3]], simulation.hosts[-1]
        simulation.partition(pair, simulation.list_other_hosts(pair))
        request = submit_change(simulation, via, removed=pair)
        simulation.run_until(lambda: request.round or request.error, 120, "the outcome of the change")
        assert "--accept-update-loss p0,p3" in str(request.error)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_drained_peer_is_no_second_replica_for_an_owner_that_the_drain_missed(is_restarted):
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        (owner, replica), others = simulation.hosts[:2], simulation.hosts[2:]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        owner.kill()
        submit_change(simulation, others[0], removed=[owner, replica], abandoned_update_owners=(owner.id,))
        simulation.run_until(lambda: replica.disk.files.find_inode("draining"), 60, "the drain")
        simulation.partition([owner, replica], others)
        if is_restarted:
            replica.kill()
        for host in (replica, owner):
            host.start()
        simulation.run_for(20)
        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)


@pytest.mark.parametrize("is_cut_off_later", [False, True])
def test_removed_peers_acknowledge_nothing_once_they_are_locked_out(is_cut_off_later):
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        pair, via = simulation.hosts[:2], simulation.hosts[-1]
        for host in pair:
            host.kill()
        commit_change(simulation, via, removed=pair, abandoned_update_owners=(0, 1))
        simulation.wait_for_round(simulation.history.latest_round + 2)
        for host in pair:
            host.start()
        simulation.run_until(lambda: pair[0].get_status().denial_reason, 60, "the denial")
        simulation.run_for(20)
        with pytest.raises(UnavailableError, match="locked out"):
            submit_update(simulation, pair[0])
        if is_cut_off_later:
            simulation.partition(pair, simulation.list_other_hosts(pair))
        for _ in range(300):
            simulation.run_for(0.25)
            assert is_cut_off_later or pair[0].get_status().denial_reason
            with pytest.raises(UnavailableError, match="locked out"):
                submit_update(simulation, pair[0])
        for host in pair:
            host.lose_power()
            host.start()
        simulation.run_for(20)
        with pytest.raises(UnavailableError, match="locked out"):
            submit_update(simulation, pair[0])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_locked_out_peer_acknowledges_no_retry(is_restarted):
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        owner, replica = pair = simulation.hosts[:2]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        for host in pair:
            host.kill()
        commit_change(simulation, simulation.hosts[-1], removed=pair, abandoned_update_owners=(0, 1))
        cut_id = simulation.partition(pair, simulation.list_other_hosts(pair))
        owner.start()
        simulation.run_for(20)
        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)
        simulation.heal_partition(cut_id)
        replica.start()
        simulation.run_until(lambda: all(host.get_status().denial_reason for host in pair), 90, "the denials")
        simulation.partition(pair, simulation.list_other_hosts(pair))
        simulation.run_for(70)
        if is_restarted:
            owner.kill()
            owner.start()
            simulation.run_for(20)

        with pytest.raises(UnavailableError, match="locked out"):
            submit_update(simulation, owner)


def test_request_that_waits_during_the_lock_out_is_not_acknowledged():
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        owner = simulation.hosts[0]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        components = owner.peer.components

        def deny_owner():
            if components.replicator.list_own():
                components.context.messenger.admission.on_denied(mock.Mock(peer_id=1), Denied("removed", 0))

        components.vector_store.changed.subscribe(deny_owner)

        with pytest.raises(UnavailableError, match="locked out"):
            submit_update(simulation, owner)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_roster_change_from_before_the_removal_does_not_end_the_lock_out(is_restarted):
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        (owner, replica), via = simulation.hosts[:2], simulation.hosts[-1]
        simulation.workload.is_submitting = False
        owner.kill()
        change_round = commit_change(simulation, via, pruned_round_count=1)
        simulation.wait_for_round(change_round + 1, [replica])
        replica.kill()
        commit_change(simulation, via, removed=[owner, replica], abandoned_update_owners=(0, 1))
        owner.start()
        simulation.run_until(lambda: owner.get_status().denial_reason, 60, "the denial")
        simulation.partition([owner, replica], simulation.list_other_hosts([owner, replica]))
        if is_restarted:
            simulation.run_for(1)
            owner.kill()
            owner.start()
        replica.start()
        simulation.run_for(90)
        assert owner.ledger.roster.version == 1

        with pytest.raises(UnavailableError, match="locked out"):
            submit_update(simulation, owner)


def test_isolated_pair_acknowledges_after_a_restart_during_a_lower_max_staleness():
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        owner, replica = pair = simulation.hosts[:2]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        settings = msgspec.structs.replace(simulation.settings, max_staleness=2)
        submit_change(simulation, simulation.hosts[-1], settings=settings)
        simulation.run_for(simulation.settings.heartbeat_interval / 4)
        owner.kill()
        simulation.run_until(lambda: replica.ledger.roster.version == 1, 120, "the change")
        simulation.partition(pair, simulation.list_other_hosts(pair))
        owner.start()
        simulation.run_for(60)

        assert submit_update(simulation, owner)


@pytest.mark.parametrize("marker", [b"", b"staying", b"settings:1"])
def test_earlier_roster_change_does_not_end_the_drain_of_a_marker(marker):
    """Release 0.3.0 wrote b"settings:1" before a lower max_staleness."""
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        owner, replica = pair = simulation.hosts[:2]
        simulation.workload.is_submitting = False
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        owner.kill()
        change_round = commit_change(simulation, simulation.hosts[-1], pruned_round_count=1)
        simulation.wait_for_round(change_round, [replica])
        simulation.partition(pair, simulation.list_other_hosts(pair))
        owner.disk.files.overwrite_file("draining", marker)
        owner.start()
        simulation.run_for(60)
        assert owner.ledger.roster.version == 1

        with pytest.raises(UnavailableError, match="acknowledges no new update"):
            submit_update(simulation, owner)


def test_newer_roster_does_not_end_the_lease_of_a_drain_marker():
    """The state file may lag the marker, whose removal can then still commit under that newer roster."""
    with run_fleet(2, 3, 3, is_audited=False) as simulation:
        owner, via = simulation.hosts[0], simulation.hosts[-1]
        simulation.workload.is_submitting = False
        owner.kill()
        commit_change(simulation, via, config={"": {"epochs": 2}})
        owner.disk.files.overwrite_file("draining", b"")
        owner.start()
        simulation.run_until(lambda: owner.get_status().state == "active", 60, "the catch-up")
        simulation.run_for(2.0)

        assert owner.ledger.roster.version == via.ledger.roster.version > 0
        with pytest.raises(UnavailableError, match="removing"):
            submit_update(simulation, owner)
        simulation.run_until(lambda: not owner.disk.files.find_inode("draining"), 300, "the end of the lease")
