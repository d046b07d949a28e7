"""Both instances of a domain run after its migration. The tests write libvirt's status file."""

import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import nullcontext

import nbd
import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import BLOCK, DOMAIN_UUID, Domain, get_hosts
from tests.support.cluster import MIB, CommandError
from tests.support.hook_processes import (
    kill_hook_processes, list_hook_processes, wait_for_hook_exit)
from tests.support.known_bugs import expect_bug
from tests.support.nbd_handle import NbdHandle
from tests.integration.test_devices import run_or_skip
from tests.support.waiting import wait_until

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes

QEMU_MOCK = """
import fcntl, sys
pid_file = open(sys.argv[1], "w")
fcntl.lockf(pid_file, fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()
"""


class MonitoredDomain(Domain):
    def __init__(self, deployment, pid_directory):
        super().__init__(deployment, "host0")
        self.pid_directory = pid_directory

    def run_hook(self, operation, *options):
        super().run_hook(operation, "--pid-directory", self.pid_directory, *options)

    def save_status(self, state, reason, phase=None, job_id=1):
        job = f"<job async='migration out' phase='{phase}' asyncStarted='{job_id}'/>"
        job = job if phase else ""
        path = self.pid_directory / "web.xml.new"
        path.write_text(f"<domstatus state='{state}' reason='{reason}'>{job}</domstatus>")
        path.rename(path.with_suffix(""))


