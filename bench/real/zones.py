"""Moves the rig's last three hosts to a second switch, behind a link with a delay."""

import subprocess

from bench.commands import run_command
from bench.real.cores import CoreLayout, make_pinned_command
from bench.real.isolation import PRIVATE_DIRECTORY
from bench.real.rig import HOSTS
from bench.real.shape import OTHER_HOSTS
from tests.support.waiting import wait_until

# Of the hosts' routes. wirefilter carries no jumbo frames.
MTU_BYTES = 1500
SWITCHES = ("switch", "far-switch")


def separate_zones(round_trip_ms: float, layout: CoreLayout) -> list[subprocess.Popen[bytes]]:
    """Requires create_network(). etcd and the placement service stay in the first zone.

    The link works while the caller keeps the result.
    """
    commands = ["ip link add far-switch up type bridge", f"ip link set switch mtu {MTU_BYTES}"]
    for switch in SWITCHES:
        commands += [f"ip tuntap add {switch}-tap mode tap",
                     f"ip link set {switch}-tap master {switch} txqueuelen 10000 up"]
    commands += [f"ip -n {host} link set eth0 mtu {MTU_BYTES}" for host in HOSTS]
    commands += [f"ip link set {host} master far-switch" for host in OTHER_HOSTS]
    for command in commands:
        run_command(command.split())

    def start_process(command: str) -> None:
        # wirefilter ends when its stdin closes.
        processes.append(subprocess.Popen(
            make_pinned_command(layout.get_host_cores(), command.split()),
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))

    processes: list[subprocess.Popen[bytes]] = []
    # wirefilter's pipe mode loses its framing under load, so it connects to two sockets.
    near_path, far_path = (PRIVATE_DIRECTORY / switch for switch in SWITCHES)
    for path in (near_path, far_path):
        start_process(f"vde_plug tap://{path.name}-tap switch://{path}")
        wait_until((path / "ctl").exists)
    start_process(f"wirefilter -d {round_trip_ms / 2} -v {near_path}:{far_path}")
    return processes
