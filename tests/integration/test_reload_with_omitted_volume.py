"""G79: a daemon is reloaded while a recovery has omitted a volume that it serves."""

import os
import signal

import nbd
import pytest

from tests.integration.test_partial_recovery import (create_guest_of_omitted_volume,
                                                     recover_metadata, replace_etcd)
from tests.support.cluster import MIB, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, is_command_complete
from tests.support.volume import Volume
from tests.support.waiting import wait_until

MEMBER_HOSTS = ["host1", "host2", "host3", "host4"]


def assert_fence_and_maintenance_fail(cluster):
    with pytest.raises(CommandError, match="volumes that etcd does not list"):
        cluster.run("host fence host0 --force")
    with pytest.raises(CommandError, match="etcd does not list it"):
        cluster.run("host maintenance host0 --timeout 1")
    cluster.run("host maintenance host0 --end")


@pytest.mark.parametrize("deletes_other_volume",
                         [False, pytest.param(True, marks=pytest.mark.cluster(nodes=7))])
def test_reload_keeps_the_guest_of_an_omitted_volume(cluster, deletes_other_volume):
    guest = create_guest_of_omitted_volume(cluster, "host0")
    if deletes_other_volume:
        wait_until(lambda: "a recovery has omitted it" in cluster.read_log("host0"))
        Volume(cluster, "other", MIB).run("delete")
    cluster.reload("host0")
    cookie = guest.start_write(0, BLOCK_BYTES)
    cluster.restart("host0")
    recover_metadata(cluster)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
    guest.check_content()


def test_suspended_guest_blocks_fence_and_maintenance_after_another_partial_recovery(cluster):
    guest = create_guest_of_omitted_volume(cluster, "host0")
    cluster.reload("host0")
    recover_metadata(cluster, MEMBER_HOSTS)
    assert_fence_and_maintenance_fail(cluster)
    recover_metadata(cluster)
    guest.write()


def test_guest_that_was_suspended_before_the_partial_recovery_blocks_a_fence(cluster):
    cluster.run("host drain host0")
    guest = Guest(Volume(cluster, "db", MIB, "host1"))
    guest.fill()
    replace_etcd(cluster)
    os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
    wait_until(lambda: cluster.read_log("host0").count("starting remora") == 2)
    assert recover_metadata(cluster, MEMBER_HOSTS)["volume_count"] == 0
    assert_fence_and_maintenance_fail(cluster)
    recover_metadata(cluster)
    guest.write()


def test_suspended_guest_fails_if_its_volume_was_taken_over(cluster):
    guest = create_guest_of_omitted_volume(cluster, "host0")
    cluster.reload("host0")
    old_handle = guest.handle
    cookie = old_handle.aio_pwrite(b"x" * BLOCK_BYTES, 0)
    cluster.run("dev pause host0")
    recover_metadata(cluster, ["host0"])
    guest.connect(guest.volume.run("attach", "--host host1 --force")["nbd_uri"])
    cluster.run("dev resume host0")
    with pytest.raises(nbd.Error) as failure:
        wait_until(lambda: is_command_complete(old_handle, cookie), description="the write")
    assert failure.value.errno == "EPERM"
    guest.check_content()
