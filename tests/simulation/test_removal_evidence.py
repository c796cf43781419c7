"""A removal relies only on current answers, and on no guess about the content of a disk that does not answer."""

import pytest

from hubfleet.archive import placement
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import store
from tests.simulation import test_removal_checks
from tests.simulation.test_absent_replicas import acknowledge_update
from tests.simulation.test_membership import commit_change, run_fleet, run_rounds, submit_change
from tests.simulation.test_removal_checks import get_refusal, run_idle_fleet


def isolate_hosts(simulation, hosts):
    return simulation.partition(hosts, [host for host in simulation.all_hosts if host not in hosts])


def cut_at_first_offer(simulation, via, hosts, is_delivered):
    """Isolate hosts when via first offers a change, which is after the drain. Return a list for the cut id."""
    cut_ids, changes = [], via.peer.changes
    call_coordinator = changes._call_coordinator

    async def call_after_cut(*arguments, is_probe):
        if not is_probe and not cut_ids:
            cut_ids.append(isolate_hosts(simulation, hosts))
            if not is_delivered:
                return False
        return await call_coordinator(*arguments, is_probe=is_probe)

    changes._call_coordinator = call_after_cut
    return cut_ids


def assert_rounds_are_kept(simulation, request):
    simulation.run_until(lambda: request.round or request.error, 120, "the outcome of the change")
    assert request.error is None
    counts = {number: len(simulation.list_round_replicas(number)) for number in range(1, request.round)}
    assert min(counts.values()) >= 3, counts


def test_rounds_that_commit_during_an_outage_of_the_removal_are_handed_over():
    with run_fleet(5, 3, settings=Settings(round_period=30.0, collect_timeout=15.0)) as simulation:
        leaving, staying = simulation.hosts[:5], simulation.hosts[5:]
        cut_ids = cut_at_first_offer(simulation, staying[0], staying, is_delivered=False)
        request = submit_change(simulation, staying[0], removed=leaving)
        simulation.run_until(lambda: cut_ids, 60, "the offer")
        simulation.wait_for_round(simulation.history.latest_round + 4)

        simulation.heal_partition(cut_ids[0])

        assert_rounds_are_kept(simulation, request)


@pytest.mark.parametrize("seed", [0, 1, 10, 11, 12])
def test_rounds_are_handed_over_again_if_their_new_replica_is_wiped_before_the_commit(seed):
    settings = Settings(round_period=20.0, collect_timeout=15.0)
    with run_fleet(6, 3, settings=settings, seed=seed) as simulation:
        run_rounds(simulation, 10)
        leaving, staying = simulation.hosts[:6], simulation.hosts[6:]
        cut_ids = cut_at_first_offer(simulation, leaving[0], leaving[:1], is_delivered=False)
        request = submit_change(simulation, leaving[0], removed=leaving)
        simulation.run_until(lambda: cut_ids, 60, "the offer")
        staying[0].wipe_disk()
        staying[0].start()
        simulation.run_until(lambda: staying[0].get_status().is_voter, 120, "the end of the fence")

        simulation.heal_partition(cut_ids[0])

        assert_rounds_are_kept(simulation, request)


def test_removal_through_a_box_that_misses_the_commit_reports_its_round():
    with run_idle_fleet(3, 3) as simulation:
        via = next(host for host in simulation.hosts if not host.get_status().roles)
        via.peer.components.context.may_adopt = lambda ledger: via.id in ledger.roster.by_id

        round_number = commit_change(simulation, via, removed=[via])

        assert round_number == simulation.hosts[0].ledger.changes[-1].round > via.ledger.round


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_running", [True, False])
def test_removal_commits_while_rounds_are_much_shorter_than_a_request_timeout(is_running, seed):
    with run_fleet(2, 2, 2, training_time=0.01, wan_latency=0.005, is_audited=False, seed=seed) as simulation:
        via, leaving = simulation.hosts[0], simulation.hosts[-1]
        if not is_running:
            leaving.lose_power()
            run_rounds(simulation, 10)

        commit_change(
            simulation, via, removed=[leaving], abandoned_update_owners=(leaving.id,) * (not is_running)
        )


def defer_update_on_pair(simulation):
    """Leave an acknowledged update only on the first two hosts, which are off afterwards."""
    pair = simulation.hosts[:2]
    cut_id = isolate_hosts(simulation, pair)
    update_id = acknowledge_update(simulation, pair[1])
    for host in pair:
        host.lose_power()
    simulation.heal_partition(cut_id)
    return *pair, update_id


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage", ["wipe_disk", "restore_unused_bundle", "flip_bit"])
def test_dead_box_is_not_removed_if_the_other_replica_has_lost_its_copy(damage, is_restarted):
    with run_idle_fleet(2, 3, 3) as simulation:
        damaged, dead, update_id = defer_update_on_pair(simulation)
        getattr(damaged, damage)(*[store.get_update_path(update_id)] * (damage == "flip_bit"))
        for _ in range(1 + is_restarted):
            damaged.kill()
            damaged.start()
            simulation.run_for(60.0)

        refusal = get_refusal(simulation, simulation.hosts[-1], removed=[dead])

        assert refusal.endswith("--accept-update-loss p1")


