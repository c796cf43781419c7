"""Gives the metrics of an adapter's evaluation and training distinct names."""

import zlib
from collections.abc import Collection, Mapping

from hubfleet.aggregation.manifest import MAX_METRIC_NAME_LENGTH

TRAINING_PREFIX = "train_"


def assign_unique_names(
    preferred_names: Mapping[str, str], reserved_names: Collection[str], prefix: str = TRAINING_PREFIX
) -> dict[str, str]:
    """Map each key to its preferred name, with prefix repeated until that is unused.

    A key that is its own preferred name has priority. The result does not depend on the order of the keys.
    """
    names: dict[str, str] = {}
    used_names = set(reserved_names)
    for key in sorted(preferred_names, key=lambda key: (preferred_names[key] != key, str(key))):
        full_name = preferred_names[key]
        while (name := key if full_name == key else _shorten_name(full_name)) in used_names:
            full_name = prefix + full_name
        names[key] = name
        used_names.add(name)
    return names


def convert_name(name: object) -> str:
    """Return a name that an update can have."""
    text = str(name)
    return _shorten_name(text if text.isprintable() else text.encode("unicode_escape").decode())


def _shorten_name(name: str) -> str:
    """Replace the end of a name that exceeds MAX_METRIC_NAME_LENGTH with a checksum of the whole name."""
    if len(name) <= MAX_METRIC_NAME_LENGTH:
        return name
    suffix = f"_{zlib.crc32(name.encode()):08x}"
    return name[: MAX_METRIC_NAME_LENGTH - len(suffix)] + suffix
