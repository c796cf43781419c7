"""The stable path skips rounds only while they outpace the disk."""

import pytest

from hubfleet.peer.publisher import MAX_WRITE_INTERVAL_SECONDS
from simulator import Simulation, create_sites, store
from tests.simulation.fleets import create_config, run_to_round

ROUND_COUNT = 12


@pytest.mark.parametrize("disk_seconds", [0.0, 0.5])
def test_slow_disk_skips_rounds_and_publishes_the_last_one_in_time(disk_seconds):
    with Simulation(create_config(create_sites(3, 2), training_time=2.0)) as simulation:
        host, paths = simulation.hosts[0], []
        run_to_round(simulation, 1)
        host.disk.min_latency = disk_seconds  # A random latency would make some writes fast.
        simulation.rename_callbacks.append(lambda source, path: source is host and paths.append(path))
        run_to_round(simulation, 1 + ROUND_COUNT)
        assert (paths.count(store.STABLE_PATH) >= ROUND_COUNT - 1) == (not disk_seconds)

        simulation.workload.is_submitting = False
        simulation.run_for(20)  # The last round with updates commits.
        simulation.run_for(MAX_WRITE_INTERVAL_SECONDS)
        assert (
            store.hash_model(host.disk.files.get_file(store.STABLE_PATH).data) == host.get_status().model_hash
        )
