"""Seeded random and truncated frames and store files never crash a peer."""

import random

import pytest

from simulator import FleetConfig, Simulation, create_sites

CONFIG = FleetConfig(create_sites(3, 2, 2))


def truncate_bytes(data, rng):
    return data[: rng.randrange(len(data))] if data else b""


def randomize_bytes(data, rng):
    return rng.randbytes(rng.randint(1, 2 * len(data) + 1))


def extend_bytes(data, rng):
    return data + rng.randbytes(rng.randint(1, 64))


MUTATIONS = [truncate_bytes, randomize_bytes, extend_bytes]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("mutate", MUTATIONS)
def test_malformed_frames_break_no_promise(seed, mutate):
    """Damage the header or the payload of real frames, and deliver them while their round is still open."""
    rng = random.Random(seed)
    frames = []

    def record_frame(source_id, destination_id, header, payload):
        frames.append((source_id, destination_id, header, bytes(payload)))

    with Simulation(CONFIG, seed) as simulation:
        simulation.start_all()
        injected_count = 0
        simulation.network.taps.append(record_frame)
        while simulation.history.latest_round < 4:
            simulation.run_for(0.25)
            for source_id, destination_id, header, payload in frames:
                if payload and rng.random() < 0.7:
                    frame = header, mutate(payload, rng)
                else:
                    frame = mutate(header, rng), payload
                simulation.network.inject_frames(source_id, destination_id, [frame])
            injected_count += len(frames)
            frames.clear()
        simulation.network.taps.clear()
        assert injected_count > 500
        simulation.finish()


@pytest.mark.parametrize("directory", ["", "rounds", "archive", "updates"])
@pytest.mark.parametrize("mutate", MUTATIONS)
def test_malformed_store_files_break_no_promise(directory, mutate):
    rng = random.Random(directory)
    with Simulation(CONFIG) as simulation:
        simulation.start_all()
        simulation.wait_for_round(4, simulation.hosts)
        for host in simulation.hosts[:2]:

            def list_paths(host=host):
                return [path for path in host.disk.files.get_files() if path.rpartition("/")[0] == directory]

            simulation.run_until(list_paths, 600, f"a file in {directory!r}")
            host.kill()
            for path in list_paths():
                host.corrupt_file(path, mutate(host.disk.files.get_file(path).data, rng))
            host.start()
        simulation.finish()
