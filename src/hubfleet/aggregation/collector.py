"""The coordinator's choice of what a round includes. No I/O."""

from collections.abc import Mapping
from dataclasses import replace

from hubfleet.aggregation.manifest import Manifest, Measures
from hubfleet.aggregation.outliers import Verdict, judge_updates
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Rejection, Update, UpdateKey
from hubfleet.transport.channel import Message


class Submit(Message, frozen=True):
    """Every hub of the plan has its slice of manifest. Answered with the keys that keep it out, if any."""

    plan_id: int
    manifest: Manifest
    is_announcement: bool = False
    """The slices have not been sent, since manifest may be an outlier. Refused for as long as it is one."""


class Collector:
    """Accepts each open key at most once, however often and in whichever batches it is submitted."""

    def __init__(
        self,
        ledger: Ledger,
        value_count: int = 1,
        rejected: Mapping[UpdateKey, tuple[Rejection, Measures]] | None = None,
    ) -> None:
        """value_count is the number of values in a delta. rejected has outliers whose verdict is final."""
        self.rejected = rejected = rejected or {}
        self.accepted: list[Manifest] = []
        self._ledger = ledger
        self._value_count = value_count
        self._accepted_peers = 0
        self._owners: dict[UpdateKey, bytes] = {}
        self._announced: dict[UpdateKey, tuple[Update, Measures]] = {
            key: (rejection.update, measures) for key, (rejection, measures) in rejected.items()
        }
        self._verdict: Verdict | None = None

    @property
    def contributors(self) -> int:
        """The bitmap of the peers with an update that the round need not wait for."""
        return self._accepted_peers | make_bitmap(key[0] for key in self._announced if self.has_key(key))

    def has_key(self, key: UpdateKey) -> bool:
        return key in self._owners or (key in self._announced and key in self.judge_updates().excluded)

    def add(self, manifest: Manifest) -> list[UpdateKey]:
        """Accept manifest, or return the keys that are settled, invalid or in another accepted batch."""
        conflicts = self._find_conflicts(manifest)
        if not conflicts and manifest.updates[0].key not in self._owners:
            self.accepted.append(manifest)
            self._owners.update(dict.fromkeys(manifest.keys, manifest.id))
            self._accepted_peers |= make_bitmap(peer_id for peer_id, _ in manifest.keys)
            self._announced = {key: item for key, item in self._announced.items() if key not in manifest.keys}
            self._verdict = None
        return conflicts

    def announce(self, manifest: Manifest) -> list[UpdateKey]:
        """Let the updates of manifest be judged without their deltas. Returns the same keys as add."""
        conflicts = self._find_conflicts(manifest)
        if not conflicts:
            for update, measures in manifest.list_measured_updates():
                if update.key not in self._owners and update.key not in self._announced:
                    self._announced[update.key] = update, measures
                    self._verdict = None
        return conflicts

    def judge_updates(self) -> Verdict:
        if self._verdict is None:
            updates = [item for manifest in self.accepted for item in manifest.list_measured_updates()]
            updates += self._announced.values()
            verdict = judge_updates(self._ledger, updates, self._value_count)
            rejections = {item.update.key: item for item in verdict.rejections}
            rejections.update((key, rejection) for key, (rejection, _) in self.rejected.items())
            self._verdict = replace(
                verdict, excluded=verdict.excluded.union(rejections), rejections=tuple(rejections.values())
            )
        return self._verdict

    def list_included(self) -> list[Manifest]:
        """Return the accepted batches without an outlier. The other updates of such a batch stay deferred."""
        excluded = self.judge_updates().excluded
        return [manifest for manifest in self.accepted if excluded.isdisjoint(manifest.keys)]

    def find_blocking_outliers(self, base_round: int) -> dict[UpdateKey, tuple[Rejection, Measures]]:
        """Return the outliers of base_round that keep a valid update out, by being in its batch."""
        rejections = {item.update.key: item for item in self.judge_updates().rejections}
        return {
            update.key: (rejections[update.key], measures)
            for manifest in self.accepted
            if manifest.base_round == base_round and not manifest.keys <= rejections.keys()
            for update, measures in manifest.list_measured_updates()
            if update.key in rejections
        }

    def _find_conflicts(self, manifest: Manifest) -> list[UpdateKey]:
        ledger = self._ledger
        return [
            update.key
            for update in manifest.updates
            if not ledger.settled.is_open(update.key)
            or not ledger.roster.is_owner(update.peer, update.base_round)
            or update.base_round > ledger.round
            or update.key in self.rejected
            or self._owners.get(update.key, manifest.id) != manifest.id
        ]
