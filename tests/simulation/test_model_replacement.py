"""`hubfleet model set` in a simulated fleet. Simulation.finish checks every model and the state of every update."""

import asyncio
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from unittest import mock

import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from hubfleet.ledger.settled import SettledKeys
from hubfleet.model.header import extract_header
from simulator import FleetConfig, Simulation, store
from simulator.config import Site, create_sites
from simulator.faults.replacements import create_model
from simulator.recovery import RecoveryOperator
from simulator.runner import run_seed
from simulator.violation import Violation
from tests.simulation import test_recovery, test_symbols
from tests.simulation.fleets import STALLABLE_OPTIONS, run_to_round, stall_downloads
from tests.simulation.test_recovery_survivors import list_model_paths, restart_survivors

FAULT_NAMES = ("roll_back_model", "set_model_file")
FAST_CONFIG = FleetConfig(create_sites(3, 3, 2), irregular_update_probability=0.0)
YARD_CONFIG = FleetConfig(
    (Site(2, 500.0, 500.0), *[Site(1, 100.0, 100.0)] * 3, *[Site(2, 10.0, 50.0)] * 6),
    Settings(),
    training_time=30.0,
    irregular_update_probability=0.0,
    coordinates_per_peer=256,
    chunk_count=32,
    scaled_model_bytes=80e6,
    lan_mbit=1000.0,
)
SLOW_SOURCE_CONFIG = replace(
    YARD_CONFIG,
    sites=(Site(2, 500.0, 500.0), Site(2, 500.0, 500.0), Site(1, 0.4, 50.0)),
    settings=Settings(round_period=120.0, collect_timeout=30.0),
    training_time=5.0,
    chunk_count=64,
    coordinates_per_peer=800_000,  # 16 MB.
    scaled_model_bytes=None,
)


@contextmanager
def run_fleet(config=FAST_CONFIG, seed=0, round_count=3):
    with Simulation(config, seed) as simulation:
        run_to_round(simulation, round_count)
        yield simulation
        simulation.finish()


