"""A removal finds every copy that it may lose, and ends with a commit or a refusal. In virtual time."""

import errno
from contextlib import contextmanager

import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import operator, store
from simulator.history import Submission
from tests.simulation import test_membership
from tests.simulation.test_absent_replicas import submit_update
from tests.simulation.test_archive_repair import (
    REPAIR_SECONDS,
    corrupt_model,
    force_substitute_copy,
    has_intact_model,
    run_fleet,
)
from tests.simulation.test_failed_disks import fail_reads_and_writes, hang_disk
from tests.simulation.test_membership import commit_change, submit_change
from tests.simulation.test_update_durability import list_replicas


def get_refusal(simulation, via, **fields):
    request = submit_change(simulation, via, **fields)
    simulation.run_until(lambda: request.round or request.error, 120, "the outcome of the change")
    assert request.round is None
    return str(request.error)


def test_stopped_substitute_with_the_last_intact_copy_is_not_removed():
    with run_fleet(*[1] * 11) as simulation:
        replicas = force_substitute_copy(simulation)
        simulation.run_for(REPAIR_SECONDS)
        (substitute,) = set(simulation.list_round_replicas(1)) - set(replicas)
        substitute.kill()
        for host in replicas[:3]:
            host.start()
        simulation.wait_for_round(simulation.history.latest_round + 1, replicas)
        for host in replicas:
            corrupt_model(simulation, host, 1)

        refusal = get_refusal(simulation, replicas[0], removed=[substitute])
        assert refusal.endswith(f"--accept-round-loss 1 --accept-update-loss {substitute.name}")


@pytest.mark.parametrize("fault", ["EIO", "ENOMEM", "flipped bits", "no source"])
def test_drain_replaces_a_replica_that_cannot_make_an_intact_copy(fault):
    with run_fleet(*[1] * 9) as simulation:
        leaving, *staying = simulation.list_round_replicas(1)
        via = simulation.list_other_hosts([leaving, *staying])[0]
        for host in staying[:2]:
            if fault == "no source":
                corrupt_model(simulation, host, 1)
                host.peer.components.history.fetch_model = raise_unavailable
            else:
                host.corrupt_reads(getattr(errno, fault, None), ("archive/",))

        commit_change(simulation, via, removed=[leaving])

        healthy = simulation.list_other_hosts(staying[:2])
        assert sum(has_intact_model(simulation, host, 1) for host in healthy) >= 3


async def raise_unavailable(*arguments, **options):
    raise UnavailableError("no holder can be reached")


@pytest.mark.parametrize("is_prompt", [True, False])
def test_interrupted_drain_is_resumed_only_while_its_verifications_are_recent(is_prompt):
    with run_fleet(*[1] * 5, round_count=30) as simulation:
        via, *_, leaving = simulation.hosts
        roster = via.ledger.build_roster(simulation.operator.sign_change(via, removed=[leaving]))
        for host in simulation.hosts:
            host.set_extra_disk_latency(0.2)

        async def advance_to_count(peer, pending_count):
            """Return the pending_count of the first report."""
            drain = peer.components.archive.start_drain()
            first = report = await drain.advance(roster)
            while report.pending_count > pending_count:
                report = await drain.advance(roster)
            return first.pending_count

        simulation.call_peer(via, lambda peer: advance_to_count(peer, 10))
        simulation.run_for(5.0 if is_prompt else 120.0)

        first_count = simulation.call_peer(via, lambda peer: advance_to_count(peer, 0))
        assert first_count in (range(13) if is_prompt else range(20, 99))


@contextmanager
def run_idle_fleet(*site_sizes):
    """Yield a fleet whose trainers have stopped, and whose next round is an hour away."""
    with test_membership.run_fleet(*site_sizes, is_audited=False) as simulation:
        simulation.workload.is_submitting = False
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)
        commit_change(simulation, simulation.hosts[0], settings=Settings(round_period=3600.0))
        simulation.run_for(10.0)
        yield simulation


