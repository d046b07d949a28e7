"""Prints where a drain's time went, from all machines' outputs of `guests` and `trace`."""

import argparse
import bisect
import dataclasses
import json
from collections.abc import Iterator
from pathlib import Path
from statistics import mean, median

from bench.commands import GIB, MIB
from bench.fleet.summary import Samples, get_quantile, merge_samples
from bench.fleet.trace import BOTTLENECK_PREFIX
from bench.report import format_markdown

LISTED_HOST_COUNT = 3


@dataclasses.dataclass
class Trace:
    """One host's series, and those of its machine. Times count from the drains' start."""

    host: str
    series: Samples

    def get_values(self, name: str, end_s: float) -> list[float]:
        """Includes the last sample before the drains, and the first one from `end_s` on."""
        times = self.series["time_s"]
        values = self.series.get(f"{self.host}/{name}", self.series.get(name, [0] * len(times)))
        return values[max(bisect.bisect(times, 0) - 1, 0):bisect.bisect_left(times, end_s) + 1]

    def get_increase(self, name: str, end_s: float) -> float:
        values = self.get_values(name, end_s)
        return values[-1] - values[0]

    def get_rate(self, name: str, end_s: float) -> float:
        return self.get_increase(name, end_s) / self.get_increase("time_s", end_s)

    def get_processor_percent(self, name: str, end_s: float) -> float:
        return 100 * self.get_increase(name, end_s) / sum(
            self.get_increase(state, end_s) for state in ("computing_s", "stolen_s", "idle_s"))

    def get_nonzero_percent(self, name: str, end_s: float) -> float:
        return 100 * mean(value > 0 for value in self.get_values(name, end_s)[1:])

    def list_increments(self, name: str, end_s: float) -> list[tuple[float, float]]:
        """Returns each time at which the series reached a new maximum, and by how much."""
        times, values = self.get_values("time_s", end_s), self.get_values(name, end_s)
        increments, maximum = [], values[0]
        for time_s, value in zip(times, values):
            if value > maximum:
                increments.append((time_s, value - maximum))
                maximum = value
        return increments


def load_traces(paths: list[Path], delay_s: float) -> Iterator[Trace]:
    for path in paths:
        series = json.loads(path.read_text())
        series["time_s"] = [time_s - delay_s for time_s in series["time_s"]]
        for host in {name.partition("/")[0] for name in series if "/" in name}:
            yield Trace(host, series)


def format_quantiles(values: list[float]) -> str:
    return " / ".join(f"{get_quantile(values, fraction):.1f}" for fraction in (0.5, 0.9, 1))


def describe_latency(guests: Samples, prefix: str, start_s: float, end_s: float) -> str:
    def select_ms(field: str) -> list[float]:
        return [value / 1000 for time_s, value
                in zip(guests[f"{prefix}_time_s"], guests[f"{prefix}_write_{field}_us"])
                if start_s < time_s <= end_s] or [0]

    return (f"{median(select_ms('p50')):.1f}; {median(select_ms('p99')):.1f}; "
            f"{get_quantile(select_ms('p99'), 0.9):.1f}")


