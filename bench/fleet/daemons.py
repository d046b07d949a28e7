"""Joins, starts and kills a machine's daemons, which are configured as in docs/deployment.md."""

import argparse
import dataclasses
import getpass
import os
import resource
import shlex
import shutil
import signal
import ssl
import subprocess
import tempfile
import tomllib
from pathlib import Path

from bench.commands import make_command, run_remora
from bench.fleet.machine import Machine, fetch_metrics
from tests.support.waiting import wait_until

CONFIG_NAMES = {"etcd": "etcd.env", "placement": "placement.toml", "node": "node.toml"}
FIRST_HOST_PORT = 7400
HTTP_PORT_OFFSET = 2000
PLACEMENT_HTTP_PORT = 9399


@dataclasses.dataclass
class Daemon:
    kind: str
    config_path: Path

    @property
    def log_path(self) -> Path:
        return self.config_path.with_suffix(".log")

    def find_pid(self) -> int | None:
        """Returns None unless the process runs."""
        try:
            pid = int(self.config_path.with_suffix(".pid").read_text())
            return pid if Path(f"/proc/{pid}/fd/2").samefile(self.log_path) else None
        except (OSError, ValueError):  # A power cut can leave the file empty.
            return None

    def start_process(self, remora_path: Path) -> None:
        is_etcd = self.kind == "etcd"
        command = make_command(remora_path, self.kind, "--config", self.config_path)
        with self.log_path.open("a") as log:
            process = subprocess.Popen(
                ["etcd"] if is_etcd else command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=os.environ | (self._read_etcd_environment() if is_etcd else {}))
        self.config_path.with_suffix(".pid").write_text(str(process.pid))

    def get_http_url(self) -> str:
        return f"http://{tomllib.loads(self.config_path.read_text())['http_address']}"

    def fetch_metrics(self) -> dict[str, float]:
        if self.kind != "etcd":
            return fetch_metrics(self.get_http_url())
        environment = self._read_etcd_environment()
        context = ssl.create_default_context(cafile=environment["ETCD_TRUSTED_CA_FILE"])
        context.load_cert_chain(environment["ETCD_CERT_FILE"], environment["ETCD_KEY_FILE"])
        return fetch_metrics(environment["ETCD_ADVERTISE_CLIENT_URLS"], context)

    def is_leader(self) -> bool:
        series = "etcd_server_is_leader" if self.kind == "etcd" else "remora_placement_leader"
        return self.fetch_metrics().get(series) == 1

    def _read_etcd_environment(self) -> dict[str, str]:
        return dict(line.split("=", 1) for line in shlex.split(self.config_path.read_text()))


def list_daemons(machine: Machine) -> list[Daemon]:
    return [Daemon(kind, path) for kind, name in CONFIG_NAMES.items()
            for path in sorted(machine.directory.glob(f"*/{name}"))]


def start_daemons(machine: Machine) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for daemon in list_daemons(machine):
        if daemon.find_pid() is None:
            daemon.start_process(machine.remora_path)


def kill_daemons(machine: Machine, options: argparse.Namespace) -> None:
    """Sends SIGKILL to this machine's daemons."""
    pids = [pid for daemon in list_daemons(machine)
            if (pid := daemon.find_pid()) and (not options.leaders or daemon.is_leader())]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(daemon.find_pid() not in pids for daemon in list_daemons(machine)),
               description="the daemons to exit")
    machine.record_sample("killed_daemon_count", len(pids))


def join_daemon(machine: Machine, kind: str, credentials: Path, arguments: str,
                *suffix: object) -> None:
    """The daemon's directory gets the name of `credentials`."""
    run_remora(machine.remora_path, f"join {kind}", credentials, *arguments.split(), *suffix,
               "--user", getpass.getuser(), "--cluster", machine.directory / credentials.name)


def issue_credentials(machine: Machine, options: argparse.Namespace) -> None:
    """Writes the hosts' credentials to `credentials`. Run it on one machine of `join-control`."""
    for name in options.hosts:
        machine.run_remora(f"cluster issue host {name} --output",
                           machine.directory / "credentials" / name)


def join_control(machine: Machine, options: argparse.Namespace) -> None:
    """Sets up and starts the etcd member and the placement instance that have this machine's IP."""
    shutil.copytree(options.authority, machine.administrator_directory)
    config = tomllib.loads((options.authority / "cluster.toml").read_text())
    for kind, suffix in [("etcd", ["--data-directory", options.data_directory / "etcd"]),
                         ("placement", ["--http-address", f"{options.ip}:{PLACEMENT_HTTP_PORT}",
                                        # Volumes have real sizes, but little data.
                                        "--max-overcommit", "1000000000"])]:
        for endpoint in config[f"{kind}_endpoints"]:
            if endpoint.startswith(f"{options.ip}:"):
                with tempfile.TemporaryDirectory() as directory:
                    credentials = Path(directory, kind)
                    machine.run_remora(f"cluster issue {kind} --output", credentials)
                    join_daemon(machine, kind, credentials, f"--address {endpoint}", *suffix)
                start_daemons(machine)


def join_hosts(machine: Machine, options: argparse.Namespace) -> None:
    """Sets up this machine's hosts."""
    shutil.copytree(options.authority, machine.administrator_directory)
    for port, name in enumerate(options.hosts, FIRST_HOST_PORT):
        join_daemon(machine, "host", options.credentials / name,
                    f"--address {options.ip}:{port} --capacity {options.capacity} "
                    f"--http-address {options.ip}:{port + HTTP_PORT_OFFSET}",
                    "--domain", options.domain, "--data-directory", options.data_directory / name,
                    "--runtime-directory", machine.directory / name / "run",
                    *(["--zone", options.zone] if options.zone else []))
