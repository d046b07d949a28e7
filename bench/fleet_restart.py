"""Times a restart of all hosts, or simultaneous drains, on a dev cluster. See docs/scale.md."""

import argparse
import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CONCURRENT_COMMAND_COUNT = 12


def run_remora(*arguments: str) -> Any:
    return json.loads(subprocess.check_output(["remora", *arguments, "--json"]))


def list_daemons() -> list[Any]:
    return [process for process in run_remora("dev", "status")["processes"]
            if process["name"].startswith("host")]


def count_log_lines(daemons: list[Any], text: bytes) -> int:
    return sum(Path(daemon["log_path"]).read_bytes().count(text) for daemon in daemons)


def measure_daemon(pid: int) -> tuple[int, int, int]:
    """Returns the proportional set size in MiB, and the numbers of threads and of sockets."""
    directory = Path(f"/proc/{pid}")
    pss_kib = int((directory / "smaps_rollup").read_text().split("Pss:")[1].split()[0])
    return (pss_kib // 1024, len(list((directory / "task").iterdir())),
            sum(path.is_socket() for path in (directory / "fd").iterdir()))


def create_volumes(volumes_per_host: int) -> dict[str, float]:
    def create_on_host(host: str) -> None:
        for index in range(volumes_per_host):
            run_remora("volume", "create", f"{host}-{index}", "--size", "1GiB", "--host", host)
            run_remora("volume", "attach", f"{host}-{index}", "--host", host)

    hosts = [daemon["name"] for daemon in list_daemons()]
    with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
        list(executor.map(create_on_host, hosts))
    return {"volume_count": len(hosts) * volumes_per_host}


def restart_hosts(timeout_s: int) -> dict[str, float]:
    daemons = list_daemons()
    names = [daemon["name"] for daemon in daemons]
    volume_count = sum(len(host["attached_volumes"])
                       for host in run_remora("host", "list")["hosts"])
    run_remora("dev", "kill", *names)
    texts = {"serving_count": b"serving epoch", "deleted_replica_count": b"deleting replica"}
    initial_counts = {name: count_log_lines(daemons, text) for name, text in texts.items()}
    report: dict[str, float] = {}
    start_time = time.monotonic()
    with subprocess.Popen(["remora", "dev", "restart", *names], stdout=subprocess.DEVNULL) as start:
        while "healthy_s" not in report and time.monotonic() - start_time < timeout_s:
            time.sleep(1)
            for name, text in texts.items():
                report[name] = count_log_lines(daemons, text) - initial_counts[name]
            if report["serving_count"] >= volume_count:
                report.setdefault("serving_s", time.monotonic() - start_time)
                if run_remora("status")["health"] == "ok":
                    report["healthy_s"] = time.monotonic() - start_time
        start.terminate()
    usage = zip(*(measure_daemon(daemon["pid"]) for daemon in list_daemons()))
    return report | dict(zip(["pss_mib", "thread_count", "socket_count"],
                             map(statistics.median, usage)))


def drain_hosts(host_count: int) -> dict[str, float]:
    hosts = sorted(run_remora("host", "list")["hosts"],
                   key=lambda host: -len(host["attached_volumes"]))
    sources, destinations = hosts[:host_count], hosts[host_count:]
    migration_times_s = []

    def evacuate_host(host_index: int) -> None:
        volumes = sources[host_index]["attached_volumes"]
        for index, volume in enumerate(volumes, host_index * len(volumes)):
            destination = destinations[index % len(destinations)]["name"]
            send_time = time.monotonic()
            run_remora("volume", "migrate", volume, "--to", destination)
            migration_times_s.append(time.monotonic() - send_time)
        run_remora("host", "drain", sources[host_index]["name"], "--wait")

    start_time = time.monotonic()
    for host in sources:
        run_remora("host", "drain", host["name"])
    with ThreadPoolExecutor(host_count) as executor:
        list(executor.map(evacuate_host, range(host_count)))
    duration_s = time.monotonic() - start_time
    for host in sources:
        run_remora("host", "undrain", host["name"])
    return {"duration_s": duration_s, "median_migration_s": statistics.median(migration_times_s),
            "max_migration_s": max(migration_times_s)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--create", type=int, metavar="VOLUMES_PER_HOST")
    parser.add_argument("--restart", type=int, metavar="TIMEOUT_SECONDS")
    parser.add_argument("--drain", type=int, metavar="HOST_COUNT")
    options = parser.parse_args()
    for run_step, value in [(create_volumes, options.create), (restart_hosts, options.restart),
                            (drain_hosts, options.drain)]:
        if value:
            print(json.dumps(run_step(value)), flush=True)


if __name__ == "__main__":
    main()
