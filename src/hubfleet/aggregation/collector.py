"""The coordinator's choice of what a round includes. No I/O."""

from hubfleet.aggregation.manifest import Manifest
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import UpdateKey
from hubfleet.transport.channel import Message


class Submit(Message, frozen=True):
    """The sender, a hub of the plan, holds the whole vector of manifest."""

    plan_id: int
    manifest: Manifest


class Collector:
    """Accepts each open key at most once, however often and by whomever it is submitted."""

    def __init__(self, ledger: Ledger) -> None:
        self.accepted: list[tuple[Manifest, int]] = []
        """Each manifest with the hub that holds it."""
        self.contributors = 0
        self._ledger = ledger
        self._taken: set[UpdateKey] = set()

    def add(self, manifest: Manifest, hub: int) -> None:
        ledger = self._ledger
        is_valid = all(ledger.settled.is_open(key) and key[0] in ledger.roster.by_id for key in manifest.keys)
        if is_valid and manifest.base_round <= ledger.round and self._taken.isdisjoint(manifest.keys):
            self.accepted.append((manifest, hub))
            self._taken |= manifest.keys
            self.contributors |= make_bitmap(peer_id for peer_id, _ in manifest.keys)
