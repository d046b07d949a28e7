"""Times whole runs of the CLI while hosts are drained in real time. See docs/scale.md.

It migrates volumes without their guests, so use it only on the cluster of a `remora-fleet`.
"""

import argparse
import json
import math
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.commands import run_remora

MEMORY_COPY_TIME_S = 6
STATUS_INTERVAL_S = 1


class TimedCli:
    def __init__(self, program: Path, cluster: Path) -> None:
        self._program = program
        self._cluster = cluster
        self._latencies_ms: dict[str, list[float]] = defaultdict(list)

    def run(self, command: str, *arguments: str) -> Any:
        start_time = time.monotonic()
        output = run_remora(self._program, command, *arguments, "--cluster", self._cluster)
        self._latencies_ms[command].append((time.monotonic() - start_time) * 1000)
        return output

    def summarize(self) -> dict[str, dict[str, float]]:
        return {command: {"count": len(values)} | {
            name: round(sorted(values)[math.ceil(share * len(values)) - 1], 1)
            for name, share in [("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1)]}
            for command, values in self._latencies_ms.items()}


def evacuate_host(cli: TimedCli, host: Any, destinations: list[str], volume_count: int) -> None:
    generator = random.Random(host["name"])
    cli.run("host drain", host["name"])
    time.sleep(generator.uniform(0, MEMORY_COPY_TIME_S))
    for volume in host["attached_volumes"][:volume_count]:
        destination = generator.choice(destinations)
        cli.run("volume prepare-migration", volume, "--to", destination)
        time.sleep(MEMORY_COPY_TIME_S)
        cli.run("volume migrate", volume, "--to", destination)
        cli.run("volume show", volume)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--remora", type=Path, default=Path("build/release/remora"))
    parser.add_argument("--drains", type=int, default=36)
    parser.add_argument("--volumes", type=int, default=20, help="migrated from each host")
    options = parser.parse_args()
    cli = TimedCli(options.remora, options.cluster)
    hosts = sorted(cli.run("host list")["hosts"], key=lambda host: str(host["domain"]))
    destinations = [host["name"] for host in hosts[options.drains:]]
    with ThreadPoolExecutor(options.drains) as executor:
        evacuations = [executor.submit(evacuate_host, cli, host, destinations, options.volumes)
                       for host in hosts[:options.drains]]
        while not all(evacuation.done() for evacuation in evacuations):
            cli.run("status")
            time.sleep(STATUS_INTERVAL_S)
    for evacuation in evacuations:
        evacuation.result()
    print(json.dumps(cli.summarize()))


if __name__ == "__main__":
    main()
