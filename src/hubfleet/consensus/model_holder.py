"""What consensus requires of the model dissemination, which implements it without being imported here."""

from typing import Protocol

from hubfleet.ledger.record import EncodedRecord
from hubfleet.runtime.tasks import Signal


class ModelHolder(Protocol):
    held_changed: Signal
    objected: Signal
    """Notified when has_objection may have become True."""

    @property
    def held_round(self) -> int:
        """The latest committed round whose record and model are on this peer's disk, or -1."""

    def set_candidate(self, record: EncodedRecord) -> None:
        """Start to fetch, verify and store the model of a proposed record."""

    def has_objection(self, record_hash: bytes | None, coordinator: int) -> bool:
        """Return whether the model of the proposed record with record_hash has failed a check."""
