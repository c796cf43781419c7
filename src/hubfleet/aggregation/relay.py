"""Sums the updates and batches that other peers have sent here into batches, and sends those on.

A relay has no authority. Whatever it holds, the senders hold too, and they go around it when it fails.
So the same update may travel in several batches. Each relay, and finally the coordinator, takes a key
once and names the keys that were taken before; the sender then batches the rest again.

A batch has one coefficient, so an update that may be capped or clipped travels apart from the others. If the
coordinator finds one inside a batch, its plan names the peer, and the same conflict replies split the batch.

Only complete inputs are admitted, and the barrier decides on them. But once every expected input has been offered, the
relay speculates that those will be the batch, and streams their sum. If the barrier decides otherwise, that stream is
cancelled before its manifest is final, so no receiver ever uses it.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeAlias

from hubfleet.aggregation.batch_barrier import BatchBarrier
from hubfleet.aggregation.batching import group_inputs, may_have_been_alone
from hubfleet.aggregation.cross_check import CrossChecker
from hubfleet.aggregation.encoding import WrongSumError
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.replica_client import ReplicaClient
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.transfer import DISK_ERROR_REASON, Transfers
from hubfleet.aggregation.upload import Upload
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.aggregation.weighted_sum import WeightedSum, list_segments
from hubfleet.codec.quantization import RELAY_STEP_RATIO, SITE_STEP_RATIO, UPDATE_STEP_RATIO
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import UpdateKey
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.hub_groups import list_upload_hubs
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.milestones import Milestone, log_milestone
from hubfleet.runtime.tasks import Debouncer, Signal, get_time, run_until_first
from hubfleet.transport.channel import RefusedError

logger = logging.getLogger(__name__)

SPECULATION_HEARTBEATS = 0.25

Group: TypeAlias = tuple[int, bool]
"""What may be summed together: the base round, and whether the updates come from this peer's site."""


@dataclass(eq=False)
class _Output:
    group: Group
    inputs: list[Entry]
    after: "list[_Output]"
    """Outputs of smaller updates, which were separated from this one and go first."""
    is_root: bool
    task: "asyncio.Task[None] | None" = None
    upload: Upload | None = None
    is_delivered: bool = False


def _is_same_vector(admitted: Manifest, offered: Manifest) -> bool:
    """The provisional manifest of a forwarded update has another id, since it lacks chunk sizes."""
    if admitted.is_derived or offered.is_derived:
        return admitted.id == offered.id
    return (admitted.batch, admitted.encoding_digests) == (offered.batch, offered.encoding_digests)


