"""Real libvirt daemons, each in its own namespaces, on the hosts of a deployment. Needs root."""

import fcntl
import json
import os
import shutil
import signal
import stat
import subprocess
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TextIO

from tests.qemu.machine import KERNEL_COMMAND_LINE, get_memory_size_kib, is_kvm_usable
from tests.qemu.protocols import GuestShell
from tests.support.cluster import BUILD_DIRECTORY, CommandError, Json
from tests.support.deployment import Deployment
from tests.support.hook_processes import kill_hook_processes, list_hook_processes
from tests.support.waiting import TIMEOUT_S, wait_until

DOMAIN_NAME = "vm"
MEMORY_MIB = 256
QEMU_GROUP_ID = 60002
# docs/qemu.md shows the same elements.
DISK_TEMPLATES = {
    "vhost-user": """
    <disk type='vhostuser' device='disk'>
      <driver name='qemu' type='raw'/>
      <source type='unix' path='/run/remora-libvirt/{volume}/vhost-user'>
        <reconnect enabled='yes' timeout='1'/>
      </source>
      <target dev='{target}' bus='virtio'/>
    </disk>""",
    "nbd": """
    <disk type='network' device='disk'>
      <driver name='qemu' type='raw' cache='none' discard='unmap'
              error_policy='{error_policy}'/>
      <source protocol='nbd'>
        <host transport='unix' socket='/run/remora-libvirt/{volume}/nbd'/>
      </source>
      <target dev='{target}' bus='virtio'/>
    </disk>"""}


def make_domain_xml(frontend: str, volume_names: Sequence[str], error_policy: str) -> str:
    """The guest sees the volumes as /dev/vdb, /dev/vdc and so on."""
    disks = "".join(DISK_TEMPLATES[frontend].format(volume=name, target=f"vd{letter}",
                                                    error_policy=error_policy)
                    for name, letter in zip(volume_names, "bcde"))
    # libvirt rounds <memory> to whole MiB, so the size that avoids QEMU's bug needs arguments.
    size = f"{get_memory_size_kib(MEMORY_MIB)}K"
    memory_arguments = "".join(f"<qemu:arg value='{argument}'/>" for argument in (
        "-object", f"memory-backend-memfd,id=memory,size={size},share=on", "-m", size,
        "-machine", "memory-backend=memory"))
    return f"""
<domain type='{"kvm" if is_kvm_usable() else "qemu"}'
        xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>{DOMAIN_NAME}</name>
  <uuid>{uuid.uuid4()}</uuid>
  <memory unit='MiB'>{MEMORY_MIB}</memory>
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
  <vcpu>2</vcpu>
  <os>
    <type arch='x86_64' machine='pc'>hvm</type>
    <kernel>/var/lib/guest/vmlinuz</kernel>
    <initrd>/var/lib/guest/initrd</initrd>
    <cmdline>{KERNEL_COMMAND_LINE}</cmdline>
  </os>
  <features><acpi/></features>
  <on_reboot>destroy</on_reboot>
  <devices>
    <disk type='file' device='disk'>
      <source file='/var/lib/guest/root.ext4'/><target dev='vda' bus='virtio'/><readonly/>
    </disk>{disks}
    <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
    <controller type='usb' model='none'/>
    <memballoon model='none'/>
  </devices>
  <qemu:commandline>{memory_arguments}</qemu:commandline>
</domain>"""


