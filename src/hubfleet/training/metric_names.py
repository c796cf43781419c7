"""Gives the metrics of an adapter's evaluation and training distinct names."""

from collections.abc import Collection, Mapping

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
        name = preferred_names[key]
        while name in used_names:
            name = prefix + name
        names[key] = name
        used_names.add(name)
    return names
