"""The coordinator's choice of what a round includes, and with which weights. No I/O."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeAlias

import msgspec

from hubfleet.aggregation.limits import Limits, MeasuredUpdate
from hubfleet.aggregation.manifest import Manifest, ShardMap, collect_metrics, merge_metrics
from hubfleet.ledger.bitmap import decode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Adjustment, Batch, Rejection, UpdateKey, compute_weight, get_adjustment
from hubfleet.ledger.roster import PeerId, Roster
from hubfleet.ledger.staleness import compute_coefficients
from hubfleet.model.layout import Layout
from hubfleet.transport.channel import Message

SiteMetrics: TypeAlias = dict[str, dict[str, tuple[float, int]]]
"""For each site in a batch, the mean and the sample count of each metric."""


class Submit(Message, frozen=True):
    """The shard owners in shard_map have confirmed their chunks. Answered with the keys that keep it out, if any."""

    plan_id: int
    manifest: Manifest
    shard_map: ShardMap
    upload_seconds: float = 0.0
    """How long the chunks took to reach their shard owners, since any earlier submission."""
    coordinator: PeerId | None = None
    """None if that is the receiver."""
    site_metrics: SiteMetrics = msgspec.field(default_factory=dict)
    """Set by the peer that verifies the signatures."""


class SubmitVerified(Message, frozen=True):
    """The sender has verified and removed the signatures. Answered with one Verdict for each of requests."""

    requests: tuple[Submit, ...]


Verdict: TypeAlias = list[UpdateKey] | str
"""The response to a Submit, or the reason for its refusal."""


def compute_site_metrics(manifest: Manifest, roster: Roster) -> SiteMetrics:
    """In a batch of several sites, a metric that only some updates have cannot be attributed, and is omitted."""
    members = roster.all_by_id
    sites = [members[update.peer].site if update.peer in members else "" for update in manifest.updates]
    if len(set(sites)) == 1:
        return {sites[0]: merge_metrics([manifest])}
    metrics = {name: pairs for name, pairs in collect_metrics([manifest]).items() if len(pairs) == len(sites)}
    manifests: dict[str, list[Manifest]] = {site: [] for site in sites}
    for index, (site, update) in enumerate(zip(sites, manifest.updates, strict=True)):
        manifests[site].append(Manifest(Batch((update,)), {name: metrics[name][index] for name in metrics}))
    return {site: merge_metrics(items) for site, items in manifests.items()}


@dataclass(frozen=True)
class Weighting:
    """The aggregation formula for the batches of one round."""

    adjustments: list[Adjustment]
    coefficients: list[tuple[float, float]]
    """For each batch, its factors in the change of the parameters and of the statistics."""
    metrics: dict[str, float]


def _list_measured_updates(manifest: Manifest, ledger: Ledger) -> list[MeasuredUpdate]:
    """A relay does not predict needs_margin, so return_mixed_batches separates an update that only it clips."""
    if ledger.roster.settings.is_compact or not (manifest.checksum and manifest.checksum.variances):
        return manifest.measured_updates
    return [item._replace(needs_margin=True) for item in manifest.measured_updates]


def compute_weighting(limits: Limits, manifests: Sequence[Manifest], ledger: Ledger) -> Weighting:
    """Return the weighting of manifests in the round after ledger.round."""
    adjustments = limits.compute_adjustments([_list_measured_updates(item, ledger) for item in manifests])
    by_key = {item.key: item for item in adjustments}
    batches = [[get_adjustment(by_key, update) for update in manifest.updates] for manifest in manifests]
    counts = [sum(item.capped_sample_count for item in batch) for batch in batches]
    unchanged_counts = (ledger.unchanged_rounds.count_after(manifest.base_round) for manifest in manifests)
    weights = [
        math.fsum(compute_weight(item, ledger.round + 1, unchanged_count) for item in batch)
        for batch, unchanged_count in zip(batches, unchanged_counts, strict=True)
    ]
    terms = list(zip(weights, counts, (manifest.base_round for manifest in manifests), strict=True))
    return Weighting(
        adjustments,
        compute_coefficients(terms, ledger.record.body),
        {name: mean for name, (mean, _) in merge_metrics(manifests, counts).items()},
    )


class BatchAdmission:
    """Accepts each open key at most once, however often and in whichever batches it is submitted."""

    def __init__(self, ledger: Ledger, layout: Layout, separated_peers: int = 0) -> None:
        self.accepted: list[Manifest] = []
        self.contributors = 0
        """The bitmap of the peers with an update in accepted."""
        self.current_contributors = 0
        """Likewise, for the updates that have the latest round as their base."""
        self.separated_peers = separated_peers
        """The bitmap of the peers whose updates are accepted only as batches of one."""
        self.has_full_hub = False
        """A hub admits no further batch. See ReportFullHub."""
        self._ledger = ledger
        self._layout = layout
        self._owners: dict[UpdateKey, bytes] = {}
        self.returned_updates: dict[UpdateKey, MeasuredUpdate] = {}
        """The updates of the batches that return_mixed_batches removed, until they are accepted again."""
        self.deferred_keys: set[UpdateKey] = set()
        """Those of returned_updates that this round does not wait for, since their site is too slow."""

    @property
    def returned_peers(self) -> int:
        return make_bitmap(peer_id for peer_id, _ in self.returned_updates)

    def add(self, manifest: Manifest) -> list[UpdateKey]:
        """Accept manifest, or return the keys that are settled, invalid, separated or in another accepted batch."""
        conflicts = self._find_conflicts(manifest)
        if not conflicts and manifest.updates[0].key not in self._owners:
            self.accepted.append(manifest)
            self._owners.update(dict.fromkeys(manifest.keys, manifest.id))
            self.contributors |= make_bitmap(peer_id for peer_id, _ in manifest.keys)
            if manifest.base_round == self._ledger.round:
                self.current_contributors |= make_bitmap(peer_id for peer_id, _ in manifest.keys)
            for key in manifest.keys:
                self.returned_updates.pop(key, None)
        return conflicts

    def compute_limits(self) -> Limits:
        return Limits.from_ledger(self._ledger, self._list_updates(), self._layout)

    def return_mixed_batches(
        self, limits: Limits, is_slow: Callable[[Manifest], bool] = lambda manifest: False
    ) -> list[UpdateKey]:
        """Remove the batches that no single coefficient serves, separate their unusual updates, and return
        their keys.

        The parts of a batch that is_slow would miss this round anyway. If only this round's median caps it, it stays
        whole for the next round instead, and the result omits its keys.
        """
        batches = {item.id: _list_measured_updates(item, self._ledger) for item in self.accepted}
        mixed = {key: batch for key, batch in batches.items() if not limits.can_weight_together(batch)}
        updates = {item.update.key: item for batch in mixed.values() for item in batch}
        split_keys: list[UpdateKey] = []
        for manifest in (item for item in self.accepted if item.id in mixed):
            unusual = [item for item in mixed[manifest.id] if not limits.is_ordinary(item)]
            if unusual and is_slow(manifest) and all(self._is_newly_capped(item, limits) for item in unusual):
                self.deferred_keys.update(manifest.keys)
            else:
                split_keys += (update.key for update in manifest.updates)
                self.separated_peers |= make_bitmap(item.update.peer for item in unusual)
        self.accepted = [manifest for manifest in self.accepted if manifest.id not in mixed]
        self._owners = {key: owner for key, owner in self._owners.items() if owner not in mixed}
        self.contributors = make_bitmap(peer_id for peer_id, _ in self._owners)
        self.current_contributors = make_bitmap(
            key[0] for key in self._owners if key[1] == self._ledger.round
        )
        self.returned_updates |= updates
        return split_keys

    def _is_newly_capped(self, item: MeasuredUpdate, limits: Limits) -> bool:
        """This round's record lists the peer in capped_peers, so the result is False in the next round."""
        previous = Limits.from_ledger(self._ledger, (), self._layout)
        was_capped = has_bit(decode_bitmap(self._ledger.record.size_history.capped_peers), item.update.peer)
        is_between = limits.max_sample_count < item.update.sample_count <= previous.max_sample_count
        return is_between and not was_capped and previous.is_ordinary(item)

    def apply_limits(self, limits: Limits) -> tuple[list[Manifest], list[Rejection]]:
        """Return the batches to include, and the rejections. Call it after return_mixed_batches."""
        rejections = [
            Rejection(item.update, reason)
            for item in self._list_updates()
            if (reason := limits.find_rejection_reason(item))
        ]
        rejected_keys = {rejection.update.key for rejection in rejections}
        return [manifest for manifest in self.accepted if rejected_keys.isdisjoint(manifest.keys)], rejections

    def _list_updates(self) -> list[MeasuredUpdate]:
        accepted = (
            item for manifest in self.accepted for item in _list_measured_updates(manifest, self._ledger)
        )
        return [*accepted, *self.returned_updates.values()]

    def _find_conflicts(self, manifest: Manifest) -> list[UpdateKey]:
        ledger = self._ledger
        is_new_sum = len(manifest.updates) > 1 and self._owners.get(manifest.updates[0].key) != manifest.id
        return [
            update.key
            for update in manifest.updates
            if not ledger.settled.is_open(update.key)
            or not ledger.roster.is_owner(update.peer, update.base_round)
            or update.base_round > ledger.round
            or (is_new_sum and has_bit(self.separated_peers, update.peer))
            or self._owners.get(update.key, manifest.id) != manifest.id
        ]
