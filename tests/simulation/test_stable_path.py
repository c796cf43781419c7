"""The stable path skips rounds only while they outpace the disk."""

import numpy as np
import pytest

from hubfleet.peer.publisher import MAX_WRITE_INTERVAL_SECONDS, WRITE_INTERVAL_FACTOR
from simulator import Simulation, create_sites, store
from tests.simulation.fleets import create_config, run_to_round

ROUND_COUNT = 12


@pytest.mark.parametrize(
    ("disk_seconds", "value_count", "skips_rounds"), [(0.0, 0, False), (0.5, 0, False), (0.5, 400_000, True)]
)
def test_slow_disk_skips_rounds_of_a_large_model_and_publishes_the_last_one_in_time(
    disk_seconds, value_count, skips_rounds
):
    config = create_config(create_sites(3, 2), training_time=2.0, dense_value_count=value_count)
    with Simulation(config) as simulation:
        host, write_times = simulation.hosts[0], []
        run_to_round(simulation, 1)
        host.disk.min_latency = disk_seconds  # A random latency would make some writes fast.
        simulation.rename_callbacks.append(
            lambda source, path: (
                (source, path) == (host, store.STABLE_PATH) and write_times.append(simulation.now)
            )
        )
        run_to_round(simulation, 1 + ROUND_COUNT)
        if skips_rounds:
            assert np.diff(write_times).min() == pytest.approx(WRITE_INTERVAL_FACTOR * disk_seconds, rel=0.02)
        else:
            assert len(write_times) >= ROUND_COUNT - 1

        simulation.workload.is_submitting = False
        simulation.run_for(20)  # The last round with updates commits.
        simulation.run_for(MAX_WRITE_INTERVAL_SECONDS)
        assert (
            store.hash_model(host.disk.files.get_file(store.STABLE_PATH).data) == host.get_status().model_hash
        )
