"""A deployment with three etcd members, two placement instances and two zones."""

import os
import shutil
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from tests.support.cluster import (CRASH_PATTERN, MIB, READY_MESSAGE, Cluster, CommandError, Json,
                                   install_program)
from tests.support.deployment import Deployment
from tests.support.guest import run_tool
from tests.support.keeper import list_keeper_ids
from tests.support.network import Firewall
from tests.support.volatile_disk import VolatileDisk
from tests.support.waiting import wait_until

ETCD_NAMES = ["etcd0", "etcd1", "etcd2"]
PLACEMENT_NAMES = ["placement0", "placement1"]
HOST_NAMES = [f"host{index}" for index in range(7)]
PROCESS_NAMES = ETCD_NAMES + PLACEMENT_NAMES + HOST_NAMES
ZONE_COUNT = 2
HTTP_PORT_OFFSET = 2000
FILE_SYSTEM_OVERHEAD_BYTES = 256 * MIB


class DeployedCluster(Cluster):
    """Operates a Deployment through the interface of a dev cluster."""

    def __init__(self, directory: Path, program: Path, firewall: Firewall) -> None:
        super().__init__(directory / "administrator", install_program(program, directory))
        self.group_ids = firewall.group_ids
        self.deployment = Deployment(directory)
        self.deployment.program = self._program
        self.deployment.administrator = self
        self.disks: dict[str, VolatileDisk] = {}  # By host.
        # A disk's servers end with the thread that has started them.
        self._disk_executor = ThreadPoolExecutor(len(HOST_NAMES))
        self._commands: dict[str, list[str | Path]] = {}
        self._config_paths: dict[str, Path] = {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def deploy(self, capacity_bytes: int, has_volatile_disks: bool, cleanup: ExitStack) -> None:
        deployment = self.deployment
        addresses = {name: deployment.reserve_address() for name in PROCESS_NAMES}
        self.run(f"cluster init --etcd {','.join(addresses[name] for name in ETCD_NAMES)} "
                 f"--placement {','.join(addresses[name] for name in PLACEMENT_NAMES)}")
        for host in HOST_NAMES if has_volatile_disks else []:
            self.disks[host] = VolatileDisk(deployment.directory / host / "disk",
                                            capacity_bytes * 2 + FILE_SYSTEM_OVERHEAD_BYTES)
            cleanup.callback(self.disks[host].detach)
            self._mount_disk(host, is_new=True)
        cleanup.callback(self.stop)

        for name in ETCD_NAMES:
            path = deployment.join(name, "etcd", deployment.issue("etcd"), f"--address "
                                   f"{addresses[name]} --data-directory {self._get_store(name)}")
            self._add_process(name, path, ["sh", "-ac", '. "$0"; exec etcd', path])
        for name in PLACEMENT_NAMES:
            path = deployment.join(name, "placement", deployment.issue("placement"),
                                   f"--address {addresses[name]}")
            _set_keys(path, max_overcommit=None, replacement_delay_seconds="3")
            self._add_process(name, path, [self._program, "placement", "--config", path])
        for name in HOST_NAMES:
            path = deployment.join(
                name, "host", deployment.issue(f"host {name}"),
                f"--address {addresses[name]} --domain rack-{name} --capacity {capacity_bytes} "
                f"--data-directory {self._get_store(name)} "
                f"--runtime-directory {deployment.directory / name / 'run'}")
            _set_keys(path, copy_rate_min='"8MiB"', copy_rate_max='"8MiB"', io_thread_count="2",
                      scrub_period_seconds="30")
            self._add_process(name, path, [self._program, "node", "--config", path])
        for name in HOST_NAMES:
            self._wait_until_ready(name, 0)

    def set_zones(self) -> None:
        """Takes effect at each host's next start."""
        for index, host in enumerate(HOST_NAMES):
            _set_keys(self._config_paths[host], zone=f'"zone{index % ZONE_COUNT}"')

    def run_as_text(self, command: str, group_id: int | None = None) -> str:
        if command.startswith("metadata "):
            command += f" --config {self._config_paths[PLACEMENT_NAMES[0]]}"
        return super().run_as_text(command, group_id)

    def get_program(self) -> Path:
        return self._program

    def get_processes(self) -> dict[str, Json]:
        return {name: {"pid": process.pid, "config_path": self._config_paths[name],
                       "data_directory": self._get_store(name),
                       "state": "running" if process.poll() is None else "stopped"}
                for name, process in self._processes.items()}

    def get_metrics_url(self, host: str) -> str:
        address = tomllib.loads(self._config_paths[host].read_text())["listen_address"]
        ip_address, port = address.split(":")
        return f"http://{ip_address}:{int(port) + HTTP_PORT_OFFSET}/metrics"

    def read_log(self, name: str) -> str:
        return self.deployment.read_log(name)

    def kill(self, *names: str) -> None:
        self._stop_processes(names, signal.SIGKILL)

    def pause(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGCONT)

    def wipe(self, host: str) -> None:
        shutil.rmtree(self._get_store(host))

    def restart(self, *names: str) -> None:
        self._stop_processes([name for name in names if name not in self._stopped_names],
                             signal.SIGTERM)
        ready_counts = [self.read_log(name).count(READY_MESSAGE) for name in names]
        for name in names:
            self._start_process(name)
        for name, ready_count in zip(names, ready_counts):
            if name in HOST_NAMES:
                self._wait_until_ready(name, ready_count)

    def cut_power(self, *hosts: str) -> None:
        """Kills the daemons and keepers, and drops unsynced writes and the runtime directories."""
        for host in hosts:
            self._processes[host].send_signal(signal.SIGSTOP)
        for host in hosts:
            if host in self.disks:
                self.disks[host].drop_unflushed_writes()
        self.kill(*hosts)
        for host in hosts:
            self._kill_keepers(host)
            shutil.rmtree(self.deployment.directory / host / "run")
            if host in self.disks:
                self.disks[host].detach()
                self._mount_disk(host, is_new=False)

    def grant_etcd_access(self) -> None:
        def try_grant() -> str:
            try:
                self.run("cluster grant-etcd-access")
            except CommandError as error:
                return str(error)
            return ""
        wait_until(try_grant, lambda error: not error, "etcd's access control")

    def stop(self) -> None:
        self.kill(*self._processes)
        for host in set(HOST_NAMES) & set(self._processes):
            self._kill_keepers(host)

    def find_crashes(self) -> list[str]:
        return ([f"{name} exited by itself" for name in sorted(self._crashed_names)]
                + [f"{name}: {line}" for name in self._processes
                   for line in self.read_log(name).splitlines() if CRASH_PATTERN.search(line)])

    def _get_store(self, name: str) -> Path:
        return self.deployment.directory / name / "data" / "store"

    def _mount_disk(self, host: str, is_new: bool) -> None:
        self._disk_executor.submit(self.disks[host].attach).result()
        if is_new:
            self._get_store(host).parent.mkdir()
            run_tool("mkfs.ext4", "-q", "-b", "4096", self.disks[host].device)
        self.disks[host].mount(self._get_store(host).parent)

    def _add_process(self, name: str, config_path: Path, command: list[str | Path]) -> None:
        self._config_paths[name], self._commands[name] = config_path, command
        self._start_process(name)

    def _start_process(self, name: str) -> None:
        with open(self.deployment.directory / f"{name}.log", "ab") as log:
            self._processes[name] = subprocess.Popen(self._commands[name], stdout=log, stderr=log,
                                                     group=self.group_ids[name])
        self._stopped_names.discard(name)

    def _stop_processes(self, names: list[str] | tuple[str, ...], signal_number: int) -> None:
        self._record_crashes(names)
        self._stopped_names.update(names)
        for name in names:
            self._processes[name].send_signal(signal_number)
        for name in names:
            wait_until(lambda: self._processes[name].poll() is not None,
                       description=f"{name} to exit")

    def _kill_keepers(self, host: str) -> None:
        for process_id in list_keeper_ids(self.deployment, host):
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: not list_keeper_ids(self.deployment, host))

    def _wait_until_ready(self, host: str, previous_ready_count: int) -> None:
        def is_ready() -> bool:
            assert self._processes[host].poll() is None, f"{host} exited during its start"
            return self.read_log(host).count(READY_MESSAGE) > previous_ready_count
        wait_until(is_ready, description=f"{host} to be ready")


def _set_keys(path: Path, **values: str | None) -> None:
    """A value of None removes its key from the TOML file."""
    lines = [line for line in path.read_text().splitlines() if line.split(" ")[0] not in values]
    lines += [f"{key} = {value}" for key, value in values.items() if value is not None]
    path.write_text("\n".join(lines) + "\n")
