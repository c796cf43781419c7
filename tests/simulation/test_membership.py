"""Scripted roster changes. The checkers follow the roster, and finish() audits the whole history."""

import contextlib
import itertools
import re
from functools import partial
from itertools import pairwise

import msgspec
import pytest

from hubfleet.aggregation.site_tree import SiteTree
from hubfleet.aggregation.transfer import Offer
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.consensus.messages import Votes
from hubfleet.consensus.paxos import Vote
from hubfleet.context import PeerContext
from hubfleet.dissemination import ledger_transfer
from hubfleet.ledger.change import Change, SignedChange, count_valid_rounds
from hubfleet.ledger.record import Commit
from hubfleet.ledger.roster import Settings
from hubfleet.ledger.round_ranges import contains_round, parse_ranges
from hubfleet.membership.member_drain import PreparationState, PrepareChange, Step
from hubfleet.membership.pending_change import PendingRosterChange, ProposeChange
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import RefusedError
from simulator import FleetConfig, Host, Simulation, Site, Violation, create_sites, store
from tests.simulation.internals import record_frames

SETTINGS = Settings(round_period=0.0, collect_timeout=15.0)
PERIODIC = Settings(round_period=60.0, collect_timeout=15.0)
STAGING_SEEDS = range(4)


@contextlib.contextmanager
def run_fleet(*site_sizes, spares=(), settings=SETTINGS, is_audited=True, seed=0, **options):
    """Yield a fleet at round 2, and require afterwards that it heals and passes the audit."""
    config = FleetConfig(
        create_sites(*site_sizes),
        settings,
        irregular_update_probability=0.0,
        spare_site_indexes=spares,
        **options,
    )
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        yield simulation
        if is_audited:
            simulation.finish()


def submit_change(simulation, via, skips_drain=False, **fields):
    if skips_drain:
        fields["abandoned_update_owners"] = tuple(host.id for host in fields["removed"])
    return simulation.operator.submit(via, simulation.operator.sign_change(via, **fields), skips_drain)


def commit_change(simulation, via, **fields):
    """Return the round of the change. The added hosts start at the commit."""
    request = submit_change(simulation, via, **fields)
    simulation.run_until(lambda: request.round or request.error, 120, "the outcome of the change")
    assert request.error is None
    for host in simulation.hosts:
        if not hasattr(host, "peer"):
            host.start()
    return request.round


def run_rounds(simulation, round_count):
    hosts = [host for host in simulation.hosts if host.is_responsive]
    simulation.wait_for_round(simulation.history.latest_round + round_count, hosts)


def retire_hosts(hosts):
    for host in hosts:
        host.lose_power()
        host.is_retired = True


def test_changes_do_not_wait_for_the_round_period_and_do_not_shift_it():
    with run_fleet(3, 3, 0, spares=(2, 2), settings=PERIODIC) as simulation:
        via, start_time = simulation.hosts[0], simulation.now
        commit_change(simulation, via, added_count=2)
        simulation.wait_for_round(3, simulation.hosts)
        commit_change(simulation, via, removed=simulation.hosts[1:3])
        last_round = commit_change(simulation, via, settings=msgspec.structs.replace(PERIODIC, hub_count=3))
        assert last_round == 5 and simulation.now - start_time < 20
        run_rounds(simulation, 1)
        assert simulation.history.reports[6].time - simulation.history.reports[2].time == pytest.approx(
            60, abs=5
        )
        assert {update.peer for update in simulation.history.views[6].updates} == {
            host.name for host in simulation.hosts
        }


@pytest.mark.parametrize("role", ["coordinator", "hub"])
def test_removed_peer_is_locked_out_and_its_acknowledged_update_is_included(role):
    with run_fleet(4, 3, training_time=8.0) as simulation:
        target = simulation.find_hosts_with_role(role)[-1]
        via = simulation.list_other_hosts([target])[0]
        round_number = commit_change(simulation, via, removed=[target])
        run_rounds(simulation, 1)
        receivers = []
        simulation.network.taps.append(
            lambda source, destination, header, payload: receivers.append((destination, b"Denied" in header))
        )
        target.kill()
        target.start()
        run_rounds(simulation, 2)
        assert all(is_denial for destination, is_denial in receivers if destination == target.id)
        assert (target.get_status().round or 0) <= round_number
    checker = simulation.monitor.exactly_once
    assert checker.acknowledgements.keys() <= checker.included_rounds.keys()


