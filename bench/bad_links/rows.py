"""The rows of `bench.bad_links`, each on a fresh cluster."""

import contextlib
import functools
import json
import os
import re
import shutil
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from bench.commands import GIB, MIB, Guest, make_command, run_background_loads, run_command
from bench.driver import Run, get_build_directory, get_up_arguments
from bench.real.cluster import RigCluster
from bench.real.cores import divide_cores
from bench.real.isolation import PRIVATE_DIRECTORY, run_isolated
from bench.real.rig import (CLUSTER_DIRECTORY, HOSTS, create_network, get_address,
                            get_device_directory)
from bench.report import Figure

VOLUME_BYTES = 32 * MIB
WRITER_COUNT = 3
OWNER = HOSTS[0]
SLEEPING_WRITER = "--polling off --read-rate 0"


class Case:
    """A fresh cluster on tmpfs, with a network namespace for each host."""

    def __init__(self, run: Run) -> None:
        self.options, self.seed = run.options, run.seed
        self.cli_path = get_build_directory(run.build) / "remora"
        create_network()
        for host in HOSTS:
            get_device_directory(host).mkdir(parents=True)
        layout = divide_cores(sorted(os.sched_getaffinity(0)), 0)
        self.cluster = RigCluster(self.cli_path, layout, dict.fromkeys(HOSTS, GIB),
                                  get_up_arguments(run.options, run.build), is_privileged=True)
        # The generators must not wait behind the daemons' real-time threads.
        os.sched_setaffinity(0, layout.generator + layout.devices)

    def attach_guest(self, name: str) -> Guest:
        self.cluster.run_cli(f"volume create {name} --size {VOLUME_BYTES} --host {OWNER}")
        uri = self.cluster.run_cli(f"volume attach {name} --host {OWNER}")["nbd_uri"]
        return Guest(self.options.generator, uri, PRIVATE_DIRECTORY / f"{name}.state")

    def run_migrations(self, count: int, write_rate: int) -> Any:
        return json.loads(run_command(make_command(
            self.options.generator,
            f"migrate --json --quiet {SLEEPING_WRITER} --mode first-write --size 1MiB "
            f"--count {count} --write-rate {write_rate} --seed {self.seed} --warm-up 0.5 "
            f"--hosts {OWNER},{HOSTS[1]} --memory-copy-time 0.1 --interval 0.1",
            "--remora", self.cli_path, "--cluster", CLUSTER_DIRECTORY)))["result"]


def limit_link(host: str, rate: str) -> None:
    for device in (f"-n {host} qdisc replace dev eth0", f"qdisc replace dev {host}"):
        run_command(make_command("tc", f"{device} root tbf rate {rate} burst 96kb latency 10ms"))


@contextlib.contextmanager
def drop_packets(hosts: Sequence[str], condition: str) -> Iterator[None]:
    """Drops them at the receiver, because a sender's TCP would notice a local drop."""
    def run_nft(script: str) -> str:
        return "".join(run_command(make_command("ip", f"netns exec {host} nft", script))
                       for host in hosts)

    run_nft("add table ip faults; add chain ip faults input { type filter hook input priority 0; };"
            f"add rule ip faults input iifname eth0 {condition} counter drop")
    yield
    counts = re.findall(r"counter packets (\d+)", run_nft("list table ip faults"))
    print(f"  dropped {sum(map(int, counts))} packets with `{condition}`", file=sys.stderr)
    run_nft("delete table ip faults")


def measure_saturation(rate: str, write_rate: int, case: Case) -> Iterator[Figure]:
    neighbour = case.attach_guest("neighbour")
    writers = [case.attach_guest(f"writer{index}") for index in range(WRITER_COUNT)]
    limit_link(OWNER, rate)
    for name, shape in {"shallow": "--block-size 64KiB --depth 2",
                        "deep": "--block-size 1MiB --depth 32"}.items():
        with run_background_loads(writers, f"{SLEEPING_WRITER} {shape}", case.seed) as statistics:
            time.sleep(1)
            writes = neighbour.run_load(f"{SLEEPING_WRITER} --write-rate {write_rate} "
                                        f"--duration {case.options.duration}")["write"]
            pauses = case.run_migrations(case.options.migrations // 10, write_rate)
        yield Figure(f"{name} queues: neighbour's write p50 (ms)", writes["p50_us"] / 1000)
        yield Figure(f"{name} queues: neighbour's write p99 (ms)", writes["p99_us"] / 1000)
        yield Figure(f"{name} queues: pause p50 (ms)", pauses["pause_p50_ms"])
        yield Figure(f"{name} queues: longest pause (ms)", pauses["pause_max_ms"])
        yield Figure(f"{name} queues: writers (MiB/s)",
                     sum(entry["write"]["mib_per_second"] for entry in statistics))


def measure_lossy_writes(case: Case) -> Iterator[Figure]:
    guest = case.attach_guest("database")
    for loss_permille in (0, 1):
        with drop_packets(HOSTS, f"numgen random mod 1001 > {1000 - loss_permille}"):
            writes = guest.run_load(f"{SLEEPING_WRITER} --write-rate {case.options.write_rate} "
                                    f"--duration {case.options.duration}")["write"]
        for name, key in {"p99": "p99_us", "p99.9": "p999_us", "maximum": "max_us"}.items():
            yield Figure(f"{loss_permille / 10}% loss: write {name} (ms)", writes[key] / 1000)


def measure_lossy_pauses(case: Case) -> Iterator[Figure]:
    with drop_packets(HOSTS, "numgen random mod 100 == 0"):
        result = case.run_migrations(case.options.migrations, write_rate=1000)
    yield Figure("pause p50 (ms)", result["pause_p50_ms"])
    yield Figure("longest pause (ms)", result["pause_max_ms"])
    yield Figure("pauses over 50 ms", sum(pause > 50 for pause in result["pauses_ms"]))


def measure_partition(case: Case) -> Iterator[Figure]:
    for name, count in {"one member": 1, "two members": 2}.items():
        guest = case.attach_guest(f"database{count}")
        members = case.cluster.run_cli(f"volume show database{count}")["members"]
        hosts = [member["host"] for member in members
                 if member["role"] == "full" and member["host"] != OWNER][:count]
        with guest.run_background_load(
                f"--polling off --write-rate {case.options.write_rate}") as statistics:
            time.sleep(1)
            with drop_packets(hosts, f"ip saddr {get_address(OWNER)}"):
                time.sleep(max(case.options.duration, 6))  # Outlasts the members' exclusion.
            time.sleep(2)
        for kind in ("write", "read"):
            yield Figure(f"{name}: longest {kind} (ms)", statistics[kind]["max_us"] / 1000)


Measurement = Callable[[Case], Iterator[Figure]]
MEASUREMENTS: dict[str, Measurement] = {
    "1gbit": functools.partial(measure_saturation, "1gbit", 200),
    "50mbit": functools.partial(measure_saturation, "50mbit", 10),
    "lossy-writes": measure_lossy_writes,
    "lossy-pauses": measure_lossy_pauses,
    "partition": measure_partition,
}


def run_case(row: str, run: Run) -> list[Figure]:
    try:
        return list(MEASUREMENTS[row](Case(run)))
    finally:
        if (log_directory := CLUSTER_DIRECTORY / "logs").exists():
            shutil.copytree(log_directory, run.report_path.with_suffix(".logs"), dirs_exist_ok=True)


def measure_row(row: str, run: Run) -> Iterator[Figure]:
    yield from run_isolated(functools.partial(run_case, row, run))
