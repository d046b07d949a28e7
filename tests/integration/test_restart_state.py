"""Every state of a connection and its attachment outlasts a reload."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.cluster import MIB, READY_MESSAGE
from tests.support.guest import (BLOCK_BYTES, assert_fenced, create_filled_guest,
                                 is_command_complete)
from tests.support.nbd_handle import NbdHandle
from tests.support.vhost_user import VhostUserClient
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.sanitized, pytest.mark.cluster(nodes=4)]


def test_nbd_handshake_continues(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.handle = NbdHandle()
    guest.handle.set_opt_mode(True)
    guest.handle.connect_uri(guest.uri)
    cluster.reload("host0")
    guest.handle.opt_go()
    cluster.reload("host0")
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_nbd_requests_before_a_disconnect_command_are_answered(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("dev pause host1")
    cookies = [guest.start_write(index * BLOCK_BYTES, BLOCK_BYTES) for index in range(8)]
    guest.handle.aio_disconnect(0)
    cluster.reload("host0")
    cluster.run("dev resume host1")
    for cookie in cookies:
        while not guest.handle.aio_command_completed(cookie):
            assert guest.handle.poll(TIMEOUT_S * 1000)
    guest.connect(guest.uri)
    guest.check_content()


def migrate_vhost_user_guest(cluster):
    """Returns the volume, and the clients on host0 and host1. The second has not written."""
    volume = Volume(cluster, "db", MIB)
    source = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    source.start_ring()
    source.write(0, b"s" * BLOCK_BYTES)
    destination = VhostUserClient(
        volume.run("prepare-migration", "--to host1")["vhost_user_socket"])
    source.stop_ring()
    destination.start_ring()
    volume.migrate("host1")
    return volume, source, destination


def test_resumed_source_gets_no_volume_from_a_paused_guest(cluster):
    volume, source, destination = migrate_vhost_user_guest(cluster)
    destination.stop_ring()
    for _ in range(2):
        cluster.reload("host1")
    source.start_ring()
    with pytest.raises(OSError, match="virtio-blk status"):
        source.write(0, b"x" * BLOCK_BYTES)
    destination.start_ring()
    assert destination.read(0, BLOCK_BYTES) == b"s" * BLOCK_BYTES
    assert volume.get_status()["owner"] == "host1"


@pytest.mark.parametrize("has_abort_command", [True, False])
def test_guest_resumes_on_the_source(cluster, has_abort_command):
    volume, source, destination = migrate_vhost_user_guest(cluster)
    for _ in range(2):
        cluster.reload("host0")
    destination.close()
    if has_abort_command:
        volume.run("abort-migration")
    source.start_ring()
    source.write(0, b"r" * BLOCK_BYTES)
    assert source.read(0, BLOCK_BYTES) == b"r" * BLOCK_BYTES


def test_former_owner_stays_connected_and_fenced(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.attach("host1", is_forced=True)
    cluster.reload("host0")
    guest.handle.flush()
    assert_fenced(guest.handle, guest.uri)


def test_unrecorded_successor_waits_for_etcd(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    cluster.kill("etcd")
    guest.connect(guest.volume.migrate("host1"))
    guest.fill()
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(cluster.restart, "host1")  # A reload would wait for etcd.
        wait_until(lambda: cluster.read_log("host1").count("starting remora") == 2)
        cluster.run("dev pause host0")  # Otherwise the source may record the successor first.
        cluster.restart("etcd")
        restart.result()
    wait_until(lambda: cluster.read_log("host1").count(READY_MESSAGE) == 2)
    cookie = guest.start_write(0, BLOCK_BYTES)
    cluster.run("dev resume host0")
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
    guest.check_content()


def test_creation_of_a_socket_is_retried(cluster):
    guest = create_filled_guest(cluster, MIB)
    path = Path(guest.volume.run("attach", "--host host0")["vhost_user_socket"])
    path.unlink()
    path.mkdir()
    cluster.reload("host0")
    path.rmdir()
    wait_until(path.is_socket, description="the socket")
    guest.check_content()
