"""An operator's change of the roster, and the roster that results from it. No I/O."""

import enum
import math
from collections.abc import Callable, Sequence
from typing import Annotated, Any, TypeAlias

import msgspec

from hubfleet.ledger.controls import (
    ConfigPatch,
    check_config,
    check_prune,
    compute_config_patch,
    merge_config,
    merge_pins,
    select_pins,
)
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.replacement import Replacement
from hubfleet.ledger.roster import (
    ALL_SITES,
    MIN_QUORUM_SIZE,
    ChangeBase,
    Config,
    FormerMember,
    Member,
    PeerId,
    Roster,
    Settings,
    Timeline,
    VersionParameters,
)

SIGNATURE_PURPOSE = "roster-change"
MAX_CHANGE_BYTES = 2 * 2**20
OFFER_TIMEOUT_FACTOR = 2
"""A change is offered only within this many failure timeouts of its latest hand-over check."""
LEASE_TIMEOUT_FACTOR = 2 * OFFER_TIMEOUT_FACTOR
VALID_SECONDS = 600.0
MIN_VALID_ROUND_COUNT = 12
MIN_ROUND_SECONDS = 0.05

_REPLACED_FIELDS = "settings", "timeline", "config", "is_paused", "signing_keys", "outbound_only_sites"
"""The fields of a Change that replace those of the Roster, unless they are None."""
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**48)]
RoundRange: TypeAlias = tuple[_Count, _Count]
"""The first and the last round."""


class Priority(enum.IntEnum):
    """An automated job commits pins and config without a break, which must block no change of an operator."""

    KEY = 0
    CONTROL = 1  # Pins and config, signed with the admin key.
    ADMIN = 2


