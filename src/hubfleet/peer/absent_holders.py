"""Finds the peers that may have an acknowledged update with both copies on peers that do not answer (promise P3).

Any two peers in one partition can acknowledge an update, in one site or not, and no record shows it.
So every such pair counts, also if an earlier change has removed one of the two.
"""

from collections.abc import AsyncIterator, Collection
from contextlib import suppress

from hubfleet.context import PeerContext
from hubfleet.distribution.history import History
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import decode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.roster import FormerMember, Settings
from hubfleet.runtime.tasks import run_concurrently

SCAN_WIDTH = 8


class AbsentHolders:
    """Sets of peers are bitmaps. Each record is fetched once."""

    def __init__(self, context: PeerContext, history: History) -> None:
        self._context = context
        self._history = history
        self._live_peers: dict[int, int] = {}
        self._unconfirmed: dict[int, int] = {}

    async def find_owners(self, absent_peer_ids: Collection[int], started: int) -> list[int]:
        """Return the peers whose updates may be lost with absent_peer_ids, unless an earlier change accepts that."""
        ledger, absent = self._context.ledger, make_bitmap(absent_peer_ids) & started
        holders, removed = absent, 0
        for former in ledger.roster.former_members if absent else ():
            if former.last_round > ledger.settled.oldest_base_round and has_bit(started, former.member.id):
                removed |= 1 << former.member.id
                if await self._may_share_update(former, absent):
                    holders |= 1 << former.member.id
        if holders.bit_count() < 2 or not (holders := await self._select_recent(holders)):
            return []
        # A drain or a repair may have left the updates of any removed peer on holders.
        owners = holders | await self._select_recent(removed)
        for entry in ledger.changes[ledger.roster.get_version(ledger.settled.oldest_base_round) :]:
            owners &= ~(removed & make_bitmap(entry.signed.decode().abandoned_update_owners))
        return list_bits(owners)

    async def _may_share_update(self, former: FormerMember, peers: int) -> bool:
        """Return whether the removal of former may have left the last copy of an update on one of peers."""
        await self._load_round(former.last_round)
        unconfirmed = self._unconfirmed.get(former.last_round, ~0)
        if not has_bit(unconfirmed, former.member.id):
            return False  # It has copied its updates to two staying peers.
        peers &= unconfirmed & self._context.roster.get_electorate(former.last_round)
        if not peers:
            return False
        later_live_peers = 0
        async for live_peers in self._iterate_live_peers(former.last_round + 1):
            # A peer that was connected for a whole round has delivered its updates.
            peers &= ~((live_peers or 0) & later_live_peers)
            later_live_peers = live_peers or 0
            if not peers:
                return False
        return True

    async def _select_recent(self, peers: int) -> int:
        """Return peers, without those that no record has listed in live_peers since the oldest open base round."""
        ledger = self._context.ledger
        # A peer can learn of a round and miss a few liveness checks, so scan at least the default max_staleness.
        first_round = min(ledger.settled.oldest_base_round, ledger.round - Settings().max_staleness)
        if first_round <= 0 or not peers:
            return peers
        silent = peers
        async for live_peers in self._iterate_live_peers(max(first_round, ledger.roster.oldest_record_round)):
            silent = 0 if live_peers is None else silent & ~live_peers
            if not silent:
                break
        return peers & ~silent

    async def _iterate_live_peers(self, first_round: int) -> AsyncIterator[int | None]:
        """Yield record.live_peers from the latest round down to first_round, and None for an unavailable record."""
        for last_round in range(self._context.ledger.round, first_round - 1, -SCAN_WIDTH):
            rounds = range(last_round, max(first_round - 1, last_round - SCAN_WIDTH), -1)
            await run_concurrently(map(self._load_round, rounds))
            for round_number in rounds:
                yield self._live_peers.get(round_number)

    async def _load_round(self, round_number: int) -> None:
        if round_number not in self._live_peers:
            with suppress(PrunedError, UnavailableError):
                record = (await self._history.fetch_record(round_number)).record
                self._live_peers[round_number] = record.live_peers
                self._unconfirmed[round_number] = decode_bitmap(record.body.unconfirmed_peers)
                if not record.body.ancestry_digest:  # Store versions 1 and 2 have only the liveness check.
                    self._unconfirmed[round_number] = ~record.live_peers
