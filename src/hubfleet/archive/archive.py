"""Keeps every saved round on five peers, and lets all others delete theirs (rule S9).

The first replica of a new round collects the confirmations of all five, and reports the round to
the coordinator. The next record then counts it as archived, which frees every copy in rounds/. From
there on, each replica checks on the others and repairs their losses. An archive copy is deleted only
after five other replicas have each verified their own, or once an operator has pruned the round.

The replicas may all be destroyed after their confirmations, so some peers ask them again before they free a copy.
"""

import asyncio
import bisect
import itertools
import math
from collections.abc import Callable, Collection, Iterable

from hubfleet.archive.check_schedule import CheckSchedule
from hubfleet.archive.copies import MAX_RETRY_HEARTBEATS, ArchiveCopies
from hubfleet.archive.drain import PAGE_ROUND_COUNT, ArchiveDrain, ListRounds
from hubfleet.archive.history import History
from hubfleet.archive.placement import ARCHIVE_COPY_COUNT, MIN_COPY_COUNT, ReplicaPlacement
from hubfleet.archive.progress import is_archived
from hubfleet.archive.pruning import Pruner
from hubfleet.archive.replicas import (
    MAX_ROUNDS_PER_REQUEST,
    THIN_LINK_HEARTBEATS,
    ArchiveReplicas,
    CopyState,
    list_confirmed_replicas,
    split_rounds,
)
from hubfleet.archive.space import CHECK_HEARTBEATS, ArchiveSpace, get_min_replica_count
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.messenger import Reply

RECENT_ROUND_COUNT = 2  # Kept on every peer, for neighbours that are slightly behind.
NEW_ROUND_WINDOW = 64
CHECKING_VOTER_COUNT = 2 * ARCHIVE_COPY_COUNT
"""The voters that keep a copy in rounds/ until the replicas have answered. The replicas can be among them."""
REPAIR_HEARTBEATS = 4
RELEASE_ROUND_COUNT = 16
"""Surplus copies that one peer has the replicas verify at a time."""
SCRUB_PAUSE_FACTOR = 20  # Times the hash of a model on a slow disk.
MAX_SCRUB_CYCLE_SECONDS = 7 * 86400.0


