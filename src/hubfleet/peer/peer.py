"""One peer: runs its components, and is the interface for the API, the trainer and the simulator."""

import asyncio
import contextlib
import math
import random
import sys
from collections.abc import Callable, Sequence
from typing import Literal

import msgspec

from hubfleet.aggregation.batch_barrier import Contribution
from hubfleet.aggregation.manifest import Metrics
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.codec.error_bounds import decode_error_bounds
from hubfleet.components import PeerComponents
from hubfleet.consensus.messages import Flag
from hubfleet.context import PeerContext
from hubfleet.coordinator.round_driver import RoundDriver
from hubfleet.errors import InvalidUpdateError, NotFoundError, UnavailableError
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import (
    Commit,
    ServerStep,
    UpdateKey,
    compute_weight,
    get_adjustment,
    parse_update_key,
)
from hubfleet.ledger.roster import Config
from hubfleet.membership.bootstrap import Bootstrap
from hubfleet.membership.changes import Changes
from hubfleet.model.layout import Layout
from hubfleet.peer.kind_check import KindCheck
from hubfleet.peer.publisher import ModelPublisher
from hubfleet.peer.startup import open_store
from hubfleet.peer.training_history import TrainingHistory
from hubfleet.peer.training_schedule import TrainingSchedule
from hubfleet.recovery.branch_comparison import BranchComparison
from hubfleet.recovery.copies import RecoveryCopies
from hubfleet.recovery.fork_monitor import ForkMonitor
from hubfleet.recovery.lost_peers import LostPeerDialler
from hubfleet.recovery.participant import RecoveryParticipant
from hubfleet.recovery.plan import is_recovered
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import MemoryLimit
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import NewerStoreError
from hubfleet.transport.keyring import Keyring
from hubfleet.transport.network import Network
from hubfleet.views import (
    HubFrequency,
    IncludedUpdate,
    OverlayView,
    RejectedUpdate,
    RoundView,
    StatusView,
    UpdateView,
)