class LibvirtHost(GuestShell):
    """One hypervisor. As a GuestShell, it reaches the domain while that runs here."""

    def __init__(self, name: str, directory: Path, process_id: int) -> None:
        self.name = name
        self.uri = f"qemu+unix:///system?socket={directory}/libvirt-sock"
        self.root_directory = Path(f"/proc/{process_id}/root")
        self._directory = directory
        self._process_id = process_id

    def run_virsh(self, *arguments: str, stdin: str = "") -> str:
        result = subprocess.run(["virsh", "--connect", self.uri, *arguments], input=stdin,
                                capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode != 0:
            raise CommandError(result.stderr)
        return result.stdout.strip()

    def run_domain_command(self, command: str, *arguments: str, stdin: str = "") -> str:
        return self.run_virsh(command, DOMAIN_NAME, *arguments, stdin=stdin)

    def is_running(self) -> bool:
        return DOMAIN_NAME in self.run_virsh("list", "--name", "--state-running").split()

    def migrate_to(self, destination: "LibvirtHost", *options: str) -> None:
        self.run_domain_command("migrate", destination.uri, "--migrateuri",
                                f"unix://{destination._directory}/migration/socket", *options)

    def wait_for_agent(self, domain: str = DOMAIN_NAME) -> None:
        """libvirt waits only 5 s for the reply to its first request on a connection."""
        def is_responding() -> bool:
            try:
                return bool(self.call_agent("guest-ping", {}, domain) == {})
            except CommandError:
                return False
        wait_until(is_responding, description="the guest agent")

    def wait_for_metadata(self) -> None:
        wait_until(lambda: "previous_writer_id" in self.run_domain_command("dumpxml"),
                   description="the hook's background process to set the metadata")

    @contextmanager
    def block_background_process(self) -> Iterator[None]:
        """Delays the hook's virsh commands until the block ends."""
        with open(self._directory / "virsh.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            yield

    def call_agent(self, command: str, arguments: Json, domain: str = DOMAIN_NAME) -> Any:
        request = json.dumps({"execute": command, "arguments": arguments})
        return json.loads(self.run_virsh(
            "qemu-agent-command", domain, "--timeout", str(TIMEOUT_S), request))["return"]

    def kill_qemu(self) -> None:
        self._end_process(f"run/libvirt/qemu/{DOMAIN_NAME}.pid", "KILL")

    def kill_hook_processes(self) -> None:
        kill_hook_processes(self._directory / "state")

    def wait_for_follower_exit(self) -> None:
        """The monitor and the snapshot watcher remain, each with its proxy."""
        wait_until(lambda: list_hook_processes(self._directory / "state"),
                   lambda process_ids: len(process_ids) == 4, "the hook's follower to exit")

    @contextmanager
    def pause_hook_processes(self) -> Iterator[None]:
        def send_signal(signal_number: int) -> None:
            for process_id in list_hook_processes(self._directory / "state"):
                with suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)

        send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(signal.SIGCONT)

    def record_domain(self) -> None:
        """Runs the hook as remora-activate does."""
        subprocess.run([*self.make_command_prefix(), "remora", "libvirt-hook",
                        "record", "--pid-directory", self._directory / "state"],
                       input=self.run_domain_command("dumpxml"), text=True, check=True)

    def change_volume(self, command: str, volume_name: str) -> None:
        """Runs `remora domain add-volume` or `remove-volume`."""
        result = subprocess.run(
            [*self.make_command_prefix(), "remora", "domain", command, DOMAIN_NAME, volume_name,
             "--pid-directory", self._directory / "state"],
            capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode != 0:
            raise CommandError(result.stderr)

    def hide_processes(self) -> None:
        """Sets hidepid=2 on the /proc of this host's private mount and PID namespaces."""
        subprocess.run([*self._make_nsenter_command(),
                        "mount", "-o", "remount,hidepid=2", "/proc"], check=True)

    def restart_daemon(self, signal_name: str = "TERM") -> None:
        self._end_process("run/libvirtd.pid", signal_name)
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            try:
                return bool(self.run_virsh("version"))
            except CommandError:
                return False
        wait_until(is_ready, description=f"libvirtd on {self.name}")

    def make_command_prefix(self) -> list[str]:
        """Runs the command that follows it on this host."""
        return [*self._make_nsenter_command(), "env",
                f"PATH={self._directory}/bin:/usr/sbin:/usr/bin"]

    def signal_processes(self, signal_number: int, excluded_text: bytes = b"") -> None:
        """Signals each process of this host, unless its command line has `excluded_text`."""
        namespace = os.readlink(f"/proc/{self._process_id}/ns/pid_for_children")
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                if os.readlink(path / "ns/pid") == namespace and not (
                        excluded_text and excluded_text in (path / "cmdline").read_bytes()):
                    os.kill(int(path.name), signal_number)

    def _make_nsenter_command(self) -> list[str]:
        return ["nsenter", f"--pid=/proc/{self._process_id}/ns/pid_for_children",
                f"--mount=/proc/{self._process_id}/ns/mnt"]

    def _end_process(self, pid_file: str, signal_name: str) -> None:
        process_id = int((self.root_directory / pid_file).read_text())
        subprocess.run(["nsenter", f"--pid=/proc/{self._process_id}/ns/pid_for_children",
                        "sh", "-c", f"kill -{signal_name} {process_id}"], check=True)
        wait_until(lambda: not (self.root_directory / f"proc/{process_id}").exists(),
                   description=f"the process of {pid_file} to exit")


@contextmanager
def run_libvirt_host(deployment: Deployment, name: str, emulator: Path | None = None,
                     drivers: Sequence[str] = ("qemu",),
                     log: TextIO | None = None) -> Iterator[LibvirtHost]:
    """QEMU runs as libvirt-qemu, outside the group of the sockets, as on a packaged host."""
    host_directory = deployment.directory / name
    directory = host_directory / "libvirt"
    (directory / "migration").mkdir(parents=True)
    (directory / "bin").mkdir()
    if emulator:
        shutil.copy(emulator, directory / "bin/qemu-system-x86_64")
    for path in (deployment.directory, host_directory, host_directory / "run", directory):
        path.chmod(0o755)
    (host_directory / "run/guests").chmod(stat.S_ISGID | 0o751)
    os.chown(directory / "migration", 0, QEMU_GROUP_ID)
    (directory / "migration").chmod(stat.S_ISGID | 0o770)
    # When process 1 of the PID namespace ends, the kernel kills libvirtd and every QEMU.
    with subprocess.Popen(
            ["unshare", "--mount", "--uts", "--pid", "--mount-proc", "--kill-child",
             Path(__file__).with_name("libvirt_host.sh"), directory, name,
             deployment.get_machine(name).directory, str(QEMU_GROUP_ID),
             BUILD_DIRECTORY / "remora", *drivers],
            stdin=subprocess.DEVNULL, stderr=log) as process:
        host = LibvirtHost(name, directory, process.pid)
        try:
            yield host
        finally:
            for path in host.root_directory.glob("var/log/libvirt/qemu/*.log"):
                print(f"--- {name}: {path.name}", path.read_text()[-2000:], sep="\n", file=log)
            process.kill()