def test_update_of_a_dead_peer_is_included_after_its_removal():
    with run_fleet(4, 3, training_time=8.0) as simulation:
        checker = simulation.monitor.exactly_once
        known_ids = set(checker.acknowledgements)
        simulation.run_until(lambda: checker.acknowledgements.keys() - known_ids, 60, "an acknowledgement")
        update_id = min(checker.acknowledgements.keys() - known_ids)
        replicas = checker.acknowledgements[update_id].list_surviving_replicas()
        owner = simulation.hosts_by_name[checker.acknowledgements[update_id].submission.peer]
        for host in replicas:
            host.kill()
        via = simulation.list_other_hosts(replicas)[0]
        round_number = commit_change(simulation, via, removed=[owner], abandoned_update_owners=(owner.id,))
        retire_hosts([owner])
    assert checker.included_rounds[update_id] > round_number


@pytest.mark.parametrize("stop", [Host.kill, Host.lose_power])
def test_box_that_has_just_died_is_replaced_without_waiting_for_it(stop):
    """record.live_peers lists it, so the drain request is forwarded, and the forwarding peer refuses it."""
    with run_fleet(4, 3, spares=(0,), settings=PERIODIC) as simulation:
        via, dead, *_ = simulation.list_other_hosts(simulation.find_hosts_with_role("hub"))
        stop(dead)
        start_time = simulation.now
        commit_change(simulation, via, removed=[dead], added_count=1, abandoned_update_owners=(dead.id,))
        assert simulation.now - start_time < 25


def test_drain_passes_over_replicas_that_have_just_stopped():
    with run_fleet(*[1] * 9, settings=PERIODIC) as simulation:
        simulation.run_for(10.0)
        leaving, *others = [host for host in simulation.hosts if store.list_archive_paths(host.disk.files)]
        path = store.list_archive_paths(leaving.disk.files)[0]
        stopped = [host for host in others if host.disk.files.find_inode(path)][:3]
        assert len(stopped) == 3
        for host in stopped:
            host.kill()
        start_time = simulation.now
        commit_change(simulation, simulation.list_other_hosts([leaving, *stopped])[0], removed=[leaving])
        assert simulation.now - start_time < 30


def test_whole_roster_turns_over_while_a_peer_is_off_and_a_bundle_is_unused(monkeypatch):
    """Neither knows a live member when it starts. The log reaches them in several pages."""
    monkeypatch.setattr(ledger_transfer, "MAX_PAGE_BYTES", 200)
    with run_fleet(3, 3, spares=(0, 1, 0, 1, 0, 1)) as simulation:
        sleeper, *founders = simulation.hosts
        sleeper.lose_power()
        request = submit_change(simulation, founders[0], added_count=1)
        simulation.run_until(lambda: request.round, 60, "the enrolment")
        late = simulation.hosts[-1]
        for founder in founders:
            via = next(host for host in reversed(simulation.hosts) if host.is_running and host is not founder)
            simulation.wait_for_round(simulation.history.latest_round, [via])
            request = submit_change(simulation, via, added_count=1, removed=[founder])
            simulation.run_until(lambda: request.round, 120, "the replacement")  # noqa: B023
            simulation.hosts[-1].start()
            run_rounds(simulation, 2)
            retire_hosts([founder])
        for host in (sleeper, late):
            host.start()
            assert simulation.wait_for_round(simulation.history.latest_round, [host]) < 60
            assert (host.get_status().roster_version, host.get_status().fence_reason) == (6, None)


