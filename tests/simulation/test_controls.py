"""Pins, the pause and the retention settings in a simulated fleet. Simulation.finish runs the checkers."""

from collections import Counter
from dataclasses import replace
from functools import partial

import msgspec
import pytest

from hubfleet.archive.pinned_record import PINNED_RECORD_PATH
from hubfleet.archive.space import WORKING_ROUND_COUNT, compute_round_bytes
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import ALL_SITES, Precision, Settings
from hubfleet.peer.peer import Peer
from simulator import FleetConfig, Simulation, store
from simulator.config import Site, create_sites
from simulator.faults.context import FaultContext
from simulator.faults.controls import ControlFaults
from simulator.faults.retention import RetentionFaults
from simulator.large_fleet import scale_flow_control
from simulator.runner import FIRST_CONTROL_FAULT_SEED, run_seed
from simulator.traffic import record_transfers
from simulator.violation import Violation
from tests.simulation.fleets import run_to_round
from tests.simulation.test_recovery import recover_fleet, wait_for_rounds

FAULT_NAMES = (
    "pin_round",
    "unpin_round",
    "set_config",
    "pause_fleet",
    "change_retention",
    "toggle_signing_key",
)
FAST_CONFIG = FleetConfig(create_sites(4, 4, 3), irregular_update_probability=0.0)
YARD_CONFIG = FleetConfig(
    (Site(4, 500.0, 500.0), *[Site(4, 100.0, 100.0)] * 3, *[Site(2, 10.0, 30.0)] * 4),
    Settings(),
    training_time=30.0,
    irregular_update_probability=0.0,
    chunk_count=20,
    scaled_model_bytes=80e6,
    lan_mbit=1000.0,
)


def commit_change(simulation, **fields):
    operator = simulation.operator
    simulation.run_until(operator.list_current_hosts, 60, "a host with the latest roster")
    via = operator.list_current_hosts()[0]
    request = operator.submit(via, operator.sign_change(via, **fields))
    simulation.run_until(lambda: request.round, 300, "the change")
    return request.round


def wait_for_served_round(simulation, round_number, hosts, timeout=60):
    def is_served(host):
        return (store.read_description(host.disk.files) or (None,))[0] == round_number

    simulation.run_until(
        lambda: all(map(is_served, hosts)), timeout, f"{hosts} to serve round {round_number}"
    )


@pytest.mark.parametrize("site", [ALL_SITES, "s5"], ids=["fleet", "site"])
def test_pin_of_an_archived_round_takes_one_import_per_site_and_under_60_s(site):
    with scale_flow_control(YARD_CONFIG.byte_scale, 4), Simulation(YARD_CONFIG, seed=1) as simulation:
        run_to_round(simulation, 4)
        simulation.workload.is_submitting = False
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "only the archive")
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        transfers, start_time = record_transfers(simulation), simulation.now
        hosts = [host for host in simulation.hosts if site in (ALL_SITES, host.site)]

        commit_change(simulation, pins={site: 1})
        wait_for_served_round(simulation, 1, hosts, start_time + 60 - simulation.now)

        imports = Counter()
        for transfer in transfers:
            imports[transfer.destination.site] += transfer.size * transfer.is_wan
        assert 0.99 < max(imports.values()) < 1.25
        assert {name for name, size in imports.items() if size > 0.1} <= {host.site for host in hosts}


def test_pin_arrives_while_all_replicas_but_one_are_off():
    with Simulation(FAST_CONFIG) as simulation:
        run_to_round(simulation, 8)
        for host in simulation.list_round_replicas(2)[1:]:
            host.lose_power()
        commit_change(simulation, pins={ALL_SITES: 2})
        wait_for_served_round(simulation, 2, [host for host in simulation.hosts if host.is_running])
        simulation.finish()


@pytest.mark.parametrize("site", [ALL_SITES, "s2"], ids=["fleet", "site"])
def test_site_that_misses_the_end_of_a_pin_serves_no_round_that_the_pin_has_withheld(site):
    with Simulation(FAST_CONFIG) as simulation:
        run_to_round(simulation, 3)
        simulation.wait_for_round(commit_change(simulation, pins={site: 2}) + 2, simulation.hosts)
        hosts = [host for host in simulation.hosts if host.site == "s2"]
        cut_id = simulation.partition(hosts, simulation.list_other_hosts(hosts))
        simulation.wait_for_round(simulation.history.latest_round + 2)
        unpin_round = commit_change(simulation, pins={site: None})

        simulation.heal_partition(cut_id)
        simulation.wait_for_round(unpin_round + 2, hosts)  # ControlChecker sees each publication.

        assert all(store.read_description(host.disk.files)[0] >= unpin_round for host in hosts)
        simulation.finish()


