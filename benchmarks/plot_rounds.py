"""Plot the first table of docs/performance.md: seconds per round against the number of peers."""

import argparse
import itertools
import re
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

COLUMN_LABELS = {1: "hubfleet, with TLS and fsync", 2: "Flower, without", 3: "baseline commit", 4: "roofline"}
CELL_PATTERN = re.compile(r"([\d.]+) \(([\d.]+) to ([\d.]+)\)")


def read_rows(document):
    lines = itertools.dropwhile(lambda line: not line.startswith("| peers |"), document.splitlines())
    return [line.split("|")[1:-1] for line in itertools.takewhile(str.strip, lines)][2:]


def plot_rows(rows, output_path):
    figure = Figure(figsize=(7, 4.2), layout="constrained")
    axes = figure.subplots()
    peer_counts = [int(row[0].replace(",", "")) for row in rows]
    for column, label in COLUMN_LABELS.items():
        matches = zip(peer_counts, (CELL_PATTERN.search(row[column]) for row in rows), strict=True)
        counts, medians, lows, highs = np.array(
            [(count, *map(float, match.groups())) for count, match in matches if match]
        ).T
        axes.errorbar(counts, medians, (medians - lows, highs - medians), marker="o", capsize=3, label=label)
    axes.set(xscale="log", yscale="log", xlabel="peers on one 32-core machine", ylabel="seconds per round")
    for axis, ticks in ((axes.xaxis, peer_counts), (axes.yaxis, [0.5, 1, 2, 5, 10])):
        axis.set_ticks(ticks, [f"{tick:,}" for tick in ticks])
    axes.minorticks_off()
    axes.legend()
    figure.savefig(output_path, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("document", type=Path)
    parser.add_argument("output", type=Path)
    arguments = parser.parse_args()
    plot_rows(read_rows(arguments.document.read_text()), arguments.output)


if __name__ == "__main__":
    main()
