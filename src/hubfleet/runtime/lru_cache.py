"""A least-recently-used cache with a limit on the total size of its values."""

from collections.abc import Callable
from typing import Generic, TypeVar

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


class LruCache(Generic[KeyT, ValueT]):
    def __init__(self, max_bytes: int, get_size: Callable[[ValueT], int]) -> None:
        self._max_bytes = max_bytes
        self._get_size = get_size
        self._values: dict[KeyT, ValueT] = {}  # The least recently used comes first.
        self._total_bytes = 0

    def get(self, key: KeyT) -> ValueT | None:
        if key in self._values:
            self._values[key] = self._values.pop(key)
        return self._values.get(key)

    def put(self, key: KeyT, value: ValueT) -> None:
        if key in self._values:
            self._evict_key(key)
        self._values[key] = value
        self._total_bytes += self._get_size(value)
        while self._total_bytes > self._max_bytes:
            self._evict_key(next(iter(self._values)))

    def _evict_key(self, key: KeyT) -> None:
        self._total_bytes -= self._get_size(self._values.pop(key))
