"""Samples the resources of a machine's daemons, and the cluster's health."""

import argparse
import os
import time
import urllib.parse
import urllib.request
from pathlib import Path

from bench.fleet.daemons import Daemon, list_daemons
from bench.fleet.machine import Machine, run_in_parallel

LOG_PATTERNS = {"node": {"deleted_replica_count": b"deleting replica"},
                "placement": {"added_member_count": b"adding a member"}}
ETCD_COUNTERS = {"writes_per_second": "etcd_server_proposals_committed_total",
                 "requests_per_second": "grpc_server_started_total"}
STATUS_INTERVAL_S = 0.5
COMMAND_REPETITIONS = 5
SORTED_VOLUMES_QUERY = urllib.parse.urlencode({"request": '{"order":{"key":"KEY_COPIES"}}'})


def read_cpu_time_s(stat_path: Path) -> float:
    fields = stat_path.read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_counters(daemon: Daemon) -> dict[str, float]:
    """The keys name the counters' rates."""
    pid = daemon.find_pid()
    counters = {"cores": read_cpu_time_s(Path(f"/proc/{pid}/stat")),
                "main_thread_cores": read_cpu_time_s(Path(f"/proc/{pid}/task/{pid}/stat"))}
    if daemon.kind == "etcd":
        metrics = daemon.fetch_metrics()
        for name, prefix in ETCD_COUNTERS.items():
            counters[name] = sum(metrics[series] for series in metrics if series.startswith(prefix))
    return counters


def read_idle_time_s() -> float:
    """Returns the sum over the machine's cores, including their waits for I/O."""
    fields = Path("/proc/stat").read_text().split()
    return (int(fields[4]) + int(fields[5])) / os.sysconf("SC_CLK_TCK")


def read_gauges(daemon: Daemon) -> dict[str, float]:
    directory = Path(f"/proc/{daemon.find_pid()}")
    pss_kib = int((directory / "smaps_rollup").read_text().split("Pss:")[1].split()[0])
    log = daemon.log_path.read_bytes()
    return {"pss_mib": pss_kib / 1024, "thread_count": len(os.listdir(directory / "task")),
            "socket_count": sum(path.is_socket() for path in (directory / "fd").iterdir()),
            **{name: log.count(text) for name, text in LOG_PATTERNS.get(daemon.kind, {}).items()}}


def measure_daemons(machine: Machine, options: argparse.Namespace) -> None:
    """Measures each daemon's rates over --duration, its resources, and counts in its whole log."""
    def measure_daemon(daemon: Daemon) -> None:
        initial_counters = read_counters(daemon)
        time.sleep(options.duration)
        rates = {name: (value - initial_counters[name]) / options.duration
                 for name, value in read_counters(daemon).items()}
        for name, value in (rates | read_gauges(daemon)).items():
            machine.record_sample(f"{daemon.kind}_{name}", value)

    initial_idle_time_s = read_idle_time_s()
    start_time = time.monotonic()
    run_in_parallel(measure_daemon, list_daemons(machine))
    machine.record_sample("machine_idle_cores", (read_idle_time_s() - initial_idle_time_s)
                          / (time.monotonic() - start_time))


def time_commands(machine: Machine, options: argparse.Namespace) -> None:
    """Times listings, and the status page's requests. Run it on one machine of `join-control`."""
    url = next(daemon for daemon in list_daemons(machine)
               if daemon.kind == "placement").get_http_url()
    commands = {"status": "status", "host_list": "host list",
                "list_by_owner": f"volume list --owner {options.host}",
                "list_degraded": "volume list --degraded",
                "list_by_state": "volume list --state migrating"}
    paths = {"page_status": "/api/status", "page_volumes": f"/api/volumes?{SORTED_VOLUMES_QUERY}"}
    for _ in range(COMMAND_REPETITIONS):
        for name, command in commands.items():
            with machine.record_duration_ms(f"{name}_ms"):
                machine.run_remora(command)
        for name, path in paths.items():
            with machine.record_duration_ms(f"{name}_ms"):
                with urllib.request.urlopen(url + path, timeout=60) as response:
                    response.read()


def watch_health(machine: Machine, options: argparse.Namespace) -> None:
    """Samples `remora status` for --duration, and then until it is ok and nothing is copied."""
    while True:
        with machine.record_duration_ms("status_ms"):
            status = machine.run_remora("status")
        for name in ["critical_volume_count", "degraded_volume_count", "up_host_count"]:
            machine.record_sample(name, status[name])
        for code, count in status["condition_counts"].items():
            if count != 0:
                machine.record_sample(code, count)
        copy_count = sum(copies["running_count"] + copies["waiting_count"]
                         for copies in status["copies"].values())
        elapsed_s = time.time() - options.start_time
        if (status["health"] == "ok" and copy_count == 0 and elapsed_s >= options.duration
                and status["up_host_count"] >= options.host_count):
            machine.record_sample("healthy_s", elapsed_s)
            machine.record_sample("live_gib", status["live_bytes"] / (1 << 30))
            return
        time.sleep(STATUS_INTERVAL_S)
