"""Accepts this peer's updates, and derives the state of any update from the records."""

import math
from functools import partial

from hubfleet.aggregation.encoding import VectorCodec, can_encode_reference
from hubfleet.aggregation.manifest import MAX_METRIC_COUNT, MAX_METRIC_NAME_LENGTH, Metrics
from hubfleet.aggregation.vector_files import WrongEncodingError
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.codec.quantization import SITE_STEP_RATIO, UPDATE_STEP_RATIO, RoundingError
from hubfleet.context import PeerContext
from hubfleet.errors import ConflictError, InvalidUpdateError, NotFoundError, UnavailableError
from hubfleet.ledger.record import LOST_REASON, MAX_SAMPLE_COUNT, Update, parse_update_key
from hubfleet.ledger.replacement import REPLACED_REASON
from hubfleet.model.layout import Layout
from hubfleet.model.recycling import update_buffers
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.updates.drain import UpdateDrain
from hubfleet.updates.outcomes import UpdateOutcomes
from hubfleet.updates.pending_keys import PendingKeys
from hubfleet.updates.replaced_ids import ReplacedIdReplicator
from hubfleet.updates.replica_locator import ReplicaLocator
from hubfleet.updates.replicator import UpdateReplicator
from hubfleet.views import UpdateView

ACKNOWLEDGE_TIMEOUT_FACTOR = 3  # In request timeouts, plus the time to copy one update over the uplink.
MAX_RENEWAL_COUNT = 2  # Of that timeout, while the copy makes progress.


