"""Real guests whose root disks are clones of one image."""

import pytest

from tests.qemu.machine import FRONTENDS, GUEST_DIRECTORY, make_volume_disk


@pytest.mark.parametrize("frontend", FRONTENDS)
def test_guest_boots_from_a_clone_and_migrates(cluster, machines, frontend):
    cluster.run(f"volume import image {GUEST_DIRECTORY}/root.ext4 --host host0")
    cluster.run("snapshot create image@v1")
    cluster.run("volume clone image@v1 vm --host host1")

    def start_machine(command, **options):
        disk = make_volume_disk(frontend, cluster.run(f"volume {command}"))
        return machines.start([], root_disk=disk, **options)

    source = start_machine("attach vm --host host1")
    source.run_command("mount -o remount,rw / && head -c 1000000 /dev/urandom >/new && sync")
    command = "echo 3 >/proc/sys/vm/drop_caches && cat /new /usr/bin/fio | md5sum"
    checksum = source.run_command(command)
    destination = start_machine("prepare-migration vm --to host2", is_incoming=True)
    source.migrate_to(destination)
    cluster.run("volume migrate vm --to host2")
    source.kill()
    destination.run_command("touch /migrated && sync")
    assert destination.run_command(command) == checksum

    cluster.run("volume flatten vm")
    cluster.run("volume delete image")
    assert destination.run_command(command) == checksum
    assert destination.find_io_errors() == []
