"""The admin's part in a recovery: what it signs, and when it refuses. No I/O."""

from collections.abc import Callable, Mapping, Sequence
from typing import TypeAlias

import msgspec

from hubfleet.errors import ConfigurationError, ConflictError
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import MIN_QUORUM_SIZE, Acknowledgement, Timeline
from hubfleet.peer.recovery_participant import InstallRecovery
from hubfleet.peer.recovery_plan import FREEZE_PURPOSE, FreezeOrder, create_timeline_id
from hubfleet.peer.recovery_status import Installation, RecoveryStatus, describe_frozen_peers
from hubfleet.provisioning.roster_edit import RosterEdit
from hubfleet.provisioning.validation import InventoryRow, compute_staleness_limit

Signer: TypeAlias = Callable[[str, bytes], bytes]


class RecoveryDraft:
    """The roster after a recovery from survey: its survivors, and rows as new members.

    If a quorum survives a fork, freezing it ends every branch, so the members that are off stay enrolled.

    preview is the survey from before the freeze, which fences every survivor. Raises ConflictError if a quorum
    is intact and knows of no fork or survey lacks a survivor of preview, and ConfigurationError if the roster
    is invalid.
    """

    def __init__(
        self,
        recovery_status: RecoveryStatus,
        rows: Sequence[InventoryRow],
        preview: RecoveryStatus | None = None,
    ) -> None:
        if not recovery_status.plan.is_needed:
            remedy = "remove lost peers with `hubfleet members remove`"
            if frozen := recovery_status.plan.frozen:
                remedy = describe_frozen_peers(Ledger.from_genesis(recovery_status.genesis).roster, frozen)
            raise ConflictError(
                f"{len(recovery_status.plan.intact)} intact peers answer, "
                f"and a quorum is {recovery_status.plan.quorum_size}, so "
                f"the fleet needs no recovery; {remedy}"
            )
        if preview:  # Old rounds are verified only before the freeze.
            plan = msgspec.structs.replace(
                recovery_status.plan.add_damaged_rounds(preview.plan.damaged_rounds),
                unverified_rounds=preview.plan.unverified_rounds,
            )
            recovery_status = msgspec.structs.replace(recovery_status, plan=plan)
        self.recovery_status = recovery_status
        self.parent = parent = Ledger.from_genesis(recovery_status.genesis)
        self.edit = edit = RosterEdit(parent.roster)
        survivors = set(recovery_status.plan.survivors)
        self._intact_count = len(
            survivors.intersection((preview or recovery_status).plan.intact, parent.roster.by_id)
        )
        keeps_roster = recovery_status.plan.fork is not None and parent.roster.is_quorum(
            make_bitmap(survivors)
        )
        for member in parent.roster.members:
            if member.id not in survivors and not keeps_roster:
                if preview and member.id in preview.plan.survivors:
                    raise ConflictError(
                        f"peer {member.name} answered the survey, but did not confirm the freeze"
                    )
                edit.remove_member(member.name)
        for row in rows:
            edit.add_member(row)
        self.survivor_count = len(survivors.intersection(parent.roster.by_id))
        self.member_count = len(parent.roster.members) - len(edit.removed) + len(edit.added)
        if self.member_count < MIN_QUORUM_SIZE:
            raise ConfigurationError(
                f"{self.survivor_count} of {len(parent.roster.members)} members answer, and a fleet needs "
                f"{MIN_QUORUM_SIZE}: start more survivors, or name {MIN_QUORUM_SIZE - self.member_count} more "
                "new peers in --inventory"
            )
        if (edit.settings.hub_count or 0) > self.member_count:
            edit.update_settings(hub_count=0)
        sites = {member.site for member in parent.roster.members if member.id not in edit.removed}
        if edit.settings.has_remote_acknowledgement and len(sites | {row.site for row in rows}) == 1:
            edit.update_settings(acknowledgement=Acknowledgement.SITE)
        staleness_limit = compute_staleness_limit(parent.roster.id_count + len(edit.added))
        if edit.added and edit.settings.max_staleness > staleness_limit:
            edit.update_settings(max_staleness=staleness_limit)  # No other command can without a quorum.
        self.members = edit.build_members()

    @property
    def is_history_complete(self) -> bool:
        """Whether each quorum has an intact survivor, so that no committed round can be unknown."""
        roster = self.parent.roster
        return len(roster.members) - self._intact_count < roster.quorum_size

    def create_freeze_order(self, sign: Signer) -> FreezeOrder:
        plan = self.recovery_status.plan
        order = FreezeOrder(
            create_timeline_id(max(plan.awaited_timeline_ids, default=None)),
            plan.committed_round,
            branch_hash=plan.fork.branch_hash if plan.fork else b"",
            known_timeline_ids=(
                *self.parent.recoveries,
                *plan.adopted_timeline_ids,
                *plan.awaited_timeline_ids,
            ),
        )
        return msgspec.structs.replace(order, signature=sign(FREEZE_PURPOSE, order.encode_signed_fields()))

    def create_installation(
        self, order: FreezeOrder, sign: Signer, key_generations: Mapping[int, int], unix_time_ms: int = 0
    ) -> Installation:
        """The draft must be that of the survey which answered order."""
        parent, plan = self.parent, self.recovery_status.plan
        if plan.unfrozen:
            raise ConflictError(
                f"peer {parent.roster.get_name(plan.unfrozen[0])} has seen a round after {order.last_round}, "
                "so the majority may be back, or another run of the command has frozen it"
            )
        change = sign_change(
            parent.roster,
            parent.round,
            sign,
            members=self.members,
            removed=tuple(self.edit.removed),
            settings=self.edit.get_changed_settings(),
            key_generations=dict(key_generations),
            timeline=Timeline(order.timeline_id, parent.round + 1),
            recovery_generation=max(unix_time_ms, parent.recovery_rank[0] + 1),
        )
        request = InstallRecovery(
            change, parent.record.hash, self.recovery_status.model, tuple(plan.unarchived_rounds)
        )
        return Installation(plan.source, request)
