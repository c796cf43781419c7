"""The record of the pinned round at the stable path, so that a recovery can restore that round from both.

The functions block, so call them in Disk.run.
"""

from hubfleet.ledger.record import Commit
from hubfleet.ledger.snapshot import StoredCommit
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum, replace_file

PINNED_RECORD_PATH = "pin.record"


def write_pinned_commit(disk: Disk, commit: Commit) -> None:
    replace_file(disk, PINNED_RECORD_PATH, encode_with_checksum(StoredCommit.from_commit(commit)))


def read_pinned_commit(disk: Disk, record_hash: bytes) -> Commit | None:
    """Return None unless the file is intact and has record_hash. An earlier pin may have left it."""
    try:
        commit = decode_with_checksum(disk.read(PINNED_RECORD_PATH), StoredCommit).to_commit()
    except (OSError, ValueError):
        return None
    return commit if commit.record.hash == record_hash else None
