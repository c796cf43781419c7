"""Disseminates commits and proposed records: a peer announces their hashes, and its neighbours pull them."""

import asyncio
import dataclasses
import logging
import math
from collections.abc import Callable, Coroutine
from functools import partial

import msgspec

from hubfleet.context import PeerContext
from hubfleet.dissemination.import_policy import get_site_rank
from hubfleet.dissemination.ledger_transfer import LedgerTransfer
from hubfleet.dissemination.record_patch import apply_patch
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, Digest, EncodedRecord, RoundNumber
from hubfleet.overlay.lazy_broadcast import LazyBroadcast
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

MAX_CANDIDATE_COUNT = 4
SITE_SOURCE_HEARTBEATS = 0.1
CATCH_UP_HEARTBEATS = 0.25
THIN_LINK_HEARTBEATS = 1.5  # A ledger waits in the queue of a thin link, behind the chunks of a model.
PATCHED_OFFER_HEARTBEATS = 0.5  # Most rounds commit sooner, since the neighbours have the patch too.


class Committed(Message, frozen=True):
    """The sender's latest commit."""

    is_coalescible = True

    round: RoundNumber
    record_hash: Digest
    voters: bytes


class HasRecord(Message, frozen=True):
    is_coalescible = True

    record_hash: Digest


class GetRecord(Message, frozen=True):
    """Answered with the bytes of a proposed record, or of a template."""

    record_hash: Digest


