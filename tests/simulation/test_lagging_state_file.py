"""The state file is written after a round's record and model, so a stop can leave it behind them."""

from unittest import mock

import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import Host, store
from tests.simulation.fleets import STALLABLE_OPTIONS, stall_downloads
from tests.simulation.test_membership import commit_change, run_fleet


def wait_for_held_round(simulation, round_number):
    """A peer that cannot write its state file holds the round, but does not report it."""
    replicas = [host.peer.components.disseminator for host in simulation.hosts]
    simulation.run_until(
        lambda: all(item.held_round >= round_number for item in replicas), 660, "the download"
    )


def test_damaged_record_of_a_round_that_the_state_file_lacks_fences_the_peer():
    """Otherwise the peer reports and publishes the round before. A release of store version 3 has reported this one."""
    with run_fleet(4, 4, 4) as simulation:
        candidates = simulation.hosts[:4]
        for host in candidates:
            host.fail_syncs(prefixes=(store.STATE_PATH,))
        wait_for_held_round(simulation, simulation.history.latest_round + 1)
        round_number = simulation.history.latest_round
        recent_path, _ = store.get_record_paths(round_number)  # An archive copy would reveal the round.
        host = next(item for item in candidates if item.disk.files.find_inode(recent_path))
        host.kill()
        host.repair_syncs()
        host.flip_bit(recent_path)
        simulation.partition([host], simulation.list_other_hosts([host]))
        host.start()
        simulation.run_for(30)
        assert host.get_status().fence_reason == f"round {round_number} is missing or damaged"


def test_round_ahead_of_the_stored_roster_is_not_described_with_that_roster():
    with run_fleet(4, 4, 4, spares=(0,)) as simulation:
        host, *others = simulation.hosts
        host.fail_syncs(prefixes=(store.STATE_PATH, "changes"))
        change_round = commit_change(simulation, others[0], added_count=1)
        held_round = simulation.history.latest_round + 1
        wait_for_held_round(simulation, held_round)
        host.kill()
        host.repair_syncs()
        for path in store.get_record_paths(change_round):  # As once other peers have archived that round.
            host.disk.files.remove(path)
        simulation.partition([host], simulation.list_other_hosts([host]))
        host.start()
        simulation.run_for(30)
        with pytest.raises(UnavailableError, match="has not fetched the roster"):
            simulation.call_peer(host, lambda peer: peer.get_round(held_round))


def test_hard_link_backup_from_before_a_late_download_is_fenced():
    """The peer saved the commit before the backup, and has no vote or promise to save after the download."""
    settings = Settings(round_period=100.0, collect_timeout=15.0)
    with run_fleet(4, 4, 4, settings=settings, **STALLABLE_OPTIONS) as simulation:
        host, *others = simulation.hosts
        with stall_downloads(simulation, host):
            simulation.wait_for_round(3, others)
            simulation.run_for(10)
            assert (host.ledger.round, host.get_status().round) == (3, 2)
            backup = host.create_backup(uses_hard_links=True)
        simulation.wait_for_round(3, [host])
        simulation.run_for(1)
        simulation.partition([host], others)
        host.restore_backup(backup, "move")
        host.start()
        simulation.run_for(30)
        assert host.get_status().fence_reason is not None


def test_state_file_does_not_name_a_round_whose_record_a_kill_left_unsynced():
    with run_fleet(4, 4, 4) as simulation:
        host, sync_directory = simulation.hosts[0], simulation.hosts[0].disk.sync_directory
        record_path, _ = store.get_record_paths(3)

        def crash_before_sync(path):
            if path == "rounds" and host.disk.files.find_inode(record_path):
                host.crash_inside_disk_function(0, Host.kill)
            sync_directory(path)

        with mock.patch.object(host.disk, "sync_directory", crash_before_sync):
            simulation.run_until(lambda: not host.is_running, 60, "the crash")
        host.fail_syncs(prefixes=("rounds/",))
        host.start()
        simulation.run_for(10)
        assert not store.has_durable_record(host.disk.files, 3)
        host.lose_power()
        host.repair_syncs()
        host.disk.files.remove(record_path)  # The simulated power loss may keep an unsynced name.
        host.start()
        simulation.run_for(1)
        assert host.get_status().fence_reason is None


def test_peer_whose_record_writes_are_slower_than_the_rounds_still_reports_them():
    with run_fleet(2, 2, 1, training_time=0.05, settings=Settings(0.0, 0.5)) as simulation:
        host = simulation.hosts[0]
        host.set_extra_disk_latency(2.0)
        simulation.run_for(20)
        expected_round = simulation.history.latest_round

        simulation.run_until(lambda: host.get_status().round >= expected_round, 60, "the report")
