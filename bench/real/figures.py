"""The lines of the table for one drain."""

from collections.abc import Iterator, Mapping
from typing import Any

from bench.real.conditions import Snapshot
from bench.real.shape import DATABASE_HOSTS
from bench.real.threads import ThreadUsage, compute_thread_rates
from bench.report import Figure
from bench.shapes import make_latency_figures, make_result_figures

FLOOR_FIELDS = {"p50_ms": "p50", "p999_ms": "p99.9", "max_ms": "max"}
STALL_CAUSES = ("cpu", "blocked", "descheduled")


def get_role_hosts(destination: str) -> dict[str, str]:
    return {"source": DATABASE_HOSTS[0], "member": DATABASE_HOSTS[1], "destination": destination}


def compute_role_thread_rates(snapshots: Mapping[str, Snapshot],
                              destination: str) -> dict[str, list[ThreadUsage]]:
    rates = {}
    for phase, next_phase in (("before", "during"), ("during", "after")):
        start, end = snapshots[phase], snapshots[next_phase]
        for role, host in get_role_hosts(destination).items():
            if phase == "during" or host != destination:
                rates[f"{role} {phase}"] = compute_thread_rates(
                    start.threads[host], end.threads[host], end.time_s - start.time_s)
    return rates


def make_tail_figures(start: Snapshot, end: Snapshot, destination: str) -> Iterator[Figure]:
    """The daemons' own measurements across the drain."""
    def get_increase(metric: str, *hosts: str) -> float:
        return sum(end.metrics[host][metric] - start.metrics[host][metric]
                   for host in hosts or end.metrics)

    yield Figure("writes over 1 ms inside the daemons during (%)", 100 - 100 * (
        get_increase("guest_latency_seconds_bucket:0.001:write")
        / max(get_increase("guest_latency_seconds_count:write"), 1)))
    for cause in STALL_CAUSES:
        yield Figure(f"I/O threads' stalls over 2 ms during, {cause} (ms/s)",
                     1000 * get_increase(f"event_loop_stall_seconds_total:{cause}:io")
                     / (end.time_s - start.time_s))
    for role, host in get_role_hosts(destination).items():
        yield Figure(f"{role} during, mean write in the store (ms)",
                     1000 * get_increase("store_latency_seconds_sum:write", host)
                     / max(get_increase("store_latency_seconds_count:write", host), 1))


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
    yield from make_tail_figures(start, end, report["result"]["destination"])