@pytest.fixture
def pid_directory(request, deployment):
    """An indirect parameter has the options of a tmpfs to mount there."""
    directory = deployment.directory / "state"
    directory.mkdir()
    if hasattr(request, "param"):
        run_or_skip("mount", "--types=tmpfs", f"--options={request.param}", "tmpfs", directory)
    yield directory
    if hasattr(request, "param"):
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.fixture
def source(deployment, volumes, pid_directory, monkeypatch):
    (deployment.directory / "virsh").symlink_to("/bin/true")  # For the background process.
    monkeypatch.setenv("PATH", str(deployment.directory), prepend=":")
    domain = MonitoredDomain(deployment, pid_directory).start()
    domain.save_status("running", "booted")
    command = [sys.executable, "-c", QEMU_MOCK, pid_directory / "web.pid",
               "-uuid", str(DOMAIN_UUID)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
        qemu.stdout.readline()
        domain.run_hook("started")
        yield domain
    wait_for_hook_exit(domain.pid_directory)


def start_migration(deployment, source):
    source.save_status("running", "booted", "begin3")
    destination = Domain(deployment, "host1").receive_migration()
    source.save_status("running", "booted", "perform3")
    source.write_all()
    return destination


def resume_both_instances(deployment, source):
    destination = start_migration(deployment, source)
    source.save_status("paused", "migration", "perform3")
    source.write_all()  # QEMU drains its queue.
    source.save_status("paused", "migration", "confirm3_cancelled")
    return destination


def assert_writes_fail(domain):
    for handle in domain.handles.values():
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(bytes(len(BLOCK)), 0)


@pytest.mark.sanitized
@pytest.mark.parametrize("fault", [None, "reload", "kill"])
def test_write_of_a_resumed_source_excludes_the_destination(deployment, volumes, source, fault):
    deployment.add_host("host3")
    destination = resume_both_instances(deployment, source)
    assert get_hosts(volumes) == {("host0", "host1")}
    if fault == "reload":
        deployment.reload_host("host0")
    source.handles["log"].pwrite(BLOCK, 0)
    if fault == "kill":
        deployment.kill("host0")
    assert_writes_fail(destination)
    if fault != "kill":
        destination.stop()
        assert get_hosts(volumes) == {("host0", None)}
        source.write_all()


@pytest.mark.sanitized
def test_write_of_the_destination_makes_every_volume_refuse_an_abort(deployment, volumes, source):
    destination = resume_both_instances(deployment, source)
    destination.handles["log"].pwrite(BLOCK, 0)
    for volume in volumes:
        with pytest.raises(CommandError, match="already written"):
            volume.run("abort-migration")
    assert_writes_fail(source)
    assert destination.handles["data"].pread(2 * len(BLOCK), 0) == BLOCK + bytes(len(BLOCK))


def test_destination_writes_no_volume_after_the_abort_of_one(deployment, volumes, source):
    destination = start_migration(deployment, source)
    for volume in volumes:
        volume.run("migrate", "--to host1 --force")
    volumes[1].run("abort-migration")
    assert_writes_fail(destination)


def test_second_migration_does_not_hide_the_end_of_the_first(deployment, source):
    destination = resume_both_instances(deployment, source)
    source.save_status("running", "migration canceled", "begin3", job_id=2)
    deployment.reload_host("host0")
    source.handles["log"].pwrite(BLOCK, 0)
    assert_writes_fail(destination)


def test_migration_from_a_libvirt_without_job_ids_is_refused(deployment, volumes, source):
    source.save_status("running", "booted", "begin3", job_id=0)
    with pytest.raises(CommandError, match="needs libvirt 8.5"):
        Domain(deployment, "host1").receive_migration()
    assert get_hosts(volumes) == {("host0", None)}


def fill_file_system(directory):
    def count_unlinked_inodes():
        usage = os.statvfs(directory)
        return usage.f_files - usage.f_ffree - len([directory, *directory.iterdir()])

    wait_until(lambda: count_unlinked_inodes() == 0,
               description="the hook to close the replaced status files")
    with pytest.raises(OSError, match="No space left"):
        for index in range(100):
            (directory / f"{index}.fill").write_bytes(bytes(MIB))


@pytest.mark.parametrize("pid_directory", ["size=4m", "nr_inodes=8"], indirect=True)
def test_source_does_not_write_while_its_status_file_may_be_outdated(deployment, source):
    destination = start_migration(deployment, source)
    fill_file_system(source.pid_directory)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(assert_writes_fail, source)
        wait_until(lambda: write.done() or "cannot save the status" in deployment.read_log("host0"))
        (source.pid_directory / "0.fill").unlink()
        (source.pid_directory / "1.fill").unlink()
        assert not wait([write], timeout=0.3).done
        destination.write_all()
        write.result()


@pytest.mark.parametrize("pid_directory", ["size=4m"], indirect=True)
def test_migration_is_refused_while_the_status_file_cannot_be_saved(deployment, volumes, source):
    fill_file_system(source.pid_directory)
    with pytest.raises(CommandError, match="cannot save the status file"):
        Domain(deployment, "host1").add_metadata(source).receive_migration()
    source.write_all()
    assert get_hosts(volumes) == {("host0", None)}


@pytest.mark.sanitized
@pytest.mark.parametrize("is_reloaded", [False, True])
def test_resumed_source_waits_for_a_volume_that_has_switched_over(deployment, volumes, source,
                                                                  is_reloaded):
    destination = resume_both_instances(deployment, source)
    source.handles["log"].pwrite(BLOCK, 0)
    assert_writes_fail(destination)
    wait_until(lambda: volumes[0].get_status()["owner"] == "host1")
    if is_reloaded:
        deployment.reload_host("host0")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(source.handles["data"].pwrite, b"y" * 4096, 0)
        wait_until(lambda: write.done() or "has resumed here" in deployment.read_log("host0"))
        destination.stop()
        write.result()
    assert source.handles["data"].pread(4096, 0) == b"y" * 4096
    assert get_hosts(volumes) == {("host0", None)}


@pytest.mark.parametrize("command", ["abort-migration", "migrate"])
def test_one_command_selects_the_writing_instance_without_libvirt(deployment, volumes, command):
    volume = volumes[0]
    source, destination = NbdHandle(), NbdHandle()
    source.connect_uri(volume.run("attach", "--host host0")["nbd_uri"])
    destination.connect_uri(volume.run("prepare-migration", "--to host1")["nbd_uri"])
    volume.run(command, "--to host1" if command == "migrate" else "")
    selected, excluded = (destination, source) if command == "migrate" else (source, destination)
    for _ in range(2):
        with pytest.raises(nbd.Error, match="not permitted"):
            excluded.pwrite(bytes(len(BLOCK)), 0)
        selected.pwrite(BLOCK, 0)


def crash_destination(deployment, destination):
    """QEMU reconnects a disk only for a request."""
    deployment.restart("host1")
    deployment.wait_until_up("host1")
    destination.handles = {"data": NbdHandle()}
    destination.handles["data"].connect_unix(str(destination.link_directory / "data/nbd"))


def test_restarted_destination_waits_for_a_volume_that_the_source_has_kept(deployment, source):
    destination = resume_both_instances(deployment, source)
    source.handles["log"].pwrite(BLOCK, 0)
    crash_destination(deployment, destination)
    handle = destination.handles.pop("data")
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(len(BLOCK))), 0)
    wait_until(lambda: "waits for another volume" in deployment.read_log("host1"))
    with socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.shutdown(socket.SHUT_RDWR)
    destination.stop()
    assert source.handles["data"].pread(len(BLOCK), 0) == BLOCK


