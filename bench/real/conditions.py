"""Measures whether a run had the conditions that its shape asks for."""

import dataclasses
import os
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from bench.commands import DATA_TIMEOUT_S
from bench.real.busy_guests import get_runnable_time_s
from bench.real.cluster import get_metrics
from bench.real.generator import Generator
from bench.real.rig import HOSTS, Devices
from bench.real.shape import DATABASE_HOSTS, Shape, compute_fullness
from bench.real.threads import ThreadUsage, read_process_threads
from tests.support.waiting import wait_until

MIN_FULLNESS = 0.75
# In a steady state, a store reclaims as many bytes as it writes.
MIN_RECLAIMED_FRACTION = 0.7
# A block of data has at most one header block.
MAX_WRITTEN_BYTES_PER_RECYCLED_BYTE = 2
# One is the read of the data.
MIN_DEVICE_READS_PER_READ = 1.5
MIN_RUNNABLE_FRACTION = 0.4
# Two reads for each page of the map, which is enough to warm a cache that is too large.
BYTES_PER_WARMING_READ = 128 << 10
READ_SAMPLE_DURATION_S = 0.5


@dataclasses.dataclass(frozen=True)
class Check:
    condition: str
    measure: str
    value: float
    minimum: float


@dataclasses.dataclass(frozen=True)
class Snapshot:
    time_s: float
    steal_time_s: float
    guest_runnable_times_s: list[float]
    metrics: dict[str, dict[str, float]]
    threads: dict[str, dict[str, ThreadUsage]]


def take_snapshot(guest_pids: Sequence[int], host_pids: Mapping[str, int]) -> Snapshot:
    steal_tick_count = int(Path("/proc/stat").read_text().split()[8])
    threads = {host: read_process_threads(pid) for host, pid in host_pids.items()}
    return Snapshot(time.monotonic(), steal_tick_count / os.sysconf("SC_CLK_TCK"),
                    list(map(get_runnable_time_s, guest_pids)),
                    {host: get_metrics(host) for host in HOSTS}, threads)


def check_map_misses(generator: Generator, devices: Devices, shape: Shape) -> Check:
    """Counts requests at the devices, so it holds wherever a build keeps its map."""
    def count_store_reads() -> float:
        return sum(get_metrics(host)["store_latency_seconds_count:read"] for host in DATABASE_HOSTS)

    def count_device_reads() -> int:
        counters = devices.get_counters()
        return sum(counters[host]["read_count"] for host in DATABASE_HOSTS)

    def measure_read_rates() -> tuple[float, float]:
        store_count, device_count = count_store_reads(), count_device_reads()
        start_time = time.monotonic()
        time.sleep(READ_SAMPLE_DURATION_S)
        store_count = count_store_reads() - store_count
        device_count = count_device_reads() - device_count
        duration_s = time.monotonic() - start_time
        return store_count / duration_s, device_count / duration_s

    warm_count = count_store_reads() + shape.get_database_bytes() / BYTES_PER_WARMING_READ
    generator.run_preparation_command("read")
    wait_until(lambda: count_store_reads() >= warm_count,
               description=f"{warm_count} reads of the stores", timeout_s=DATA_TIMEOUT_S)
    generator.run_preparation_command("stop")
    # Without writes, cleaning only slows down. So its earlier rate cannot pass for map misses.
    _, background_rate = measure_read_rates()
    generator.run_preparation_command("read")
    store_rate, device_rate = wait_until(measure_read_rates, all, "a read of the stores")
    generator.run_preparation_command("stop")
    return Check("cold", "device reads per random read",
                 (device_rate - background_rate) / store_rate, MIN_DEVICE_READS_PER_READ)


def compute_reclaimed_fraction(start: Mapping[str, float], end: Mapping[str, float]) -> float:
    """A recycled byte also counts its measured share of the headers, which a checkpoint frees."""
    written_bytes, accepted_bytes, cleaned_bytes, recycled_bytes = (
        end[f"store_{name}_bytes_total"] - start[f"store_{name}_bytes_total"]
        for name in ("written", "accepted", "cleaned", "recycled"))
    recycled_weight = min(written_bytes / max(accepted_bytes, 1),
                          MAX_WRITTEN_BYTES_PER_RECYCLED_BYTE)
    return (cleaned_bytes + recycled_weight * recycled_bytes) / max(written_bytes, 1)


def check_stores(name: str, hosts: Sequence[str], start: Snapshot,
                 end: Snapshot) -> Iterator[Check]:
    yield Check("dense", f"fullness of {name}", min(
        compute_fullness(end.metrics[host]["store_live_bytes"],
                         end.metrics[host]["store_capacity_bytes"])
        for host in hosts), MIN_FULLNESS)
    yield Check("dense", f"bytes reclaimed per byte written by {name}", min(
        compute_reclaimed_fraction(start.metrics[host], end.metrics[host])
        for host in hosts), MIN_RECLAIMED_FRACTION)


def check_timed_steps(snapshots: Mapping[str, Snapshot], destination: str) -> Iterator[Check]:
    """`snapshots` has the start of each step."""
    start, end = snapshots["before"], snapshots["read-back"]
    yield from check_stores("the database's stores", DATABASE_HOSTS, start, snapshots["during"])
    yield from check_stores("the destination", [destination], snapshots["during"], end)
    runnable_time_s = sum(end.guest_runnable_times_s) - sum(start.guest_runnable_times_s)
    guest_count = max(len(end.guest_runnable_times_s), 1)
    yield Check("busy", "fraction of the time that a guest is runnable",
                runnable_time_s / guest_count / (end.time_s - start.time_s), MIN_RUNNABLE_FRACTION)