def test_peer_with_a_new_address_keeps_contributing():
    with run_fleet(3, 2) as simulation:
        via, target = simulation.hosts[0], simulation.hosts[3]
        commit_change(
            simulation, via, updated=[msgspec.structs.replace(target.member, address="moved.invalid:1")]
        )
        for host in simulation.hosts:
            host.kill()
            host.start()
        run_rounds(simulation, 3)
        assert simulation.call_peer(
            via, lambda peer: peer.components.context.messenger.open_channel(target.id)
        )
        view = simulation.history.views[simulation.history.latest_round]
        assert target.name in {update.peer for update in view.updates}


def test_peer_that_knows_no_current_address_is_found_in_time():
    """It is alone in its site, and the fleet is large enough that no other peer needs a link to it."""
    with run_fleet(1, *[6] * 5, settings=PERIODIC, is_audited=False) as simulation:
        sleeper, *others = simulation.hosts
        sleeper.lose_power()
        for group in (others[:10], others[10:20], others[20:]):
            moved = [msgspec.structs.replace(host.member, address=f"{host}.invalid:1") for host in group]
            commit_change(simulation, others[0], updated=moved)
        simulation.run_for(30.0)
        sleeper.start()
        assert simulation.wait_for_round(simulation.history.latest_round, [sleeper]) < 20


@pytest.mark.parametrize(("first", "second"), [(1, 20), (20, 1)])
def test_change_of_max_staleness_keeps_the_state_of_an_update_right(first, second):
    """Both copies of the update are off for 5 rounds, and the setting returns to its first value at the end."""
    with run_fleet(
        4, 3, settings=msgspec.structs.replace(SETTINGS, max_staleness=first), training_time=8.0
    ) as simulation:
        checker = simulation.monitor.exactly_once
        known_ids = set(checker.acknowledgements)
        simulation.run_until(lambda: checker.acknowledgements.keys() - known_ids, 60, "an acknowledgement")
        update_id = min(checker.acknowledgements.keys() - known_ids)
        replicas = checker.acknowledgements[update_id].list_surviving_replicas()
        via = simulation.list_other_hosts(replicas)[0]
        for host in replicas:
            host.kill()
        commit_setting = partial(commit_change, simulation, via)
        commit_setting(settings=msgspec.structs.replace(SETTINGS, max_staleness=second))
        run_rounds(simulation, 4)
        simulation.heal_all()
        run_rounds(simulation, 3)
        commit_setting(settings=msgspec.structs.replace(SETTINGS, max_staleness=first))
        run_rounds(simulation, 1)
        assert simulation.call_peer(via, lambda peer: peer.get_update(update_id)).state == "committed"


def test_new_heartbeat_interval_reaches_every_timeout():
    with run_fleet(3, 3) as simulation:
        commit_change(
            simulation,
            simulation.hosts[0],
            settings=msgspec.structs.replace(SETTINGS, heartbeat_interval=0.5),
        )
        run_rounds(simulation, 2)
        assert {host.peer.components.context.messenger.request_timeout for host in simulation.hosts} == {1.25}
        (lost,) = simulation.find_hosts_with_role("coordinator")
        lost.lose_power()
        assert (
            simulation.run_until(lambda: simulation.find_hosts_with_role("coordinator"), 60, "a successor")
            < 3
        )


def test_vote_gossip_follows_a_new_heartbeat_interval():
    with run_fleet(3, 3) as simulation:
        survivor, *others = simulation.hosts
        commit_change(
            simulation, survivor, settings=msgspec.structs.replace(SETTINGS, heartbeat_interval=0.5)
        )
        run_rounds(simulation, 2)
        for host in others:
            host.lose_power()
        simulation.run_for(5)
        components = survivor.peer.components
        components.follower._votes.add(Vote((99, 0, 1, 0), bytes(16)), 1)
        broadcasts = []
        components.links.broadcast = lambda message, **_: broadcasts.append((get_time(), type(message)))
        simulation.run_for(10)
        times = [time for time, message_type in broadcasts if message_type is Votes]
        assert min(later - earlier for earlier, later in pairwise(times)) == pytest.approx(0.5, abs=0.05)


