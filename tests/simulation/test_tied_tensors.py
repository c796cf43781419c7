"""Tied tensors are equal parts of the vector. They stay bit-equal wherever the chunks of the batches are held."""

import asyncio
from operator import methodcaller

import numpy as np

from hubfleet.coordinator.round_content import RoundContent
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import decode_file
from simulator import Simulation, Site
from simulator.workload import Workload
from tests.simulation.fleets import create_config, run_to_round

COPY_COUNT = 4
"""The copies of one weight are in different shards of the 3 hubs."""


def record_shard_maps(monkeypatch):
    """Return a dictionary that receives, for each round, the replicas of each group of batches in chunk order."""
    shard_maps, build_request = {}, RoundContent.build_request

    def record_request(content, hub):
        request = build_request(content, hub)
        shard_maps[request.round] = {tuple(replica for replica, _ in item) for item, _ in request.groups}
        return request

    monkeypatch.setattr(RoundContent, "build_request", record_request)
    return shard_maps


def test_tied_tensors_stay_equal_with_a_late_batch_and_a_moved_batch(monkeypatch):
    """A round lasts 30 s. The upload of the first site takes 75 s, and that of the second 45 s."""
    sites = Site(2, 0.33, 100.0), Site(2, 0.56, 100.0), *[Site(1, 100.0, 100.0)] * 8
    settings = Settings(round_period=0.0, collect_timeout=30.0, hub_count=3)
    config = create_config(sites, settings=settings, coordinates_per_peer=2**16)
    shard_maps, rng = record_shard_maps(monkeypatch), np.random.default_rng(0)
    monkeypatch.setattr(Workload, "_run_trainer", lambda workload, host: asyncio.sleep(0))
    with Simulation(config, 0) as simulation:
        simulation.monitor.checkers.remove(
            simulation.monitor.exactly_once
        )  # It knows only Workload's updates.
        late, moved, others = simulation.hosts[:2], simulation.hosts[2:4], simulation.hosts[4:]

        def submit_updates(base_round, hosts):
            """Return the ids of the hubs of the round."""
            for host in hosts:
                vector = np.tile(rng.standard_normal(config.coordinate_count // COPY_COUNT, "f4"), COPY_COUNT)
                simulation.call_peer(host, methodcaller("submit_update", base_round, 10, vector.tobytes()))
            return tuple(simulation.hosts_by_name[name].id for name in others[0].get_status().hubs)

        simulation.start_all()
        simulation.run_for(3.0)
        first_hubs = submit_updates(0, late + others)
        run_to_round(simulation, 1)
        second_hubs = submit_updates(1, moved + others)
        run_to_round(simulation, 2)
        third_hubs = submit_updates(2, others)
        lost_hub = next(hub for hub in second_hubs if hub not in first_hubs + third_hubs)
        simulation.hosts[lost_hub].lose_power()
        simulation.wait_for_round(3, late)
        model = simulation.call_peer(late[0], lambda peer: peer.get_model(3))

    moved_replicas = tuple(
        new if old == lost_hub else old for old, new in zip(second_hubs, third_hubs, strict=True)
    )
    assert shard_maps[3] == {first_hubs, moved_replicas, third_hubs}
    assert len(shard_maps[3]) == 3
    (weights,) = decode_file(model).values()
    assert weights.all()
    assert len({copy.tobytes() for copy in np.split(weights, COPY_COUNT)}) == 1