class RecordExchange:
    def __init__(
        self, context: PeerContext, links: Links, store: RoundStore, is_fenced: Callable[[], bool]
    ) -> None:
        self.changed = Signal(context.ledger_changed)
        self.conflict_callbacks: list[Callable[[Channel], None]] = []
        """Called with the link to a neighbour that may be on another branch. One subscriber must retire it."""
        self._context = context
        self._links = links
        self._store = store
        self._is_fenced = is_fenced
        self._candidates: dict[bytes, Ledger] = {}  # The ledger that each record would result in.
        self.transfer = LedgerTransfer(context, store, is_fenced)
        self._requested_hash: bytes | None = None
        self._template_hash: bytes | None = None
        self.template = self._patch = b""
        """Each is empty until it arrives. _patch is also empty once it is applied."""
        self._patched_offer = LazyBroadcast(context, links, PATCHED_OFFER_HEARTBEATS)
        self._awaited_hash: bytes | None = None
        self._latest_rounds: dict[Channel, int] = {}
        self._unfetched_count = 0
        self._latest_hashes: dict[Channel, bytes] = {}
        self._offered_hashes: dict[Channel, list[bytes]] = {}
        context.messenger.subscribe(Committed, self._on_committed)
        context.messenger.subscribe(HasRecord, self._on_has_record)
        context.messenger.serve(GetRecord, self._serve_record)
        context.ledger_changed.subscribe(self._on_ledger_changed)
        links.up_callbacks.append(self._on_link_up)
        links.down_callbacks.append(self._on_link_down)

    def count_unfetched_commits(self) -> int:
        """Return how often the neighbours have advanced while this peer was fetching an earlier ledger of theirs."""
        return self._unfetched_count if self._list_later_sources() else 0

    def find_candidate(self, record_hash: bytes | None) -> EncodedRecord | None:
        """Return the record with this hash if it is known and valid as the next record."""
        ledger = self._candidates.get(record_hash) if record_hash else None
        return ledger.record if ledger else None

    def request_candidate(self, record_hash: bytes | None) -> None:
        if record_hash != self._requested_hash:
            self._requested_hash = record_hash
            self.changed.notify()

    def request_template(self, template_hash: bytes, patch: bytes) -> None:
        if template_hash != self._template_hash:
            self._template_hash, self.template = template_hash, b""
        self._patch = patch
        if patch or not self.template:
            self.changed.notify()

    def add_template(self, template: bytes) -> bytes:
        """Return its hash."""
        self._template_hash, self.template = compute_digest(template), template
        self._offer_record(self._template_hash)
        self.changed.notify()
        return self._template_hash

    def _offer_record(self, record_hash: bytes) -> None:
        for channel, hashes in self._offered_hashes.items():
            if record_hash not in hashes:
                channel.send(HasRecord(record_hash))

    def add_candidate(self, record: EncodedRecord, is_patched: bool = False) -> None:
        """Raises ValueError if record cannot be the next record. Every voter checks the ledger here."""
        context = self._context
        context.verify_change(record.body.change)
        ledger = context.ledger.advance(Commit(record, 0))
        if ledger.roster.timeline != context.roster.timeline:
            raise ValueError(f"the record of round {record.round} is that of a recovery, and takes no votes")
        self._candidates.pop(record.hash, None)
        self._candidates[record.hash] = ledger
        if len(self._candidates) > MAX_CANDIDATE_COUNT:
            del self._candidates[next(iter(self._candidates))]
        if is_patched:
            self._patched_offer.send(HasRecord(record.hash), lambda channel: False)
        else:
            self._offer_record(record.hash)
        self.changed.notify()

    def commit(self, record_hash: bytes, voters: int) -> None:
        """Adopt a known candidate if voters are a quorum."""
        roster = self._context.roster
        if (ledger := self._candidates.get(record_hash)) and roster.is_quorum(voters):
            self._context.adopt(
                dataclasses.replace(ledger, commit=Commit(ledger.record, voters & roster.bitmap))
            )

    async def run(self) -> None:
        context = self._context
        while True:
            try:
                if sources := self._list_later_sources():
                    # A lag of one round is transient. With a larger lag, the whole site may need the same ledger.
                    is_far = max(self._latest_rounds.values()) > context.ledger.round + 1
                    key = context.ledger.record.hash
                    is_thin = self._links.throttle.is_pulling_ledgers
                    has_waited = (is_far or is_thin) and await self._wait_for_site_source(
                        key,
                        self._list_later_sources,
                        THIN_LINK_HEARTBEATS if is_thin else CATCH_UP_HEARTBEATS,
                    )
                    if not has_waited:
                        source = self._choose_source(sources)
                        await self._fetch_or_abandon(source, self._fetch_ledger(source))
                elif self.template and self._patch:
                    self._apply_patch()
                elif (record_hash := self._choose_hash()) and (sources := self._list_sources(record_hash)):
                    list_sources = partial(self._list_sources, record_hash)
                    if not await self._wait_for_site_source(
                        record_hash, list_sources, SITE_SOURCE_HEARTBEATS
                    ):
                        source = self._choose_source(sources)
                        await self._fetch_or_abandon(source, self._fetch_candidate(source, record_hash))
                else:
                    await self.changed.wait()
            except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
                logger.debug("fetching a record failed: %s", error)
                await asyncio.sleep(context.heartbeat_interval / 100)

    def _list_later_sources(self) -> list[Channel]:
        return [
            channel for channel, number in self._latest_rounds.items() if number > self._context.ledger.round
        ]

    def _apply_patch(self) -> None:
        patch, self._patch = self._patch, b""
        if self._requested_hash not in self._candidates:
            data = apply_patch(self.template, patch)
            if compute_digest(data) == self._requested_hash:
                self.add_candidate(EncodedRecord.decode(data), is_patched=True)

    def _choose_hash(self) -> bytes | None:
        """A proposed record that is here or on offer makes its template needless."""
        record_hash = self._requested_hash
        if record_hash and (record_hash in self._candidates or self._list_sources(record_hash)):
            return record_hash
        return None if self.template else self._template_hash

    def _list_sources(self, record_hash: bytes) -> list[Channel]:
        if record_hash in self._candidates:
            return []
        return [channel for channel, hashes in self._offered_hashes.items() if record_hash in hashes]

    async def _wait_for_site_source(
        self, record_hash: bytes, list_sources: Callable[[], list[Channel]], heartbeat_count: float
    ) -> bool:
        """Wait heartbeat_count * log2(1 + rank) heartbeats for a source in the site. Return whether this waited."""
        context, ledger = self._context, self._context.ledger

        def is_done() -> bool:
            sources = list_sources()
            return not sources or any(context.is_in_site(channel.peer_id) for channel in sources)

        if self._awaited_hash == record_hash or is_done():
            return False
        self._awaited_hash = record_hash
        # With a fixed rank, one link of a thin site remains its feed.
        round_number = 0 if self._links.throttle.is_pulling_ledgers else ledger.round + 1
        rank = get_site_rank(context.roster, context.member, round_number, ledger.record.live_peers)
        delay = heartbeat_count * context.heartbeat_interval * math.log2(1 + rank)
        await self.changed.wait_until(is_done, delay)
        return True

    def _choose_source(self, sources: list[Channel]) -> Channel:
        in_site = [channel for channel in sources if self._context.is_in_site(channel.peer_id)]
        return self._context.rng.choice(in_site or sources)

    async def _fetch_or_abandon(self, source: Channel, fetch: Coroutine[object, object, None]) -> None:
        """Raise TimeoutError if another site is late and this site has a later ledger, for which heartbeats wait."""
        context = self._context

        async def abandon_fetch(timeout: asyncio.Timeout) -> None:
            await asyncio.sleep(context.heartbeat_interval)
            await self.changed.wait_until(
                lambda: any(context.is_in_site(item.peer_id) for item in self._list_later_sources())
            )
            timeout.reschedule(get_time())

        if context.is_in_site(source.peer_id):
            return await fetch
        # fetch runs in this task: a new one would start later, when source may no longer be a link.
        async with asyncio.timeout(None) as timeout:
            monitor = context.tasks.spawn(abandon_fetch(timeout))
            try:
                await fetch
            finally:
                monitor.cancel()

    async def _fetch_candidate(self, source: Channel, record_hash: bytes) -> None:
        self._offered_hashes[source].remove(record_hash)
        data, _ = await source.call(GetRecord(record_hash), bytes, self._context.settings.request_timeout)
        if record_hash == self._requested_hash:
            self.add_candidate(EncodedRecord.decode(data))
        elif compute_digest(data) == self._template_hash:
            self.add_template(data)

    async def _fetch_ledger(self, source: Channel) -> None:
        context, ledger = self._context, self._context.ledger
        end_link: Callable[[Channel], None] | None = self._report_conflict
        try:
            context.adopt(await self.transfer.fetch_ledger(source))
            self._links.throttle.note_ledger_source(source)
        except OSError:
            end_link = Channel.close
            raise
        except asyncio.CancelledError:
            end_link = None
            raise
        finally:
            if end_link and context.ledger is ledger:
                end_link(source)  # It announced a later round and did not deliver it.
        if self._is_fenced():  # After damage to the state file, the stored records may continue this ledger.
            await self.replay_stored_records()

    async def replay_stored_records(self) -> None:
        """A suspended peer adopts none of them before the record of its recovery."""
        ledger = self._context.ledger
        while commit := await self._store.read_commit(ledger.round + 1):
            if commit.record.body.parent_hash != ledger.record.hash:
                break  # In a fenced store, either the ledger or the record may be of the abandoned branch.
            self._context.adopt(ledger := ledger.advance(commit))

    def _report_conflict(self, channel: Channel) -> None:
        for callback in self.conflict_callbacks:
            callback(channel)

    def _is_conflicting(self, channel: Channel) -> bool:
        """Return whether the latest commit of channel conflicts with the ledger. A later round cannot be checked."""
        record_hash = self._latest_hashes.get(channel)
        return bool(
            record_hash and self._context.ledger.is_conflicting(self._latest_rounds[channel], record_hash)
        )

    async def _serve_record(self, sender: int, request: GetRecord, payload: Buffer) -> Reply:
        if self.template and request.record_hash == self._template_hash:
            return self.template, b""
        record = self.find_candidate(request.record_hash)
        if record is None:
            raise RefusedError("the record is not a candidate here")
        return record.data, b""

    def _build_announcement(self) -> Committed:
        commit = self._context.ledger.commit
        return Committed(commit.round, commit.record.hash, encode_bitmap(commit.voters))

    def _on_ledger_changed(self) -> None:
        self._candidates.clear()
        self._patched_offer.clear()
        self._requested_hash = self._template_hash = None
        self.template = self._patch = b""
        self._store.remember_commit(self._context.ledger.commit)
        for channel in list(filter(self._is_conflicting, self._latest_hashes)):
            self._report_conflict(channel)
        announcement = self._build_announcement()
        for channel, round_number in self._latest_rounds.items():
            if round_number < announcement.round:
                channel.send(announcement)

    def _on_committed(self, channel: Channel, message: Committed) -> None:
        if channel in self._latest_rounds:
            announced_round, own_round = max(self._latest_rounds.values()), self._context.ledger.round
            if message.round > max(announced_round, own_round):
                self._links.throttle.note_commit(channel)
            is_unfetched = message.round > announced_round > own_round
            self._unfetched_count = self.count_unfetched_commits() + is_unfetched
            self._latest_rounds[channel], self._latest_hashes[channel] = message.round, message.record_hash
            if self._is_conflicting(channel):
                self._report_conflict(channel)
                return
            self.commit(message.record_hash, decode_bitmap(message.voters))
            if message.round > self._context.ledger.round:
                self.changed.notify()

    def _on_has_record(self, channel: Channel, message: HasRecord) -> None:
        if (hashes := self._offered_hashes.get(channel)) is not None:
            self._offered_hashes[channel] = [*hashes[-MAX_CANDIDATE_COUNT:], message.record_hash]
            if message.record_hash == self._choose_hash() and message.record_hash not in self._candidates:
                self.changed.notify()

    def _on_link_up(self, channel: Channel) -> None:
        self._latest_rounds[channel] = 0
        self._offered_hashes[channel] = []
        channel.send(self._build_announcement())
        for record_hash in filter(None, (self.template and self._template_hash, *self._candidates)):
            channel.send(HasRecord(record_hash))

    def _on_link_down(self, channel: Channel) -> None:
        del self._latest_rounds[channel], self._offered_hashes[channel]
        self._latest_hashes.pop(channel, None)
