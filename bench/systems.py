"""The storage systems under test, each a temporary cluster on this machine."""

import abc
import contextlib
import ctypes
import dataclasses
import json
import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from bench.commands import (DATA_TIMEOUT_S, GIB, MIB, BenchmarkError, Guest, make_command,
                            run_command, run_nbd_server, run_remora)
from tests.support.waiting import wait_until

AGED_FULLNESS = 0.7
COPY_COUNT = 3
HOST_COUNT = 5
NEIGHBOUR_BYTES = 32 * MIB
CEPH_OSD_COUNT = 4
CEPH_OSD_BYTES = 6 * GIB


def get_cpu_time_s(pid: int) -> float:
    clock_id = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id)) != 0:
        raise BenchmarkError(f"the server with pid={pid} has exited")
    return time.clock_gettime(clock_id.value)


def measure_core_count(pids: Sequence[int], duration_s: float) -> float:
    """Sleeps for `duration_s`, and returns how many cores the processes used meanwhile."""
    start_cpu_s, start_time = sum(map(get_cpu_time_s, pids)), time.monotonic()
    time.sleep(duration_s)
    return (sum(map(get_cpu_time_s, pids)) - start_cpu_s) / (time.monotonic() - start_time)


def is_fully_replicated(status: Any) -> bool:
    """`status` is the output of `volume show`."""
    return (status["min_durable_copies"] or 0) >= COPY_COUNT and all(
        member["completeness"] == 1 or member["role"] == "spare" for member in status["members"])


@dataclasses.dataclass
class System(abc.ABC):
    bench_path: Path
    directory: Path  # Exists and is empty.
    volume_bytes: int
    is_aged: bool

    @abc.abstractmethod
    def run_cluster(self) -> contextlib.AbstractContextManager[None]:
        """The other methods can be called only inside this context."""

    @abc.abstractmethod
    def export_volume(self, name: str, size_bytes: int) -> contextlib.AbstractContextManager[str]:
        """Yields the NBD URI of a new volume, and deletes the volume afterwards."""

    @abc.abstractmethod
    def list_server_pids(self) -> list[int]:
        """The processes on the data path, other than the guest."""

    @abc.abstractmethod
    def create_snapshot(self, name: str, snapshot: str) -> None:
        """Runs one command, as do the next three methods."""

    @abc.abstractmethod
    def clone_snapshot(self, name: str, snapshot: str, clone_name: str) -> None:
        """The clone shares the snapshot's data."""

    @abc.abstractmethod
    def delete_snapshot(self, name: str, snapshot: str) -> None:
        """The snapshot must have no clone."""

    @abc.abstractmethod
    def delete_volume(self, name: str) -> None:
        """The volume must be detached."""

    def get_fio_arguments(self, name: str, uri: str) -> list[str]:
        """Selects fio's most direct engine for the exported volume."""
        return ["--ioengine=nbd", f"--uri={uri}"]

    def wait_for_copies(self, name: str) -> None:
        """Waits for members that fell behind, in a system that acknowledges without them."""

    @contextlib.contextmanager
    def create_guest(self, name: str, size_bytes: int) -> Iterator[Guest]:
        """Yields the guest of a prefilled volume, and checks all of the volume afterwards."""
        with self.export_volume(name, size_bytes) as uri:
            guest = Guest(self.bench_path, uri, self.directory / f"{name}.state")
            guest.prefill(self.is_aged)
            self.wait_for_copies(name)
            yield guest
            guest.verify()
            guest.state_path.unlink()


