"""Seeded orders of peers that are identical on every peer."""

from collections.abc import Iterable

_MASK = 2**64 - 1


def mix_seed(seed: int, value: int) -> int:
    """Return a well-mixed 64-bit value (the SplitMix64 finalizer). Part of the wire protocol."""
    mixed = (seed + (value + 1) * 0x9E3779B97F4A7C15) & _MASK
    mixed = ((mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9) & _MASK
    mixed = ((mixed ^ mixed >> 27) * 0x94D049BB133111EB) & _MASK
    return mixed ^ mixed >> 31


def get_shuffle_key(seed: int, peer_id: int) -> int:
    """Return the value by which shuffle_peers sorts peer_id."""
    return mix_seed(mix_seed(0, seed), peer_id)


def shuffle_peers(peer_ids: Iterable[int], seed: int) -> list[int]:
    seed = mix_seed(0, seed)
    return sorted(peer_ids, key=lambda peer_id: mix_seed(seed, peer_id))
