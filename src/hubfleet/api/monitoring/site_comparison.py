"""Finds the sites whose statistics stand out from those of the others. No I/O.

A value stands out if it is far from the median both for the column's spread and in absolute terms, so that neither an
uneven fleet nor a tiny difference in an even one gives a mark.
"""

import statistics
from collections.abc import Callable, Mapping, Sequence

from hubfleet.api.monitoring.views import ColumnComparison, SiteComparison, SiteStatistics

MIN_DEVIATION_FACTOR = 7.5
"""Of the median absolute deviation, which is about 5 standard deviations of a normal distribution."""
MIN_SHARE_DISTANCE = 0.1
MIN_ARRIVAL_DISTANCE_SECONDS = 1.0
MIN_LAST_COUNT_DISTANCE = 3
MIN_RELATIVE_METRIC_DISTANCE = 0.2

_MIN_DISTANCES: dict[str, Callable[[float], float]] = {
    **dict.fromkeys(("included_share", "late_share", "rejected_share"), lambda _: MIN_SHARE_DISTANCE),
    **dict.fromkeys(
        ("median_arrival_seconds", "max_arrival_seconds"), lambda _: MIN_ARRIVAL_DISTANCE_SECONDS
    ),
    "last_count": lambda _: MIN_LAST_COUNT_DISTANCE,
    **dict.fromkeys(("wan_sent_bytes", "wan_received_bytes"), abs),
}
"""For each field, the smallest relevant distance as a function of the median."""


def compare_sites(sites: Sequence[SiteStatistics]) -> SiteComparison:
    fields = {
        field: _compare_column(
            {site.name: getattr(site, field) for site in sites},
            get_min_distance,
            (-1,) if field == "included_share" else (1,),
        )
        for field, get_min_distance in _MIN_DISTANCES.items()
    }
    names = sorted({name for site in sites for name in site.metrics})
    return SiteComparison(fields, {name: _compare_metric(sites, name) for name in names})


def _compare_metric(sites: Sequence[SiteStatistics], name: str) -> ColumnComparison:
    """A trainer's NaN or infinity is never sent, so the lack of a value that most sites have stands out too."""
    values = {site.name: site.metrics.get(name) for site in sites}
    column = _compare_column(values, lambda median: MIN_RELATIVE_METRIC_DISTANCE * abs(median), (-1, 1))
    lacking_sites = {site.name for site in sites if name in site.missing_metrics}
    if len(lacking_sites) > sum(values[site] is not None for site in values.keys() - lacking_sites):
        return column
    return ColumnComparison(column.median, sorted(lacking_sites.union(column.unusual_sites)))


def _compare_column(
    values: Mapping[str, float | None], get_min_distance: Callable[[float], float], signs: Sequence[int]
) -> ColumnComparison:
    """signs are the directions from the median in which a value can be unusual."""
    if not (known := {site: value for site, value in values.items() if value is not None}):
        return ColumnComparison(None, [])
    median = statistics.median(known.values())
    # Each of 2 values is one deviation from their median.
    deviation = statistics.median(abs(value - median) for value in known.values()) if len(known) > 2 else 0.0
    limit = max(MIN_DEVIATION_FACTOR * deviation, get_min_distance(median))
    return ColumnComparison(
        median,
        [site for site, value in known.items() if any(sign * (value - median) > limit for sign in signs)],
    )
