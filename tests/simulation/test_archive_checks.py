"""The periodic check of a long archive has a constant size, and still finds each loss."""

from collections import Counter

import pytest

from hubfleet.archive import check_schedule, copies
from hubfleet.archive.replicas import ArchiveReplicas
from hubfleet.ledger.roster import ALL_SITES, Settings
from hubfleet.store.files import StoreFiles
from simulator import Simulation
from tests.simulation.test_controls import commit_change
from tests.simulation.test_scenarios import create_config, start_fleet

SETTINGS = Settings(round_period=0.0, collect_timeout=600.0)
ROUND_COUNT = 60
SAMPLE_COUNT, NEWEST_COUNT = 6, 3
CHECK_SECONDS = 8.0
OLD_ROUNDS = range(1, ROUND_COUNT - 10)


@pytest.fixture
def request_sizes(monkeypatch):
    """The round count of each request to a replica."""
    sizes, send_request = [], ArchiveReplicas._send_request

    def record_request(replicas, peer_id, request):
        sizes.append(len(request.rounds))
        return send_request(replicas, peer_id, request)

    monkeypatch.setattr(ArchiveReplicas, "_send_request", record_request)
    return sizes


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr(check_schedule, "SAMPLE_ROUND_COUNT", SAMPLE_COUNT)
    monkeypatch.setattr(check_schedule, "NEWEST_ROUND_COUNT", NEWEST_COUNT)
    monkeypatch.setattr(copies, "SAMPLE_ROUND_COUNT", SAMPLE_COUNT)
    with Simulation(create_config(2, 2, 2, 1, settings=SETTINGS, training_time=0.1)) as simulation:
        start_fleet(simulation, ROUND_COUNT)
        simulation.workload.is_submitting = False
        simulation.run_for(4 * CHECK_SECONDS)
        yield simulation


def count_copies(simulation):
    return Counter(len(simulation.list_round_replicas(number)) for number in OLD_ROUNDS)


def test_check_names_only_a_sample_of_the_archive_also_after_a_pin(simulation, request_sizes):
    simulation.run_for(4 * CHECK_SECONDS)
    commit_change(simulation, pins={ALL_SITES: ROUND_COUNT})
    simulation.run_for(4 * CHECK_SECONDS)

    assert SAMPLE_COUNT / 2 <= max(request_sizes) <= SAMPLE_COUNT + NEWEST_COUNT


def test_check_names_only_a_sample_during_an_outage_and_after_it(simulation, request_sizes):
    simulation.hosts[1].kill()
    simulation.run_for(4 * CHECK_SECONDS)
    request_sizes.clear()

    simulation.run_for(4 * CHECK_SECONDS)
    simulation.hosts[1].start()
    simulation.run_for(4 * CHECK_SECONDS)

    assert SAMPLE_COUNT / 2 <= max(request_sizes) <= SAMPLE_COUNT + NEWEST_COUNT


def test_start_syncs_only_the_rounds_that_are_checked(simulation, monkeypatch):
    host, synced_names, sync_archived = simulation.hosts[1], [], StoreFiles.sync_archived

    def record_sync(files, names):
        synced_names.extend(names[:1] if files is host.peer.components.store.files else ())
        return sync_archived(files, names)

    host.kill()
    monkeypatch.setattr(StoreFiles, "sync_archived", record_sync)
    host.start()
    simulation.run_for(CHECK_SECONDS / 2)

    assert SAMPLE_COUNT <= len(set(synced_names)) < len(host.peer.components.store.archived_rounds) / 2


def test_wiped_replica_is_repaired_before_the_samples_have_covered_the_archive(simulation):
    simulation.hosts[1].wipe_disk()
    simulation.hosts[1].start()
    assert count_copies(simulation)[4]

    simulation.run_until(
        lambda: min(count_copies(simulation)) == 5, 5 * CHECK_SECONDS, "the repair of every round"
    )


def test_rounds_with_two_reachable_copies_get_a_third(simulation):
    lost_hosts = simulation.list_round_replicas(1)[:3]
    for host in lost_hosts:
        host.kill()

    def count_min_copies():
        return min(len(set(simulation.list_round_replicas(item)) - set(lost_hosts)) for item in OLD_ROUNDS)

    simulation.run_until(lambda: count_min_copies() >= 3, 60.0, "the third copies")


def test_single_copy_that_vanishes_during_a_restart_is_found_by_a_sample(simulation):
    host = simulation.list_round_replicas(20)[0]
    host.kill()
    for path in [item for item in host.disk.files.get_files() if item.startswith("archive/0000000020")]:
        host.disk.files.remove(path)
    host.disk.files.sync_directory("archive")
    host.start()
    assert host not in simulation.list_round_replicas(20)

    simulation.run_until(
        lambda: host in simulation.list_round_replicas(20),
        ROUND_COUNT / SAMPLE_COUNT * CHECK_SECONDS,
        "the repair",
    )


def test_restart_of_a_replica_with_a_slow_disk_causes_no_check_of_all_rounds(simulation, request_sizes):
    host = simulation.hosts[1]
    host.kill()
    host.start()
    simulation.run_for(1.0)
    host.set_extra_disk_latency(0.3)

    simulation.run_for(3 * CHECK_SECONDS)

    assert SAMPLE_COUNT / 2 <= max(request_sizes) <= 3 * (SAMPLE_COUNT + NEWEST_COUNT)


@pytest.mark.parametrize("round_number", [20, 24, 28])
def test_round_that_an_operator_restores_is_passed_on_by_the_first_check(simulation, round_number):
    replicas = simulation.list_round_replicas(round_number)
    prefix, files = f"archive/{round_number:010}", replicas[0].disk.files
    backup = {path: inode.data for path, inode in files.get_files().items() if path.startswith(prefix)}
    simulation.scheduler.ignored_checkers.add("P2")  # The test itself removes every copy.
    for host in replicas:
        host.kill()
        for path in backup:
            host.disk.files.remove(path)
        host.disk.files.sync_directory("archive")
    for path, content in backup.items():
        files.create(path)
        files.write(path, 0, content)
    for host in replicas:
        host.start()

    simulation.run_until(
        lambda: len(simulation.list_round_replicas(round_number)) >= 3, 2.5 * CHECK_SECONDS, "the third copy"
    )
