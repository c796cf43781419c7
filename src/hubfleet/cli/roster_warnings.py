"""The warnings of `init` and `members` about links and settings that can miss a round or a promise."""

import ipaddress
from collections.abc import Iterator

from hubfleet.coordinator.round_timing import COMMIT_RESERVE_SECONDS
from hubfleet.ledger.roster import CATCH_UP_SECONDS, COMMIT_INTERVAL_SECONDS, DEFAULT_LINK_MBIT, Roster
from hubfleet.model.layout import Layout
from hubfleet.provisioning.link_bound import (
    compute_catch_up_bound,
    compute_link_bound,
    estimate_round_sizes,
    find_slowest_quorum,
    list_site_links,
)
from hubfleet.transport.address import parse_address

MIN_LINK_MBIT = 0.128  # The smallest window of the flow control takes one second at this rate.
MIN_DIALABLE_SITE_COUNT = 3  # After the loss of one, each outbound-only site still has two to connect to.


def iterate_nat_warnings(roster: Roster) -> Iterator[str]:
    if (
        roster.outbound_only_sites
        and len(roster.by_site) > 1
        and len(roster.dialable_sites) < MIN_DIALABLE_SITE_COUNT
    ):
        yield (
            f"only {len(roster.dialable_sites)} of {len(roster.by_site)} sites can be dialled, and without them the "
            f"outbound_only sites cannot reach each other; make at least {MIN_DIALABLE_SITE_COUNT} sites dialable"
        )


def iterate_warnings(roster: Roster, layout: Layout) -> Iterator[str]:
    settings, model_size = roster.settings, layout.model_size
    sizes = estimate_round_sizes(layout, settings.is_compact)
    yield from iterate_nat_warnings(roster)
    unrated_sites = {
        member.site for member in roster.members if None in (member.uplink_mbit, member.downlink_mbit)
    }
    if unrated_sites:
        yield (
            f"uplink_mbit or downlink_mbit is missing for {len(unrated_sites)} of {len(roster.by_site)} "
            f"sites; assuming {DEFAULT_LINK_MBIT:g} Mbit/s"
        )
    for member in list_site_links(roster):
        if any(rate and rate < MIN_LINK_MBIT for rate in (member.uplink_mbit, member.downlink_mbit)):
            yield f"site {member.site} has a link below {MIN_LINK_MBIT:g} Mbit/s, and may catch up late (P4)"
    dialled = [
        item
        for item in roster.members
        if item.site in roster.dialable_sites or len(roster.by_site[item.site]) > 1
    ]
    local_names = [member.name for member in dialled if _is_loopback(member.address)]
    if 0 < len(local_names) < len(dialled):
        yield f"other machines cannot dial the loopback address of {local_names[0]}"
    link_seconds = compute_link_bound(roster, *sizes)
    if 0 < settings.round_period < link_seconds:
        yield f"the link bound exceeds --round-period {settings.round_period:g}"
    if 0 < settings.round_period < settings.collect_timeout:
        yield (
            f"--collect-timeout {settings.collect_timeout:g} exceeds --round-period "
            f"{settings.round_period:g}, so one late peer makes a round longer than the period"
        )
    close_seconds = max(settings.round_period, settings.collect_timeout)  # No round has to close earlier.
    if close_seconds + COMMIT_RESERVE_SECONDS + link_seconds >= COMMIT_INTERVAL_SECONDS:
        yield (
            f"with --round-period {settings.round_period:g}, --collect-timeout {settings.collect_timeout:g} and a "
            f"link bound of {link_seconds:.1f} s, commits can be over {COMMIT_INTERVAL_SECONDS:g} s apart (P5)"
        )
    yield from _iterate_quorum_warnings(roster, model_size)
    yield from _iterate_slow_site_warnings(roster, model_size, *sizes)


def _iterate_quorum_warnings(roster: Roster, model_size: int) -> Iterator[str]:
    if not (links := find_slowest_quorum(roster)):
        return
    seconds = model_size / sum(link.uplink_bytes_per_second for link in links)
    if seconds + roster.settings.catch_up_delay > CATCH_UP_SECONDS:
        others = f", with the {len(links) - 1} other slowest," if len(links) > 1 else ""
        yield (
            f"site {links[0].site}{others} has a majority of the peers and needs {seconds:.1f} s to upload the "
            f"model, so after an outage the other sites may not catch up within {CATCH_UP_SECONDS:g} s (P4)"
        )


def _iterate_slow_site_warnings(
    roster: Roster, model_size: int, batch_size: float, change_size: float
) -> Iterator[str]:
    """The slowest site comes first. One that lags downloads the model if that is smaller than the change."""
    settings, delay = roster.settings, roster.settings.catch_up_delay
    durations = [
        (link.site, batch_size / link.uplink_bytes_per_second, model_size / link.downlink_bytes_per_second)
        for link in list_site_links(roster)
    ]
    if late_site_count := sum(download <= CATCH_UP_SECONDS < download + delay for *_, download in durations):
        yield (
            f"with --heartbeat-interval {settings.heartbeat_interval:g}, timeouts can add {delay:g} s to the download "
            f"of a model, so {late_site_count} of {len(durations)} sites may not catch up within "
            f"{CATCH_UP_SECONDS:g} s (P4)"
        )
    # A round lasts at least round_period, and a site that has not contributed extends it to collect_timeout.
    round_seconds = max(settings.round_period, settings.collect_timeout)
    for site, upload, download in sorted(durations, key=lambda item: -item[1] - item[2]):
        transfers = upload + download * min(1, change_size / model_size)
        if upload > settings.collect_timeout or transfers > round_seconds:
            yield (
                f"site {site} is too slow for the round: {upload:.1f} s to upload an "
                f"update and {download:.1f} s to download the model"
            )
        if download > CATCH_UP_SECONDS:
            yield (
                f"site {site} is too slow to catch up within {CATCH_UP_SECONDS:g} s (P4): "
                f"{download:.1f} s to download the model"
            )
        lag = compute_catch_up_bound(settings, download, download * change_size / model_size)
        if download + delay <= CATCH_UP_SECONDS < lag + delay:
            yield (
                f"site {site} may need over {CATCH_UP_SECONDS:g} s to catch up (P4) if a round commits during its "
                f"download of {download:.1f} s: {lag:.1f} s on its link, and up to {delay:g} s of timeouts"
            )


def _is_loopback(address: str) -> bool:
    host, _ = parse_address(address)
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"
