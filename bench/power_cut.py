"""Starts all daemons of a stopped dev cluster at once, with a limited link to etcd.

Creates the cluster if `directory` does not exist. Needs root. Prints a line of JSON.
See docs/scale.md.
"""

import argparse
import json
import ssl
import subprocess
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.commands import make_command, run_command, run_remora
from bench.fleet.machine import fetch_metrics, get_label
from tests.support.namespaces import use_network_namespace

CONCURRENT_COMMAND_COUNT = 8
PACKET_OVERHEAD_BYTES = 1500  # Makes the link's limit mostly one of packets.
POLL_INTERVAL_S = 0.25


def create_cluster(options: argparse.Namespace) -> None:
    def run(arguments: str) -> None:
        run_remora(options.build / "remora", arguments, "--cluster", options.directory)

    def add_volume(index: int) -> None:
        run(f"volume create volume{index} --size 64MiB --host host{index % options.hosts}")
        run(f"volume attach volume{index} --host host{index % options.hosts}")

    run(f"dev up --nodes {options.hosts} --io-threads 1 --replacement-delay 600")
    try:
        with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
            list(executor.map(add_volume, range(options.hosts * options.volumes_per_host)))
        run("dev kill etcd placement " + " ".join(f"host{i}" for i in range(options.hosts)))
    finally:
        run("dev down")


def limit_link(port: str, packet_rate: int, queue_s: float) -> None:
    """Both directions of all connections to `port` share one queue."""
    for arguments in [
            "qdisc add dev lo root handle 1: htb",
            "class add dev lo parent 1: classid 1:2 htb quantum 60000 "
            f"rate {packet_rate * PACKET_OVERHEAD_BYTES * 8}bit overhead {PACKET_OVERHEAD_BYTES}",
            f"qdisc add dev lo parent 1:2 pfifo limit {round(packet_rate * queue_s)}",
            *(f"filter add dev lo parent 1: protocol ip u32 match ip {end} {port} 0xffff flowid 1:2"
              for end in ["sport", "dport"])]:
        run_command(["tc", *arguments.split()])


def remove_link_limit() -> dict[str, int]:
    """Returns the link's counters."""
    queue = json.loads(run_command("tc -json -statistics qdisc show dev lo".split()))[-1]
    run_command("tc qdisc del dev lo root".split())
    return {name: queue[name] for name in ["bytes", "packets", "drops"]}


def count_calls(endpoint: str, certificates: Path) -> Counter[str]:
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    context.load_cert_chain(certificates / "host0.crt", certificates / "host0.key")
    counts: Counter[str] = Counter()
    for series, value in fetch_metrics(f"https://{endpoint}", context).items():
        if series.startswith("grpc_server_started_total") and value:
            counts[get_label(series, "grpc_method")] += int(value)
    return counts


def measure_start(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    configs, logs = options.directory / "config", options.directory / "logs"

    def start_process(name: str, command: list[str]) -> None:
        with (logs / f"{name}.log").open("w") as log:
            process = stack.enter_context(
                subprocess.Popen(command, stdout=log, stderr=log, cwd=options.directory / "run"))
        stack.callback(process.kill)

    def count_serving_volumes() -> int:
        return len({line.split()[4] for path in logs.glob("host*.log")
                    for line in path.read_text().splitlines() if ": serving epoch " in line})

    endpoint = tomllib.loads((configs / "host0.toml").read_text())["etcd_endpoints"][0]
    for suffix in ("watermarks", "proofs"):  # A reboot clears these.
        for path in options.directory.glob(f"sockets/*/.*.{suffix}"):
            path.unlink()
    limit_link(endpoint.rpartition(":")[2],
               round(options.hosts * options.packet_rate), options.queue)
    start_time = time.monotonic()
    start_process("etcd", ["etcd", "--config-file", str(configs / "etcd.yaml")])
    for path in configs.glob("*.toml"):
        kind = "placement" if path.stem == "placement" else "node"
        start_process(path.stem, make_command(options.build / "remora", kind, "--config", path))
    while (count_serving_volumes() < options.hosts * options.volumes_per_host
           and time.monotonic() < start_time + options.timeout):
        time.sleep(POLL_INTERVAL_S)
    return {"duration_s": round(time.monotonic() - start_time, 1),
            "serving_volume_count": count_serving_volumes(),
            "link": remove_link_limit(),
            "calls": count_calls(endpoint, options.directory / "certificates")}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.power_cut", description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--build", type=Path, default=Path("build/release"), metavar="DIR")
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--volumes-per-host", type=int, default=40)
    parser.add_argument("--packet-rate", type=float, default=20, help="per second and host")
    parser.add_argument("--queue", type=float, default=3, help="the link's queue, in seconds")
    parser.add_argument("--timeout", type=float, default=90, help="in seconds")
    options = parser.parse_args()
    options.directory, options.build = options.directory.absolute(), options.build.absolute()
    with use_network_namespace(), ExitStack() as stack:
        if not options.directory.exists():
            create_cluster(options)
        print(json.dumps(measure_start(options, stack)))


if __name__ == "__main__":
    main()
