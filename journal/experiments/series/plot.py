#!/usr/bin/env python3
"""plot.py RATES.csv OUTPUT   Plots latency against the offered rate. See README.md."""

import csv
import sys
from pathlib import Path

from matplotlib import pyplot  # type: ignore[import-not-found, unused-ignore]

TARGET_MS = 20
QUANTILES = {"p99": "#c2410c", "p50": "#1d4ed8"}


def main(rates: str, output: str) -> None:
    runs = list(csv.DictReader(Path(rates).read_text().splitlines()))
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "meridian"})
    figure, axes = pyplot.subplots(figsize=(7.2, 3.6), layout="constrained")
    for quantile, color in QUANTILES.items():
        points: dict[str, list[tuple[float, float]]] = {"disk": [], "memory": []}
        for run in runs:
            points[run["lab"]].append((int(run["rate"]) / 1000, float(run[quantile])))
        worst = dict(sorted(points["disk"]))
        axes.plot(list(worst), list(worst.values()), color=color, label=f"{quantile}, worst run")
        axes.plot(*zip(*points["disk"], strict=True), "o", color=color, markersize=4)
        label = f"{quantile}, files in memory"
        axes.plot(*zip(*points["memory"], strict=True), "x", color=color, label=label)
    axes.axhline(TARGET_MS, color="gray", linestyle="--", label=f"{TARGET_MS} ms")
    axes.set(xlabel="Thousands of transfers offered a second", ylabel="Latency, ms", yscale="log")
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left")
    figure.savefig(output, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
