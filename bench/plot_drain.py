"""Draws write latency and locality from the JSON report of `remora-bench drain`."""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

# The remainder of a phase that is shorter than this has too few requests for a p99.
MIN_INTERVAL_S = 0.1


def draw_drain(report: Any) -> Figure:
    entries = [entry for entry in report["timeline"]
               if entry["phase"] in report["phases"] and entry["duration_s"] >= MIN_INTERVAL_S]
    first = next(entry for entry in report["timeline"] if entry["phase"] == "during")
    drain_start_s = first["time_s"] - first["duration_s"]
    end_times = [entry["time_s"] - drain_start_s for entry in entries]
    edges = [end_times[0] - entries[0]["duration_s"], *end_times]

    figure = Figure(figsize=(7.5, 4), layout="constrained")
    latency_axes, locality_axes = figure.subplots(2, sharex=True, height_ratios=(5, 2))
    for axes in (latency_axes, locality_axes):
        span = axes.axvspan(0, report["phases"]["during"]["duration_s"], color="0.92",
                            zorder=0)
        axes.set_axisbelow(True)
        axes.grid(axis="y", color="0.85")
        axes.spines[["top", "right"]].set_visible(False)

    lines = [latency_axes.stairs(
        [entry["guests"]["database"]["write"][f"{name}_us"] for entry in entries], edges,
        baseline=None, color=color, linewidth=1.8)
        for name, color in (("p99", "tab:red"), ("p50", "tab:blue"))]
    latency_axes.set(yscale="log", ylabel="Write latency (µs)")
    latency_axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    latency_axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    latency_axes.yaxis.set_minor_formatter(NullFormatter())
    latency_axes.legend([*lines, span], ["p99", "p50", "drain"], ncols=3, frameon=False,
                        loc="lower right", bbox_to_anchor=(1, 1))

    locality_axes.plot(end_times, [100 * entry["locality"] for entry in entries], ".-",
                       color="tab:green")
    locality_axes.set(xlabel="Time since the start of the drain (s)", ylabel="Locality (%)",
                      xlim=(edges[0], edges[-1]), ylim=(0, 108))
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.plot_drain", description=__doc__)
    parser.add_argument("report", type=argparse.FileType(), help="JSON report of `drain`")
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    options = parser.parse_args()
    report = json.load(options.report)
    if report.get("scenario") != "drain" or not report["passed"]:
        parser.error(f"{options.report.name} is not the report of a successful drain")
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "remora"}):
        draw_drain(report).savefig(options.output_path, metadata={"Date": None})


if __name__ == "__main__":
    main()
