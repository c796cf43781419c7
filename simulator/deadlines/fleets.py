"""Draws the sites, link rates, round trips, settings and model size of a fleet for which `init` gives no warning."""

import json
import math
import random
from dataclasses import replace

import msgspec

from hubfleet.cli.roster_warnings import iterate_warnings
from hubfleet.ledger.record import compute_chunk_size
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.layout import Layout
from simulator.config import FleetConfig, Site

MAX_UNSCALED_BYTES = 100_000
MAX_MODEL_BYTES = 80e6
FAST_LINK_MBIT = 100.0
SLOW_UPLINKS_MBIT = (0.128, 0.256, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0)
MAX_DOWNLOAD_SECONDS = 45.0
"""Above the threshold of every warning, so that the fleets reach up to it."""


def get_model_bytes(config: FleetConfig) -> float:
    return 4 * config.value_count * config.byte_scale


def list_warnings(config: FleetConfig, peer_ids: set[int]) -> list[str]:
    """Return what `init` or `members` prints for these peers, with the true link rates and the true model size."""
    count = round(get_model_bytes(config) / 4)
    header = json.dumps({"w": {"dtype": "F32", "shape": [count], "data_offsets": [0, 4 * count]}}).encode()
    unscaled = replace(config, scaled_model_bytes=None)
    members = tuple(member for member in unscaled.create_members() if member.id in peer_ids)
    roster = msgspec.structs.replace(unscaled.create_roster(), members=members)
    return list(iterate_warnings(roster, Layout(len(header).to_bytes(8, "little") + header)))


def draw_config(rng: random.Random) -> FleetConfig:
    """The first site is the slowest. It has one spare host, and so has the last site."""
    slow_sizes, fast_sizes = _draw_site_sizes(rng)
    uplink, round_trip_time = rng.choice(SLOW_UPLINKS_MBIT), rng.choice((0.01, 0.07, 0.07, 0.6))
    is_compact, has_default_times = rng.random() < 0.5, rng.random() < 0.5
    while True:
        downlink = min(FAST_LINK_MBIT, uplink * rng.choice((1, 1, 4, 10)))
        # A round trip is the mean of the values of its two sites.
        sites = [
            Site(size, uplink * factor, downlink * factor, round_trip_time=2 * round_trip_time - 0.01)
            for size, factor in zip(slow_sizes, (1, *rng.choices((1, 2), k=len(slow_sizes) - 1)), strict=True)
        ]
        sites += [Site(size, FAST_LINK_MBIT, FAST_LINK_MBIT, round_trip_time=0.01) for size in fast_sizes]
        is_near_limit = rng.random() < 0.75
        seconds = rng.uniform(15, MAX_DOWNLOAD_SECONDS) if is_near_limit else 15 ** rng.random()
        settings = Settings() if has_default_times else _draw_times(rng)
        if is_compact:
            settings = msgspec.structs.replace(settings, precision=Precision.COMPACT)
        config = _create_config(tuple(sites), settings, min(seconds * downlink * 125_000, MAX_MODEL_BYTES))
        if not list_warnings(config, set(range(config.peer_count))):
            return replace(
                config,
                training_time=rng.choice((1.0, settings.collect_timeout / 4)),
                has_timed_training=rng.random() < 0.5,
            )


def describe_config(config: FleetConfig) -> str:
    sites = ", ".join(
        f"{site.peer_count} on {site.uplink_mbit:g}/{site.downlink_mbit:g}" for site in config.sites
    )
    slowest, last, settings = config.sites[0], config.sites[-1], config.settings
    round_trip_time = ((slowest.round_trip_time or 0) + (last.round_trip_time or 0)) / 2
    model_bytes = get_model_bytes(config)
    return (
        f"{sites} Mbit/s; round trip {1000 * round_trip_time:.0f} ms; {model_bytes / 1000:.0f} kB in "
        f"{model_bytes / 125_000 / (slowest.downlink_mbit or math.inf):.0f} s; "
        f"{'compact' if settings.is_compact else 'exact'}; "
        f"period {settings.round_period:g} s, timeout {settings.collect_timeout:g} s"
    )


def _draw_site_sizes(rng: random.Random) -> tuple[list[int], list[int]]:
    """Return the sizes of the slow sites and of the fast ones. In half of the fleets, a quorum needs a slow site."""
    shape = rng.choice(("minority", "minority", "minority", "majority", "several", "several"))
    fast_sizes = [1] * rng.choice((3, 4) if shape == "minority" else (1, 2, 3))
    if shape == "minority":
        slow_sizes = [rng.choice((1, 1, 2, 3, 4, 6, 9, 13))]
        fast_count = max(slow_sizes[0] + 1, 5)
    elif shape == "majority":
        slow_sizes = [rng.choice((4, 6, 9))]
        fast_count = slow_sizes[0] - 1
    else:
        slow_sizes = rng.choices((1, 2, 3), k=rng.choice((3, 4)))
        fast_count = 0
    for _ in range(fast_count - len(fast_sizes)):
        fast_sizes[rng.randrange(len(fast_sizes))] += 1
    return slow_sizes, fast_sizes


def _draw_times(rng: random.Random) -> Settings:
    return Settings(
        rng.choice((0.0, 5.0, 10.0, 30.0, 60.0, 120.0, 400.0)),
        rng.choice((5.0, 10.0, 30.0, 60.0, 180.0, 500.0)),
    )


def _create_config(sites: tuple[Site, ...], settings: Settings, model_bytes: float) -> FleetConfig:
    value_count = int(min(model_bytes, MAX_UNSCALED_BYTES) // 4)
    peer_count = sum(site.peer_count for site in sites)
    return FleetConfig(
        sites,
        settings,
        irregular_update_probability=0.0,
        coordinates_per_peer=4 if settings.is_compact else value_count // peer_count,
        dense_value_count=value_count * settings.is_compact,
        chunk_count=math.ceil(model_bytes / compute_chunk_size(int(model_bytes))),
        scaled_model_bytes=model_bytes if model_bytes > MAX_UNSCALED_BYTES else None,
        latency_jitter=0.1,
        spare_site_indexes=(0, len(sites) - 1),
    )
