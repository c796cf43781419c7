"""The operator copies a missing round into archive/ of a member."""

import errno

import pytest

from hubfleet.archive.replicas import CopyState, KeepRounds
from simulator import store
from tests.simulation.test_recovery import open_simulation


@pytest.mark.parametrize("damaged_directory", ["rounds", "archive"])
@pytest.mark.parametrize("suffix", [".record", ".safetensors"])
def test_damaged_file_does_not_hide_its_intact_duplicate(damaged_directory, suffix):
    with open_simulation(1, 1, 1) as simulation:
        host = simulation.hosts[0]
        simulation.wait_for_round(8, simulation.hosts)
        for item in simulation.hosts:
            item.kill()
        files = host.disk.files
        assert files.find_inode(store.get_record_paths(2)[1])
        (path,) = (path for path in files.get_files() if f"/{2:010}" in path and path.endswith(suffix))
        name = path.removeprefix("archive/")
        files.create(f"rounds/{name}")
        files.write(f"rounds/{name}", 0, files.read_durable(path))
        host.flip_bit(f"{damaged_directory}/{name}")

        host.start()

        assert simulation.call_peer(host, lambda peer: peer.get_model(2))


def copy_round_without_sync(host, round_number):
    """Replace the files of round_number in archive/ as `cp` does, and return their paths."""
    files = host.disk.files
    paths = [path for path in files.get_files() if path.startswith(f"archive/{round_number:010}")]
    for path in paths:
        content = files.get_file(path).data
        files.create(path)
        files.write(path, 0, content)
    assert len(paths) == 2 and not any(map(files.read_durable, paths))
    return paths


def request_copy_state(simulation, host, round_number):
    """Return the answer of host to a periodic check, which needs no verification."""

    async def send_request(peer):
        history = peer.components.history
        request = KeepRounds((round_number,), history.get_branch(round_number))
        return (await history.call(host.id, request, list[CopyState]))[0][0]

    return simulation.call_peer(simulation.hosts[-1], send_request)


@pytest.mark.parametrize("procedure", ["restart", "move", "restore"])
def test_only_a_copied_store_votes_after_its_archive_is_synced_and_no_store_confirms_an_unsynced_round(
    procedure,
):
    with open_simulation(1, 1, 1) as simulation:
        host = simulation.hosts[0]
        simulation.wait_for_round(20, simulation.hosts)
        host.kill()
        if procedure == "move":
            host.move_store()
        elif procedure == "restore":
            host.restore_disk(host.disk.files.copy_files())
        paths = copy_round_without_sync(host, 1)
        host.disk.min_latency = 0.3

        def is_durable():
            return all(map(host.disk.files.read_durable, paths))

        host.start()
        simulation.run_until(lambda: host.peer.components.context.messenger.is_started, 60, "the start")
        assert not is_durable()

        if procedure != "restart":
            simulation.run_until(lambda: host.get_status().is_voter or is_durable(), 60, "the sync")
            assert is_durable()
        for _ in range(60):
            if request_copy_state(simulation, host, 1) == CopyState.KEPT:
                break
            simulation.run_for(0.5)
        else:
            pytest.fail("round 1 is not confirmed")
        assert is_durable()


def test_copied_store_whose_fence_has_ended_votes_only_after_its_archive_is_synced():
    """The other three peers are a quorum, and the sync of round 1, which comes last, outlasts the fence."""
    with open_simulation(1, 1, 1, 1) as simulation:
        host = simulation.hosts[0]
        for round_number in range(10, 301, 10):
            simulation.wait_for_round(round_number, simulation.hosts)
        host.move_store()
        paths = copy_round_without_sync(host, 1)
        host.disk.min_latency = 0.25

        host.start()
        simulation.run_until(
            lambda: host.get_status().round and not host.get_status().fence_reason, 60, "a round"
        )
        assert not any(map(host.disk.files.read_durable, paths))
        simulation.run_until(lambda: host.get_status().is_voter, 120, "the vote")

        assert all(map(host.disk.files.read_durable, paths))


@pytest.mark.parametrize("is_running", [False, True])
def test_restored_round_whose_fsync_fails_is_not_confirmed(is_running):
    with open_simulation(1, 1, 1) as simulation:
        host = simulation.hosts[0]
        simulation.wait_for_round(8, simulation.hosts)
        if not is_running:
            host.kill()
        host.fail_syncs(errno.EIO, tuple(copy_round_without_sync(host, 1)))

        if is_running:
            assert not simulation.call_peer(host, lambda peer: peer.components.history.verify_round(1))
        else:
            host.start()
            simulation.run_for(1.0)
            assert not host.peer.components.store.unsynced_rounds
        assert request_copy_state(simulation, host, 1) != CopyState.KEPT


@pytest.mark.parametrize("is_moved", [False, True])
def test_peer_with_slow_fsyncs_and_a_large_archive_catches_up_in_time(is_moved):
    """The 300 rounds at 0.25 s each stand for 2,500 rounds at 15 ms per fsync."""
    with open_simulation(1, 1, 1, 1) as simulation:
        host = simulation.hosts[0]
        for round_number in range(10, 301, 10):
            simulation.wait_for_round(round_number, simulation.hosts)
        host.kill()
        if is_moved:
            host.move_store()
        host.disk.min_latency = 0.25

        host.start()
        simulation.run_for(60.0)

        assert (host.get_status().round or 0) >= 300
