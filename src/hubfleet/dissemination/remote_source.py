"""Finds a source beyond the neighbours, for a model that a quorum has and no neighbour delivers (P4 and P5).

A neighbour whose disk has failed stores no model, but still forwards requests, and may be the only path to the fleet.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from hubfleet.context import PeerContext
from hubfleet.dissemination.adverts import Advert, AdvertExchange, GetAdvert
from hubfleet.dissemination.download import Download
from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import get_time

POLL_HEARTBEATS = 0.5


class RemoteSourceSearch:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        adverts: AdvertExchange,
        get_download: Callable[[], Download | None],
    ) -> None:
        self._context = context
        self._links = links
        self._adverts = adverts
        self._get_download = get_download
        self._unsupplied_time = math.inf
        """Since when no neighbour offers a missing chunk. It spans downloads, since rounds may be short."""
        self._tried_peers = 0
        self._task: asyncio.Task[None] | None = None

    def update_polling(self) -> None:
        """Start or end the search. Call this at each step of a download, and when none is left."""
        download, now = self._get_download(), get_time()
        if download is None or self._list_useful_sources() - self._adverts.remote_sources.keys():
            self._unsupplied_time = math.inf
            self._stop_polling()
            return
        self._unsupplied_time = min(self._unsupplied_time, now)
        timeout = self._context.settings.failure_timeout + download.policy.step_seconds
        # A candidate delta may still be on its way to the neighbours, and its hubs are known.
        if self._task is None and download.target.model and now - self._unsupplied_time > timeout:
            self._task = self._context.tasks.spawn(self._poll_sources())

    def _stop_polling(self) -> None:
        if self._task:
            self._task.cancel()
            self._task, self._tried_peers = None, 0
            self._set_sources({})

    def _set_sources(self, adverts: dict[int, Advert]) -> None:
        """No link detects the failure of a remote source, so one that is dropped counts as a retired link."""
        if download := self._get_download():
            for source in self._adverts.remote_sources.keys() - adverts.keys():
                download.abandon_source(source, download.policy.step_seconds)
        self._adverts.set_remote_sources(adverts)

    def _list_useful_sources(self) -> set[int]:
        if (download := self._get_download()) is None:
            return set()
        missing = download.buffer.all_chunks & ~download.buffer.chunks
        sources = self._adverts.list_sources(download.target)
        return {item for item, chunks in sources.items() if chunks & missing} - download.failing_sources

    async def _poll_sources(self) -> None:
        context, source = self._context, None
        while True:
            if source not in self._list_useful_sources():
                may_dial = self._links.has_quorum_contact() and not self._links.is_backing_off()
                source = self._draw_source() if may_dial else None
            adverts: dict[int, Advert] = {}
            if source is not None:
                with suppress(OSError):
                    adverts[source], _ = await context.messenger.call(
                        source, GetAdvert(), Advert, may_forward=True
                    )
            self._set_sources(adverts)
            await asyncio.sleep(POLL_HEARTBEATS * context.settings.catch_up_heartbeat_interval)

    def _draw_source(self) -> int | None:
        """Return a voter of the latest round, each in turn, and the fast ones first."""
        context, roster = self._context, self._context.roster
        peers = (context.ledger.commit.voters or roster.bitmap) & roster.bitmap
        peers &= ~make_bitmap([context.peer_id, *self._links.get_peer_ids()])
        if not peers & ~self._tried_peers:
            self._tried_peers = 0
        if not (untried := list_bits(peers & ~self._tried_peers)):
            return None
        source = context.rng.choice([item for item in untried if not roster.is_slow_source(item)] or untried)
        self._tried_peers |= 1 << source
        return source
