"""Measures what remora adds to a guest's pause in a live migration, against a shared local file.

The guest writes 4 KiB synchronously in a loop, and sends a byte to the host after each write. The
pause runs from the source's last byte to the destination's second, which follows the first write
that the destination issued. QEMU's STOP and RESUME events would omit that write, and the stop and
start of vhost-user rings. The three kinds of disk take turns.
"""

import argparse
import os
import random
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.qemu.machine import (FRONTENDS, Disk, MachineGroup, is_kvm_usable, make_file_disk,
                                make_volume_disk, run_machines)
from tests.support.cluster import GIB, run_cluster
from tests.support.volume import Volume
from tests.support.waiting import wait_until

HOST_COUNT = 5
WRITE_LOOP = """perl -MFcntl -e '
    sysopen(DISK, "/dev/vdb", O_WRONLY | O_SYNC) and sysopen(PORT, "/dev/ttyS1", O_WRONLY) or die;
    for ($index = 0; ; $index = ($index + 1) % 1024) {
      sysseek(DISK, $index * 4096, 0) and syswrite(DISK, "x" x 4096) and syswrite(PORT, ".") or die;
    }'"""


class ObservedMachine:
    """A machine, and the arrival time of each byte from its second serial port."""

    def __init__(self, machines: MachineGroup, executor: ThreadPoolExecutor, disk: Disk,
                 is_incoming: bool) -> None:
        self.arrival_times_s: list[float] = []
        socket_path = Path(tempfile.mkdtemp(dir=machines.directory), "port")
        with socket.create_server(str(socket_path), family=socket.AF_UNIX) as listener:
            self.machine = machines.start([disk + ["-serial", f"unix:{socket_path}"]],
                                          is_incoming=is_incoming, cpu_count=1, memory_mib=160)
            self.reader = executor.submit(self._read_port, listener.accept()[0])

    def wait_for_writes(self, write_count: int) -> None:
        wait_until(lambda: len(self.arrival_times_s), lambda count: count >= write_count,
                   f"{write_count} writes")

    def _read_port(self, connection: socket.socket) -> None:
        with connection:
            while data := connection.recv(4096):
                self.arrival_times_s += [time.monotonic()] * len(data)


class Subject:
    """A guest that stays stopped between its turns."""

    def __init__(self, machines: MachineGroup, executor: ThreadPoolExecutor, first_disk: Disk,
                 prepare_disk: Callable[[str], Disk]) -> None:
        self.pauses_ms: list[float] = []
        self._machines = machines
        self._executor = executor
        self._prepare_disk = prepare_disk
        self._current = ObservedMachine(machines, executor, first_disk, is_incoming=False)
        self._current.machine.start_command(WRITE_LOOP)
        self._current.wait_for_writes(1024)
        self._current.machine.monitor.call("stop")

    def migrate(self, host: str) -> None:
        source = self._current
        source.machine.monitor.call("cont")
        self._current = ObservedMachine(self._machines, self._executor, self._prepare_disk(host),
                                        is_incoming=True)
        source.machine.monitor.call("migrate-set-parameters", {"downtime-limit": 5})
        source.machine.migrate_to(self._current.machine)
        self._current.wait_for_writes(100)
        self._current.machine.monitor.call("stop")
        source.machine.kill()
        source.reader.result()
        self.pauses_ms.append(
            (self._current.arrival_times_s[1] - source.arrival_times_s[-1]) * 1000)


def format_median_difference(samples: list[float], baseline: list[float]) -> str:
    """Includes the 95% confidence interval, by bootstrap."""
    generator = random.Random(1)
    differences = [statistics.median(generator.choices(samples, k=len(samples)))
                   - statistics.median(generator.choices(baseline, k=len(baseline)))
                   for _ in range(2000)]
    bounds = statistics.quantiles(differences, n=40)
    return (f"{statistics.median(samples) - statistics.median(baseline):+.1f} "
            f"({bounds[0]:+.1f} to {bounds[-1]:+.1f})")


def print_results(subjects: dict[str, Subject]) -> None:
    print(f"Pause in ms, under {'KVM' if is_kvm_usable() else 'software emulation'}")
    print(f"{'disk':12}{'min':>8}{'median':>8}{'p90':>8}{'max':>8}  added to the median (95%)")
    for name, subject in subjects.items():
        deciles_ms = statistics.quantiles(subject.pauses_ms, n=10, method="inclusive")
        difference = format_median_difference(subject.pauses_ms, subjects["file"].pauses_ms)
        print(f"{name:12}{min(subject.pauses_ms):8.1f}{deciles_ms[4]:8.1f}{deciles_ms[8]:8.1f}"
              f"{max(subject.pauses_ms):8.1f}  {difference if name != 'file' else ''}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--migrations", type=int, default=30, metavar="COUNT",
                        help="for each kind of disk; at least 2")
    migration_count = parser.parse_args().migrations
    with (run_cluster(f"--nodes {HOST_COUNT}") as cluster, ThreadPoolExecutor(8) as executor,
          run_machines() as machines):
        def create_volume_subject(frontend: str) -> Subject:
            volume = Volume(cluster, frontend, GIB)
            first_disk = make_volume_disk(frontend, volume.run("attach", "--host host0"))
            return Subject(machines, executor, first_disk, lambda host: make_volume_disk(
                frontend, volume.run("prepare-migration", f"--to {host}")))

        file_path = machines.directory / "disk.raw"
        file_path.touch()
        os.truncate(file_path, GIB)
        file_disk = make_file_disk(file_path)
        subjects = {"file": Subject(machines, executor, file_disk, lambda _: file_disk)}
        subjects |= {frontend: create_volume_subject(frontend) for frontend in FRONTENDS}
        for index in range(1, migration_count + 1):
            for subject in subjects.values():
                subject.migrate(f"host{index % HOST_COUNT}")
        print_results(subjects)


if __name__ == "__main__":
    main()