def test_pair_that_the_liveness_check_still_lists_is_not_removed_by_separate_commands():
    with run_idle_fleet(2, 3, 3) as simulation:
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        owner, replica = next(
            hosts for hosts in (simulation.hosts[:2], simulation.hosts[2:4]) if coordinator not in hosts
        )
        owner.kill()
        replica.kill()

        for host in (owner, replica):
            assert get_refusal(simulation, coordinator, removed=[host]).endswith(f"loss {host.name}")
            commit_change(simulation, coordinator, removed=[host], abandoned_update_owners=(host.id,))


def test_boxes_that_were_off_for_a_whole_staleness_window_are_still_named():
    settings = Settings(round_period=30.0, collect_timeout=15.0, max_staleness=4)
    with test_membership.run_fleet(*[1] * 7, settings=settings) as simulation:
        via, *dead = simulation.hosts[:4]
        for host in dead:
            host.kill()
        test_membership.run_rounds(simulation, 2 * settings.max_staleness)

        assert get_refusal(simulation, via, removed=dead[:2]).endswith("--accept-update-loss p1,p2")
        for host in dead[:2]:
            assert get_refusal(simulation, via, removed=dead[:2], abandoned_update_owners=(host.id,))
        commit_change(simulation, via, removed=dead[:2], abandoned_update_owners=(1, 2))
        test_membership.run_rounds(simulation, settings.max_staleness)
        assert get_refusal(simulation, via, removed=dead[2:]).endswith("--accept-update-loss p3")


def test_running_box_needs_no_option_beside_a_dead_one():
    with run_idle_fleet(3, 3, 3) as simulation:
        via, dead, running = simulation.hosts[:3]
        dead.kill()
        simulation.run_for(30.0)

        commit_change(simulation, via, removed=[running])
        assert get_refusal(simulation, via, removed=[dead]).endswith("--accept-update-loss p1")


def test_refusal_names_the_replicas_of_an_update_that_was_handed_over():
    with run_idle_fleet(3, 3, 3) as simulation:
        owner, *replicas, via = simulation.hosts[:4]
        commit_change(simulation, via, removed=[owner])
        for host in replicas:
            host.kill()

        assert get_refusal(simulation, via, removed=replicas).endswith("--accept-update-loss p1,p2")


def test_box_that_never_started_is_named_beside_a_dead_one():
    with test_membership.run_fleet(3, 3, spares=(0,), is_audited=False) as simulation:
        via, dead = simulation.hosts[:2]
        request = submit_change(simulation, via, added_count=1)
        simulation.run_until(lambda: request.round, 120, "the commit of the change")
        dead.kill()
        leaving = [dead, simulation.hosts[-1]]

        assert get_refusal(simulation, via, removed=leaving).endswith("--accept-update-loss p1,p6")
        commit_change(simulation, via, removed=leaving, abandoned_update_owners=(1, 6))


def test_drained_peer_is_no_second_replica_for_a_staying_owner():
    with run_idle_fleet(2, 3, 3) as simulation:
        (owner, replica), others = simulation.hosts[:2], simulation.hosts[2:]
        submit_change(simulation, others[0], removed=[replica])
        simulation.run_until(lambda: replica.disk.files.find_inode("draining"), 60, "the drain")
        simulation.partition([owner, replica], others)

        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)


@pytest.mark.parametrize("code", [errno.ENOMEM, errno.EIO], ids=errno.errorcode.get)
@pytest.mark.parametrize("unreadable_count", [1, 2])
def test_update_that_leaving_peers_cannot_read_is_copied_by_another_or_named(unreadable_count, code):
    with run_idle_fleet(2, 3, 3) as simulation:
        pair, via = simulation.hosts[:2], simulation.hosts[-1]
        cut_id = simulation.partition(pair, simulation.list_other_hosts(pair))
        key = pair[0].name, pair[0].ledger.round
        simulation.history.submissions[key] = [Submission(*key, 1, 0, 0.0, simulation.now)]
        update_id = submit_update(simulation, pair[0])
        for host in pair[:unreadable_count]:
            host.corrupt_reads(code, store.VECTOR_PREFIXES)
        simulation.heal_partition(cut_id)
        simulation.run_for(20.0)

        if unreadable_count == 1:
            commit_change(simulation, via, removed=pair)
            included_rounds = simulation.monitor.exactly_once.included_rounds
            simulation.run_until(lambda: update_id in included_rounds, 2 * 3600, "the update's inclusion")
        else:
            assert "cannot read the deferred updates of p0" in get_refusal(simulation, via, removed=pair)
            commit_change(simulation, via, removed=pair, abandoned_update_owners=(0,))


