"""A prepared destination whose client disconnects during the switchover."""

import os
import signal
import socket

import pytest

from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd, create_filled_guest
from tests.support.processes import pause_process
from tests.support.waiting import wait_until


def disconnect_client(handle, uri):
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as client_socket:
        client_socket.shutdown(socket.SHUT_RDWR)
    connect_nbd(uri)  # The daemon handles the close before this handshake ends.


@pytest.mark.parametrize("is_discard", [False, True])
def test_write_of_a_disconnected_client_is_dropped(cluster, firewall, is_discard):
    guest = create_filled_guest(cluster, MIB)
    destination_uri = guest.volume.prepare_migration("host4")
    destination = connect_nbd(destination_uri)
    with firewall.separate_processes(["host4"]):
        if is_discard:
            destination.aio_trim(BLOCK_BYTES, 0)
        else:
            destination.aio_pwrite(bytes(BLOCK_BYTES), 0)
        wait_until(lambda: "handover from host0 failed" in cluster.read_log("host4"))
        disconnect_client(destination, destination_uri)
        guest.write()
    guest.connect(destination_uri)
    guest.check_content()


def test_write_behind_an_io_limit_is_dropped(cluster, firewall):
    guest = create_filled_guest(cluster, 32 * MIB)
    guest.volume.run("limit", "--bandwidth 1MiB")
    destination_uri = guest.volume.prepare_migration("host4")
    destination = connect_nbd(destination_uri)
    with firewall.separate_processes(["host4"]):
        destination.aio_pwrite(bytes(30 * MIB), MIB)
        destination.aio_pwrite(bytes(BLOCK_BYTES), 0)
        while "handover from host0 failed" not in cluster.read_log("host4"):
            destination.poll(10)
        disconnect_client(destination, destination_uri)
        guest.write()
    guest.connect(destination_uri)
    guest.check_range(0, BLOCK_BYTES)


def test_first_write_completes_after_a_request_to_disconnect(cluster):
    volume = create_filled_guest(cluster, MIB).volume
    destination = connect_nbd(volume.prepare_migration("host4"))
    cookie = destination.aio_pwrite(bytes(BLOCK_BYTES), 0)
    destination.shutdown()
    assert destination.aio_command_completed(cookie)


def test_source_keeps_the_volume_after_a_short_partition(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    destination_uri = guest.volume.prepare_migration("host4")
    destination = connect_nbd(destination_uri)
    destination.pread(BLOCK_BYTES, 0)
    with firewall.separate_processes(["host4"]):
        destination.aio_pwrite(bytes(BLOCK_BYTES), 0)
        destination.flush()
        disconnect_client(destination, destination_uri)
        guest.write()
    # This read waits until the request for the release has ended.
    assert connect_nbd(destination_uri).pread(BLOCK_BYTES, 0) == guest.expected[:BLOCK_BYTES]
    guest.write()


def test_abort_undoes_a_release_that_a_disconnected_client_has_requested(cluster):
    guest = create_filled_guest(cluster, MIB)
    destination_uri = guest.volume.prepare_migration("host4")
    destination = connect_nbd(destination_uri)
    destination.pread(BLOCK_BYTES, 0)
    source_process_id = cluster.get_processes()["host0"]["pid"]
    pause_process(source_process_id)
    try:
        destination.aio_pwrite(bytes(BLOCK_BYTES), 0)
        destination.flush()
        disconnect_client(destination, destination_uri)
    finally:
        os.kill(source_process_id, signal.SIGCONT)
    assert connect_nbd(destination_uri).pread(BLOCK_BYTES, 0) == guest.expected[:BLOCK_BYTES]
    guest.volume.run("abort-migration")
    guest.check_content()
    guest.write()
