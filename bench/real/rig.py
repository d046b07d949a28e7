"""Hosts on one machine, each with its own flash device and its own 25 Gbit/s link.

Requires run_isolated(), whose network namespace is the switch, and which deletes everything.
"""

import json
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from bench.commands import BenchmarkError, check_exit_status, make_command, run_command
from bench.real.cores import HOST_COUNT, CoreLayout, make_pinned_command
from bench.real.isolation import PRIVATE_DIRECTORY

HOSTS = [f"host{index}" for index in range(HOST_COUNT)]
SWITCH_ADDRESS = "10.201.0.1"
CLUSTER_DIRECTORY = PRIVATE_DIRECTORY / "cluster"
# The burst must exceed one 64 KiB GSO packet, or tbf segments it.
LINK_QUEUE = "root tbf rate 25gbit burst 96kb limit 4mb"


def get_address(host: str) -> str:
    return f"10.201.0.{10 + HOSTS.index(host)}"


def get_device_directory(host: str) -> Path:
    return PRIVATE_DIRECTORY / "devices" / host


def make_host_command(host: str, cores: Sequence[int], command: Sequence[str]) -> list[str]:
    return make_command("nsenter", f"--net=/run/netns/{host}", *make_pinned_command(cores, command))


class LineProcess:
    """A child process that exchanges lines on stdin and stdout."""

    def __init__(self, command: Sequence[str]) -> None:
        self.process: Any = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def write_line(self, line: str = "") -> None:
        self.process.stdin.write(line + "\n")

    def read_line(self) -> str:
        if line := self.process.stdout.readline():
            return str(line).strip()
        check_exit_status(self.process.args, self.process.wait())
        raise BenchmarkError(f"{self.process.args} closed its stdout")


def create_network() -> None:
    commands = ["ip link set lo up",
                "ip link add switch mtu 9000 up type bridge",
                f"ip address add {SWITCH_ADDRESS}/24 dev switch",
                "sysctl --ignore net.bridge.bridge-nf-call-iptables=0"]
    for host in HOSTS:
        commands += [f"ip netns add {host}",
                     f"ip link add {host} mtu 9000 type veth peer name eth0 mtu 9000 netns {host}",
                     f"ip link set {host} master switch up",
                     f"ip -n {host} address add {get_address(host)}/24 dev eth0",
                     f"ip -n {host} link set eth0 up",
                     f"ip -n {host} link set lo up",
                     f"tc -n {host} qdisc add dev eth0 {LINK_QUEUE}",
                     f"tc qdisc add dev {host} {LINK_QUEUE}"]
    for command in commands:
        run_command(command.split())


class Devices:
    """Mounts a flash file system at get_device_directory() of each host in `sizes_bytes`."""

    def __init__(self, rig_path: Path, layout: CoreLayout, sizes_bytes: dict[str, int],
                 delays: str) -> None:
        self.servers = []
        hosts = list(sizes_bytes)
        for index, core in enumerate(layout.devices[:len(hosts)]):
            command = make_command(rig_path, f"devices --core {core} --delays {delays}")
            for host in hosts[index::len(layout.devices)]:
                get_device_directory(host).mkdir(parents=True)
                command += ["--mount", str(get_device_directory(host)), str(sizes_bytes[host])]
            self.servers.append(LineProcess(make_pinned_command(layout.get_host_cores(), command)))
        self.get_counters()

    def get_counters(self) -> dict[str, dict[str, int]]:
        """By host."""
        for server in self.servers:
            server.write_line()
        return {Path(directory).name: counters for server in self.servers
                for directory, counters in json.loads(server.read_line()).items()}
