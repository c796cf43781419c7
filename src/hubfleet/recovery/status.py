"""Collects a StoreReport from every member for `hubfleet recover`, on the peer that receives the command."""

import asyncio
from collections.abc import Collection, Mapping
from functools import partial

import msgspec

from hubfleet.components import PeerComponents
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.bitmap import decode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.epoch import Epoch
from hubfleet.ledger.fork import Branches, find_own_branch
from hubfleet.ledger.genesis import Checkpoint, Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import ModelManifest
from hubfleet.ledger.roster import PeerId
from hubfleet.recovery.participant import GetParent, InstallRecovery, ReportStore
from hubfleet.recovery.plan import (
    ForkPlan,
    FreezeOrder,
    RecoveryPlan,
    StoreReport,
    create_plan,
    is_compatible,
    list_replicas,
)
from hubfleet.recovery.scatter_gather import check_all_running_answered, check_roster_is_current, poll_members
from hubfleet.recovery.verification import check_migrated_survivors, restore_unstored_rounds, verify_rounds
from hubfleet.runtime.tasks import get_time
from hubfleet.runtime.text import format_list
from hubfleet.transport.admission import EpochValue
from hubfleet.transport.channel import BusyError, Message, RefusedError, ResponseT

REPORT_ATTEMPT_COUNT = 2
"""A member without a report is removed permanently, so one timeout is not enough evidence."""


class RecoveryStatus(msgspec.Struct, frozen=True):
    plan: RecoveryPlan
    genesis: Genesis
    """Its checkpoint is the ledger that the recovery's record follows."""
    model: ModelManifest
    """The manifest of the model of plan.model_round."""


class Installation(msgspec.Struct, frozen=True):
    source: PeerId
    request: InstallRecovery


async def collect_recovery_status(
    components: PeerComponents, genesis: Genesis, order: FreezeOrder | None, first_verified_round: int = 0
) -> RecoveryStatus:
    """Freeze the reachable members if there is an order, and plan a recovery from their reports.

    Without an order, the old rounds from first_verified_round on are verified, as far as one survey has time for.
    """
    context = components.context
    with context.messenger.suspend_dial_limits(context.roster.by_id):
        return await _survey_members(components, genesis, context.ledger, order, first_verified_round)


async def _survey_members(
    components: PeerComponents,
    genesis: Genesis,
    ledger: Ledger,
    order: FreezeOrder | None,
    first_verified_round: int,
) -> RecoveryStatus:
    context, branches = components.context, components.context.branches
    own = find_own_branch(branches, ledger)
    if branches and own is None:
        raise ConflictError(
            f"the history has forked in round {branches[0].first_round}, and this peer is on neither branch; "
            "ask a peer whose history should continue"
        )
    request = ReportStore(
        order, *((own.round, own.record_hash) if own else (ledger.round, ledger.record.hash))
    )
    start_time = get_time()
    replies, unanswered = await _collect_reports(components, ledger.roster.by_id, request)
    reports = list(replies.values())
    if context.peer_id not in replies:
        raise ConflictError("this peer is not enrolled, or cannot save its state; ask another survivor")
    rejoining = [report for report in reports if _is_on_other_branch(report, ledger, branches)]
    for report in rejoining:
        if (
            not report.is_suspended
            and report.epoch >= ledger.epoch
            and not (own and report.epoch == ledger.epoch)
        ):
            raise ConflictError(
                f"peer {ledger.roster.get_name(report.peer_id)} is on another branch of the history; ask that peer "
                "if this one is suspended, or run the command again once `hubfleet status` reports the fork"
            )
    fork = _plan_fork(branches, ledger, reports, rejoining) if own or rejoining else None
    on_branch = [report for report in reports if not _is_on_other_branch(report, ledger, branches)]
    newest = max(on_branch, key=lambda report: report.roster_version)
    if newest.roster_version > ledger.roster.version:
        later = await _fetch_newer_roster(components, ledger, newest)
        return await _survey_members(components, genesis, later, order, first_verified_round)
    frozen_epoch = order.epoch if order else None
    plan = create_plan(reports, ledger, frozen_epoch, fork)
    if not ledger.roster.is_quorum(make_bitmap(plan.survivors if own else plan.intact)):
        # This needs --abandon-newer-history, and a quorum removes nobody, so that history's peers may be running.
        is_correction = context.installed_epoch > ledger.epoch and ledger.roster.is_quorum(
            make_bitmap(replies)
        )
        epochs = context.messenger.admission.required_epochs if is_correction else {}
        abandoned = {peer_id for peer_id, epoch in epochs.items() if epoch >= context.installed_epoch}
        await _check_absent_peers(components, replies, abandoned, request, start_time)
        check_all_running_answered(
            context, unanswered.difference(abandoned, fork.unreachable if fork else ())
        )
        if not (own or is_correction):
            check_roster_is_current(context)
    parent = await _fetch_ledger(components, ledger, plan.source, plan.voted_record_hash)
    if leaving := sorted(set(plan.survivors).difference(parent.roster.by_id)):
        plan = create_plan(reports, ledger, frozen_epoch, fork, leaving)
    plan = _add_denying_members(plan, ledger, reports, context.messenger.admission.required_epochs)
    if plan.model_round is None:
        raise ConflictError("no survivor holds a model, so there is nothing to recover from")
    if plan.is_needed:
        _check_stored_records(on_branch, parent)
        await check_migrated_survivors(components, on_branch, parent)
        if order is None:
            _check_freeze_is_possible(reports, ledger, plan.survivors if own else plan.intact)
            replicas = list_replicas([item for item in reports if item.peer_id not in leaving], fork)
            plan = await verify_rounds(components, plan, replicas, first_verified_round)
        plan = await restore_unstored_rounds(components, plan, parent)
    models = {report.held_round: report.held_model for report in on_branch}
    model = models.get(plan.model_round) or parent.record.body.model
    return RecoveryStatus(plan, msgspec.structs.replace(genesis, checkpoint=parent.to_checkpoint()), model)


