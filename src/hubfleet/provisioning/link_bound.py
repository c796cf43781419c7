"""What the sites' link rates alone allow, whatever the software does."""

from dataclasses import dataclass

from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.provisioning.validation import CATCH_UP_SECONDS


@dataclass(frozen=True)
class SlowSite:
    site: str
    upload_seconds: float
    download_seconds: float
    is_too_slow_for_round: bool
    is_too_slow_for_catch_up: bool


def compute_link_bound(roster: Roster, model_size: int) -> float:
    """Return the seconds that one round takes at least, if model_size bytes cross each site link each way.

    The hubs are assumed to be at the sites with the fastest downlinks, one per site.
    """
    links = _get_site_links(roster)
    uplinks = [link.uplink_bytes_per_second for link in links]
    downlinks = sorted((link.downlink_bytes_per_second for link in links), reverse=True)
    collect_seconds = max(
        max(_compute_upload_seconds(link, 1) for link in links),
        len(links) / sum(downlinks[: roster.hub_count]),
    )
    dissemination_seconds = max(1 / min(downlinks), (len(links) - 1) / sum(uplinks))
    return model_size * (collect_seconds + dissemination_seconds)


def find_slow_sites(roster: Roster, model_size: int, vector_size: int = 0) -> list[SlowSite]:
    """Return the sites that cannot keep up with the rounds or meet promise P4, slowest first.

    An update has vector_size bytes if that exceeds model_size. A site that lags downloads the model, not the delta.
    """
    settings = roster.settings
    # A round lasts at least round_period, and a site that has not contributed extends it to collect_timeout.
    round_seconds = max(settings.round_period, settings.collect_timeout)
    slow_sites = []
    for link in _get_site_links(roster):
        upload = _compute_upload_seconds(link, max(model_size, vector_size))
        download = model_size / link.downlink_bytes_per_second
        misses_round = upload > settings.collect_timeout or upload + download > round_seconds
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


def _compute_upload_seconds(link: Member, model_size: int) -> float:
    return model_size / link.uplink_bytes_per_second


def _get_site_links(roster: Roster) -> list[Member]:
    """Return one member of each site. All members of a site have the same link rates."""
    return [roster.by_id[peer_ids[0]] for peer_ids in roster.by_site.values()]
