"""A live migration during which the source's daemon ends, after it has changed guest memory."""

import hashlib
import os
import socket
from contextlib import contextmanager

import pytest

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.disks import read_block, write_block
from tests.support.cluster import GIB, MIB
from tests.support.guest import connect_nbd
from tests.support.keeper import kill_daemon_and_keeper
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

BUFFER_BYTES = 16 * MIB
INITIAL_LINE = "initial-content"


class Migration:
    """A guest with two disks on host0, and its destination on host1."""

    def __init__(self, cluster, machines):
        self.volumes = [Volume(cluster, name, BUFFER_BYTES) for name in ("vdb", "vdc")]
        self._data = os.urandom(BUFFER_BYTES)
        connect_nbd(self.volumes[0].attach("host0")).pwrite(self._data, 0)
        guest = ClusterGuest(machines, self.volumes, "vhost-user", "host0")
        self.source = guest.machine
        self.source.run_command(f"yes {INITIAL_LINE} | head -c {BUFFER_BYTES} >/tmp/buffer")
        self.destination = guest.start_destination("host1")

    @contextmanager
    def run_with_unread_log(self, on_log_start=lambda: None):
        """The block runs with the migration stream suspended. Half of the guest's buffer has been
        sent, and only the dirty log says that a direct read has replaced it since."""
        with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as output:
            listener.bind(f"{self.source.directory}/relay")
            listener.listen()
            output.connect(f"{self.destination.directory}/migration")
            self.source.monitor.call("migrate-set-parameters", {"max-bandwidth": 16 * GIB})
            self.source.monitor.call("migrate", {"uri": f"unix:{listener.getsockname()}"})
            with listener.accept()[0] as stream:
                stream.settimeout(TIMEOUT_S)
                line_count = 0
                while line_count * (len(INITIAL_LINE) + 1) < BUFFER_BYTES // 2:
                    assert (data := stream.recv(MIB))
                    output.sendall(data)
                    line_count += data.count(INITIAL_LINE.encode())
                on_log_start()
                self.source.run_command(
                    f"fio --name=read --filename=/dev/vdb --direct=1 --bs={BUFFER_BYTES} "
                    "--iomem=mmapshared:/tmp/buffer")
                yield
                while data := stream.recv(MIB):
                    output.sendall(data)

    def unload_drivers(self):
        for volume in self.volumes:
            self.source.run_command(f"basename $(readlink /sys/block/{volume.name}/device)"
                                    " >/sys/bus/virtio/drivers/virtio_blk/unbind")

    def count_stale_lines(self):
        return int(self.destination.run_command(f"grep -a -c {INITIAL_LINE} /tmp/buffer || true"))

    def assert_guest_is_intact(self, machine):
        digest = machine.run_command(f"head -c {BUFFER_BYTES} /tmp/buffer | md5sum").split()[0]
        assert digest == hashlib.md5(self._data).hexdigest()
        for volume in self.volumes:
            write_block(machine, volume.name, "intact")
        assert machine.find_io_errors() == []


@pytest.fixture
def migration(cluster, machines):
    return Migration(cluster, machines)


@pytest.mark.parametrize("is_crash", [True, False])
def test_memory_is_correct_after_a_restart_of_the_source(cluster, migration, is_crash):
    with migration.run_with_unread_log():
        if is_crash:
            kill_daemon_and_keeper(cluster, "host0")
        cluster.restart("host0")
        for volume in migration.volumes:
            read_block(migration.source, volume.name)
    migration.assert_guest_is_intact(migration.destination)


def test_guest_does_not_run_after_reloading_its_drivers_without_a_daemon(cluster, migration):
    source = migration.source
    with migration.run_with_unread_log():
        kill_daemon_and_keeper(cluster, "host0")
        for volume in migration.volumes:
            device = source.run_command(f"basename $(readlink /sys/block/{volume.name}/device)")
            driver_command = f"echo {device.strip()} >/sys/bus/virtio/drivers/virtio_blk/"
            source.run_command(driver_command + "unbind")
        source.start_command(driver_command + "bind")
        wait_until(lambda: source.run_command("cat /sys/block/vdb/inflight || true").split(),
                   lambda counts: counts == ["1", "0"], "the read of the partition table")
    wait_until(lambda: "reset the device" in cluster.read_log("host1"), description="the refusal")
    migration.destination.assert_start_is_blocked()


@pytest.mark.parametrize("owner", ["host0", "host1"])
def test_guest_does_not_run_after_a_crash_of_the_source(cluster, migration, owner):
    with migration.run_with_unread_log():
        for volume in migration.volumes:
            volume.migrate(owner)
        for volume in migration.volumes:
            volume.wait_for_status(lambda status: status["owner"] == owner, "the owner")
        kill_daemon_and_keeper(cluster, "host0")
    wait_until(lambda: "refusing to start" in cluster.read_log("host1"), description="the refusal")
    cluster.restart("host1")
    migration.destination.assert_start_is_blocked()
    migration.destination.kill()
    cluster.restart("host0")
    for volume in migration.volumes:
        assert volume.get_status()["owner"] == owner
        volume.run("abort-migration")
    migration.source.wait_for_migration_end()
    migration.source.monitor.call("cont")
    migration.assert_guest_is_intact(migration.source)
