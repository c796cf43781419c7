"""Simulates random fleets with one slow site for which `init` gives no warning, and prints the lag after an outage.

Usage: python -m experiments.thin_site_sweep FIRST_SEED STOP_SEED. Every frame and handshake takes link time.
"""

import random
import sys
from types import SimpleNamespace

import pytest

from hubfleet.cli import roster_warnings
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.provisioning.link_bound import COMPACT_BATCH_SHARE, COMPACT_CHANGE_SHARE
from simulator import FleetConfig, Site, Violation
from tests.simulation import test_thin_links as thin_links


def draw_config(rng: random.Random, patch: pytest.MonkeyPatch) -> FleetConfig:
    size, is_majority, is_compact = (
        rng.choice((1, 2, 4, 6, 9, 13, 20)),
        rng.random() < 0.25,
        rng.random() < 0.5,
    )
    size = min(max(size, 6), 13) if is_majority else size
    fast_sizes = [1] * rng.choice((3, 4))
    for _ in range((size - 1 if is_majority else max(size + 1, 5)) - len(fast_sizes)):
        fast_sizes[rng.randrange(len(fast_sizes))] += 1
    uplink = rng.choice((0.128, 0.128, 0.256, 0.5, 1.0, 2.0))
    shares = (COMPACT_BATCH_SHARE, COMPACT_CHANGE_SHARE) if is_compact else (1, 1)
    while True:
        downlink = uplink * rng.choice((1, 1, 8, 100))
        model_bytes = min(10 ** rng.uniform(0, 1.65) * downlink * 125_000, 2e7)
        times = (
            rng.choice((0.0, 2.0, 5.0, 10.0, 30.0, 60.0, 300.0)),
            rng.choice((2.0, 5.0, 10.0, 30.0, 180.0)),
        )
        settings = Settings(*times, **({"precision": Precision.COMPACT} if is_compact else {}))
        config = thin_links.create_config(Site(size, uplink, downlink), fast_sizes, settings, model_bytes)
        sizes = [model_bytes * share for share in shares]
        patch.setattr(roster_warnings, "estimate_round_sizes", lambda *_, sizes=sizes: sizes)
        roster, layout = (
            FleetConfig(config.sites, settings).create_roster(),
            SimpleNamespace(model_size=model_bytes),
        )
        if not any(roster_warnings.iterate_warnings(roster, layout)):
            return config


def main() -> None:
    patch = pytest.MonkeyPatch()
    thin_links.charge_frames.__wrapped__(patch)
    thin_links.charge_handshakes.__wrapped__(patch)
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        rng = random.Random(seed)
        config = draw_config(rng, patch)
        try:
            with thin_links.run_fleet(config, seed) as (simulation, site, others):
                seconds = 20 + rng.uniform(0, 50 + 2 * config.settings.round_period)
                thin_links.interrupt_link(simulation, site, others, seconds)
                result = f"lag {thin_links.measure_max_lag(simulation, simulation.hosts, 90):.0f} s"
        except Violation as error:
            result = f"FAILED: {str(error)[:60]}"
        site, settings = config.sites[0], config.settings
        print(
            f"{seed}: {site.peer_count} of {config.peer_count} peers on {site.uplink_mbit:g}/{site.downlink_mbit:g}",
            f"Mbit/s, {4 * config.value_count * config.byte_scale / 1000:.0f} kB, compact {settings.is_compact},",
            f"period {settings.round_period:g} s: {result}",
            flush=True,
        )


if __name__ == "__main__":
    main()
