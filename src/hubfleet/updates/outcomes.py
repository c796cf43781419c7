"""Derives from the records the outcome of an update whose key is no longer open.

An expired update is in no record, so every round in which its key was open must be ruled out. Each round's replica
answers with the keys that the record settles: 500 bytes for 4,000 updates, against 100 KB for the record. These
answers are cached, and only the record that settles the key is fetched.
"""

from collections.abc import Callable
from itertools import chain, islice
from typing import TypeAlias

from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit
from hubfleet.ledger.record import EncodedRecord, RoundNumber, UpdateKey, index_keys
from hubfleet.ledger.replacement import REPLACED_REASON
from hubfleet.ledger.round_ranges import contains_round, list_abandoned_ranges
from hubfleet.ledger.settled_lists import LIST_LENGTH, is_open_below_window
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.lru_cache import LruCache
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.views import UpdateView

MAX_SCAN_WIDTH = 16
CACHE_BYTES = 8 * 2**20
_OBJECT_BYTES = 256  # An upper estimate of Python's overhead for one dictionary or item.

KeyIndex: TypeAlias = dict[RoundNumber, bytes]
"""For each base round, the bitmap of the peers whose update one record settles."""


class GetKeyIndex(Message, frozen=True):
    round: RoundNumber
    timeline_id: bytes


def build_key_index(record: EncodedRecord) -> KeyIndex:
    bitmaps = index_keys([*record.updates, *(item.update for item in record.body.rejections)])
    return {base_round: encode_bitmap(bitmap) for base_round, bitmap in bitmaps.items()}


class UpdateOutcomes:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        history: History,
        has_quorum_contact: Callable[[], bool],
    ) -> None:
        self._has_quorum_contact = has_quorum_contact
        self._context = context
        self._store = store
        self._history = history
        self._cache = LruCache[GetKeyIndex, KeyIndex](CACHE_BYTES, _estimate_size)
        context.messenger.serve(GetKeyIndex, self._serve_index)

    async def find_outcome(self, update_id: str, key: UpdateKey, open_round: int = 0) -> UpdateView:
        """open_round is a round after which key was known to be open. Raises PrunedError or UnavailableError."""
        ledger = self._context.ledger
        peer_id, base_round = key
        replacement_round = min(
            (item for item in ledger.roster.replacement_rounds if item > base_round), default=ledger.round + 1
        )
        if replacement_round <= ledger.round and ledger.settled.is_unsettled(key):
            return UpdateView(ledger.round, "rejected", reason=REPLACED_REASON)
        start_round, oldest_round = max(base_round, open_round) + 1, ledger.roster.oldest_record_round
        rounds = range(max(start_round, oldest_round), ledger.round + 1)
        last_round, later_count, width, is_complete = ledger.round, 0, 1, True
        if base_round < ledger.settled.lowest_open_base_round:
            last_round = ledger.roster.get_last_round(base_round)
        remaining = iter(rounds)
        if is_settled := ledger.settled.is_known_settled(key):  # A late update may be in a recent round.
            remaining = islice(chain.from_iterable(zip(rounds, reversed(rounds), strict=True)), len(rounds))
        errors: list[UnavailableError] = []

        async def fetch_index(round_number: int) -> KeyIndex | None:
            """Only one round settles a key, so an unavailable round matters only if no other has."""
            try:
                return await self._fetch_index(round_number)
            except UnavailableError as error:
                errors.append(error)
                return None

        # A cut-off peer would otherwise wait for the search of every round.
        while not errors or self._has_quorum_contact():
            if not (group := [item for item in islice(remaining, width) if item <= last_round]):
                break
            indexes = await run_concurrently(map(fetch_index, group))
            for round_number, index in zip(group, indexes, strict=True):
                if index is None:
                    is_complete = False
                elif has_bit(decode_bitmap(index.get(base_round, b"")), peer_id):
                    update, reason = (await self._history.fetch_record(round_number)).record.get_outcome(key)
                    if reason := reason if update.id == update_id else "superseded":
                        return UpdateView(ledger.round, "rejected", reason=reason)
                    return UpdateView(ledger.round, "committed", round=round_number)
                elif not is_settled:
                    later_count += _count_later_keys(index, key)
                    if later_count >= LIST_LENGTH:  # They close key once they have left the window.
                        last_round = min(last_round, ledger.roster.get_last_round(round_number - 1))
            width = min(2 * width, MAX_SCAN_WIDTH)
        if errors:
            raise errors[0]
        is_complete = is_complete and not is_settled
        if not (is_complete and (start_round >= oldest_round or await self._was_open_at_prune(key))):
            raise PrunedError(
                f"the rounds that could have settled update {update_id} were pruned or abandoned; "
                f"the oldest round is {oldest_round}"
            )
        # last_round is only an upper bound. If the replacement's record is deleted, key was open at a later prune.
        is_replaced = replacement_round <= last_round and (
            replacement_round < oldest_round or await self._is_open_in_record(key, replacement_round)
        )
        return UpdateView(ledger.round, "rejected", reason=REPLACED_REASON if is_replaced else "expired")

    async def _was_open_at_prune(self, key: UpdateKey) -> bool:
        """Return whether the latest prune shows that no deleted record has settled key. Raises UnavailableError."""
        ledger = self._context.ledger
        prune_round = max(
            entry.round for entry in ledger.admin_changes if entry.signed.decode().pruned_round_count
        )
        if key[1] < ledger.settled.lowest_open_base_round or prune_round < ledger.roster.get_last_round(
            key[1]
        ):
            return False
        return await self._is_open_in_record(key, prune_round)

    async def _is_open_in_record(self, key: UpdateKey, round_number: int) -> bool:
        """round_number is that of a prune or a replacement. Raises UnavailableError."""
        commit = await self._history.fetch_record(round_number)
        return is_open_below_window(commit.record.body.settled_lists, *key)

    async def _fetch_index(self, round_number: int) -> KeyIndex | None:
        """Return None for a round that no replica has, if an operator has accepted its loss."""
        request = GetKeyIndex(round_number, self._history.timeline_id)
        index = self._cache.get(request)
        if index is None:
            index = await self._read_index(round_number)
        if index is None:
            try:
                index = await self._history.query_record_replica(round_number, request, KeyIndex)
            except UnavailableError:
                is_accepted = contains_round(
                    list_abandoned_ranges(self._context.ledger.admin_changes), round_number
                )
                if is_accepted and await self._history.is_record_absent(round_number):
                    return None
                raise
        self._cache.put(request, index)
        return index

    async def _read_index(self, round_number: int) -> KeyIndex | None:
        ledger = self._context.ledger
        commit = (
            ledger.commit if round_number == ledger.round else await self._store.read_commit(round_number)
        )
        return build_key_index(commit.record) if commit else None

    async def _serve_index(self, sender: int, request: GetKeyIndex, payload: Buffer) -> Reply:
        self._history.check_timeline(request.timeline_id)
        if (index := await self._read_index(request.round)) is None:
            raise RefusedError(f"the record of round {request.round} is not here")
        return index, b""


def _count_later_keys(index: KeyIndex, key: UpdateKey) -> int:
    return sum(has_bit(decode_bitmap(owners), key[0]) for number, owners in index.items() if number > key[1])


def _estimate_size(index: KeyIndex) -> int:
    return _OBJECT_BYTES + sum(_OBJECT_BYTES + len(bitmap) for bitmap in index.values())