async def _fetch_ledger(
    components: PeerComponents, ledger: Ledger, source: int, voted_record_hash: bytes | None
) -> Ledger:
    """Return the ledger of source, which descends from ledger, without adopting it. Raises UnavailableError."""
    request = GetParent(voted_record_hash, ledger.round, ledger.roster.version)
    received = await _call_survivor(components, source, request, Checkpoint)
    try:
        return ledger.skip_to(received.snapshot, received.changes)
    except ValueError as error:
        raise UnavailableError(f"peer {ledger.roster.get_name(source)}: {error}") from None


async def _fetch_newer_roster(components: PeerComponents, ledger: Ledger, report: StoreReport) -> Ledger:
    """Return the ledger behind report if a freeze forbids this peer to adopt it, as after a rival recovery.

    Otherwise raise ConflictError. So does a roster with a member that this peer cannot ask, and would take for lost.
    """
    context = components.context
    if report.epoch < context.frozen_epoch and not context.branches:
        later = await _fetch_ledger(components, ledger, report.peer_id, None)
        known, roster = context.roster, later.roster
        are_members_known = all(
            known.by_id.get(member.id) == member
            and known.is_outbound_only(member.id) == roster.is_outbound_only(member.id)
            for member in roster.members
        )
        if are_members_known and roster.version > ledger.roster.version:
            return later
    raise ConflictError(
        f"peer {ledger.roster.get_name(report.peer_id)} has a newer roster than this peer; ask it instead"
    )


def _add_denying_members(
    plan: RecoveryPlan, ledger: Ledger, reports: list[StoreReport], required_epochs: Mapping[int, EpochValue]
) -> RecoveryPlan:
    """A member on another branch may have locked the survivors out, and wait for a higher epoch than they require.

    Only some of them may reach it, such as those of its outbound-only site. required_epochs is this peer's, with the
    denials that have arrived since its own report.
    """
    denials = [
        *required_epochs.items(),
        *(item for report in reports for item in report.denial_epochs.items()),
    ]
    epochs = {
        peer_id: Epoch(*epoch)
        for peer_id, epoch in sorted(denials)  # The highest of each peer is last.
        if peer_id in ledger.roster.by_id
        and peer_id not in plan.survivors
        and epoch > max(ledger.epoch, plan.installed_epoch)
    }
    return msgspec.structs.replace(
        plan, suspended=(*plan.suspended, *epochs), highest_epoch=max((plan.highest_epoch, *epochs.values()))
    )


async def _collect_reports(
    components: PeerComponents, peer_ids: Collection[int], request: ReportStore
) -> tuple[dict[int, StoreReport], set[int]]:
    fetch_report = partial(components.context.messenger.call, request=request, response_type=StoreReport)
    replies, unanswered = await poll_members(components, peer_ids, fetch_report, REPORT_ATTEMPT_COUNT)
    return {peer_id: report for peer_id, (report, _) in replies.items()}, unanswered


async def _check_absent_peers(
    components: PeerComponents,
    reports: dict[int, StoreReport],
    abandoned: set[int],
    request: ReportStore,
    start_time: float,
) -> None:
    """Raise ConflictError if a member outside reports and abandoned is running, since the recovery would remove it."""
    failure_timeout = components.context.settings.failure_timeout
    # By expiry_time, the links and the promises of a peer that stopped before start_time have timed out.
    expiry_time = start_time + 3 * failure_timeout
    if get_time() > expiry_time and _describe_running_peers(components, reports, abandoned):
        reports = reports | (await _collect_reports(components, reports, request))[0]
    if _describe_running_peers(components, reports, abandoned):
        # A survivor that answered late may have just forwarded an old heartbeat, which counts as quorum contact.
        await asyncio.sleep(max(2 * failure_timeout, expiry_time - get_time()))
        reports = reports | (await _collect_reports(components, reports, request))[0]
        if evidence := _describe_running_peers(components, reports, abandoned):
            raise ConflictError(
                f"{evidence}, so a recovery would lock out running peers; "
                "run the command through a peer that can dial all of them"
            )


