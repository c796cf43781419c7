"""The addresses that members had in earlier rosters. No I/O."""

from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member, Roster


def list_former_entries(first_roster: Roster, ledger: Ledger) -> list[Member]:
    """Return the earlier entries of ledger's members that have another address than now, newest first."""
    entries = list(first_roster.members)
    for change in ledger.changes:
        entries += change.signed.decode().members
    current = ledger.roster.by_id
    return [item for item in reversed(entries) if current.get(item.id, item).address != item.address]