def test_dead_box_is_not_removed_after_the_removal_of_a_replica_that_had_lost_its_copy():
    with run_idle_fleet(2, 3, 3) as simulation:
        wiped, dead, _ = defer_update_on_pair(simulation)
        wiped.wipe_disk()
        wiped.start()
        simulation.run_for(60.0)
        commit_change(simulation, simulation.hosts[-1], removed=[wiped])

        assert get_refusal(simulation, simulation.hosts[-1], removed=[dead]).endswith("loss p1")


def test_update_of_a_removed_dead_box_is_on_two_staying_peers_if_its_replica_returns():
    with run_idle_fleet(2, 3, 3) as simulation:
        replica, dead, update_id = defer_update_on_pair(simulation)
        replica.start()
        simulation.run_until(lambda: replica.get_status().is_voter, 60, "the restart")

        commit_change(simulation, simulation.hosts[-1], removed=[dead], abandoned_update_owners=(dead.id,))
        simulation.run_for(2 * simulation.settings.failure_timeout)

        path = store.get_update_path(update_id)
        assert sum(path in host.synced_paths for host in simulation.hosts) >= 2


def test_dead_box_needs_the_option_also_after_a_whole_staleness_window():
    settings = Settings(round_period=30.0, collect_timeout=15.0, max_staleness=6)
    with run_fleet(3, 3, settings=settings) as simulation:
        via, wiped, dead = simulation.hosts[:3]
        wiped.wipe_disk()
        wiped.start()
        dead.kill()
        run_rounds(simulation, 2)
        assert "--accept-update-loss" in get_refusal(simulation, via, removed=[dead])
        run_rounds(simulation, settings.max_staleness + 1)
        wiped.kill()
        wiped.start()
        run_rounds(simulation, 1)

        assert get_refusal(simulation, via, removed=[dead]).endswith("--accept-update-loss p2")


def test_box_that_is_cut_off_after_its_answer_can_share_an_update_with_the_removed_one():
    with run_idle_fleet(2, 2, 3, 3) as simulation:
        (via,) = simulation.find_hosts_with_role("coordinator")
        first, second = pair = simulation.hosts[2:4] if via.id < 2 else simulation.hosts[:2]
        first.kill()
        cut_at_first_offer(simulation, via, pair, is_delivered=True)
        commit_change(simulation, via, removed=[first], abandoned_update_owners=(first.id,))
        first.start()
        simulation.run_for(30.0)
        acknowledge_update(simulation, second)

        assert get_refusal(simulation, via, removed=[second]).endswith(f"--accept-update-loss {second.name}")


def test_new_boxes_that_no_record_lists_are_not_removed_from_an_old_fleet():
    with run_fleet(3, 2, 0, spares=(2, 2), is_audited=False, training_time=0.1) as simulation:
        via = simulation.hosts[0]
        run_rounds(simulation, Settings().max_staleness)
        simulation.workload.is_submitting = False
        commit_change(simulation, via, added_count=2, settings=Settings(round_period=3600.0))
        pair = simulation.hosts[-2:]
        simulation.run_until(lambda: all(host.get_status().is_voter for host in pair), 60, "the new boxes")
        isolate_hosts(simulation, pair)
        acknowledge_update(simulation, pair[0])

        assert get_refusal(simulation, via, removed=pair).endswith("--accept-update-loss p5,p6")


def test_store_that_no_quorum_has_registered_takes_no_copy():
    """It may be that of a box which was drained and removed, and which a later removal does not count."""
    with run_idle_fleet(2, 3, 3) as simulation:
        wiped, owner = pair = simulation.hosts[:2]
        isolate_hosts(simulation, pair)
        wiped.wipe_disk()
        wiped.start()
        simulation.run_for(30.0)

        with pytest.raises(UnavailableError, match="no second peer"):
            acknowledge_update(simulation, owner)


def test_removal_finishes_if_a_replica_reaches_the_staying_peers_only_through_two_leaving_ones():
    with run_idle_fleet(2, 1, 3, 3) as simulation:
        replica, owner, bridge, *others = simulation.hosts
        simulation.partition([replica], [bridge, *others])
        simulation.partition([owner], others)
        simulation.run_for(30.0)
        acknowledge_update(simulation, owner)

        commit_change(simulation, others[0], removed=[owner, bridge])


def test_last_intact_copy_far_from_its_ring_entry_is_not_removed(monkeypatch):
    """A shorter reach at the removal stands in for a ring that has grown past MAX_CANDIDATE_COUNT peers."""

    def get_refusal_with_short_reach(*arguments, **fields):
        monkeypatch.setattr(placement, "MAX_CANDIDATE_COUNT", placement.ARCHIVE_COPY_COUNT)
        return get_refusal(*arguments, **fields)

    monkeypatch.setattr(test_removal_checks, "get_refusal", get_refusal_with_short_reach)
    test_removal_checks.test_stopped_substitute_with_the_last_intact_copy_is_not_removed()
