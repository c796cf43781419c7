"""The record hashes of the models that a Client has returned, since a recovery can use a round number again."""

from typing import NamedTuple

ROUND_COUNT = 4096
"""The download of a round evicts the hash of a round whose number differs by a multiple of this."""


class _Entry(NamedTuple):
    round: int
    record_hash: str
    is_answered: bool


def _get_index(round_number: int) -> int:
    """A round_number of another type raises nothing here, since the peer's error describes it."""
    return hash(round_number) % ROUND_COUNT


class BaseHashes:
    """A hash stays until its round's update or skip is answered: the program may still be training on that model."""

    def __init__(self) -> None:
        self._entries: dict[int, _Entry] = {}

    def _find_entry(self, round_number: int) -> _Entry | None:
        entry = self._entries.get(_get_index(round_number))
        return entry if entry and entry.round == round_number else None

    def find_hash(self, round_number: int) -> str | None:
        entry = self._find_entry(round_number)
        return entry.record_hash if entry else None

    def add_download(self, round_number: int, record_hash: str) -> None:
        entry = self._find_entry(round_number)
        if entry is None or (entry.is_answered and entry.record_hash != record_hash):
            self._entries[_get_index(round_number)] = _Entry(round_number, record_hash, False)

    def mark_answered(self, round_number: int) -> None:
        if entry := self._find_entry(round_number):
            self._entries[_get_index(round_number)] = entry._replace(is_answered=True)
