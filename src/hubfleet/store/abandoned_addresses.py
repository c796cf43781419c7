"""The dialable addresses in the changes of an abandoned ledger, which a rejoining peer needs to find its fleet.

The functions block, so call them in Disk.run.
"""

from collections.abc import Iterable

from hubfleet.ledger.change import CommittedChange
from hubfleet.ledger.roster import Roster
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum, replace_file

ADDRESSES_PATH = "addresses"


def add_abandoned_addresses(disk: Disk, first_roster: Roster, changes: Iterable[CommittedChange]) -> None:
    """Put the addresses in changes before the stored ones, newest first. It can be repeated after a crash."""
    sites, addresses = first_roster.outbound_only_sites, list[str]()
    for entry in changes:
        change = entry.signed.decode()
        sites = sites if change.outbound_only_sites is None else change.outbound_only_sites
        addresses += [member.address for member in change.members if member.site not in sites]
    if addresses:
        merged = list(dict.fromkeys([*reversed(addresses), *read_abandoned_addresses(disk)]))
        replace_file(disk, ADDRESSES_PATH, encode_with_checksum(merged))


def read_abandoned_addresses(disk: Disk) -> list[str]:
    """A missing or damaged file has none."""
    try:
        return decode_with_checksum(disk.read(ADDRESSES_PATH), list[str])
    except (OSError, ValueError):
        return []
