"""An acknowledged update is included however late its box returns, and exactly once (promise P3)."""

import asyncio

import msgspec
import pytest

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.consensus.registry import Registry, get_incarnation_round
from hubfleet.consensus.voter import Voter
from hubfleet.coordinator.round import Round
from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.ledger.record import parse_update_key
from hubfleet.ledger.roster import Settings
from simulator import Host, store
from simulator.history import Submission
from tests.simulation.test_membership import commit_change, retire_hosts, run_fleet, run_rounds

SETTINGS = Settings(round_period=0.0, collect_timeout=6.0, max_staleness=2)


def submit_update(simulation, owner, base_round):
    """Submit an update of zeros beside those of the workload."""
    key = owner.name, base_round
    simulation.history.submissions.setdefault(key, [Submission(*key, 1, 0, 0.0, simulation.now)])
    vector = bytes(4 * simulation.config.coordinate_count)
    return simulation.call_peer(owner, lambda peer: peer.submit_update(base_round, 1, vector))


def get_state(simulation, update_id):
    return simulation.call_peer(simulation.hosts[-1], lambda peer: peer.get_update(update_id))


def wait_for_state(simulation, update_id, expected_state):
    for _ in range(5):
        if (view := get_state(simulation, update_id)).state != expected_state:
            run_rounds(simulation, 1)
    assert view.state == expected_state
    return view


def defer_update_on_pair(simulation):
    """Leave an acknowledged update of the first host only on it and the second host, which are off afterwards."""
    owner, replica = pair = simulation.hosts[:2]
    simulation.workload.submit_delays[owner] = 1e9
    run_rounds(simulation, 3)
    cut_id = simulation.partition(pair, simulation.list_other_hosts(pair))
    update_id = submit_update(simulation, owner, owner.ledger.round)
    for host in pair:
        host.lose_power()
    simulation.heal_partition(cut_id)
    return owner, replica, update_id


def count_included_updates(simulation, owner, first_round):
    views = [view for view in simulation.history.views.values() if view.round >= first_round]
    return sum(update.peer == owner.name for view in views for update in view.updates)


@pytest.mark.parametrize("returning_index", [0, 1], ids=["owner", "replica"])
@pytest.mark.parametrize("change", [None, "prune", "lower max_staleness"])
def test_update_is_included_when_one_copy_returns_far_below_the_window(change, returning_index):
    with run_fleet(2, 3, 2, settings=SETTINGS, training_time=0.5) as simulation:
        *pair, update_id = defer_update_on_pair(simulation)
        via = simulation.hosts[-1]
        run_rounds(simulation, 30)
        if change == "prune":
            commit_change(simulation, via, pruned_round_count=via.ledger.round)
        elif change:
            commit_change(simulation, via, settings=msgspec.structs.replace(SETTINGS, max_staleness=0))
        run_rounds(simulation, 5)
        assert get_state(simulation, update_id).state == "deferred"

        pair[returning_index].start()
        included_round = wait_for_state(simulation, update_id, "committed").round

        run_rounds(simulation, 30)
        pair[1 - returning_index].start()  # Its copy must not be included again.
        run_rounds(simulation, 5)
        assert get_state(simulation, update_id).round == included_round > 35
        assert not any(host.get_status().expired_update_count for host in pair)
        assert not any(host.disk.files.find_inode(store.get_update_path(update_id)) for host in pair)


def test_update_of_a_removed_owner_is_included_when_its_replica_returns():
    with run_fleet(2, 3, 2, settings=SETTINGS, training_time=0.5) as simulation:
        owner, replica, update_id = defer_update_on_pair(simulation)
        commit_change(simulation, simulation.hosts[-1], removed=[owner], abandoned_update_owners=(owner.id,))
        retire_hosts([owner])
        run_rounds(simulation, 30)

        replica.start()

        wait_for_state(simulation, update_id, "committed")