def run_wipe_under_pin():
    with Simulation(FAST_CONFIG) as simulation:
        run_to_round(simulation, 6)
        commit_change(simulation, pins={ALL_SITES: 2})
        wiped, reimaged = simulation.hosts[-2:]
        wiped.wipe_disk()
        reimaged.restore_unused_bundle()
        simulation.wait_for_round(9)
        cut_id = simulation.partition([wiped, reimaged], simulation.hosts[:-2])
        simulation.start_all()
        simulation.run_for(20)
        assert not any(host.disk.files.find_inode(store.STABLE_PATH) for host in (wiped, reimaged))
        simulation.heal_partition(cut_id)
        wait_for_served_round(simulation, 2, simulation.hosts)
        simulation.finish()


def test_wiped_and_reimaged_boxes_serve_only_the_pin():
    run_wipe_under_pin()


def test_checker_finds_a_publication_before_the_catch_up(monkeypatch):
    monkeypatch.setattr(Peer, "_get_published", lambda peer: peer.components.disseminator.held)
    monkeypatch.setattr(
        "simulator.checkers.stable_path.StablePathChecker.check_deadlines", lambda checker: None
    )
    with pytest.raises(Violation, match="serves round 0 despite the pins"):
        run_wipe_under_pin()


def test_checker_finds_a_config_of_a_later_round(monkeypatch):
    monkeypatch.setattr(Ledger, "find_config", lambda ledger, number, site: {})
    with Simulation(FAST_CONFIG) as simulation, pytest.raises(Violation, match="has the config"):
        run_to_round(simulation, 1)
        simulation.wait_for_round(commit_change(simulation, config={ALL_SITES: {"rate": 0.1}}) + 1)


@pytest.mark.parametrize("site_sizes", [(4, 4, 3), (1,) * 6])
def test_updates_outlast_a_pause_beyond_max_staleness(site_sizes):
    settings = Settings(round_period=0.0, collect_timeout=15.0, max_staleness=1)
    with Simulation(replace(FAST_CONFIG, sites=create_sites(*site_sizes), settings=settings)) as simulation:
        run_to_round(simulation, 2)
        simulation.workload.submit_delays = dict.fromkeys(simulation.hosts, 6.0)
        pause_round = commit_change(simulation, is_paused=True)
        simulation.wait_for_round(pause_round + 2)
        transfers = record_transfers(simulation)
        simulation.wait_for_round(pause_round + 6)
        assert sum(item.size for item in transfers if item.source.site != item.destination.site) < 1
        resume_round = commit_change(simulation, is_paused=False)
        view = run_to_round(simulation, resume_round + 1)
        assert len(view.updates) == len(simulation.hosts)
        assert max(update.base_round for update in view.updates) < pause_round
        simulation.finish()


@pytest.mark.parametrize("precision", list(Precision))
def test_rounds_of_a_pause_share_one_archived_file_while_any_is_kept(precision):
    settings = msgspec.structs.replace(FAST_CONFIG.settings, collect_timeout=6.0, precision=precision)
    with Simulation(replace(FAST_CONFIG, settings=settings)) as simulation:
        run_to_round(simulation, 2)
        pause_round = commit_change(simulation, is_paused=True)
        simulation.wait_for_round(pause_round + 12)
        resume_round = commit_change(simulation, is_paused=False)
        run_to_round(simulation, resume_round + 5)

        def count_files(first_round):
            """Return the numbers of archived names and of inodes."""
            inodes = [
                (host, inode)
                for host in simulation.hosts
                for path, inode in host.disk.files.get_files().items()
                if path.startswith("archive/") and (key := store.parse_model_path(path))
                if first_round <= key[0] <= resume_round
            ]
            return len(inodes), len(set(inodes))

        assert count_files(pause_round) == (5 * (resume_round + 1 - pause_round), 5)
        simulation.list_round_replicas(pause_round)[0].wipe_disk()
        simulation.start_all()
        simulation.wait_for_round(commit_change(simulation, pruned_round_count=resume_round - 3) + 1)
        simulation.finish()
        assert count_files(0)[0] == 20


