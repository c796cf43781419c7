"""The sites command."""

from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.monitoring.diagnosis import format_count
from hubfleet.api.monitoring.site_comparison import compare_sites
from hubfleet.api.monitoring.views import (
    DEFAULT_SITE_ROUND_COUNT,
    MAX_SITE_ROUND_COUNT,
    ColumnComparison,
    SiteView,
)
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, print_diagnostic, print_json, print_table
from hubfleet.cli.status import describe_outages
from hubfleet.runtime.text import format_list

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
    if (metric_round_count := sites[0].metric_round_count) < sites[0].round_count:
        print_diagnostic(
            f"note: the metrics cover the {format_count(metric_round_count, 'round')} since `model set`"
        )
    if as_json:
        for site in sites:
            print_json(site)
        return
    columns: list[list[object]] = [
        ["SITE", *(site.name for site in sites), "(median)", "(unusual)"],
        ["STATE", *(site.state for site in sites), "", ""],
        ["HEARD", *map(_format_heard_count, sites), "", ""],
    ]
    comparison = compare_sites(sites)
    for title, (field, unit, template) in _COLUMNS.items():
        values = [getattr(site, field) for site in sites]
        columns.append(_build_column(title, values, comparison.fields[field], unit, template))
    for name, column in comparison.metrics.items():
        columns.append(_build_column(name, [site.metrics.get(name) for site in sites], column, 1, "{:.4g}"))
    columns.append(["UNREACHABLE", *map(describe_outages, sites), "", ""])
    print_table(zip(*columns, strict=True))


def _format_heard_count(site: SiteView) -> str:
    return f"{'?' if site.state == 'unknown' else site.heard_peer_count}/{site.peer_count}"


def _build_column(
    title: str, values: list[float | None], comparison: ColumnComparison, unit: float, template: str
) -> list[object]:
    cells = [
        None if value is None else template.format(value / unit) for value in (*values, comparison.median)
    ]
    return [title, *cells, format_list(comparison.unusual_sites, 3) or None]