class Updates:
    def __init__(
        self,
        context: PeerContext,
        vector_store: VectorStore,
        replicator: UpdateReplicator,
        locator: ReplicaLocator,
        outcomes: UpdateOutcomes,
        drain: UpdateDrain,
        pending_keys: PendingKeys,
        replaced_ids: ReplacedIdReplicator,
    ) -> None:
        self._context = context
        self._vector_store = vector_store
        self._replicator = replicator
        self._locator = locator
        self._outcomes = outcomes
        self._drain = drain
        self._pending_keys = pending_keys
        self._replaced_ids = replaced_ids

    async def submit(
        self,
        base_round: int,
        sample_count: int,
        vector: Buffer,
        metrics: Metrics,
        replaced_layout: Layout | None = None,
    ) -> str:
        """base_round must not be above the ledger's round. replaced_layout is that of vector, unless it is the current.

        An encoding error follows from vector if it repeats, and only for vector. Any other is a fault of this peer.
        """
        _check_numbers(base_round, sample_count, metrics)
        if replaced_layout:  # Its key is closed, so only its id is needed.
            codec, key = VectorCodec(replaced_layout), (self._context.peer_id, base_round)
            encode_update = partial(codec.encode_update, key, sample_count, vector, metrics, None)
            return await self._confirm_outcome(
                (await self._context.disk.run(encode_update)).manifest.updates[0]
            )
        step_ratio, previous_error = self._choose_step_ratio(), None
        if step_ratio is None:  # The exact precision needs the memory for whole deltas.
            update_buffers.release_pages()
        while True:
            try:
                update_id = await self._store_update(base_round, sample_count, vector, metrics, step_ratio)
                break
            except (RoundingError, WrongEncodingError) as error:
                if str(error) == previous_error and await self._context.disk.run(
                    partial(can_encode_reference, step_ratio)
                ):
                    raise InvalidUpdateError(f"the update cannot be encoded: {error}") from error
                if previous_error:
                    self._context.faults.report_own_fault(error)
                    raise UnavailableError(f"cannot encode the update: {error}") from error
                previous_error = str(error)
        if previous_error:
            self._context.faults.report_own_fault(previous_error)
        return update_id

    async def _store_update(
        self, base_round: int, sample_count: int, vector: Buffer, metrics: Metrics, step_ratio: float | None
    ) -> str:
        context, vector_store, key = self._context, self._vector_store, (self._context.peer_id, base_round)
        manifest, chunks, digests = await context.disk.run(
            partial(vector_store.codec.encode_update, key, sample_count, vector, metrics, step_ratio)
        )
        update = manifest.updates[0]
        is_repetition = await self._pending_keys.confirm_repetition(update)
        if context.ledger.settled.is_open(update.key):
            self._check_pending(update, is_repetition)
            await self._pending_keys.save_key(base_round)
        if context.ledger.settled.is_open(update.key):
            self._check_pending(update, is_repetition)  # Another submission may have passed during the wait.
            entry = vector_store.open_entry(manifest, VectorKind.UPDATE)
            try:
                await vector_store.write(entry, entry.chunk_layout.blocks, chunks, digests)
            except WrongEncodingError:
                raise
            except OSError as error:
                if context.ledger.settled.is_open(update.key):
                    raise UnavailableError(f"cannot write the update to disk: {error}") from error
            del chunks
            if await self._wait_for_replica(entry):
                self._pending_keys.check_acknowledgement(base_round)
                self._check_drain(is_new=False)  # A denial may have arrived during the wait.
                return update.id
        return await self._confirm_outcome(update)

    async def _confirm_outcome(self, update: Update) -> str:
        """Return the id of update, whose key is closed, unless its outcome refuses the request."""
        base_round = update.base_round
        outcome = await self._outcomes.find_outcome(update.id, update.key)
        if outcome.reason == "superseded":
            raise ConflictError(f"another update for base round {base_round} is already settled")
        if outcome.reason == "expired":
            raise InvalidUpdateError(f"base_round {base_round} has expired")
        if outcome.reason == LOST_REASON:
            raise InvalidUpdateError(f"the update for base_round {base_round} was rejected as lost")
        if outcome.reason == REPLACED_REASON:
            self._check_drain(is_new=True)
            timeout = ACKNOWLEDGE_TIMEOUT_FACTOR * self._context.settings.request_timeout
            if not await self._replaced_ids.store_own_id(update.id, timeout):
                raise UnavailableError(
                    f"the model of base_round {base_round} is replaced, and two peers have not stored "
                    "the update's id yet; a retry is safe"
                )
        return update.id

    def _choose_step_ratio(self) -> float | None:
        """The second copy of a box that is alone in its site is that site's batch."""
        context = self._context
        if not context.settings.is_compact:
            return None
        is_alone = len(context.site_peer_ids) == 1
        return SITE_STEP_RATIO if is_alone else UPDATE_STEP_RATIO

    def _check_pending(self, update: Update, is_repetition: bool) -> None:
        """Raise unless update repeats a pending update, or this peer can take a new one."""
        pending = {
            entry.manifest.base_round: entry.manifest.updates[0] for entry in self._replicator.list_own()
        }
        has_other_file = any(item != update.id for item in self._vector_store.list_unloaded_ids(update.key))
        if has_other_file or pending.get(update.base_round, update) != update:
            raise ConflictError(f"another update for base round {update.base_round} is already pending")
        self._check_drain(is_new=update.base_round not in pending)
        self._pending_keys.check_new_key(update.base_round, is_repetition)

    def _check_drain(self, is_new: bool) -> None:
        if self._drain.may_be_locked_out or (is_new and self._drain.is_active):
            raise UnavailableError(
                "an operator is removing this peer, or it was locked out, so it acknowledges no new update"
            )

    async def _wait_for_replica(self, entry: Entry) -> bool:
        """Return True once a second peer has entry on disk, or False once its key is settled."""
        context, replicator = self._context, self._replicator
        copy_seconds = entry.chunk_layout.encoded_size / context.member.uplink_bytes_per_second
        timeout = ACKNOWLEDGE_TIMEOUT_FACTOR * context.settings.request_timeout
        deadline = get_time() + timeout + 2 * copy_seconds
        hard_deadline = deadline + MAX_RENEWAL_COUNT * timeout
        while get_time() < deadline and not await replicator.changed.wait_until(
            lambda: replicator.has_second_copy(entry) or not self._vector_store.contains(entry),
            deadline - get_time(),
        ):
            # The stated rate may be missing, and other transfers share the links of both peers.
            deadline = min(hard_deadline, replicator.get_progress_time(entry) + timeout)
        if not self._vector_store.is_open(entry.manifest):
            return False
        if not replicator.has_second_copy(entry):
            is_remote = context.settings.has_remote_acknowledgement
            replica = "peer of another site (--acknowledgement remote)" if is_remote else "second peer"
            raise UnavailableError(f"no {replica} has stored the update yet; a retry is safe")
        return True

    async def get_state(self, update_id: str) -> UpdateView:
        ledger, key = self._context.ledger, parse_update_key(update_id)
        if key is None or key[0] not in ledger.roster.all_by_id:
            raise NotFoundError("no update can have this id")
        if ledger.settled.is_open(key):
            replica_ids, is_lost, _ = await self._locator.find_replicas(update_id, key)
            if self._context.ledger.settled.is_open(key):
                replicas = self._context.roster.list_names(replica_ids)
                return UpdateView(self._context.ledger.round, "deferred", holders=replicas, is_lost=is_lost)
        return await self._outcomes.find_outcome(update_id, key)


def _check_numbers(base_round: int, sample_count: int, metrics: Metrics) -> None:
    if not 1 <= sample_count <= MAX_SAMPLE_COUNT:
        raise InvalidUpdateError(f"sample_count must be from 1 to {MAX_SAMPLE_COUNT}, not {sample_count}")
    if base_round < 0:
        raise InvalidUpdateError(f"base_round must not be negative, not {base_round}")
    if len(metrics) > MAX_METRIC_COUNT:
        raise InvalidUpdateError(f"an update can have {MAX_METRIC_COUNT} metrics, not {len(metrics)}")
    for name, metric in metrics.items():
        value = metric[0] if isinstance(metric, tuple) else metric
        if len(name) > MAX_METRIC_NAME_LENGTH or not name.isprintable():
            raise InvalidUpdateError(
                f"a metric name must be at most {MAX_METRIC_NAME_LENGTH} printable characters, "
                f"unlike {name[: 2 * MAX_METRIC_NAME_LENGTH]!r}"
            )
        if not math.isfinite(value):
            raise InvalidUpdateError(f"metric {name!r} must be finite, not {value}")
