"""A daemon is reloaded while a recovery has omitted a volume that it serves."""

import os
import signal

import nbd
import pytest

from tests.integration.test_partial_recovery import (create_guest_of_omitted_volume,
                                                     recover_metadata, replace_etcd)
from tests.support.cluster import MIB, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, is_command_complete
from tests.support.vhost_user import VhostUserClient
from tests.support.volume import Volume
from tests.support.waiting import wait_until

MEMBER_HOSTS = ["host1", "host2", "host3", "host4"]
OMISSION_MESSAGE = "a recovery has omitted it"


def start_first_reload(cluster):
    """Does not wait until host0 is ready, which needs a recovery."""
    os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
    wait_until(lambda: cluster.read_log("host0").count("starting remora") == 2)


def assert_request_fails_with_eperm(handle, cookie):
    with pytest.raises(nbd.Error) as failure:
        wait_until(lambda: is_command_complete(handle, cookie), description="the write")
    assert failure.value.errno == "EPERM"


def assert_fence_and_maintenance_fail(cluster):
    with pytest.raises(CommandError, match="volumes that etcd does not list"):
        cluster.run("host fence host0 --force")
    with pytest.raises(CommandError, match="etcd does not list it"):
        cluster.run("host maintenance host0 --timeout 1")
    cluster.run("host maintenance host0 --end")


@pytest.mark.parametrize("deletes_other_volume",
                         [False, pytest.param(True, marks=pytest.mark.cluster(nodes=8))])
def test_reload_keeps_the_guest_of_an_omitted_volume(cluster, deletes_other_volume):
    guest = create_guest_of_omitted_volume(cluster, "host0")
    if deletes_other_volume:
        wait_until(lambda: OMISSION_MESSAGE in cluster.read_log("host0"))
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
    start_first_reload(cluster)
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
    assert_request_fails_with_eperm(old_handle, cookie)
    guest.check_content()


@pytest.mark.parametrize("reloads_before_recovery", [False, True])
def test_connection_of_a_deleted_volume_is_not_suspended(cluster, reloads_before_recovery):
    guest = Guest(Volume(cluster, "db", MIB))
    guest.write()
    guest.volume.run("detach")
    guest.volume.run("delete")
    assert_request_fails_with_eperm(guest.handle, guest.start_write(0, BLOCK_BYTES))
    replace_etcd(cluster)
    if reloads_before_recovery:
        start_first_reload(cluster)
    recover_metadata(cluster, MEMBER_HOSTS)
    if not reloads_before_recovery:
        cluster.reload("host0")
    assert_request_fails_with_eperm(guest.handle, guest.start_write(0, BLOCK_BYTES))
    cluster.run("host maintenance host0")
    # A host with a suspended guest would be marked, and the error would say "this host".
    with pytest.raises(CommandError, match="any host may serve"):
        cluster.run("host fence host0 --force")


def create_suspended_guest(cluster):
    """The volume's members are on MEMBER_HOSTS. `cluster` has 7 hosts."""
    for host in ("host5", "host6"):
        cluster.run(f"host drain {host}")
    guest = create_guest_of_omitted_volume(cluster, "host0")
    cluster.reload("host0")
    return guest


@pytest.mark.cluster(nodes=7)
def test_reload_keeps_the_guest_after_a_repeated_recovery_and_another_deletion(cluster):
    guest = create_suspended_guest(cluster)
    cookie = guest.start_write(0, BLOCK_BYTES)
    recover_metadata(cluster, MEMBER_HOSTS)
    Volume(cluster, "other", MIB).run("delete")
    cluster.reload("host0")
    recover_metadata(cluster)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
    guest.check_content()


def delete_other_volume_before_the_omission_is_recorded(cluster):
    cluster.run("dev pause host0")
    recover_metadata(cluster, ["host0", *MEMBER_HOSTS])
    wait_until(lambda: sum(host["is_up"] for host in cluster.run("host list")["hosts"]) == 6)
    Volume(cluster, "other", MIB, "host5").run("delete")
    cluster.run("dev resume host0")
    cluster.reload("host0")  # The new daemon reads the record before it is ready.


@pytest.mark.cluster(nodes=7)
def test_restored_record_replaces_the_placeholder_name_and_serial(cluster):
    guest = create_suspended_guest(cluster)
    delete_other_volume_before_the_omission_is_recorded(cluster)
    recover_metadata(cluster)
    addresses = guest.volume.run("attach", "--host host0")
    client = VhostUserClient(addresses["vhost_user_socket"])
    client.start_ring()
    assert client.read_serial() == guest.volume.get_status()["serial"]
    assert addresses["nbd_uri"] == guest.uri
    guest.connect(guest.uri)
    guest.check_content()


@pytest.mark.cluster(nodes=7)
def test_request_waits_if_a_deletion_precedes_the_detection_of_the_omission(cluster):
    guest = create_suspended_guest(cluster)
    cookie = guest.start_write(0, BLOCK_BYTES)
    delete_other_volume_before_the_omission_is_recorded(cluster)
    recover_metadata(cluster)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