class Peer:
    """Time comes from the running event loop's monotonic clock, and randomness from rng."""

    def __init__(
        self,
        peer_id: int,
        genesis: Genesis,
        read_initial_model: Callable[[], bytes],
        network: Network,
        disk: Disk,
        rng: random.Random,
        keyring: Keyring,
        get_unix_time: Callable[[], float],
        sync_files: Callable[[Sequence[str]], None] = lambda subdirectories: None,
        start_ledger: Ledger | None = None,
    ) -> None:
        """sync_files is PeerDirectory.sync_files, for a disk to which other programs can copy files.

        start_ledger is that of the RestartRequiredError that has ended the previous Peer.
        """
        self._start_ledger = start_ledger
        self._read_initial_model = read_initial_model
        self._sync_files = sync_files
        self._network = network
        self.genesis = genesis
        self._context = context = PeerContext(
            peer_id, genesis, network, disk, rng, keyring, get_unix_time, start_ledger
        )
        self.layout = Layout(*msgspec.structs.astuple(context.model_format))
        self.components = components = PeerComponents(context, self.layout, genesis.fleet_id)
        self.driver = RoundDriver(components)
        self.changes = Changes(components)
        comparison = BranchComparison(components)
        self.recovery_participant = RecoveryParticipant(components, comparison, genesis, read_initial_model)
        self._fork_monitor = ForkMonitor(components, comparison, self.recovery_participant)
        self._recovery_copies = RecoveryCopies(components)
        self.bootstrap = Bootstrap(components)
        self.kind_check = KindCheck(context, components.links, self.layout)
        self.schedule = TrainingSchedule()
        self.training_history = TrainingHistory(context, components.follower)
        self.has_trainer_contact = False
        """Whether anyone has asked this process for a training or a model's config, submitted, or skipped a round."""
        self._submitting_rounds: list[int] = []
        """The base round of each running submission. An update is not pending until it is encoded."""
        self.trainer_warning: str | None = None
        """For StatusView. The TrainingRunner sets it."""
        self.trainer_error: str | None = None
        """The last failure of the trainer, until a round succeeds. The TrainingRunner sets it."""
        self.trainer_version: str | None = None
        self.release: str | None = None
        self.upgrade_error: str | None = None
        self.get_outdated_peers: Callable[[], dict[int, str]] = dict
        """The UpgradeSwitch sets these three."""
        self.acknowledgement_callbacks: list[Callable[[str, float], None]] = []
        """Called with the id of each acknowledged update and the time of its submit_update call."""
        self._is_started = False
        self._has_quorum_read_timed_out = False
        self._has_caught_up = False
        """It stays set while a roster change makes the peer repeat its quorum read."""
        self._skipped_round = -1
        self._changed = Signal(
            components.catch_up.changed,
            components.vector_store.changed,
            context.ledger_changed,
            self._recovery_copies.changed,
        )
        self._publisher = ModelPublisher(components, self._get_published, self._changed)
        components.archive.is_awaited = self._publisher.is_awaited
        components.voter.get_contribution_flags = self._get_contribution_flags
        components.batch_barrier.get_contribution = self._get_contribution
        components.batch_barrier.can_forward = self._can_forward

    def limit_memory(self, measure_limit: Callable[[], MemoryLimit]) -> None:
        """Call before run. With too little memory for its layout, the peer stays up, so that a rollback can commit."""
        context = self._context
        context.measure_memory_limit, context.memory_limit = measure_limit, measure_limit()
        context.memory_shortage = shortage = context.memory_limit.describe_shortage(self.layout.buffer_size)
        if shortage:
            remedy = "restart it with more memory, or commit a smaller model with `hubfleet model set`"
            self.trainer_error = f"{shortage}; {remedy}"

    async def run(self) -> None:
        """Run until cancelled, or raise RestartRequiredError. The other methods may be called before this one."""
        self._context.tasks.spawn(self._start())
        try:
            await self._context.tasks.run()
        finally:
            if not isinstance(sys.exception(), NewerStoreError):  # UpgradeSwitch then waits for a greeting.
                self._network.close()

    async def _start(self) -> None:
        context, components = self._context, self.components
        await open_store(components, self._read_initial_model, self._sync_files, self._start_ledger)
        await context.messenger.start()
        for component in (
            components.disseminator,
            components.vector_store,
            components.links,
            components.elevator,
            components.records,
            components.archive,
            components.symbol_keeper,
            components.restorer,
            components.follower,
            components.catch_up.quorum_read,
            components.voter,
            components.replicator,
            components.relay,
            self.driver,
            components.replica_repair,
            components.expiry_log,
            self._recovery_copies,
            LostPeerDialler(context, components.links.fallback),
            components.pending_keys,
            self._publisher,
        ):
            context.tasks.spawn(component.run())
        self._is_started = True
        self._changed.notify()
        catch_up = components.catch_up
        await catch_up.changed.wait_until(lambda: not components.state.is_unused)
        while await catch_up.changed.wait_until(
            lambda: catch_up.has_read_quorum, 2 * context.settings.failure_timeout
        ) and (catch_up.is_caught_up or self.is_quorum_heard()):
            self._has_caught_up |= catch_up.is_caught_up
            await catch_up.changed.wait(math.inf if catch_up.is_caught_up else context.heartbeat_interval / 4)
        self._has_quorum_read_timed_out = True
        self._changed.notify()

    def _get_reported(self) -> Commit | None:
        """Return the round that rules S7 and S8 let this peer report."""
        components = self.components
        is_isolated = self._has_quorum_read_timed_out or self._has_caught_up
        is_isolated &= components.state.fence is None and not self._context.is_suspended
        held = self._recovery_copies.get_saved_commit()
        return held if components.catch_up.is_caught_up or is_isolated else None

    def _get_published(self) -> Commit | None:
        """Return the round for the stable path. A fenced or unused store may be behind the one published before."""
        state, held = self.components.state, self._recovery_copies.get_saved_commit()
        return self._get_reported() if self._context.is_suspended or state.fence or state.is_unused else held

    def _has_quorum_contact(self) -> bool:
        return (
            self._context.is_enrolled
            and not self._context.is_stopped
            and self.components.catch_up.has_read_quorum
            and self.is_quorum_heard()
        )

    def is_quorum_heard(self) -> bool:
        components = self.components
        return components.follower.has_voter_contact() or components.catch_up.is_quorum_read_recent()

    def _get_contribution_flags(self) -> int:
        components, open_time = self.components, self.components.follower.open_time
        # A failover extends a round for resending updates, not for more training.
        is_late = open_time is not None and get_time() > open_time + self._context.settings.collect_timeout
        is_skipping = (
            is_late or components.drain.is_active or self._skipped_round >= self._context.ledger.round
        )
        is_skipping |= not components.vector_store.can_read or components.vector_store.lacks_space()
        has_pending = bool(components.replicator.list_own())
        is_contributing = components.catch_up.is_caught_up and (has_pending or not is_skipping)
        is_training = has_pending and not is_skipping and self._is_training(self._context.ledger.round)
        if self._context.ledger.round in self._submitting_rounds and not is_skipping:
            return Flag.CONTRIBUTING * is_contributing | Flag.PENDING | Flag.CURRENT
        return Flag.CONTRIBUTING * is_contributing | Flag.TRAINING * is_training

    def _is_training(self, base_round: int) -> bool:
        """Return whether the schedule expects an update for base_round before the close, and none is pending."""
        components = self.components
        return self.schedule.is_training(base_round, components.current_plan.deadline, get_time()) and all(
            entry.manifest.base_round != base_round for entry in components.replicator.list_own()
        )

    def _get_contribution(self, base_round: int) -> Contribution:
        components = self.components
        pending = {entry.manifest.base_round: entry for entry in components.replicator.list_own()}
        if base_round in pending:
            is_in_transit = components.replicator.is_in_transit(pending[base_round])
            return Contribution.IN_TRANSIT if is_in_transit else Contribution.NONE
        if base_round in self._submitting_rounds:
            return Contribution.IN_TRANSIT
        if base_round > self._context.ledger.round:
            return Contribution.TRAINING
        is_able = (
            components.catch_up.has_read_quorum
            and components.state.storage_error is None
            and not components.drain.is_active
        )
        is_able &= components.vector_store.can_read and not components.vector_store.lacks_space()
        is_next = not pending and base_round >= components.disseminator.held_round
        is_expected = (
            is_able and self._skipped_round < base_round and (is_next or self._is_training(base_round))
        )
        if is_expected and self.schedule.is_finishing(base_round, get_time()):
            return Contribution.FINISHING
        return Contribution.TRAINING if is_expected else Contribution.NONE

    def _can_forward(self, key: UpdateKey) -> bool:
        """Return whether the update of key is here, alone or in a batch, and the disk is not hung."""
        vector_store = self.components.vector_store
        entries = vector_store.list_complete(VectorKind.UPDATE, VectorKind.BATCH)
        is_held = any(key in entry.manifest.keys for entry in entries)
        return is_held and not vector_store.has_overdue_operation()

    def get_status(self) -> StatusView:
        context, components = self._context, self.components
        reported = self._get_reported()
        state: Literal["recovering", "active", "isolated"] = "recovering"
        if reported:
            is_active = self._has_quorum_contact() and components.catch_up.is_caught_up
            state = "active" if is_active else "isolated"
        heartbeat = components.follower.live_heartbeat
        hubs = list(
            heartbeat.hubs if heartbeat else components.elevator.current.hubs if self._is_started else ()
        )
        coordinator = heartbeat.coordinator if heartbeat else next(iter(hubs), None)
        live_counts = [1 + len(components.links.get_peer_ids())]
        if get_time() - components.follower.heartbeat_time < 2 * components.follower.timeout:
            live_counts.append(components.follower.heard_peer_count)
        if request := components.catch_up.quorum_read.get_running_request():
            live_counts.append(request.heard_peer_count)
        roles = {
            "coordinator": coordinator == context.peer_id,
            "hub": context.peer_id in hubs,
            "relay": components.relay.is_relaying,
        }
        forecast = components.archive.space.get_forecast()
        return StatusView(
            peer=context.member.name,
            site=context.member.site,
            state=state,
            is_voter=components.catch_up.is_voter,
            round=reported.round if reported else None,
            model_hash=reported.record.body.model.sha256.hex() if reported else None,
            hubs=context.roster.list_names(hubs),
            coordinator=None if coordinator is None else context.roster.get_name(coordinator),
            roles=[role for role, is_held in roles.items() if is_held],
            held_update_count=components.vector_store.count_held_updates(),
            fence_reason=components.state.fence.reason if components.state.fence else None,
            storage_error=components.state.storage_error,
            peer_count=len(context.roster.members),
            quorum_size=context.roster.quorum_size,
            heard_peer_count=max(live_counts),
            roster_version=context.roster.version,
            membership="member" if context.is_enrolled else "removed" if context.is_removed else "joining",
            denial_reason=context.messenger.admission.denial_reason,
            oldest_round=context.roster.pruned_round_count,
            free_disk_bytes=components.archive.space.free_bytes,
            trainer_warning=self.trainer_warning,
            is_ancestry_unproven=components.records.transfer.is_ancestry_unproven,
            fork=self._fork_monitor.get_view(),
            suspension_reason=self.recovery_participant.describe_suspension(),
            expired_update_count=components.expiry_log.count_recent(),
            is_disk_low=components.archive.space.state.is_low,
            is_disk_full=components.archive.space.is_full,
            rounds_until_disk_full=forecast.round_count,
            seconds_until_disk_full=forecast.seconds,
            is_store_unclaimed=components.state.is_unused,
            is_fleet_unfounded=self._is_started and components.catch_up.is_unfounded,
            served_round=self._publisher.published.round if self._publisher.published else None,
            pinned_round=self._publisher.pinned_round,
            is_paused=context.roster.is_paused,
            release=self.release,
            upgrade_error=self.upgrade_error,
        )

    def get_overlay(self) -> OverlayView:
        hubs, roster = self.components.elevator.current.hubs if self._is_started else {}, self._context.roster
        frequencies = [HubFrequency(roster.get_name(hub), frequency) for hub, frequency in hubs.items()]
        return OverlayView(roster.list_names(self.components.links.get_peer_ids()), frequencies)

    async def wait_for_start(self) -> None:
        """Return once the store is open, whether or not a quorum answers. Raises UnavailableError."""
        if not await self._changed.wait_until(
            lambda: self._is_started, self._context.settings.request_timeout
        ):
            raise UnavailableError(self.components.state.storage_error or "the peer is starting")

    async def wait_for_round(self, round_number: int) -> int:
        """Wait until the status reports round_number or a later round, and return the reported round."""
        while (reported := self._get_reported()) is None or reported.round < round_number:
            await self._changed.wait()
        return reported.round

    async def _fetch_commit(self, round_number: int) -> Commit:
        await self.check_committed(round_number)
        commit = await self.components.history.fetch_commit(round_number)
        await self._recovery_copies.check_saved(commit)
        return commit

    async def check_committed(self, round_number: int) -> None:
        await self.wait_for_start()
        if self.components.state.is_unused:
            await self._wait_for_ledger()
        latest_round = max(self._context.ledger.round, self.components.disseminator.held_round)
        if round_number > latest_round and not self.components.catch_up.has_read_quorum:
            raise UnavailableError(  # A wiped or restored store has lost rounds that this peer had reported.
                f"this peer does not know round {round_number}, and no quorum has confirmed its store since its start"
            )
        if not 0 <= round_number <= latest_round:
            raise NotFoundError(f"this peer does not know round {round_number} to be committed")

    async def get_round(self, round_number: int) -> RoundView:
        """Raises NotFoundError or UnavailableError."""
        commit = await self._fetch_commit(round_number)
        body, roster = commit.record.body, self._context.roster
        if body.round > self._context.ledger.round and body.roster_digest != roster.digest:
            # A stop can leave a stored round ahead of the state file, and of the log of changes.
            raise UnavailableError(f"this peer has not fetched the roster of round {body.round} yet")
        replacement = self._context.ledger.find_replacement(body.round)
        layout = self.find_replaced_layout(body.round) or self.layout
        step = body.server_step or ServerStep(1.0, 0.0, None)
        return RoundView(
            round=body.round,
            record_hash=commit.record.hash.hex(),
            parent_hash=body.parent_hash.hex(),
            model_hash=body.model.sha256.hex(),
            hubs=roster.list_names(body.hubs),
            voters=roster.list_names(list_bits(commit.voters)),
            metrics=body.metrics,
            updates=[
                IncludedUpdate(
                    update.id,
                    roster.get_name(update.peer),
                    update.base_round,
                    update.sample_count,
                    adjustment.capped_sample_count,
                    adjustment.clip_factor,
                    compute_weight(adjustment, body.round, unchanged_count),
                    unchanged_count,
                )
                for update in commit.record.updates
                for adjustment in [get_adjustment(commit.record.adjustments, update)]
                for unchanged_count in [body.unchanged_round_counts.get(update.base_round, 0)]
            ],
            rejected=[RejectedUpdate(rejection.update.id, rejection.reason) for rejection in body.rejections],
            roster_version=roster.get_version(body.round),
            peer_count=roster.get_electorate(body.round).bit_count(),
            max_staleness=roster.get_max_staleness(body.round),
            is_recovered=is_recovered(commit, self._context.ledger),
            evaluated_round=commit.record.evaluated_round,
            server_learning_rate=step.rate,
            server_momentum=step.momentum,
            momentum_round=step.momentum_round,
            is_momentum_lost=step.is_momentum_lost,
            is_replaced=replacement is not None,
            precision="compact" if body.error_bounds else "exact",
            error_bounds=decode_error_bounds(layout, body.error_bounds) if body.error_bounds else {},
            source_round=replacement.source_round if replacement else None,
        )

    def find_replaced_layout(self, round_number: int) -> Layout | None:
        """Return the layout of round_number, if a later round has replaced it by another format."""
        context = self._context
        if round_number >= context.roster.last_replacement_round:
            return None
        model_format = context.ledger.find_model_format(context.genesis, round_number)
        return None if model_format == context.model_format else model_format.create_layout()

    def has_model(self, round_number: int) -> bool:
        """Return whether a model of round_number is on disk, so that get_model normally needs no other peer."""
        return bool(self.components.store.list_models(round_number))

    async def get_model(self, round_number: int) -> Buffer:
        """Return the verified safetensors file. Raises NotFoundError or UnavailableError."""
        return await self.components.history.fetch_model(await self._fetch_commit(round_number))

    def get_partition(self) -> tuple[int, int]:
        """Return FitContext.peer_id and FitContext.peer_id_count."""
        return self._context.peer_id, max(self._context.roster.id_count, self._context.peer_id + 1)

    def get_config(self, base_round: int) -> Config:
        """Return what the trainers of this site read with base_round. Raises UnavailableError."""
        ledger, held = self._context.ledger, self.components.disseminator.held
        if base_round > ledger.round and not (
            held and held.record.body.roster_digest == ledger.roster.digest
        ):
            raise UnavailableError(f"this peer has not fetched the roster of round {base_round} yet")
        return ledger.find_config(base_round, self._context.member.site)

    def count_admin_rounds(self, base_round: int) -> int:
        """Return FitContext.admin_round_count. It is exact for each base_round that get_config accepts."""
        ledger = self._context.ledger
        return ledger.unchanged_rounds.count_admin_rounds(ledger.roster, base_round)

    def find_record_hash(self, round_number: int) -> bytes | None:
        return self._context.ledger.find_record_hash(round_number)

    async def get_holders(self, round_number: int) -> list[str]:
        """Raises NotFoundError or UnavailableError."""
        await self.check_committed(round_number)
        replicas = await self.components.history.find_replicas(round_number)
        return self._context.roster.list_names(replicas)

    async def _wait_for_ledger(self) -> None:
        """Wait for the start-up quorum read, before which the stored ledger may be stale. Raises UnavailableError."""
        catch_up = self.components.catch_up

        def is_current() -> bool:
            return catch_up.has_read_quorum or self._has_quorum_read_timed_out

        if not await self._changed.wait_until(is_current, self._context.settings.request_timeout):
            cause = "its fleet has not started" if catch_up.is_unfounded else "no quorum has answered"
            raise UnavailableError(
                self.components.state.storage_error
                or f"the peer is recovering, since {cause}; see `hubfleet status`"
            )

    async def submit_update(
        self,
        base_round: int,
        sample_count: int,
        vector: Buffer,
        metrics: Metrics | None = None,
        base_record_hash: bytes | None = None,
        replaced_layout: Layout | None = None,
    ) -> str:
        """Return the update id once the update is acknowledged. vector is a delta in the layout's encoding.

        replaced_layout is the result of find_replaced_layout(base_round), if vector has that encoding instead.

        Raises InvalidUpdateError, ConflictError or UnavailableError, or PrunedError if the records that would
        show whether the update was included are gone.
        """
        submit_time, catch_up, self.has_trainer_contact = get_time(), self.components.catch_up, True
        self._check_ownership(base_round)
        if not (catch_up.has_read_quorum and catch_up.has_joined):  # That wait is no training time.
            self.schedule.record_acknowledgement(base_round, submit_time)
        await self._wait_for_ledger()
        self._check_ownership(base_round)
        context = self._context
        if reason := self.recovery_participant.describe_suspension():
            raise UnavailableError(f"this peer is suspended: {reason}")
        if reason := context.messenger.admission.denial_reason:
            raise UnavailableError(f"this peer is locked out: {reason}")
        if not catch_up.has_joined:
            raise UnavailableError("this peer has not joined the fleet yet")
        if context.is_stopped_by_fork:
            raise UnavailableError(
                "the history has forked, and this peer does not vote; see `hubfleet status`"
            )
        if base_round == context.ledger.round + 1:
            # The client may know base_round from a peer that received the commit earlier. Avoid a quorum read.
            await context.ledger_changed.wait(context.heartbeat_interval)
        await self._check_base_round(base_round, max_lead=0)
        self._check_base_model(base_round, base_record_hash)
        self._submitting_rounds.append(base_round)
        try:
            update_id = await self.components.updates.submit(
                base_round, sample_count, vector, metrics or {}, replaced_layout
            )
        finally:
            self._submitting_rounds.remove(base_round)
        self.schedule.record_acknowledgement(base_round, get_time())
        for callback in self.acknowledgement_callbacks:
            callback(update_id, submit_time)
        return update_id

    def _check_base_model(self, base_round: int, base_record_hash: bytes | None) -> None:
        """Reject a new update that may be trained on an abandoned branch. A retry gets the answer of its update."""
        context, record_hash = self._context, self.find_record_hash(base_round)
        pending_rounds = [entry.manifest.base_round for entry in self.components.replicator.list_own()]
        if base_round in pending_rounds or not context.ledger.settled.is_open((context.peer_id, base_round)):
            return
        if context.roster.timeline and not base_record_hash:
            raise InvalidUpdateError(
                "base_record_hash is required, since a recovery of this fleet may have abandoned another model "
                f"for base_round {base_round}; pass the Hubfleet-Record-Hash header of the model's download"
            )
        if base_record_hash and record_hash not in (None, base_record_hash):
            raise InvalidUpdateError(
                f"base_record_hash is not that of round {base_round}, so a recovery has abandoned that model; "
                "download the current model, and train again"
            )

    async def _check_base_round(self, base_round: int, max_lead: int) -> None:
        """Raise unless base_round is at most max_lead rounds after the latest committed round."""
        if not await self._query_ledger(
            lambda ledger: base_round <= ledger.round + max_lead, f"round {base_round}"
        ):
            raise InvalidUpdateError(
                f"base_round {base_round} is in the future: the latest is {self._context.ledger.round}"
            )

    async def _query_ledger(self, has_subject: Callable[[Ledger], bool], subject: str) -> bool:
        """Return False only if no ledger committed before this call has subject. Raises UnavailableError.

        A heartbeat cannot prove that, since it may have been in transit for any time. Only a quorum read can.
        """
        context = self._context

        def is_known() -> bool:
            return has_subject(context.ledger)

        if is_known():
            return True
        if not self._has_quorum_contact():
            raise UnavailableError(f"the peer hears no quorum, and does not know {subject}")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(context.settings.failure_timeout):
                await run_until_first(
                    self.components.catch_up.refresh_ledger(), context.ledger_changed.wait_until(is_known)
                )
            return is_known()
        raise UnavailableError(f"the peer does not know {subject}, and no quorum has confirmed its ledger")

    def _check_ownership(self, base_round: int) -> None:
        """Reject a removed peer, and a base_round of a former member with this name: a name has one update for it."""
        context = self._context
        if context.is_removed:
            raise InvalidUpdateError(
                "this peer was removed from the roster; ask a member for the state of an update that it took before"
            )
        for former in context.roster.former_members:
            if base_round < former.last_round and former.member.name == context.member.name:
                raise InvalidUpdateError(
                    f"base_round {base_round} belongs to the box that was removed from the roster under "
                    f"this name in round {former.last_round}"
                )

    async def get_ledger(self) -> Ledger:
        """Return the ledger once it is current, or no quorum has answered. Raises UnavailableError."""
        await self._wait_for_ledger()
        return self._context.ledger

    async def get_genesis(self) -> Genesis:
        """Return the fleet's genesis, with the current ledger as its checkpoint. Raises UnavailableError."""
        return msgspec.structs.replace(self.genesis, checkpoint=(await self.get_ledger()).to_checkpoint())

    async def get_update(self, update_id: str) -> UpdateView:
        """Raises NotFoundError or UnavailableError."""
        await self._wait_for_ledger()
        key = parse_update_key(update_id)
        if key and not await self._query_ledger(
            lambda ledger: key[0] < ledger.roster.id_count, f"the peer id {key[0]}"
        ):
            raise NotFoundError("no update can have this id")
        if key and self._context.ledger.settled.is_open(key):
            await self._wait_for_voted_round()
        view = await self.components.updates.get_state(update_id)
        recoveries = self._context.ledger.recoveries.values()
        # Only a recovery can have abandoned the base round of an acknowledged update.
        if key and view.is_lost and not recoveries:
            subject = f"base round {key[1]}"
            if not await self._query_ledger(lambda ledger: key[1] <= ledger.round, subject):
                raise NotFoundError(f"no update can have this id, since {subject} is not committed")
        if view.round is not None and any(entry.round - view.round in (0, 1) for entry in recoveries):
            await self._recovery_copies.check_saved(await self.components.history.fetch_record(view.round))
        return view

    async def _wait_for_voted_round(self) -> None:
        """The previous process may have seen that round commit, and answered from it. Raises UnavailableError."""
        context, result = self._context, self.components.catch_up.quorum_read.result
        if result is None or not self._has_quorum_contact():
            return
        if not await context.ledger_changed.wait_until(
            lambda: context.ledger.round >= result.highest_round, context.settings.request_timeout
        ):
            raise UnavailableError(
                f"round {result.highest_round} may have committed before this peer started"
            )

    async def list_held_updates(self) -> list[str]:
        """Return the ids of the unsettled updates on this peer's disk. Raises UnavailableError."""
        await self.wait_for_start()
        entries = self.components.vector_store.list_complete(VectorKind.UPDATE)
        return sorted(entry.manifest.updates[0].id for entry in entries)

    async def wait_for_training(self, after_round: int) -> int:
        """Return the base round to train on, above after_round, when the training should start."""
        disseminator, is_timed, min_round = self.components.disseminator, False, 0
        self.has_trainer_contact = True
        while True:
            # The ledger settles an update before that round is held. After an update that was one round late,
            # training on the held round would make every later update late too. A site that is later still
            # is limited by its uplink, which should not idle during the download.
            is_one_round_late = self._context.ledger.round == after_round + 2
            base_round = await self.wait_for_round(
                max(min_round, after_round + (2 if is_one_round_late else 1))
            )
            if disseminator.expects_newer_round:  # The update would be late, and slow that download.
                await self._changed.wait(self._context.heartbeat_interval)
                min_round = disseminator.held_round  # It is reported only after a write.
                continue
            if (delay := self._get_training_delay(base_round)) <= 0:
                self.schedule.record_start(base_round, get_time())
                self.components.batch_barrier.is_training_timed = is_timed
                return base_round
            is_timed |= delay < math.inf
            await self._changed.wait(min(delay, self._context.heartbeat_interval))

    def _get_training_delay(self, base_round: int) -> float:
        """Return the seconds until a training on base_round should start. Each heartbeat can change them."""
        context, follower, settings = self._context, self.components.follower, self._context.settings
        pending_rounds = [entry.manifest.base_round for entry in self.components.replicator.list_own()]
        is_submitted = base_round in pending_rounds or not context.ledger.settled.is_open(
            (context.peer_id, base_round)
        )
        barrier = self.components.batch_barrier
        interval = barrier.estimate_training_interval(pending_rounds)
        # The ledger has the round of a resume before this peer holds it, and base_round is then outdated.
        is_paused = context.roster.is_paused or context.ledger.is_resumed_after(base_round)
        if is_submitted or interval == math.inf or is_paused:
            return math.inf
        if (delay := self.schedule.start_time + interval - get_time()) > 0:
            return delay
        lead_seconds = self.schedule.estimate_lead_seconds(settings) + barrier.estimate_lead_seconds()
        if lead_seconds >= settings.round_period:
            return 0.0
        if follower.open_time is None:  # This peer has skipped rounds, and the next heartbeat tells the time.
            return math.inf if self.is_quorum_heard() else 0.0
        delay = follower.open_time - lead_seconds - get_time()
        # After a commit during the last training, its update serves this round, which a second one would delay.
        is_served = pending_rounds and self.schedule.start_time > follower.open_time - settings.round_period
        return math.inf if is_served and delay < -settings.tolerance_seconds else delay

    async def submit_skip(self, base_round: int) -> None:
        """Check a client's base_round, and skip it. Raises InvalidUpdateError or UnavailableError."""
        await self._wait_for_ledger()
        await self._check_base_round(base_round, max_lead=1)
        self.skip_round(base_round)

    def skip_round(self, base_round: int) -> None:
        """Tell the fleet not to wait for an update of this peer for base_round."""
        self._skipped_round, self.has_trainer_contact = max(self._skipped_round, base_round), True
        self.components.voter.report_changes()
