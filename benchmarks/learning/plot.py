"""Draws the curves of the comparison: each method's scores, and the fleet's difference from the server."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.figure import Figure

from benchmarks.learning.task import METRICS

_STYLES = {
    "centralized": {"label": "central server (one process)", "color": "#bbbbbb", "linewidth": 5},
    "fleet": {"label": "hubfleet (real processes)", "color": "#0072b2"},
    "fleet_with_faults": {
        "label": "hubfleet with F1, F2 and F3 (real processes)",
        "color": "#d55e00",
        "ls": "--",
    },
    "gossip": {"label": "gossip averaging (one process)", "color": "#009e73"},
    "site_alone": {"label": "the largest site alone (one process)", "color": "#cc79a7"},
}


def plot_curves(results: Mapping[tuple[str, int], dict[str, Any]], path: Path) -> None:
    figure = Figure(figsize=(10, 6.8), layout="constrained")
    columns = figure.subplots(2, len(METRICS), sharex=True, height_ratios=(2, 1)).T
    for metric, (score_axes, difference_axes) in zip(METRICS, columns, strict=True):
        curves: dict[str, list[list[float]]] = {}
        for (method, _), result in results.items():
            curves.setdefault(method, []).append([100 * scores[metric] for scores in result["curve"]])
        for method in filter(curves.__contains__, _STYLES):
            values, style = np.array(curves[method]), _STYLES[method]
            score_axes.plot(values.mean(axis=0), **style)
            if method.startswith("fleet"):
                difference_axes.plot(
                    (values - curves["centralized"]).T, **{**style, "linewidth": 1, "ls": "-"}
                )
        score_axes.set(
            title=metric.replace("_", " "), ylabel=f"%, mean of {len(values)} seeds", ylim=(55, 100)
        )
        difference_axes.set(xlabel="round", ylabel="minus server, points")
        difference_axes.axhspan(-0.5, 0.5, color="#000000", alpha=0.07, linewidth=0)
        faults = next((result["faults"] for result in results.values() if result.get("faults")), [])
        for axes in (score_axes, difference_axes):
            axes.grid(alpha=0.25)
            axes.margins(x=0)
            for fault in faults:
                axes.axvline(fault["round"], color="#d55e00", linewidth=0.7, ls=":")
        for index, fault in enumerate(faults, 1):
            score_axes.text(fault["round"], 56, f" F{index}", color="#d55e00")
    figure.legend(
        *columns[0][0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False
    )
    figure.savefig(path, dpi=100)
