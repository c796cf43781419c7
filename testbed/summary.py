"""The main figures of a result on a few lines, for comparing runs."""

from collections.abc import Mapping
from typing import Any


def build_summary(result: Mapping[str, Any]) -> dict[str, Any]:
    """result is that of a run on one or on separate machines."""

    def get_figure(key: str, statistic: str) -> Any:
        return (result[key] or {}).get(statistic)

    peak_rss_mib, shares = get_figure("peak_rss_mib", "max"), result["on_time_share_by_site"]
    return {
        "passed": result["passed"],
        "round_seconds": " ".join(f"{row['seconds']:.1f}" for row in result["rounds"][:20]),
        "median_round_seconds": result["median_round_seconds"],
        "worst_over_median_round": result["worst_over_median_round"],
        "latency_p99_seconds": get_figure("update_latency_seconds", "p99"),
        "latency_with_training_p99_seconds": get_figure("latency_with_training_seconds", "p99"),
        "on_time_share": result["on_time_share"],
        "others_latency_p99_seconds": get_figure("others_latency_seconds", "p99"),
        "others_on_time_share": result["others_on_time_share"],
        "lowest_site_on_time_share": min(shares.values(), default=None),
        "lowest_site_included_share": min(result["included_share_by_site"].values(), default=None),
        "slowest_up_in_m": get_figure("bytes_per_round_in_m", "max_up_on_slowest_uplinks"),
        "down_without_hub_in_m": get_figure("bytes_per_round_in_m", "max_down_without_hub"),
        "slowest_wan_gb_per_month": get_figure("bytes_per_round_in_m", "max_gb_per_month_on_slowest_uplinks"),
        "written_per_peer_in_m": get_figure("written_per_peer_and_round_in_m", "mean"),
        "cpu_seconds_per_peer": get_figure("cpu_seconds_per_peer_and_round", "mean"),
        "coordinator_cpu_seconds": get_figure("coordinator_cpu_seconds_per_round", "median"),
        "max_peak_rss_in_m": peak_rss_mib and peak_rss_mib * 2**20 / result["model_bytes"],
        "error_over_change": get_figure("rounding", "max_error_over_change"),
        "error_bound_over_change": get_figure("rounding", "max_bound_over_change"),
    }