@pytest.mark.parametrize("stop", [None, Host.lose_power])
def test_owner_takes_no_sixteenth_update_after_a_pending_one(monkeypatch, stop):
    with run_fleet(2, 3, settings=SETTINGS, training_time=0.5, is_audited=False) as simulation:
        owner, add_batch = simulation.hosts[0], BatchAdmission.add
        simulation.workload.is_submitting = False
        run_rounds(simulation, 3)
        key = owner.id, owner.ledger.round
        monkeypatch.setattr(
            BatchAdmission,
            "add",
            lambda self, manifest: [] if key in manifest.keys else add_batch(self, manifest),
        )
        update_id = submit_update(simulation, owner, key[1])
        for _ in range(15):
            run_rounds(simulation, 1)
            submit_update(simulation, owner, owner.ledger.round)
        if stop:
            stop(owner)
            owner.start()

        for _ in range(30):
            run_rounds(simulation, 1)
            with pytest.raises(
                UnavailableError, match=f"base round {key[1]} is still deferred, and has 15 later"
            ):
                submit_update(simulation, owner, owner.ledger.round)
        assert submit_update(simulation, owner, key[1]) == update_id

        monkeypatch.undo()
        wait_for_state(simulation, update_id, "committed")
        run_rounds(simulation, 1)
        wait_for_state(simulation, submit_update(simulation, owner, owner.ledger.round), "committed")


@pytest.mark.parametrize(
    ("max_staleness", "later_count", "expected_message"),
    [(2, 0, "max_staleness allows"), (288, 16, "over 15 later updates"), (288, 15, None)],
)
def test_new_update_is_refused_below_the_window_or_after_sixteen_later_ones(
    max_staleness, later_count, expected_message
):
    settings = msgspec.structs.replace(SETTINGS, max_staleness=max_staleness)
    with run_fleet(2, 3, settings=settings, training_time=0.5) as simulation:
        owner = simulation.hosts[0]
        simulation.workload.is_submitting = False
        run_rounds(simulation, 3)
        base_round = owner.ledger.round
        run_rounds(simulation, 3)
        for _ in range(later_count):
            submit_update(simulation, owner, owner.ledger.round)
            run_rounds(simulation, 1)

        if expected_message:
            with pytest.raises(InvalidUpdateError, match=expected_message):
                submit_update(simulation, owner, base_round)
        else:
            wait_for_state(simulation, submit_update(simulation, owner, base_round), "committed")


@pytest.mark.parametrize("later_count", [15, 16])
def test_restarted_owner_counts_the_keys_of_its_deleted_update_files(monkeypatch, later_count):
    settings = msgspec.structs.replace(SETTINGS, max_staleness=288)
    with run_fleet(2, 3, settings=settings, training_time=0.5, is_audited=False) as simulation:
        owner, add_batch = simulation.hosts[0], BatchAdmission.add
        simulation.workload.is_submitting = False
        run_rounds(simulation, 3)
        base_round = owner.ledger.round
        monkeypatch.setattr(BatchAdmission, "add", lambda self, manifest: [])
        update_ids = []
        for count in (8, later_count - 8):
            for _ in range(count):
                run_rounds(simulation, 1)
                update_ids.append(submit_update(simulation, owner, owner.ledger.round))
            owner.lose_power()
            for update_id in update_ids[-count:]:
                owner.disk.files.remove(store.get_update_path(update_id))
            owner.start()
            simulation.run_until(
                lambda: owner.peer.components.catch_up.has_read_quorum, 300, "the quorum read"
            )

        if later_count == 16:
            with pytest.raises(InvalidUpdateError, match="over 15 later updates"):
                submit_update(simulation, owner, base_round)
        else:
            update_ids.append(submit_update(simulation, owner, base_round))

        monkeypatch.setattr(BatchAdmission, "add", add_batch)
        for update_id in update_ids:
            wait_for_state(simulation, update_id, "committed")


