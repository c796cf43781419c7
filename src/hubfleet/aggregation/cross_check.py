"""Has another peer repeat what a relay or a coordinator computes from manifests.

A checksum is combined with the same coefficients as its sum, so it cannot show that those are wrong. Nor does it
cover the limits or the metrics. One equal result confirms a computation, and two equal other results refute it.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Sequence
from typing import Annotated

import msgspec

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.aggregation.limits import MeasuredUpdate
from hubfleet.aggregation.manifest import Manifest, Norms
from hubfleet.aggregation.spec import AggregationSpec, compute_aggregation_spec
from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.ledger.record import Digest, Update
from hubfleet.runtime.buffers import Buffer, compute_message_digest
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_REQUEST_BYTES

logger = logging.getLogger(__name__)

HEDGE_HEARTBEATS = 0.25
"""The delay before a further peer is asked. It doubles with each request that is still unanswered."""


class RecomputeBatch(Message, frozen=True):
    """Answered with the digest of the batch's manifest and of its inputs' shares."""

    manifest_digests: Annotated[tuple[Digest, ...], msgspec.Meta(min_length=2)]


class RecomputeRound(Message, frozen=True):
    """Answered with the digest of the AggregationSpec of the round after parent_hash."""

    manifest_digests: tuple[Digest, ...]
    parent_hash: Digest
    plan_id: int
    returned_updates: tuple[tuple[Update, Norms, bool], ...]
    """See BatchAdmission.returned_updates."""


class GetManifests(Message, frozen=True):
    """Answered with at least the first of these inputs of a check in progress, without signatures."""

    manifest_digests: tuple[Digest, ...]


class CrossChecker:
    def __init__(self, context: PeerContext, vector_store: VectorStore) -> None:
        self._context = context
        self._vector_store = vector_store
        self._inputs: dict[object, dict[bytes, Manifest]] = {}
        """For each check in progress, its manifests by digest."""
        context.messenger.serve(RecomputeBatch, self._serve_batch)
        context.messenger.serve(RecomputeRound, self._serve_round)
        context.messenger.serve(GetManifests, self._serve_manifests)

    async def check_batch(self, vector: WeightedSum, list_peers: Callable[[], Iterable[int]]) -> bool:
        """Return whether the manifest and the shares of vector are correct. See _check_result."""
        if len(vector.terms) == 1:
            return True
        inputs = [entry.manifest for _, entry in vector.terms]
        digest = compute_message_digest((vector.manifest.digest, [share for share, _ in vector.terms]))
        request = RecomputeBatch(tuple(item.digest for item in inputs))
        return await self._check_result(request, inputs, digest, list_peers, "a batch")

    async def check_round(
        self,
        request: RecomputeRound,
        inputs: Sequence[Manifest],
        spec: AggregationSpec,
        list_peers: Callable[[], Iterable[int]],
    ) -> bool:
        """Return whether spec is correct. See _check_result."""
        return await self._check_result(request, inputs, compute_message_digest(spec), list_peers, "a round")

    async def _check_result(
        self,
        request: RecomputeBatch | RecomputeRound,
        inputs: Sequence[Manifest],
        own_digest: bytes,
        list_peers: Callable[[], Iterable[int]],
        subject: str,
    ) -> bool:
        """Ask list_peers() in order, and then any peer, until two results are equal. Report the peers with another."""
        context, check_key = self._context, object()
        digests = {context.peer_id: own_digest}
        pending: dict[asyncio.Task[bytes | None], int] = {}
        failed_peers: set[int] = set()  # Asked again only after every other peer.

        def select_peer() -> int | None:
            busy = {*pending.values(), *failed_peers}
            candidates = (*list_peers(), *context.roster.by_id)
            return next((peer for peer in candidates if peer not in digests and peer not in busy), None)

        self._inputs[check_key] = dict(zip(request.manifest_digests, inputs, strict=True))
        try:
            while len(set(digests.values())) == len(digests):
                timeout = HEDGE_HEARTBEATS * context.heartbeat_interval * 2 ** len(pending)
                if (peer_id := select_peer()) is not None:
                    pending[asyncio.create_task(self._fetch_digest(peer_id, request))] = peer_id
                else:
                    failed_peers.clear()
                if pending:
                    await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                else:
                    await asyncio.sleep(timeout)
                for task in [item for item in pending if item.done()]:
                    if digest := task.result():
                        digests[pending.pop(task)] = digest
                    else:
                        failed_peers.add(pending.pop(task))
        finally:
            del self._inputs[check_key]
            for task in pending:
                task.cancel()
        agreed_digest = max(digests.values(), key=list(digests.values()).count)
        for peer_id, digest in digests.items():
            if digest != agreed_digest:
                reason = f"it computes other weights, limits or metrics of {subject} than two other peers"
                context.faults.report_fault(peer_id, reason)
        return own_digest == agreed_digest

    async def _fetch_digest(self, peer_id: int, request: Message) -> bytes | None:
        try:
            digest, _ = await self._context.messenger.call(peer_id, request, bytes, may_forward=True)
        except OSError as error:
            logger.debug("peer %d does not repeat a computation: %s", peer_id, error)
            return None
        return digest

    async def _serve_manifests(self, sender: int, request: GetManifests, payload: Buffer) -> Reply:
        manifests, size = [], 0
        for digest in request.manifest_digests:
            manifest = next((item[digest] for item in self._inputs.values() if digest in item), None)
            if manifest is None:
                raise RefusedError("the check has ended")
            manifests.append(msgspec.structs.replace(manifest, signatures=()))
            if (size := size + len(msgspec.msgpack.encode(manifests[-1]))) >= MAX_REQUEST_BYTES:
                break
        return manifests, b""

    async def _load_manifests(self, sender: int, digests: Sequence[bytes]) -> list[Manifest]:
        """Fetch those that are not in the vector store from sender. A hub usually has all. Raises OSError."""
        store = self._vector_store
        known = {entry.manifest.digest: entry.manifest for entry in store.entries.values()}
        while missing := tuple(digest for digest in digests if digest not in known):
            fetched, _ = await self._context.messenger.call(
                sender, GetManifests(missing), list[Manifest], may_forward=True
            )
            if not fetched:
                raise RefusedError("the response to GetManifests is empty")
            known.update(zip(missing, fetched, strict=False))
        manifests = [known[digest] for digest in digests]
        if not all(item.norms and store.calculator.is_well_formed(item.checksum) for item in manifests):
            raise RefusedError("a batch has no norms or no valid checksum")
        return manifests

    async def _serve_batch(self, sender: int, request: RecomputeBatch, payload: Buffer) -> Reply:
        inputs = await self._load_manifests(sender, request.manifest_digests)
        try:
            manifest = Manifest.combine(inputs)
        except ValueError as error:
            raise RefusedError(str(error)) from error
        shares = [item.sample_count / manifest.sample_count for item in inputs]
        return compute_message_digest((manifest.digest, shares)), b""

    async def _serve_round(self, sender: int, request: RecomputeRound, payload: Buffer) -> Reply:
        ledger, calculator = self._context.ledger, self._vector_store.calculator
        if request.parent_hash != ledger.record.hash:
            raise RefusedError(f"parent_hash is not that of round {ledger.round}, the latest one here")
        admission = BatchAdmission(ledger, calculator.layout)
        admission.returned_updates = {item[0].key: MeasuredUpdate(*item) for item in request.returned_updates}
        for manifest in await self._load_manifests(sender, request.manifest_digests):
            admission.add(manifest)
        limits = admission.compute_limits()
        admission.return_mixed_batches(limits)
        return compute_message_digest(
            compute_aggregation_spec(ledger, calculator, admission, limits, request.plan_id)
        ), b""
