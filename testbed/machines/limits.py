"""The least time in which the links, the cores and the disks of a run could do one of its compact rounds."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from hubfleet.runtime.milestones import Milestone
from testbed.machines.timelines import BYTES_PER_MEGABIT, Timelines

DURABLE_VECTOR_COUNT = 3
"""Per peer and round: two copies of its update and the round's delta, each counted at the size of the delta."""


class Limits(NamedTuple):
    """In seconds. cores and disk are those of the median machine."""

    upload: float
    download: float
    cores: float
    slowest_cores: float
    disk: float

    @property
    def overlapped_seconds(self) -> float:
        """No delta exists before the last upload, but everything else could overlap with the transfers."""
        return max(self.upload + self.download, self.cores, self.disk)


def compute_limits(
    timelines: Timelines, round_number: int, hubs: Sequence[str], model_size: int, core_counts: dict[str, int]
) -> Limits:
    """The sizes are those that the peers encoded. Each site needs to send only its largest batch."""
    site_by_peer, batch_sizes = timelines.site_by_peer, Counter()
    for peer, events in timelines.get_events(Milestone.BATCH_UPLOADED, round_number).items():
        batch_sizes |= {site_by_peer[peer]: max(event.size for event in events)}
    downloads = timelines.list_first_events(Milestone.DOWNLOADED, round_number)
    delta_size = min((event.size for event in downloads), default=0)

    def compute_seconds(size: float, rate_mbit: float | None) -> float:
        return size / BYTES_PER_MEGABIT / (rate_mbit or math.inf)

    hub_downlink_mbit = sum(site.downlink_mbit or math.inf for site in {site_by_peer[hub] for hub in hubs})
    upload_seconds = [compute_seconds(size, site.uplink_mbit) for site, size in batch_sizes.items()]
    core_seconds, disk_seconds = [], []
    for host, peer_count in Counter(timelines.host_by_peer.values()).items():
        speed, peers_per_core = timelines.speeds[host], max(1, peer_count / core_counts[host])
        core_seconds.append(peers_per_core * model_size / speed.core_bytes_per_second)
        disk_seconds.append(peer_count * DURABLE_VECTOR_COUNT * delta_size / speed.disk_bytes_per_second)
    return Limits(
        upload=max([compute_seconds(batch_sizes.total(), hub_downlink_mbit), *upload_seconds]),
        download=max(compute_seconds(delta_size, site.downlink_mbit) for site in site_by_peer.values()),
        cores=statistics.median(core_seconds),
        slowest_cores=max(core_seconds),
        disk=statistics.median(disk_seconds),
    )
