"""Measures what a host's daemon uses in a dev cluster of a given size, and a restart of all.

Prints a line of JSON. See docs/scale.md.
"""

import argparse
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.commands import run_remora
from tests.support.waiting import wait_until

CONCURRENT_COMMAND_COUNT = 32


def read_usage(pid: int) -> tuple[int, float]:
    """Returns the process's sockets, and its proportional memory in MiB."""
    directory = Path(f"/proc/{pid}")
    pss_kib = int((directory / "smaps_rollup").read_text().split("Pss:")[1].split()[0])
    return sum(path.is_socket() for path in (directory / "fd").iterdir()), pss_kib / 1024


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.host_share", description=__doc__)
    parser.add_argument("directory", type=Path, help="for a new dev cluster")
    parser.add_argument("--build", type=Path, default=Path("build/release"), metavar="DIR")
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--volumes-per-host", type=int, default=48)
    options = parser.parse_args()
    hosts = [f"host{index}" for index in range(options.hosts)]
    volume_count = options.hosts * options.volumes_per_host

    def run(arguments: str) -> Any:
        return run_remora(options.build / "remora", arguments, "--cluster", options.directory)

    def add_volume(index: int) -> None:
        host = hosts[index % len(hosts)]
        run(f"volume create volume{index} --size 64MiB --host {host}")
        run(f"volume attach volume{index} --host {host}")

    run(f"dev up --nodes {options.hosts} --replacement-delay 600")
    try:
        with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
            list(executor.map(add_volume, range(volume_count)))
        usages = [read_usage(process["pid"]) for process in run("dev status")["processes"]
                  if process["name"] in hosts]
        report = {"host_count": options.hosts, "volume_count": volume_count,
                  "median_socket_count": statistics.median(usage[0] for usage in usages),
                  "median_pss_mib": round(statistics.median(usage[1] for usage in usages))}
        run(f"dev kill etcd placement {' '.join(hosts)}")
        start_time = time.monotonic()
        try:
            run(f"dev up --nodes {options.hosts}")
            wait_until(lambda: str(run("status")["health"]) == "ok", description="health ok")
            report["restart_s"] = round(time.monotonic() - start_time, 1)
        finally:
            print(json.dumps(report), flush=True)
    finally:
        run("dev down")


if __name__ == "__main__":
    main()
