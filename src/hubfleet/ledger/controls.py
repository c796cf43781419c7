"""The pins and the config after a change, and the limits on them. No I/O."""

import json
import math
from collections.abc import Container, Mapping
from typing import TypeAlias

import msgspec

from hubfleet.ledger.roster import ALL_SITES, Config

MAX_CONFIG_BYTES = 4096
"""Of one site's values as JSON, which must fit into an HTTP header."""
MAX_TOTAL_CONFIG_BYTES = 2 * 2**20
"""Of Roster.config as MessagePack."""

ConfigPatch: TypeAlias = dict[str, dict[str, bool | int | float | str | None]]
"""New values by site or ALL_SITES, and by key. None removes a key."""


def merge_pins(pins: dict[str, int], changed: Mapping[str, int | None]) -> dict[str, int]:
    """Return Roster.pins after a Change with the pins changed."""
    merged = changed if ALL_SITES in changed else {**pins, **changed}
    return {site: number for site, number in sorted(merged.items()) if number is not None}


def select_pins(pins: Mapping[str, int], sites: Container[str]) -> dict[str, int]:
    """Return pins without those of other sites than sites. A pin ends with the last member of its site."""
    return {site: number for site, number in pins.items() if site == ALL_SITES or site in sites}


def check_prune(pins: Mapping[str, int], pruned_round_count: int) -> None:
    for site, number in pins.items():
        if number < pruned_round_count:
            raise ValueError(f"round {number} is pinned for {site or 'all sites'}, so it cannot be pruned")


def merge_config(config: dict[str, Config], patch: ConfigPatch) -> dict[str, Config]:
    """Return Roster.config after a Change with patch."""
    merged = config | {
        site: {key: value for key, value in {**config.get(site, {}), **values}.items() if value is not None}
        for site, values in patch.items()
    }
    return {site: values for site, values in sorted(merged.items()) if values}


def compute_config_patch(old: dict[str, Config], new: dict[str, Config]) -> ConfigPatch:
    """Return the smallest patch that turns old into new. repr tells 1, 1.0 and True apart."""
    patch: ConfigPatch = {}
    for site in sorted({*old, *new}):
        old_values, values = old.get(site, {}), new.get(site, {})
        if keys := [key for key in old_values | values if repr(old_values.get(key)) != repr(values.get(key))]:
            patch[site] = {key: values.get(key) for key in keys}
    return patch


def select_config(config: dict[str, Config], site: str) -> Config:
    """Return the values that the trainers of site get."""
    return config.get(ALL_SITES, {}) | config.get(site, {})


def check_config(old: dict[str, Config], new: dict[str, Config]) -> None:
    """Raise ValueError if new breaks a limit. An earlier release may have committed such an old, which may shrink."""
    if len(msgspec.msgpack.encode(new)) > max(MAX_TOTAL_CONFIG_BYTES, len(msgspec.msgpack.encode(old))):
        raise ValueError(f"the config of all sites together exceeds {MAX_TOTAL_CONFIG_BYTES} bytes")
    for site in sorted({ALL_SITES, *new, *old}):
        size = len(json.dumps(select_config(new, site)))
        if size > MAX_CONFIG_BYTES and size > len(json.dumps(select_config(old, site))):
            raise ValueError(
                f"the config of {site or 'all sites'} has {size} bytes as JSON, and the limit is {MAX_CONFIG_BYTES}"
            )
    for site, values in new.items():
        for key, value in values.items():
            if repr(value) == repr(old.get(site, {}).get(key)):
                continue
            if not (key and key.isprintable()) or key != key.strip() or "=" in key:
                raise ValueError(f"a config key must be printable, without '=' or outer spaces, not {key!r}")
            if isinstance(value, float) and not math.isfinite(value):
                raise ValueError(f"the config value of {key!r} must be finite, not {value}")
