"""Fetches a pinned round, which every peer may need at once, and only its archive replicas may have.

As for a new round, one peer imports it for each site, and the importers form a forest. Its roots are the replicas.
See journal/model-pins.md.
"""

import dataclasses
from contextlib import suppress

from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.dissemination.adverts import ALL_CHUNKS
from hubfleet.dissemination.background_import import BackgroundImport
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.download import Download
from hubfleet.dissemination.import_policy import find_upstream, get_site_rank
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.errors import UnavailableError
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.record import Commit
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.store.round_store import RoundStore

POLL_HEARTBEATS = 0.125


class PinnedDownload:
    """The methods raise PrunedError or UnavailableError, and may be called again."""

    def __init__(
        self,
        context: PeerContext,
        links: Links,
        store: RoundStore,
        disseminator: ModelDisseminator,
        history: History,
        round_number: int,
    ) -> None:
        self._context = context
        self._links = links
        self._store = store
        self._disseminator = disseminator
        self._server = disseminator.server
        self._history = history
        self._changed = Signal()
        self._poll_seconds = POLL_HEARTBEATS * context.settings.catch_up_heartbeat_interval
        roster = context.roster
        pinned_peers = make_bitmap(
            member.id for member in roster.members if roster.find_pinned_round(member.site) == round_number
        )
        self._target = dataclasses.replace(  # fetch_model replaces the manifests.
            Target.from_record(context.ledger.record),
            round=round_number,
            hubs=tuple(history.select_live_replicas(round_number)),
            live_peers=context.ledger.expected_peers & pinned_peers,
        )
        self._rank = get_site_rank(roster, context.member, round_number, self._target.live_peers)
        self._stall_timeout = context.settings.failure_timeout * (1 + self._rank).bit_length()
        """Until a peer asks the replicas. It grows with the rank, so that few peers of a site do."""

    def _link_upstream(self) -> None:
        context = self._context
        if (
            not self._rank
            and (upstream := find_upstream(context.roster, context.member, self._target)) is not None
        ):
            self._links.add_link(upstream)

    async def fetch_commit(self) -> Commit:
        """Take the record from a neighbour that offers the model, in this site if possible."""
        round_number, adverts = self._target.round, self._server.adverts
        deadline = get_time() + self._stall_timeout
        while not (self._store.has_record(round_number) or adverts.list_round_sources(round_number)):
            if get_time() > deadline:
                break
            self._link_upstream()
            await self._changed.wait(self._poll_seconds)
        hints = sorted(adverts.list_round_sources(round_number), key=self._context.is_in_site, reverse=True)
        commit = await self._history.fetch_record(round_number, hints)
        self._store.remember_commit(commit)  # For the next peers.
        return commit

    async def fetch_model(self, commit: Commit) -> Buffer:
        context, server, manifest = self._context, self._server, commit.record.body.model
        target = dataclasses.replace(self._target, manifest=manifest, model=manifest)
        if (buffer := server.pinned_buffers.get(target.key)) is None:
            server.pinned_buffers = {target.key: (buffer := ModelBuffer(manifest))}
        download = Download(context, target, buffer, False, False, self._changed, server.schedule_advert)
        background = BackgroundImport(context, self._links, self._disseminator, download)
        replicas: dict[int, int] = {}
        search_time = get_time()
        self._link_upstream()
        while not buffer.is_complete:
            if min(download.get_idle_seconds(), get_time() - search_time) > self._stall_timeout:
                self._history.check_retained(commit.round)
                with suppress(UnavailableError):
                    excluded = download.failing_sources & replicas.keys()
                    replica = await self._history.find_model_replica(commit.round, buffer, (), excluded)
                    replicas, download.forwarded_sources = {replica: ALL_CHUNKS}, {replica}
                download.failing_sources.clear()
                search_time = get_time()
            background.request_chunks(server.adverts.list_sources(target) | replicas)
            await self._changed.wait(self._poll_seconds)
        return buffer.data
