"""The guest of scripts/build_guest.sh in a QEMU process, without libvirt."""

import os
import re
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import cache
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from tests.qemu.protocols import GuestShell, JsonConnection
from tests.support.cluster import GIB, REPOSITORY_DIRECTORY, Json
from tests.support.waiting import wait_until

GUEST_DIRECTORY = REPOSITORY_DIRECTORY / "build/guest"
# Linux panics if too few timer interrupts arrive during its check, as they do on a loaded host.
# It also patches its code while it boots. Under software emulation, QEMU before 8.1 can then keep
# another CPU's outdated translation (commit deba78709a), so the other CPUs start in guest/init.sh.
KERNEL_COMMAND_LINE = "console=ttyS0 quiet panic=-1 no_timer_check maxcpus=1"
FRONTENDS = ("nbd", "vhost-user")
RECONNECT_TIMEOUT_S = 600

Disk = list[str]  # QEMU's arguments for one disk, with {id} for a name that is unique in the VM.
ROOT_DISK = ["-blockdev", f"driver=file,node-name={{id}},filename={GUEST_DIRECTORY}/root.ext4,"
             "read-only=on", "-device", "virtio-blk-pci,drive={id}"]


def is_kvm_usable() -> bool:
    """/dev/kvm can exist without VMX or SVM, and then boots only paravirtualized kernels."""
    return (os.access("/dev/kvm", os.R_OK | os.W_OK)
            and re.search(r"\b(vmx|svm)\b", Path("/proc/cpuinfo").read_text()) is not None)


def get_memory_size_kib(memory_mib: int) -> int:
    """Under software emulation, QEMU before 9.0 loses stores of a guest that it migrates, on any
    disk, if the memory size is a multiple of 256 KiB (fixed by QEMU's commit 03bfc2188f)."""
    return memory_mib * 1024 + (0 if is_kvm_usable() else 128)


def make_volume_disk(frontend: str, attachment: Json) -> Disk:
    """`attachment` is the output of `volume attach` or `volume prepare-migration`."""
    if frontend == "vhost-user":
        return make_vhost_user_disk(attachment["vhost_user_socket"])
    socket_path = parse_qs(urlsplit(attachment["nbd_uri"]).query)["socket"][0]
    return ["-blockdev", f"driver=nbd,node-name={{id}},server.type=unix,server.path={socket_path},"
            f"reconnect-delay={RECONNECT_TIMEOUT_S},discard=unmap",
            "-device", "virtio-blk-pci,drive={id}"]


@cache
def get_reconnect_option() -> str:
    """QEMU 9.2 added `reconnect-ms`, and 10.2 removed `reconnect`."""
    output = subprocess.check_output(["qemu-system-x86_64", "--version"], text=True)
    version = [int(number) for number in re.findall(r"\d+", output)[:2]]
    return "reconnect-ms=1000" if version >= [9, 2] else "reconnect=1"


def make_vhost_user_disk(socket_path: Path | str) -> Disk:
    return ["-chardev", f"socket,id={{id}},path={socket_path},{get_reconnect_option()}",
            "-device", "vhost-user-blk-pci,chardev={id}"]


def make_file_disk(path: Path) -> Disk:
    return ["-blockdev", f"driver=file,node-name={{id}},filename={path},cache.direct=on,"
            "discard=unmap", "-device", "virtio-blk-pci,drive={id}"]


