"""OpenStack on a remora cluster of six hosts, of which three are also compute hosts."""

import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tests.openstack.api import Api
from tests.openstack.services import START_TIMEOUT_S, Services
from tests.openstack.settings import write_config, write_service_configs
from tests.qemu.libvirt import LibvirtHost, run_libvirt_host
from tests.qemu.machine import GUEST_DIRECTORY, KERNEL_COMMAND_LINE
from tests.qemu.protocols import GuestShell
from tests.support.cluster import Json
from tests.support.deployment import Deployment, start_cluster
from tests.support.waiting import wait_until

COMPUTE_HOSTS = ("host0", "host1", "host2")
HOST_COUNT = 6
EMULATOR = Path(__file__).with_name("emulator.py")
DRIVERS = ("qemu", "nodedev", "secret")  # Of libvirt.
# Private to each host. A block migration needs the same path on both hosts.
INSTANCE_DIRECTORY = "/var/lib/instances"


@dataclass
class Instance(GuestShell):
    """A server's libvirt domain on one host."""

    host: LibvirtHost
    server_id: str

    def call_agent(self, command: str, arguments: Json) -> Any:
        return self.host.call_agent(command, arguments, self.server_id)

    def wait_for_agent(self) -> None:
        self.host.wait_for_agent(self.server_id)

    def has_vhost_user_disk(self) -> bool:
        return "vhostuser" in self.host.run_virsh("dumpxml", self.server_id)


@dataclass
class Cloud:
    api: Api
    services: Services
    deployment: Deployment
    hosts: dict[str, LibvirtHost]
    image_id: str
    flavor_id: str

    def find_instance(self, server_id: str) -> Instance:
        server = self.api.wait_for_status(f"compute/servers/{server_id}", "ACTIVE")
        return Instance(self.hosts[server["OS-EXT-SRV-ATTR:host"]], server_id)

    def update_compute_service(self, host: str, **fields: object) -> None:
        service, = self.api.call(
            "GET", f"compute/os-services?host={host}&binary=nova-compute")["services"]
        self.api.call("PUT", f"compute/os-services/{service['id']}", fields)

    @contextmanager
    def freeze_host(self, name: str) -> Iterator[None]:
        """Stops all processes of the host. Afterwards only nova-compute stays stopped."""
        self.deployment.pause(name)
        self.hosts[name].signal_processes(signal.SIGSTOP)
        yield
        self.deployment.resume(name)
        self.hosts[name].signal_processes(signal.SIGCONT, excluded_text=b"nova.cmd.compute")


def start_compute_service(services: Services, deployment: Deployment, host: LibvirtHost) -> None:
    directory = deployment.directory / host.name / "libvirt"
    (directory / "instances").mkdir()
    subprocess.run([*host.make_command_prefix(), "mount", "--bind", "--mkdir",
                    directory / "instances", INSTANCE_DIRECTORY], check=True)
    qemu_config = host.root_directory / "etc/libvirt/qemu.conf"  # Nova's files belong to root.
    # The hosts share a network namespace, so concurrent migrations need disjoint ports.
    first_port = 62000 + 100 * COMPUTE_HOSTS.index(host.name)
    qemu_config.write_text(
        qemu_config.read_text().replace("dynamic_ownership = 0", "dynamic_ownership = 1")
        + f"migration_port_min = {first_port}\nmigration_port_max = {first_port + 99}\n")
    host.restart_daemon()
    (host.root_directory / "etc/hosts").write_text("127.0.0.1 localhost\n" + "".join(
        f"127.0.1.{index} {name}\n" for index, name in enumerate(COMPUTE_HOSTS, 1)))
    path = directory / "nova.conf"
    helper = f"privsep-helper --config-file {services.get_config_path('nova')}"
    write_config(path, {
        "DEFAULT": {"host": host.name, "instances_path": INSTANCE_DIRECTORY},
        "libvirt": {"connection_uri": host.uri,
                    "live_migration_uri": host.uri.replace(f"/{host.name}/", "/%s/")},
        "remora": {"pid_directory": directory / "state"},
        "nova_sys_admin": {"helper_command": helper},
        "privsep_osbrick": {"helper_command": helper}})
    services.start_module("nova", "compute", "--config-file", path, name=f"nova-{host.name}",
                          prefix=tuple(host.make_command_prefix()))


def upload_guest_image(api: Api, directory: Path) -> str:
    path = directory / "guest.qcow2"
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", GUEST_DIRECTORY / "root.ext4", path],
                   check=True)
    image_id = api.upload_image(
        "qcow2", path.read_bytes(), hw_qemu_guest_agent="yes", os_command_line=KERNEL_COMMAND_LINE,
        kernel_id=api.upload_image("raw", (GUEST_DIRECTORY / "vmlinuz").read_bytes()),
        ramdisk_id=api.upload_image("raw", (GUEST_DIRECTORY / "initrd").read_bytes()))
    path.unlink()
    return image_id


@contextmanager
def run_cloud(directory: Path, log_directory: Path, frontend: str) -> Iterator[Cloud]:
    deployment = Deployment(directory / "remora")
    deployment.directory.mkdir()
    deployment.host_user = "nobody"
    deployment.host_options = "--capacity 32GiB --thin"
    with ExitStack() as stack:
        stack.callback(lambda: [shutil.copy(path, log_directory / f"remora-{path.name}")
                                for path in deployment.directory.glob("*.log")])
        start_cluster(deployment, host_count=HOST_COUNT, placement_options="--max-overcommit 100")
        log = stack.enter_context(open(log_directory / "libvirt.log", "a"))
        hosts = {
            name: stack.enter_context(run_libvirt_host(deployment, name, EMULATOR, DRIVERS, log))
            for name in COMPUTE_HOSTS}
        write_service_configs(directory, deployment.issue("client cinder --role volume-manager"),
                              frontend)
        services = Services(directory, log_directory)
        api = services.start_all()
        for host in hosts.values():
            host.wait_until_ready()
            start_compute_service(services, deployment, host)
        image_id = upload_guest_image(api, directory)

        def count_compute_hosts() -> int:
            services.check_processes()
            return len(api.call("GET", "placement/resource_providers")["resource_providers"])
        wait_until(count_compute_hosts, lambda count: count == len(hosts), "the compute hosts",
                   START_TIMEOUT_S)
        services.manage_service("nova", "cell_v2", "discover_hosts")
        flavor = api.call("POST", "compute/flavors", {"flavor": {
            "name": "small", "ram": 256, "vcpus": 1, "disk": 1}})["flavor"]
        yield Cloud(api, services, deployment, hosts, image_id, flavor["id"])