def _describe_running_peers(
    components: PeerComponents, reports: dict[int, StoreReport], abandoned: set[int]
) -> str | None:
    """Return the evidence, if any, that members without a report are running."""
    roster = components.context.roster
    if components.follower.has_quorum_contact() and not roster.is_quorum(make_bitmap(reports)):
        return f"this peer hears a quorum through other peers, but only {len(reports)} members answered it"
    neighbours = {peer_id for report in reports.values() for peer_id in report.neighbours}
    names = sorted(roster.list_names(neighbours.intersection(roster.by_id).difference(reports, abandoned)))
    return f"survivors have links to {format_list(names)}, which did not answer this peer" if names else None


def _check_freeze_is_possible(reports: list[StoreReport], ledger: Ledger, sufficient: list[int]) -> None:
    """Raise ConflictError if a freeze would stop only some survivors, unless they are a quorum of sufficient."""
    failing = [report.peer_id for report in reports if report.has_storage_error]
    if failing and not ledger.roster.is_quorum(make_bitmap(sufficient) & ~make_bitmap(failing)):
        raise ConflictError(
            f"{format_list(sorted(ledger.roster.list_names(failing)))} cannot write to data/, which a recovery "
            "needs; free or repair those disks, or stop those peers if their stores are lost"
        )


def _check_stored_records(reports: list[StoreReport], parent: Ledger) -> None:
    """Raise ConflictError unless parent contains every committed record in reports, and every base round.

    A record alone is no ledger: the settled keys, the ancestry and the roster changes are in the state file.
    """
    for report in sorted(reports, key=lambda item: -item.latest_round):
        number, name = report.latest_round, parent.roster.get_name(report.peer_id)
        if number > parent.round or parent.is_conflicting(number, report.latest_record_hash):
            raise ConflictError(
                f"peer {name} has stored round {number}, which no survivor's state file includes, so a recovery "
                f"after round {parent.round} would fork the history; start a peer whose state file has that "
                f"round, or abandon it: save its model with `hubfleet export --round {number}` through {name}, "
                f"stop {name}, and move its state file and its files of the rounds after "
                f"{min(parent.round, number - 1)} into data/abandoned/, with the updates that are based on them"
            )
    for report in reports:
        if report.latest_base_round > parent.round:
            name = parent.roster.get_name(report.peer_id)
            raise ConflictError(
                f"peer {name} holds an update for round {report.latest_base_round}, whose number a recovery would "
                f"use for another model; stop {name}, and move its files data/updates/PEER-ROUND-* with a ROUND "
                f"after {parent.round} into data/abandoned/"
            )


def _is_on_other_branch(report: StoreReport, ledger: Ledger, branches: Branches) -> bool:
    """Only the gossip has the branch of a round before ledger's ancestry, or of a peer with a damaged state file."""
    listings = [
        branch.contains(ledger)
        for branch in branches
        if has_bit(decode_bitmap(branch.peers), report.peer_id)
        and report.latest_round >= branch.first_round
        and not branch.is_other_box(report.peer_id, ledger)
    ]
    is_verified = (
        report.round == report.latest_round and ledger.find_record_hash(report.round) == report.record_hash
    )
    is_newer = report.roster_version > ledger.roster.version
    return (
        report.is_on_other_branch
        or (bool(listings) and not any(listings) and not is_verified)
        or ledger.is_conflicting(report.round, report.record_hash)
        or not (is_newer or is_compatible(report, ledger.roster.timeline))
    )


def _plan_fork(
    branches: Branches, ledger: Ledger, reports: list[StoreReport], rejoining: list[StoreReport]
) -> ForkPlan:
    others = [branch for branch in branches if not branch.contains(ledger)]
    known_peers = {
        peer_id
        for branch in others
        for peer_id in list_bits(decode_bitmap(branch.peers))
        if not branch.is_other_box(peer_id, ledger)
    }
    return ForkPlan(
        first_round=min((branch.first_round for branch in branches), default=None),
        rejoining=[report.peer_id for report in rejoining],
        last_abandoned_round=max((report.latest_round for report in rejoining), default=None),
        unreachable=sorted(known_peers.difference(report.peer_id for report in reports)),
    )


async def install_recovery(components: PeerComponents, installation: Installation) -> int:
    """Raises ConflictError if the source refuses. After UnavailableError, the call may be repeated."""
    try:
        return await _call_survivor(components, installation.source, installation.request, int)
    except UnavailableError as error:
        if isinstance(error.__cause__, RefusedError) and not isinstance(error.__cause__, BusyError):
            raise ConflictError(str(error)) from None
        raise


async def _call_survivor(
    components: PeerComponents, peer_id: int, request: Message, response_type: type[ResponseT]
) -> ResponseT:
    messenger = components.context.messenger
    try:
        with messenger.suspend_dial_limits((peer_id,)):
            return (await messenger.call(peer_id, request, response_type))[0]
    except OSError as error:
        raise UnavailableError(f"peer {components.context.roster.get_name(peer_id)}: {error}") from error
