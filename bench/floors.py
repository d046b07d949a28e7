"""The hardware's limits: the device by fio, a null NBD server, and a replicated write."""

import dataclasses
import json
import tempfile
from pathlib import Path
from typing import Any

from bench.commands import GIB, MIB, Guest, make_command, run_command, run_nbd_server

DEVICE_FILE_BYTES = GIB


@dataclasses.dataclass(frozen=True)
class Floors:
    """Each call measures anew, so that a figure and its floor are seconds apart."""

    directory: Path
    duration_s: int
    bench_path: Path
    probe_path: Path | None

    def run_probe(self, arguments: str) -> dict[str, float]:
        """Returns `iops`, `p50_us`, `p99_us` and `p999_us`, or nothing without a probe."""
        if self.probe_path is None:
            return {}
        return dict(json.loads(run_command(make_command(
            self.probe_path, f"{arguments} seconds={self.duration_s}", f"dir={self.directory}"))))

    def measure_read_p50_us(self) -> float:
        """The device's p50 at depth 1 plus that of a null NBD server."""
        job = self._run_fio("--rw=randread --bs=4k --iodepth=1 --lat_percentiles=1")
        device_us: float = job["read"]["lat_ns"]["percentile"]["50.000000"] / 1000
        return device_us + self._measure_null_server_p50_us()

    def measure_peak_read_rate(self) -> float:
        job = self._run_fio("--rw=randread --bs=4k --iodepth=64 --numjobs=4")
        return float(job["read"]["iops"])

    def measure_bandwidth_mib_per_s(self, operation: str) -> float:
        """`operation` is `read` or `write`."""
        job = self._run_fio(f"--rw={operation} --bs=1m --iodepth=16")
        return float(job[operation]["bw_bytes"] / MIB)

    def measure_copy_mib_per_s(self) -> float:
        job = self._run_fio("--rw=readwrite --bs=1m --iodepth=16")
        return float(job["write"]["bw_bytes"] / MIB)

    def _run_fio(self, arguments: str) -> Any:
        # The file is written in full first, so that no request allocates space or reads a hole.
        output = run_command(make_command(
            "fio",
            f"--name=device {arguments} --size={DEVICE_FILE_BYTES} "
            f"--overwrite=1 --ioengine=io_uring --direct=1 --time_based "
            f"--runtime={self.duration_s} --group_reporting --output-format=json",
            f"--filename={self.directory / 'device-file'}"))
        return json.loads(output)["jobs"][0]

    def _measure_null_server_p50_us(self) -> float:
        with tempfile.TemporaryDirectory() as name:
            socket_path, pid_path = Path(name, "socket"), Path(name, "pid")
            command = make_command("nbdkit", "--foreground --threads 1", "--unix", socket_path,
                                   "--pidfile", pid_path, "null", DEVICE_FILE_BYTES)
            with run_nbd_server(command, pid_path):
                guest = Guest(self.bench_path, f"nbd+unix:///?socket={socket_path}",
                              Path(name, "state"))
                statistics = guest.run_load("--depth 1 --write-rate 0 --duration 1")
        return float(statistics["read"]["p50_us"])
