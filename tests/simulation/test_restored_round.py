"""The operator copies a missing round into archive/ of a member."""

import pytest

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
