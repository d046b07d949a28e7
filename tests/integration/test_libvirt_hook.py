"""`remora libvirt-hook`, called as libvirt calls it, with NBD connections in place of QEMU.

tests/qemu/test_libvirt.py runs it under real libvirt daemons.
"""

import os
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import nbd
import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.nbd_handle import NbdHandle
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

BLOCK = b"x" * 4096
DOMAIN_UUID = uuid.uuid4()


class Domain:
    """A domain's definition on one host."""

    def __init__(self, deployment, host, volume_names=("data", "log"), domain_uuid=DOMAIN_UUID):
        self.link_directory = deployment.directory / host / "links"
        self.handles = {}
        self._cluster_directory = deployment.get_machine(host).directory
        self._sockets = {name: self.link_directory / name / "nbd" for name in volume_names}
        disks = "".join(f"<disk><source><host socket='{socket}'/></source></disk>"
                        for socket in self._sockets.values())
        self._xml = (f"<domain><name>web</name><uuid>{domain_uuid}</uuid>"
                     f"<devices>{disks}</devices></domain>")

    def run_hook(self, operation, *options):
        has_edited_xml = operation == "migrate" and "<metadata>" in self._xml
        assert bool(self._run_hook(operation, self._xml, options)) == has_edited_xml

    def add_metadata(self, source):
        """Names the attachments of `source`, as the XML that it sends in a migration does."""
        entries = "".join(f"<attachment volume='{name}' id='0x{link.readlink().stem}'/>"
                          for name, link in source._sockets.items())
        self._xml = self._xml.replace(
            "<devices>", f"<metadata><attachments xmlns='urn:remora:attachments'>{entries}"
                         "</attachments></metadata><devices>")
        return self

    def run_restore_hook(self, metadata):
        self._run_hook("restore", self._xml.replace("<devices>", metadata + "<devices>"), [])

    def _run_hook(self, operation, xml, options):
        result = subprocess.run(
            [BUILD_DIRECTORY / "remora", "libvirt-hook", operation, "--link-directory",
             self.link_directory, "--cluster", self._cluster_directory, *options],
            input=xml, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 0 or (result.returncode == 1 and result.stdout == ""), result
        if result.returncode != 0:
            raise CommandError(result.stderr)
        return result.stdout

    def start(self):
        try:
            self.run_hook("prepare")
        except CommandError:
            self.run_hook("release")
            raise
        for name, socket in self._sockets.items():
            self.handles[name] = NbdHandle()
            self.handles[name].connect_unix(str(socket))
        return self

    def receive_migration(self):
        self.run_hook("migrate")
        return self.start()

    def disconnect(self):
        while self.handles:
            self.handles.popitem()[1].shutdown()

    def stop(self):
        self.disconnect()
        self.run_hook("release")

    def wait_for_release(self):
        wait_until(lambda: list(self.link_directory.iterdir()), lambda paths: not paths,
                   "the hook's background process")

    def write_all(self):
        for handle in self.handles.values():
            handle.pwrite(BLOCK, 0)


@pytest.fixture
def deployment():
    with create_deployment() as new_deployment:
        start_cluster(new_deployment)
        yield new_deployment


@pytest.fixture
def volumes(deployment):
    return [Volume(deployment.administrator, name, 4 * MIB) for name in ("data", "log")]


def get_hosts(volumes):
    """Returns the distinct pairs of owner and migration destination."""
    return {(status["owner"], status["migration_destination"])
            for status in map(Volume.get_status, volumes)}


@pytest.mark.sanitized
def test_volumes_follow_a_domain_that_never_writes(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    assert get_hosts(volumes) == {("host0", "host1")}
    source.stop()
    assert get_hosts(volumes) == {("host1", None)}
    destination.stop()
    assert get_hosts(volumes) == {(None, None)}
    assert [*source.link_directory.iterdir(), *destination.link_directory.iterdir()] == []


@pytest.mark.sanitized
@pytest.mark.parametrize("switched_count", [0, 1, 2])
def test_failed_migration_returns_every_volume(deployment, volumes, switched_count):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    for volume in volumes[:switched_count]:
        volume.run("migrate", "--to host1 --force")
    destination.stop()
    assert get_hosts(volumes) == {("host0", None)}
    source.write_all()


@pytest.mark.parametrize("written_name", ["data", "log"])
def test_one_written_volume_fences_the_source_from_all(deployment, volumes, written_name):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    destination.handles[written_name].pwrite(BLOCK, 0)
    destination.stop()
    for handle in source.handles.values():
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(bytes(len(BLOCK)), 0)
    source.stop()
    assert Domain(deployment, "host0").start().handles[written_name].pread(len(BLOCK), 0) == BLOCK


@pytest.mark.parametrize("first_host", ["host0", "host1"])
def test_domain_destroyed_during_its_migration_is_detached(deployment, volumes, first_host):
    domains = {"host0": Domain(deployment, "host0").start(),
               "host1": Domain(deployment, "host1").receive_migration()}
    domains.pop(first_host).stop()
    domains.popitem()[1].stop()
    assert get_hosts(volumes) == {(None, None)}


def test_preparation_without_a_vm_does_not_receive_the_volumes(deployment, volumes):
    source = Domain(deployment, "host0").start()
    Domain(deployment, "host1").receive_migration().disconnect()
    source.stop()
    assert get_hosts(volumes) == {(None, None)}


def test_domain_stays_recorded_if_its_migration_was_prepared_before_its_start(deployment, volumes):
    volumes[0].attach("host0")
    volumes[0].prepare_migration("host1")
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    source.stop()
    with pytest.raises(CommandError, match="in use by the libvirt domain"):
        volumes[0].run("detach")
    destination.write_all()


def test_domain_stays_recorded_if_its_migration_was_prepared_before_its_activation(deployment,
                                                                                   volumes):
    """Unlike a domain's start, the operation `record` cancels no earlier preparation."""
    socket_path = volumes[0].attach("host0").partition("socket=")[2]
    volumes[0].prepare_migration("host1")
    source = Domain(deployment, "host0", ["data"])
    (source.link_directory / "data").mkdir(parents=True)
    (source.link_directory / "data/nbd").symlink_to(socket_path)
    (source.link_directory / "data/domain").write_text(str(DOMAIN_UUID))
    source.run_hook("record")
    destination = Domain(deployment, "host1", ["data"]).add_metadata(source).receive_migration()
    volumes[0].run("migrate", "--to host1 --force")
    volumes[0].wait_for_status(lambda status: status["owner"] == "host1", "the switchover")
    with pytest.raises(CommandError, match="in use by the libvirt domain"):
        volumes[0].run("detach")
    destination.write_all()


def test_unreachable_destination_keeps_its_preparation(deployment, volumes):
    source = Domain(deployment, "host0", ["data"]).start()
    destination = Domain(deployment, "host1", ["data"]).receive_migration()
    deployment.kill("host1")
    with pytest.raises(CommandError, match="migrating to host host1, which does not answer"):
        source.stop()
    deployment.start("host1")
    deployment.wait_until_up("host1")
    handle = NbdHandle()
    handle.connect_unix(str(destination.link_directory / "data/nbd"))
    handle.pwrite(BLOCK, 0)
    assert get_hosts(volumes[:1]) == {("host1", None)}


@pytest.mark.parametrize("has_written", [True, False])
def test_former_source_may_be_down_when_the_domain_stops(deployment, volumes, has_written):
    deployment.add_host("host3")
    source = Domain(deployment, "host3").start()
    destination = Domain(deployment, "host0").receive_migration()
    source.stop()
    if has_written:
        destination.handles["log"].pwrite(BLOCK, 0)
    deployment.kill("host3")
    if has_written:
        destination.stop()
    else:  # The source may have resumed.
        with pytest.raises(CommandError, match="host3, which does not answer"):
            destination.stop()
        assert get_hosts(volumes) == {("host0", None)}
        deployment.start("host3")
        destination.wait_for_release()
    assert get_hosts(volumes) == {(None, None)}


def test_forced_detach_lets_a_domain_start_while_its_former_source_is_down(deployment, volumes):
    """The pending release must not detach the running domain when the source returns."""
    deployment.add_host("host3")
    source = Domain(deployment, "host3").start()
    destination = Domain(deployment, "host0").receive_migration()
    source.stop()
    deployment.kill("host3")
    with pytest.raises(CommandError, match="host3, which does not answer.*detach --force"):
        destination.stop()
    assert list(destination.link_directory.glob(".release-*"))
    for volume in volumes:
        volume.run("detach", "--force")
    destination.start()
    deployment.start("host3")
    deployment.wait_until_up("host3")
    wait_until(lambda: not list(destination.link_directory.glob(".release-*")),
               description="the end of the pending release")
    destination.write_all()
    assert get_hosts(volumes) == {("host0", None)}


def test_domain_that_stops_without_the_placement_service_can_start_again(deployment, volumes):
    domain = Domain(deployment, "host0", ["data"]).start()
    deployment.kill("placement0")
    domain.write_all()
    with pytest.raises(CommandError, match="placement"):
        domain.stop()
    deployment.start("placement0")
    deployment.wait_until_up("host0")
    domain.start().write_all()
    domain.stop()
    assert get_hosts(volumes[:1]) == {(None, None)}


def test_start_waits_for_the_daemon_with_all_volumes_at_once(deployment, volumes):
    Volume(deployment.administrator, "other", 4 * MIB)
    deployment.kill("host0")
    domain = Domain(deployment, "host0")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(domain.start)
        wait_until(lambda: len(list(domain.link_directory.glob("*/domain"))) == 2 or start.done(),
                   description="the claims of both volumes")
        with pytest.raises(CommandError, match="host0"):
            Domain(deployment, "host0", ["other"], uuid.uuid4()).run_hook(
                "prepare", "--start-timeout", "1")
        deployment.start("host0")
        start.result().write_all()


@pytest.mark.sanitized
def test_commands_refuse_a_running_domain_unless_forced(deployment, volumes):
    def assert_commands_are_refused(domain):
        for volume in volumes:
            assert volume.get_status()["vm"] == {"name": "web", "uuid": str(DOMAIN_UUID)}
            for verb, options in [("detach", ""), ("migrate", "--to host2")]:
                with pytest.raises(CommandError, match="libvirt domain 'web'"):
                    volume.run(verb, options)
        domain.write_all()

    volumes[0].attach("host0")
    source = Domain(deployment, "host0").start()
    assert_commands_are_refused(source)
    for volume in volumes:
        volume.run("migrate", "--to host1 --force")
        volume.run("abort-migration")
        volume.wait_for_status(lambda status: status["owner"] == "host0", "the abort")
        volume.prepare_migration("host2")
    assert_commands_are_refused(source)
    volumes[1].prepare_migration("host1")
    destination = Domain(deployment, "host1").receive_migration()
    source.stop()
    assert_commands_are_refused(destination)

    volumes[0].run("detach", "--force")
    volumes[1].run("migrate", "--to host2 --force")
    volumes[1].run("detach")
    assert [volume.get_status()["vm"] for volume in volumes] == [None, None]


def test_second_domain_is_refused_and_leaves_the_first_alone(deployment, volumes):
    running = Domain(deployment, "host0", ["log"]).start()
    for host, message in [("host0", "log is in use by domain"), ("host1", "to host host0")]:
        with pytest.raises(CommandError, match=message):
            Domain(deployment, host, domain_uuid=uuid.uuid4()).start()
        assert get_hosts(volumes[:1]) == {(None, None)}
        running.write_all()
    with pytest.raises(CommandError, match="'missing'"):
        Domain(deployment, "host1", ["data", "missing"]).start()
    assert get_hosts(volumes[:1]) == {(None, None)}


def test_fenced_domain_does_not_detach_the_new_owner(deployment, volumes):
    fenced = Domain(deployment, "host0").start()
    for volume in volumes:
        volume.attach("host1", is_forced=True)
    running = Domain(deployment, "host1").start()
    fenced.stop()
    running.write_all()


def test_old_migration_mark_does_not_admit_a_second_instance(deployment, volumes):
    Domain(deployment, "host0").start()
    second = Domain(deployment, "host1")
    second.run_hook("migrate")
    os.utime(next(second.link_directory.iterdir()), (0, 0))
    with pytest.raises(CommandError, match="attached to host host0"):
        second.start()


def test_domain_without_volumes_needs_no_cluster():
    with create_deployment() as empty_deployment:
        domain = Domain(empty_deployment, "host0", [])
        for operation in ("migrate", "prepare", "started", "release"):
            domain.run_hook(operation)
        assert not domain.link_directory.exists()


def test_only_the_domain_of_a_volume_brings_it_to_another_host(deployment, volumes):
    source = Domain(deployment, "host0").start()
    deployment.add_host("host3")
    assert deployment.get_machine("host3").run("volume show data")["vm"]["uuid"] == ""
    other_domain = Domain(deployment, "host3", domain_uuid=uuid.uuid4())
    with pytest.raises(CommandError, match="not handed to host 'host3'"):
        other_domain.receive_migration()
    source.write_all()
    source.stop()
    with pytest.raises(CommandError, match="not handed to host 'host3'"):
        other_domain.start()
    Domain(deployment, "host3").start().write_all()


# Like libvirt, locks the pid file and then changes to QEMU's user.
QEMU_MOCK = """
import fcntl, nbd, os, sys
pid_file = open(sys.argv[1], "w")
fcntl.lockf(pid_file, fcntl.LOCK_EX)
os.setgroups([]), os.setgid(60003), os.setuid(60003)
nbd.NBD().connect_unix(sys.argv[2])
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="runs processes as other users")
def test_unprivileged_hook_opens_a_disk_only_to_the_process_of_its_domain(deployment, volumes):
    deployment.host_user = "nobody"
    deployment.add_host("host3")
    unreserved_socket = volumes[1].attach("host3").partition("socket=")[2]
    os.chmod(os.path.dirname(unreserved_socket), 0o2751)
    domain = Domain(deployment, "host3", ["data"])
    domain.run_hook("prepare", "--pid-directory", deployment.directory)
    assert (domain.link_directory / "data/domain").owner() == "nobody"
    socket = domain.link_directory / "data/nbd"

    def can_connect(domain_name, path):
        return subprocess.run([sys.executable, "-c", QEMU_MOCK,
                               deployment.directory / f"{domain_name}.pid", path],
                              umask=0o022, timeout=TIMEOUT_S).returncode == 0

    for _ in range(2):
        assert can_connect("web", socket)
        assert not can_connect("other", socket)
        assert not can_connect("web", unreserved_socket)
        deployment.restart("host3")
        deployment.wait_until_up("host3")
    domain.run_hook("release")
    assert list(deployment.directory.glob("host3/run/guests/*.pid")) == []


def test_storage_migration_waits_for_the_takeover_that_moves_a_new_volume(deployment):
    for host in ("host3", "host4"):
        deployment.add_host(host)
    volume = Volume(deployment.administrator, "data", 4 * MIB)
    drained_host = min(set(volume.get_status()["replica_hosts"]) - {"host0"})
    paused_hosts = [member["host"] for member in volume.get_status()["members"]
                    if member["role"] == "spare" or member["host"] == drained_host]
    for host in paused_hosts:
        deployment.pause(host)
    deployment.administrator.run(f"host drain {drained_host}")
    wait_until(lambda: any("claimed epoch" in deployment.read_log(f"host{index}")
                           for index in range(5)), description="the takeover")
    domain = Domain(deployment, "host0", ["data"])
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(domain.receive_migration)
        assert not wait([migration], timeout=1).done, migration.exception()
        for host in paused_hosts:
            deployment.resume(host)
        migration.result().write_all()
    assert get_hosts([volume]) == {("host0", None)}
