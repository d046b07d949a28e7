"""Nothing that a client passes or does delays another volume, or exceeds the client's I/O limit."""

import os
import signal
import socket
import struct
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest

from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES
from tests.support.keeper import wait_for_single_keeper
from tests.support.processes import pause_process
from tests.support.vhost_user import (COMMAND_READ, GET_FEATURES, GET_VRING_BASE, MESSAGE_HEADER,
                                      SET_MEM_TABLE, VhostUserRing)
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.cluster(nodes=3, io_threads=1)

SET_BACKEND_REQ_FD = 21
MAX_EVENTFD_VALUE = 2**64 - 2
TIB = 2**40


def attach_volume(cluster, name):
    return Volume(cluster, name, 8 * MIB).run("attach", "--host host0")


def connect_ring(addresses):
    ring = VhostUserRing(addresses["vhost_user_socket"], TIMEOUT_S)
    ring.connect()
    return ring


def assert_ring_is_answered(ring):
    ring.send_message(GET_FEATURES)
    ring.receive_reply()


def send_memory_table(ring, size_bytes):
    with open(os.memfd_create("guest")) as file:
        os.ftruncate(file.fileno(), size_bytes)
        ring.send_message(SET_MEM_TABLE, struct.pack("<5Q", 1, 0, size_bytes, 0, 0), file.fileno())
    assert_ring_is_answered(ring)


def send_lingering_socket(client, message, listener, flags=0):
    """The receiver gets the last reference to a socket whose close waits for an hour."""
    with socket.create_connection(listener.getsockname()) as connection:
        connection.setblocking(False)
        with suppress(BlockingIOError):
            while True:
                connection.send(bytes(65536))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", connection.fileno()))
        client.sendmsg([message], [rights], flags)


def wait_for_disconnection(client):
    with suppress(ConnectionResetError):
        while client.recv(4096):
            pass


def test_full_blocking_eventfd_delays_no_other_volume(cluster):
    ring, other_ring = (connect_ring(attach_volume(cluster, name)) for name in "ab")
    ring.start()
    os.set_blocking(ring.call, True)
    os.eventfd_read(ring.call)
    os.eventfd_write(ring.call, MAX_EVENTFD_VALUE)
    ring.submit_request(0, COMMAND_READ, 0, bytes(BLOCK_BYTES))
    wait_until(ring.has_completion, description="the read")
    assert_ring_is_answered(other_ring)


@pytest.mark.parametrize("frontend, prefix, message, flags", [
    ("vhost-user", b"", MESSAGE_HEADER.pack(SET_BACKEND_REQ_FD, 1, 0), 0),
    ("vhost-user", bytes(MESSAGE_HEADER.size), b"x", 0),
    ("vhost-user", b"", b"x", socket.MSG_OOB),
    ("nbd", b"", struct.pack(">I", 3), 0),
    ("nbd", b"", b"x", socket.MSG_OOB),
], ids=["backend_channel", "unread", "out_of_band", "nbd", "nbd_out_of_band"])
def test_lingering_socket_delays_no_other_volume(cluster, frontend, prefix, message, flags):
    addresses = attach_volume(cluster, "a")
    other_ring = connect_ring(attach_volume(cluster, "b"))
    assert_ring_is_answered(other_ring)
    path = (addresses["vhost_user_socket"] if frontend == "vhost-user"
            else parse_qs(urlsplit(addresses["nbd_uri"]).query)["socket"][0])
    with (socket.create_server(("127.0.0.1", 0)) as listener,
          socket.socket(socket.AF_UNIX) as client):
        client.settimeout(TIMEOUT_S)
        cluster.run("dev pause host0")
        client.connect(path)
        client.sendall(prefix)
        send_lingering_socket(client, message, listener, flags)
        client.sendall(b"x")
        client.shutdown(socket.SHUT_WR)
        cluster.run("dev resume host0")
        wait_for_disconnection(client)
        assert_ring_is_answered(other_ring)
        cluster.reload("host0")
        assert_ring_is_answered(other_ring)


def test_lingering_socket_delays_no_other_connection_of_the_keeper(cluster):
    ring, other_ring = (connect_ring(attach_volume(cluster, name)) for name in "ab")
    for connected_ring in (ring, other_ring):
        assert_ring_is_answered(connected_ring)
    keeper_id = wait_for_single_keeper(cluster, "host0")
    cluster.kill("host0")
    assert_ring_is_answered(ring)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pause_process(keeper_id)
        send_lingering_socket(ring.socket, bytes(MESSAGE_HEADER.size), listener)
        os.kill(keeper_id, signal.SIGCONT)
        wait_for_disconnection(ring.socket)
        assert_ring_is_answered(other_ring)


def test_memory_tables_leave_address_space_for_other_volumes(cluster):
    addresses = attach_volume(cluster, "a")
    other_ring = connect_ring(attach_volume(cluster, "b"))
    maps_path = Path(f"/proc/{cluster.get_processes()['host0']['pid']}/maps")
    for _ in range(64):
        with suppress(ConnectionError), (ring := connect_ring(addresses)).socket:
            send_memory_table(ring, 4 * TIB)
        assert maps_path.read_text().count("memfd:guest") <= 1
    send_memory_table(other_ring, TIB)


def test_ring_stops_do_not_lift_the_io_limit(cluster):
    request_bytes = 8 * MIB
    volume = Volume(cluster, "db", request_bytes)
    socket_path = volume.run("attach", "--host host0")["vhost_user_socket"]
    volume.run("limit", "--bandwidth 1MiB")
    ring = VhostUserRing(socket_path, TIMEOUT_S, request_bytes)
    ring.connect()
    ring.start()
    start_time_s = time.monotonic()
    completed_bytes = 0
    ring.submit_request(0, COMMAND_READ, 0, bytes(request_bytes))
    for _ in range(20):
        assert_ring_is_answered(ring)
        ring.send_message(GET_VRING_BASE, bytes(8))
        ring.receive_reply()
        has_completed = ring.has_completion()
        ring.start()
        if has_completed:
            assert ring.take_completion() == (0, 0)
            completed_bytes += request_bytes
            ring.submit_request(0, COMMAND_READ, 0, bytes(request_bytes))
    assert completed_bytes <= request_bytes + (time.monotonic() - start_time_s + 2) * MIB
    volume.run("limit", "--bandwidth 0")
    wait_until(ring.has_completion, description="the read in the ring")