def replace_store(simulation, host, backup=None):
    host.restore_disk(backup) if backup else host.wipe_disk()
    host.start()
    simulation.run_until(lambda: host.peer.components.catch_up.has_read_quorum, 300, "the quorum read")


@pytest.mark.parametrize("is_restored", [False, True], ids=["wiped", "restored"])
def test_owner_takes_no_update_that_the_keys_of_its_earlier_stores_could_close(monkeypatch, is_restored):
    settings = msgspec.structs.replace(SETTINGS, max_staleness=288)
    with run_fleet(2, 3, settings=settings, training_time=0.5, is_audited=False) as simulation:
        owner, add_batch = simulation.hosts[0], BatchAdmission.add
        simulation.workload.is_submitting = False
        run_rounds(simulation, 3)
        base_round, backup = owner.ledger.round, owner.disk.files.copy_files() if is_restored else None
        monkeypatch.setattr(BatchAdmission, "add", lambda self, manifest: [])
        update_ids = []
        for _ in range(2):
            for _ in range(8):
                run_rounds(simulation, 1)
                update_ids.append(submit_update(simulation, owner, owner.ledger.round))
            replace_store(simulation, owner, backup)
        latest_round = owner.ledger.round
        run_rounds(simulation, 20)
        owner.lose_power()
        owner.start()
        run_rounds(simulation, 3)
        assert {get_state(simulation, update_id).state for update_id in update_ids} == {"deferred"}

        with pytest.raises(InvalidUpdateError, match="before its store was wiped or copied"):
            submit_update(simulation, owner, base_round)
        # The restart has not moved the limit: this base round is over 15 rounds old too.
        update_ids.append(submit_update(simulation, owner, latest_round + 1))
        update_ids.append(submit_update(simulation, owner, owner.ledger.round))

        monkeypatch.setattr(BatchAdmission, "add", add_batch)
        for update_id in update_ids:
            wait_for_state(simulation, update_id, "committed")


def test_owner_trains_on_if_a_recovery_has_abandoned_the_round_of_its_incarnation():
    with run_fleet(2, 3, settings=SETTINGS, training_time=0.5) as simulation:
        owner = simulation.hosts[0]
        simulation.workload.is_submitting = False
        run_rounds(simulation, 3)
        owner.lose_power()
        registry = Registry.from_incarnations({owner.id: 1000 << 32})  # As drawn in round 999.
        for host in simulation.hosts[1:]:
            state = host.peer.components.state
            state.registry = state.registry.merge(registry)
        replace_store(simulation, owner)
        run_rounds(simulation, 3)
        assert get_incarnation_round(owner.peer.components.state.incarnation) == 1000

        wait_for_state(simulation, submit_update(simulation, owner, owner.ledger.round), "committed")


def test_owner_takes_no_update_that_its_state_file_does_not_list(monkeypatch):
    with run_fleet(2, 3, settings=SETTINGS, training_time=0.5, is_audited=False) as simulation:
        owner = simulation.hosts[0]
        simulation.workload.submit_delays[owner] = 1e9
        monkeypatch.setattr(owner.peer.components.state, "_write", lambda: asyncio.sleep(1.0))
        simulation.run_for(1.0)
        stored_round = owner.peer.components.state.saved.snapshot.commit.to_commit().round
        simulation.run_until(lambda: owner.ledger.round == stored_round + 1, 600, "the next round")
        submit_update(simulation, owner, stored_round)

        with pytest.raises(UnavailableError, match=f"does not list base round {stored_round + 1} yet"):
            submit_update(simulation, owner, stored_round + 1)


def test_owner_with_a_slow_disk_waits_for_its_state_file():
    with run_fleet(2, 3, settings=SETTINGS, training_time=0.5, is_audited=False) as simulation:
        owner, state = simulation.hosts[0], simulation.hosts[0].peer.components.state
        simulation.workload.submit_delays[owner] = 1e9
        run_rounds(simulation, 3)
        owner.disk.min_latency = SETTINGS.request_timeout + 1
        base_round = owner.ledger.round - 1
        assert not state.has_saved_base_round(base_round)

        wait_for_state(simulation, submit_update(simulation, owner, base_round), "committed")


