"""The libvirt hook, and an abort, change only the attachments of the instance that they concern."""

import fcntl
import os
import shutil
import threading
import uuid
from contextlib import suppress

import nbd
import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import BLOCK, Domain, get_hosts
from tests.integration.test_libvirt_hook_faults import lock_pid_file, restart_placement
from tests.support.cluster import CommandError
from tests.support.guest import connect_nbd
from tests.support.known_bugs import expect_bug
from tests.support.nbd_handle import NbdHandle
from tests.support.waiting import wait_until

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes


def start_host(deployment, host):
    deployment.start(host)
    deployment.wait_until_up(host)


def test_return_migration_without_an_unplugged_disk_keeps_the_other_disk(deployment, volumes):
    deployment.add_host("host4")
    previous = Domain(deployment, "host4").start()
    current = Domain(deployment, "host0").receive_migration()
    previous.stop()
    current.write_all()
    for operation in ("migrate", "prepare"):
        Domain(deployment, "host4", ["log"]).run_hook(operation, "--pid-directory",
                                                      deployment.directory)
    with lock_pid_file(deployment):
        volumes[1].run("migrate", "--to host4 --force")
        volumes[1].wait_for_status(lambda status: status["owner"] == "host4", "the switchover")
        deployment.kill("host4")
        current.stop()
        start_host(deployment, "host4")
        current.wait_for_release()
        assert [volume.get_status()["owner"] for volume in volumes] == [None, "host4"]


@pytest.mark.parametrize("is_daemon_down", [False, True])
def test_abort_keeps_the_volume_of_a_migrated_domain(deployment, volumes, is_daemon_down):
    source = Domain(deployment, "host0").start()
    for operation in ("migrate", "prepare"):
        Domain(deployment, "host1").run_hook(operation, "--pid-directory", deployment.directory)
    with lock_pid_file(deployment):
        source.stop()
        if is_daemon_down:
            deployment.kill("host1")
        with pytest.raises(CommandError, match="may still run the libvirt domain 'web'"):
            volumes[0].run("abort-migration")
        assert get_hosts(volumes) == {("host1", None)}


@pytest.mark.parametrize("process_name", ["placement0", "host0"])
def test_failed_start_continues_the_pending_release(deployment, volumes, process_name):
    domain = Domain(deployment, "host0")
    domain.run_hook("prepare")
    deployment.kill(process_name)
    for operation in ("release", "prepare"):
        with pytest.raises(CommandError):
            domain.run_hook(operation, "--start-timeout", "1")
    with suppress(CommandError):  # As libvirt does.
        domain.run_hook("release")
    if process_name == "placement0":
        restart_placement(deployment)
    else:
        start_host(deployment, process_name)
    domain.wait_for_release()
    assert get_hosts(volumes) == {(None, None)}


@pytest.mark.parametrize("start_domain", [Domain.start, Domain.receive_migration])
def test_refused_start_continues_the_pending_release(deployment, volumes, start_domain):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    deployment.kill("placement0")
    with pytest.raises(CommandError, match="placement"):
        destination.stop()
    for path in destination.link_directory.glob(".release-*"):
        with path.open("r+") as file:  # The background process leaves another process's mark.
            fcntl.flock(file, fcntl.LOCK_EX)
            file.truncate()
    restart_placement(deployment)
    assert get_hosts(volumes) == {("host0", "host1")}
    with pytest.raises(CommandError, match="attached to host"):
        start_domain(destination)
    assert get_hosts(volumes) == {("host0", None)}
    source.write_all()


