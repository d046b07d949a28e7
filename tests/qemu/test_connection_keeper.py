"""Crashes and stops of a daemon under a real guest."""

import os
import signal

import pytest

from tests.integration import test_stop_order
from tests.qemu import test_libvirt
from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.disks import read_block, write_block
from tests.qemu.test_dirty_log import Migration
from tests.support.cluster import MIB, Cluster
from tests.support.keeper import kill_daemon_and_keeper, list_keeper_ids, wait_for_single_keeper
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import wait_until

site, error_policy, cleanup = test_libvirt.site, test_libvirt.error_policy, test_stop_order.cleanup
needs_libvirt = test_libvirt.pytestmark
WRITE_COMMAND = "yes | dd of=/dev/vdb bs=4096 count=1 iflag=fullblock oflag=direct"


def wait_for_daemon_exit(cluster):
    wait_until(lambda: cluster.get_processes()["host0"]["state"] == "stopped",
               description="host0 to exit")


def test_memory_is_correct_if_the_guest_unloads_its_drivers_after_the_crash(cluster, machines):
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        cluster.kill("host0")
        migration.unload_drivers()
    assert migration.count_stale_lines() == 0


@pytest.mark.parametrize("has_restarted", [False, True])
def test_memory_is_correct_if_the_source_daemon_is_stopped(cluster, machines, has_restarted):
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        if has_restarted:
            cluster.reload("host0")
            cluster.restart("host0")
            wait_until(lambda: len(list_keeper_ids(cluster, "host0")) == 1,
                       description="the keepers of the earlier daemons to exit")
        cluster.terminate("host0")
        wait_for_daemon_exit(cluster)
        migration.unload_drivers()
    assert migration.count_stale_lines() == 0


@pytest.mark.parametrize("restart_count", [0, 2])
def test_guest_is_intact_if_both_daemons_are_down_at_the_end(cluster, machines, restart_count):
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        for _ in range(restart_count):
            cluster.kill("host0")
            cluster.restart("host0")
            read_block(migration.source, "vdc")
        cluster.kill("host0", "host1")
        reader_id = migration.source.start_command(
            "dd if=/dev/vdc of=/dev/null bs=4096 count=1 iflag=direct")
        wait_until(lambda: migration.source.run_command("cat /sys/block/vdc/inflight").split(),
                   lambda counts: counts == ["1", "0"], "the read to be in flight")
    cluster.restart("host0", "host1")
    migration.destination.wait_for_command(reader_id)
    migration.assert_guest_is_intact(migration.destination)


def test_stale_guest_is_refused_while_the_destination_daemon_is_down(cluster, machines):
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        kill_daemon_and_keeper(cluster, "host0")
        cluster.kill("host1")
    wait_until(lambda: "refusing to start" in cluster.read_log("host1"), description="the refusal")
    migration.destination.assert_start_is_blocked()


@pytest.mark.parametrize("stop_daemon", [Cluster.kill, Cluster.terminate])
def test_guest_still_reconnects_after_a_crash_while_it_was_paused(cluster, machines, stop_daemon):
    volume = Volume(cluster, "vdb", MIB)
    machine = ClusterGuest(machines, [volume], "vhost-user", "host0").machine
    write_block(machine, "vdb", "initial")
    machine.monitor.call("stop")
    stop_daemon(cluster, "host0")
    wait_for_daemon_exit(cluster)
    machine.monitor.call("cont")
    cluster.restart("host0")
    write_block(machine, "vdb", "resumed")
    kill_daemon_and_keeper(cluster, "host0")
    cluster.restart("host0")
    assert read_block(machine, "vdb") == "resumed"


