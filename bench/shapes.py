"""Drains a host under each shape, with several builds alternately. See docs/bench.md."""

import functools
import itertools
from collections.abc import Iterator
from typing import Any

from bench.commands import BenchmarkError
from bench.driver import Run, make_parser, run_rows
from bench.report import Figure

RESULT_FIELDS = {
    "pause_ms": "database's pause (ms)",
    "pause_max_ms": "longest pause (ms)",
    "first_second_local_read_fraction": "local fraction of the first second's reads",
    "time_to_locality_s": "time until the database is local (s)",
    "total_time_to_locality_s": "time until every volume is local (s)",
    "relocation_mib_per_s": "database's relocation (MiB/s)",
    "total_relocation_mib_per_s": "all relocation (MiB/s)",
}
TAIL_FIELDS = {"p50_us": "p50", "p999_us": "p99.9", "max_us": "max",
               "worst_second_p99_us": "worst 1 s p99"}
# With --vary, successive repetitions cycle through these.
VARIATIONS = ["", "--zipf-exponent 0.8 --block-size 4KiB,8KiB",
              "--zipf-exponent 1.2 --read-rate 10000"]


def make_latency_figures(phases: Any) -> Iterator[Figure]:
    for group, during in phases["during"]["guests"].items():
        name = group.replace("_", " ")
        for operation, phase in itertools.product(("write", "read"), phases):
            yield Figure(f"{name}, {operation} p99 {phase} (ms)",
                         phases[phase]["guests"][group][operation]["p99_us"] / 1000)
        for field, label in TAIL_FIELDS.items():
            yield Figure(f"{name}, write {label} during (ms)", during["write"][field] / 1000)
        yield Figure(f"{name}, generator lateness p99 (ms)", during["lateness_p99_us"] / 1000)


def make_result_figures(result: Any) -> Iterator[Figure]:
    for field, label in RESULT_FIELDS.items():
        if result.get(field) is not None:
            yield Figure(label, result[field])


def measure_shape(shape: str, run: Run) -> Iterator[Figure]:
    variation = VARIATIONS[(run.seed - 1) % len(VARIATIONS)] if run.options.vary else ""
    report = run.run_drain(f"--shape {shape} {variation} {run.options.drain_arguments}")
    result = report["result"]
    yield Figure("finished (1 is yes)", report["passed"])
    if "during" in report["phases"]:
        yield from make_latency_figures(report["phases"])
        daemons = result["daemons"].values()
        yield Figure("busiest daemon during (cores)",
                     max(daemon.get("during_cores", 0) for daemon in daemons))
        yield Figure("peak daemon memory (MiB)",
                     max(daemon["peak_memory_mib"] for daemon in daemons))
    yield from make_result_figures(result)
    if not report["passed"]:
        raise BenchmarkError(report["error"])


def main() -> None:
    rows = {shape: functools.partial(measure_shape, shape)
            for shape in ("small", "large", "host", "busy")}
    parser = make_parser("bench.shapes", __doc__, list(rows))
    parser.add_argument("--drain-arguments", default="", metavar="ARGUMENTS",
                        help="added to `remora-bench drain`; write --drain-arguments='--a --b'")
    parser.add_argument("--vary", action="store_true",
                        help="vary the skew, request sizes and read rate between repetitions")
    run_rows(parser, rows, repetition_count=3, copy_timeout_s=600)


if __name__ == "__main__":
    main()
