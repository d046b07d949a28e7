"""Faults of a running host's disk."""

import ctypes
import errno
import os
import select
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tests.support.cluster import MIB, Cluster
from tests.support.waiting import TIMEOUT_S

IN_ACCESS = 1


def enable_disk_faults(cluster: Cluster) -> None:
    """Restarts every host with a `disk_fault_file`."""
    for host in cluster.get_host_names():
        with Path(cluster.get_processes()[host]["config_path"]).open("a") as file:
            file.write(f'disk_fault_file = "{_get_fault_path(cluster, host)}"\n')
        cluster.restart(host)


@contextmanager
def inject_disk_fault(cluster: Cluster, host: str, fault: str) -> Iterator[None]:
    """Requires enable_disk_faults(). docs/dev-clusters.md lists the faults."""
    path = _get_fault_path(cluster, host)
    path.write_text(fault)
    try:
        yield
    finally:
        path.unlink()


def wait_for_disk_fault(cluster: Cluster, host: str) -> None:
    """Returns once the host's only store, which polls the fault file, has read it."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb") as events:
        if libc.inotify_add_watch(events.fileno(), bytes(_get_fault_path(cluster, host)),
                                  IN_ACCESS) < 0:
            raise OSError(ctypes.get_errno(), "inotify_add_watch failed")
        assert select.select([events], [], [], TIMEOUT_S)[0], f"{host} did not read its fault file"


def fail_disk_writes(cluster: Cluster, host: str) -> None:
    """Until the daemon restarts, its writes past the first MiB of any file fail with EFBIG."""
    # prlimit(2) requires the daemon's group id.
    subprocess.run(["prlimit", f"--pid={cluster.get_processes()[host]['pid']}", f"--fsize={MIB}:"],
                   group=cluster.group_ids.get(host), check=True)


def corrupt_stored_data(cluster: Cluster, host: str, data: bytes) -> None:
    """Flips one bit in each occurrence of `data` in the host's log file."""
    path = cluster.get_data_directory(host) / "log"
    corrupted_count = 0
    with path.open("r+b", buffering=0) as file:
        for offset, content in _read_data_extents(file.fileno()):
            index = -1
            while (index := content.find(data, index + 1)) >= 0:
                os.pwrite(file.fileno(), bytes([data[0] ^ 1]), offset + index)
                corrupted_count += 1
        os.fsync(file.fileno())
    assert corrupted_count > 0, f"{path} does not contain the data"


def _get_fault_path(cluster: Cluster, host: str) -> Path:
    return cluster.directory / f"{host}.disk-fault"


def _read_data_extents(descriptor: int) -> Iterator[tuple[int, bytes]]:
    end = 0
    while True:
        try:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        end = os.lseek(descriptor, start, os.SEEK_HOLE)
        yield start, os.pread(descriptor, end - start, start)
