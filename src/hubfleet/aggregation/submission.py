"""Verifies the signatures of submitted batches, and passes the batches on to the coordinator without them."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass

import msgspec

from hubfleet.aggregation.admission import Submit, SubmitVerified, Verdict, compute_site_metrics
from hubfleet.aggregation.authorship import verify_signatures
from hubfleet.context import PeerContext
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.messenger import Reply


@dataclass
class _Submission:
    request: Submit
    verdict: Verdict | None = None


class SubmissionVerifier:
    """At most one request to a coordinator is in flight, and those that arrive meanwhile share the next one."""

    def __init__(self, context: PeerContext, current_plan: CurrentPlan) -> None:
        self._context = context
        self._current_plan = current_plan
        self._verified_digests: set[bytes] = set()
        """Of the manifests of the open round, which each new plan brings again."""
        self._verification_lock = asyncio.Lock()
        """Concurrent verifications would contend for the GIL, and occupy the threads that write the chunks."""
        self._queues: defaultdict[int, list[_Submission]] = defaultdict(list)
        self._request_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        context.ledger_changed.subscribe(self._verified_digests.clear)
        context.messenger.serve(Submit, self._serve_submit)

    async def _serve_submit(self, sender: int, request: Submit, payload: Buffer) -> Reply:
        context, manifest = self._context, request.manifest
        coordinator = context.peer_id if request.coordinator is None else request.coordinator
        if plan := self._current_plan.plan:
            context.messenger.prepare_calls(plan.hubs)  # For the Reduce phase.
        async with self._verification_lock:
            if manifest.digest not in self._verified_digests:
                await context.disk.run(lambda: verify_signatures(context.keyring, manifest))
                self._verified_digests.add(manifest.digest)
        unsigned = msgspec.structs.replace(manifest, signatures=())
        site_metrics = compute_site_metrics(manifest, context.roster)
        submission = _Submission(
            msgspec.structs.replace(request, manifest=unsigned, site_metrics=site_metrics)
        )
        self._queues[coordinator].append(submission)
        async with self._request_locks[coordinator]:
            if submission.verdict is None:
                await self._send_queue(coordinator)
        if isinstance(submission.verdict, list):
            return submission.verdict, b""
        raise RefusedError(submission.verdict)

    async def _send_queue(self, coordinator: int) -> None:
        queue = list(self._queues[coordinator])
        request = SubmitVerified(tuple(item.request for item in queue))
        try:
            verdicts, _ = await self._context.messenger.call(
                coordinator, request, list[Verdict], may_forward=True
            )
        except OSError as error:
            verdicts = [str(error)] * len(queue)
        del self._queues[coordinator][: len(queue)]
        for item, verdict in zip(queue, verdicts, strict=False):
            item.verdict = verdict
