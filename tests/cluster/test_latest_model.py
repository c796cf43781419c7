"""The latest committed model at its stable path, as an inference program reads it."""

import ctypes
import hashlib
import mmap
import os
import subprocess
import time
from contextlib import suppress

import pytest

from tests.cluster.workload import wait_until


def get_model_path(workload, name):
    return workload.fleet.stores[name].path / "model.safetensors"


def wait_for_model_file(workload, name, model_hash):
    def has_model():
        with suppress(FileNotFoundError):
            return hashlib.sha256(get_model_path(workload, name).read_bytes()).hexdigest() == model_hash

    wait_until(has_model, f"{name} publishes the model {model_hash}")


@pytest.fixture
def overlay_directory(tmp_path, tmp_path_factory):
    """Mount overlayfs, the file system of a container, on tmp_path."""
    layers = [f"{name}dir={tmp_path_factory.mktemp(name)}" for name in ("lower", "upper", "work")]
    if subprocess.run(["mount", "-t", "overlay", "-o", ",".join(layers), "overlay", tmp_path]).returncode:
        pytest.skip("overlayfs cannot be mounted")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def map_model_file(path):
    """Close the descriptor, as safetensors does. The mmap module would keep a duplicate of it."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with path.open("rb") as file:
        size = os.fstat(file.fileno()).st_size
        arguments = ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0)
        return (ctypes.c_char * size).from_address(libc.mmap(None, *arguments))


@pytest.mark.parametrize("directory_fixture", ["tmp_path", "overlay_directory"])
def test_stable_path_follows_rounds_and_never_changes_under_a_reader(request, directory_fixture):
    request.getfixturevalue(directory_fixture)
    create_workload = request.getfixturevalue("create_workload")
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
        mappings.append(map_model_file(get_model_path(workload, name)))

    # Enough rounds for the peers outside the archive to retire the mapped file and to reuse one.
    last_hash = client.get_round(workload.run_rounds(8)).model_hash

    assert last_hash != model_hash
    for name, mapping in zip(fleet.names, mappings, strict=True):
        wait_for_model_file(workload, name, last_hash)
        assert hashlib.sha256(mapping).hexdigest() == model_hash


@pytest.mark.parametrize("is_stopped", [False, True])
def test_overwriting_the_stable_path_on_every_box_harms_no_round(create_workload, is_stopped):
    workload = create_workload()
    fleet = workload.fleet
    client = fleet.clients[fleet.names[0]]
    last_round = workload.run_rounds(2)
    model_hash, older_model = client.get_round(last_round).model_hash, client.get_model_file(0)
    for name in fleet.names:
        wait_for_model_file(workload, name, model_hash)
    if is_stopped:
        fleet.stop(*fleet.names)

    for name in fleet.names:
        get_model_path(workload, name).write_bytes(older_model)

    if is_stopped:
        fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)
    assert len(client.get_holders(last_round)) == 5
    for name in fleet.names:  # After a start, or else after the next round, which is empty.
        wait_for_model_file(workload, name, model_hash)
    workload.verify_history()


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
