"""Compares batch_bits 8 with 32. See journal/eight-bit-batches.md.

From the repository root:
    python -m experiments.eight_bit_batches links      # simulated uplink bytes and round time
    python -m experiments.eight_bit_batches learning   # error per weight, accuracy and defect recall
"""

import argparse
import statistics
from typing import Literal

import numpy as np
from threadpoolctl import threadpool_limits

from hubfleet.aggregation.eight_bit_codes import dequantize, quantize
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.training.fitting import compute_update, copy_model
from hubfleet.training.synthetic import SyntheticTrainer, create_initial_weights, evaluate_weights
from hubfleet.training.trainer import FitContext
from simulator import FleetConfig, Simulation, Site, create_sites
from simulator.traffic import record_transfers

SEEDS = range(3)
VECTOR_BYTES = 4 * 2**20
MEASURED_ROUND_COUNT = 12
PARAMETER_COUNT = 100_000
TRAINING_ROUND_COUNT = 30
SITE_COUNT, PEERS_PER_SITE = 4, 5


def simulate_link(uplink_mbit: float, batch_bits: Literal[8, 32], seed: int) -> tuple[float, ...]:
    """Return the slow site's payload MB and uplink MB per round, seconds per round, and updates per minute."""
    config = FleetConfig(
        (Site(2, uplink_mbit, 100.0, batch_bits), *create_sites(2, 2, 2)),
        Settings(round_period=0.0, collect_timeout=60.0),
        irregular_update_probability=0.0,
        coordinates_per_peer=VECTOR_BYTES // 4 // 8,
        chunk_count=16,
    )
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(2)
        transfers, uplink = record_transfers(simulation), simulation.network.site_ports[0].sent
        start_time, start_bytes = simulation.now, uplink.byte_count
        rounds = range(3, 3 + MEASURED_ROUND_COUNT)
        simulation.wait_for_round(rounds[-1])
        seconds, uplink_bytes = simulation.now - start_time, uplink.byte_count - start_bytes
        sizes = [item.size for item in transfers if item.is_wan and item.source.site == "s0"]
        payload_bytes = VECTOR_BYTES * sum(sizes)
        simulation.run_until(lambda: rounds[-1] in simulation.history.views, 60, "the last record")
        updates = [update for number in rounds for update in simulation.history.views[number].updates]
        update_count = sum(simulation.hosts_by_name[update.peer].site == "s0" for update in updates)
    per_round = (value / len(rounds) for value in (payload_bytes / 1e6, uplink_bytes / 1e6, seconds))
    return *per_round, 60 * update_count / seconds


def compare_links() -> None:
    print("Simulated. Mean (range) over the seeds.")
    print("uplink Mbit/s | bits | payload MB/round | uplink MB/round | s/round | site updates/min")
    for uplink_mbit in (10.0, 1.0, 0.3):
        for batch_bits in (32, 8):
            columns = zip(*(simulate_link(uplink_mbit, batch_bits, seed) for seed in SEEDS), strict=True)
            cells = [f"{statistics.mean(row):.2f} ({min(row):.2f} to {max(row):.2f})" for row in columns]
            print(uplink_mbit, batch_bits, *cells, sep=" | ", flush=True)


def train_model(batch_bits: int, seed: int) -> None:
    """Run federated averaging with every site's batch at batch_bits, and print the scores and errors."""
    model = encode_weights(create_initial_weights(PARAMETER_COUNT, seed))
    layout = Layout(extract_header(model))
    sites = [
        [SyntheticTrainer(f"{site}-{index}", site, {"seed": seed}) for index in range(PEERS_PER_SITE)]
        for site in (f"yard{index:03}" for index in range(SITE_COUNT))
    ]
    errors = []
    for base_round in range(TRAINING_ROUND_COUNT):
        context, batches = FitContext(base_round, "peer", "site"), []
        for trainers in sites:
            updates = [
                compute_update(item, layout, context, model, copy_model(model), None) for item in trainers
            ]
            sample_count = sum(update.sample_count for update in updates)
            batch = layout.sum_weighted(
                0, [(item.sample_count / sample_count, item.vector) for item in updates]
            )
            if batch_bits == 8:
                exact = np.frombuffer(batch, np.float32)
                batch = dequantize(layout, 0, len(batch), quantize(layout, 0, len(batch), 0, batch))
                error = np.frombuffer(batch, np.float32) - exact
                errors.append((error.std(), abs(error).max(), np.linalg.norm(error) / np.linalg.norm(exact)))
            batches.append((sample_count, batch))
        total_count = sum(count for count, _ in batches)
        delta = layout.sum_weighted(0, [(count / total_count, batch) for count, batch in batches])
        model = layout.apply_delta(model, delta, base_round + 1)
        if base_round + 1 in (10, TRAINING_ROUND_COUNT):
            scores = evaluate_weights(layout.decode_weights(model))
            cells = [f"{name} {value:.4f}" for name, value in scores.items()]
            print(f"seed {seed}, {batch_bits} bits, round {base_round + 1}:", *cells, flush=True)
    if errors:
        deviations, maxima, ratios = np.array(errors).T
        print(
            f"  error per weight of a batch: RMS {np.sqrt(np.mean(deviations**2)):.2e}, maximum {maxima.max():.2e}; "
            f"L2 error / L2 norm: mean {ratios.mean():.2%}, maximum {ratios.max():.2%}"
        )


def compare_learning() -> None:
    for seed in SEEDS:
        for batch_bits in (32, 8):
            train_model(batch_bits, seed)


if __name__ == "__main__":
    comparisons = {"links": compare_links, "learning": compare_learning}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparison", choices=comparisons)
    with threadpool_limits(1):
        comparisons[parser.parse_args().comparison]()