@dataclasses.dataclass
class Remora(System):
    cli_path: Path
    fresh_capacity_bytes: int
    up_arguments: Sequence[str]

    def run_cli(self, arguments: str, *suffix: object) -> Any:
        return run_remora(self.cli_path, arguments, *suffix,
                          "--cluster", self.directory / "cluster")

    def run_scenario(self, arguments: str) -> Any:
        """Returns the report of a `remora-bench` scenario that creates its own volumes."""
        self.wait_for_deletions()
        return json.loads(run_command(make_command(
            self.bench_path, f"{arguments} --json --quiet {'--age' if self.is_aged else ''}",
            "--remora", self.cli_path, "--cluster", self.directory / "cluster")))

    @contextlib.contextmanager
    def run_cluster(self) -> Iterator[None]:
        # One copy of the volume and one of a neighbour fill an aged store.
        aged_capacity_bytes = int((self.volume_bytes + NEIGHBOUR_BYTES) / AGED_FULLNESS)
        capacity_bytes = aged_capacity_bytes if self.is_aged else self.fresh_capacity_bytes
        self.run_cli(f"dev up --nodes {HOST_COUNT} --capacity {capacity_bytes // MIB}MiB",
                     *self.up_arguments)
        try:
            yield
        finally:
            self.run_cli("dev down")

    @contextlib.contextmanager
    def export_volume(self, name: str, size_bytes: int) -> Iterator[str]:
        yield self.attach_guest(name, size_bytes).uri
        self.run_cli(f"volume detach {name}")
        self.delete_volume(name)

    def create_snapshot(self, name: str, snapshot: str) -> None:
        self.run_cli(f"snapshot create {name}@{snapshot}")

    def clone_snapshot(self, name: str, snapshot: str, clone_name: str) -> None:
        self.run_cli(f"volume clone {name}@{snapshot} {clone_name}")

    def delete_snapshot(self, name: str, snapshot: str) -> None:
        self.run_cli(f"snapshot delete {name}@{snapshot}")

    def delete_volume(self, name: str) -> None:
        self.run_cli(f"volume delete {name}")

    def attach_guest(self, name: str, size_bytes: int, host: str = "host0",
                     frontend: str = "nbd") -> Guest:
        """Returns the guest of a new, empty volume."""
        self.run_cli(f"volume create {name} --size {size_bytes} --host {host}")
        attachment = self.run_cli(f"volume attach {name} --host {host}")
        uri = (attachment["nbd_uri"] if frontend == "nbd"
               else f"vhost-user:{attachment['vhost_user_socket']}")
        return Guest(self.bench_path, uri, self.directory / f"{name}.state")

    def list_server_pids(self) -> list[int]:
        return [process["pid"] for process in self.run_cli("dev status")["processes"]
                if process["name"].startswith("host")]

    def has_complete_copies(self, name: str) -> bool:
        return is_fully_replicated(self.run_cli(f"volume show {name}"))

    def wait_for_copies(self, name: str) -> None:
        wait_until(lambda: self.has_complete_copies(name),
                   description=f"complete copies of volume {name}", timeout_s=DATA_TIMEOUT_S)

    def wait_for_deletions(self) -> None:
        wait_until(lambda: all(host["replica_count"] == 0 and host["live_bytes"] < NEIGHBOUR_BYTES
                               for host in self.run_cli("host list")["hosts"]),
                   description="the space of deleted volumes", timeout_s=DATA_TIMEOUT_S)


@dataclasses.dataclass
class Ceph(System):
    """RBD images, exported by qemu-nbd so that the same guest drives and checks them."""

    script_path: Path
    gateway_pids: list[int] = dataclasses.field(default_factory=list)

    @contextlib.contextmanager
    def run_cluster(self) -> Iterator[None]:
        run_command(make_command(self.script_path, "up", self.directory / "ceph", CEPH_OSD_COUNT))
        try:
            if self.is_aged:
                usable_bytes = CEPH_OSD_COUNT * CEPH_OSD_BYTES // COPY_COUNT
                self._write_filler((int(usable_bytes * AGED_FULLNESS) - self.volume_bytes) // MIB)
            yield
        finally:
            run_command(make_command(self.script_path, "down", self.directory / "ceph"))

    @contextlib.contextmanager
    def export_volume(self, name: str, size_bytes: int) -> Iterator[str]:
        self._run_rbd(f"create rbd/{name} --size {size_bytes}B --image-feature layering")
        with tempfile.TemporaryDirectory() as socket_directory:
            socket_path, pid_path = Path(socket_directory, "socket"), Path(socket_directory, "pid")
            command = make_command(
                "qemu-nbd", "--persistent --shared 0 --format raw --cache none",
                "--socket", socket_path, "--pid-file", pid_path,
                f"rbd:rbd/{name}:conf={self._get_config_path()}")
            with run_nbd_server(command, pid_path) as pid:
                self.gateway_pids.append(pid)
                yield f"nbd+unix:///?socket={socket_path}"
                self.gateway_pids.remove(pid)
        self.delete_volume(name)

    def create_snapshot(self, name: str, snapshot: str) -> None:
        self._run_rbd(f"snap create rbd/{name}@{snapshot}")

    def clone_snapshot(self, name: str, snapshot: str, clone_name: str) -> None:
        # Format 2 needs no command that protects the snapshot.
        self._run_rbd(f"clone rbd/{name}@{snapshot} rbd/{clone_name} --rbd-default-clone-format 2")

    def delete_snapshot(self, name: str, snapshot: str) -> None:
        self._run_rbd(f"snap remove rbd/{name}@{snapshot}")

    def delete_volume(self, name: str) -> None:
        self._run_rbd(f"remove rbd/{name}")

    def get_fio_arguments(self, name: str, uri: str) -> list[str]:
        os.environ["CEPH_CONF"] = str(self._get_config_path())  # The engine has no such option.
        return ["--ioengine=rbd", "--pool=rbd", f"--rbdname={name}"]

    def list_server_pids(self) -> list[int]:
        pid_paths = (self.directory / "ceph/run").glob("osd.*.pid")
        return [int(path.read_text()) for path in pid_paths] + self.gateway_pids

    def _write_filler(self, size_mib: int) -> None:
        if size_mib <= 0:
            return
        self._run_rbd(f"create rbd/filler --size {size_mib}M --image-feature layering")
        self._run_rbd(f"bench rbd/filler --io-type write --io-size 1M --io-total {size_mib}M")

    def _get_config_path(self) -> Path:
        return self.directory / "ceph/ceph.conf"

    def _run_rbd(self, arguments: str) -> None:
        run_command(make_command("rbd", arguments, "--conf", self._get_config_path()))
