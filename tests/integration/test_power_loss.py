"""All hosts lose power together, on disks that drop their unflushed writes."""

import os
import random
import signal
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.cluster import KIB, MIB, Cluster
from tests.support.guest import create_filled_guest, is_command_complete, run_tool
from tests.support.volatile_disk import VolatileDisk
from tests.support.waiting import wait_until

HOSTS = ["host0", "host1", "host2"]
POWER_LOSS_COUNT = 2

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not all(map(os.path.exists, ["/dev/fuse", "/dev/loop-control"])),
    reason="requires root, FUSE and loop devices")


def attach_disk(disk, data_directory, file_system, is_new):
    disk.attach()
    data_directory.mkdir(parents=True, exist_ok=True)
    if file_system == "raw":
        (data_directory / "log").unlink(missing_ok=True)
        (data_directory / "log").symlink_to(disk.device)
        return
    if is_new:
        run_tool(f"mkfs.{file_system}", "-q", disk.device)
    disk.mount(data_directory)


def write_and_wait(guest, seed):
    """Sends concurrent writes of several sizes, and then single requests."""
    offsets = random.Random(seed).sample(range(0, len(guest.expected), 128 * KIB), 24)
    cookies = [guest.start_write(offset, length)
               for offset, length in zip(offsets, [512, 4 * KIB, 128 * KIB] * 8)]
    for cookie in cookies:
        wait_until(lambda: is_command_complete(guest.handle, cookie), description="a write")
    guest.write_zeroes(offsets[0], 64 * KIB)
    guest.write(offsets[1])


@pytest.mark.parametrize("file_system, options", [
    ("ext4", "--preallocate"), ("ext4", ""), ("xfs", "--preallocate"), ("xfs", ""), ("raw", "")])
def test_acknowledged_writes_survive(file_system, options):
    if file_system != "raw" and file_system not in Path("/proc/filesystems").read_text().split():
        pytest.skip(f"the kernel has not loaded {file_system}")
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="remora-test-")))
        cluster = Cluster(directory / "cluster")
        cluster.run(f"dev init --nodes 3 --capacity 128MiB --replacement-delay 3600 {options}")
        disks = {host: VolatileDisk(directory / host, 512 * MIB) for host in HOSTS}
        for host, disk in disks.items():
            cleanup.callback(disk.detach)
            attach_disk(disk, cluster.get_data_directory(host), file_system, is_new=True)
        cleanup.callback(cluster.stop)
        cleanup.callback(cluster.print_log_tails)
        cluster.start()
        guest = create_filled_guest(cluster, 8 * MIB)

        for seed in range(POWER_LOSS_COUNT):
            processes = cluster.get_processes()
            write_and_wait(guest, seed)
            # During a CLI command, an unrelated flush could save the writes.
            for host, disk in disks.items():
                os.kill(processes[host]["pid"], signal.SIGSTOP)
                disk.drop_unflushed_writes()
            cluster.kill(*processes)
            for host, disk in disks.items():
                disk.detach()
                attach_disk(disk, cluster.get_data_directory(host), file_system, is_new=False)
            cluster.start()
            guest.connect(guest.uri)
            guest.volume.wait_until_converged()  # A read of lost data would wait without a timeout.
            guest.check_content()
        assert cluster.find_crashes() == []
