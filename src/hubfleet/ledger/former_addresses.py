"""The addresses that members had in earlier rosters. No I/O."""

from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member, Roster


def list_entries(first_roster: Roster, ledger: Ledger) -> list[Member]:
    """Return the entries of all rosters up to that of ledger, newest first."""
    entries = list(first_roster.members)
    for change in ledger.admin_changes:
        entries += change.signed.decode().members
    return entries[::-1]


def list_former_entries(first_roster: Roster, ledger: Ledger) -> list[Member]:
    """Return the earlier entries of ledger's members that have another address than now, newest first."""
    current, entries = ledger.roster.by_id, list_entries(first_roster, ledger)
    return [item for item in entries if current.get(item.id, item).address != item.address]
