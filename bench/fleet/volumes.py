"""Steps that visit each volume of a machine's hosts."""

import argparse
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from bench.commands import make_command, run_command
from bench.fleet.daemons import start_daemons
from bench.fleet.machine import RETRY_TIMEOUT_S, Host, Machine, run_in_parallel
from bench.fleet.suspension import probe_volume, read_state, write_state
from tests.faults.checker import check_history
from tests.faults.history import load_history
from tests.support.waiting import wait_until

MIN_SIZE_GIB = 50
MAX_SIZE_GIB = 500
TAKEOVERS_PER_HOST = 8


def parse_volume_name(volume: str) -> tuple[str, int]:
    """Returns the host on which the volume was created, and its index there."""
    host, _, index = volume.rpartition("-")
    return host, int(index)


def attach_volume(machine: Machine, host: Host, volume: str) -> str:
    reply = machine.run_remora(f"volume attach {volume} --host {host.name}", host=host)
    return str(reply["nbd_uri"])


def visit_volumes(machine: Machine, visit: Callable[[Host, str], None]) -> None:
    """Calls visit(host, volume) for each attached volume, on one thread per host."""
    def visit_host(host: Host) -> None:
        for volume in host.list_owned_volumes():
            visit(host, volume)

    run_in_parallel(visit_host, machine.list_hosts())


def visit_sockets(machine: Machine, visit: Callable[[str, Path], None]) -> None:
    """Calls visit(uri, state_path) for each attached volume, and sends no command."""
    def visit_host(host: Host) -> None:
        # A migration's source keeps the socket for a moment.
        wait_until(lambda: len(host.list_socket_uris()) == len(host.list_owned_volumes()),
                   description=f"{host.name} to have one socket for each volume")
        with tempfile.TemporaryDirectory() as directory:
            for index, uri in enumerate(host.list_socket_uris()):
                visit(uri, Path(directory, str(index)))

    run_in_parallel(visit_host, machine.list_hosts())


def start_machine(machine: Machine, options: argparse.Namespace) -> None:
    """Starts the daemons, and waits for a write and a read on each socket that they had."""
    def wait_for_volumes(uris: list[str]) -> None:
        for uri in uris:
            wait_until(lambda: probe_volume(uri), description=uri, timeout_s=RETRY_TIMEOUT_S)
        machine.record_sample("serving_s", time.time() - options.start_time)
        machine.record_sample("serving_volume_count", len(uris))

    uris_by_host = [host.list_socket_uris() for host in machine.list_hosts()]
    start_daemons(machine)
    run_in_parallel(wait_for_volumes, uris_by_host)


def create_volumes(machine: Machine, options: argparse.Namespace) -> None:
    """Creates and attaches empty volumes, by default with log-uniform sizes."""
    def create_volume(item: tuple[int, Host]) -> None:
        index, host = item
        volume = f"{host.name}-{index}"
        factor = (MAX_SIZE_GIB / MIN_SIZE_GIB) ** random.Random(volume).random()
        size = options.size or f"{round(MIN_SIZE_GIB * factor)}GiB"
        with machine.record_duration_ms("create_ms"):
            machine.run_remora(f"volume create {volume} --host {host.name} --size {size}")
        with machine.record_duration_ms("attach_ms"):
            attach_volume(machine, host, volume)

    items = itertools.product(range(options.volumes_per_host), machine.list_hosts())
    run_in_parallel(create_volume, items, options.concurrency)


def fill_volumes(machine: Machine, options: argparse.Namespace) -> None:
    """Writes the first --data-kib of each volume, and suspends its VM."""
    def fill_volume(uri: str, state_path: Path) -> None:
        run_command(make_command(
            machine.bench_path, "load --quiet --prefill --duration 0 --no-read-back --polling off",
            "--length", f"{options.data_kib}KiB", "--uri", uri, "--state", state_path,
            *(["--age"] if options.age else [])))
        write_state(uri, state_path, options.start_time)
        machine.record_sample("filled_volume_count")

    visit_sockets(machine, fill_volume)


