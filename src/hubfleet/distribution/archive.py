"""Keeps every saved round on five peers, and lets all others delete theirs (rule S9).

The first holder of a new round collects the confirmations of the other four, and reports the round to
the coordinator. The next record then counts it as archived, which frees every copy in rounds/. From
there on, each holder checks on the others and repairs their losses. An archive copy is deleted only
after five better holders have each verified their own.
"""

import asyncio
import logging
from functools import partial
from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.distribution.history import History
from hubfleet.distribution.placement import Placement
from hubfleet.distribution.round_store import RoundStore
from hubfleet.distribution.spread import ModelSpread
from hubfleet.errors import UnavailableError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import RoundNumber
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

RECENT_ROUND_COUNT = 2  # Kept on every peer, for neighbours that are slightly behind.
NEW_ROUND_WINDOW = 64
MAX_ROUNDS_PER_REQUEST = 1024
REPAIR_HEARTBEATS = 4


class KeepRounds(Message, frozen=True):
    """Asks a peer to be an archive holder. Answered with the rounds that it now holds in its archive."""

    rounds: Annotated[tuple[RoundNumber, ...], msgspec.Meta(max_length=MAX_ROUNDS_PER_REQUEST)]
    must_verify: bool


class Archive:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        spread: ModelSpread,
        history: History,
        placement: Placement,
    ) -> None:
        self.confirmed_rounds: dict[int, None] = {}
        """Rounds that all holders have confirmed to this peer, and that no record counts as archived yet."""
        self.confirmed_changed = Signal()
        self._context = context
        self._store = store
        self._spread = spread
        self._history = history
        self._placement = placement
        self._failing_since: dict[int, float] = {}
        self._missing: dict[int, int] = {}  # Rounds to fetch, and a peer that has each.
        self._missing_changed = Signal()
        self._write_failure_time = -float("inf")
        self._lock = asyncio.Lock()  # Orders this peer's confirmations and deletions.
        context.messenger.serve(KeepRounds, self._serve_keep_rounds)

    async def run(self) -> None:
        await run_concurrently(
            [self._archive_new_rounds(), self._repair_old_rounds(), self._fetch_missing_rounds()]
        )

    async def _archive_new_rounds(self) -> None:
        context, spread = self._context, self._spread
        while True:
            held_round = spread.held_round
            record = context.ledger.record
            first_round = record.body.archived_round_count
            self.confirmed_rounds = {
                number: None for number in self.confirmed_rounds if number >= first_round
            }
            is_available = partial(self._is_present, record.present)
            holders = {
                round_number: self._placement.select_holders(round_number, is_available)
                for round_number in range(first_round, min(held_round + 1, first_round + NEW_ROUND_WINDOW))
                if record.present and round_number not in self.confirmed_rounds
            }
            holders = {number: peers for number, peers in holders.items() if peers[:1] == [context.peer_id]}
            if confirmed := await self._collect_confirmations(holders, must_verify=True):
                self.confirmed_rounds.update(dict.fromkeys(confirmed))
                self.confirmed_changed.notify()
            await self._remove_recent_rounds()
            if spread.held_round == held_round:
                await spread.held_changed.wait(
                    context.heartbeat_interval * (1 if holders else REPAIR_HEARTBEATS)
                )

    def _is_present(self, present: int, peer_id: int) -> bool:
        return has_bit(present, peer_id) and not self._is_lost(peer_id)

    def _is_lost(self, peer_id: int) -> bool:
        """A holder is replaced only after it has failed for longer than a reboot takes."""
        settings = self._context.settings
        grace_period = max(settings.failure_timeout, 2 * settings.round_period)
        return peer_id in self._failing_since and get_time() - self._failing_since[peer_id] > grace_period

    async def _remove_recent_rounds(self) -> None:
        archived_round_count = self._context.ledger.record.body.archived_round_count
        limit = min(archived_round_count, self._spread.held_round - RECENT_ROUND_COUNT + 1)
        for round_number in [number for number in self._store.recent_rounds if number < limit]:
            async with self._lock:
                if round_number not in self._store.archived_rounds and not self._spread.is_being_served(
                    round_number
                ):
                    await self._remove_round(round_number)

    async def _remove_round(self, round_number: int) -> None:
        try:
            await self._store.remove_round(round_number)
        except OSError as error:
            logger.warning("cannot remove round %d: %s", round_number, error)

    async def _repair_old_rounds(self) -> None:
        context = self._context
        while True:
            interval = max(REPAIR_HEARTBEATS * context.heartbeat_interval, context.settings.round_period / 2)
            await asyncio.sleep(interval * context.rng.uniform(0.5, 1))
            # A peer that failed earlier counts as found once it answers a roll call again.
            for peer_id in [item for item in self._failing_since if self._is_lost(item)]:
                if has_bit(context.ledger.record.present, peer_id):
                    await self._ask_to_keep(peer_id, [], must_verify=False)
            rounds = list(self._store.archived_rounds)
            if rounds:
                await self._keep_round(context.rng.choice(rounds), context.peer_id, must_verify=True)
            for start in range(0, len(rounds), MAX_ROUNDS_PER_REQUEST):
                await self._repair_rounds(rounds[start : start + MAX_ROUNDS_PER_REQUEST])

    async def _repair_rounds(self, rounds: list[int]) -> None:
        select_holders = partial(
            self._placement.select_holders, is_available=lambda item: not self._is_lost(item)
        )
        holders = {round_number: select_holders(round_number) for round_number in rounds}
        surplus = {
            round_number: holders[round_number]
            for round_number in await self._collect_confirmations(holders, must_verify=False)
            if self._context.peer_id not in holders[round_number]
            and len(holders[round_number]) == self._placement.copy_count
            and round_number < self._context.ledger.record.body.archived_round_count
            and round_number <= self._spread.held_round - RECENT_ROUND_COUNT
        }
        for round_number in await self._collect_confirmations(surplus, must_verify=True):
            async with self._lock:
                await self._remove_round(round_number)

    async def _collect_confirmations(self, holders: dict[int, list[int]], must_verify: bool) -> list[int]:
        """Ask the holders of each round to keep it, and return the rounds that all of theirs confirm."""
        requests: dict[int, list[int]] = {}
        for round_number, peers in holders.items():
            for peer_id in peers:
                requests.setdefault(peer_id, []).append(round_number)
        answers = await run_concurrently(
            self._ask_to_keep(*request, must_verify) for request in requests.items()
        )
        kept = dict(zip(requests, answers, strict=True))
        minimum = min(self._placement.copy_count, self._context.roster.quorum_size)
        return [
            round_number
            for round_number, peers in holders.items()
            if len(peers) >= minimum and all(round_number in kept[peer_id] for peer_id in peers)
        ]

    async def _ask_to_keep(self, peer_id: int, rounds: list[int], must_verify: bool) -> set[int]:
        try:
            kept, _ = await self._history.call(peer_id, KeepRounds(tuple(rounds), must_verify), set[int])
        except OSError:
            self._failing_since.setdefault(peer_id, get_time())
            return set()
        self._failing_since.pop(peer_id, None)
        return kept

    async def _serve_keep_rounds(self, sender: int, request: KeepRounds, payload: Buffer) -> Reply:
        context = self._context
        if request.must_verify and request.rounds and max(request.rounds) > self._spread.held_round:
            # The usual case for a new round: it is about to arrive through the spread.
            await self._spread.held_changed.wait_until(
                lambda: self._spread.held_round >= max(request.rounds), context.heartbeat_interval
            )
        kept = {
            number for number in request.rounds if await self._keep_round(number, sender, request.must_verify)
        }
        has_failed_recently = get_time() - self._write_failure_time < 4 * context.settings.failure_timeout
        if has_failed_recently and (len(kept) < len(request.rounds) or not request.rounds):
            raise RefusedError("this peer cannot write to its archive")
        return kept, b""

    async def _keep_round(self, round_number: int, source: int, must_verify: bool) -> bool:
        """Return whether the round is in the archive here. If it is not, have it fetched from source."""
        if self._store.is_archived(round_number) and not must_verify:
            return True
        async with self._lock:
            if commit := await self._history.verify_round(round_number):
                try:
                    if not self._store.is_archived(round_number):
                        await self._store.move_to_archive(commit)
                except OSError:
                    self._write_failure_time = get_time()
                    return False
                return True
        if round_number <= self._spread.held_round and len(self._missing) < MAX_ROUNDS_PER_REQUEST:
            self._missing[round_number] = source
            self._missing_changed.notify()
        return False

    async def _fetch_missing_rounds(self) -> None:
        """One round at a time, so that repair after a large loss cannot swamp a link."""
        while True:
            await self._missing_changed.wait_until(lambda: self._missing)
            round_number, source = next(iter(self._missing.items()))
            try:
                commit = await self._history.fetch_commit(round_number, [source])
                model = await self._history.fetch_model(commit, [source])
                async with self._lock:
                    await self._store.save_commit(commit)
                    await self._store.save_model(round_number, commit.record.body.model.sha256, model)
                    await self._store.move_to_archive(commit)
                del model
            except UnavailableError as error:
                logger.info("cannot archive round %d yet: %s", round_number, error)
            except OSError as error:
                logger.warning("cannot write round %d to the archive: %s", round_number, error)
                self._write_failure_time = get_time()
                await asyncio.sleep(self._context.heartbeat_interval)
            del self._missing[round_number]
