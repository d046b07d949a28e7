"""Times what remora adds to OpenStack's operations: the drivers' calls, and the libvirt hook.

Needs root and build/guest, but not OpenStack.
"""

import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from tests.qemu.libvirt import DISK_TEMPLATES, LibvirtHost, make_domain_xml, run_libvirt_host
from tests.support.cluster import BUILD_DIRECTORY, MIB, REPOSITORY_DIRECTORY
from tests.support.deployment import create_deployment, start_cluster

sys.path.append(str(REPOSITORY_DIRECTORY / "integrations/openstack"))
from remora_openstack.cli import Cli  # noqa: E402
from remora_openstack.volume_store import VolumeSpec, VolumeStore  # noqa: E402

REPETITION_COUNT = 8
durations_ms: dict[str, list[float]] = defaultdict(list)


@contextmanager
def record_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    durations_ms[name].append((time.monotonic() - start_time) * 1000)


def log_hook_durations(host: LibvirtHost, log_path: Path) -> None:
    path = host.root_directory / "etc/libvirt/hooks/qemu.d/remora"
    path.write_text(path.read_text().replace("exec remora", "start=$(date +%s%N); remora").replace(
        " ;;", f" || exit; echo $(($(date +%s%N) - start)) >>{log_path} ;;"))


def measure_volume_calls(store: VolumeStore, image_path: Path) -> None:
    image_path.write_bytes(b"x" * 4 * MIB)
    store.clone_image("a", VolumeSpec("boot", 1, {}), lambda: nullcontext(str(image_path)))
    for index in range(REPETITION_COUNT):
        with record_duration("create"):
            store.create_volume(VolumeSpec(f"new{index}", 1, {}))
        with record_duration("clone an image"):
            store.clone_image("a", VolumeSpec(f"boot{index}", 1, {}), lambda: nullcontext(""))
        with record_duration("clone a volume"):
            store.clone_volumes({f"boot{index}": VolumeSpec(f"copy{index}", 1, {})})


def measure_guest_calls(store: VolumeStore, hosts: list[LibvirtHost], log_path: Path) -> None:
    hosts[0].run_virsh("create", "/dev/stdin", stdin=make_domain_xml("nbd", ["boot"], "stop"))
    hosts[0].wait_for_agent()
    for index in range(REPETITION_COUNT):
        name, source, destination = f"new{index}", hosts[index % 2], hosts[1 - index % 2]
        with record_duration("attach"):
            with record_duration("attach, in Cinder"):
                store.connect_host(name, source.name, [])
            source.change_volume("add-volume", name)
        source.run_domain_command("attach-device", "/dev/stdin", stdin=DISK_TEMPLATES["nbd"].format(
            volume=name, target=f"vd{chr(ord('c') + index)}", error_policy="stop"))
        log_path.write_text("")
        source.migrate_to(destination, "--live")
        time.sleep(1)  # For the source's `release`.
        durations_ms["migrate"].append(sum(map(int, log_path.read_text().split())) / 1e6)


def measure_calls() -> None:
    with create_deployment() as deployment:
        deployment.host_options = "--capacity 8GiB --thin"
        start_cluster(deployment, host_count=5, placement_options="--max-overcommit 100")
        cli = Cli(str(deployment.issue("client cinder --role volume-manager")),
                  str(BUILD_DIRECTORY / "remora"))
        store = VolumeStore(cli, "host0", lambda name: False, nullcontext)
        measure_volume_calls(store, deployment.directory / "image")
        with (run_libvirt_host(deployment, "host0") as first,
              run_libvirt_host(deployment, "host1") as second):
            for host in (first, second):
                host.wait_until_ready()
                log_hook_durations(host, deployment.directory / "hook.log")
            measure_guest_calls(store, [first, second], deployment.directory / "hook.log")
    for name, values in durations_ms.items():
        print(f"{name}: median {statistics.median(values):.0f} ms, maximum {max(values):.0f} ms")


if __name__ == "__main__":
    measure_calls()
