"""The rounds that keep their parent's model share one file, also after a repair, and damage to it is found once."""

import pytest

from hubfleet.archive import check_schedule
from hubfleet.ledger.roster import Settings
from hubfleet.store.files import StoreFiles, format_model_name
from simulator import Simulation, store
from tests.simulation.test_scenarios import create_config, start_fleet

EMPTY_ROUNDS = range(10, 50)


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr(check_schedule, "SAMPLE_ROUND_COUNT", 8)
    monkeypatch.setattr(check_schedule, "NEWEST_ROUND_COUNT", 3)
    settings = Settings(round_period=0.0, collect_timeout=6.0)
    with Simulation(create_config(2, 2, 1, settings=settings, training_time=0.1)) as simulation:
        start_fleet(simulation, 2)
        simulation.workload.is_submitting = False
        simulation.wait_for_round(EMPTY_ROUNDS.stop + 4, simulation.hosts)
        yield simulation


def list_archived_models(host):
    """Return the inode of each archived model of EMPTY_ROUNDS, by path."""
    return {
        path: inode
        for path, inode in host.disk.files.get_files().items()
        if path.startswith("archive/") and (key := store.parse_model_path(path)) and key[0] in EMPTY_ROUNDS
    }


@pytest.mark.parametrize("delay", [0.0, 7.0, 14.0])
def test_wiped_replica_of_empty_rounds_stores_their_model_at_most_twice(simulation, delay):
    simulation.run_for(delay)
    (host := simulation.hosts[1]).wipe_disk()
    host.start()

    simulation.run_until(lambda: len(list_archived_models(host)) == len(EMPTY_ROUNDS), 120.0, "the repair")

    assert len(set(list_archived_models(host).values())) <= 2


def test_start_hashes_a_damaged_shared_file_once_and_the_repair_shares_a_new_one(simulation, monkeypatch):
    host, hashed_rounds, check_hash = simulation.hosts[1], [], StoreFiles.check_hash

    def record_hash(files, round_number, sha256):
        if files is host.peer.components.store.files and not host.peer.components.context.is_store_open:
            hashed_rounds.append(round_number)
        check_hash(files, round_number, sha256)

    host.kill()
    (damaged_inode,) = set(list_archived_models(host).values())
    host.flip_bit(next(iter(list_archived_models(host))))
    monkeypatch.setattr(StoreFiles, "check_hash", record_hash)
    host.start()
    simulation.run_until(
        lambda: damaged_inode not in list_archived_models(host).values(), 120.0, "the repair"
    )

    assert 1 <= len(hashed_rounds) <= 4
    assert len(set(list_archived_models(host).values())) <= 2


def test_empty_rounds_share_a_new_file_before_the_damage_of_the_old_one_is_recorded(simulation):
    host, model = (
        simulation.hosts[1],
        simulation.call_peer(simulation.hosts[1], lambda peer: peer.get_model(10)),
    )
    round_store, files = host.peer.components.store, host.disk.files
    (sha256,) = round_store.list_models(10)
    first_round = host.ledger.get_sharing_round(10)

    async def write_rounds(peer):
        for number in (20, 21, 22):
            await round_store.remove_round(number, keeps_record=True)
        host.flip_bit(f"archive/{format_model_name(first_round, sha256)}")
        for number in (20, 21, 22):
            await round_store.save_model(number, sha256, model)
        return {files.get_file(f"rounds/{format_model_name(number, sha256)}") for number in (20, 21, 22)}

    assert len(simulation.call_peer(host, write_rounds)) == 1


@pytest.mark.xfail(strict=True, reason="each link to a file is verified by itself", raises=AssertionError)
def test_verification_after_a_disk_error_hashes_a_shared_file_once(simulation, monkeypatch):
    host, hashed_rounds, check_hash = simulation.hosts[1], [], StoreFiles.check_hash
    round_store = host.peer.components.store

    def record_hash(files, round_number, sha256):
        hashed_rounds.extend([round_number] if files is round_store.files else ())
        check_hash(files, round_number, sha256)

    host.flip_bit(store.get_record_paths(1)[1])
    simulation.call_peer(host, lambda _: round_store.read_commit(1, use_cache=False))
    monkeypatch.setattr(StoreFiles, "check_hash", record_hash)
    simulation.run_until(lambda: not round_store.suspect_rounds, 120.0, "the verification")

    assert len(set(hashed_rounds) & set(EMPTY_ROUNDS)) <= 4
