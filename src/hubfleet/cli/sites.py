"""The sites command."""

import statistics
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.monitoring.views import DEFAULT_SITE_ROUND_COUNT, MAX_SITE_ROUND_COUNT, SiteView
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, print_diagnostic, print_json, print_table
from hubfleet.cli.status import describe_outages

_COLUMNS = {
    "INCLUDED": ("included_share", 1, "{:.0%}"),
    "LATE": ("late_share", 1, "{:.0%}"),
    "REJECTED": ("rejected_share", 1, "{:.0%}"),
    "ARRIVAL": ("median_arrival_seconds", 1, "{:+z.1f} s"),
    "LATEST": ("max_arrival_seconds", 1, "{:+z.1f} s"),
    "LAST": ("last_count", 1, "{:g}"),
    "SENT": ("wan_sent_bytes", 1e6, "{:,.1f} MB"),
    "RECEIVED": ("wan_received_bytes", 1e6, "{:,.1f} MB"),
}
"""The field, its unit and the format of each numeric column."""


def list_sites(
    peer_directory: PeerDirectoryOption = Path(),
    last: Annotated[
        int, typer.Option(metavar="N", min=1, max=MAX_SITE_ROUND_COUNT, help="The number of rounds.")
    ] = DEFAULT_SITE_ROUND_COUNT,
    as_json: JsonOption = False,
) -> None:
    """Show each site's included share, arrival times, WAN bytes and mean metrics over the last rounds."""
    sites = ProbingClient.from_peer_directory(peer_directory).list_sites(last)
    if sites[0].round_count < last:
        print_diagnostic(f"note: the figures cover {sites[0].round_count} of the last {last} rounds")
    if as_json:
        for site in sites:
            print_json(site)
        return
    columns: list[list[object]] = [
        ["SITE", *(site.name for site in sites), "(median)", "(extreme)"],
        ["STATE", *(site.state for site in sites), "", ""],
        ["HEARD", *(f"{site.heard_peer_count}/{site.peer_count}" for site in sites), "", ""],
    ]
    for title, (field, unit, template) in _COLUMNS.items():
        columns.append(_build_column(title, sites, [getattr(site, field) for site in sites], unit, template))
    for name in sorted({name for site in sites for name in site.metrics}):
        columns.append(_build_column(name, sites, [site.metrics.get(name) for site in sites], 1, "{:.4g}"))
    columns.append(["DOWN", *(describe_outages(site.down_since) for site in sites), "", ""])
    print_table(zip(*columns, strict=True))


def _build_column(
    title: str, sites: list[SiteView], values: list[float | None], unit: float, template: str
) -> list[object]:
    """The last two cells are the median, and the site that is farthest above it, or for some columns from it."""
    known = {site.name: value for site, value in zip(sites, values, strict=True) if value is not None}
    median = statistics.median(known.values()) if known else None
    is_two_sided = title == "INCLUDED" or title not in _COLUMNS
    unusual = max(
        known, key=lambda name: abs(known[name] - (median or 0)) if is_two_sided else known[name], default=""
    )
    cells = [None if value is None else template.format(value / unit) for value in (*values, median)]
    return [title, *cells, None if known.get(unusual) == median else unusual]