class Change(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Applies to one roster only, and only up to last_round, so that it cannot be replayed.

    With outlasts_lower_priorities, it also applies after changes of a lower priority.
    """

    base_version: _Count
    base_digest: bytes
    """Roster.digest, or with outlasts_lower_priorities, the digest in Roster.change_base if there is one."""
    last_round: _Count
    members: tuple[Member, ...] = ()
    """The new values of enrolled members, and new members, whose ids count up from Roster.id_count."""
    removed: tuple[PeerId, ...] = ()
    settings: Settings | None = None
    key_generations: dict[PeerId, _Count] = {}
    pruned_round_count: _Count | None = None
    timeline: Timeline | None = msgspec.field(default=None, name="lineage")
    """Set only by a recovery, which is adopted without votes. No coordinator proposes it."""
    abandoned_rounds: tuple[RoundRange, ...] = ()
    """The saved rounds that the operator accepts to lose through this change."""
    abandoned_update_owners: tuple[PeerId, ...] = ()
    """The peers whose unsettled updates the operator accepts to lose through this change."""
    extends_window: bool = False
    """The staleness window keeps its start in this change's round. Only store version 4 set it."""
    recovery_generation: _Count = 0
    """Epoch.generation of a recovery: the Unix time in milliseconds of its command, or more if that does not exceed
    every generation that the command knew of. Store versions 1 to 3 never set it."""
    frozen_peers: bytes = b""
    """Bitmap of the peers that a recovery has frozen. Any store of theirs without that freeze is an old one."""
    pins: dict[str, _Count | None] = {}
    """None removes a pin. An entry for ALL_SITES also removes the pins of all sites."""
    config: dict[str, Config] | None = None
    """Replaces Roster.config. The log keeps every change, so sign_change turns it into a config_patch."""
    is_paused: bool | None = None
    signing_keys: dict[str, bytes] | None = None
    """Replaces Roster.signing_keys."""
    signer: bytes = b""
    """The one of Roster.signing_keys that has signed this change. Empty for the admin key."""
    replacement: Replacement | None = None
    upgrade: bytes = b""
    """The order of `hubfleet upgrade`, in the format of upgrade/proof.py. That of a recovery names release 0.0.0."""
    outbound_only_sites: tuple[str, ...] | None = None
    """Replaces Roster.outbound_only_sites."""
    ends_legacy_rules: bool = False
    """Sets Roster.legacy_change_count, unless that is set. Store versions 1 to 7 never set it."""
    config_patch: ConfigPatch = {}
    """Applies after config."""

    @property
    def priority(self) -> Priority:
        return Priority.ADMIN if self.needs_admin_key else Priority.KEY if self.signer else Priority.CONTROL

    @property
    def outlasts_lower_priorities(self) -> bool:
        """Whether this change stays valid while those of a lower priority commit, so that none can block it."""
        return not (self.signer or self.timeline) and self.config is None

    def get_min_base_version(self, base: ChangeBase | None, version: int) -> int:
        """Return the lowest base_version with which this change applies to a roster with base and version."""
        if base is None or not self.outlasts_lower_priorities:
            return version
        return base.admin_version if self.needs_admin_key else base.control_version

    def is_superseded(self, roster: Roster) -> bool:
        """Return whether roster results from this change, or from one that rules it out."""
        return self.base_version < self.get_min_base_version(roster.change_base, roster.version)

    def get_last_round(self, version: int) -> int:
        """Return the last round in which this change can replace version. The changes in between do not count."""
        return self.last_round + max(0, version - self.base_version)

    @property
    def needs_admin_key(self) -> bool:
        header = self.base_version, self.base_digest, self.last_round
        return self != Change(
            *header,
            pins=self.pins,
            config=self.config,
            config_patch=self.config_patch,
            signer=self.signer,
            ends_legacy_rules=self.ends_legacy_rules,
        )

    @property
    def epoch(self) -> Epoch:
        """The epoch that a recovery begins. FIRST_EPOCH for any other change."""
        if self.timeline is None:
            return FIRST_EPOCH
        generation = self.recovery_generation
        return Epoch(generation, 0 if generation else self.timeline.first_round, self.timeline.id)


class SignedChange(msgspec.Struct, frozen=True, array_like=True):
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_CHANGE_BYTES)]
    """A Change as MessagePack."""
    signature: bytes
    """The signature of data for SIGNATURE_PURPOSE, by Change.signer or the admin key."""

    def decode(self) -> Change:
        """Raises ValueError if data is malformed."""
        try:
            return msgspec.msgpack.decode(self.data, type=Change)
        except RecursionError:
            raise ValueError("the change is nested too deeply") from None


class CommittedChange(msgspec.Struct, frozen=True, array_like=True):
    round: _Count
    """The round whose record holds the change. The new roster decides the rounds after it."""
    signed: SignedChange


def count_valid_rounds(settings: Settings) -> int:
    """Return for how many rounds after its signing a change can commit."""
    return max(
        MIN_VALID_ROUND_COUNT, math.ceil(VALID_SECONDS / max(settings.round_period, MIN_ROUND_SECONDS))
    )


def sign_change(
    roster: Roster, round_number: int, sign: Callable[[str, bytes], bytes], **fields: Any
) -> SignedChange:
    """Return a Change of roster with fields, valid for VALID_SECONDS or more after round_number.

    sign takes a purpose and data. Raises ValueError if the change is invalid or too large.
    """
    last_round = round_number + count_valid_rounds(roster.settings)
    if (config := fields.pop("config", None)) is not None:
        config = merge_config(config, fields.get("config_patch", {}))
        fields["config_patch"] = compute_config_patch(roster.config, config)
    fields.setdefault("ends_legacy_rules", roster.legacy_change_count is None)
    change = Change(roster.version, roster.digest, last_round, **fields)
    if roster.change_base and change.outlasts_lower_priorities:
        change = msgspec.structs.replace(change, base_digest=roster.change_base.digest)
    data = msgspec.msgpack.encode(change)
    if len(data) > MAX_CHANGE_BYTES:
        raise ValueError(f"the change has {len(data)} bytes, and the limit is {MAX_CHANGE_BYTES}; split it")
    signed = SignedChange(data, sign(SIGNATURE_PURPOSE, data))
    apply_new_change(roster, CommittedChange(round_number + 1, signed))
    return signed


