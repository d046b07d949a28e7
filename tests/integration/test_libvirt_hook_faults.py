"""The libvirt hook with fenced domains, and with migrations that a fault leaves unfinished."""

import fcntl
import socket
import subprocess
from contextlib import contextmanager, nullcontext

import nbd
import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import BLOCK, DOMAIN_UUID, Domain, get_hosts
from tests.support.cluster import CommandError
from tests.support.guest import connect_nbd
from tests.support.nbd_handle import NbdHandle

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes


def restart_placement(deployment):
    deployment.start("placement0")
    for host in ("host0", "host1", "host2"):
        deployment.wait_until_up(host)


def migrate_without_placement(deployment):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    deployment.kill("placement0")
    with pytest.raises(CommandError, match="placement"):
        source.stop()
    return source, destination


def end_background_process(domain):
    """As a reboot of the host does."""
    for path in domain.link_directory.glob(".release-*"):
        with path.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            path.unlink()


@contextmanager
def lock_pid_file(deployment):
    """As the domain's QEMU does."""
    with open(deployment.directory / "web.pid", "w") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        yield


def test_record_names_a_domain_only_in_its_own_attachments(deployment, volumes):
    domain = Domain(deployment, "host0")
    for volume in volumes:  # The state that the hook of 0.3.0 leaves.
        directory = domain.link_directory / volume.name
        directory.mkdir(parents=True)
        (directory / "domain").write_text(str(DOMAIN_UUID))
        (directory / "nbd").symlink_to(volume.attach("host0").partition("socket=")[2])
    link = domain.link_directory / "log/nbd"
    fenced_socket = link.readlink()
    volumes[1].run("detach", "--force")
    for expected_owner in (None, "host0"):
        with pytest.raises(CommandError, match="volume log: it was fenced"):
            domain.run_hook("record")
        status = volumes[1].get_status()
        assert (status["owner"], status["vm"]) == (expected_owner, None)
        assert link.readlink() == fenced_socket
        volumes[1].attach("host0")
    assert volumes[0].get_status()["vm"]["uuid"] == str(DOMAIN_UUID)


def test_volumes_follow_the_domain_after_a_placement_outage(deployment, volumes):
    source, destination = migrate_without_placement(deployment)
    restart_placement(deployment)
    source.wait_for_release()
    assert get_hosts(volumes) == {("host1", None)}
    destination.write_all()


def test_unfinished_migration_admits_no_second_instance(deployment, volumes):
    source, destination = migrate_without_placement(deployment)
    end_background_process(source)
    restart_placement(deployment)
    with pytest.raises(CommandError, match="migration to host host1 has not ended"):
        Domain(deployment, "host2").receive_migration()
    with pytest.raises(CommandError, match="attached to host host1"):
        source.start()
    assert get_hosts(volumes) == {("host1", None)}
    destination.write_all()


def test_domain_migrates_back_after_an_unfinished_migration(deployment, volumes):
    source, destination = migrate_without_placement(deployment)
    end_background_process(source)
    restart_placement(deployment)
    source.receive_migration()
    destination.write_all()
    destination.stop()
    assert get_hosts(volumes) == {("host0", None)}
    source.write_all()


def test_volume_returns_to_no_source_that_has_released_its_domain(deployment, volumes):
    source, destination = migrate_without_placement(deployment)
    end_background_process(source)
    restart_placement(deployment)
    destination.stop()
    assert get_hosts(volumes) == {(None, None)}


def test_volumes_move_to_a_running_domain_without_a_connection(deployment, volumes):
    source = Domain(deployment, "host0").start()
    for operation in ("migrate", "prepare"):
        Domain(deployment, "host1").run_hook(operation, "--pid-directory", deployment.directory)
    with lock_pid_file(deployment):
        source.stop()
    assert get_hosts(volumes) == {("host1", None)}


def test_unwritten_volume_returns_once_its_source_answers(deployment, volumes):
    deployment.add_host("host3")
    source = Domain(deployment, "host3")
    source.run_hook("prepare", "--pid-directory", deployment.directory)
    with lock_pid_file(deployment):
        destination = Domain(deployment, "host0").add_metadata(source).receive_migration()
        volumes[0].run("migrate", "--to host0 --force")
        deployment.kill("host3")
        with pytest.raises(CommandError, match="host3"):
            destination.stop()
        deployment.start("host3")
        deployment.wait_until_up("host3")
        destination.wait_for_release()
        assert get_hosts(volumes) == {("host3", None)}
        handle = NbdHandle()
        handle.connect_unix(str(source.link_directory / "data/nbd"))
        handle.pwrite(BLOCK, 0)


