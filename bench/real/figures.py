"""The lines of the table for one drain."""

from collections.abc import Iterator, Mapping
from typing import Any

from bench.real.conditions import Snapshot
from bench.real.shape import DATABASE_HOSTS
from bench.report import Figure
from bench.shapes import make_latency_figures, make_result_figures

FLOOR_FIELDS = {"p50_ms": "p50", "p999_ms": "p99.9", "max_ms": "max"}


def make_drain_figures(report: Any, floor: Mapping[str, float],
                       snapshots: Mapping[str, Snapshot]) -> Iterator[Figure]:
    phases, daemons = report["phases"], report["result"]["daemons"]
    p99_ms = phases["during"]["guests"]["database"]["write"]["p99_us"] / 1000
    yield Figure("**write p99 across the drain (ms)**", p99_ms)
    yield Figure("floor, write p99 (ms)", floor["p99_ms"])
    yield Figure("**ratio to the floor**", p99_ms / floor["p99_ms"])
    for field, label in FLOOR_FIELDS.items():
        yield Figure(f"floor, write {label} (ms)", floor[field])
    yield from make_result_figures(report["result"])
    yield from make_latency_figures(phases)

    write_rates = {name: phase["guests"]["database"]["write"]["per_second"]
                   for name, phase in phases.items()}
    for phase in ("before", "during"):
        yield Figure(f"database, completed writes/s {phase}", write_rates[phase])
        yield Figure(f"all daemons {phase} (cores)",
                     sum(daemon[f"{phase}_cores"] for daemon in daemons.values()))
    core_count = sum(daemons[host]["before_cores"] for host in DATABASE_HOSTS)
    yield Figure("CPU per write before, on three hosts (µs)",
                 1e6 * core_count / max(write_rates["before"], 1))
    start, end = snapshots["during"], snapshots["after"]
    yield Figure("hypervisor's steal during (cores)",
                 (end.steal_time_s - start.steal_time_s) / (end.time_s - start.time_s))
