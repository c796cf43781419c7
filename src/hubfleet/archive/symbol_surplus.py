"""Decides which rounds need more than this peer's quota of symbols, and for how long (rule S9).

The quota assumes that most members store a round, and a commit needs only a quorum. So each record counts the peers
without symbols of the round whose copies it frees. If the others are too few, they first encode more, up to the whole
round. They delete that *surplus* once a record shows that enough members have refreshed, or if their disk is low.
"""

import logging
from functools import partial

from hubfleet.archive.archive import RECENT_ROUND_COUNT
from hubfleet.archive.space import ArchiveSpace
from hubfleet.archive.symbol_quota import (
    MIN_MEMBER_COUNT,
    compute_max_lasting_quota,
    compute_safe_count,
    is_surplus_obsolete,
)
from hubfleet.archive.symbol_store import SymbolStore
from hubfleet.context import PeerContext
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)


class SymbolSurplus:
    def __init__(
        self, context: PeerContext, symbols: SymbolStore, store: RoundStore, space: ArchiveSpace
    ) -> None:
        self.safe_counts: dict[int, int] = {}
        """For each freed round of which this peer has a copy and too few symbols, the count that it needs."""
        self._context = context
        self._symbols = symbols
        self._store = store
        self._space = space
        self._freed_round = -1
        self._removal_counts: dict[int, int] = {}
        """For the current roster version, the fewest members that an announced removal leaves."""

    def start(self) -> None:
        """Call this once the stores are loaded."""
        self._context.ledger_changed.subscribe(self._update_safe_counts)
        self._update_safe_counts()

    def _update_safe_counts(self) -> None:
        """After a start or a jump of the ledger, this peer has not seen the records that freed the earlier rounds.

        Only the members that the latest record counts as complete surely have symbols of those.
        """
        ledger, store = self._context.ledger, self._store
        body, live_count = ledger.record.body, ledger.expected_peers.bit_count()
        compute_count = partial(compute_safe_count, len(ledger.roster.members))
        previous_round, self._freed_round = self._freed_round, ledger.round - RECENT_ROUND_COUNT
        skipped_rounds = (item for item in store.recent_rounds if previous_round < item < self._freed_round)
        new_counts = dict.fromkeys(skipped_rounds, compute_count(live_count - body.incomplete_peer_count))
        if previous_round < self._freed_round:
            new_counts[self._freed_round] = compute_count(live_count - body.unencoded_peer_count)
        self.safe_counts = {
            number: count
            for number, count in (self.safe_counts | new_counts).items()
            if store.list_models(number) and count > self._symbols.get_retained_count(number)
        }

    def get_safe_count(self, round_number: int) -> int:
        """Return the symbols that this peer must encode before it deletes its copy, or 0 if it cannot or need not."""
        is_able = (
            round_number in self.safe_counts
            and round_number >= self._context.roster.oldest_record_round
            and self._space.has_surplus_room
            and self._store.list_models(round_number)
        )
        return self.safe_counts[round_number] if is_able else 0

    def prepare_removal(self, next_member_count: int) -> None:
        """A removal relies on the symbols that it has counted, so they stay until the roster changes."""
        self._removal_counts = {
            self._context.roster.version: min(next_member_count, self._get_member_count())
        }

    def _get_member_count(self) -> int:
        return self._removal_counts.get(self._context.roster.version, len(self._context.roster.members))

    def _get_lasting_quota(self) -> int:
        return compute_max_lasting_quota(max(MIN_MEMBER_COUNT, self._get_member_count()))

    def _is_obsolete(self, round_number: int) -> bool:
        """The counts in the record of a change may be of the previous roster and its quota."""
        ledger = self._context.ledger
        complete_count = ledger.record.live_peers.bit_count() - ledger.record.body.incomplete_peer_count
        return self._space.state.is_low or (
            round_number < ledger.round - RECENT_ROUND_COUNT
            and ledger.record.body.change is None
            and is_surplus_obsolete(len(ledger.roster.members), complete_count)
        )

    async def remove_obsolete(self) -> None:
        counts, quota = self._symbols.file_counts, self._get_lasting_quota()
        if max(counts.values(), default=0) <= quota:
            return
        for number in filter(self._is_obsolete, [item for item, count in counts.items() if count > quota]):
            self.safe_counts.pop(number, None)
            try:
                await self._symbols.truncate(number, self._get_lasting_quota())
            except OSError as error:
                logger.warning("cannot remove the surplus symbols of round %d: %s", number, error)
                await self._symbols.verify(number)