def test_rebooted_destination_returns_the_volumes_of_a_failed_migration(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    for volume in volumes:
        volume.run("migrate", "--to host1 --force")
    wait_until(lambda: get_hosts(volumes) == {("host1", None)})
    destination.disconnect()
    deployment.kill("host1")
    shutil.rmtree(destination.link_directory)  # It is in /run.
    start_host(deployment, "host1")
    try:
        with expect_bug("G86", TimeoutError):
            wait_until(lambda: get_hosts(volumes) == {("host0", None)}, timeout_s=3)
    finally:
        source.disconnect()


def test_start_of_another_domain_does_not_split_a_pending_release(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    destination.handles["data"].pwrite(BLOCK, 0)
    deployment.kill("placement0")
    with pytest.raises(CommandError, match="placement"):
        destination.stop()
    other_domain = Domain(deployment, "host1", ["data"], uuid.uuid4())
    with pytest.raises(CommandError, match="placement"):
        other_domain.run_hook("prepare", "--start-timeout", "1")
    restart_placement(deployment)
    other_domain.run_hook("release")
    destination.wait_for_release()
    assert get_hosts(volumes) == {(None, None)}
    source.disconnect()


def test_start_takes_the_claim_of_a_start_without_a_release(deployment, volumes):
    Domain(deployment, "host0", ["data"]).run_hook("prepare")  # libvirtd ends before QEMU starts.
    volumes[0].run("detach", "--force")
    with expect_bug("G249", CommandError):
        Domain(deployment, "host0", ["data"], uuid.uuid4()).start()


def test_refusal_names_the_remedy_for_a_start_without_a_release(deployment, volumes):
    Domain(deployment, "host0", ["data"]).run_hook("prepare")
    domain = Domain(deployment, "host0", ["data"], uuid.uuid4())
    with pytest.raises(CommandError) as refusal:
        domain.start()
    assert "`remora volume detach data --force --host HOST`" in str(refusal.value)
    assert f"remove {domain.link_directory / 'data'}" in str(refusal.value)
    volumes[0].run("detach", "--force --host host0")
    shutil.rmtree(domain.link_directory / "data")
    domain.start().write_all()


@pytest.mark.parametrize("is_other_volume_free", [False, True])
def test_start_refuses_the_volume_of_a_connected_client(deployment, volumes, is_other_volume_free):
    handle = connect_nbd(volumes[0].attach("host0"))
    if not is_other_volume_free:
        volumes[1].attach("host1")
    with pytest.raises(CommandError, match="data is in use by another client on host host0"):
        Domain(deployment, "host0").start()
    handle.pwrite(BLOCK, 0)
    assert volumes[0].get_status()["vm"] is None
    assert volumes[1].get_status()["owner"] == (None if is_other_volume_free else "host1")


def test_start_adopts_no_attachment_without_its_connection_count(deployment, volumes):
    volumes[0].attach("host0")
    deployment.kill("host0")
    with pytest.raises(CommandError, match="data may have another client on host host0"):
        Domain(deployment, "host0", ["data"]).run_hook("prepare", "--start-timeout", "1")


def test_refused_migration_keeps_the_attachments_on_its_destination(deployment, volumes):
    Domain(deployment, "host0").start()
    uris = [volume.attach("host1", is_forced=True) for volume in volumes]
    handle = connect_nbd(uris[0])
    with pytest.raises(CommandError, match="was fenced"):
        Domain(deployment, "host1").receive_migration()
    handle.pwrite(BLOCK, 0)
    connect_nbd(uris[1]).pwrite(BLOCK, 0)


@pytest.mark.parametrize("pause_s", [0, 8])
def test_refused_migration_with_an_expired_mark_keeps_a_connected_client(deployment, volumes,
                                                                         pause_s):
    Domain(deployment, "host0").start()
    handles = [connect_nbd(volume.attach("host1", is_forced=True)) for volume in volumes]
    domain = Domain(deployment, "host1")
    domain.run_hook("migrate")
    (mark_path,) = domain.link_directory.glob(".incoming-*")
    os.utime(mark_path, (1, 1))
    if pause_s:  # The request for the connection count times out.
        deployment.pause("host1")
    resume_timer = threading.Timer(pause_s, deployment.resume, ["host1"])
    resume_timer.start()
    with suppress(CommandError):  # Otherwise `started` refuses the incoming QEMU.
        domain.run_hook("prepare")
    resume_timer.join()
    domain.run_hook("release")
    for handle in handles:
        handle.pwrite(BLOCK, 0)


def test_pending_release_keeps_the_disk_of_a_restarted_source(deployment, volumes):
    deployment.add_host("host3")
    source = Domain(deployment, "host3")
    source.run_hook("prepare")
    destination = Domain(deployment, "host0", ["data"]).add_metadata(source).receive_migration()
    destination.write_all()
    for operation in ("migrate", "prepare"):  # Later, or that write would switch `log` over too.
        Domain(deployment, "host0", ["log"]).add_metadata(source).run_hook(operation)
    assert get_hosts(volumes[1:]) == {("host3", "host0")}
    deployment.kill("host3")
    with pytest.raises(CommandError):
        destination.stop()
    volumes[0].wait_for_status(lambda status: status["owner"] is None, "the detach")
    with (destination.link_directory / ".release-data").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # Blocks the background process.
        start_host(deployment, "host3")
        source.start()
    destination.wait_for_release()
    assert get_hosts(volumes) == {("host3", None)}
    source.write_all()


@pytest.mark.parametrize("has_write", [False, True])
def test_restore_fails_after_a_write_between_its_hooks(deployment, volumes, has_write):
    domain = Domain(deployment, "host0", ["data"]).start()
    domain.write_all()
    attachment_id = (domain.link_directory / "data/nbd").readlink().stem
    domain.stop()
    domain.run_restore_hook(
        "<metadata><r:attachments xmlns:r='urn:remora:attachments'><r:attachment volume='data' "
        f"id='0x{attachment_id}' previous_writer_id='0'/></r:attachments></metadata>")
    other_instance = Domain(deployment, "host1", ["data"]).start()
    if has_write:
        other_instance.write_all()
    other_instance.stop()
    if has_write:
        with pytest.raises(CommandError, match="older than volume data"):
            domain.start()
        assert get_hosts(volumes) == {(None, None)}
    domain.start().stop()
    assert list(domain.link_directory.iterdir()) == []


def test_restore_that_etcd_permits_reads_no_data_directory(deployment, volumes):
    domain = Domain(deployment, "host0", ["data"]).start()
    domain.write_all()
    attachment_id = (domain.link_directory / "data/nbd").readlink().stem
    domain.stop()
    os.mkfifo(deployment.directory / "host0/data/libvirt-save-data")  # Its open() blocks.
    domain.run_restore_hook(
        "<metadata><r:attachments xmlns:r='urn:remora:attachments'><r:attachment volume='data' "
        f"id='0x{attachment_id}'/></r:attachments></metadata>")
    domain.start().write_all()


def test_socket_that_a_stopped_domain_has_left_admits_no_client(deployment, volumes):
    domain = Domain(deployment, "host0", ["data"]).start()
    socket_path = (domain.link_directory / "data/nbd").readlink()
    domain.disconnect()
    deployment.terminate("placement0")
    with pytest.raises(CommandError):
        domain.run_hook("release")
    with pytest.raises(nbd.Error):
        NbdHandle().connect_unix(str(socket_path))
    wait_until(lambda: "domain that does not run" in deployment.read_log("host0"))
    deployment.start("placement0")
    domain.wait_for_release()
