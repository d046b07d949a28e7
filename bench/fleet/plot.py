"""Draws the read and write p99 of one database from the outputs of the step `guests`."""

import argparse
import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

COLORS = {"write": "tab:red", "read": "tab:blue"}


def draw_timelines(outputs: list[dict[str, list[float]]]) -> Figure:
    figure = Figure(figsize=(7.5, 3.2), layout="constrained")
    axes = figure.subplots()
    for samples in outputs:
        lines = [axes.plot(samples["timeline_time_s"],
                           [value / 1000 for value in samples[f"timeline_{operation}_p99_us"]],
                           color=color)[0] for operation, color in COLORS.items()]
    axes.axvline(0, color="0.5", linestyle=":")
    axes.set(yscale="log", ylabel="p99 of each second (ms)",
             xlabel="Time since the start of the drain (s)")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(axis="y", color="0.85")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(lines, list(COLORS), ncols=2, frameon=False, loc="upper right")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="an .svg or .png file")
    parser.add_argument("files", nargs="+", type=Path, help="one from each machine")
    options = parser.parse_args()
    outputs = [samples for path in options.files
               if "timeline_time_s" in (samples := json.loads(path.read_text()))]
    if not outputs:
        parser.error("no file has timeline_time_s: run `guests` with --databases")
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "remora"}):
        draw_timelines(outputs).savefig(options.output_path, metadata={"Date": None})


if __name__ == "__main__":
    main()
