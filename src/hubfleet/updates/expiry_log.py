"""Reports each update that expired, or was rejected as lost or replaced, while this peer had a file of it (P3).

An update expires only if its owner has lost its own copy, and its later updates have closed the key. No record lists
it, nor one whose key a Replacement has closed, so only its replicas can know of it. The vector store keeps the file
until the outcome is known and reported, and a restart in between repeats the report.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.change import MIN_ROUND_SECONDS
from hubfleet.ledger.record import LOST_REASON, RoundNumber, UpdateKey, parse_update_key
from hubfleet.ledger.replacement import REPLACED_REASON
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, collect_responses, get_time
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum, is_damage, replace_file
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.updates.outcomes import UpdateOutcomes

logger = logging.getLogger(__name__)

EXPIRY_LOG_PATH = "expired"
MAX_EXPIRY_COUNT = 1024
"""Of the replaced updates, and separately of all others."""
RECENT_SECONDS = 3600.0
"""How long an expiry counts in StatusView.expired_update_count."""
LOSS_REASONS = ("expired", LOST_REASON)
UNKNOWN_OUTCOME_REASON = "expired, unless a round that is no longer stored settled it"
"""Part of the store format."""
MAX_RETRY_HEARTBEATS = 150
MAX_CONCURRENT_REQUESTS = 64


class Expiry(msgspec.Struct, frozen=True):
    update_id: str
    reason: str
    report_round: RoundNumber
    """The replica's round when it learnt of the expiry. With REPLACED_REASON, the round of the Replacement."""

    @property
    def is_certain(self) -> bool:
        """False if a pruned round may have committed the update."""
        return self.reason != UNKNOWN_OUTCOME_REASON


class ListExpiries(Message, frozen=True):
    """Answered with the receiver's log, without the replaced updates."""


class ListReplacedUpdates(Message, frozen=True):
    """Answered with the ids in the receiver's log that the Replacement of round has rejected."""

    round: RoundNumber