def make_rows(guests: Samples, traces: list[Trace]) -> Iterator[tuple[str, str]]:
    end_s = max(guests["drained_s"])
    increments = {trace.host: trace.list_increments("copy_received_bytes_total", end_s)
                  for trace in traces}
    targets = sorted((trace for trace in traces if increments[trace.host]),
                     key=lambda trace: increments[trace.host][-1][0])
    finish_times = [increments[trace.host][-1][0] for trace in targets]
    copied_bytes = [trace.get_increase("copy_received_bytes_total", end_s) for trace in targets]
    local_times = [time_s for trace in traces for time_s, count
                   in trace.list_increments("local_arrival_count", end_s + 2)
                   for _ in range(int(count))]
    yield "Copied, GiB; targets; the largest share, GiB", (
        f"{sum(copied_bytes) / GIB:.1f}; {len(targets)}; {max(copied_bytes) / GIB:.2f}")
    for label, times in [("VMs migrated", guests["migrated_s"]), ("Their data local", local_times),
                         ("Targets finished", finish_times), ("Hosts empty", guests["drained_s"])]:
        yield f"{label} ({len(times)}): 50% / 90% / last, s", format_quantiles(times or [0])
    for name in ("prepare_ms", "migrate_ms"):
        yield f"`{name}`: p50 / p90 / longest", format_quantiles(guests[name])
    for label, prefix in [("Databases", "timeline"), ("Other VMs", "neighbour_timeline")]:
        for phase, start_s, stop_s in [("before", -end_s, 0), ("during", 0, end_s)]:
            yield (f"{label} {phase}, ms: a median second's write p50; p99; p99 in the worst tenth",
                   describe_latency(guests, prefix, start_s, stop_s))
    yield "Checked reads; wrong ones", (f"{sum(guests['checked_read_count']):.0f}; "
                                        f"{sum(guests['wrong_read_count']):.0f}")
    yield from make_usage_rows(targets, get_quantile(finish_times, 0.9))
    for trace, time_s in list(zip(targets, finish_times))[-LISTED_HOST_COUNT:]:
        store_ms = 1000 * trace.get_increase("store_latency_seconds_sum", time_s) / max(
            trace.get_increase("store_latency_seconds_count", time_s), 1)
        yield f"{trace.host}, finished after {time_s:.0f} s", (
            f"{trace.get_increase('copy_received_bytes_total', time_s) / GIB:.2f} GiB; throttled "
            f"{trace.get_nonzero_percent('copy_throttled_slices', time_s):.0f}%; stolen "
            f"{trace.get_processor_percent('stolen_s', time_s):.0f}%; store {store_ms:.1f} ms")


def make_usage_rows(targets: list[Trace], end_s: float) -> Iterator[tuple[str, str]]:
    """Means of the targets until `end_s`. All but the copies' figures are their machines'."""
    def format_rates(*names: str, unit: float = MIB) -> str:
        return "; ".join(f"{mean(trace.get_rate(name, end_s) for trace in targets) / unit:.3g}"
                         for name in names)

    def format_nonzero_percent(name: str) -> str:
        return f"{mean(trace.get_nonzero_percent(name, end_s) for trace in targets):.0f}"

    yield "CPU computing / stolen / idle, %", " / ".join(
        f"{mean(trace.get_processor_percent(name, end_s) for trace in targets):.0f}"
        for name in ("computing_s", "stolen_s", "idle_s"))
    yield "Daemons, cores", format_rates("daemon_s", unit=1)
    yield "Received by a machine; copied to a host, MiB/s", format_rates(
        "received_bytes", "copy_received_bytes_total")
    yield "Disk busy, %", format_rates("disk_busy_s", unit=0.01)
    yield "Disk written; read, MiB/s", format_rates("disk_written_bytes", "disk_read_bytes")
    yield "Slices wait for the throttle, % of samples", format_nonzero_percent(
        "copy_throttled_slices")
    names = {name.partition("/")[2] for trace in targets for name in trace.series}
    yield "`copy_bottleneck`, % of samples", "; ".join(
        f"{name.removeprefix(BOTTLENECK_PREFIX)} {format_nonzero_percent(name)}"
        for name in sorted(names) if name.startswith(BOTTLENECK_PREFIX))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--guests", nargs="+", type=Path, required=True, metavar="FILE")
    parser.add_argument("--traces", nargs="+", type=Path, required=True, metavar="FILE")
    parser.add_argument("--delay", type=float, required=True, metavar="SECONDS",
                        help="from the traces' --start-time to the drains")
    options = parser.parse_args()
    rows = make_rows(merge_samples(options.guests),
                     list(load_traces(options.traces, options.delay)))
    print(format_markdown([["Measure", "Value"], ["---"] * 2, *rows]))


if __name__ == "__main__":
    main()