def choose_model(simulation, kind):
    """Return the model and the source round."""
    if kind == "rollback":
        return simulation.history.models[1], 1
    return create_model(simulation, 0.5, simulation.config.coordinate_count // 3), None


def set_model(simulation, via, model, source_round=None):
    simulation.operator.set_model(via, model, source_round)
    count = len(simulation.history.replacements)
    simulation.run_until(lambda: len(simulation.history.replacements) > count, 300.0, "the replacement")
    return max(simulation.history.replacements)


def list_staging_hosts(simulation):
    return [host for host in simulation.hosts if host.peer.components.disseminator.server.staged]


def has_published(host, model):
    return host.disk.files.get_file(store.STABLE_PATH).data == model


@pytest.mark.parametrize("kind", ["rollback", "file"])
@pytest.mark.parametrize("is_pruned", [False, True], ids=["kept", "pruned"])
def test_updates_of_a_site_that_returns_much_later_are_rejected(kind, is_pruned):
    config = replace(FAST_CONFIG, settings=Settings(round_period=0.0, collect_timeout=15.0, max_staleness=2))
    with run_fleet(config) as simulation:
        site, others = simulation.hosts[6:], simulation.hosts[:6]
        cut_id = simulation.partition(site, others)
        simulation.run_for(20.0)
        update_ids = simulation.call_peer(site[0], lambda peer: peer.list_held_updates())
        assert update_ids
        for host in site:
            host.lose_power()
        simulation.heal_partition(cut_id)
        round_number = set_model(simulation, others[0], *choose_model(simulation, kind))
        simulation.wait_for_round(round_number + 30, others)
        if is_pruned:
            signed = simulation.operator.sign_change(others[0], pruned_round_count=round_number + 20)
            request = simulation.operator.submit(others[0], signed)
            simulation.run_until(lambda: request.round, 60.0, "the prune")
        simulation.start_all()
        simulation.wait_for_round(simulation.history.latest_round + 3, simulation.hosts)

        for host in (site[0], others[0]):
            for update_id in update_ids:
                view = simulation.call_peer(host, lambda peer, item=update_id: peer.get_update(item))
                assert (view.state, view.reason) == ("rejected", "model_replaced")
        assert not any(site[0].disk.files.find_inode(store.get_update_path(item)) for item in update_ids)
        assert not site[0].get_status().expired_update_count
        listed_ids, absent = simulation.call_peer(
            others[0], lambda peer: peer.components.expiry_log.fetch_replaced_updates(round_number)
        )
        assert (set(update_ids) - set(listed_ids), absent) == (set(), [])
        run_to_round(simulation, last_round := simulation.history.latest_round + 1)
        assert len(simulation.history.views[last_round].updates) == len(simulation.hosts)


@pytest.mark.parametrize(("via_index", "seed"), [(0, 0), (-1, 1)], ids=["fast site", "slow site"])
def test_rollback_of_80_mb_reaches_every_box_within_60_s_at_the_default_period(via_index, seed):
    with Simulation(YARD_CONFIG, seed) as simulation:
        run_to_round(simulation, 5)
        simulation.run_for(45.0 + 100 * seed)
        model = simulation.history.models[1]
        simulation.operator.set_model(simulation.hosts[via_index], model, 1)
        seconds = simulation.run_until(
            lambda: all(has_published(host, model) for host in simulation.hosts), 600.0, "the rollback"
        )
        assert seconds < 60


@pytest.mark.parametrize("stop", ["kill", "lose_power", "pause"])
@pytest.mark.parametrize("role", ["coordinator", "other"])
def test_rounds_go_on_after_the_loss_of_the_only_copy(role, stop):
    config = replace(
        FAST_CONFIG, lan_mbit=100.0, scaled_model_bytes=20e6, chunk_count=16, coordinates_per_peer=2048
    )
    with run_fleet(config) as simulation:
        simulation.run_until(lambda: simulation.find_hosts_with_role("coordinator"), 10.0, "a coordinator")
        coordinator = simulation.find_hosts_with_role("coordinator")[0]
        via = coordinator if role == "coordinator" else simulation.list_other_hosts([coordinator])[0]
        simulation.operator.set_model(via, choose_model(simulation, "file")[0])
        simulation.run_until(lambda: len(list_staging_hosts(simulation)) > 1, 30.0, "the model to spread")
        getattr(via, stop)()
        round_number = simulation.history.latest_round + 1

        assert simulation.wait_for_round(round_number + 1) < 60
        assert not simulation.history.replacements
        assert simulation.history.views[round_number].updates
        stop = "resume"  # A paused process may spread the model again in the healed phase.


def test_no_round_waits_for_several_models_that_do_not_spread():
    """A source does not spread its model while, for example, a failed disk holds it at an old download."""
    with run_fleet() as simulation, ExitStack() as stack:
        simulation.run_until(lambda: simulation.find_hosts_with_role("coordinator"), 10.0, "a coordinator")
        round_number = simulation.history.latest_round + 1
        sources = simulation.list_other_hosts(simulation.find_hosts_with_role("coordinator"))[:3]
        for index, via in enumerate(sources):
            server = via.peer.components.disseminator.server
            stack.enter_context(mock.patch.object(server.adverts, "publish"))
            simulation.operator.set_model(via, create_model(simulation, (1 + index) / 8, 0))

        for index in range(8):
            assert simulation.wait_for_round(round_number + index) < 20
        assert not simulation.history.replacements


@pytest.mark.parametrize(
    ("site_size", "is_outbound_only", "max_seconds"), [(1, False, 900), (3, False, 900), (4, True, 1200)]
)
def test_rounds_keep_their_period_while_a_file_spreads_from_a_slow_box(
    site_size, is_outbound_only, max_seconds
):
    """The operator's checker also requires that the command sees the progress of the transfer."""
    *fast_sites, slow_site = SLOW_SOURCE_CONFIG.sites
    config = replace(
        SLOW_SOURCE_CONFIG,
        sites=(*fast_sites, replace(slow_site, peer_count=site_size, is_outbound_only=is_outbound_only)),
        coordinates_per_peer=4_000_000 // (4 + site_size),
    )
    with Simulation(config) as simulation:
        run_to_round(simulation, 2)
        request = simulation.operator.set_model(simulation.hosts[-1], create_model(simulation, 0.5, 0))
        start_time, history = simulation.now, simulation.history
        while not history.replacements:
            assert request.error is None
            assert (
                simulation.wait_for_round(history.latest_round + 1) < 1.5 * simulation.settings.round_period
            )
        assert 320 < simulation.now - start_time < max_seconds  # The uplink needs 320 s for one copy.
        assert all(history.views[number].updates for number in range(3, history.latest_round - 1))
        simulation.run_until(lambda: not list_staging_hosts(simulation), 60.0, "the release of the model")


@pytest.mark.parametrize("end", ["interrupt", "power loss"])
def test_abandoned_staging_releases_its_memory_and_admits_another_model(end):
    with Simulation(SLOW_SOURCE_CONFIG) as simulation:
        run_to_round(simulation, 2)
        simulation.operator.set_model(via := simulation.hosts[-1], create_model(simulation, 0.5, 0))
        simulation.run_until(lambda: list_staging_hosts(simulation) == simulation.hosts, 60.0, "the staging")
        if end == "interrupt":
            simulation.operator.is_waiting = False
        else:
            via.lose_power()
        timeout = 30.0 if end == "interrupt" else 80.0
        simulation.run_until(
            lambda: not any(host.is_running for host in list_staging_hosts(simulation)), timeout, "its end"
        )
        simulation.operator.is_waiting = True
        via.start()
        set_model(simulation, simulation.hosts[0], model := create_model(simulation, 0.25, 0))
        assert list(simulation.history.replacements.values()) == [model]


def test_staged_model_commits_after_the_loss_of_its_source():
    with run_fleet() as simulation:
        simulation.run_until(lambda: simulation.find_hosts_with_role("coordinator"), 10.0, "a coordinator")
        via = simulation.list_other_hosts(simulation.find_hosts_with_role("coordinator"))[0]
        simulation.operator.set_model(via, choose_model(simulation, "file")[0])
        follower = via.peer.components.follower

        def stop_once_a_round_has_the_change():
            if follower.heartbeat and follower.heartbeat.candidate and follower.heartbeat.candidate.model:
                simulation.scheduler.call_later(0.0, via.lose_power)

        follower.heartbeat_received.subscribe(stop_once_a_round_has_the_change)
        simulation.run_until(lambda: simulation.history.replacements, 60.0, "the replacement")
        assert not via.is_running


def test_model_that_no_quorum_can_store_is_refused_and_rounds_go_on():
    with run_fleet() as simulation:
        for host in simulation.hosts:
            host.set_space_limit(host.disk.files.count_used_bytes() + 2 * 10**6)
        simulation.run_for(10.0)
        request = simulation.operator.set_model(simulation.hosts[0], create_model(simulation, 0.5, 10**6))
        simulation.run_until(lambda: request.error, 10.0, "the refusal")
        assert "needs 64 MB of free disk space on 5 members" in str(request.error)
        simulation.wait_for_round(simulation.history.latest_round + 2)
        assert not simulation.history.replacements


def test_wiped_restarted_and_new_boxes_follow_two_changes_of_the_format():
    with run_fleet(replace(FAST_CONFIG, spare_site_indexes=(2,))) as simulation:
        hosts = simulation.hosts
        round_number = set_model(simulation, hosts[0], *choose_model(simulation, "file"))
        simulation.wait_for_round(round_number + 2, hosts)
        request = simulation.operator.submit(
            hosts[0], simulation.operator.sign_change(hosts[0], added_count=1)
        )
        simulation.run_until(lambda: request.round, 60.0, "the enrolment")
        hosts[1].wipe_disk()
        hosts[2].kill()
        run_to_round(simulation, request.round + 3)
        assert len({host.peer.layout.header for host in simulation.hosts}) == 1
        round_number = set_model(simulation, hosts[3], *choose_model(simulation, "rollback"))

        assert len(run_to_round(simulation, round_number + 3).updates) == len(simulation.hosts) == 9
        assert {host.peer.layout.header for host in simulation.hosts} == {simulation.genesis.model_header}


@pytest.mark.parametrize("seed", range(6))
def test_random_replacements_under_other_faults(seed):
    names = (*FAULT_NAMES, "stop_targets", "isolate_targets", "wipe_disks", "prune_rounds")
    result = run_seed(seed, (5, 9), change_probability=1.0, maintenance_probability=1.0, fault_names=names)
    assert result.violation is None
    assert not set(FAULT_NAMES).isdisjoint(result.faults)


def test_checker_finds_an_included_update_of_the_replaced_model(monkeypatch):
    monkeypatch.setattr(SettledKeys, "is_open", SettledKeys.is_unsettled)
    with pytest.raises(Violation, match=r"includes .* with staleness"), run_fleet() as simulation:
        simulation.run_for(2.0)
        set_model(simulation, simulation.hosts[0], *choose_model(simulation, "rollback"))


@pytest.mark.parametrize("is_new", [False, True], ids=["old size", "new size"])
def test_symbols_restore_the_rounds_of_both_sizes(is_new):
    with test_symbols.run_fleet() as simulation:
        round_number = set_model(simulation, simulation.hosts[0], *choose_model(simulation, "file"))
        simulation.wait_for_round(round_number + 1, simulation.hosts)
        simulation.run_until(
            lambda: len(simulation.list_round_replicas(round_number)) == 5, 600.0, "the archive"
        )
        test_symbols.assert_round_survives_a_minority(simulation, round_number if is_new else 1)


@pytest.mark.parametrize("has_new_model", [True, False], ids=["new model survives", "only its record"])
def test_recovery_after_a_change_of_the_format(has_new_model):
    config = replace(FAST_CONFIG, **STALLABLE_OPTIONS)
    with Simulation(config) as simulation:
        run_to_round(simulation, 3)
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        model, _ = choose_model(simulation, "file")
        with ExitStack() as stack:
            for host in () if has_new_model else survivors:
                stack.enter_context(stall_downloads(simulation, host))
            round_number = set_model(simulation, lost[0], model)
            simulation.run_until(
                lambda: all(host.is_running and host.ledger.round >= round_number for host in survivors),
                60.0,
                "the record",
            )
            if has_new_model:
                simulation.wait_for_round(round_number, survivors)
            simulation.monitor.checkers.clear()
            simulation.scheduler.ignored_checkers |= {"P2", "P3", "S1"}
            for host in lost:
                host.lose_power()
        simulation.run_for(30.0)

        RecoveryOperator(simulation, mock.Mock()).start_command(survivors[0])
        simulation.run_until(
            lambda: all(host.ledger.roster.timeline for host in survivors), 300.0, "the recovery"
        )
        last_round = survivors[0].ledger.round + 3
        simulation.wait_for_round(last_round, survivors)
        header = extract_header(model) if has_new_model else simulation.genesis.model_header
        assert {host.peer.layout.header for host in survivors} == {header}
        assert len(simulation.call_peer(survivors[0], lambda peer: peer.get_round(last_round)).updates) == 3


@pytest.mark.parametrize("kind", ["file", "rollback"], ids=["another format", "power cut"])
def test_start_after_a_recovery_does_not_fence_again_for_a_round_that_it_has_replaced(kind):
    with Simulation(FAST_CONFIG) as simulation:
        run_to_round(simulation, 5)
        survivors = simulation.hosts[:3]
        first_round = set_model(simulation, survivors[0], *choose_model(simulation, kind))
        simulation.wait_for_round(first_round + 1, simulation.hosts)
        simulation.monitor.checkers.clear()
        simulation.scheduler.ignored_checkers |= {"P2", "P3", "S1"}
        for host in simulation.hosts:
            host.kill()
        for host in survivors:
            rounds = range(first_round, simulation.history.latest_round + 2)
            for path in [
                store.STABLE_PATH,
                *(path for item in rounds for path in list_model_paths(host, item)),
            ]:
                host.corrupt_file(path, b"")
        restart_survivors(simulation, survivors)
        assert all("is missing or damaged" in host.get_status().fence_reason for host in survivors)
        restarted, has_restarted = survivors[1], []

        def restart_after_saved_recovery():
            saved = restarted.peer.components.state.saved
            if saved.fence is None and not has_restarted:
                has_restarted.append(saved.held_round < saved.snapshot.commit.to_commit().round)
                simulation.scheduler.call_later(0, lambda: (restarted.lose_power(), restarted.start()))

        if kind == "rollback":
            restarted.peer.components.state.changed.subscribe(restart_after_saved_recovery)
            # The model's write outlasts that of the state file, and so this process.
            restarted.peer.components.store.save_model = lambda *arguments: asyncio.Event().wait()

        RecoveryOperator(simulation, mock.Mock()).start_command(survivors[0])

        simulation.run_until(
            lambda: all(host.ledger.roster.timeline for host in survivors), 300.0, "the recovery"
        )
        simulation.wait_for_round(survivors[0].ledger.round + 2, survivors)
        assert has_restarted == ([True] if kind == "rollback" else [])
        assert {len(host.ledger.recoveries) for host in survivors} == {1}


def test_repeated_installation_confirms_a_recovery_that_keeps_a_voted_replacement():
    with test_recovery.open_simulation(*[1] * 7) as simulation:
        hosts, voters = simulation.hosts, []

        def cut_power_after_vote(host):
            record = host.peer.components.state.saved.acceptor.decode_voted_record()
            if record and record.body.change and not voters:
                voters.append(host)
                simulation.scheduler.call_later(0, lambda: [item.lose_power() for item in hosts])

        for host in hosts:
            host.peer.components.state.changed.subscribe(lambda host=host: cut_power_after_vote(host))
        simulation.operator.set_model(hosts[0], model := choose_model(simulation, "file")[0])
        simulation.run_until(lambda: voters and not voters[0].is_running, 600.0, "the first vote")
        source, via, _ = survivors = [*voters, *simulation.list_other_hosts(voters)[:2]]
        restart_survivors(simulation, survivors)
        draft, order = test_recovery.freeze_survivors(simulation, via)
        assert draft.recovery_status.plan.voted_record_hash
        simulation.operator._on_roster_changed = lambda host: None  # It follows one change per round.

        with pytest.raises(UnavailableError):  # The source restarts for the new format.
            test_recovery.install_draft(simulation, via, draft, order)
        simulation.run_for(10.0)
        assert test_recovery.install_draft(simulation, via, draft, order) == draft.parent.round + 1
        assert source.peer.components.state.saved.snapshot.commit.to_commit().round > draft.parent.round
        assert source.peer.layout.header == extract_header(model)
