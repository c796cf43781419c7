"""One peer: runs its parts, and is the interface for the API, the trainer and the simulator."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Iterable
from typing import Literal

import msgspec

from hubfleet.aggregation.inbox import Purpose
from hubfleet.aggregation.manifest import Metrics
from hubfleet.context import PeerContext
from hubfleet.distribution.latest_model import publish_latest_model
from hubfleet.errors import InvalidUpdateError, NotFoundError, UnavailableError
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, compute_weight, get_adjustment, parse_update_key
from hubfleet.model.layout import Layout
from hubfleet.peer.branch_comparison import BranchComparison
from hubfleet.peer.changes import Changes
from hubfleet.peer.fork_monitor import ForkMonitor
from hubfleet.peer.founding import Founding
from hubfleet.peer.freezer import Freezer
from hubfleet.peer.parts import Parts
from hubfleet.peer.recovery_plan import is_recovered
from hubfleet.peer.round_driver import RoundDriver
from hubfleet.peer.startup import open_store
from hubfleet.peer.updates import Updates
from hubfleet.peer.views import (
    HubFrequency,
    IncludedUpdate,
    OverlayView,
    RejectedUpdate,
    RoundView,
    StatusView,
    TrafficView,
    UpdateView,
)
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.storage.disk import Disk
from hubfleet.transport.keyring import Keyring
from hubfleet.transport.network import Network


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
    ) -> None:
        self.layout = Layout(genesis.model_header, genesis.statistics)
        self._read_initial_model = read_initial_model
        self._network = network
        self.genesis = genesis
        self._context = context = PeerContext(peer_id, genesis, network, disk, rng, keyring)
        self.parts = parts = Parts(context, self.layout, genesis.fleet_id)
        self.driver = RoundDriver(parts)
        self.changes = Changes(parts)
        comparison = BranchComparison(parts)
        self.freezer = Freezer(parts, comparison)
        self._fork_monitor = ForkMonitor(parts, comparison, self.freezer)
        self._updates = Updates(parts)
        self.founding = Founding(parts)
        self.on_acknowledged: Callable[[str, float], None] = lambda update_id, submit_time: None
        self._is_started = False
        self._has_given_up_polling = False
        self._skipped_round = -1
        self._changed = Signal(parts.recovery.changed, parts.inbox.changed, context.ledger_changed)
        parts.voter.is_contributing = self._is_contributing
        parts.site_wait.is_contributing = self._is_contributing_to

    async def run(self) -> None:
        """Run until cancelled, or raise RestartRequiredError. The other methods may be called before this one."""
        self._context.tasks.spawn(self._start())
        try:
            await self._context.tasks.run()
        finally:
            self._network.close()

    async def _start(self) -> None:
        context, parts = self._context, self.parts
        await open_store(parts, self._read_initial_model)
        await context.messenger.start()
        for part in (
            parts.spread, parts.inbox, parts.links, parts.elevator, parts.records, parts.archive,
            parts.follower, parts.recovery.poller, parts.voter, parts.courier, parts.relay, self.driver,
            parts.replica_repair, parts.expiry_log,
        ):  # fmt: skip
            context.tasks.spawn(part.run())
        context.tasks.spawn(publish_latest_model(context, parts.spread, self._get_published, self._changed))
        self._is_started = True
        self._changed.notify()
        recovery = parts.recovery
        await recovery.changed.wait_until(lambda: not parts.state.is_unclaimed)
        while await recovery.changed.wait_until(
            lambda: recovery.is_polled, 2 * context.settings.failure_timeout
        ):
            await recovery.changed.wait_until(lambda: not recovery.is_polled)
        self._has_given_up_polling = True
        self._changed.notify()

    def _get_reported(self) -> Commit | None:
        """Return the round that rules S7 and S8 let this peer report."""
        parts = self.parts
        if parts.recovery.is_caught_up or (self._has_given_up_polling and parts.state.fence is None):
            return parts.spread.held
        return None

    def _get_published(self) -> Commit | None:
        """An intact store needs no quorum. Any other may hold less than the box has published before."""
        state = self.parts.state
        return self._get_reported() if state.fence or state.is_unclaimed else self.parts.spread.held

    def _hears_quorum(self) -> bool:
        recovery = self.parts.recovery
        return (
            self._context.is_enrolled
            and not self._context.is_stopped_by_fork
            and recovery.is_polled
            and (self.parts.follower.hears_quorum() or recovery.is_poll_recent())
        )

    def _is_contributing(self) -> bool:
        parts, open_time = self.parts, self.parts.follower.open_time
        # A failover extends a round for resending updates, not for more training.
        is_late = open_time is not None and get_time() > open_time + self._context.settings.collect_timeout
        is_skipping = is_late or parts.drain.is_active or self._skipped_round >= self._context.ledger.round
        is_skipping |= not parts.inbox.can_read
        return parts.recovery.is_caught_up and not (is_skipping and not parts.courier.list_own())

    def _is_contributing_to(self, base_round: int) -> bool:
        """Return whether a relay should wait for this peer's update for base_round."""
        parts = self.parts
        pending = {entry.manifest.base_round: entry for entry in parts.courier.list_own()}
        if base_round in pending:
            return parts.courier.is_in_transit(pending[base_round])
        if base_round > self._context.ledger.round:
            return True
        is_able = parts.recovery.is_polled and parts.state.storage_error is None and not parts.drain.is_active
        is_able &= parts.inbox.can_read
        return is_able and not pending and self._skipped_round < base_round >= parts.spread.held_round

    def _get_names(self, peer_ids: Iterable[int]) -> list[str]:
        return [self._context.roster.get_name(peer_id) for peer_id in peer_ids]

    def get_status(self) -> StatusView:
        context, parts = self._context, self.parts
        reported = self._get_reported()
        state: Literal["recovering", "active", "isolated"] = "recovering"
        if reported:
            state = "active" if self._hears_quorum() and parts.recovery.is_caught_up else "isolated"
        pulse = parts.follower.pulse if parts.follower.is_live else None
        hubs = list(pulse.hubs if pulse else parts.elevator.current.hubs if self._is_started else ())
        coordinator = pulse.coordinator if pulse else next(iter(hubs), None)
        heard_counts = [1 + len(parts.links.get_peer_ids())]
        if get_time() - parts.follower.heard_time < 2 * parts.follower.timeout:
            heard_counts.append(parts.follower.heard_peer_count)
        if poll := parts.recovery.poller.get_running_poll():
            heard_counts.append(poll.heard_peer_count)
        roles = {
            "coordinator": coordinator == context.peer_id,
            "hub": context.peer_id in hubs,
            "relay": parts.relay.is_relaying,
        }
        forecast = parts.archive.space.get_forecast()
        return StatusView(
            peer=context.member.name,
            site=context.member.site,
            state=state,
            is_voter=parts.recovery.is_voter,
            round=reported.round if reported else None,
            model_hash=reported.record.body.model.sha256.hex() if reported else None,
            hubs=self._get_names(hubs),
            coordinator=None if coordinator is None else context.roster.get_name(coordinator),
            roles=[role for role, is_held in roles.items() if is_held],
            held_update_count=len(
                {key for entry in parts.inbox.list_complete(*Purpose) for key in entry.manifest.keys}
            ),
            fence_reason=parts.state.fence.reason if parts.state.fence else None,
            storage_error=parts.state.storage_error,
            peer_count=len(context.roster.members),
            quorum_size=context.roster.quorum_size,
            heard_peer_count=max(heard_counts),
            roster_version=context.roster.version,
            membership="member" if context.is_enrolled else "removed" if context.is_removed else "joining",
            denial_reason=context.messenger.admission.denial_reason,
            oldest_round=context.roster.pruned_round_count,
            free_disk_bytes=parts.archive.space.free_bytes,
            fork=self._fork_monitor.get_view(),
            expired_update_count=parts.expiry_log.count_recent(),
            is_disk_low=parts.archive.space.state.is_low,
            is_disk_full=parts.archive.space.is_full,
            rounds_until_disk_full=forecast.round_count,
            seconds_until_disk_full=forecast.seconds,
            is_store_unclaimed=parts.state.is_unclaimed,
            is_fleet_unfounded=self._is_started and parts.recovery.is_unfounded,
        )

    def get_overlay(self) -> OverlayView:
        hubs = self.parts.elevator.current.hubs if self._is_started else {}
        frequencies = [HubFrequency(*item) for item in zip(self._get_names(hubs), hubs.values(), strict=True)]
        return OverlayView(self._get_names(self.parts.links.get_peer_ids()), frequencies)

    def get_traffic(self) -> TrafficView:
        counters = self._context.messenger.counters
        served_bytes = self.parts.spread.catch_up_served_bytes
        return TrafficView(
            counters.sent_bytes, counters.received_bytes, counters.sent_message_count, served_bytes
        )

    async def wait_for_start(self) -> None:
        """Return once the store is open, whether or not a quorum answers. Raises UnavailableError."""
        if not await self._changed.wait_until(
            lambda: self._is_started, self._context.settings.request_timeout
        ):
            raise UnavailableError(self.parts.state.storage_error or "the peer is starting")

    async def wait_for_round(self, round_number: int) -> int:
        """Wait until the status reports round_number or a later round, and return the reported round."""
        while (reported := self._get_reported()) is None or reported.round < round_number:
            await self._changed.wait()
        return reported.round

    async def _fetch_commit(self, round_number: int) -> Commit:
        await self._check_committed(round_number)
        return await self.parts.history.fetch_commit(round_number)

    async def _check_committed(self, round_number: int) -> None:
        await self.wait_for_start()
        if self.parts.state.is_unused:
            await self._wait_for_ledger()
        latest_round = max(self._context.ledger.round, self.parts.spread.held_round)
        if not 0 <= round_number <= latest_round:
            raise NotFoundError(f"this peer does not know round {round_number} to be committed")

    async def get_round(self, round_number: int) -> RoundView:
        """Raises NotFoundError or UnavailableError."""
        commit = await self._fetch_commit(round_number)
        body, roster = commit.record.body, self._context.roster
        if body.round > self._context.ledger.round and body.roster_digest != roster.digest:
            # A stop can leave a stored round ahead of the state file, and of the log of changes.
            raise UnavailableError(f"this peer has not fetched the roster of round {body.round} yet")
        return RoundView(
            round=body.round,
            record_hash=commit.record.hash.hex(),
            parent_hash=body.parent_hash.hex(),
            model_hash=body.model.sha256.hex(),
            hubs=self._get_names(body.hubs),
            voters=self._get_names(list_bits(commit.voters)),
            metrics=body.metrics,
            updates=[
                IncludedUpdate(
                    update.id,
                    roster.get_name(update.peer),
                    update.base_round,
                    update.sample_count,
                    adjustment.capped_sample_count,
                    adjustment.clip_factor,
                    compute_weight(adjustment, body.round),
                )
                for update in commit.record.updates
                for adjustment in [get_adjustment(commit.record.adjustments, update)]
            ],
            rejected=[RejectedUpdate(rejection.update.id, rejection.reason) for rejection in body.rejections],
            roster_version=roster.get_version(body.round),
            peer_count=roster.get_electorate(body.round).bit_count(),
            max_staleness=roster.get_epoch(body.round).max_staleness,
            is_recovered=is_recovered(commit, self._context.ledger),
        )

    def has_model(self, round_number: int) -> bool:
        """Return whether a model of round_number is on disk, so that get_model normally needs no other peer."""
        return bool(self.parts.store.list_models(round_number))

    async def get_model(self, round_number: int) -> Buffer:
        """Return the verified safetensors file. Raises NotFoundError or UnavailableError."""
        return await self.parts.history.fetch_model(await self._fetch_commit(round_number))

    async def get_holders(self, round_number: int) -> list[str]:
        """Raises NotFoundError or UnavailableError."""
        await self._check_committed(round_number)
        return self._get_names(await self.parts.history.find_holders(round_number))

    async def _wait_for_ledger(self) -> None:
        """After a start, the stored ledger may be far behind, and answers from it would mislead."""

        def is_current() -> bool:
            return self.parts.recovery.is_polled or self._has_given_up_polling

        if not await self._changed.wait_until(is_current, self._context.settings.request_timeout):
            cause = (
                "its fleet has not started" if self.parts.recovery.is_unfounded else "no quorum has answered"
            )
            raise UnavailableError(
                self.parts.state.storage_error
                or f"the peer is recovering, since {cause}; see `hubfleet status`"
            )

    async def submit_update(
        self,
        base_round: int,
        sample_count: int,
        vector: Buffer,
        metrics: Metrics | None = None,
    ) -> str:
        """Return the update id once the update is acknowledged. vector is a delta in the layout's encoding.

        Raises InvalidUpdateError, ConflictError or UnavailableError, or PrunedError if the records that would
        show whether the update was included are gone.
        """
        submit_time = get_time()
        self._check_ownership(base_round)
        await self._wait_for_ledger()
        self._check_ownership(base_round)
        context = self._context
        if reason := context.messenger.admission.denial_reason:
            raise UnavailableError(f"this peer is locked out: {reason}")
        if not self.parts.recovery.has_joined:
            raise UnavailableError("this peer has not joined the fleet yet")
        if context.is_stopped_by_fork:
            raise UnavailableError(
                "the history has forked, and this peer does not vote; see `hubfleet status`"
            )
        if base_round == context.ledger.round + 1:
            # The client may have learnt of that round from a peer that heard of it first, which needs no poll.
            await context.ledger_changed.wait(context.heartbeat_interval)
        await self._check_base_round(base_round, max_lead=0)
        update_id = await self._updates.submit(base_round, sample_count, vector, metrics or {})
        self.on_acknowledged(update_id, submit_time)
        return update_id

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

        A pulse cannot prove that, since it may have been in transit for any time. Only a poll can.
        """
        context = self._context

        def is_known() -> bool:
            return has_subject(context.ledger)

        if is_known():
            return True
        if not self._hears_quorum():
            raise UnavailableError(f"the peer hears no quorum, and does not know {subject}")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(context.settings.failure_timeout):
                await run_until_first(
                    self.parts.recovery.refresh_ledger(), context.ledger_changed.wait_until(is_known)
                )
            return is_known()
        raise UnavailableError(f"the peer does not know {subject}, and no quorum has confirmed its ledger")

    def _check_ownership(self, base_round: int) -> None:
        """A replacement has a new id but the same name, and a name has one update for each base round."""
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
        return await self._updates.get_state(update_id)

    async def list_held_updates(self) -> list[str]:
        """Return the ids of the unsettled updates on this peer's disk. Raises UnavailableError."""
        await self.wait_for_start()
        entries = self.parts.inbox.list_complete(Purpose.ORIGINAL)
        return sorted(entry.manifest.updates[0].id for entry in entries)

    async def wait_for_training(self, after_round: int) -> int:
        """Return the base round to train on: above after_round, once no own update is unsettled."""
        while True:
            await self._changed.wait_until(lambda: not self.parts.courier.list_own())
            # The ledger settles an update before that round is held. After an update that was one round late,
            # training on the held round would make every later update late too. A site that is later still
            # is limited by its uplink, which should not idle during the download.
            is_one_round_late = self._context.ledger.round == after_round + 2
            base_round = await self.wait_for_round(after_round + (2 if is_one_round_late else 1))
            if not self.parts.courier.list_own() and self._context.ledger.settled.is_open(
                (self._context.peer_id, base_round)
            ):
                return base_round
            await self._changed.wait()

    async def submit_skip(self, base_round: int) -> None:
        """Check a client's base_round, and skip it. Raises InvalidUpdateError or UnavailableError."""
        await self._wait_for_ledger()
        await self._check_base_round(base_round, max_lead=1)
        self.skip_round(base_round)

    def skip_round(self, base_round: int) -> None:
        """Tell the fleet not to wait for an update of this peer for base_round."""
        self._skipped_round = max(self._skipped_round, base_round)
        self.parts.voter.report_changes()