@pytest.mark.parametrize("damage", ["wipe_disk", "flip_bit"])
@pytest.mark.parametrize(("round_count", "expected_state"), [(21, "committed"), (35, "rejected")])
def test_owner_that_has_lost_its_copy_trains_on_while_the_replica_is_off(damage, round_count, expected_state):
    with run_fleet(2, 3, 2, settings=SETTINGS, training_time=0.5) as simulation:
        owner, replica, update_id = defer_update_on_pair(simulation)
        run_rounds(simulation, 3)
        getattr(owner, damage)(*[store.get_update_path(update_id)] * (damage == "flip_bit"))
        owner.start()
        first_round = simulation.history.latest_round + 1
        simulation.run_until(
            lambda: count_included_updates(simulation, owner, first_round) >= round_count,
            600,
            "the later updates",
        )

        replica.start()

        view = wait_for_state(simulation, update_id, expected_state)
        run_rounds(simulation, 2)
        assert view.reason == ("expired" if expected_state == "rejected" else None)
        assert replica.get_status().expired_update_count == (expected_state == "rejected")


def test_update_that_is_being_rejected_as_lost_is_not_acknowledged_again(monkeypatch):
    with run_fleet(2, 3, 2, settings=SETTINGS, training_time=0.5, is_audited=False) as simulation:
        owner, replica, update_id = defer_update_on_pair(simulation)
        base_round, reject_lost_updates = parse_update_key(update_id)[1], Round._reject_lost_updates
        rejections = []

        def record_rejections(self, members):
            rejections.extend(result := reject_lost_updates(self, members))
            return result

        async def delay_vote(self, heartbeat, proposal, vote=Voter._vote):
            """Otherwise the proposal can commit between two polls of run_until."""
            await asyncio.sleep(1.0 if proposal.body.rejections else 0.0)
            await vote(self, heartbeat, proposal)

        monkeypatch.setattr(Round, "_reject_lost_updates", record_rejections)
        monkeypatch.setattr(Voter, "_vote", delay_vote)
        replica.wipe_disk()
        owner.flip_bit(store.get_update_path(update_id))
        for host in owner, replica:
            host.start()
        simulation.workload.submit_delays[owner] = 0.0
        simulation.run_until(lambda: rejections, 2000, "the proposal of the rejection")
        assert owner.ledger.settled.is_open((owner.id, base_round))

        with pytest.raises(UnavailableError, match="cannot read its update"):
            submit_update(simulation, owner, base_round)

        assert wait_for_state(simulation, update_id, "rejected").reason == "lost"
        with pytest.raises(InvalidUpdateError, match="rejected as lost"):
            submit_update(simulation, owner, base_round)


def test_update_that_was_reported_as_lost_is_not_acknowledged_after_the_deletion_of_its_file(monkeypatch):
    settings = msgspec.structs.replace(SETTINGS, max_staleness=288)
    with run_fleet(2, 3, 2, settings=settings, training_time=0.5, is_audited=False) as simulation:
        owner, replica, update_id = defer_update_on_pair(simulation)
        base_round, reject_lost_updates = parse_update_key(update_id)[1], Round._reject_lost_updates
        path, rejections = store.get_update_path(update_id), []

        def delay_rejections(self, members):
            rejections.extend(reject_lost_updates(self, members))
            return []

        monkeypatch.setattr(Round, "_reject_lost_updates", delay_rejections)
        simulation.workload.is_submitting = False
        replica.wipe_disk()
        owner.flip_bit(path)
        for host in owner, replica:
            host.start()
        run_rounds(simulation, 3)
        for _ in range(20):
            if not rejections:
                submit_update(simulation, owner, owner.ledger.round)
                run_rounds(simulation, 3)
        assert rejections
        owner.lose_power()
        owner.disk.files.remove(path)
        owner.start()
        run_rounds(simulation, 2)
        assert owner.ledger.settled.is_open((owner.id, base_round))

        with pytest.raises(InvalidUpdateError, match="over 15 later updates"):
            submit_update(simulation, owner, base_round)


