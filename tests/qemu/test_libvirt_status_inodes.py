"""libvirt's status directory has no free inode."""

import re
import subprocess
from pathlib import Path

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import write_block
from tests.qemu.libvirt import make_domain_xml, run_libvirt_host
from tests.qemu.test_libvirt_instances import (
    create_memory_snapshot,
    list_memory_snapshot_ids,
    wait_for_new_memory_snapshot_id,
)
from tests.support.cluster import CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.hook_processes import list_hook_processes
from tests.support.waiting import wait_until

pytestmark = test_libvirt.pytestmark

INODE_COUNT = 128


@pytest.fixture
def site():
    """The daemon reads the pid file, so the tmpfs is mounted outside the host's namespace."""
    xml = make_domain_xml("nbd", test_libvirt.DEVICES, "report")
    with create_deployment() as deployment:
        deployment.host_user = "nobody"
        start_cluster(deployment)
        directory = deployment.directory / "host0/libvirt"
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", f"nr_inodes={INODE_COUNT}",
                        "tmpfs", directory], check=True)
        try:
            with run_libvirt_host(deployment, "host0") as host:
                yield test_libvirt.Site(deployment, xml, host, host)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


def find_queue_reader(pid_directory):
    reader, = (directory for process_id in list_hook_processes(pid_directory)
               if "fanotify" in subprocess.run(
                   ["ls", "-l", (directory := Path(f"/proc/{process_id}")) / "fd"],
                   capture_output=True, text=True).stdout)
    return reader


def wait_for_idle_poll(reader):
    """Waits until the process has blocked in poll() after this call."""
    def count_sleeps():
        return int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)",
                             (reader / "status").read_text())[1])
    for _ in range(2):
        earlier_count = count_sleeps()
        wait_until(lambda count=earlier_count: count_sleeps() > count
                   and "poll" in (reader / "wchan").read_text(), description="the reader's poll")


def test_memory_snapshot_without_a_free_inode_is_not_restored(site):
    host = site.source
    host.wait_for_follower_exit()
    reader = find_queue_reader(site.deployment.directory / "host0/libvirt/state")
    wait_for_idle_poll(reader)  # A queued version holds an inode.
    previous_ids = list_memory_snapshot_ids(host)
    filler = host.root_directory / "run/libvirt/qemu/filler"
    filler.mkdir()
    with pytest.raises(OSError, match="No space left"):
        for index in range(INODE_COUNT):
            (filler / str(index)).touch()
    create_memory_snapshot(host, "/run/state")
    wait_for_idle_poll(reader)
    subprocess.run(["rm", "-r", filler], check=True)
    write_block(host, "vdb", "later")
    wait_for_new_memory_snapshot_id(host, previous_ids)
    host.run_domain_command("save", "/run/saved")
    with pytest.raises(CommandError, match="older than volume vd"):
        host.run_virsh("restore", "/run/state")
