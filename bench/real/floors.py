"""What the rig itself costs: the floor probe, and the flash model as fio measures it."""

import itertools
import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from bench.commands import MIB, make_command, run_command
from bench.real.cores import CoreLayout
from bench.real.rig import (HOSTS, Devices, LineProcess, get_address, get_device_directory,
                            make_host_command)
from bench.report import Figure

PROBE_PORT = 7000
FIO_FILE_BYTES = 64 * MIB


def run_probe(rig_path: Path, layout: CoreLayout, hosts: Sequence[str], arguments: str,
              has_logs: bool = True) -> dict[str, float]:
    """The first host is the owner, and gets `arguments`. Each has a core, if there are enough."""
    cores = itertools.cycle(layout.get_host_cores())

    def start_probe(host: str, role_arguments: str) -> LineProcess:
        log_arguments = ["--log", get_device_directory(host) / "floor"] if has_logs else []
        return LineProcess(make_host_command(
            host, [next(cores)], make_command(rig_path, role_arguments, *log_arguments)))

    members = []
    for host in hosts[1:]:
        members.append(start_probe(host, f"floor-member --listen {get_address(host)}:{PROBE_PORT}"))
        members[-1].read_line()
        arguments += f" --member {get_address(host)}:{PROBE_PORT}"
    owner = start_probe(hosts[0], f"floor-owner {arguments}")
    latencies = dict(json.loads(owner.read_line()))
    for probe in [owner, *members]:
        probe.process.wait()
    return latencies


def measure_flash_model(rig_path: Path, layout: CoreLayout, delays: str,
                        duration_s: int) -> list[Figure]:
    devices = Devices(rig_path, layout, {HOSTS[0]: 4 * FIO_FILE_BYTES}, delays)

    def run_fio(arguments: str) -> Any:
        """Returns the first job's statistics."""
        return json.loads(run_command(make_command(
            "fio", f"--directory={get_device_directory(HOSTS[0])} --size={FIO_FILE_BYTES} "
            f"--overwrite=1 --ioengine=io_uring --direct=1 --time_based --runtime={duration_s} "
            f"--cpus_allowed={','.join(map(str, layout.shared))} --cpus_allowed_policy=split "
            f"--iodepth_batch_complete_min=0 "  # Polls for completions, as the daemons do.
            f"--lat_percentiles=1 --output-format=json --name=first {arguments}")))["jobs"][0]

    figures = []
    reader, writer = "--rw=randread --bs=4k", "--name=second --rw=write --bs=64k --iodepth=4"
    for name, operation, arguments in [
            ("synced 8 KiB write", "write", "--rw=write --bs=8k --sync=dsync"),
            ("4 KiB read", "read", reader),
            ("buffered pread()", "read", f"{reader} --ioengine=psync --direct=0"),
            ("read beside 400 MiB/s of writes", "read", f"{reader} {writer} --rate=400m"),
            ("read beside 2 GiB/s of writes", "read", f"{reader} {writer} --rate=2g")]:
        percentiles = run_fio(arguments)[operation]["lat_ns"]["percentile"]
        figures += [Figure(f"{name}, p{percent} (µs)", percentiles[f"{percent}.000000"] / 1000)
                    for percent in (50, 99)]
    figures += [
        Figure("peak reads/s", run_fio(
            f"{reader} --iodepth=256 --iodepth_batch_submit=32 --iodepth_batch_complete_min=32 "
            "--iodepth_batch_complete_max=256 --numjobs=2 --group_reporting")["read"]["iops"]),
        Figure("peak writes (MiB/s)",
               run_fio("--rw=write --bs=1m --iodepth=8")["write"]["bw_bytes"] / MIB)]
    devices.get_counters()  # Keeps the server's stdin open until here.
    return figures
