"""Live migration of a real guest, with QEMU and the CLI alone."""

import pytest

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.demo import run_demo
from tests.qemu.disks import assert_disk_rejects_requests, read_block, write_block
from tests.qemu.machine import FRONTENDS
from tests.qemu.protocols import GuestCommandError
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import MIB, CommandError
from tests.support.keeper import kill_daemon_and_keeper
from tests.support.volume import Volume
from tests.support.waiting import wait_until

DEVICES = ("vdb", "vdc")


@pytest.mark.parametrize("frontend", FRONTENDS)
def test_demo_verifies_its_data_across_migrations(cluster, frontend):
    run_demo(cluster, frontend, migration_count=3)


def test_write_load_detects_the_data_of_an_earlier_round(cluster, machines):
    machine = ClusterGuest(machines, [Volume(cluster, "db", 64 * MIB)], "nbd", "host0").machine
    load = WriteLoad(machine)
    load.wait_for_round(machine)
    with pytest.raises(GuestCommandError, match="verify"):
        verify_file_system(machine, load.stop(machine) + 1)


@pytest.mark.parametrize("frontend", FRONTENDS)
def test_source_resumes_until_the_destination_has_written(cluster, machines, frontend):
    volumes = [Volume(cluster, name, 4 * MIB) for name in DEVICES]
    guest = ClusterGuest(machines, volumes, frontend, "host0")
    source = guest.machine
    write_block(source, "vdb", "before")

    destination = guest.start_destination("host1")
    source.migrate_to(destination)
    assert read_block(destination, "vdb") == "before"
    volumes[0].migrate("host1")
    destination.kill()
    if frontend == "nbd":  # With vhost-user-blk, resuming the source aborts the migration.
        for volume in volumes:
            volume.run("abort-migration")
    source.monitor.call("cont")
    for device in DEVICES:
        write_block(source, device, "resumed")
    assert source.find_io_errors() == []

    destination = guest.start_destination("host2")
    source.migrate_to(destination)
    for device, volume in zip(DEVICES, volumes):
        assert read_block(destination, device) == "resumed"
        write_block(destination, device, "destination")
        with pytest.raises(CommandError, match="already written"):
            volume.run("abort-migration")
    source.monitor.call("cont")
    for device in DEVICES:
        assert_disk_rejects_requests(source, device)
        assert read_block(destination, device) == "destination"
    assert destination.find_io_errors() == []


def test_resumed_source_takes_no_unwritten_disk_from_the_running_guest(cluster, machines):
    volumes = [Volume(cluster, name, 4 * MIB) for name in DEVICES]
    guest = ClusterGuest(machines, volumes, "vhost-user", "host0")
    write_block(guest.machine, "vdc", "source")
    destination = guest.start_destination("host1")
    guest.machine.migrate_to(destination)
    write_block(destination, "vdb", "destination")
    guest.machine.monitor.call("cont")
    for device in DEVICES:
        assert_disk_rejects_requests(guest.machine, device)
        write_block(destination, device, "destination")


def start_reordered_queue(cluster, machines):
    """Pauses host2. Returns the source, the destination, and the guest's writing process."""
    guest = ClusterGuest(machines, [Volume(cluster, "db", 4 * MIB)], "vhost-user", "host0")
    source = guest.machine
    write_block(source, "vdb", "before")
    destination = guest.start_destination("host1")
    # A write waits for host2, and a later read in the same queue overtakes it.
    cluster.run("dev pause host2")
    writer_id = source.start_command(
        "taskset 1 dd if=/dev/zero of=/dev/vdb bs=4k seek=1 count=1 oflag=direct")
    wait_until(lambda: source.run_command("cat /sys/block/vdb/inflight").split() == ["0", "1"],
               description="the write to be in flight")
    source.run_command("taskset 1 dd if=/dev/vdb of=/dev/null bs=4096 count=1 iflag=direct")
    return source, destination, writer_id


@pytest.mark.cluster(nodes=3)
def test_reordered_queue_migrates_while_the_keeper_has_its_connection(cluster, machines):
    source, destination, writer_id = start_reordered_queue(cluster, machines)
    cluster.kill("host0")
    cluster.run("dev resume host2")
    source.migrate_to(destination)
    cluster.restart("host0")
    destination.wait_for_command(writer_id)
    assert read_block(destination, "vdb") == "before"
    assert "is not a head" not in destination.run_command("dmesg")


@pytest.mark.cluster(nodes=3)
def test_reordered_queue_is_refused_after_a_migration_without_a_connection(cluster, machines):
    source, destination, _ = start_reordered_queue(cluster, machines)
    kill_daemon_and_keeper(cluster, "host0")
    cluster.run("dev resume host2")
    source.send_state(destination)
    wait_until(lambda: "unfinished requests are unknown" in cluster.read_log("host1"),
               description="the refusal")
    destination.assert_start_is_blocked()
    destination.kill()
    cluster.restart("host0")
    source.monitor.call("cont")
    assert read_block(source, "vdb") == "before"
    assert "is not a head" not in source.run_command("dmesg")