def test_guest_that_resumes_without_a_daemon_and_keeper_regains_its_disk(cluster, machines):
    volume = Volume(cluster, "vdb", MIB)
    machine = ClusterGuest(machines, [volume], "vhost-user", "host0").machine
    write_block(machine, "vdb", "initial")

    def is_disconnected():
        return any(device["filename"].startswith("disconnected:") and ".vblk" in device["filename"]
                   for device in machine.monitor.call("query-chardev"))
    machine.monitor.call("stop")
    kill_daemon_and_keeper(cluster, "host0")
    wait_until(is_disconnected, description="the disconnection")
    machine.monitor.call("cont")
    cluster.restart("host0")
    wait_until(lambda: not is_disconnected(), description="the reconnection")
    writer_id = machine.start_command(WRITE_COMMAND)
    with expect_bug("G229", TimeoutError):
        try:
            machine.wait_for_command(writer_id, timeout_s=3)
        except TimeoutError:
            # The documented remedy must work. Its own timeout is not the expected failure.
            machine.monitor.call("stop")
            machine.monitor.call("cont")
            try:
                machine.wait_for_command(writer_id)
            except TimeoutError:
                pytest.fail("the write did not complete after another stop and cont")
            raise


def test_memory_is_correct_if_a_supervised_daemon_is_killed_with_its_keeper(cluster, machines,
                                                                            cleanup):
    supervisor = test_stop_order.Supervisor(cluster, cleanup)
    process = supervisor.start_ready_daemon()
    wait_until(lambda: cluster.get_host("host0")["is_up"], description="host0 to be up")
    migration = Migration(cluster, machines)
    supervisor.wait_for_notification(b"FDSTORE=1")
    with migration.run_with_unread_log():
        process.send_signal(signal.SIGSTOP)
        os.kill(wait_for_single_keeper(cluster, "host0"), signal.SIGKILL)
        process.kill()
        process.wait()
        supervisor.start_ready_daemon()
        migration.unload_drivers()
    assert migration.count_stale_lines() == 0


def test_keeper_exits_with_the_last_guest_of_a_stopped_daemon(cluster, machines):
    """With KillMode=process, systemd does not end the keeper."""
    machine = ClusterGuest(machines, [Volume(cluster, "vdb", MIB)], "vhost-user", "host0").machine
    write_block(machine, "vdb", "initial")
    cluster.terminate("host0")
    wait_for_daemon_exit(cluster)
    wait_for_single_keeper(cluster, "host0")
    machine.kill()
    wait_until(lambda: not list_keeper_ids(cluster, "host0"), description="the keeper to exit")


@needs_libvirt
@pytest.mark.parametrize("frontend", ["vhost-user"])
def test_domain_that_was_suspended_during_an_outage_can_be_restored(site):
    write_block(site.source, "vdb", "initial")
    site.deployment.kill("host0")
    writer_id = site.source.start_command(WRITE_COMMAND)
    wait_until(lambda: site.source.run_command("cat /sys/block/vdb/inflight").split(),
               lambda counts: counts == ["0", "1"], "the write to be in flight")
    site.source.run_domain_command("suspend")
    site.deployment.start("host0")
    site.deployment.wait_until_up("host0")
    site.volumes[0].attach("host0")  # Waits for the takeover.
    for command in ("managedsave", "start", "resume"):
        site.source.run_domain_command(command)
    site.source.wait_for_agent()
    site.source.wait_for_command(writer_id)
    assert read_block(site.source, "vdb") == ("y\n" * 2048).rstrip()


@needs_libvirt
@pytest.mark.parametrize("frontend", ["nbd"])
def test_nbd_domain_pauses_at_a_crash_and_keeps_its_writes(site):
    """libvirt 9.0 cannot make QEMU wait for a reconnection."""
    write_block(site.source, "vdb", "initial")
    # The agent of a paused guest does not answer, so the reads start before the crash.
    reader_id = site.source.start_command(
        "until [ -e /tmp/stop ]; do "
        "dd if=/dev/vdb of=/dev/null bs=4096 count=1 iflag=direct status=none; done")
    site.deployment.kill("host0")
    wait_until(lambda: not site.source.is_running(), description="a pause on an I/O error")
    site.deployment.start("host0")
    site.deployment.wait_until_up("host0")
    has_resumed = site.source.is_running()
    site.resume_after_io_error()
    site.source.run_command("touch /tmp/stop")
    site.source.wait_for_command(reader_id)
    assert read_block(site.source, "vdb") == "initial"
    assert site.source.find_io_errors() == []
    with expect_bug("G16"):
        assert has_resumed