def test_stale_source_cannot_take_an_unwritten_volume_back(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    destination.handles["data"].pwrite(BLOCK, 0)
    volumes[1].run("migrate", "--to host1 --force")
    with pytest.raises(CommandError, match="already written"):
        volumes[1].run("abort-migration")
    destination.stop()
    with pytest.raises(nbd.Error, match="not permitted"):
        source.handles["log"].pwrite(BLOCK, 0)


def test_stop_during_an_outage_of_the_daemon_detaches_afterwards(deployment, volumes):
    domain = Domain(deployment, "host0")
    domain.run_hook("prepare")
    deployment.kill("host0")
    with pytest.raises(CommandError):
        domain.stop()
    deployment.start("host0")
    domain.wait_for_release()
    assert get_hosts(volumes) == {(None, None)}


def test_fenced_domain_leaves_a_later_attachment_on_its_host(deployment, volumes):
    domain = Domain(deployment, "host0").start()
    volumes[0].run("detach", "--force")
    handle = connect_nbd(volumes[0].attach("host0"))
    domain.stop()
    handle.pwrite(BLOCK, 0)


def test_commands_keep_the_preparation_of_a_migrating_domain(deployment, volumes):
    source = Domain(deployment, "host0").start()
    for operation in ("migrate", "prepare"):
        Domain(deployment, "host1").run_hook(operation, "--pid-directory", deployment.directory)
    with lock_pid_file(deployment):
        for verb, options in [("prepare-migration", "--to host2"), ("abort-migration", "")]:
            with pytest.raises(CommandError, match="virsh domjobabort"):
                volumes[0].run(verb, options)
        assert get_hosts(volumes) == {("host0", "host1")}
    volumes[0].run("abort-migration")
    source.write_all()


def test_migration_back_to_an_unreachable_previous_host_keeps_its_attachments(deployment, volumes):
    deployment.add_host("host4")
    previous = Domain(deployment, "host4").start()
    current = Domain(deployment, "host0").receive_migration()
    previous.stop()
    current.write_all()
    for operation in ("migrate", "prepare"):
        previous.run_hook(operation, "--pid-directory", deployment.directory)
    with lock_pid_file(deployment):
        volumes[1].run("migrate", "--to host4 --force")
        deployment.kill("host4")
        with pytest.raises(CommandError, match="host4"):
            current.stop()
        deployment.start("host4")
        deployment.wait_until_up("host4")
        current.wait_for_release()
        assert get_hosts(volumes) == {("host4", None)}


@pytest.mark.parametrize("has_pid_file, expected_error",
                         [(True, "cannot identify the domain's QEMU"), (False, "was fenced")])
def test_unidentified_qemu_is_not_taken_for_a_plain_start(deployment, volumes, has_pid_file,
                                                          expected_error, monkeypatch):
    """The command line of the pid file's lock holder has no `-uuid`."""
    (deployment.directory / "virsh").symlink_to("/bin/false")  # For the background process.
    monkeypatch.setenv("PATH", str(deployment.directory), prepend=":")
    Domain(deployment, "host0").start().stop()
    domain = Domain(deployment, "host1")
    for operation in ("migrate", "prepare"):
        domain.run_hook(operation)
    with pytest.raises(CommandError, match="cannot identify the domain's QEMU"):
        domain.run_hook("started", "--pid-directory", deployment.directory)
    command = ["sh", "-c", "echo; read line", "qemu", "-uuid", str(DOMAIN_UUID), "-incoming"]
    with (subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu,
          lock_pid_file(deployment) if has_pid_file else nullcontext()):
        qemu.stdout.readline()
        with pytest.raises(CommandError, match=expected_error):
            domain.run_hook("started", "--pid-directory", deployment.directory)


def test_stalled_destination_drops_the_first_write_of_an_exited_client(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    deployment.pause("host1")
    handle = destination.handles.pop("data")
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK)), 0)
    with socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.shutdown(socket.SHUT_RDWR)
    deployment.resume("host1")
    destination.handles["log"].pread(len(BLOCK), 0)
    assert get_hosts(volumes) == {("host0", "host1")}
    source.write_all()