def apply_new_change(roster: Roster, entry: CommittedChange) -> Roster:
    """Like apply_changes, for a change that has not committed. Only such a change must satisfy today's limits."""
    result, change = apply_changes(roster, [entry]), entry.signed.decode()
    if change.config is not None or change.config_patch:
        check_config(roster.config, result.config)
    for site, number in change.pins.items():
        if number is not None and site != ALL_SITES and site not in result.by_site:
            raise ValueError(f"no site is named {site!r}")
    return result


def apply_changes(roster: Roster, entries: Sequence[CommittedChange]) -> Roster:
    """Return the roster after entries. Raises ValueError if one is invalid. Signatures are not checked.

    The cost is linear in the size of roster plus the size of entries, so a long log replays quickly.
    """
    if not entries:
        return roster
    draft = _Draft(roster)
    for index, entry in enumerate(entries):
        change = entry.signed.decode()
        version = roster.version + index
        is_current = change.base_version == version and (index > 0 or change.base_digest == roster.digest)
        if not (is_current or draft.has_only_lower_priorities_since(change)):
            raise ValueError(
                f"the change was signed for roster version {change.base_version}, "
                f"which is not the current roster (version {version})"
            )
        if entry.round > (last_round := change.get_last_round(version)):
            raise ValueError(f"the change expired with round {last_round}")
        draft.apply(change, entry.round)
    return draft.build_roster()


def apply_legacy_changes(roster: Roster, entries: Sequence[CommittedChange]) -> Roster:
    """Like apply_changes, for rounds that a release with store version 1 or 2 proposed. entries may be empty.

    That release ignored update_limits and deleted the records of all pruned rounds, even if a newer command had
    written the first roster or the change. So its roster digests cover neither that field nor kept_record_count.
    """
    return _reset_version_3_fields(apply_changes(_reset_version_3_fields(roster), entries))


def _reset_version_3_fields(roster: Roster) -> Roster:
    if roster.settings.update_limits is msgspec.UNSET and not roster.kept_record_count:
        return roster
    settings = msgspec.structs.replace(roster.settings, update_limits=msgspec.UNSET)
    return msgspec.structs.replace(roster, settings=settings, kept_record_count=0)


def _apply_controls(roster: Roster, change: Change, round_number: int) -> Roster:
    """Return roster with the fields of change that neither the members nor a prune affect."""
    if change.signer and change.signer not in roster.signing_keys.values():
        raise ValueError("the signing key is revoked, or was never issued for this fleet")
    old, new = roster.settings, change.settings or roster.settings
    for number in (item for item in change.pins.values() if item is not None):
        if number >= round_number:
            raise ValueError(f"round {number} is not committed: the latest is {round_number - 1}")
        if number < roster.pruned_round_count:  # Ledger.build_roster also refuses an expired round.
            raise ValueError(f"round {number} was pruned")
    values = {name: value for name in _REPLACED_FIELDS if (value := getattr(change, name)) is not None}
    if change.config_patch:
        values["config"] = merge_config(values.get("config", roster.config), change.config_patch)
    if (old.keep_rounds, old.keep_every) != (new.keep_rounds, new.keep_every):
        values["expiries"] = roster.expiries + tuple(
            msgspec.structs.replace(expiry, pinned_rounds=tuple(sorted(set(roster.pins.values()))))
            for expiry in old.list_expiries(round_number - 1)
        )
    if change.is_paused not in (None, roster.is_paused):
        values["pause_rounds"] = (*roster.pause_rounds, round_number)
    if change.extends_window:
        values["extended_rounds"] = (*roster.extended_rounds, round_number + 1)
    if change.replacement:
        values["replacement_rounds"] = (*roster.replacement_rounds, round_number)
    return msgspec.structs.replace(roster, pins=merge_pins(roster.pins, change.pins), **values)


