"""The recover command: continue one branch of a fork, or the history of a majority that is lost for good."""

import itertools
import secrets
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.routes.parameters import MAX_ROUND_NUMBER
from hubfleet.cli.changes import (
    SURVEY_TIMEOUT_SECONDS,
    AdminDirectoryOption,
    OutputOption,
    open_admin_directory,
    save_observation,
)
from hubfleet.cli.common import (
    JsonOption,
    PeerDirectoryOption,
    escape_text,
    print_diagnostic,
    print_json,
    print_warning,
)
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.roster import Roster, compute_quorum_size
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.admin_record import AdminRecord, read_record
from hubfleet.provisioning.enrolment import Enrolment
from hubfleet.provisioning.inventory import read_inventory
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.recovery.plan import TIMELINE_ID_BYTES, ForkPlan, FreezeOrder
from hubfleet.recovery.status import RecoveryStatus
from hubfleet.runtime.text import format_list
from hubfleet.store.files import ABANDONED_DIRECTORY

MAX_LISTED_COUNT = 20
MAX_ATTEMPT_COUNT = 5


def recover_fleet(
    peer_directory: PeerDirectoryOption,
    admin_directory: AdminDirectoryOption,
    inventory: Annotated[
        Path | None, typer.Option(metavar="CSV", help="New peers to enrol, if fewer than 3 survive.")
    ] = None,
    output_directory: OutputOption = None,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Recover. Without it, the command only says what it would do.")
    ] = False,
    skips_verification: Annotated[
        bool, typer.Option("--skip-verification", help="Do not hash the old rounds, which can take hours.")
    ] = False,
    abandons_newer_history: Annotated[
        bool,
        typer.Option("--abandon-newer-history", help="Recover although a later roster or recovery is known."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Continue this peer's history after a fork, a suspension, or the loss of a majority for good."""
    rows = read_inventory(inventory, is_partial=True) if inventory else []
    client = AdminClient.from_peer_directory(peer_directory, SURVEY_TIMEOUT_SECONDS)
    admin = open_admin_directory(admin_directory, peer_directory)
    if skips_verification:
        draft = RecoveryDraft(client.get_recovery_status(MAX_ROUND_NUMBER), rows)
    else:
        draft = RecoveryDraft(client.get_verified_recovery_status(_print_progress), rows)
    if not abandons_newer_history:
        draft.check_history_is_newest(read_record(admin.path))
    directories: list[Path] = []
    if is_confirmed:
        output_directory = output_directory or admin.default_output_directory
        draft, directories = _run_recovery(
            client, admin, draft, rows, output_directory, abandons_newer_history
        )
    if as_json:
        revoked_keys = draft.list_revoked_keys(abandons_newer_history)
        print_json(_build_report(draft, is_confirmed, directories) | {"revoked_keys": revoked_keys})
    else:
        lines = _describe_recovery(draft, is_confirmed, directories, abandons_newer_history)
        print("\n".join(map(escape_text, lines)))


def _print_progress(round_count: int) -> None:
    print_diagnostic(f"{round_count:,} old rounds are still to be verified; --skip-verification omits that.")


def _run_recovery(
    client: AdminClient,
    admin: AdminDirectory,
    preview: RecoveryDraft,
    rows: Sequence[InventoryRow],
    output_directory: Path,
    abandons_newer_history: bool,
) -> tuple[RecoveryDraft, list[Path]]:
    """Only a later recovery ends a freeze, so an attempt that a rival run or a failed peer has defeated is repeated.

    Of two rival runs, that with the higher epoch repeats first, and the other waits for one survey.
    """
    Enrolment(admin, preview.parent, preview.edit.added, output_directory)  # Fails before anything is frozen.
    draft, highest_epoch = preview, preview.recovery_status.plan.highest_epoch
    try:
        for attempt_index in itertools.count():
            start_time = time.monotonic()
            try:
                if attempt_index:
                    status = client.get_recovery_status(MAX_ROUND_NUMBER)
                    if not status.plan.is_needed:
                        break
                    if (epoch := status.plan.highest_epoch) > highest_epoch:
                        highest_epoch = epoch
                        raise ConflictError("another run of the command has frozen the survivors")
                    draft = _create_repeated_draft(admin, preview, status, rows, abandons_newer_history)
                min_generation = max(time.time_ns() // 10**6, read_record(admin.path).last_generation + 1)
                order = draft.create_freeze_order(
                    admin.sign, min_generation, secrets.token_bytes(TIMELINE_ID_BYTES)
                )
                highest_epoch = order.epoch
                return _install_recovery(
                    client, admin, draft, order, rows, output_directory, abandons_newer_history
                )
            except (ConflictError, UnavailableError) as error:
                if attempt_index + 1 == MAX_ATTEMPT_COUNT:
                    raise
                print_diagnostic(f"Trying again: {error}")
                time.sleep(time.monotonic() - start_time + preview.parent.roster.settings.failure_timeout)
    except BaseException:
        print_diagnostic("The recovery is unfinished, and survivors may be frozen. Run the command again.")
        raise
    raise ConflictError(
        "the fleet needs no recovery any more, since one has taken effect or the majority is back; "
        "see `hubfleet status`"
    )


def _create_repeated_draft(
    admin: AdminDirectory,
    preview: RecoveryDraft,
    status: RecoveryStatus,
    rows: Sequence[InventoryRow],
    abandons_newer_history: bool,
) -> RecoveryDraft:
    """Raises ConflictError if the draft would give up a peer, a round or a recovery that preview would not."""
    draft = RecoveryDraft(status, rows, preview.recovery_status)
    if lost_ids := set(draft.edit.removed).difference(preview.edit.removed):
        raise ConflictError(
            f"no answer from {_format_list(draft.parent.roster.list_names(sorted(lost_ids)))}"
        )
    preview_round = preview.recovery_status.plan.committed_round
    if draft.edit.removed and status.plan.committed_round > preview_round:
        raise ConflictError(
            f"round {status.plan.committed_round} is committed, and the first survey ended with round "
            f"{preview_round}, so the peers that would be removed may be running"
        )
    if (
        not abandons_newer_history
        or status.plan.installed_epoch > preview.recovery_status.plan.installed_epoch
    ):
        draft.check_history_is_newest(read_record(admin.path))
    return draft


def _install_recovery(
    client: AdminClient,
    admin: AdminDirectory,
    preview: RecoveryDraft,
    order: FreezeOrder,
    rows: Sequence[InventoryRow],
    output_directory: Path,
    abandons_newer_history: bool,
) -> tuple[RecoveryDraft, list[Path]]:
    save_observation(admin, AdminRecord(order.epoch.generation))
    enrolment = None
    try:
        draft = RecoveryDraft(client.freeze_survivors(order), rows, preview.recovery_status)
        if draft.edit.added:
            enrolment = Enrolment(admin, draft.parent, draft.edit.added, output_directory)
            enrolment.write_directories(draft.members)
        key_generations = enrolment.key_generations if enrolment else {}
        client.install_recovery(
            draft.create_installation(order, admin.sign, key_generations, abandons_newer_history)
        )
    except BaseException:
        if enrolment:
            print_diagnostic(
                f"If this attempt took effect, the new directories are in {enrolment.pending_directory}."
            )
        raise
    save_observation(admin, AdminRecord(newest_roster=(order.epoch, draft.parent.roster.version + 1)))
    return draft, enrolment.publish_directories(print_warning) if enrolment else []


def _build_report(draft: RecoveryDraft, is_recovered: bool, directories: Sequence[Path]) -> dict[str, object]:
    plan, roster = draft.recovery_status.plan, draft.parent.roster
    return {
        "is_recovered": is_recovered,
        "round": draft.parent.round + 1,
        "committed_round": plan.committed_round,
        "model_round": plan.model_round,
        "is_history_complete": draft.is_history_complete,
        "missing_rounds": plan.missing_rounds,
        "unverified_round_count": len(plan.unverified_rounds),
        "survivors": [roster.get_name(peer_id) for peer_id in plan.survivors if peer_id in roster.by_id],
        "removed": list(map(roster.get_name, (*draft.edit.removed, *plan.leaving))),
        "suspended": list(map(roster.get_name, plan.suspended)),
        "added": [row.name for row in draft.edit.added.values()],
        "directories": list(map(str, directories)),
        "fork": plan.fork
        and {
            "first_round": plan.fork.first_round,
            "last_abandoned_round": plan.fork.last_abandoned_round,
            "rejoining": list(map(roster.get_name, plan.fork.rejoining)),
            "unreachable": list(map(roster.get_name, plan.fork.unreachable)),
        },
    }


def _describe_recovery(
    draft: RecoveryDraft, is_recovered: bool, directories: Sequence[Path], abandons_newer_history: bool
) -> Iterator[str]:
    plan, parent, edit = draft.recovery_status.plan, draft.parent, draft.edit
    yield (
        f"Survivors: {draft.survivor_count} of {len(parent.roster.members)} members. "
        f"The latest round that they know to be committed is {plan.committed_round}."
    )
    if plan.suspended:
        yield f"Suspended until this recovery: {_format_list(sorted(parent.roster.list_names(plan.suspended)))}."
    if plan.installed_epoch > parent.epoch:
        yield "Abandoned: a later recovery that the survivors know of, with all of its rounds."
    if plan.fork:
        yield from _describe_fork(plan.fork, plan.survivors, parent.roster)
    if plan.voted_record_hash:
        yield f"Round {parent.round} is kept too: a survivor voted for it, so it may have been committed."
    if plan.leaving:
        yield (
            f"That round removes {_format_list(parent.roster.list_names(plan.leaving))}, whose copies do not count "
            "below. Keep those disks until the missing rounds are restored from them."
        )
    if not draft.is_history_complete and draft.survivor_count < len(parent.roster.members):
        yield f"Any round after {parent.round} that only the lost peers know of is abandoned."
    if plan.model_round != plan.committed_round + bool(plan.voted_record_hash):
        yield (
            f"No survivor holds the model of round {parent.round}. Training continues from that of round "
            f"{plan.model_round}, without the updates of the rounds after it."
        )
    if plan.missing_rounds:
        yield f"No survivor holds {len(plan.missing_rounds)} saved rounds: {_format_list(plan.missing_rounds)}."
        yield "If the fleet had 11 or more peers, `hubfleet restore-round` may rebuild them afterwards."
    if plan.unverified_rounds:
        yield f"{len(plan.unverified_rounds)} old rounds are not verified; run `hubfleet audit --all` afterwards."
    if edit.removed:
        names = [parent.roster.get_name(peer_id) for peer_id in edit.removed]
        yield f"Lost, and locked out for good: {_format_list(names)}."
    elif absent := set(parent.roster.by_id).difference(plan.survivors):
        names = sorted(parent.roster.list_names(absent))
        yield f"Absent, and still members: {_format_list(names)}. `hubfleet members remove` removes lost ones."
    if draft.may_abandon_changes(abandons_newer_history):
        yield (
            f"Any change after roster version {parent.roster.version} is undone, and so are its lockouts. "
            "Repeat any recent removal, replacement or certificate renewal of a box that stays a member."
        )
    if revoked_keys := draft.list_revoked_keys(abandons_newer_history):
        yield (
            f"Revoked, as an abandoned round may have done: the signing keys {_format_list(revoked_keys)}. "
            "`hubfleet keys issue` replaces them."
        )
    if (max_staleness := edit.settings.max_staleness) != parent.roster.settings.max_staleness:
        yield f"--max-staleness falls to {max_staleness}, which is the limit with the new peers."
    if edit.settings.acknowledgement != parent.roster.settings.acknowledgement:
        yield "--acknowledgement becomes site, since only one site is left."
    quorum_size = compute_quorum_size(draft.member_count)
    roster = f"{draft.member_count} members ({len(edit.added)} new) and a quorum of {quorum_size}"
    if not is_recovered:
        yield f"The fleet would continue at round {parent.round + 1} with {roster}."
        if plan.fork:
            yield "To keep another branch instead, give the --peer-directory of a peer that is on it."
        if plan.committed_round == 0 and draft.survivor_count < len(parent.roster.members):
            yield "If no peer has ever trained, `hubfleet start` begins without a recovery."
        condition = "the lost peers are gone for good, and not only cut off"
        yield f"Nothing has changed. If {condition if edit.removed else 'this is right'}, add --yes."
        return
    yield f"Recovered: the fleet continues at round {parent.round + 1} with {roster}."
    for path in directories:
        yield f"Copy {path} to its box and start it with `hubfleet run`."
    if quorum_size > draft.survivor_count:
        yield f"Once {quorum_size - draft.survivor_count} or more of the new peers run, run `hubfleet start`."


def _describe_fork(fork: ForkPlan, survivors: Sequence[int], roster: Roster) -> Iterator[str]:
    def format_names(peer_ids: Iterable[int]) -> str:
        return _format_list(sorted(map(roster.get_name, peer_ids)))

    continuing = set(survivors).difference(fork.rejoining)
    if fork.first_round:
        yield f"The history has forked in round {fork.first_round}. That of {format_names(continuing)} continues."
    if fork.rejoining:
        rounds = f"rounds {fork.first_round} to" if fork.first_round else "the differing rounds up to"
        yield (
            f"Abandoned, with their updates and roster changes: {rounds} {fork.last_abandoned_round} of "
            f"{format_names(fork.rejoining)}. These boxes move them to data/{ABANDONED_DIRECTORY}/, and rejoin."
        )
    if fork.unreachable:
        yield (
            f"Abandoned, with their updates and roster changes: the rounds from {fork.first_round} on of "
            f"{format_names(fork.unreachable)}, which did not answer."
        )


def _format_list(items: Sequence[object]) -> str:
    return format_list(items, MAX_LISTED_COUNT)