def test_empty_rounds_outside_a_pause_share_one_archived_file():
    settings = msgspec.structs.replace(FAST_CONFIG.settings, collect_timeout=6.0)
    with Simulation(replace(FAST_CONFIG, settings=settings)) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 8)
        inodes = {
            (host, inode)
            for host in simulation.hosts
            for path, inode in host.disk.files.get_files().items()
            if path.startswith("archive/") and (key := store.parse_model_path(path)) and 1 <= key[0] <= 3
        }
        assert len(inodes) == 5


def test_retention_bounds_the_disks_and_a_wiped_box_catches_up():
    settings = msgspec.structs.replace(FAST_CONFIG.settings, keep_rounds=2)
    with Simulation(replace(FAST_CONFIG, settings=settings)) as simulation:
        run_to_round(simulation, 3)
        commit_change(simulation, pins={"s1": 3})
        simulation.hosts[5].wipe_disk()
        run_to_round(simulation, 30)
        paths = {path for host in simulation.hosts for path in host.disk.files.get_files()}
        rounds = {key[0] for key in map(store.parse_model_path, paths) if key}
        assert {number for number in rounds if number < 20} == {3}
        simulation.finish()


def test_retention_deletes_a_damaged_model_that_no_repair_has_replaced():
    with Simulation(FAST_CONFIG) as simulation:
        run_to_round(simulation, 8)
        host, path, sha256 = next(
            (host, path, bytes.fromhex(key[1]))
            for host in simulation.hosts
            for path in host.disk.files.get_files()
            if path.startswith("archive/") and (key := store.parse_model_path(path)) and key[0] == 2
        )
        commit_change(simulation, pins={ALL_SITES: 2})
        commit_change(simulation, settings=msgspec.structs.replace(FAST_CONFIG.settings, keep_rounds=2))
        components, prune_lock = host.peer.components, host.peer.components.archive.pruner.lock
        simulation.call_peer(host, lambda _: prune_lock.acquire())
        commit_change(simulation, pins={ALL_SITES: simulation.history.latest_round})
        host.flip_bit(path)
        assert not simulation.call_peer(host, lambda _: components.store.verify_model(2, sha256))

        async def release_lock(peer):
            prune_lock.release()

        simulation.call_peer(host, release_lock)
        run_to_round(simulation, simulation.history.latest_round + 4)

        assert path not in host.disk.files.get_files()


def test_recovery_keeps_the_pin_and_misses_no_expired_round():
    settings = msgspec.structs.replace(FAST_CONFIG.settings, keep_rounds=3)
    with Simulation(replace(FAST_CONFIG, sites=create_sites(3, 2, 2), settings=settings)) as simulation:
        run_to_round(simulation, 2)
        commit_change(simulation, pins={ALL_SITES: 2})
        run_to_round(simulation, 12)
        simulation.allow_several_histories()
        survivors = simulation.hosts[:3]
        for host in simulation.hosts[3:]:
            host.lose_power()
        simulation.run_for(30)

        draft = recover_fleet(simulation, survivors[0])

        plan = draft.recovery_status.plan
        assert (list(plan.missing_rounds), list(plan.damaged_rounds)) == ([], [])
        wait_for_rounds(simulation, survivors, draft.parent.round + 4)
        wait_for_served_round(simulation, 2, survivors, timeout=0)
        assert simulation.call_peer(survivors[1], lambda peer: peer.get_round(5)).updates


@pytest.mark.parametrize("seed", range(FIRST_CONTROL_FAULT_SEED, FIRST_CONTROL_FAULT_SEED + 3))
def test_random_controls_beside_other_faults(seed):
    fault_names = (*FAULT_NAMES, "stop_targets", "wipe_disks", "split_evenly", "prune_rounds")
    result = run_seed(seed, (5, 12), fault_names=fault_names)
    assert result.violation is None, result.violation_traceback
    assert not set(result.faults).isdisjoint(FAULT_NAMES)


def test_heal_ends_a_random_pause_of_any_duration():
    with Simulation(FleetConfig(create_sites(3, 2))) as simulation:
        run_to_round(simulation, 2)
        context, operator = FaultContext(simulation), simulation.operator
        context.draw_duration = lambda: 1e6
        faults = ControlFaults(context, operator, RetentionFaults(context, operator))
        next(faults.pause_fleet(context), None)
        context.is_active = False
        simulation.run_until(lambda: simulation.membership.versions[-1].is_paused, 300, "the pause")

        simulation.finish()

        assert not simulation.membership.versions[-1].is_paused