class _Draft:
    """The fields of a Roster that grow with the fleet or the log are mutable here, and outdated in _roster."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._members = dict(roster.by_id)
        self._former_members = list(roster.former_members)
        self._versions = list(roster.list_versions())
        self._key_generations = dict(roster.key_generations)

    def has_only_lower_priorities_since(self, change: Change) -> bool:
        base, version = self._roster.change_base, len(self._versions) - 1
        if not (base and change.outlasts_lower_priorities and change.base_digest == base.digest):
            return False
        return change.get_min_base_version(base, version) <= change.base_version <= version

    def apply(self, change: Change, round_number: int) -> None:
        self._roster = roster = _apply_controls(self._roster, change, round_number)
        if change.ends_legacy_rules and roster.legacy_change_count is None:
            self._roster = roster = msgspec.structs.replace(
                roster, legacy_change_count=len(self._versions) - 1
            )
        id_count = self._versions[-1].id_count
        for peer_id in change.removed:
            self._check_enrolled(peer_id)
            self._former_members.append(FormerMember(self._members.pop(peer_id), round_number))
            self._key_generations.pop(peer_id, None)
        for member in change.members:
            if member.id == id_count:
                id_count += 1
            else:
                self._check_enrolled(member.id)
                if member.name != self._members[member.id].name:
                    raise ValueError(f"the name of peer {self._members[member.id].name!r} cannot change")
            self._members[member.id] = member
        if len(self._members) < MIN_QUORUM_SIZE:
            raise ValueError(
                f"the change leaves {len(self._members)} members, and a fleet needs at least {MIN_QUORUM_SIZE}"
            )
        for peer_id, generation in change.key_generations.items():
            self._check_enrolled(peer_id)
            if generation < self._key_generations.get(peer_id, 0):
                raise ValueError(f"the key generation of peer {peer_id} cannot decrease to {generation}")
            self._key_generations[peer_id] = generation
        if roster.legacy_change_count is not None:
            self._roster = roster = self._apply_version_8_rules(change)
        if (count := change.pruned_round_count) is not None:
            if not roster.pruned_round_count <= count < round_number:
                raise ValueError(
                    f"pruned_round_count must be from {roster.pruned_round_count} to {round_number - 1}, "
                    f"not {count}"
                )
            check_prune(roster.pins, count)
            base_round = msgspec.structs.replace(
                roster, versions=tuple(self._versions)
            ).find_oldest_base_round(round_number)
            # A prune of store version 2 may have deleted records inside the staleness window.
            kept_count = max(0, count - max(roster.oldest_record_round, base_round))
            self._roster = msgspec.structs.replace(
                roster, pruned_round_count=count, kept_record_count=kept_count
            )
        self._versions.append(VersionParameters(round_number + 1, id_count, roster.settings.max_staleness))

    def _apply_version_8_rules(self, change: Change) -> Roster:
        roster, pins = self._roster, self._roster.pins
        if (change.removed or change.members or change.ends_legacy_rules) and pins:
            pins = select_pins(pins, {member.site for member in self._members.values()})
        base, version = None, len(self._versions) - 1
        if not change.needs_admin_key:
            base = roster.change_base or ChangeBase(change.base_digest, version, version)
            base = base if change.signer else msgspec.structs.replace(base, control_version=version + 1)
        return msgspec.structs.replace(roster, pins=pins, change_base=base)

    def _check_enrolled(self, peer_id: int) -> None:
        if peer_id not in self._members:
            raise ValueError(f"peer {peer_id} is not enrolled")

    def build_roster(self) -> Roster:
        return msgspec.structs.replace(
            self._roster,
            members=tuple(self._members.values()),
            version=len(self._versions) - 1,
            former_members=tuple(self._former_members),
            versions=tuple(self._versions),
            key_generations=dict(sorted(self._key_generations.items())),
        )
