"""The latest committed model at its stable path, as an inference program reads it."""

import hashlib
import mmap
import time
from contextlib import suppress

from tests.cluster.workload import wait_until


def get_model_path(workload, name):
    return workload.fleet.stores[name].path / "model.safetensors"


def wait_for_model_file(workload, name, model_hash):
    def has_model():
        with suppress(FileNotFoundError):
            return hashlib.sha256(get_model_path(workload, name).read_bytes()).hexdigest() == model_hash

    wait_until(has_model, f"{name} publishes the model {model_hash}")


def test_stable_path_follows_rounds_and_never_changes_under_a_reader(create_workload):
    workload = create_workload(peer_count=8)
    fleet = workload.fleet
    client = fleet.clients[fleet.names[0]]
    for name in fleet.names:
        wait_for_model_file(workload, name, client.get_round(0).model_hash)
    model_hash = client.get_round(workload.run_rounds(2)).model_hash
    mappings = []
    for name in fleet.names:
        wait_for_model_file(workload, name, model_hash)
        assert get_model_path(workload, name).stat().st_mode & 0o777 == 0o644
        with get_model_path(workload, name).open("rb") as file:
            mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))

    # Enough rounds for the peers outside the archive to retire the mapped file and to reuse one.
    last_hash = client.get_round(workload.run_rounds(8)).model_hash

    assert last_hash != model_hash
    for name, mapping in zip(fleet.names, mappings, strict=True):
        wait_for_model_file(workload, name, last_hash)
        assert hashlib.sha256(mapping).hexdigest() == model_hash


def test_isolated_peer_publishes_the_round_that_it_holds(create_workload):
    workload = create_workload()
    fleet, name = workload.fleet, workload.fleet.names[0]
    workload.run_rounds(2)
    fleet.kill(*fleet.names[1:])
    wait_until(lambda: workload.get_status(name).state == "isolated", "the peer is isolated")
    model_hash = workload.get_status(name).model_hash
    fleet.kill(name)
    get_model_path(workload, name).unlink()

    fleet.start(name)

    wait_for_model_file(workload, name, model_hash)


def test_wiped_peer_publishes_no_model_until_it_has_caught_up(create_workload):
    workload = create_workload()
    fleet, name = workload.fleet, workload.fleet.names[0]
    model_hash = fleet.clients[name].get_round(workload.run_rounds(2)).model_hash
    fleet.kill(*fleet.names)
    fleet.stores[name].wipe()

    fleet.start(name)

    wait_until(lambda: fleet.stores[name].has_candidate(0), "the wiped peer stores round 0")
    time.sleep(1)
    assert not get_model_path(workload, name).exists()
    fleet.start(*fleet.names[1:])
    wait_for_model_file(workload, name, model_hash)
