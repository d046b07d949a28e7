"""Records a machine's and its hosts' counters each second, for bench.fleet.drain_table."""

import argparse
import collections
import contextlib
import os
import time
import urllib.error
from pathlib import Path

from bench.fleet.daemons import list_daemons
from bench.fleet.machine import Host, Machine, get_label, sleep_until
from bench.fleet.observation import read_counters
from bench.fleet.volumes import parse_volume_name

INTERVAL_S = 1
# Each is the sum of the metric's series.
HOST_METRICS = ("copy_received_bytes_total", "copy_throttled_slices", "store_live_bytes",
                "store_capacity_bytes", "store_replicas", "store_latency_seconds_sum",
                "store_latency_seconds_count")
BOTTLENECK_PREFIX = "bottleneck_"


def read_machine_counters() -> dict[str, float]:
    user, nice, system, idle, io_wait, irq, soft_irq, steal = (
        int(ticks) / os.sysconf("SC_CLK_TCK")
        for ticks in Path("/proc/stat").read_text().split()[1:9])
    disks = [list(map(int, (path.parent / "stat").read_text().split()))
             for path in Path("/sys/block").glob("*/device")]
    # A tunnel's traffic also passes the interface below it, so a sum would count it twice.
    received_bytes = max(int(path.read_text())
                         for path in Path("/sys/class/net").glob("*/statistics/rx_bytes"))
    return {"computing_s": user + nice + system + irq + soft_irq, "idle_s": idle + io_wait,
            "stolen_s": steal, "received_bytes": received_bytes,
            "disk_busy_s": max((disk[9] / 1000 for disk in disks), default=0),
            "disk_read_bytes": sum(disk[2] * 512 for disk in disks),
            "disk_written_bytes": sum(disk[6] * 512 for disk in disks)}


def read_host_values(host: Host) -> dict[str, float]:
    values: dict[str, float] = collections.defaultdict(float, local_arrival_count=0)
    for series, value in host.fetch_metrics().items():
        name = series.partition("{")[0].removeprefix("remora_")
        if name in HOST_METRICS:
            values[name] += value
        elif name == "copy_bottleneck":
            values[BOTTLENECK_PREFIX + get_label(series, "resource")] += value
        elif name == "volume_local":
            has_arrived = parse_volume_name(get_label(series, "volume"))[0] != host.name
            values["local_arrival_count"] += value * has_arrived
    return values


def record_trace(machine: Machine, options: argparse.Namespace) -> None:
    """Samples the processors, the network, the disks and the copies. Run it beside `guests`."""
    rows = []
    daemons = list_daemons(machine)
    for index in range(int(options.duration / INTERVAL_S) + 1):
        sleep_until(options.start_time + index * INTERVAL_S)
        row = read_machine_counters()
        row["time_s"] = time.time() - options.start_time
        row["daemon_s"] = sum(read_counters(daemon)["cores"] for daemon in daemons
                              if daemon.kind == "node")
        # A stalled daemon refuses to give outdated metrics.
        with contextlib.suppress(urllib.error.HTTPError):
            rows.append(row | {f"{host.name}/{name}": value for host in machine.list_hosts()
                               for name, value in read_host_values(host).items()})
    # A host omits some series while it copies nothing.
    for name in set().union(*rows):
        for row in rows:
            machine.record_sample(name, row.get(name, 0))
