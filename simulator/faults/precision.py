"""The fleets that are compact, or can become so."""

import random
from dataclasses import replace

import msgspec

from hubfleet.ledger.roster import Precision
from promise_check.rounding import MAX_EXACT_VALUE_COUNT
from simulator.config import FleetConfig

COMPACT_PROBABILITY = 0.8


def draw_precision(config: FleetConfig, rng: random.Random) -> FleetConfig:
    """Return config with a dense tensor. A fleet that starts exact has spares, and so an operator."""
    count = MAX_EXACT_VALUE_COUNT + rng.choice((1, rng.randint(1, 3 * MAX_EXACT_VALUE_COUNT)))
    settings = config.settings
    if rng.random() < COMPACT_PROBABILITY or not config.spare_site_indexes:
        settings = msgspec.structs.replace(settings, precision=Precision.COMPACT)
    return replace(config, settings=settings, dense_value_count=count)
