"""What the sites' link rates alone allow, whatever the software does."""

from dataclasses import dataclass

from hubfleet.codec.chunks import MAX_EXACT_VALUE_COUNT
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.model.layout import Layout
from hubfleet.provisioning.validation import CATCH_UP_SECONDS

COMPACT_BATCH_SHARE, COMPACT_CHANGE_SHARE = 2.2 / 32, 3.1 / 32
"""Of a rounded tensor's raw size. The first is for a site of the mean size. See journal/chunk-format.md."""


@dataclass(frozen=True)
class SlowSite:
    site: str
    upload_seconds: float
    download_seconds: float
    is_too_slow_for_round: bool
    is_too_slow_for_catch_up: bool


def estimate_round_sizes(layout: Layout, is_compact: bool) -> tuple[float, float]:
    """Return the bytes of a site's batch and of the round's change, if no tensor is frozen."""
    names = layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1) if is_compact else ()
    rounded = sum(len(layout.tensor_ranges[name]) for name in names)
    raw = layout.vector_size - rounded
    return raw + COMPACT_BATCH_SHARE * rounded, raw + COMPACT_CHANGE_SHARE * rounded


def compute_link_bound(roster: Roster, batch_size: float, change_size: float) -> float:
    """Return the seconds that one round takes at least, if each site sends a batch and receives the change.

    The hubs are assumed to be at the sites with the fastest downlinks, one per site.
    """
    links = _get_site_links(roster)
    uplinks = [link.uplink_bytes_per_second for link in links]
    downlinks = sorted((link.downlink_bytes_per_second for link in links), reverse=True)
    collect_seconds = max(1 / min(uplinks), len(links) / sum(downlinks[: roster.hub_count]))
    dissemination_seconds = max(1 / min(downlinks), (len(links) - 1) / sum(uplinks))
    return batch_size * collect_seconds + change_size * dissemination_seconds


def find_slow_sites(roster: Roster, model_size: int, batch_size: float, change_size: float) -> list[SlowSite]:
    """Return the sites that cannot keep up with the rounds or meet promise P4, slowest first.

    A site that lags may have to download the model, and does so if it is smaller than the change.
    """
    settings = roster.settings
    # A round lasts at least round_period, and a site that has not contributed extends it to collect_timeout.
    round_seconds = max(settings.round_period, settings.collect_timeout)
    slow_sites = []
    for link in _get_site_links(roster):
        upload = batch_size / link.uplink_bytes_per_second
        download = model_size / link.downlink_bytes_per_second
        transfers = upload + download * min(1, change_size / model_size)
        misses_round = upload > settings.collect_timeout or transfers > round_seconds
        misses_catch_up = download > CATCH_UP_SECONDS
        if misses_round or misses_catch_up:
            slow_sites.append(SlowSite(link.site, upload, download, misses_round, misses_catch_up))
    return sorted(slow_sites, key=lambda site: -(site.upload_seconds + site.download_seconds))


def count_late_sites(roster: Roster, model_size: int) -> int:
    """Return how many sites can download a model within the limit of P4, but not after compute_catch_up_delay."""
    delay = compute_catch_up_delay(roster.settings)
    downloads = (model_size / link.downlink_bytes_per_second for link in _get_site_links(roster))
    return sum(download <= CATCH_UP_SECONDS < download + delay for download in downloads)


def compute_catch_up_delay(settings: Settings) -> float:
    """Return the seconds that timeouts can add to the download of a catch-up. See journal/catch-up.md."""
    return 10.0 + 4 * settings.heartbeat_interval


def _get_site_links(roster: Roster) -> list[Member]:
    """Return one member of each site. All members of a site have the same link rates."""
    return [roster.by_id[peer_ids[0]] for peer_ids in roster.by_site.values()]