@pytest.mark.parametrize("skips_drain", [False, True])
def test_removing_all_replicas_of_a_round_loses_it_only_if_the_operator_accepts_that(skips_drain):
    with run_fleet(*[1] * 11, is_audited=not skips_drain) as simulation:
        run_rounds(simulation, 5)
        replicas = simulation.list_round_replicas(1)
        assert len(replicas) == 5
        via = simulation.list_other_hosts(replicas)[0]
        fields = {"removed": replicas, "skips_drain": skips_drain}
        if skips_drain:
            request = submit_change(simulation, via, **fields)
            simulation.run_until(lambda: request.error, 60, "the refusal")
            ranges = parse_ranges(re.search(r"--accept-round-loss (\S+)", str(request.error))[1])
            assert contains_round(ranges, 1)
            fields["abandoned_rounds"] = tuple(ranges)
        commit_change(simulation, via, **fields)
        assert (len(simulation.list_round_replicas(1)) >= 3) != skips_drain
        run_rounds(simulation, 1)
        retire_hosts(replicas)


def test_copies_of_a_refused_removal_are_deleted_once_its_change_has_expired():
    with run_fleet(*[1] * 13, settings=PERIODIC) as simulation:
        run_rounds(simulation, 8)
        replicas, rounds = simulation.list_round_replicas(1), range(1, 7)
        via = simulation.list_other_hosts(replicas)[0]
        for host in replicas:
            host.kill()
        request = submit_change(simulation, via, removed=replicas)
        simulation.run_until(lambda: request.error, 120, "the refusal")
        for host in replicas:
            host.start()
        assert max(len(simulation.list_round_replicas(number)) for number in rounds) > 5

        for _ in range(count_valid_rounds(PERIODIC) + 4):
            run_rounds(simulation, 1)

        assert {len(simulation.list_round_replicas(number)) for number in rounds} == {5}


def remove_old_majority(seed):
    """The five peers that leave are a quorum by themselves, and the four that stay have slow disks."""
    with run_fleet(5, 4, settings=PERIODIC, seed=seed) as simulation:
        leaving = simulation.find_hosts_with_role("hub")
        leaving += simulation.list_other_hosts(leaving)[: 5 - len(leaving)]
        staying = simulation.list_other_hosts(leaving)
        simulation.run_for(10.0)
        request = submit_change(simulation, staying[0], removed=leaving, skips_drain=True)
        simulation.run_for(1.5)
        for host in staying:
            host.set_extra_disk_latency(1.0)
        simulation.run_until(lambda: request.round, 120, "the commit")


@pytest.mark.parametrize("seed", STAGING_SEEDS)
def test_old_majority_waits_until_the_new_roster_has_the_model(seed):
    remove_old_majority(seed)


def test_removing_the_old_majority_without_staging_violates_rule_s1(monkeypatch):
    """Disk latencies are random, and in about one run of eight the slow peers store the model in time anyway."""
    monkeypatch.setattr(PendingRosterChange, "is_staged", lambda self, replicas, now: True)
    with pytest.raises(Violation, match="rule S1"):
        for seed in STAGING_SEEDS:
            remove_old_majority(seed)


def test_round_commits_without_the_change_if_the_new_roster_loses_its_majority():
    with run_fleet(4, 3, settings=PERIODIC) as simulation:
        hubs = simulation.find_hosts_with_role("hub")
        via, *others = [*hubs, *simulation.list_other_hosts(hubs)]
        simulation.run_for(10.0)
        request = submit_change(simulation, via, removed=others[1:3], skips_drain=True)
        simulation.run_for(1.0)
        for host in others[3:]:
            host.lose_power()
        simulation.run_until(lambda: request.error, 60, "the refusal")
        assert "no live majority" in str(request.error)
        assert (simulation.history.latest_round, via.get_status().roster_version) == (3, 0)


def fetch_ledger(channel, peer):
    return peer.components.records.transfer.fetch_ledger(channel)


