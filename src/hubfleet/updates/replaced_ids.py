"""Copies the ids of replaced updates to other peers' logs, since no record lists them (promise P3).

Like a pending update, such an id is on two disks before its acknowledgement, and on two staying peers before a removal.
"""

import asyncio
from collections.abc import Collection, Iterable
from contextlib import suppress
from itertools import chain

from hubfleet.aggregation.routes import Routes
from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply
from hubfleet.updates.expiry_log import Expiry, ExpiryLog

PAGE_ID_COUNT = 128
"""About 10 KB, which a thin link carries within a request timeout."""


class StoreReplacedUpdates(Message, frozen=True):
    """Answered with whether the receiver's log has them on disk."""

    expiries: tuple[Expiry, ...]


class ReplacedIdReplicator:
    def __init__(self, context: PeerContext, routes: Routes, history: History, log: ExpiryLog) -> None:
        self._context = context
        self._routes = routes
        self._history = history
        self._log = log
        context.messenger.serve(StoreReplacedUpdates, self._serve_store)

    async def store_own_id(self, update_id: str, timeout: float) -> bool:
        """Return whether this peer and another, as Settings.acknowledgement asks, have update_id on disk."""
        expiry = self._log.report_replacement(update_id)
        saving = self._context.tasks.spawn(self._log.save_log())
        peer_ids = filter(self._routes.may_hold_other_copy, self._list_candidates(()))
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                return await self._copy_ids((expiry,), peer_ids, 1) and await asyncio.shield(saving)
        return False

    def list_uncopied(self, copied: Collection[Expiry]) -> list[Expiry]:
        return [item for item in self._log.list_replaced_updates() if item not in copied]

    async def drain_log(self, leaving: Collection[int], copied: set[Expiry]) -> None:
        """Return once copied has the whole log. It receives the entries that two peers outside leaving have stored."""
        while page := tuple(self.list_uncopied(copied)[:PAGE_ID_COUNT]):
            if await self._copy_ids(page, self._list_candidates(leaving), 2):
                copied.update(page)
            else:
                await asyncio.sleep(self._context.heartbeat_interval)

    def _list_candidates(self, excluded: Collection[int]) -> list[int]:
        """The neighbours come first, since they are known to be reachable."""
        context, routes = self._context, self._routes
        groups = routes.list_standby_groups(context.peer_id, context.ledger.round, excluded)
        peer_ids = dict.fromkeys(
            chain(routes.list_site_neighbours(), routes.list_remote_neighbours(), *groups)
        )
        staying = [item for item in peer_ids if item != context.peer_id and item not in excluded]
        return sorted(
            filter(context.roster.by_id.__contains__, staying), key=routes.get_skipped().__contains__
        )

    async def _copy_ids(self, expiries: tuple[Expiry, ...], peer_ids: Iterable[int], copy_count: int) -> bool:
        """Return whether copy_count of peer_ids have stored expiries."""
        for peer_id in peer_ids:
            start_time = get_time()
            try:
                copy_count -= (await self._history.call(peer_id, StoreReplacedUpdates(expiries), bool))[0]
            except OSError as error:
                self._routes.suspect(peer_id, error, start_time)
            if not copy_count:
                return True
        return False

    async def _serve_store(self, sender: int, request: StoreReplacedUpdates, payload: Buffer) -> Reply:
        for expiry in request.expiries:
            self._log.add_replaced_update(expiry)
        return await self._log.save_log(), b""
