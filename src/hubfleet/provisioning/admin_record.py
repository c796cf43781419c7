"""What the commands of one admin directory have seen of the fleet."""

import fcntl
import os
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.head import LedgerHead
from hubfleet.provisioning.files import open_descriptor, replace_path

RECORD_FILE_NAME = "record.json"
SELECTION_FILE_NAME = "renewal.json"
"""The key generation that a renewal revokes for each peer id, so that its repetition selects those that it missed."""
ValueT = TypeVar("ValueT")


class AdminRecord(msgspec.Struct, frozen=True):
    """Every value only increases."""

    last_generation: int = 0
    """The highest Epoch.generation that was signed or seen, whether or not its recovery took effect."""
    newest_roster: tuple[Epoch, int] = (FIRST_EPOCH, 0)
    """The highest epoch, and the highest committed roster version in it."""
    committed_epoch: Epoch | None = None
    """The highest epoch in which the peers have committed a round by their votes."""

    @classmethod
    def from_ledger(cls, ledger: LedgerHead) -> Self:
        epoch, timeline = ledger.epoch, ledger.roster.timeline
        has_commit = ledger.round > (timeline.first_round if timeline else 0)
        return cls(epoch.generation, (epoch, ledger.roster.version), epoch if has_commit else None)

    def merge(self, other: "AdminRecord") -> Self:
        return type(self)(
            max(self.last_generation, other.last_generation),
            max(self.newest_roster, other.newest_roster),
            max(filter(None, (self.committed_epoch, other.committed_epoch)), default=None),
        )


def read_json_file(path: Path, value_type: type[ValueT], remedy: str) -> ValueT:
    """Return value_type() for a missing file, as in the directory of an earlier release. Raises ConfigurationError."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except FileNotFoundError:
        return value_type()
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot read {path}: {error}; {remedy}") from error


def read_record(admin_directory: Path) -> AdminRecord:
    return read_json_file(admin_directory / RECORD_FILE_NAME, AdminRecord, "restore it, or delete it")


def update_record(admin_directory: Path, observed: AdminRecord) -> None:
    """Durably merge observed into the record, also beside another command. Raises OSError or ConfigurationError."""
    with open_descriptor(admin_directory, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        record = read_record(admin_directory)
        if (merged := record.merge(observed)) != record:
            replace_path(admin_directory / RECORD_FILE_NAME, msgspec.json.encode(merged))