@pytest.mark.parametrize("max_staleness", [2, 288])
def test_wiped_owner_accepts_the_repeated_request_of_an_old_deferred_update(monkeypatch, max_staleness):
    settings = msgspec.structs.replace(SETTINGS, max_staleness=max_staleness)
    with run_fleet(2, 3, 2, settings=settings, training_time=0.5, is_audited=False) as simulation:
        monkeypatch.setattr(BatchAdmission, "add", lambda self, manifest: [])
        simulation.workload.is_submitting = False
        owner, replica, update_id = defer_update_on_pair(simulation)
        base_round = parse_update_key(update_id)[1]
        run_rounds(simulation, 20)
        replace_store(simulation, owner)
        replica.start()
        run_rounds(simulation, 2)
        assert get_state(simulation, update_id).state == "deferred"

        assert submit_update(simulation, owner, base_round) == update_id

        assert owner.disk.files.read_durable(store.get_update_path(update_id))
        monkeypatch.undo()
        wait_for_state(simulation, update_id, "committed")


def test_wiped_owner_takes_a_lost_update_again_after_more_than_fifteen_rounds():
    settings = msgspec.structs.replace(SETTINGS, max_staleness=288)
    with run_fleet(2, 3, 2, settings=settings, training_time=0.5, is_audited=False) as simulation:
        simulation.workload.is_submitting = False
        *pair, update_id = defer_update_on_pair(simulation)
        run_rounds(simulation, 20)
        for host in pair:
            replace_store(simulation, host)
        run_rounds(simulation, 2)
        assert get_state(simulation, update_id).is_lost

        assert submit_update(simulation, pair[0], parse_update_key(update_id)[1]) == update_id

        wait_for_state(simulation, update_id, "committed")


@pytest.mark.parametrize("max_staleness", [2, 288])
def test_wiped_owner_answers_an_old_update_once_it_is_settled_although_a_member_stays_off(
    monkeypatch, max_staleness
):
    settings = msgspec.structs.replace(SETTINGS, max_staleness=max_staleness)
    with run_fleet(2, 3, 2, settings=settings, training_time=0.5, is_audited=False) as simulation:
        monkeypatch.setattr(BatchAdmission, "add", lambda self, manifest: [])
        simulation.workload.is_submitting = False
        owner, _, update_id = defer_update_on_pair(simulation)
        base_round = parse_update_key(update_id)[1]
        run_rounds(simulation, 20)
        replace_store(simulation, owner)

        for _ in range(2):
            with pytest.raises(UnavailableError, match="retry when it is committed or rejected"):
                submit_update(simulation, owner, base_round)

        monkeypatch.undo()
        wait_for_state(simulation, update_id, "committed")
        assert submit_update(simulation, owner, base_round) == update_id


def test_restarted_owner_refuses_a_new_update_for_its_last_round_below_the_window_although_a_member_is_off():
    with run_fleet(2, 3, 2, settings=SETTINGS, training_time=0.5) as simulation:
        owner, other = simulation.hosts[0], simulation.hosts[2]
        simulation.workload.is_submitting = False
        run_rounds(simulation, 3)
        for host in owner, other:
            host.kill()
        run_rounds(simulation, 10)
        owner.start()
        simulation.wait_for_round(simulation.history.latest_round + 1, [owner])

        with pytest.raises(InvalidUpdateError, match="max_staleness allows"):
            submit_update(simulation, owner, max(owner.peer.components.state.own_base_rounds))
