"""Requests and disconnections that follow an unfinished NBD write."""

import os
import socket
import struct
import time

import pytest

from tests.integration.test_space import write_until_stalled
from tests.support.cluster import KIB, MIB
from tests.support.guest import (BLOCK_BYTES, Guest, connect_nbd, create_filled_guest,
                                 is_command_complete)
from tests.support.nbd_handle import NbdHandle
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def send_requests(handle):
    while not handle.aio_is_ready():
        handle.poll(-1)


@pytest.mark.cluster(nodes=3)
def test_zeroing_does_not_pass_the_write_that_it_overwrites(cluster):
    """A planned restart would repeat the unfinished write."""
    handle = connect_nbd(Volume(cluster, "db", 32 * MIB).attach("host0"))
    completions = []
    cluster.run("dev pause host2")
    handle.aio_pwrite(b"x" * 24 * MIB, 0, lambda _: completions.append("write") or 1)
    handle.aio_zero(BLOCK_BYTES, 0, lambda _: completions.append("zero") or 1)
    send_requests(handle)
    cluster.run("dev resume host2")
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    assert completions == ["write", "zero"] or handle.pread(512, 0) == b"x" * 512


def zero_inside_a_write_that_waits_for_space(cluster):
    other_guest = create_filled_guest(cluster, 88 * MIB, "other")
    volume = Volume(cluster, "db", 32 * MIB)
    writer, observer = (connect_nbd(volume.attach("host0")) for _ in range(2))
    cookie = writer.aio_pwrite(b"x" * 32 * MIB, 0)
    send_requests(writer)
    volume.wait_for_status(lambda status: status["wait_reason"], "a full cluster")
    assert observer.pread(512, 0) == b"x" * 512
    observer.zero(BLOCK_BYTES, 0)
    return other_guest, volume, writer, cookie


def read_zeroed_sector_after_reload(cluster):
    other_guest, volume, writer, cookie = zero_inside_a_write_that_waits_for_space(cluster)
    cluster.reload("host0")
    other_guest.handle.trim(88 * MIB, 0)
    wait_until(lambda: is_command_complete(writer, cookie), description="the write")
    return connect_nbd(volume.attach("host0")).pread(512, 0)


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_reload_keeps_a_zeroing_inside_a_write_that_waits_for_space(cluster):
    assert read_zeroed_sector_after_reload(cluster) == bytes(512)


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_unanswered_write_takes_effect_after_a_crash_only_if_the_client_resends_it(cluster):
    """NBD cannot distinguish a resent write from a new one."""
    other_guest, volume, _writer, _ = zero_inside_a_write_that_waits_for_space(cluster)
    cluster.kill("host0")
    cluster.restart("host0")
    connect_nbd(other_guest.uri).trim(88 * MIB, 0)
    handle = connect_nbd(volume.attach("host0"))
    assert handle.pread(512, 0) == bytes(512)
    handle.pwrite(b"x" * 32 * MIB, 0)
    assert handle.pread(32 * MIB, 0) == b"x" * 32 * MIB


def reload_and_overwrite(cluster, observer):
    cluster.reload("host0")
    cluster.run("dev resume host2")
    wait_until(lambda: observer.pread(512, 0) == b"x" * 512, description="the first write")
    observer.pwrite(b"z" * BLOCK_BYTES, 0)


def read_overwritten_sector_after_reload(cluster):
    uri = Volume(cluster, "db", 128 * MIB).attach("host0")
    *large_writers, writer, observer = (connect_nbd(uri) for _ in range(4))
    observer.pwrite(bytes(BLOCK_BYTES), 0)
    cluster.run("dev pause host2")
    writer.aio_pwrite(b"x" * 256 * KIB, 0)
    send_requests(writer)
    # libnbd sends the rest of these payloads only when it is polled.
    for index, handle in enumerate(large_writers, start=1):
        handle.aio_pwrite(b"y" * 32 * MIB, index * 32 * MIB)
    connect_nbd(uri)  # The daemon receives those headers before this handshake ends.
    reload_and_overwrite(cluster, observer)
    for handle in (*large_writers, writer):
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
    return observer.pread(512, 0)


@pytest.mark.cluster(nodes=3)
def test_reload_repeats_a_write_ahead_of_those_that_exhaust_the_budget(cluster):
    assert read_overwritten_sector_after_reload(cluster) == b"z" * 512


def encode_request(command, offset, length):
    return struct.pack(">I2H2QI", 0x25609513, 0, command, 0, offset, length)


@pytest.mark.cluster(nodes=3)
def test_reload_repeats_a_write_behind_unread_replies(cluster):
    """The headers of the replies exceed the connection's limit."""
    uri = Volume(cluster, "db", 2 * MIB).attach("host0")
    observer, handle = connect_nbd(uri), NbdHandle()
    observer.pwrite(b"y" * BLOCK_BYTES, MIB)
    handle.set_request_structured_replies(False)
    handle.connect_uri(uri)
    cluster.run("dev pause host2")
    read_count, reply_header_bytes = 10_000, 16
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as writer:
        writer.settimeout(TIMEOUT_S)
        writer.sendall(encode_request(1, 0, 256 * KIB) + b"x" * 256 * KIB)
        writer.sendall(encode_request(0, MIB, BLOCK_BYTES) * read_count)
        time.sleep(1)  # Nothing shows that the daemon has reached the limit.
        reload_and_overwrite(cluster, observer)
        with writer.makefile("rb") as replies:
            replies.read((read_count + 1) * reply_header_bytes + read_count * BLOCK_BYTES)
    assert observer.pread(512, 0) == b"z" * 512


@pytest.mark.cluster(nodes=3, capacity="128MiB")
@pytest.mark.parametrize("awaits_reply", [True, False])
def test_write_waits_for_space_after_disc_until_the_connection_closes(cluster, awaits_reply):
    other_guest = create_filled_guest(cluster, 32 * MIB, "other")
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    _, cookie = write_until_stalled(guest)
    guest.handle.aio_disconnect()
    # A cancellation would follow the next heartbeat.
    with pytest.raises(TimeoutError):
        wait_until(lambda: is_command_complete(guest.handle, cookie), timeout_s=3)
    if awaits_reply:
        other_guest.handle.trim(32 * MIB, 0)
        wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
    else:
        guest.handle = None
        guest.connect(guest.uri)
        guest.check_range(0, MIB)