class ExpiryLog:
    def __init__(
        self, context: PeerContext, vector_store: VectorStore, history: History, outcomes: UpdateOutcomes
    ) -> None:
        self.expired = Signal()
        """Notified once for each certain expiry that is added to the log."""
        self.replaced = Signal()
        """Notified once for each replaced update of this peer's own that is added to the log."""
        self._context = context
        self._vector_store = vector_store
        self._history = history
        self._outcomes = outcomes
        self._expiries: dict[str, Expiry] = {}  # The oldest comes first.
        self._replaced_updates: dict[str, Expiry] = {}
        self._report_times: dict[str, float] = {}
        self._survey_lock = asyncio.Lock()
        self._save_lock = asyncio.Lock()
        self._is_saved = True
        self._changed = Signal(vector_store.changed)
        context.messenger.serve(ListExpiries, self._serve_list)
        context.messenger.serve(ListReplacedUpdates, self._serve_replaced_updates)

    def count_recent(self) -> int:
        return sum(time > get_time() - RECENT_SECONDS for time in self._report_times.values())

    async def load(self) -> None:
        """Call after the ledger is loaded. Raises OSError."""
        disk = self._context.disk
        try:
            expiries = await disk.run(lambda: decode_with_checksum(disk.read(EXPIRY_LOG_PATH), list[Expiry]))
        except FileNotFoundError:
            return
        except OSError as error:
            if not is_damage(error):
                raise
            logger.warning("the list of expired updates is damaged: %s", error)
            return
        # Monotonic times do not survive a restart. The rounds since a report give a lower bound of its age.
        round_seconds = max(self._context.settings.round_period, MIN_ROUND_SECONDS)
        for expiry in expiries:
            if expiry.reason == REPLACED_REASON:
                self._replaced_updates[expiry.update_id] = expiry
                continue
            self._expiries[expiry.update_id] = expiry
            if expiry.is_certain:
                round_count = max(0, self._context.ledger.round - expiry.report_round - 1)
                self._report_times[expiry.update_id] = get_time() - round_count * round_seconds

    def report_expiry(self, update_id: str, reason: str = "expired") -> None:
        """A repeated update_id is ignored."""
        if update_id in self._expiries:
            return
        expiry = self._expiries[update_id] = Expiry(update_id, reason, self._context.ledger.round)
        if expiry.is_certain:
            fields = {"event": "update_rejected", "update_id": update_id, "reason": reason}
            logger.warning("update %s is rejected: %s", update_id, reason, extra=fields)
            self._report_times[update_id] = get_time()
            self.expired.notify()
        else:
            logger.warning("the outcome of update %s is unknown: %s", update_id, reason)
        if len(self._expiries) > MAX_EXPIRY_COUNT:
            oldest_id = next(iter(self._expiries))
            del self._expiries[oldest_id]
            self._report_times.pop(oldest_id, None)
        self._is_saved = False
        self._changed.notify()

    def report_replacement(self, update_id: str) -> Expiry:
        """A repeated update_id is ignored. Only the owner logs and counts it, so that the fleet's sum is exact."""
        key, context = parse_update_key(update_id), self._context
        assert key is not None
        if expiry := self._replaced_updates.get(update_id):
            return expiry
        round_number = min(item for item in context.roster.replacement_rounds if item > key[1])
        self.add_replaced_update(expiry := Expiry(update_id, REPLACED_REASON, round_number))
        if key[0] == context.peer_id:
            fields = {"event": "update_rejected", "update_id": update_id, "reason": REPLACED_REASON}
            logger.warning("update %s is rejected: %s", update_id, REPLACED_REASON, extra=fields)
            self.replaced.notify()
        return expiry

    def add_replaced_update(self, expiry: Expiry) -> None:
        log = self._replaced_updates
        if expiry.update_id not in log:
            log[expiry.update_id] = expiry
            if len(log) > MAX_EXPIRY_COUNT:
                del log[min(log.values(), key=lambda item: item.report_round).update_id]
            self._is_saved = False
            self._changed.notify()

    def list_replaced_updates(self) -> list[Expiry]:
        settled = self._context.ledger.settled
        for update_id in self._vector_store.closed_entries:  # run may be waiting for the outcome of another.
            if (key := parse_update_key(update_id)) and settled.is_unsettled(key):
                self.report_replacement(update_id)
        return list(self._replaced_updates.values())

    async def run(self) -> None:
        vector_store, retry_heartbeats = self._vector_store, 1
        while True:
            await self._changed.wait_until(lambda: vector_store.closed_entries or not self._is_saved)
            resolved = [
                update_id
                for update_id, open_round in list(vector_store.closed_entries.items())
                if await self._resolve_update(update_id, open_round)
            ]
            await self.save_log()
            vector_store.release_closed(
                resolved
            )  # Also after a failed save, which may need their disk space.
            if resolved:
                retry_heartbeats = 1
            else:
                await asyncio.sleep(retry_heartbeats * self._context.heartbeat_interval)
                is_done = self._is_saved and not vector_store.closed_entries
                retry_heartbeats = 1 if is_done else min(2 * retry_heartbeats, MAX_RETRY_HEARTBEATS)

    async def _resolve_update(self, update_id: str, open_round: int) -> bool:
        """Report the update if it expired, is lost or is replaced. Return False if its outcome cannot be found now."""
        key = parse_update_key(update_id)
        assert key is not None
        try:
            reason = (await self._outcomes.find_outcome(update_id, key, open_round)).reason
            if reason in LOSS_REASONS:
                self.report_expiry(update_id, reason)
            elif reason == REPLACED_REASON:
                self.report_replacement(update_id)
        except PrunedError:
            if not self._context.ledger.settled.is_known_settled(key):
                self.report_expiry(update_id, UNKNOWN_OUTCOME_REASON)
        except UnavailableError as error:
            logger.info("the outcome of update %s is not known yet: %s", update_id, error)
            return False
        return True

    async def save_log(self) -> bool:
        """Return whether everything that was reported before this call is on disk."""
        async with self._save_lock:
            if self._is_saved:
                return True
            disk, is_written = self._context.disk, False
            content = encode_with_checksum([*self._expiries.values(), *self._replaced_updates.values()])
            self._is_saved = True
            try:
                await disk.run(lambda: replace_file(disk, EXPIRY_LOG_PATH, content))
                is_written = True
            except OSError as error:
                logger.warning("cannot save the list of expired updates: %s", error)
            finally:
                self._is_saved &= is_written
            return is_written

    async def fetch_expiries(self, peer_ids: Iterable[int]) -> list[Expiry]:
        """Return the logs of this peer and of the reachable ones of peer_ids, with each update once."""
        fetch_log = partial(self._history.call, request=ListExpiries(), response_type=list[Expiry])
        replies = await collect_responses(peer_ids, fetch_log, MAX_CONCURRENT_REQUESTS)
        remote = {expiry.update_id: expiry for log, _ in replies.values() for expiry in log}
        return list((self._expiries | remote).values())

    async def fetch_replaced_updates(
        self, round_number: int, on_key: Callable[[UpdateKey], None] = lambda key: None
    ) -> tuple[list[str], list[int]]:
        """Return the ids that the Replacement of round_number has rejected, and the members that did not answer.

        on_key receives their keys as the responses arrive.
        """
        peer_ids, request = list(self._context.roster.by_id), ListReplacedUpdates(round_number)
        update_ids = set()

        async def fetch_ids(peer_id: int) -> None:
            for update_id in (await self._history.call(peer_id, request, list[str]))[0]:
                if key := parse_update_key(update_id):
                    update_ids.add(update_id)
                    on_key(key)

        async with self._survey_lock:
            replies = await collect_responses(peer_ids, fetch_ids, MAX_CONCURRENT_REQUESTS)
        return sorted(update_ids), [peer_id for peer_id in peer_ids if peer_id not in replies]

    async def _serve_replaced_updates(
        self, sender: int, request: ListReplacedUpdates, payload: Buffer
    ) -> Reply:
        if self._context.ledger.round < request.round:
            raise RefusedError(f"round {request.round} is not known here")
        log = self.list_replaced_updates()
        return [item.update_id for item in log if item.report_round == request.round], b""

    async def _serve_list(self, sender: int, request: ListExpiries, payload: Buffer) -> Reply:
        return list(self._expiries.values()), b""