def test_record_refuses_another_pid_directory(deployment, source):
    with pytest.raises(CommandError, match="pass the hook's --pid-directory"):
        Domain(deployment, "host0").run_hook("record")
    start_migration(deployment, source)


def test_only_one_of_two_simultaneous_first_writes_succeeds(deployment, source):
    destination = resume_both_instances(deployment, source)
    with ThreadPoolExecutor() as executor:
        writes = [executor.submit(handle.pwrite, BLOCK, 0)
                  for handle in (source.handles["data"], destination.handles["log"])]
    assert [write.exception() for write in writes].count(None) == 1


def test_source_that_has_never_paused_needs_no_etcd_after_a_failed_migration(deployment, source):
    start_migration(deployment, source)
    deployment.kill("etcd0")
    source.save_status("running", "booted")
    source.write_all()


def test_only_the_hooks_preparation_ends_with_a_migration(deployment, volumes, source):
    source.save_status("running", "unpaused")
    for volume in volumes:
        volume.prepare_migration("host1")
    source.write_all()
    assert get_hosts(volumes) == {("host0", "host1")}
    resume_both_instances(deployment, source)
    source.write_all()
    assert get_hosts(volumes) == {("host0", None)}


def test_sender_without_metadata_is_refused_unless_the_owner_migrates(deployment, volumes, source):
    with pytest.raises(CommandError, match="names no attachment"):
        Domain(deployment, "host1").receive_migration()
    assert get_hosts(volumes) == {("host0", None)}


def test_domain_migrates_after_its_monitor_was_killed(deployment, source):
    kill_hook_processes(source.pid_directory)
    with expect_bug("K31", CommandError):
        start_migration(deployment, source)


def test_killed_monitor_refuses_a_migration_and_delays_the_writes_of_one(deployment, source):
    kill_hook_processes(source.pid_directory)
    with pytest.raises(CommandError, match="does not answer; run remora-activate"):
        start_migration(deployment, source)
    source.run_hook("record")
    destination = resume_both_instances(deployment, source)
    kill_hook_processes(source.pid_directory)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(source.write_all)
        wait_until(lambda: "run remora-activate" in deployment.read_log("host0"))
        assert not write.done()
        source.run_hook("record")
        write.result()
    assert_writes_fail(destination)


@pytest.mark.parametrize("has_iothread", [False, True])
def test_limit_does_not_delay_requests_during_the_pause(deployment, volumes, source, has_iothread):
    start_migration(deployment, source)
    volumes[0].run("limit", "--bandwidth 1MiB")
    handle = source.handles["data"]
    for _ in range(64):  # 256 s at the limit.
        handle.aio_pread(nbd.Buffer(4 * MIB), 0)

    def count_pending_requests():
        while handle.aio_in_flight() > 0 and handle.poll(50):
            pass
        return handle.aio_in_flight()

    assert count_pending_requests() > 0
    if has_iothread:  # QEMU then waits for the replies before it reports the pause.
        with expect_bug("P27", TimeoutError):
            wait_until(lambda: count_pending_requests() == 0, description="the replies",
                       timeout_s=3)
    source.save_status("paused", "migration", "perform3")
    wait_until(lambda: count_pending_requests() == 0, description="the replies")


def create_old_memory_snapshot(source):
    """Returns its metadata. The hook of version 0.5.0 gives neither it nor the instance an id."""
    kill_hook_processes(source.pid_directory)
    (id_path,) = source.link_directory.glob(".snapshot-*")
    id_path.unlink()
    entries = "".join(f"<attachment volume='{name}' previous_writer_id='0' "
                      f"id='0x{(source.link_directory / name / 'nbd').readlink().stem}'/>"
                      for name in source.handles)
    return (f"<metadata><attachments xmlns='urn:remora:attachments'>{entries}</attachments>"
            "</metadata>")


def activate_hook(source):
    source.run_hook("record")
    wait_until(lambda: len(list_hook_processes(source.pid_directory)) == 4,
               description="the hook's follower to exit")


@pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")
@pytest.mark.parametrize("is_activated", [False, True])
def test_old_memory_snapshot_is_refused_after_a_fence(volumes, source, is_activated):
    metadata = create_old_memory_snapshot(source)
    if is_activated:
        activate_hook(source)
    source.write_all()
    for volume in volumes:
        volume.run("detach", "--force")
    with nullcontext() if is_activated else expect_bug("L147", pytest.fail.Exception):
        with pytest.raises(CommandError, match="older than volume"):
            source.run_restore_hook(metadata)