def test_member_cannot_change_the_roster_without_the_admin_key():
    """It tries the coordinator, a proposal of its own, and a commit that it only claims."""
    with run_fleet(3, 2, settings=PERIODIC) as simulation:
        simulation.run_for(10.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        forger, victim, *_ = simulation.list_other_hosts([coordinator])
        context, ledger = forger.peer.components.context, forger.ledger
        data = msgspec.msgpack.encode(Change(0, ledger.roster.digest, 99, removed=(victim.id,)))
        forged = SignedChange(data, context.keyring.sign("roster-change", data).value)
        request = ProposeChange(ledger.round + 1, forged)
        with pytest.raises(RefusedError, match="not signed"):
            simulation.call_peer(forger, lambda _: context.messenger.call(coordinator.id, request, int))
        record = ledger.build_record(ledger.record.body.model, change=forged)
        with pytest.raises(ValueError, match="not signed"):
            victim.loop.call_now(lambda: victim.peer.components.records.add_candidate(record))

        for round_count in (1, 4):  # Neighbours are sent the next commit, and then a snapshot.
            forged_ledger = ledger.advance(Commit(record, ledger.roster.bitmap))
            while forged_ledger.round < ledger.round + round_count:
                next_record = forged_ledger.build_record(ledger.record.body.model)
                forged_ledger = forged_ledger.advance(Commit(next_record, ledger.roster.bitmap))
            context.ledger = forged_ledger
            forger.peer.components.store.remember_commit(forged_ledger.commit)
            channel = simulation.call_peer(
                coordinator, lambda peer: peer.components.context.messenger.open_channel(forger.id)
            )
            with pytest.raises(ValueError, match="not signed"):
                simulation.call_peer(coordinator, partial(fetch_ledger, channel))
            context.ledger = ledger
        forger.kill()
    assert {host.get_status().roster_version for host in simulation.hosts} == {0}


def test_wiped_peer_quorum_reads_again_when_it_learns_of_a_newer_roster():
    """A quorum of the first roster never adopts the change, and tells the wiped peer an H that is far too low."""
    with run_fleet(9, settings=PERIODIC) as simulation:
        simulation.run_for(10.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        wiped, *others = simulation.list_other_hosts([coordinator])
        staying, leaving = [coordinator, *others[:2]], others[2:]
        for host in leaving:
            host.peer.components.context.may_adopt = lambda ledger: ledger.roster.version == 0
        round_number = commit_change(simulation, coordinator, removed=leaving, settings=SETTINGS)
        run_rounds(simulation, 4)
        cut_id = simulation.partition([wiped, *leaving], staying)
        wiped.wipe_disk()
        wiped.start()
        state = wiped.peer.components.state
        simulation.run_until(
            lambda: state.fence and state.fence.highest_round, 60, "a quorum read of the first roster"
        )
        assert state.fence.highest_round == round_number
        simulation.heal_partition(cut_id)
        simulation.run_until(lambda: wiped.get_status().roster_version, 60, "the newer roster")
        simulation.run_until(
            lambda: state.fence is None or state.fence.roster_version, 60, "a second quorum read"
        )
        assert state.fence and state.fence.highest_round >= wiped.erased_round
        retire_hosts(leaving)


def test_checker_catches_a_change_that_the_operator_did_not_sign(monkeypatch):
    monkeypatch.setattr(PeerContext, "verify_change", lambda self, change: None)
    with pytest.raises(Violation, match="S1"), run_fleet(3, 2) as simulation:
        via = simulation.hosts[0]
        data = msgspec.msgpack.encode(Change(0, via.ledger.roster.digest, 99, removed=(4,)))
        simulation.operator.submit(via, SignedChange(data, b""))
        run_rounds(simulation, 3)


def test_damaged_log_of_changes_fences_the_peer():
    with run_fleet(3, 3) as simulation:
        via, target, *others = simulation.hosts
        commit_change(simulation, via, removed=others[:1])
        run_rounds(simulation, 1)
        target.flip_bit("changes")
        target.kill()
        target.start()
        simulation.run_until(lambda: target.get_status().fence_reason, 10, "the fence")


def test_roster_is_neither_saved_nor_sent_with_each_round():
    with run_fleet(8, 8, spares=(0,)) as simulation:
        via, paths, headers = simulation.hosts[0], [], []
        simulation.durable_callbacks.append(lambda host, path: paths.append(path) if host is via else None)
        simulation.network.taps.append(lambda source, destination, header, payload: headers.append(header))
        commit_change(simulation, via, added_count=1)
        run_rounds(simulation, 4)
        assert paths.count("changes") == 1 and paths.count(store.STATE_PATH) > 8
        address = via.member.address.encode()
        assert not any(
            address in data for data in itertools.chain(headers, via.disk.files.copy_files().values())
        )


def test_cut_off_peer_is_found_by_a_new_member_that_it_does_not_know():
    with run_fleet(*[4] * 10, spares=(0,)) as simulation:
        absent = simulation.hosts[20]
        simulation.partition([absent], simulation.list_other_hosts([absent]))
        simulation.wait_for_round(simulation.history.latest_round + 2)
        round_number = commit_change(simulation, simulation.hosts[0], added_count=1)
        simulation.run_until(lambda: absent.get_status().round >= round_number, 60, "the catch-up")


def test_change_that_lost_its_live_majority_is_refused_without_waiting_for_the_round_period():
    with run_fleet(*[1] * 5, spares=(0,) * 4, settings=Settings()) as simulation:
        simulation.run_for(10.0)
        coordinator = simulation.find_hosts_with_role("coordinator")[0]
        request = submit_change(simulation, simulation.list_other_hosts([coordinator])[0], added_count=4)
        simulation.run_for(0.5)
        coordinator.kill()
        simulation.run_until(lambda: request.error, 60, "the refusal")
        assert "no live majority" in str(request.error)


def test_drain_reaches_peers_that_returned_after_the_last_liveness_check():
    with run_fleet(*[1] * 7, settings=PERIODIC) as simulation:
        leaving, staying = simulation.hosts[:4], simulation.hosts[4:]
        for host in staying:
            host.kill()
        run_rounds(simulation, 1)
        for host in staying:
            host.start()
        run_rounds(simulation, 0)
        start_time = simulation.now
        commit_change(simulation, staying[0], removed=leaving)
        assert simulation.now - start_time < PERIODIC.round_period / 2


def test_peer_whose_own_removal_was_abandoned_accepts_the_drain_of_another():
    with run_fleet(*[1] * 4, settings=PERIODIC) as simulation:
        via, staying, leaving, _ = simulation.hosts
        signed = simulation.operator.sign_change(via, removed=[staying])
        roster, request = via.ledger.build_roster(signed), PrepareChange(signed, Step.DRAIN)
        simulation.call_peer(via, lambda peer: peer.components.archive.start_drain().advance(roster))
        simulation.call_peer(
            via, lambda peer: peer.components.context.messenger.call(staying.id, request, PreparationState)
        )
        run_rounds(simulation, 1)
        start_time = simulation.now
        commit_change(simulation, via, removed=[leaving])
        assert simulation.now - start_time < PERIODIC.round_period / 2


def test_batches_follow_the_new_site_tree_after_a_peer_changes_its_site():
    """Routes of the trees before and after the change can form a cycle, in which an update expires."""
    sites = Site(20, uplink_mbit=1.0), *create_sites(2, 2, 2, 2)  # The uplink keeps the batches pending.
    config = FleetConfig(sites, SETTINGS, irregular_update_probability=0.0, scaled_model_bytes=10e6)
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        root_id, *staying_ids = SiteTree(range(20), base_round=0, peer_id=0).order
        moved = msgspec.structs.replace(simulation.hosts[root_id].member, site=simulation.hosts[-1].site)
        round_number = commit_change(simulation, simulation.hosts[-1], updated=[moved])
        simulation.wait_for_round(round_number, simulation.hosts)
        frames = record_frames(simulation)
        simulation.run_for(20.0)

        order = SiteTree(sorted(staying_ids), base_round=0, peer_id=staying_ids[0]).order
        routes = {
            (frame.source.id, frame.destination.id)
            for frame in frames
            if isinstance(frame.request, Offer)
            and (frame.request.kind, frame.request.manifest.base_round) == (VectorKind.BATCH, 0)
            and frame.source.id in order[1:]
        }
        assert routes
        assert all(destination in order[: order.index(source)] for source, destination in routes)


def test_refusal_explains_members_that_answer_but_cannot_vote():
    with run_fleet(*[1] * 5, spares=(0,), settings=PERIODIC) as simulation:
        simulation.run_for(5.0)
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        for host in simulation.list_other_hosts([coordinator])[:2]:
            host.kill()
            host.wipe_disk()
            host.start()
        simulation.run_for(15.0)
        request = submit_change(simulation, coordinator, added_count=1)
        simulation.run_until(lambda: request.error, 20, "the refusal")
        assert "3 of its 6 members can vote" in str(request.error)
        assert "5 members answer" in str(request.error)


def partition_and_heal_within_round(simulation):
    """Return the coordinator and two hosts that have promised a higher ballot than the coordinator's."""
    simulation.run_for(10.0)
    (coordinator,) = simulation.find_hosts_with_role("coordinator")
    minority = simulation.list_other_hosts([coordinator])[:2]
    cut_id = simulation.partition(minority, simulation.list_other_hosts(minority))
    simulation.run_for(40.0)
    simulation.heal_partition(cut_id)
    simulation.run_for(30.0)
    ballot = coordinator.peer.components.follower.heartbeat.ballot
    assert all(host.peer.components.state.acceptor.promised > ballot for host in minority)
    return coordinator, minority


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("operation", ["add", "remove"])
def test_change_after_a_healed_partition_commits_in_the_open_round(operation, seed):
    with run_fleet(*[1] * 5, spares=(0,), settings=Settings(), seed=seed) as simulation:
        coordinator, minority = partition_and_heal_within_round(simulation)
        removed = simulation.list_other_hosts([coordinator, *minority])[:1]
        fields = {"added_count": 1} if operation == "add" else {"removed": removed}
        start_time = simulation.now
        assert commit_change(simulation, minority[0], **fields) == 3
        assert simulation.now - start_time < simulation.settings.failure_timeout
        assert len(simulation.history.views[3].updates) == 5


def test_refusal_after_a_healed_partition_counts_the_reconnected_members():
    with run_fleet(*[1] * 5, spares=(0,) * 5, settings=Settings()) as simulation:
        _, minority = partition_and_heal_within_round(simulation)
        request = submit_change(simulation, minority[0], added_count=5)
        simulation.run_until(lambda: request.error, 10, "the refusal")
        assert "5 of its 10 members can vote" in str(request.error)
        assert "add at most 4 at once" in str(request.error)


def test_peer_that_preempteds_every_ballot_costs_a_change_only_one_ballot(monkeypatch):
    """Rule S5: otherwise a flapping peer could restart the round for as long as the change is offered."""
    with run_fleet(*[1] * 5, spares=(0,) * 4, settings=Settings()) as simulation:
        coordinator, (preemptor, via) = partition_and_heal_within_round(simulation)
        ballot_number = coordinator.peer.components.follower.heartbeat.ballot[0]
        components, ballots = preemptor.peer.components, set()

        def preempt_heartbeat(heartbeat):
            if heartbeat.ballot[0] > ballot_number and heartbeat.ballot not in ballots:
                ballots.add(heartbeat.ballot)
                components.state.acceptor = components.state.acceptor.promise(
                    (heartbeat.ballot[0] + 1, 0, preemptor.id, 0)
                )
            return False

        with monkeypatch.context() as patch:
            patch.setattr(components.voter, "_may_accept", preempt_heartbeat)
            request = submit_change(simulation, via, added_count=4)
            simulation.run_until(lambda: request.error, 20, "the refusal")
        assert "4 of its 9 members can vote" in str(request.error)
        assert len(ballots) == 1
        removed = simulation.list_other_hosts([coordinator, preemptor, via])
        assert commit_change(simulation, via, removed=removed) == 3
