"""A dev cluster on the rig. It uses only the CLI, the configuration and the metrics of a build."""

import collections
import json
import re
import urllib.request
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.commands import DATA_TIMEOUT_S, make_command, run_command, run_remora
from bench.real.cores import CoreLayout, ThreadPinner, format_cores, make_pinned_command
from bench.real.rig import (CLUSTER_DIRECTORY, HOSTS, SWITCH_ADDRESS, get_address,
                            get_device_directory, make_host_command)
from bench.systems import is_fully_replicated
from tests.support.waiting import TIMEOUT_S, wait_until

HTTP_PORT = 9400
UNIT_PATH = Path(__file__).parents[2] / "packaging/debian/remora.remora-node.service"
METRIC_PATTERN = re.compile(r"^remora_(\w+)\{(.*)\} (\S+)$", re.MULTILINE)
# An argument of a build that sets a key in each host's configuration.
SETTING_PATTERN = re.compile(r"([a-z_]+)=(true|false|\d+)")
# A thread's name loses its index.
SUFFIX_PATTERN = re.compile(r'\b(?:(?:cause|le|operation)="([^"]+)|thread="([a-z]+))')


def get_metrics(host: str) -> dict[str, float]:
    """Sums over all labels but SUFFIX_PATTERN's. Their sorted values are suffixes: `name:read`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{get_address(host)}:{HTTP_PORT}/metrics", timeout=TIMEOUT_S) as reply:
        text = reply.read().decode()
    metrics: dict[str, float] = collections.defaultdict(float)
    for name, labels, value in METRIC_PATTERN.findall(text):
        suffixes = sorted(map("".join, SUFFIX_PATTERN.findall(labels)))
        metrics[":".join([name, *suffixes])] += float(value)
    return metrics


def update_configuration(host: str, settings: Mapping[str, object]) -> None:
    """A value of None selects the daemon's default."""
    path = CLUSTER_DIRECTORY / "config" / f"{host}.toml"
    lines = [line for line in path.read_text().splitlines() if line.split(" ")[0] not in settings]
    lines += [f"{key} = {json.dumps(value)}" for key, value in settings.items()
              if value is not None]
    path.write_text("\n".join(lines) + "\n")


def read_unit_capabilities() -> list[str]:
    """Returns those that the shipped systemd unit gives the daemon, in the form `sys_nice`."""
    lines = re.findall(r"^AmbientCapabilities=.*", UNIT_PATH.read_text(), re.MULTILINE)
    return re.findall(r"cap_(\w+)", " ".join(lines).lower())


class RigCluster:
    def __init__(self, cli_path: Path, layout: CoreLayout, capacities_bytes: Mapping[str, int],
                 init_arguments: Sequence[str], is_privileged: bool) -> None:
        self.cli_path = cli_path
        self.layout = layout
        self.capabilities = read_unit_capabilities() if is_privileged else []
        # Release 0.4.1 lacks the setting, so pin_io_threads() does the same from outside.
        self.has_reserved_cores = "--reserved-cores" in run_command(
            make_command(cli_path, "dev init --help"))
        settings = {match[1]: json.loads(match[2])
                    for match in map(SETTING_PATTERN.fullmatch, init_arguments) if match}
        init_arguments = [word for word in init_arguments if not SETTING_PATTERN.fullmatch(word)]
        # The balancer waits for the replacement delay too. It would even out the stores.
        self.run_cli(
            f"dev init --nodes {len(HOSTS)} --preallocate --capacity 32MiB "
            f"--replacement-delay 3600 --address etcd={SWITCH_ADDRESS}:2379 "
            f"--address placement={SWITCH_ADDRESS}:7399",
            *(f"--address={host}={get_address(host)}:7400" for host in HOSTS), *init_arguments)
        for host, reserved_cores in zip(HOSTS, layout.reserved):
            update_configuration(host, {"capacity": capacities_bytes[host],
                                        "data_directory": str(get_device_directory(host)),
                                        "http_address": f"{get_address(host)}:{HTTP_PORT}",
                                        **settings})
            if reserved_cores or not any("--io-threads" in word for word in init_arguments):
                update_configuration(host, {"io_thread_count": len(reserved_cores) or None})
            if reserved_cores and self.has_reserved_cores:
                update_configuration(host, {"reserved_cores": format_cores(reserved_cores)})
        self._restart_service("etcd")
        self.restart_hosts()

    def run_cli(self, arguments: str, *suffix: object) -> Any:
        return run_remora(self.cli_path, arguments, *suffix, "--cluster", CLUSTER_DIRECTORY)

    def restart_hosts(self) -> None:
        """Stops the placement service meanwhile, which would replace a spare that starts late."""
        self.run_cli("dev kill placement")
        commands = [make_host_command(host, self.layout.shared + reserved_cores,
                                      self._make_restart_command(host))
                    for host, reserved_cores in zip(HOSTS, self.layout.reserved)]
        with ThreadPoolExecutor(len(commands)) as executor:
            list(executor.map(run_command, commands))
        wait_until(lambda: all(get_metrics(host)["store_capacity_bytes"] for host in HOSTS),
                   description="every store to open", timeout_s=DATA_TIMEOUT_S)
        self._restart_service("placement")

    def wait_for_copies(self, name: str) -> None:
        wait_until(lambda: is_fully_replicated(self.run_cli(f"volume show {name}")),
                   description=f"complete copies of volume {name}", timeout_s=DATA_TIMEOUT_S)

    def get_host_pids(self) -> dict[str, int]:
        return {entry["name"]: entry["pid"] for entry in self.run_cli("dev status")["processes"]
                if entry["name"] in HOSTS}

    def pin_io_threads(self) -> None:
        if self.has_reserved_cores:
            return
        pids = self.get_host_pids()
        for host, reserved_cores in zip(HOSTS, self.layout.reserved):
            if named_cores := {f"io{index}": core for index, core in enumerate(reserved_cores)}:
                ThreadPinner(pids[host], named_cores, self.layout.shared).start_pinning()

    def _restart_service(self, name: str) -> None:
        run_command(make_pinned_command(self.layout.shared, self._make_restart_command(name)))

    def _make_restart_command(self, names: str) -> list[str]:
        return make_command(
            "setpriv", "--bounding-set=" + ",+".join(["-all", *self.capabilities]),
            *make_command(self.cli_path, f"dev restart {names} --cluster", CLUSTER_DIRECTORY))
