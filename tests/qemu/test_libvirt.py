"""The libvirt hook, between two real libvirt daemons."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.qemu.disks import assert_disk_rejects_requests, read_block, write_block
from tests.qemu.libvirt import make_domain_xml, run_libvirt_host
from tests.qemu.machine import FRONTENDS
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import MIB, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import connect_nbd
from tests.support.keeper import kill_daemon_and_keeper
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="libvirtd needs namespaces and root")

DEVICES = ("vdb", "vdc")
LIVE_OPTIONS = ("--live", "--persistent", "--undefinesource")


class Site:
    """Two hypervisors, and a domain with two volumes that has booted on the first."""

    def __init__(self, deployment, xml, source, destination):
        self.deployment, self.source, self.destination = deployment, source, destination
        self.volumes = [Volume(deployment.administrator, name, 64 * MIB) for name in DEVICES]
        self.xml = xml
        source.wait_until_ready()
        self.boot(source)
        destination.wait_until_ready()

    def boot(self, host):
        host.run_virsh("define", "/dev/stdin", stdin=self.xml)
        host.run_domain_command("start")
        host.wait_for_agent()
        host.wait_for_metadata()

    def get_hosts(self):
        """Returns the distinct pairs of owner and migration destination."""
        return {(status["owner"], status["migration_destination"])
                for status in map(Volume.get_status, self.volumes)}

    @contextmanager
    def run_failing_migration(self):
        """The block runs while memory is being copied, at a rate that never finishes in time."""
        with ThreadPoolExecutor() as executor:
            migration = executor.submit(self.source.migrate_to, self.destination, *LIVE_OPTIONS,
                                        "--bandwidth", "1")
            wait_until(lambda: self.source.run_domain_command("domjobinfo"),
                       lambda text: "Memory processed" in text or migration.done(), "the migration")
            assert not migration.done(), migration.result()
            yield
            with pytest.raises(CommandError):
                migration.result()

    def resume_after_io_error(self):
        """QEMU reconnects in the background, so the first repeated requests can fail again."""
        def get_request_counts():
            return re.findall(r"_req (\d+)", self.source.run_domain_command("domblkstat", "vdb"))

        def try_resume():
            has_progress = get_request_counts() != initial_counts
            if self.source.is_running():
                return has_progress
            self.source.run_domain_command("resume")
            return False

        initial_counts = get_request_counts()
        wait_until(try_resume, description="QEMU to reconnect")

    def wait_for_release(self, host):
        wait_until(lambda: list(host.root_directory.glob("run/remora-libvirt/*")),
                   lambda paths: not paths, f"the release hook on {host.name}")


@pytest.fixture(params=FRONTENDS)
def frontend(request):
    return request.param


@pytest.fixture
def error_policy():
    return "stop"


@pytest.fixture
def site(frontend, error_policy):
    xml = make_domain_xml(frontend, DEVICES, error_policy)
    with create_deployment() as deployment:
        deployment.host_user = "nobody"
        deployment.host_options = "--capacity 1GiB --thin"  # Storage migrations double the volumes.
        start_cluster(deployment)
        with (run_libvirt_host(deployment, "host0") as source,
              run_libvirt_host(deployment, "host1") as destination):
            yield Site(deployment, xml, source, destination)


def test_volumes_follow_start_migrate_and_destroy(site, frontend):
    assert site.get_hosts() == {("host0", None)}
    link = site.source.root_directory / "run/remora-libvirt/vdb/nbd"
    qemu_id = (site.source.root_directory / "run/libvirt/qemu/vm.pid").read_text()
    other_process = subprocess.run(
        ["qemu-io", "--format=raw", "--cmd=read 0 4k", f"nbd+unix://?socket={link.readlink()}"],
        user=(site.source.root_directory / "proc" / qemu_id).stat().st_uid, cwd="/")
    assert other_process.returncode != 0
    wait_until(lambda: "does not hold the lock" in site.deployment.read_log("host0"))
    load = WriteLoad(site.source)
    load.wait_for_round(site.source)
    for source, destination in [(site.source, site.destination), (site.destination, site.source)]:
        source.migrate_to(destination, *LIVE_OPTIONS)
        # The guest never writes to the second volume.
        assert site.get_hosts() == {(destination.name, None)}
        destination.wait_for_agent()
        load.wait_for_round(destination)
    site.deployment.kill("host0")
    if frontend == "nbd":  # libvirt cannot make QEMU's NBD requests wait for a reconnection.
        wait_until(lambda: not site.source.is_running(), description="the pause on an I/O error")
    site.deployment.start("host0")
    site.deployment.wait_until_up("host0")
    if frontend == "nbd":
        site.resume_after_io_error()
    load.wait_for_round(site.source)
    round_count = load.stop(site.source)
    site.source.run_domain_command("destroy")
    assert site.get_hosts() == {(None, None)}
    site.boot(site.destination)
    verify_file_system(site.destination, round_count)


def test_paused_domain_migrates_after_a_restart_of_libvirtd(site):
    site.source.restart_daemon()
    site.source.run_domain_command("suspend")
    site.source.migrate_to(site.destination, "--live", "--p2p")
    assert site.get_hosts() == {("host1", None)}
    site.destination.run_domain_command("destroy")
    assert site.get_hosts() == {(None, None)}


def test_source_keeps_working_disks_after_a_cancelled_or_failed_migration(site):
    def cancel_migration():
        site.source.run_domain_command("domjobabort")

    for switched_count in (0, 1):
        for end_migration in (cancel_migration, site.destination.kill_qemu):
            with site.run_failing_migration():
                assert site.get_hosts() == {("host0", "host1")}
                for volume in site.volumes[:switched_count]:
                    volume.run("migrate", "--to host1 --force")
                end_migration()
            site.wait_for_release(site.destination)
            assert site.source.is_running() and site.get_hosts() == {("host0", None)}
            text = f"{end_migration.__name__} {switched_count}"
            for device in DEVICES:
                write_block(site.source, device, text)
                assert read_block(site.source, device) == text
    assert site.source.find_io_errors() == []


@pytest.mark.parametrize("frontend", ["vhost-user"])
def test_migration_fails_after_a_crash_of_the_source_daemon(site):
    with site.run_failing_migration():
        kill_daemon_and_keeper(site.deployment, "host0")
        site.source.run_domain_command("migrate-setspeed", "10000")
    site.deployment.start("host0")
    site.wait_for_release(site.destination)
    assert site.source.is_running()
    for device, volume in zip(DEVICES, site.volumes):
        write_block(site.source, device, "source")
        assert volume.get_status()["owner"] == "host0"
    site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    site.destination.wait_for_agent()
    assert read_block(site.destination, DEVICES[0]) == "source"
    wait_until(lambda: list(site.deployment.directory.glob("*/run/guests/*.start")),
               lambda paths: not paths, "the hook's background process to end")


@pytest.mark.parametrize("error_policy", ["report"])
def test_source_is_rejected_once_the_destination_has_written(site):
    with site.run_failing_migration():
        handle = connect_nbd(site.volumes[0].prepare_migration("host1"))
        handle.pwrite(b"destination".ljust(4096), 0)
        handle.shutdown()
        site.destination.kill_qemu()
    site.wait_for_release(site.destination)
    for device in DEVICES:
        assert_disk_rejects_requests(site.source, device)
    site.source.run_domain_command("destroy")
    site.boot(site.source)
    assert read_block(site.source, DEVICES[0]) == "destination"


def test_second_instance_is_refused_and_a_destroyed_migration_detaches(site):
    site.destination.run_virsh("define", "/dev/stdin", stdin=site.xml)
    with pytest.raises(CommandError, match="attached to host host0"):
        site.destination.run_domain_command("start")
    site.source.migrate_to(site.destination, "--offline", "--persistent")
    with pytest.raises(CommandError, match="is attached to"):
        site.destination.run_domain_command("start")
    assert site.get_hosts() == {("host0", None)}
    write_block(site.source, DEVICES[0], "source")

    with site.run_failing_migration():
        site.source.run_domain_command("destroy")
    for host in (site.source, site.destination):
        site.wait_for_release(host)
    assert site.get_hosts() == {(None, None)}
