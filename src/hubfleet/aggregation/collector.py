"""The coordinator's choice of what a round includes. No I/O."""

from hubfleet.aggregation.manifest import Manifest
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import UpdateKey
from hubfleet.transport.channel import Message


class Submit(Message, frozen=True):
    """Every hub of the plan has its slice of manifest. Answered with the keys that keep it out, if any."""

    plan_id: int
    manifest: Manifest


class Collector:
    """Accepts each open key at most once, however often and in whichever batches it is submitted."""

    def __init__(self, ledger: Ledger) -> None:
        self.accepted: list[Manifest] = []
        self.contributors = 0
        self._ledger = ledger
        self._owners: dict[UpdateKey, bytes] = {}

    def has_key(self, key: UpdateKey) -> bool:
        return key in self._owners

    def add(self, manifest: Manifest) -> list[UpdateKey]:
        """Accept manifest, or return the keys that are settled, invalid or in another accepted batch."""
        ledger = self._ledger
        conflicts = [
            update.key
            for update in manifest.updates
            if not ledger.settled.is_open(update.key)
            or update.peer not in ledger.roster.by_id
            or update.base_round > ledger.round
            or self._owners.get(update.key, manifest.id) != manifest.id
        ]
        if not conflicts and manifest.updates[0].key not in self._owners:
            self.accepted.append(manifest)
            self._owners.update(dict.fromkeys(manifest.keys, manifest.id))
            self.contributors |= make_bitmap(peer_id for peer_id, _ in manifest.keys)
        return conflicts
