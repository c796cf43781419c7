"""The part in a recovery of the peer that the operator talks to: it asks every member directly."""

import asyncio
import logging

import msgspec

from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.genesis import Checkpoint, Genesis
from hubfleet.ledger.record import ModelManifest
from hubfleet.ledger.roster import PeerId
from hubfleet.peer.freezer import GetParent, InstallRecovery, ReportStore
from hubfleet.peer.parts import Parts
from hubfleet.peer.recovery_plan import FreezeOrder, RecoveryPlan, StoreReport, create_plan, is_compatible
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import Message, ResponseT

logger = logging.getLogger(__name__)

MAX_CONCURRENT_REQUESTS = 256
REPORT_ATTEMPT_COUNT = 2
"""A member without a report is removed permanently, so one timeout is not enough evidence."""


class Survey(msgspec.Struct, frozen=True):
    plan: RecoveryPlan
    genesis: Genesis
    """Its checkpoint is the ledger that the recovery's record follows."""
    model: ModelManifest
    """That of plan.model_round."""


class Installation(msgspec.Struct, frozen=True):
    source: PeerId
    request: InstallRecovery


async def survey_fleet(parts: Parts, genesis: Genesis, order: FreezeOrder | None) -> Survey:
    """Freeze the reachable members if there is an order, and plan a recovery from their reports."""
    context = parts.context
    ledger, slots = context.ledger, asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def ask_for_report(peer_id: int) -> StoreReport | None:
        async with slots:
            for _ in range(REPORT_ATTEMPT_COUNT):
                try:
                    return (await context.messenger.call(peer_id, ReportStore(order), StoreReport))[0]
                except OSError as error:
                    logger.debug("peer %d sent no store report: %s", peer_id, error)
        return None

    reports = list(filter(None, await run_concurrently(map(ask_for_report, ledger.roster.by_id))))
    if context.peer_id not in (report.peer_id for report in reports):
        raise ConflictError("this peer is not enrolled, or cannot save its state; ask another survivor")
    reports = [
        report
        for report in reports
        if is_compatible(report, ledger.roster.lineage) or report.roster_version > ledger.roster.version
    ]
    newest = max(reports, key=lambda report: report.roster_version)
    if newest.roster_version > ledger.roster.version:
        raise ConflictError(
            f"peer {ledger.roster.get_name(newest.peer_id)} has a newer roster than this peer; ask it instead"
        )
    plan = create_plan(reports, ledger.roster, order.lineage_id if order else None)
    if plan.model_round is None:
        raise ConflictError("no survivor holds a model, so there is nothing to recover from")
    parent = await _call_survivor(parts, plan.source, GetParent(plan.voted_record_hash), Checkpoint)
    commit = parent.snapshot.commit.to_commit()
    if plan.model_round < commit.round:
        holders = [report.peer_id for report in reports if report.held_round == plan.model_round]
        commit = await parts.history.fetch_commit(plan.model_round, holders)
    return Survey(plan, msgspec.structs.replace(genesis, checkpoint=parent), commit.record.body.model)


async def install_recovery(parts: Parts, installation: Installation) -> int:
    return await _call_survivor(parts, installation.source, installation.request, int)


async def _call_survivor(
    parts: Parts, peer_id: int, request: Message, response_type: type[ResponseT]
) -> ResponseT:
    try:
        return (await parts.context.messenger.call(peer_id, request, response_type))[0]
    except OSError as error:
        raise UnavailableError(f"peer {parts.context.roster.get_name(peer_id)}: {error}") from None
