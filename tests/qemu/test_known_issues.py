"""Expected failures with real guests."""

import os
import signal

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import write_block
from tests.qemu.keeper import kill_daemon_and_keeper
from tests.qemu.libvirt_relay import migrate_without_finish_reply
from tests.qemu.protocols import GuestCommandError
from tests.qemu.test_dirty_log import Migration
from tests.support.cluster import MIB, CommandError
from tests.support.guest import connect_nbd
from tests.support.known_bugs import expect_bug
from tests.support.vhost_user import GET_FEATURES, VhostUserRing
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

site, error_policy = test_libvirt.site, test_libvirt.error_policy
needs_libvirt = test_libvirt.pytestmark
WRITE_COMMAND = "yes | dd of=/dev/vdb bs=4096 count=1 iflag=fullblock oflag=direct"


def test_guest_without_a_driver_has_correct_memory_after_a_disconnection(cluster, machines):
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        kill_daemon_and_keeper(cluster, "host0")
        migration.unload_drivers()
    stale_line_count = migration.count_stale_lines()
    with expect_bug("L13"):
        assert stale_line_count == 0


def test_connection_outlasts_a_crash_directly_after_a_control_message(cluster):
    """QEMU would discard its dirty log at the disconnection."""
    socket_path = Volume(cluster, "db", MIB).run("attach", "--host host0")["vhost_user_socket"]
    process_id = cluster.get_processes()["host0"]["pid"]
    ring = VhostUserRing(socket_path, TIMEOUT_S)
    ring.connect()
    ring.send_message(GET_FEATURES)
    ring.receive_reply()
    os.kill(process_id, signal.SIGSTOP)
    cluster.kill("host0")
    with expect_bug("L13", ConnectionError, is_deterministic=False):
        ring.send_message(GET_FEATURES)
        ring.receive_reply()


def check_restore_fails_after_a_write(site):
    connect_nbd(site.volumes[0].attach("host2")).pwrite(b"newer".ljust(4096), 0)
    site.volumes[0].run("detach")
    with expect_bug("L37", pytest.fail.Exception), pytest.raises(CommandError, match="older than"):
        site.source.run_domain_command("start")


@needs_libvirt
@pytest.mark.parametrize("frontend", ["nbd"])
def test_fenced_domain_without_metadata_is_not_restored_over_newer_data(site):
    site.source.run_domain_command("destroy")
    with site.source.block_background_process():
        site.source.run_domain_command("start")
        site.volumes[0].run("detach", "--force")
        site.source.run_domain_command("managedsave")
    check_restore_fails_after_a_write(site)


@needs_libvirt
@pytest.mark.parametrize("frontend", ["vhost-user"])
def test_domain_that_was_suspended_during_an_outage_can_be_restored(site):
    write_block(site.source, "vdb", "initial")
    site.deployment.kill("host0")
    site.source.start_command(WRITE_COMMAND)
    wait_until(lambda: site.source.run_command("cat /sys/block/vdb/inflight").split(),
               lambda counts: counts == ["0", "1"], "the write to be in flight")
    site.source.run_domain_command("suspend")
    site.deployment.start("host0")
    site.deployment.wait_until_up("host0")
    handle = connect_nbd(site.volumes[0].attach("host0"))
    wait_until(lambda: handle.pread(512, 0) == b"y\n" * 256, description="QEMU to reconnect")
    handle.shutdown()
    site.source.run_domain_command("managedsave")
    with expect_bug("G16", CommandError):
        site.source.run_domain_command("start")


@needs_libvirt
@pytest.mark.parametrize("frontend", ["nbd"])
def test_nbd_request_of_a_domain_waits_for_a_crashed_daemon(site):
    site.source.start_command(f"while true; do {WRITE_COMMAND}; done")
    site.deployment.kill("host0")
    with expect_bug("G16", pytest.fail.Exception), pytest.raises(TimeoutError):
        wait_until(lambda: not site.source.is_running(), description="a pause on an I/O error")


@needs_libvirt
@pytest.mark.parametrize("frontend, error_policy", [("nbd", "report")])
def test_only_one_nbd_instance_writes_if_libvirt_runs_both(site):
    with site.destination.block_background_process():
        migrate_without_finish_reply(site.source, site.destination)
        for host in (site.source, site.destination):
            host.wait_for_agent()
        with expect_bug("L38", pytest.fail.Exception), pytest.raises(GuestCommandError):
            for host in (site.source, site.destination):
                write_block(host, "vdb", host.name)
