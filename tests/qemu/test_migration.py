"""Live migration of a real guest, with QEMU and the CLI alone."""

import pytest

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.demo import run_demo
from tests.qemu.disks import assert_disk_rejects_requests, read_block, write_block
from tests.qemu.machine import FRONTENDS
from tests.qemu.protocols import GuestCommandError
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import MIB, CommandError
from tests.support.volume import Volume

DEVICES = ("vdb", "vdc")


@pytest.mark.parametrize("frontend", FRONTENDS)
def test_demo_verifies_its_data_across_migrations(frontend):
    run_demo(frontend, migration_count=3)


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
