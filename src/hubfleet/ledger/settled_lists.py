"""For each owner, the highest base rounds below the staleness window whose keys are settled.

A key below the window is open unless it is in its owner's list, or below a full list. So only the owner's own later
updates close a key, and the owner refuses those that would: see updates/pending_keys.py and spec/keys.pml.
"""

from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import TypeAlias

LIST_LENGTH = 24
"""Part of the store format."""

SettledLists: TypeAlias = tuple[tuple[int, ...], ...]
"""By peer id, the runs of consecutive base rounds: the gap before each run, and then its length."""


def list_base_rounds(lists: SettledLists, peer_id: int) -> list[int]:
    """Return the list of peer_id, in ascending order."""
    return _decode_runs(lists[peer_id] if peer_id < len(lists) else ())


def is_open_below_window(lists: SettledLists, peer_id: int, base_round: int) -> bool:
    base_rounds = list_base_rounds(lists, peer_id)
    return base_round not in base_rounds and (len(base_rounds) < LIST_LENGTH or base_round > base_rounds[0])


def add_keys(lists: SettledLists, owners_by_base_round: Mapping[int, Iterable[int]]) -> SettledLists:
    """The result does not depend on the order of the keys."""
    result = list(lists)
    for base_round, owners in owners_by_base_round.items():
        for peer_id in owners:
            result += [()] * (peer_id + 1 - len(result))
            result[peer_id] = _insert_base_round(result[peer_id], base_round)
    return tuple(result)


@lru_cache(maxsize=256)  # Most owners have the same list.
def _insert_base_round(runs: tuple[int, ...], base_round: int) -> tuple[int, ...]:
    return _encode_runs(sorted([*_decode_runs(runs), base_round])[-LIST_LENGTH:])


def _encode_runs(base_rounds: Iterable[int]) -> tuple[int, ...]:
    runs: list[int] = []
    stop_round = 0
    for base_round in base_rounds:
        if runs and base_round == stop_round:
            runs[-1] += 1
        else:
            runs += base_round - stop_round, 1
        stop_round = base_round + 1
    return tuple(runs)


def _decode_runs(runs: tuple[int, ...]) -> list[int]:
    base_rounds: list[int] = []
    stop_round = 0
    for gap, length in zip(runs[::2], runs[1::2], strict=True):
        stop_round += gap + length
        base_rounds += range(stop_round - length, stop_round)
    return base_rounds