class Machine(GuestShell):
    """One QEMU process. The guest sees `disks` as /dev/vdb, /dev/vdc and so on."""

    def __init__(self, directory: Path, disks: Sequence[Disk], is_incoming: bool = False,
                 cpu_count: int = 2, memory_mib: int = 512, root_disk: Disk | None = None) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="vm-", dir=directory))
        arguments = self._make_arguments([root_disk or ROOT_DISK, *disks], cpu_count, memory_mib)
        if is_incoming:
            arguments += ["-incoming", f"unix:{self.directory}/migration"]
        with open(self.directory / "qemu.log", "wb") as log:
            self.process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log,
                                            stderr=log)
        self._connections = ExitStack()
        try:
            self.monitor = self._connect("monitor")
            self.monitor.call("qmp_capabilities")
            self._agent = self._connect("agent")
        except BaseException:
            self.kill()
            raise

    def call_agent(self, command: str, arguments: Json) -> Any:
        return self._agent.call(command, arguments)

    def send_state(self, destination: "Machine") -> None:
        self.monitor.call("migrate-set-parameters", {"max-bandwidth": 16 * GIB})
        self.monitor.call("migrate", {"uri": f"unix:{destination.directory}/migration"})
        self.wait_for_migration_end()

    def wait_for_migration_end(self) -> None:
        wait_until(lambda: self.monitor.call("query-migrate")["status"] in ("completed", "failed"),
                   description="the migration to end")
        assert (result := self.monitor.call("query-migrate"))["status"] == "completed", result
        self.wait_for_run_state("postmigrate")  # Until then, QEMU refuses `cont`.

    def wait_for_run_state(self, expected_state: str) -> None:
        wait_until(lambda: str(self.monitor.call("query-status")["status"]),
                   lambda state: state == expected_state, f"the run state {expected_state}")

    def migrate_to(self, destination: "Machine") -> float:
        """Returns the seconds from the guest's stop here until it runs in `destination`.

        This process stays, with a paused guest.
        """
        self.send_state(destination)
        wait_until(lambda: bool(destination.monitor.call("query-status")["running"]),
                   description="the destination to resume")
        return destination._get_event_time_s("RESUME") - self._get_event_time_s("STOP")

    def assert_start_is_blocked(self) -> None:
        """QEMU starts its devices before its CPUs, and answers no command in between."""
        try:
            status = self.monitor.call("query-status", timeout_s=1)
        except TimeoutError:
            return
        raise AssertionError(f"QEMU has started its devices: {status}")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self._connections.close()

    def read_logs(self) -> str:
        return "".join(path.read_text(errors="replace") for path in self.directory.glob("*.log"))

    def _get_event_time_s(self, name: str) -> float:
        timestamp = next(event["timestamp"] for event in reversed(self.monitor.events)
                         if event["event"] == name)
        return float(timestamp["seconds"] + timestamp["microseconds"] / 1e6)

    def _connect(self, socket_name: str) -> JsonConnection:
        def try_connection() -> JsonConnection | None:
            assert self.process.poll() is None, f"QEMU exited: {self.read_logs()}"
            try:
                return JsonConnection(self.directory / socket_name)
            except (FileNotFoundError, ConnectionRefusedError):
                return None
        connection = wait_until(try_connection, description=f"QEMU's {socket_name} socket")
        assert connection is not None
        self._connections.callback(connection.close)
        return connection

    def _make_arguments(self, disks: Sequence[Disk], cpu_count: int, memory_mib: int) -> list[str]:
        return [
            "qemu-system-x86_64", "-nodefaults", "-display", "none", "-no-reboot",
            *(["-accel", "kvm", "-cpu", "host"] if is_kvm_usable() else ["-accel", "tcg"]),
            "-smp", str(cpu_count), "-machine", "q35,memory-backend=memory",
            "-object",
            f"memory-backend-memfd,id=memory,size={get_memory_size_kib(memory_mib)}K,share=on",
            "-kernel", f"{GUEST_DIRECTORY}/vmlinuz", "-initrd", f"{GUEST_DIRECTORY}/initrd",
            "-append", KERNEL_COMMAND_LINE, "-serial", f"file:{self.directory}/console.log",
            "-qmp", f"unix:{self.directory}/monitor,server=on,wait=off",
            "-chardev", f"socket,id=agent,path={self.directory}/agent,server=on,wait=off",
            "-device", "virtio-serial-pci", "-device", "virtserialport,chardev=agent",
            *(argument.replace("{id}", f"disk{index}")
              for index, disk in enumerate(disks) for argument in disk)]


class MachineGroup:
    """Starts machines, which run_machines() kills at its end."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.machines: list[Machine] = []

    def start(self, disks: Sequence[Disk], **options: Any) -> Machine:
        """`options` are those of Machine. Returns before the guest has booted."""
        self.machines.append(Machine(self.directory, disks, **options))
        return self.machines[-1]

    def print_logs(self) -> None:
        """Prints the output of each QEMU and of its guest's console."""
        print(*(machine.read_logs() for machine in self.machines), sep="")


@contextmanager
def run_machines() -> Iterator[MachineGroup]:
    with tempfile.TemporaryDirectory(prefix="remora-qemu-") as directory:
        group = MachineGroup(Path(directory))
        try:
            yield group
        except BaseException:
            group.print_logs()
            raise
        finally:
            for machine in group.machines:
                machine.kill()
