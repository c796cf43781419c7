"""The admin's part in a recovery: what it signs, and when it refuses. No I/O."""

from collections.abc import Callable, Mapping, Sequence
from typing import TypeAlias

import msgspec

from hubfleet.errors import ConfigurationError, ConflictError
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from hubfleet.ledger.change import count_valid_rounds, sign_change
from hubfleet.ledger.epoch import Epoch
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.replacement import Replacement
from hubfleet.ledger.roster import MIN_QUORUM_SIZE, Acknowledgement, Timeline, compute_staleness_limit
from hubfleet.provisioning.admin_record import AdminRecord
from hubfleet.provisioning.roster_edit import RosterEdit
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.recovery.participant import InstallRecovery
from hubfleet.recovery.plan import FREEZE_PURPOSE, FreezeOrder
from hubfleet.recovery.status import Installation, RecoveryStatus
from hubfleet.upgrade.proof import Release, sign_order

Signer: TypeAlias = Callable[[str, bytes], bytes]


class RecoveryDraft:
    """The roster after a recovery from survey: its survivors, and rows as new members.

    If a quorum answers, freezing it ends every branch, so the members that are off stay enrolled.

    preview is the survey from before the freeze. Raises ConflictError if no recovery is needed or survey lacks a
    survivor of preview, and ConfigurationError if the roster is invalid.
    """

    def __init__(
        self,
        recovery_status: RecoveryStatus,
        rows: Sequence[InventoryRow],
        preview: RecoveryStatus | None = None,
    ) -> None:
        if not recovery_status.plan.is_needed:
            raise ConflictError(
                f"{len(recovery_status.plan.intact)} intact peers answer, "
                f"and a quorum is {recovery_status.plan.quorum_size}, so "
                "the fleet needs no recovery; remove lost peers with `hubfleet members remove`"
            )
        if preview:  # Old rounds are verified only before the freeze.
            plan = msgspec.structs.replace(
                recovery_status.plan.add_damaged_rounds(preview.plan.damaged_rounds),
                unverified_rounds=preview.plan.unverified_rounds,
                suspended=preview.plan.suspended,
            )
            recovery_status = msgspec.structs.replace(recovery_status, plan=plan)
        self.recovery_status = recovery_status
        self.parent = parent = Ledger.from_genesis(recovery_status.genesis)
        self.edit = edit = RosterEdit(parent.roster)
        survivors = set(recovery_status.plan.survivors)
        keeps_roster = parent.roster.is_quorum(make_bitmap(survivors))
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
        plan, roster = self.recovery_status.plan, self.parent.roster
        intact_count = len(set(plan.intact).intersection(roster.by_id))
        return (
            len(roster.members) - intact_count < roster.quorum_size
            and plan.installed_epoch <= self.parent.epoch
        )

    def may_abandon_changes(self, abandons_newer_history: bool) -> bool:
        return not self.is_history_complete or bool(self.recovery_status.plan.fork) or abandons_newer_history

    def list_revoked_keys(self, abandons_newer_history: bool) -> list[str]:
        """Return the names of the signing keys that the recovery revokes: all, if it may abandon a revocation."""
        return (
            list(self.parent.roster.signing_keys) if self.may_abandon_changes(abandons_newer_history) else []
        )

    def check_history_is_newest(self, record: AdminRecord) -> None:
        """Raise ConflictError if the admin directory or a survivor knows of a roster that parent lacks."""
        parent, (epoch, version) = self.parent, record.newest_roster
        if max(epoch, self.recovery_status.plan.installed_epoch) > parent.epoch:
            evidence = "a later recovery has taken effect"
        elif epoch == parent.epoch and version > parent.roster.version:
            evidence = f"the admin directory has seen roster version {version}"
        else:
            return
        raise ConflictError(
            f"these survivors have roster version {parent.roster.version}, but {evidence}; run the command through "
            "a peer of that history, or add --abandon-newer-history to give up its rounds and suspend its peers"
        )

    def create_freeze_order(self, sign: Signer, min_generation: int, timeline_id: bytes) -> FreezeOrder:
        """timeline_id must be random. Only a quorum or another branch may go on committing until the freeze."""
        plan = self.recovery_status.plan
        last_round = plan.committed_round
        if plan.fork or not self.edit.removed:
            latest_round = max(self.parent.round, (plan.fork and plan.fork.last_abandoned_round) or 0)
            last_round = latest_round + count_valid_rounds(self.parent.roster.settings)
        order = FreezeOrder(
            Epoch(max(min_generation, plan.highest_epoch.generation + 1), 0, timeline_id), last_round
        )
        return msgspec.structs.replace(order, signature=sign(FREEZE_PURPOSE, order.encode_signed_fields()))

    def create_installation(
        self,
        order: FreezeOrder,
        sign: Signer,
        key_generations: Mapping[int, int],
        abandons_newer_history: bool = False,
    ) -> Installation:
        """The draft must be that of the survey which answered order."""
        parent, plan = self.parent, self.recovery_status.plan
        if plan.unfrozen:
            raise ConflictError(
                f"peer {parent.roster.get_name(plan.unfrozen[0])} has seen a round after {order.last_round}, "
                "so the majority may be back, or another run of the command has frozen it"
            )
        model, replacement = self.recovery_status.model, None
        if plan.model_round is not None and plan.model_round < parent.roster.last_replacement_round:
            replacement = Replacement(model.sha256, model.size, plan.model_round, plan.model_round)
        change = sign_change(
            parent.roster,
            parent.round,
            sign,
            members=self.members,
            removed=tuple(self.edit.removed),
            settings=self.edit.get_changed_settings(),
            outbound_only_sites=self.edit.find_changed_outbound_only_sites(),
            key_generations=dict(key_generations),
            timeline=Timeline(order.epoch.timeline_id, parent.round + 1),
            recovery_generation=order.epoch.generation,
            frozen_peers=encode_bitmap(make_bitmap(plan.survivors)),
            replacement=replacement,
            signing_keys={} if self.list_revoked_keys(abandons_newer_history) else None,
            upgrade=sign_order(Release(0, 0, 0), order.epoch.generation, sign),
        )
        request = InstallRecovery(change, parent.record.hash, model, tuple(plan.unarchived_rounds))
        return Installation(plan.source, request)
