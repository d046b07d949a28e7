"""A slow, hung or full part of one store delays neither the guests nor the host's other store."""

import os
import random
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from tests.integration.test_devices import (corrupt_map_page, find_used_directory, get_stores,
                                            wait_for_stores)
from tests.integration.test_health import get_subjects, wait_until_healthy
from tests.integration.test_power_loss import pytestmark  # noqa: F401
from tests.support.cluster import KIB, MIB, Cluster
from tests.support.guest import create_filled_guest, run_tool
from tests.support.volatile_disk import VolatileDisk
from tests.support.waiting import wait_until

CAPACITY_BYTES = 128 * MIB
VOLUME_BYTES = 32 * MIB
SECTOR_BYTES = 512
JOURNAL_WRITE_ATTEMPT_COUNT = 10


class FaultyHost:
    """host0 of a new cluster. One I/O thread runs both of its stores, and a guest on each."""

    def __init__(self, cleanup):
        self._cleanup = cleanup
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="remora-test-")))
        self.cluster = Cluster(directory / "cluster")
        self.cluster.run(f"dev init --nodes 4 --devices 2 --io-threads 1 --preallocate "
                         f"--capacity {CAPACITY_BYTES} --replacement-delay 3600")
        self.directory = self.cluster.get_data_directory("host0") / "device0"
        self.map_directory = self.directory / "map"
        self.disk = VolatileDisk(directory / "disk", 512 * MIB)
        cleanup.callback(self.disk.detach)

    def start_guests(self, mount_point, file_system="ext4"):
        """Mounts `disk`. The local copy of `guest` is in `directory`; `other_guest`'s is not."""
        self.disk.attach()
        run_tool(f"mkfs.{file_system}", "-q", self.disk.device)
        mount_point.mkdir(parents=True, exist_ok=True)
        self.disk.mount(mount_point)
        self._cleanup.callback(self._stop_cluster)
        self.cluster.start()
        self.store_ids = wait_for_stores(self.cluster, "host0", ["device0", "device1"])
        guests = [create_filled_guest(self.cluster, VOLUME_BYTES, "first")]
        is_first_affected = find_used_directory(self.cluster, "host0") == self.directory
        guests.append(create_filled_guest(self.cluster, VOLUME_BYTES, "second"))
        self.guest, self.other_guest = guests if is_first_affected else reversed(guests)
        wait_until(lambda: get_stores(self.cluster, "host0").values(),
                   lambda stores: all(store["live_bytes"] >= VOLUME_BYTES for store in stores))

    def send_mixed_requests(self):
        """Each guest writes and reads whole and partial blocks."""
        for guest in [self.guest, self.other_guest]:
            for length in [SECTOR_BYTES, 4 * KIB, 7 * KIB, 64 * KIB, MIB]:
                offsets = range(0, VOLUME_BYTES - length, SECTOR_BYTES)
                guest.write(random.choice(offsets), length)
                guest.check_range(random.choice(offsets), length)

    def send_requests_until_condition(self, code, renew_fault=lambda: None, text=""):
        def list_subjects():
            renew_fault()
            self.send_mixed_requests()
            status = self.cluster.run("status")
            return text in str(status["conditions"]) and get_subjects(status, code)
        assert wait_until(list_subjects, description=code) == [f"store host0:{self.directory}"]

    def overwrite_other_store(self):
        """Writes more than its capacity, which needs checkpoints to free segments."""
        for _ in range(CAPACITY_BYTES // VOLUME_BYTES + 1):
            self.other_guest.fill()
        self.other_guest.volume.wait_until_converged()

    def check_recovery(self):
        for guest in [self.guest, self.other_guest]:
            guest.volume.wait_until_converged()
            guest.check_content()
        wait_until_healthy(self.cluster)
        assert wait_for_stores(self.cluster, "host0", self.store_ids) == self.store_ids

    def _stop_cluster(self):
        self.cluster.print_log_tails()
        self.cluster.stop()
        assert self.cluster.find_crashes() == []


@pytest.fixture
def host():
    random.seed(1)
    with ExitStack() as cleanup:
        yield FaultyHost(cleanup)


@contextmanager
def freeze_file_system(mount_point):
    run_tool("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_tool("fsfreeze", "--unfreeze", mount_point)


@contextmanager
def hang_in_journal_write(disk, path):
    """The journal is writing the inode of `path`, so the next change of its times blocks."""
    # A pause during the flush of an earlier commit, which is not counted, prevents that write.
    for _ in range(JOURNAL_WRITE_ATTEMPT_COUNT):
        with disk.pause_requests():
            # Before the pause, a sync of the store could commit the change.
            sync = subprocess.Popen(["sh", "-c", 'touch "$0" && sync "$0"', path])
            with suppress(TimeoutError):
                wait_until(disk.count_pending_requests, timeout_s=10)
            is_hung = disk.count_pending_requests() > 0
            if is_hung:
                yield
        assert sync.wait() == 0
        if is_hung:
            return
    pytest.fail(f"the journal did not write the inode of {path}")


@pytest.mark.parametrize("interval_s", [0.05, 0.2])
def test_requests_complete_between_the_answers_of_a_slow_local_disk(host, interval_s):
    host.start_guests(host.directory)
    for _ in range(20):
        with host.disk.pause_requests():
            answer_time = time.monotonic() + interval_s
            while time.monotonic() < answer_time:
                host.send_mixed_requests()
        time.sleep(0.005)
    host.check_recovery()


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_hung_device_affects_only_its_store(host, file_system):
    if file_system not in Path("/proc/filesystems").read_text().split():
        pytest.skip(f"the kernel has not loaded {file_system}")
    host.start_guests(host.directory, file_system)
    cluster, volume = host.cluster, host.guest.volume
    with hang_in_journal_write(host.disk, host.directory / "log"):
        host.send_requests_until_condition("store_unresponsive")
        for _ in range(64 * MIB // VOLUME_BYTES):  # More than the owner keeps for a slow member.
            host.guest.fill()
        host.guest.check_content()
        host.overwrite_other_store()
        for index in range(3):  # A copy on the hung device could not become complete.
            create_filled_guest(cluster, MIB, f"new{index}").volume.wait_until_converged()

        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: "refusing to reload" in cluster.read_log("host0"))
        host.send_mixed_requests()
    host.check_recovery()
    assert volume.get_member("host0")["filled_bytes"] > 0  # It has caught up.


def test_frozen_map_affects_only_its_store(host):
    host.start_guests(host.map_directory)
    with freeze_file_system(host.map_directory):
        host.guest.fill()
        host.overwrite_other_store()
        host.send_requests_until_condition("store_unresponsive")
    host.check_recovery()


def test_format_of_a_corrupt_store_affects_only_that_store(host):
    host.start_guests(host.map_directory)
    cluster = host.cluster
    cluster.stop()
    corrupt_map_page(host.directory)
    cluster.start()
    with freeze_file_system(host.map_directory):  # The format lasts for the whole block.
        for guest in [host.guest, host.other_guest]:
            guest.connect(guest.uri)
        host.send_mixed_requests()

        def is_format_started():
            host.guest.check_content()
            return "is formatted, and" in cluster.read_log("host0")
        wait_until(is_format_started, description="the format")
        host.overwrite_other_store()
        host.send_mixed_requests()
    new_id = wait_for_stores(cluster, "host0", host.store_ids)["device0"]
    assert new_id != host.store_ids["device0"]
    host.store_ids["device0"] = new_id
    host.check_recovery()


def test_full_file_system_of_a_map_pauses_only_its_store(host):
    host.start_guests(host.map_directory)
    filler_path = host.map_directory / "filler"

    def fill_file_system():
        """Repeated, because the map frees its reserve and its obsolete tables."""
        with filler_path.open("ab") as filler, pytest.raises(OSError, match="No space left"):
            os.posix_fallocate(filler.fileno(), 0, 1024 * MIB)
    # The map's reserve makes the store nearly full before a write fails. Its copy would then
    # move to the other store, and an idle map would never get ENOSPC.
    host.cluster.run("copies pause")
    host.send_requests_until_condition("store_nearly_full", fill_file_system, text="ENOSPC")
    host.cluster.run("copies resume")
    host.overwrite_other_store()
    host.guest.check_content()
    filler_path.unlink()
    host.check_recovery()
