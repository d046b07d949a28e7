"""Crashes and stops of a daemon while its vhost-user guest migrates or is paused."""

import time

import pytest

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.disks import read_block, write_block
from tests.qemu.keeper import kill_daemon_and_keeper, list_keeper_ids
from tests.qemu.test_dirty_log import Migration
from tests.support.cluster import MIB, Cluster
from tests.support.guest import connect_nbd
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def wait_for_daemon_exit(cluster):
    wait_until(lambda: cluster.get_processes()["host0"]["state"] == "stopped",
               description="host0 to exit")


def test_memory_is_correct_if_the_guest_unloads_its_drivers_after_the_crash(cluster, machines):
    """L13"""
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        cluster.kill("host0")
        migration.unload_drivers()
    assert migration.count_stale_lines() == 0


@pytest.mark.parametrize("has_restarted", [False, True])
def test_memory_is_correct_if_the_source_daemon_is_stopped(cluster, machines, has_restarted):
    """L13"""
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
    """L13"""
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
    """L13"""
    migration = Migration(cluster, machines)
    with migration.run_with_unread_log():
        kill_daemon_and_keeper(cluster, "host0")
        cluster.kill("host1")
    wait_until(lambda: "refusing to start" in cluster.read_log("host1"), description="the refusal")
    migration.destination.assert_start_is_blocked()


@pytest.mark.parametrize("stop_daemon", [Cluster.kill, Cluster.terminate])
def test_guest_still_reconnects_after_a_crash_while_it_was_paused(cluster, machines, stop_daemon):
    """G16"""
    volume = Volume(cluster, "vdb", MIB)
    machine = ClusterGuest(machines, [volume], "vhost-user", "host0").machine
    write_block(machine, "vdb", "initial")
    machine.monitor.call("stop")
    # The volume's thread saves a connection 2 ms after its last message, and so before this read.
    time.sleep(0.002)
    connect_nbd(volume.attach("host0")).pread(512, 0)
    stop_daemon(cluster, "host0")
    wait_for_daemon_exit(cluster)
    machine.monitor.call("cont")
    cluster.restart("host0")
    write_block(machine, "vdb", "resumed")
    cluster.kill("host0")
    cluster.restart("host0")
    assert read_block(machine, "vdb") == "resumed"
