"""Turns an operator's additions, removals and updates into the members and settings of a change. No I/O."""

import dataclasses
import difflib
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.roster import MAX_PEER_ID, MIN_QUORUM_SIZE, Member, Roster, Settings
from hubfleet.provisioning.fleet import build_roster, replace_settings
from hubfleet.provisioning.validation import (
    RATE_COLUMNS,
    SITE_COLUMNS,
    InventoryRow,
    format_site_value,
    validate_max_staleness,
    validate_rows,
)


class RosterEdit:
    """Each method raises ConfigurationError. The result obeys every rule of a new fleet's inventory."""

    def __init__(self, roster: Roster) -> None:
        self.roster = roster
        self.settings = roster.settings
        self.added: dict[int, InventoryRow] = {}
        self.removed: list[int] = []
        self._rows = {member.id: _to_row(member) for member in roster.members}
        self._site_values: dict[str, dict[str, Any]] = {
            member.site: {column: getattr(member, column) for column in RATE_COLUMNS}
            | {"outbound_only": roster.is_outbound_only(member.id)}
            for member in roster.members
        }

    def get_member(self, name: str) -> Member:
        if member := self.roster.by_name.get(name):
            return member
        raise ConfigurationError(f"no member is named {name!r}{_suggest(name, self.roster.by_name)}")

    def list_site_names(self, site: str) -> list[str]:
        if site not in self.roster.by_site:
            raise ConfigurationError(f"no site is named {site!r}{_suggest(site, self.roster.by_site)}")
        return [self.roster.by_id[peer_id].name for peer_id in self.roster.by_site[site]]

    def add_member(self, row: InventoryRow) -> None:
        """A row that repeats a member is skipped, so that the whole inventory can be given again."""
        known = self.roster.by_name.get(row.name)
        if known and known.id in self._rows:
            if (known.site, known.address) != (row.site, row.address):
                raise ConfigurationError(
                    f"{row.name!r} is already a member, in site {known.site!r} at {known.address}; "
                    "use `members update` or `members replace`"
                )
            return
        peer_id = self.roster.id_count + len(self.added)
        if peer_id > MAX_PEER_ID:
            raise ConfigurationError(f"the fleet has used all of its {MAX_PEER_ID + 1} peer ids")
        self._rows[peer_id] = self.added[peer_id] = row
        for column, value in _get_site_values(row).items():
            known_value = self._site_values.setdefault(row.site, {}).get(column)
            if known_value not in (None, value):
                raise ConfigurationError(
                    f"{column} {format_site_value(value)} of {row.name!r} conflicts with "
                    f"{format_site_value(known_value)} of site {row.site!r}; change that with `members update --site`"
                )
            self._site_values[row.site][column] = value

    def remove_member(self, name: str) -> None:
        peer_id = self.get_member(name).id
        if self._rows.pop(peer_id, None):
            self.removed.append(peer_id)

    def update_member(self, row: InventoryRow) -> None:
        """The SITE_COLUMNS of row apply to its whole site."""
        self._rows[self.get_member(row.name).id] = InventoryRow(row.name, row.site, row.address)
        self._site_values.setdefault(row.site, {}).update(_get_site_values(row))

    def get_row(self, name: str) -> InventoryRow:
        """Return the site and address of a member, with the updates so far."""
        return self._rows[self.get_member(name).id]

    def update_site(self, site: str, **values: float | None) -> None:
        """values has columns of SITE_COLUMNS, and None keeps one. An earlier update may have created site."""
        sites = {row.site for row in self._rows.values()}
        if site not in sites:
            raise ConfigurationError(f"no site is named {site!r}{_suggest(site, sites)}")
        self._site_values[site].update({key: item for key, item in values.items() if item is not None})

    def update_settings(self, **values: object) -> None:
        self.settings = replace_settings(self.settings, values)

    def build_roster(self) -> Roster:
        """Return the validated members and settings after the edit."""
        if len(self._rows) < MIN_QUORUM_SIZE:
            raise ConfigurationError(
                f"the change would leave {len(self._rows)} members, and a fleet needs at least {MIN_QUORUM_SIZE}"
            )
        rows = [
            dataclasses.replace(row, **self._site_values.get(row.site, {})) for row in self._rows.values()
        ]
        validate_rows(rows, [repr(row.name) for row in rows])
        # An unchanged value may be invalid: a removal can leave fewer members than hub_count, and earlier releases
        # accepted more. It must not block other changes.
        values = msgspec.structs.asdict(self.settings).items()
        settings = Settings(
            **{key: item for key, item in values if item != getattr(self.roster.settings, key)}
        )
        related_names = "acknowledgement", "keep_rounds", "keep_every"  # Each is validated with other values.
        settings = msgspec.structs.replace(
            settings, **{name: getattr(self.settings, name) for name in related_names}
        )
        max_staleness = (self.settings if self.added else settings).max_staleness
        validate_max_staleness(max_staleness, self.roster.id_count + len(self.added))
        roster = build_roster(rows, settings)
        members = [
            msgspec.structs.replace(
                member, id=peer_id, batch_bits=self.roster.by_id.get(peer_id, member).batch_bits
            )
            for peer_id, member in zip(self._rows, roster.members, strict=True)
        ]
        self._check_addresses(members)
        if roster.dialable_sites and set() < self.roster.dialable_sites.keys() <= {
            *roster.outbound_only_sites
        }:
            raise ConfigurationError(
                "the change makes every dialable site outbound_only; keep one until the new addresses work"
            )
        return Roster(tuple(members), self.settings, outbound_only_sites=roster.outbound_only_sites)

    def build_members(self) -> tuple[Member, ...]:
        """Return the members that are new, or differ from the present ones."""
        return tuple(item for item in self.build_roster().members if item != self.roster.by_id.get(item.id))

    def get_changed_settings(self) -> Settings | None:
        return None if self.settings == self.roster.settings else self.settings

    def find_changed_outbound_only_sites(self) -> tuple[str, ...] | None:
        sites = self.build_roster().outbound_only_sites
        return None if sites == self.roster.outbound_only_sites else sites

    def _check_addresses(self, members: Sequence[Member]) -> None:
        """With wrong addresses for most peers, no quorum could form again to correct them."""
        by_id = self.roster.by_id
        moved_count = sum(item.id in by_id and item.address != by_id[item.id].address for item in members)
        if 2 * moved_count >= len(members):
            raise ConfigurationError(
                f"the change gives {moved_count} of {len(members)} members a new address; change fewer "
                "than half at once, so that a mistake leaves a majority reachable"
            )


def validate_change(old: Roster, new: Roster) -> None:
    """Raise ChangeRefusedError unless the members and the settings of new obey the rules of the commands."""
    if (new.members, new.settings, new.outbound_only_sites) == (
        old.members,
        old.settings,
        old.outbound_only_sites,
    ):
        return
    edit = RosterEdit(msgspec.structs.replace(new, settings=old.settings))
    edit.settings = new.settings
    try:
        edit.build_roster()
        if new.id_count > old.id_count:
            validate_max_staleness(new.settings.max_staleness, new.id_count)
    except ConfigurationError as error:
        raise ChangeRefusedError(str(error)) from None


def _to_row(member: Member) -> InventoryRow:
    return InventoryRow(member.name, member.site, member.address)


def _get_site_values(row: InventoryRow) -> dict[str, Any]:
    return {column: value for column in SITE_COLUMNS if (value := getattr(row, column)) is not None}


def _suggest(name: str, known_names: Iterable[str]) -> str:
    matches = difflib.get_close_matches(name, known_names, n=1)
    return f"; did you mean {matches[0]!r}?" if matches else ""