def test_change_is_refused_if_its_new_majority_needs_a_peer_that_verifies_no_model(monkeypatch):
    with test_membership.run_fleet(*[1] * 7, spares=(0, 0), is_audited=False) as simulation:
        hubs = simulation.find_hosts_with_role("hub")
        via, *_, faulty, first, second = [*hubs, *simulation.list_other_hosts(hubs)]
        faulty.corrupt_arithmetic("sha256")
        first.kill()
        second.kill()
        simulation.run_for(30.0)
        monkeypatch.setattr(
            operator, "CHANGE_TIMEOUT_SECONDS", 900.0
        )  # Two rounds wait for a staging timeout.

        request = submit_change(simulation, via, added_count=2)

        simulation.run_until(lambda: request.error, 900, "the refusal")
        assert "no majority of the new roster stored the model" in str(request.error)


def test_two_wiped_peers_do_not_acknowledge_with_each_other_alone():
    """They may have been drained for a removal that is about to commit."""
    with test_membership.run_fleet(2, 3, 3) as simulation:
        pair = simulation.hosts[:2]
        simulation.workload.is_submitting = False
        simulation.partition(pair, simulation.list_other_hosts(pair))
        for host in pair:
            host.wipe_disk()
            host.start()
        simulation.run_for(30.0)
        vector = bytes(4 * simulation.config.coordinate_count)

        with pytest.raises(UnavailableError, match="has not joined"):
            simulation.call_peer(pair[0], lambda peer: peer.submit_update(0, 1, vector))


def test_two_fenced_peers_that_have_joined_do_not_acknowledge_with_each_other_alone():
    with run_idle_fleet(2, 3, 3) as simulation:
        pair = simulation.hosts[:2]
        for host in pair:
            host.wipe_disk()
            host.start()
        simulation.run_until(
            lambda: all(host.peer.components.catch_up.has_joined for host in pair), 60, "the registration"
        )
        simulation.partition(pair, simulation.list_other_hosts(pair))
        assert all(host.get_status().fence_reason for host in pair)
        base_round, vector = pair[0].ledger.round, bytes(4 * simulation.config.coordinate_count)

        with pytest.raises(UnavailableError, match="no second peer"):
            simulation.call_peer(pair[0], lambda peer: peer.submit_update(base_round, 1, vector))


@pytest.mark.parametrize("fail_disk", [hang_disk, fail_reads_and_writes])
@pytest.mark.parametrize("has_updates", [True, False])
def test_box_with_a_failed_disk_needs_the_option_only_if_the_disk_hangs(fail_disk, has_updates):
    with test_membership.run_fleet(3, 3, 3) if has_updates else run_idle_fleet(3, 3, 3) as simulation:
        via, *_, failed = simulation.list_other_hosts(simulation.find_hosts_with_role("hub"))
        fail_disk(failed)

        if fail_disk is hang_disk:
            assert get_refusal(simulation, via, removed=[failed]).endswith(
                f"--accept-update-loss {failed.name}"
            )
        owners = (failed.id,) if fail_disk is hang_disk else ()
        commit_change(simulation, via, removed=[failed], abandoned_update_owners=owners)


def test_leaving_replica_copies_an_update_whose_owner_has_it_and_refuses_the_drain():
    def raise_timeout():
        raise TimeoutError("a write hangs, while reads succeed")

    with run_idle_fleet(2, 3, 3) as simulation:
        owner, pair, others = simulation.hosts[0], simulation.hosts[:2], simulation.hosts[2:]
        key = owner.name, owner.ledger.round
        simulation.history.submissions[key] = [Submission(*key, 1, 0, 0.0, simulation.now)]
        update_id = submit_update(simulation, owner)
        assert not list_replicas(others, update_id)
        owner.peer.components.vector_store.check_responsive = raise_timeout

        commit_change(simulation, others[0], removed=pair, abandoned_update_owners=(owner.id,))

        included_rounds = simulation.monitor.exactly_once.included_rounds
        assert update_id in included_rounds or len(list_replicas(others, update_id)) >= 2
