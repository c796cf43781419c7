"""Simulates the spread of a delta of 7.7 MB in 306 chunks, and prints the seconds from its announcement.

Usage: python -m experiments.delta_spread benchmarks/fleets/sites-1000.csv
The simulator has no CPU time and no TCP slow start. send_delay stands for busy machines.
"""

import csv
import logging
from collections import defaultdict
from pathlib import Path
from unittest import mock

import numpy as np
import typer

from hubfleet.dissemination import disseminator
from hubfleet.ledger.roster import Settings
from hubfleet.runtime.milestones import Milestone
from hubfleet.transport.transfer_engine import TransferEngine
from simulator import FleetConfig, Site
from simulator.large_fleet import LargeSimulation

DELTA_BYTES, CHUNK_COUNT, COMPRESSION_RATIO = 7.7e6, 306, 10


def read_sites(path: Path, max_site_size: int, large_site_count: int) -> tuple[Site, ...]:
    return tuple(
        Site(
            min(int(row["peer_count"]), max_site_size if index >= large_site_count else 100),
            float(row["uplink_mbit"]),
            float(row["downlink_mbit"]),
            round_trip_time=float(row["rtt_ms"]) / 1000,
            is_outbound_only=float(row["uplink_mbit"]) <= 15,
        )
        for index, row in enumerate(csv.DictReader(path.open()))
    )


def main(
    sites_file: Path,
    max_site_size: int = 3,
    large_site_count: int = 0,
    hub_count: int = 5,
    round_period: float = 0.0,
    send_delay: float = 0.015,
    last_round: int = 4,
    seed: int = 0,
) -> None:
    config = FleetConfig(
        read_sites(sites_file, max_site_size, large_site_count),
        Settings(round_period=round_period, hub_count=hub_count),
        training_time=0.1,
        irregular_update_probability=0.0,
        coordinates_per_peer=1,
        dense_value_count=64 * CHUNK_COUNT,
        chunk_count=CHUNK_COUNT,
        scaled_model_bytes=DELTA_BYTES,
        lan_mbit=1000.0,
        status_sample_heartbeats=10,
        round_view_stride=1000,
    )
    create_engine, start_times, times = TransferEngine.__init__, {}, defaultdict(dict)
    set_candidate = disseminator.ModelDisseminator.set_candidate

    def create_compact_engine(engine, messenger, is_in_site, model_size, *arguments):
        create_engine(engine, messenger, is_in_site, COMPRESSION_RATIO * model_size, *arguments)

    def record_candidate(self, *arguments):
        start_times.setdefault(self._context.ledger.round + 1, simulation.now)
        set_candidate(self, *arguments)

    def record_milestone(milestone, round_number, size=0):
        if milestone == Milestone.DOWNLOADED:
            times[round_number].setdefault(disseminator.asyncio.get_running_loop().name, simulation.now)

    with (
        mock.patch.object(TransferEngine, "__init__", create_compact_engine),
        mock.patch.object(disseminator.ModelDisseminator, "set_candidate", record_candidate),
        mock.patch.object(disseminator, "log_milestone", record_milestone),
        LargeSimulation(config, seed) as simulation,
    ):
        logging.disable(logging.WARNING)
        simulation.allow_several_histories()
        for port in simulation.network.peer_ports:
            port.send_delay = send_delay
        simulation.start_all()
        simulation.wait_for_round(last_round, simulation.hosts)
    by_rate = defaultdict(list)
    for number in range(2, last_round + 1):
        for host in simulation.hosts:
            site = config.sites[config.site_indexes[host.id]]
            seconds = times[number].get(host.name, np.inf) - start_times[number]
            by_rate[f"{site.uplink_mbit:g}/{site.downlink_mbit:g}"].append(seconds)
    for rate, seconds in sorted(by_rate.items()):
        print(f"{rate:>8} Mbit/s: 50%, 90%, last", np.round(np.quantile(seconds, [0.5, 0.9, 1]), 2).tolist())


if __name__ == "__main__":
    typer.run(main)