def test_burst_of_config_changes_costs_no_model_and_no_weight():
    settings = Settings(round_period=0.0, collect_timeout=180.0, keep_rounds=3, max_staleness=2)
    with Simulation(replace(FAST_CONFIG, settings=settings)) as simulation:
        run_to_round(simulation, 4)
        simulation.workload.submit_delays = dict.fromkeys(simulation.hosts, 120.0)
        change_rounds = [commit_change(simulation, config={ALL_SITES: {"step": step}}) for step in range(8)]
        for number in (2, 3, 4):
            assert len(simulation.list_round_replicas(number)) >= 5

        view = run_to_round(simulation, change_rounds[-1] + 1)

        assert [update.base_round for update in view.updates] == [4] * len(simulation.hosts)
        assert all(item.weight == item.clip_factor * item.capped_sample_count for item in view.updates)
        simulation.finish()


def test_disk_forecast_returns_when_a_higher_keep_rounds_exceeds_the_disk():
    settings = msgspec.structs.replace(FAST_CONFIG.settings, keep_rounds=2)
    with Simulation(replace(FAST_CONFIG, sites=create_sites(3), settings=settings)) as simulation:
        host = simulation.hosts[0]
        run_to_round(simulation, 30)
        round_bytes = compute_round_bytes(host.peer.components.context.ledger.record)
        host.disk.get_free_bytes = lambda: (WORKING_ROUND_COUNT + 10) * round_bytes
        run_to_round(simulation, 32)
        assert host.get_status().rounds_until_disk_full is None

        round_number = commit_change(simulation, settings=msgspec.structs.replace(settings, keep_rounds=30))

        simulation.wait_for_round(round_number, simulation.hosts)
        assert host.get_status().rounds_until_disk_full in range(1, 12)


def lose_replicas_of_pin(simulation, site, delete_record):
    """Pin round 2, cut the power of its replicas, and return the other hosts."""
    run_to_round(simulation, 3)
    commit_change(simulation, pins={site: 2})
    hosts = [host for host in simulation.hosts if site in (ALL_SITES, host.site)]
    wait_for_served_round(simulation, 2, hosts)
    run_to_round(simulation, 8)
    simulation.run_until(lambda: len(simulation.list_round_replicas(2)) == 5, 600, "only the archive")
    for host in hosts if delete_record else ():
        host.kill()
        host.disk.run_now(partial(host.disk.remove, PINNED_RECORD_PATH))
    simulation.start_all()
    run_to_round(simulation, simulation.history.latest_round + 14)
    replicas = simulation.list_round_replicas(2)
    simulation.allow_several_histories()
    for host in replicas:
        host.lose_power()
    simulation.run_for(30)
    return simulation.list_other_hosts(replicas)


@pytest.mark.parametrize("delete_record", [False, True], ids=["new", "migrated"])
@pytest.mark.parametrize("site", [ALL_SITES, "s2"], ids=["fleet", "site"])
def test_recovery_keeps_a_pinned_round_that_only_the_stable_paths_have(site, delete_record):
    with Simulation(replace(FAST_CONFIG, sites=create_sites(3, 3, 3))) as simulation:
        survivors = lose_replicas_of_pin(simulation, site, delete_record)
        for host in survivors:
            host.lose_power()
            host.start()
        simulation.run_for(30)

        draft = recover_fleet(simulation, survivors[0])

        assert 2 not in draft.recovery_status.plan.missing_rounds
        simulation.run_until(
            lambda: set(survivors) <= set(simulation.list_round_replicas(2)), 300, "copies of round 2"
        )
        wiped = next(host for host in survivors if site in (ALL_SITES, host.site))
        wiped.wipe_disk()
        wiped.start()
        wait_for_served_round(simulation, 2, [wiped], timeout=300)


def test_recovery_archives_no_overwritten_stable_path():
    with Simulation(replace(FAST_CONFIG, sites=create_sites(3, 3, 3))) as simulation:
        survivors = lose_replicas_of_pin(simulation, ALL_SITES, delete_record=False)
        for host in survivors:
            host.disk.files.overwrite_file(store.STABLE_PATH, b"damage")

        assert 2 in recover_fleet(simulation, survivors[0]).recovery_status.plan.missing_rounds
        assert not set(survivors).intersection(simulation.list_round_replicas(2))
