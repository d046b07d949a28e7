"""What Linux sees of a vhost-user-blk disk."""

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.disks import write_block
from tests.qemu.machine import get_reconnect_option, make_volume_disk
from tests.qemu.write_load import WriteLoad, verify_file_system
from tests.support.cluster import MIB
from tests.support.guest import connect_nbd
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def test_guest_uses_the_features_and_sees_a_resize(cluster, machines):
    volume = Volume(cluster, "db", 64 * MIB)
    attachment = volume.run("attach", "--host host0")
    handle = connect_nbd(attachment["nbd_uri"])
    handle.pwrite(b"x" * 3 * MIB, 0)
    machine = machines.start([make_volume_disk("vhost-user", attachment)], cpu_count=3)
    assert machine.run_command(
        "cd /sys/block/vdb; cat serial; echo; cat queue/write_cache queue/physical_block_size; "
        "ls mq; nproc").splitlines() == ["db", "write through", "4096", "0", "1", "2", "3"]

    machine.run_command(f"blkdiscard -l {MIB} /dev/vdb; "
                        f"fio --name=zero --filename=/dev/vdb --ioengine=falloc --rw=trim "
                        f"--offset={MIB} --size={MIB} --bs={MIB}")
    assert handle.pread(3 * MIB, 0) == bytes(2 * MIB) + b"x" * MIB

    def wait_for_size(size_bytes):
        wait_until(lambda: int(machine.run_command("cat /sys/block/vdb/size")) * 512,
                   lambda actual_bytes: actual_bytes == size_bytes, "the new size")

    volume.run("resize", "--size 96MiB")
    wait_for_size(96 * MIB)
    machine.monitor.call("stop")
    volume.run("resize", "--size 128MiB")
    machine.monitor.call("cont")
    wait_for_size(128 * MIB)
    machine.run_command("dd if=/dev/vdb of=/dev/vdb bs=1M count=1 skip=2 seek=127 oflag=direct")
    assert connect_nbd(attachment["nbd_uri"]).pread(MIB, 127 * MIB) == b"x" * MIB


def test_disks_whose_names_share_20_bytes_have_distinct_serials(cluster, machines):
    prefix = "customer-0123456789-"
    volumes = [Volume(cluster, prefix + suffix, 4 * MIB) for suffix in ("data", "log", "")]
    machine = ClusterGuest(machines, volumes, "vhost-user", "host0").machine
    serials = [machine.run_command(f"cat /sys/block/vd{letter}/serial") for letter in "bcd"]
    assert len(set(serials)) == 3 and serials[2] == prefix
    assert serials == [volume.get_status()["serial"] for volume in volumes]


def test_guest_that_cannot_reconnect_survives_planned_restarts(cluster, machines):
    attachment = Volume(cluster, "db", 64 * MIB).run("attach", "--host host0")
    disk = [argument.replace("," + get_reconnect_option(), "")
            for argument in make_volume_disk("vhost-user", attachment)]
    machine = machines.start([disk])
    load = WriteLoad(machine)
    for _ in range(3):
        cluster.restart("host0")
    load.wait_for_round(machine)
    verify_file_system(machine, load.stop(machine))


def test_guest_sees_a_resize_when_it_resumes_in_another_process(cluster, machines):
    volume = Volume(cluster, "vdb", MIB)
    guest = ClusterGuest(machines, [volume], "vhost-user", "host0")
    write_block(guest.machine, "vdb", "source")
    guest.machine.monitor.call("stop")
    volume.run("resize", "--size 2MiB")
    destination = guest.start_destination("host1")
    guest.machine.send_state(destination)
    # In the state inmigrate, cont has no effect: QEMU then restores the source's paused state.
    destination.wait_for_run_state("paused")
    destination.monitor.call("cont")
    write_block(destination, "vdb", "destination")
    wait_until(lambda: int(destination.run_command("cat /sys/block/vdb/size")) * 512,
               lambda size_bytes: size_bytes == 2 * MIB, "the new size")
