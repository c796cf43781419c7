"""One scenario for each defect that the promise check or a fault run found."""

import errno
import hashlib

import pytest

from hubfleet.ledger.bitmap import decode_bitmap, has_bit
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.roster import Settings
from simulator import Simulation, create_sites, store
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS
from tests.simulation.fleets import (
    assert_round_includes_every_peer,
    create_config,
    run_to_round,
)

SEEDS = range(2)


def get_voted_record(host):
    data = host.peer.components.state.acceptor.voted_record
    return data and EncodedRecord.decode(data)


def kill_all_but_first_voter(simulation):
    """Start the fleet, and return the only host that has voted in round 1, once its vote is durable."""
    simulation.start_all()
    while not (voters := list(filter(get_voted_record, simulation.hosts))):
        assert simulation.now < 600.0
        simulation.run_for(0.005)
    (voter,) = voters
    for host in simulation.list_other_hosts(voters):
        host.kill()
    simulation.run_for(1.0)
    assert simulation.history.latest_round == 0
    return voter


@pytest.mark.parametrize(("seed", "code"), [(0, errno.EMFILE), (1, errno.EACCES)])
def test_transient_read_errors_lose_no_update_and_fence_no_peer(seed, code):
    """The stores count as intact throughout, so the fencing checker fails on any fence."""
    with Simulation(create_config(create_sites(3, 2, 2)), seed) as simulation:
        run_to_round(simulation, 2)
        checker = simulation.monitor.exactly_once

        def list_pending_ids():
            return checker.acknowledgements.keys() - checker.included_rounds.keys()

        simulation.run_until(lambda: len(list_pending_ids()) >= 3, 120, "3 pending updates")
        pending_ids = list_pending_ids()
        for host in simulation.hosts:
            host.set_read_errno(code)
        simulation.run_for(40.0)
        has_reported_error = any(host.get_status().storage_error for host in simulation.hosts)
        simulation.finish()
        assert pending_ids <= checker.included_rounds.keys()
        assert not list_pending_ids()
        assert has_reported_error


@pytest.mark.parametrize("seed", SEEDS)
def test_healed_bit_flip_in_an_old_model_does_not_fence_at_a_later_reboot(seed):
    with Simulation(create_config(create_sites(3, 2, 2), training_time=3.0), seed) as simulation:
        run_to_round(simulation, 3)
        model_hash = simulation.history.reports[2].model_hash
        path = store.get_model_paths(2, model_hash)[0]
        host = next(host for host in simulation.hosts if host.disk.files.find_inode(path))
        host.kill()
        host.flip_bit(path)
        host.start()
        simulation.wait_for_round(10, simulation.hosts)
        assert host.get_status().is_voter

        host.kill()
        host.start()
        simulation.run_for(0.5)
        assert host.get_status().fence_reason is None
        for file_path, data in host.disk.files.copy_files().items():
            if parsed := store.parse_model_path(file_path):
                assert hashlib.sha256(data).hexdigest() == parsed[1]
        simulation.finish()


@pytest.mark.parametrize("live_index", range(5))
def test_model_is_fetched_although_4_of_its_5_replicas_are_paused(live_index):
    with Simulation(create_config(create_sites(6, 3, 2, 1), training_time=3.0)) as simulation:
        run_to_round(simulation, 2)
        simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "round 1 to be pruned")
        replicas = simulation.list_round_replicas(1)
        for replica in replicas[:live_index] + replicas[live_index + 1 :]:
            replica.pause()
        reader = simulation.list_other_hosts(replicas)[0]
        model = simulation.call_peer(reader, lambda peer: peer.get_model(1))
        assert hashlib.sha256(model).hexdigest() == simulation.history.reports[1].model_hash
        simulation.finish()


def test_lost_and_found_directory_does_not_fence_a_new_peer():
    with Simulation(create_config(create_sites(2, 1), training_time=3.0)) as simulation:
        for host in simulation.hosts:
            host.disk.files.make_directory("lost+found")
        assert_round_includes_every_peer(simulation, 1)
        assert [host.get_status().fence_reason for host in simulation.hosts] == [None] * 3
        simulation.finish()


@pytest.mark.parametrize("seed", SEEDS)
def test_unused_bundle_is_fenced_when_only_a_voted_record_lists_it_as_started(seed):
    with Simulation(create_config(create_sites(*[1] * 5), training_time=3.0), seed) as simulation:
        voter = kill_all_but_first_voter(simulation)
        restored, second, third, _ = simulation.list_other_hosts([voter])
        assert has_bit(decode_bitmap(get_voted_record(voter).body.started), restored.id)
        restored.restore_unused_bundle()
        restored.start()
        second.start()
        simulation.run_for(60.0)
        assert not restored.get_status().is_voter
        assert simulation.history.latest_round == 0

        third.start()
        simulation.run_until(lambda: restored.get_status().fence_reason, 60, f"a fence on {restored}")
        assert simulation.history.latest_round == 0
        simulation.finish()


@pytest.mark.parametrize("seed", SEEDS)
def test_fenced_peer_whose_highest_round_is_the_open_round_reports_within_60_seconds(seed):
    """No trainer finishes, so round 1 would otherwise stay open for the whole collect timeout."""
    config = create_config(create_sites(*[1] * 5), settings=Settings(), training_time=5000.0)
    with Simulation(config, seed) as simulation:
        voter = kill_all_but_first_voter(simulation)
        voter.kill()
        wiped, *others = simulation.list_other_hosts([voter])
        for host in others:
            host.start()
        simulation.run_for(20.0)
        # Phase 1 is over, so only the quorum read sees the vote. Without one of the others, it must count voter.
        voter.start()
        simulation.run_for(10.0)
        next(host for host in others if "hub" not in host.get_status().roles).kill()
        simulation.run_for(10.0)
        assert simulation.history.latest_round == 0

        wiped.wipe_disk()
        wiped.start()
        simulation.run_until(
            lambda: wiped.get_status().round is not None, CATCH_UP_TIMEOUT_SECONDS, f"a round on {wiped}"
        )
        assert wiped.peer.components.state.fence.highest_round == wiped.get_status().round == 1
        simulation.finish()
