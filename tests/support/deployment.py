"""A cluster that is set up as docs/deployment.md describes, with a directory for each machine."""

import getpass
import os
import pwd
import shutil
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from tests.support.cluster import (BUILD_DIRECTORY, CRASH_PATTERN, READY_MESSAGE, Cluster,
                                   CommandError)
from tests.support.processes import pause_process
from tests.support.waiting import wait_until

# etcd compares a peer's source address with its certificate, and on loopback that is always this.
IP_ADDRESS = "127.0.0.1"
HOST_OPTIONS = "--capacity 256MiB --thin"


class Deployment:
    """Runs the daemons as the systemd units do. Each has a machine of its own, with its name."""

    program = BUILD_DIRECTORY / "remora"

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.host_user = getpass.getuser()  # Only root can select another one.
        self.host_options = HOST_OPTIONS
        self.administrator = Cluster(directory / "administrator", self.program)
        self.host_addresses: dict[str, str] = {}  # Of hosts that do not use IP_ADDRESS.
        self._commands: dict[str, list[str | Path]] = {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._log_offsets: dict[str, int] = {}  # Where the newest process's output starts.
        self._reservations: list[socket.socket] = []

    def reserve_address(self) -> str:
        """Reserves a free port, and etcd's peer port after it, against other deployments.

        A daemon's HTTP port is 2000 higher, and so outside the range.
        """
        for port in range(20000, 22000, 2):
            reservation = socket.socket(socket.AF_UNIX)
            try:
                reservation.bind(f"\0remora-test-port-{port}")
                for probed_port in (port, port + 1):
                    socket.create_server((IP_ADDRESS, probed_port)).close()
            except OSError:
                reservation.close()
                continue
            self._reservations.append(reservation)
            return f"{IP_ADDRESS}:{port}"
        raise RuntimeError("no port from 20000 to 21999 is free")

    def get_machine(self, name: str) -> Cluster:
        return Cluster(self.directory / name / "etc", self.program)

    def issue(self, subject: str) -> Path:
        output_directory = Path(tempfile.mkdtemp(prefix="credentials-", dir=self.directory))
        self.administrator.run(f"cluster issue {subject} --output {output_directory}")
        return output_directory

    def export(self, certificate_name: str) -> Path:
        output_directory = Path(tempfile.mkdtemp(prefix="credentials-", dir=self.directory))
        self.administrator.run(f"cluster export {certificate_name} --output {output_directory}")
        return output_directory

    def install_credentials(self, *names: str) -> None:
        """Updates the named machines, or all."""
        for name in names or self._commands:
            certificate_name = name if name.startswith("host") else name.rstrip("0123456789")
            self.get_machine(name).run(f"cluster install {self.export(certificate_name)}")

    def join(self, name: str, kind: str, credentials: Path, options: str,
             user: str = getpass.getuser()) -> Path:
        """Returns the daemon's configuration file."""
        return Path(self.get_machine(name).run(
            f"join {kind} {credentials} --user {user} {options}")["config_path"])

    def add_etcd_member(self, name: str, address: str) -> None:
        path = self.join(name, "etcd", self.issue("etcd"),
                         f"--address {address} --data-directory {self.directory / name / 'data'}")
        # Each start reads the file again, as with EnvironmentFile=.
        self.start(name, ["sh", "-ac", '. "$0"; exec etcd', path])

    def add_placement(self, name: str, address: str, options: str = "") -> None:
        path = self.join(name, "placement", self.issue("placement"),
                         f"--address {address} {options}")
        self.start(name, [self.program, "placement", "--config", path])

    def get_host_options(self, name: str) -> str:
        root = self.directory / name
        address = self.host_addresses.get(name) or self.reserve_address()
        return (f"--address {address} --domain rack-{name} {self.host_options} "
                f"--data-directory {root / 'data'} --runtime-directory {root / 'run'}")

    def start_host(self, name: str, options: str = "") -> None:
        path = self.join(name, "host", self.issue(f"host {name}"),
                         f"{self.get_host_options(name)} {options}", self.host_user)
        prefix = []
        if self.host_user != getpass.getuser():
            (self.directory / name / "run").mkdir()
            shutil.chown(self.directory / name / "run", self.host_user)
            for directory in (self.directory, self.directory / name, self.directory / name / "run"):
                directory.chmod(0o755)
            # The capability is for a build directory that is closed to other users.
            prefix = ["setpriv", f"--reuid={self.host_user}", "--clear-groups",
                      f"--regid={pwd.getpwnam(self.host_user).pw_gid}",
                      "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        self.start(name, [*prefix, self.program, "node", "--config", path])

    def add_host(self, name: str, options: str = "") -> None:
        self.start_host(name, options)
        self.wait_until_up(name)

    def wait_until_up(self, host: str) -> None:
        """Waits until the newest process is ready, and then until the placement service sees it.

        Before that, `is_up` may describe a killed process, or one whose stores are not open.
        """
        def is_up() -> bool:
            assert self._processes[host].poll() is None, self.read_log(host)
            if READY_MESSAGE not in self.read_log(host)[self._log_offsets[host]:]:
                return False
            with suppress(CommandError):
                return bool(self.administrator.get_host(host)["is_up"])
            return False
        wait_until(is_up, description=f"{host} to be up")

    def start(self, name: str, command: list[str | Path] | None = None,
              group_id: int | None = None) -> None:
        """Without `command`, repeats the last one."""
        self._commands[name] = command or self._commands[name]
        with open(self.directory / f"{name}.log", "ab") as log:
            self._log_offsets[name] = len(self.read_log(name))
            self._processes[name] = subprocess.Popen(self._commands[name], stdout=log, stderr=log,
                                                     group=group_id)

    def pause(self, name: str) -> None:
        """Returns once every thread has stopped."""
        pause_process(self._processes[name].pid)
        os.waitid(os.P_PID, self._processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGCONT)

    def kill(self, name: str) -> None:
        with self._processes.pop(name) as process:
            process.kill()

    def terminate(self, name: str) -> None:
        """Returns once the process has exited."""
        with self._processes.pop(name) as process:
            process.terminate()

    def restart(self, name: str, group_id: int | None = None) -> None:
        self.kill(name)
        self.start(name, group_id=group_id)

    def reload_host(self, name: str) -> None:
        self._log_offsets[name] = len(self.read_log(name))
        self._processes[name].send_signal(signal.SIGHUP)
        self.wait_until_up(name)

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def stop(self) -> None:
        """Fails if a daemon has crashed."""
        exited_names = [name for name, process in self._processes.items()
                        if process.poll() is not None]
        for name in list(self._processes):
            self.kill(name)
        for reservation in self._reservations:
            reservation.close()
        for name in self._commands:
            print(f"--- {name}", self.read_log(name)[-3000:], sep="\n")
        assert not exited_names
        assert not [name for name in self._commands if CRASH_PATTERN.search(self.read_log(name))]


@contextmanager
def create_deployment() -> Iterator[Deployment]:
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="remora-test-"))
        deployment = Deployment(Path(directory))
        stack.callback(deployment.stop)
        yield deployment


def start_cluster(deployment: Deployment, etcd_count: int = 1, placement_count: int = 1,
                  host_count: int = 3, placement_options: str = "") -> None:
    """Starts etcdN, placementN and hostN."""
    etcd_addresses = [deployment.reserve_address() for _ in range(etcd_count)]
    placement_addresses = [deployment.reserve_address() for _ in range(placement_count)]
    deployment.administrator.run(f"cluster init --etcd {','.join(etcd_addresses)} "
                                 f"--placement {','.join(placement_addresses)}")
    for index, address in enumerate(etcd_addresses):
        deployment.add_etcd_member(f"etcd{index}", address)
    for index, address in enumerate(placement_addresses):
        deployment.add_placement(f"placement{index}", address, placement_options)
    for index in range(host_count):
        deployment.add_host(f"host{index}")