def verify_volumes(machine: Machine, options: argparse.Namespace) -> None:
    """Compares each volume with its VM's expected content, and some volumes' copies."""
    def verify_content(uri: str, state_path: Path) -> None:
        suspension_time = read_state(uri, state_path)
        # A rollback to an earlier suspension is consistent in itself, and shows only here.
        machine.record_sample(f"vm_count_suspended_at_{suspension_time}")
        if suspension_time != 0:
            report = json.loads(run_command(make_command(
                machine.bench_path, "verify --json --quiet --polling off",
                "--length", f"{options.data_kib}KiB", "--uri", uri, "--state", state_path)))
            machine.record_sample("wrong_read_count", report["wrong_read_count"])

    def compare_copies(_host: Host, volume: str) -> None:
        if parse_volume_name(volume)[1] < options.compared_volumes_per_host:
            result = machine.run_remora(f"volume verify {volume}")
            machine.record_sample("equal_copy_count", len(result["hosts"]))

    visit_sockets(machine, verify_content)
    visit_volumes(machine, compare_copies)


def return_volumes(machine: Machine, options: argparse.Namespace) -> None:
    """Migrates each volume back to the host on which it was created."""
    def return_volume(host: Host, volume: str) -> None:
        home_host, _index = parse_volume_name(volume)
        if home_host != host.name and home_host not in options.lost:
            with machine.record_duration_ms("unprepared_migrate_ms"):
                machine.run_remora(f"volume migrate {volume} --to {home_host}", host=host)

    for host in machine.list_hosts():
        if machine.run_remora(f"host list {host.name}")["hosts"][0]["is_draining"]:
            machine.run_remora(f"host undrain {host.name}")
    visit_volumes(machine, return_volume)


def replace_lost_hosts(machine: Machine, options: argparse.Namespace) -> None:
    """Attaches the volumes of the hosts that are down elsewhere, and removes those hosts."""
    hosts = machine.run_remora("host list")["hosts"]
    destinations = [host["name"] for host in hosts if host["is_up"] and not host["is_draining"]]
    volumes_by_host = {host["name"]: host["attached_volumes"] for host in hosts
                       if not host["is_up"]}

    def replace_host(name: str) -> None:
        run_in_parallel(take_over_volume, volumes_by_host[name], TAKEOVERS_PER_HOST)
        with machine.record_duration_ms("remove_ms"):
            machine.run_remora(f"host remove {name} --keep-credentials")

    def take_over_volume(volume: str) -> None:
        with machine.record_duration_ms("takeover_ms"):
            machine.run_remora(f"volume attach {volume} --force --host",
                               random.Random(volume).choice(destinations))

    run_in_parallel(replace_host, volumes_by_host)


def run_history_client(machine: Machine, host: Host, options: argparse.Namespace, name: str,
                       *arguments: str) -> None:
    uri = attach_volume(machine, host, f"{host.name}-{options.volume_index}")
    subprocess.run([sys.executable, "-m", "tests.faults.client", uri, str(options.data_kib << 10),
                    host.directory / f"{name}-{options.volume_index}.jsonl", *arguments],
                   check=True)


def record_histories(machine: Machine, options: argparse.Namespace) -> None:
    """Runs a client on a new volume of each host, whose history outlives a power cut."""
    def record_history(host: Host) -> None:
        machine.run_remora(f"volume create {host.name}-{options.volume_index} "
                           f"--size {MIN_SIZE_GIB}GiB --host {host.name}")
        run_history_client(machine, host, options, "load", "--rate", "100",
                           "--duration", str(options.duration))

    run_in_parallel(record_history, machine.list_hosts())


def check_histories(machine: Machine, options: argparse.Namespace) -> None:
    """Reads those volumes, and checks that the histories are linearizable."""
    def check_host(host: Host) -> None:
        run_history_client(machine, host, options, "scan", "--scan")
        history = load_history(host.directory.glob(f"*-{options.volume_index}.jsonl"))
        violations = check_history(history, 0)
        print(*violations, sep="\n", end="", file=sys.stderr)
        machine.record_sample("violation_count", len(violations))
        machine.record_sample("successful_request_count",
                              sum(operation.outcome == "ok" for operation in history.operations))

    run_in_parallel(check_host, machine.list_hosts())