class Archive:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        store: RoundStore,
        disseminator: ModelDisseminator,
        history: History,
        placement: ReplicaPlacement,
        vector_size: int,
        get_quorum_time: Callable[[], float],
        get_space_error_count: Callable[[], int],
        is_coordinator_idle: Callable[[], bool],
        are_symbols_pending: Callable[[int], bool],
    ) -> None:
        self.confirmed_rounds: dict[int, None] = {}
        """Rounds that all replicas have confirmed to this peer, and that no record counts as archived yet."""
        self.confirmed_changed = Signal()
        self.is_awaited: Callable[[int], bool] = lambda round_number: False
        """Whether the stable path still needs this peer's copy of a pinned round."""
        self.space = ArchiveSpace(context, store, placement, vector_size)
        store.is_space_short = lambda: self.space.lacks_working_space
        self.pruner = Pruner(context, links, store, disseminator, self.space, get_space_error_count)
        self._context = context
        self._store = store
        self._disseminator = disseminator
        self._history = history
        self._placement = placement
        self._are_symbols_pending = are_symbols_pending
        self._replicas = replicas = ArchiveReplicas(context, history, get_quorum_time)
        self.has_quorum_contact = replicas.has_quorum_contact
        self._copies = ArchiveCopies(
            context,
            store,
            disseminator,
            history,
            self.space,
            self.pruner,
            replicas.has_quorum_contact,
            is_coordinator_idle,
        )
        self.save_copy = self._copies.save_copy
        self._drain: ArchiveDrain | None = None
        self._surplus_rounds: list[int] = []
        self._surplus_changed = Signal()
        self._unchecked_rounds: list[int] = []
        """The obsolete rounds whose replicas this peer asks before it deletes them."""
        self._unchecked_changed = Signal()
        self._checked_replicas: dict[int, Collection[int]] = {}
        """The confirmed replicas of each round whose check may cross a thin link."""
        self._thin_check_time = -math.inf
        """When the checks that cross a thin link are due."""
        context.messenger.serve(ListRounds, self._serve_round_list)
        context.roster_changed.subscribe(self._discard_confirmations)

    async def run(self) -> None:
        await run_concurrently(
            [
                self.space.run(self._disseminator.held_changed),
                self.pruner.run(),
                self._replicas.run(),
                self._copies.run(),
                self._archive_new_rounds(),
                self._remove_checked_rounds(),
                self._repair_old_rounds(),
                self._release_surplus_copies(),
                self._scrub_copies(),
            ]
        )

    def is_too_full_for_round(self) -> bool:
        """Return Flag.FULL. The one round whose commit unpins surplus copies may use the working space."""
        return self.space.is_full and not self._copies.has_surplus_awaiting_commit

    def compute_cleanup_seconds(self) -> float:
        """Return the time from a commit until the copies that it made obsolete are deleted, and space shows that."""
        check_seconds = (REPAIR_HEARTBEATS + CHECK_HEARTBEATS) * self._context.heartbeat_interval
        return self._disseminator.server.retention_seconds + check_seconds

    def start_drain(self, skipped: frozenset[int] = frozenset()) -> ArchiveDrain:
        """Begin to secure the rounds of peers that a change removes. The peers in skipped count as unreachable."""
        self._drain = ArchiveDrain(
            self._context,
            self._history,
            self._replicas,
            self._disseminator,
            self._is_left_to_replicas,
            skipped,
            self._drain,
        )
        return self._drain

    def cancel_removal(self, sender: int) -> None:
        """Call only if no open round has the removal of this peer that sender has prepared."""
        self._copies.resume_confirming(sender)

    async def _serve_round_list(self, sender: int, request: ListRounds, payload: Buffer) -> Reply:
        self._history.check_branch(request.branch)
        if request.is_leaving:
            self._copies.stop_confirming(sender)
        self._store.check_responsive()
        # A staying peer's list counts as copies. A leaving peer's list names the rounds to secure.
        has_round = self._copies.has_files if request.is_leaving else self._copies.has_trusted_files
        stop_round = min(request.first_round + PAGE_ROUND_COUNT, self._context.ledger.round + 1)
        return [
            number
            for number in range(request.first_round, stop_round)
            if has_round(number)
            and (number <= request.branch.round or number in self._store.archived_rounds)
            and (not request.is_pinned or self._copies.is_pinned(number))
        ], b""

    def _discard_confirmations(self) -> None:
        """They may come from replicas that the new roster has removed."""
        self.confirmed_rounds = {}
        self._thin_check_time = -math.inf

    def _select_present_replicas(self, round_number: int, is_able: Callable[[int], bool]) -> list[int]:
        """Every present peer has a new round, so a substitute for an absent replica costs no transfer.

        If those are too few, the peers that the latest record enrols follow. Only a further record could list them
        as present, and a full archive commits none.
        """
        record, roster, is_down = self._context.ledger.record, self._context.roster, self._replicas.is_down

        def select_among(peers: int) -> list[int]:
            return self._placement.select_replicas(
                round_number, lambda item: has_bit(peers, item) and not is_down(item) and is_able(item)
            )

        replicas = select_among(record.live_peers)
        if (missing_count := get_min_replica_count(roster) - len(replicas)) > 0:
            replicas += select_among(roster.bitmap & ~roster.get_electorate(record.round))[:missing_count]
        return replicas

    def _select_lasting_replicas(self, round_number: int, is_able: Callable[[int], bool]) -> list[int]:
        """An unreachable replica is replaced only after its grace period."""
        is_lost = self._replicas.is_lost
        return self._placement.select_replicas(round_number, lambda item: not is_lost(item) and is_able(item))

    def _is_first_replica(self, round_number: int) -> bool:
        """Disk space is left out, since peers learn of it at different times and must agree on this."""
        return self._select_present_replicas(round_number, lambda _: True)[:1] == [self._context.peer_id]

    def _list_unconfirmed_rounds(self) -> list[int]:
        record = self._context.ledger.record
        first_round = record.body.archived_round_count
        # A peer without the memory for the rounds is still the first replica of some, and collects for its substitute.
        last_round = self._disseminator.held_round if self._copies.can_follow_rounds else record.round
        stop_round = min(last_round + 1, first_round + NEW_ROUND_WINDOW)
        return [
            number
            for number in (*range(first_round, stop_round), *record.body.unarchived_rounds)
            if record.live_peers
            and number not in self.confirmed_rounds
            and not self.pruner.is_released(number)
        ]

    async def _archive_new_rounds(self) -> None:
        context, disseminator = self._context, self._disseminator
        while True:
            held_round, body = disseminator.held_round, context.ledger.record.body
            self.confirmed_rounds = {
                number: None for number in self.confirmed_rounds if not is_archived(body, number)
            }
            rounds = list(filter(self._is_first_replica, self._list_unconfirmed_rounds()))
            results = await self._replicas.request_copies(
                rounds[:MAX_ROUNDS_PER_REQUEST],
                self._select_present_replicas,
                verified_since=-math.inf,
                is_urgent=True,
                skips_lagging=True,
            )
            for number, states in results.items():
                min_count = get_min_replica_count(context.roster)
                if len(list_confirmed_replicas(states)) == len(states) >= min_count:
                    self.confirmed_rounds[number] = None
            if not self.confirmed_rounds.keys().isdisjoint(results):
                self.confirmed_changed.notify()
            obsolete_rounds = list(filter(self._is_obsolete, self._store.recent_rounds))
            self._unchecked_rounds = unchecked_rounds = list(
                filter(self._must_check_replicas, obsolete_rounds)
            )
            self._unchecked_changed.notify()
            for round_number in obsolete_rounds:
                if round_number not in unchecked_rounds:
                    await self.pruner.remove_round(round_number, self._is_obsolete)
            if disseminator.held_round == held_round:
                changed = (
                    disseminator.held_changed if self._copies.can_follow_rounds else context.ledger_changed
                )
                await changed.wait(context.heartbeat_interval * (1 if rounds else REPAIR_HEARTBEATS))

    def _must_check_replicas(self, round_number: int) -> bool:
        """Return whether fewer than CHECKING_VOTER_COUNT voters precede this peer on the ring of round_number.

        Only those count that have voted in the latest round and were live in round_number, and so should have it.
        """
        context, commit = self._context, self._store.find_cached_commit(round_number)
        if not self._copies.has_files(round_number) or self.pruner.is_released(round_number):
            return False
        voters, voter_count = context.ledger.commit.voters or context.roster.bitmap, 0
        if commit and commit.record.live_peers:
            voters &= commit.record.live_peers
        for peer_id in self._placement.iterate_peers(round_number):
            if peer_id == context.peer_id:
                return True
            voter_count += has_bit(voters, peer_id)
            if voter_count == CHECKING_VOTER_COUNT:
                break
        return False

    async def _remove_checked_rounds(self) -> None:
        while True:
            await self._unchecked_changed.wait_until(lambda: self._unchecked_rounds)
            rounds, self._unchecked_rounds = self._unchecked_rounds[-NEW_ROUND_WINDOW:], []
            rounds = list(filter(self._copies.has_files, rounds))
            results = await run_concurrently(map(self._secure_min_copies, rounds))
            for round_number in itertools.compress(rounds, results):
                await self.pruner.remove_round(round_number, self._is_obsolete)

    async def _secure_min_copies(self, round_number: int) -> bool:
        """Return whether MIN_COPY_COUNT peers have an archive copy now. If needed, archive the round as a new one."""
        replicas = self._replicas
        present = self._select_present_replicas(round_number, lambda _: True)
        assigned = self._list_assigned_replicas(round_number)
        if await replicas.has_min_copies(round_number, [item for item in assigned if item in present]):
            return True
        results = await replicas.request_copies(
            [round_number],
            self._select_present_replicas,
            verified_since=-math.inf,
            is_urgent=True,
            skips_lagging=True,
        )
        return len(list_confirmed_replicas(results[round_number])) >= MIN_COPY_COUNT

    def _is_left_to_replicas(self, round_number: int) -> bool:
        is_recent = round_number > self._disseminator.held_round - RECENT_ROUND_COUNT
        return not is_recent and is_archived(self._context.ledger.record.body, round_number)

    def _is_obsolete(self, round_number: int) -> bool:
        """Return whether a copy in rounds/ can be deleted.

        Without quorum contact, or during a recovery, the replicas that confirmed the round may all be lost.
        """
        return (
            self._is_left_to_replicas(round_number)
            and self._replicas.has_quorum_contact()
            and not self._context.is_suspended
            and round_number not in self._store.archived_rounds
            and round_number < self._store.get_published_round()
            and not self.is_awaited(round_number)
            and not self._disseminator.server.is_being_served(round_number)
            and not self._are_symbols_pending(round_number)
        )

    def get_repair_interval(self) -> float:
        context = self._context
        return max(REPAIR_HEARTBEATS * context.heartbeat_interval, context.settings.round_period / 2)

    def _list_own_rounds(self) -> list[int]:
        """The replicas of a round that stays unconfirmed may not know where to find it, so every peer offers it."""
        store, body = self._store, self._context.ledger.record.body
        unarchived_rounds = [
            number
            for number in body.unarchived_rounds
            if self._copies.has_files(number) and number not in store.archived_rounds
        ]
        return self.pruner.list_unreleased((*store.archived_rounds, *unarchived_rounds))

    async def _repair_old_rounds(self) -> None:
        context = self._context
        schedule = CheckSchedule(
            context.peer_id,
            self._store.archived_rounds,
            lambda: context.roster.admin_version,
            lambda: self._replicas.failing_since,
            context.ledger.round,
        )
        # An operator may have restored the only copy of a round while this peer was stopped.
        schedule.unsettle_rounds(await self._store.list_changed_rounds(schedule.newest_count))
        while True:
            # Once a roster has removed a replica, its rounds have fewer copies until they are repaired.
            await context.roster_changed.wait(self.get_repair_interval() * context.rng.uniform(0.5, 1))
            if self._replicas.has_quorum_contact():
                skips_thin_links = get_time() < self._thin_check_time
                if not skips_thin_links:
                    self._thin_check_time = get_time() + THIN_LINK_HEARTBEATS * context.heartbeat_interval
                    self._checked_replicas = {}
                await self._replicas.probe_failing_peers(skips_thin_links)
                groups = (
                    [item for item in group if not (skips_thin_links and self._may_defer_check(item))]
                    for part in schedule.iterate_due_rounds(self._list_own_rounds())
                    for group in split_rounds(part)
                )
                if underreplicated_rounds := await self._check_replicas(groups, schedule):
                    await self._repair_underreplicated_rounds(underreplicated_rounds)

    def _list_assigned_replicas(self, round_number: int) -> list[int]:
        return self._placement.select_replicas(round_number, lambda _: True)

    def _crosses_thin_link(self, round_number: int) -> bool:
        return any(map(self._replicas.crosses_thin_link, self._list_assigned_replicas(round_number)))

    def _may_defer_check(self, round_number: int) -> bool:
        """Return whether the check would cross a thin link, and nothing suggests that a copy is missing."""
        if not self._crosses_thin_link(round_number):
            return False
        replicas, record = self._replicas, self._context.ledger.record
        holders = self._checked_replicas.get(round_number, self._list_assigned_replicas(round_number))
        return (
            len(holders) >= MIN_COPY_COUNT
            and (round_number in self._checked_replicas or round_number in self._store.archived_rounds)
            and self._copies.has_trusted_files(round_number)
            and all(
                has_bit(record.live_peers, item) and item not in replicas.failing_since
                for item in holders
                if not replicas.is_in_thin_site(item)
            )
        )

    async def _check_replicas(
        self, groups: Iterable[list[int]], schedule: CheckSchedule
    ) -> dict[int, set[int]]:
        """Have the replicas fetch what they lack. Return the replicas of each round below MIN_COPY_COUNT copies."""
        underreplicated_rounds, surplus_rounds = {}, []
        for rounds in groups:
            results = await self._replicas.request_copies(
                rounds, self._select_lasting_replicas, skips_failing=True
            )
            for number, states in results.items():
                own_copies = [self._context.peer_id] if self._copies.has_trusted_files(number) else []
                if len(confirmed := {*list_confirmed_replicas(states), *own_copies}) < MIN_COPY_COUNT:
                    underreplicated_rounds[number] = confirmed
                elif self._is_surplus(number, states):
                    surplus_rounds.append(number)
                schedule.record_result(number, states)
                if self._crosses_thin_link(number):
                    self._checked_replicas[number] = confirmed
        self._surplus_rounds = surplus_rounds
        self._surplus_changed.notify()
        return underreplicated_rounds

    async def _repair_underreplicated_rounds(self, confirmed: dict[int, set[int]]) -> None:
        """Add to the confirmed replicas of each round only up to MIN_COPY_COUNT, since the others usually return."""
        replicas = self._replicas

        def select_replicas(round_number: int, is_able: Callable[[int], bool]) -> list[int]:
            by_id, kept = self._context.roster.all_by_id, sorted(filter(is_able, confirmed[round_number]))
            others = self._placement.select_replicas(
                round_number, lambda item: not replicas.is_down(item) and is_able(item)
            )
            others.sort(key=lambda item: by_id[item].site in {by_id[replica].site for replica in kept})
            return list(dict.fromkeys(kept + others))[:MIN_COPY_COUNT]

        failing_peers = list(replicas.failing_since)
        while any(item in replicas.failing_since and not replicas.is_down(item) for item in failing_peers):
            await asyncio.sleep(self._context.heartbeat_interval)
        await replicas.probe_failing_peers()
        counts = {number: len(peer_ids) for number, peer_ids in confirmed.items()}
        for group in split_rounds(sorted(counts, key=counts.__getitem__)):
            if replicas.has_quorum_contact():
                await replicas.request_copies(
                    group, select_replicas, is_urgent=True, copy_counts=counts, skips_failing=True
                )

    def _is_surplus(self, round_number: int, states: dict[int, CopyState]) -> bool:
        return (
            self._context.peer_id not in states
            and len(list_confirmed_replicas(states)) == self._placement.copy_count
            and self._is_left_to_replicas(round_number)
        )

    async def _release_surplus_copies(self) -> None:
        while True:
            await self._surplus_changed.wait_until(lambda: self._surplus_rounds)
            rounds = self._surplus_rounds[:RELEASE_ROUND_COUNT]
            del self._surplus_rounds[:RELEASE_ROUND_COUNT]
            start_time = get_time()
            while (
                rounds and get_time() < start_time + MAX_RETRY_HEARTBEATS * self._context.heartbeat_interval
            ):
                rounds = await self._release_verified_copies(rounds, start_time)

    async def _release_verified_copies(self, rounds: list[int], verified_since: float) -> list[int]:
        """Delete the rounds that all replicas have verified, and return those that some are still verifying."""
        results: dict[int, dict[int, CopyState]] = {}
        rounds = list(filter(self._store.has_record, rounds))

        async def collect_confirmations() -> list[int]:
            results.update(
                await self._replicas.request_copies(
                    rounds, self._select_lasting_replicas, verified_since=verified_since, skips_failing=True
                )
            )
            return [number for number, states in results.items() if self._is_surplus(number, states)]

        await self._copies.release_rounds(rounds, collect_confirmations)
        return [number for number, states in results.items() if CopyState.PENDING in states.values()]

    async def _scrub_copies(self) -> None:
        """Verify every copy in turn. The first one is random, so that frequent restarts starve no round."""
        last_round: int | None = None
        while True:
            interval = max(
                self.get_repair_interval(), SCRUB_PAUSE_FACTOR * self._store.estimate_hash_seconds()
            )
            await asyncio.sleep(interval)
            rounds = sorted(self._store.archived_rounds)
            for _ in range(math.ceil(len(rounds) * min(1.0, interval / MAX_SCRUB_CYCLE_SECONDS))):
                if last_round is None:
                    last_round = self._context.rng.choice(rounds)
                last_round = rounds[bisect.bisect_right(rounds, last_round) % len(rounds)]
                self._copies.scrub_round(last_round)
