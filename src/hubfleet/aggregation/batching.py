"""Decides which inputs a relay sums together. No I/O.

A batch gets one coefficient, so an update that may be capped or clipped must stay out of its site's batch. The
relay predicts that from its own inputs and the last record. If it is wrong, the coordinator's plan corrects it.
"""

import math
import sys
from collections.abc import Iterable, Sequence
from itertools import takewhile

from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.manifest import Manifest
from hubfleet.ledger.ledger import Ledger
from hubfleet.model.layout import Layout

SEPARATION_MARGIN = 2.0
"""The coordinator's medians differ from a relay's, so a relay separates an update this much below the limits."""
MAX_NORM_RATIO = 4.0
"""Large updates within this ratio share a batch, so that a fleet-wide change of scale costs few uploads."""


def group_inputs(
    ledger: Ledger, manifests: Sequence[Manifest], layout: Layout, alone: Sequence[bool]
) -> list[list[int]]:
    """Return the indexes of the manifests of each batch, the ordinary batch first.

    alone says for each manifest whether it must not be summed in any case.
    """
    if len(manifests) == 1:
        return [[0]]
    updates = [item for manifest in manifests for item in manifest.measured_updates]
    limits = Limits.from_ledger(ledger, updates, layout)
    # The last record gives a relay the counts from which the coordinator's limit starts too.
    count_margin = 1.0 if any(ledger.record.size_history.sample_counts) else SEPARATION_MARGIN
    groups: dict[tuple[int, int], list[int]] = {}
    for index, manifest in enumerate(manifests):
        items = manifest.measured_updates
        excess = SEPARATION_MARGIN * max(map(limits.measure_excess, items))
        level = math.ceil(math.log(min(max(1.0, excess), sys.float_info.max), MAX_NORM_RATIO))
        is_alone = alone[index] or any(
            count_margin * item.update.sample_count > limits.max_sample_count or limits.needs_own_batch(item)
            for item in items
        )
        groups.setdefault((level, index if is_alone else -1), []).append(index)
    return [groups[key] for key in sorted(groups)]


def may_have_been_alone(ledger: Ledger, owners: Iterable[int], base_round: int) -> bool:
    """Return whether one of owners may have been alone in a site after base_round, and has been moved or joined since.

    It has then rounded its update with SITE_STEP_RATIO, and a second such rounding would exceed the error limit.
    """
    entries = takewhile(lambda entry: entry.round > base_round, reversed(ledger.admin_changes))
    changed_ids = {member.id for entry in entries for member in entry.signed.decode().members}
    roster = ledger.roster
    for owner in filter(roster.all_by_id.__contains__, owners) if changed_ids else ():
        other_ids = set(roster.by_site.get(roster.all_by_id[owner].site, ())) - {owner}
        if owner in changed_ids or other_ids <= changed_ids:
            return True
    return False