class Relay:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        routes: Routes,
        vector_store: VectorStore,
        transfers: Transfers,
        replica_client: ReplicaClient,
        batch_barrier: BatchBarrier,
        cross_checker: CrossChecker,
        detector: FailureDetector,
    ) -> None:
        self.wait_for_catch_up: Callable[[], Awaitable[object]] = lambda: asyncio.sleep(0)
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._vector_store = vector_store
        self._transfers = transfers
        self._replica_client = replica_client
        self._batch_barrier = batch_barrier
        self._cross_checker = cross_checker
        self._detector = detector
        self._progress = transfers.progress
        self._admitted: dict[UpdateKey, Entry] = {}
        """For each key, the one input that brings it into an output."""
        self._taken: set[UpdateKey] = set()
        """Keys that travel in somebody else's batch under the present plan."""
        self._separated: set[UpdateKey] = set()
        """Keys that a plan has kept out of every sum. They stay out until they are settled."""
        self._outputs: list[_Output] = []
        self._speculative_outputs: dict[Group, _Output] = {}
        """Not in _outputs. One whose task has ended stays, so that the same inputs are not tried again."""
        self._offer_times: dict[Entry, float] = {}
        """Since when each incomplete input has been arriving."""
        self._unsummable: set[Entry] = set()
        """Inputs whose sum came out wrong here, and which are sent on one by one."""
        self._batching: dict[Group, asyncio.Task[None]] = {}
        self._changed = Signal(vector_store.changed, vector_store.input_offered, current_plan.changed)
        self._admitted_changed = Signal()
        self._speculation_timer = Debouncer(self._changed.notify)
        self._roster = context.roster
        if len(list_segments(vector_store.chunk_layout)) > 1:
            self._admitted_changed.subscribe(self._update_speculation)
        current_plan.changed.subscribe(self._forget_taken)
        context.roster_changed.subscribe(self._reroute_after_move)
        transfers.find_conflicts = self._find_conflicts

    @property
    def is_relaying(self) -> bool:
        return bool(self._admitted)

    def _forget_taken(self) -> None:
        if self._taken:
            self._taken.clear()
            self._changed.notify()

    def _reroute_after_move(self) -> None:
        """Routes that were chosen before and after a peer changed its site can form a cycle."""
        previous, self._roster = self._roster.by_id, self._context.roster
        if any(previous.get(member.id, member).site != member.site for member in self._roster.members):
            for task in (*self._batching.values(), *(output.task for output in self._outputs)):
                assert task is not None
                task.cancel()
            for group in list(self._speculative_outputs):
                self._cancel_speculation(group)
            self._batching.clear()
            self._outputs.clear()
            self._changed.notify()

    def _find_conflicts(self, manifest: Manifest) -> list[UpdateKey]:
        """Raises RefusedError if the disk hangs, since a sender would leave the returned keys to this relay."""
        conflicts = [
            key
            for key in manifest.keys
            if key in self._taken
            or self._is_separated_from(key, manifest)
            or (key in self._admitted and not _is_same_vector(self._admitted[key].manifest, manifest))
        ]
        if conflicts and self._vector_store.has_overdue_operation():
            raise RefusedError(DISK_ERROR_REASON)
        return conflicts

    def _is_separated_from(self, key: UpdateKey, manifest: Manifest) -> bool:
        return key in self._separated and len(manifest.updates) > 1

    def _update_separated(self) -> None:
        self._separated = set(filter(self._context.ledger.settled.is_open, self._separated))
        if (plan := self._current_plan.plan) and plan.separated_peers:
            self._separated.update(key for key in self._admitted if has_bit(plan.separated_peers, key[0]))

    async def run(self) -> None:
        while True:
            self._update_separated()
            self._drop_invalid()
            self._admit_inputs()
            groups = dict.fromkeys(map(self._get_group, self._list_waiting()))
            for group in [item for item in self._batching if item not in groups]:
                self._batching.pop(group).cancel()
            for group in groups:
                if group not in self._batching:
                    self._batching[group] = self._context.tasks.spawn(self._start_batch(group))
            self._admitted_changed.notify()
            await self._changed.wait()

    def _is_valid(self, entry: Entry) -> bool:
        manifest = entry.manifest
        is_whole = len(manifest.updates) == 1 or self._separated.isdisjoint(manifest.keys)
        return self._vector_store.contains(entry) and self._taken.isdisjoint(manifest.keys) and is_whole

    def _drop_invalid(self) -> None:
        """A batch is immutable, so one settled or taken update makes all of it useless."""
        invalid = {entry for entry in dict.fromkeys(self._admitted.values()) if not self._is_valid(entry)}
        self._unsummable = set(filter(self._is_valid, self._unsummable))
        if invalid:
            self._admitted = {key: entry for key, entry in self._admitted.items() if entry not in invalid}
        for output in list(self._outputs):
            if (
                not invalid.isdisjoint(output.inputs)
                or self._must_split(output)
                or self._should_merge(output)
            ):
                self._outputs.remove(output)
                assert output.task is not None
                output.task.cancel()

    def _must_split(self, output: _Output) -> bool:
        """Return whether output is a sum in transit that its receiver would decline for a separated update."""
        is_sum_in_transit = len(output.inputs) > 1 and not output.is_delivered
        return is_sum_in_transit and any(
            not self._separated.isdisjoint(entry.manifest.keys) for entry in output.inputs
        )

    def _should_merge(self, output: _Output) -> bool:
        """Return whether one new batch of output and the waiting inputs gives their updates a lower mean delay."""
        if output.is_delivered or not output.upload or not output.upload.has_missed_round:
            return False
        inputs = output.inputs + self._list_waiting(output.group)
        sent_count, total_count = (
            sum(len(item.manifest.updates) for item in items) for items in (output.inputs, inputs)
        )
        return (
            output.upload.remaining_share * total_count > sent_count and len(self._group_inputs(inputs)) == 1
        )

    def _admit_inputs(self) -> None:
        """An own update is relayed by its second replica."""
        for entry in self._vector_store.list_complete(VectorKind.UPDATE, VectorKind.BATCH):
            manifest = entry.manifest
            # A copy from store version 1 has no signature, and waits for its owner's offer.
            if self._vector_store.is_own_update(entry) or not manifest.signatures:
                continue
            if self._admitted.keys().isdisjoint(manifest.keys) and self._is_valid(entry):
                self._admitted.update({update.key: entry for update in manifest.updates})

    def _get_group(self, entry: Entry) -> Group:
        return entry.manifest.base_round, self._context.is_in_site(entry.manifest.updates[0].peer)

    def _list_waiting(self, group: Group | None = None) -> list[Entry]:
        batched = {entry for output in self._outputs for entry in output.inputs}
        waiting = (entry for entry in dict.fromkeys(self._admitted.values()) if entry not in batched)
        return [entry for entry in waiting if group in (None, self._get_group(entry))]

    def _is_root(self, group: Group) -> bool:
        return not group[1] or not self._routes.get_tree(group[0]).list_upstream(self._routes.get_skipped())

    def prepare_upload(self, hubs: Sequence[int]) -> None:
        context, size = self._context, self._transfers.chunk_layout.vector_size
        context.messenger.prepare_calls(list_upload_hubs(context.roster, context.member.site, hubs, size))

    def _has_arrived(self, key: UpdateKey) -> bool:
        return key in self._admitted or key in self._taken

    def _is_admissible(self, entry: Entry) -> bool:
        is_new = not entry.is_shard and self._admitted.keys().isdisjoint(entry.manifest.keys)
        return is_new and self._is_valid(entry)

    def _is_arriving(self, entry: Entry) -> bool:
        """Return whether entry is an input that is about to be admitted."""
        if not self._is_admissible(entry) or self._vector_store.is_own_update(entry):
            return False
        is_active = get_time() - entry.used_time < self._context.heartbeat_interval
        return bool(entry.manifest.signatures) and (entry.is_complete or is_active)

    def _is_idle(self, group: Group) -> bool:
        """One batch of a group travels at a time, so that late updates share the next one."""
        return all(output.is_delivered for output in self._outputs if output.group == group)

    def _update_speculation(self) -> None:
        # Of two inputs with a common key, the later one usually replaces the other.
        arriving, keys = list[Entry](), set[UpdateKey]()
        for entry in filter(self._is_arriving, reversed(self._vector_store.entries.values())):
            if keys.isdisjoint(entry.manifest.keys):
                arriving.append(entry)
                keys.update(entry.manifest.keys)
        self._offer_times = {entry: self._offer_times.get(entry, get_time()) for entry in arriving}
        for group, output in list(self._speculative_outputs.items()):
            waiting = self._list_waiting(group)
            # While an input waits, so does the barrier, which decides about a stalled one.
            is_usable = self._is_admissible if waiting else arriving.__contains__
            if not all(entry in waiting or is_usable(entry) for entry in output.inputs):
                self._cancel_speculation(group)
        for group in filter(self._is_idle, dict.fromkeys(map(self._get_group, arriving))):
            predict_inputs = self._predict_site_inputs if group[1] else self._predict_remote_inputs
            inputs = predict_inputs(group, [entry for entry in arriving if self._get_group(entry) == group])
            current, is_root = self._speculative_outputs.get(group), self._is_root(group)
            if inputs and not (current and set(current.inputs) == set(inputs)):
                self._cancel_speculation(group)
                self._speculative_outputs[group] = self._start_output(_Output(group, inputs, [], is_root))
                self._prepare_upload_of_root(is_root)
        if (
            arriving or self._speculative_outputs
        ):  # No signal tells that an input has stalled, or is nearly complete.
            self._speculation_timer.schedule(SPECULATION_HEARTBEATS * self._context.heartbeat_interval)

    def _predict_site_inputs(self, group: Group, arriving: list[Entry]) -> list[Entry]:
        keys = {key for entry in arriving for key in entry.manifest.keys}
        if self._batch_barrier.list_missing(
            group[0], self._is_root(group), lambda key: key in keys or self._has_arrived(key)
        ):
            return []
        return self._group_inputs(self._list_waiting(group) + arriving)[0]

    def _predict_remote_inputs(self, group: Group, arriving: list[Entry]) -> list[Entry]:
        """A copy from another site can take rounds, so its stream starts only a heartbeat before its estimated end."""

        def estimate_remaining_seconds(entry: Entry) -> float:
            share = len(entry.verified_chunks) / len(entry.chunk_layout.chunks)
            return (get_time() - self._offer_times[entry]) * (1 - share) / share if share else math.inf

        entry = min(arriving, key=estimate_remaining_seconds)
        is_next = group not in self._speculative_outputs and not self._list_waiting(group)
        return (
            [entry]
            if is_next and estimate_remaining_seconds(entry) < self._context.heartbeat_interval
            else []
        )

    def _cancel_speculation(self, group: Group) -> None:
        if output := self._speculative_outputs.pop(group, None):
            assert output.task is not None
            output.task.cancel()

    def _take_speculation(self, expected: _Output) -> _Output | None:
        """Return the speculative output of the group if it can stand for expected, or else cancel it."""
        output = self._speculative_outputs.get(expected.group)
        is_running = output and output.task and not output.task.done()
        if (
            output
            and is_running
            and (set(output.inputs), output.is_root) == (set(expected.inputs), expected.is_root)
        ):
            return self._speculative_outputs.pop(expected.group)
        self._cancel_speculation(expected.group)
        return None

    def _prepare_upload_of_root(self, is_root: bool) -> None:
        if is_root and (plan := self._current_plan.plan):
            self.prepare_upload(plan.hubs)

    async def _start_batch(self, group: Group) -> None:
        is_root = self._is_root(group)
        self._prepare_upload_of_root(is_root)
        if group[1]:
            with self._progress.count_as_progress(group[0]):
                await self._batch_barrier.wait_for_senders(
                    group[0], is_root, self._has_arrived, self._admitted_changed
                )
        if is_root:
            await self._wait_for_arriving_inputs(group)
        await self._admitted_changed.wait_until(lambda: self._is_idle(group))
        del self._batching[group]
        earlier: list[_Output] = []
        for selected in self._group_inputs(self._list_waiting(group)):
            output = _Output(group, selected, list(earlier), is_root)
            output = self._take_speculation(output) or self._start_output(output)
            self._outputs.append(output)
            earlier.append(output)
            if is_root:
                log_milestone(Milestone.BATCH_STARTED, group[0] + 1)
        self._changed.notify()

    def _start_output(self, output: _Output) -> _Output:
        output.task = self._context.tasks.spawn(self._run_output(output))
        return output

    async def _wait_for_arriving_inputs(self, group: Group) -> None:
        """An input that misses the batch needs a further upload, for which the round stays open."""
        context = self._context
        deadline = get_time() + min(self._transfers.estimate_wan_seconds(), context.settings.progress_window)

        def is_expected(entry: Entry) -> bool:
            if self._get_group(entry) != group or not self._is_admissible(entry):
                return False
            if self._vector_store.is_own_update(entry):  # It returns from its second replica.
                return bool(self._batch_barrier.get_contribution(group[0]))
            return self._is_arriving(entry)

        while get_time() < deadline and any(map(is_expected, self._vector_store.entries.values())):
            await self._admitted_changed.wait(min(deadline - get_time(), context.heartbeat_interval / 4))

    def _group_inputs(self, inputs: list[Entry]) -> list[list[Entry]]:
        manifests = [entry.manifest for entry in inputs]
        alone = [
            entry in self._unsummable or not self._separated.isdisjoint(entry.manifest.keys)
            for entry in inputs
        ]
        groups = group_inputs(self._context.ledger, manifests, self._vector_store.layout, alone)
        return [[inputs[index] for index in indexes] for indexes in groups]

    async def _run_output(self, output: _Output) -> None:
        def log_progress(milestone: Milestone) -> None:
            if output.is_root:
                log_milestone(milestone, output.group[0] + 1, self._transfers.get_size(vector))

        def on_delivered() -> None:
            if not output.is_delivered:
                output.is_delivered = True
                log_progress(Milestone.BATCH_UPLOADED)
                self._changed.notify()

        async def verify_sum(unrounded: WeightedSum) -> None:
            await self._admitted_changed.wait_until(lambda: output in self._outputs)
            if not await self._cross_checker.check_batch(
                unrounded, lambda: self._list_checking_peers(output)
            ):
                raise WrongSumError("other peers compute another manifest from its inputs")

        async def encode_vector() -> list[UpdateKey]:
            """Return no conflicts."""
            with self._progress.count_as_progress(output.group[0]):
                if any(entry.is_loaded for entry in output.inputs):
                    await self.wait_for_catch_up()  # This sum would triple the time to rebuild the model.
                await vector.encode(self._vector_store, verify_sum)
            log_progress(Milestone.BATCH_ENCODED)
            return await asyncio.get_running_loop().create_future()  # type: ignore[no-any-return]

        vector = WeightedSum.from_entries(output.inputs)
        vector.open_stream(self._choose_step_ratio(output, output.is_root))
        try:
            conflicts = await run_until_first(encode_vector(), self._send(vector, output, on_delivered))
            self._update_separated()
            self._taken.update(key for key in conflicts if not self._is_separated_from(key, vector.manifest))
        except WrongSumError:
            self._unsummable.update(filter(self._is_valid, output.inputs))
        except OSError as error:
            logger.debug("a batch could not be computed: %s", error)
            await asyncio.sleep(self._context.heartbeat_interval)
        finally:
            if output in self._outputs:
                self._outputs.remove(output)
            self._changed.notify()

    def _choose_step_ratio(self, output: _Output, is_root: bool) -> float | None:
        """A single input is rounded again only to leave its site.

        A sum has the step of an update if its inputs may already have that of a site, as those of other sites do.
        """
        if not self._context.settings.is_compact or not self._unsummable.isdisjoint(output.inputs):
            return None
        owners = {update.peer for entry in output.inputs for update in entry.manifest.updates}
        base_round, is_own_site = output.group
        if is_root and is_own_site and not may_have_been_alone(self._context.ledger, owners, base_round):
            return SITE_STEP_RATIO
        if len(output.inputs) == 1:
            return None
        return UPDATE_STEP_RATIO if is_root else RELAY_STEP_RATIO

    def _list_checking_peers(self, output: _Output) -> list[int]:
        """The senders are near and already connected. A hub is next, since a site's peers fail together."""
        senders = [entry.other_replica for entry in output.inputs if entry.other_replica is not None]
        plan = self._current_plan.plan
        return [*senders[:2], *(plan.hubs if plan else ()), *senders, *self._context.site_peer_ids]

    async def _send(
        self, vector: WeightedSum, output: _Output, on_delivered: Callable[[], None]
    ) -> list[UpdateKey]:
        await vector.wait_for_chunk(0)
        group, is_root = output.group, output.is_root
        relayed = None if is_root and vector.step_ratio else vector

        async def encode_for_relay() -> WeightedSum:
            """The site's root rounds what it receives, and two roundings with its step would exceed the error limit."""
            nonlocal relayed
            if is_root:
                await vector.wait_until_final()
            if relayed is None:
                finer = WeightedSum.from_entries(output.inputs)
                finer.open_stream(self._choose_step_ratio(output, is_root=False))
                await finer.encode(self._vector_store)
                relayed = finer
            return relayed

        if is_root and output.after:
            # The site's ordinary updates get the uplink first.
            await self._admitted_changed.wait_until(
                lambda: all(item.is_delivered or item not in self._outputs for item in output.after)
            )
            on_delivered()
        if is_root:
            upload = Upload(self._context, self._current_plan, self._transfers, self._detector, vector)
            output.upload = upload
            bypassed = self._routes.get_tree(group[0]).list_upstream(set()) if group[1] else []
            result: list[UpdateKey] | None = await run_until_first(
                upload.run(on_delivered),
                self._replica_client.wait_for_relay(
                    encode_for_relay,
                    VectorKind.BATCH,
                    bypassed,
                    lambda: 0 if output.is_delivered else upload.remaining_share,
                ),
            )
            if result is not None:
                return result
            output.upload = None
        # When nobody is left upstream, this peer is the root, and waits for the whole site instead.
        while upstream := self._routes.get_tree(group[0]).list_upstream(self._routes.get_skipped()):
            if conflicts := await self._replica_client.keep_vector(
                await encode_for_relay(), VectorKind.BATCH, upstream, lambda replica: on_delivered()
            ):
                return conflicts
        return []
