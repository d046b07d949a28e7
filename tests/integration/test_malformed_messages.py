import errno
import random
import socket
import struct

import nbd
import pytest

from tests.support import peer
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd, create_filled_guest
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.sanitized

NBD_CLIENT_FLAGS = struct.pack(">I", 3)
NBD_HANDSHAKE = NBD_CLIENT_FLAGS + b"IHAVEOPT" + struct.pack(">II", 1, 2) + b"db"


def encode_nbd_write(length, magic=0x25609513):
    return struct.pack(">IHHQQI", magic, 0, 1, 7, 0, length)


def send_and_wait_for_close(connection, message):
    with connection:
        connection.sendall(message)
        try:
            connection.shutdown(socket.SHUT_WR)
            while connection.recv(MIB):
                pass
        except OSError as error:
            assert error.errno in (errno.ECONNRESET, errno.ENOTCONN), error


def test_invalid_nbd_requests_fail_and_keep_the_connection(cluster):
    guest = create_filled_guest(cluster, MIB)
    handle = guest.handle
    handle.set_strict_mode(0)
    block = bytes(BLOCK_BYTES)
    requests = [
        (lambda: handle.pread(BLOCK_BYTES, MIB - 512), "EINVAL"),
        (lambda: handle.pwrite(block, MIB - 512), "ENOSPC"),
        (lambda: handle.pwrite(block, 2**64 - 512), "ENOSPC"),
        (lambda: handle.zero(2 * MIB, 0), "ENOSPC"),
        (lambda: handle.trim(2 * MIB, 0), "EINVAL"),
        (lambda: handle.pwrite(block, 1), "EINVAL"),
        (lambda: handle.pwrite(bytes(100), 0), "EINVAL"),
        (lambda: handle.pwrite(block, 0, 0x8000), "EINVAL"),
        (lambda: handle.cache(BLOCK_BYTES, 0), "EINVAL"),
    ]
    for send_request, expected_errno in requests:
        with pytest.raises(nbd.Error) as error:
            send_request()
        assert error.value.errno == expected_errno
    with pytest.raises(nbd.Error, match="other"):
        connect_nbd(guest.uri.replace("///db", "///other"))
    guest.check_content()


def test_malformed_nbd_messages_change_nothing(cluster):
    guest = create_filled_guest(cluster, MIB)
    noise = random.Random(1).randbytes(BLOCK_BYTES)
    messages = [
        b"",
        noise,
        NBD_CLIENT_FLAGS + noise,
        NBD_CLIENT_FLAGS + b"IHAVEOPT" + struct.pack(">II", 7, 2**32 - 1),
        NBD_CLIENT_FLAGS + b"IHAVEOPT" + struct.pack(">III", 7, 4, 2**32 - 1),
        NBD_HANDSHAKE + encode_nbd_write(BLOCK_BYTES, magic=1) + noise,
        NBD_HANDSHAKE + encode_nbd_write(BLOCK_BYTES)[:-1],
        NBD_HANDSHAKE + encode_nbd_write(2 * BLOCK_BYTES) + noise,
        NBD_HANDSHAKE + encode_nbd_write(2**32 - 512) + noise,
    ]
    for message in messages:
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(TIMEOUT_S)
        connection.connect(guest.uri.partition("socket=")[2])
        send_and_wait_for_close(connection, message)
    wait_until(lambda: "magic=0x1" in cluster.read_log("host0"), description="the logged cause")
    guest.check_content()


@pytest.mark.parametrize("process_name", ["host0", "placement"])
def test_malformed_frames_are_rejected_with_the_cause(cluster, process_name):
    guest = create_filled_guest(cluster, MIB)
    certificate_path = peer.get_certificate_path(cluster, "host1")
    causes_by_frame = {
        peer.encode_frame(1, version=99): b"version",
        peer.encode_frame(1, kind=peer.REPLY): b"kind",
        peer.encode_frame(1, data_bytes=2**32 - 1): b"exceeds",
        peer.encode_frame(1, b"body")[:-1] + b"?": b"checksum",
        peer.encode_frame(9999): b"method_id=9999",
    }
    for frame, cause in causes_by_frame.items():
        response = peer.send_frame(cluster, process_name, certificate_path, frame)
        assert response.kind == peer.REJECTION and cause in response.body
    send_and_wait_for_close(peer.connect_tcp(cluster, process_name), b"not a TLS record\r\n")
    guest.write()
    guest.check_content()


@pytest.mark.parametrize("process_name, certificate_name, method_ids", [
    ("host0", "host1", peer.PEER_METHOD_IDS),
    ("host0", "administrator", peer.HOST_CONTROL_METHOD_IDS),
    ("placement", "administrator", peer.PLACEMENT_METHOD_IDS),
], ids=["peer", "host control", "placement"])
def test_every_method_answers_a_malformed_body(cluster, process_name, certificate_name, method_ids):
    guest = create_filled_guest(cluster, MIB)
    epoch = guest.volume.get_status()["epoch"]
    certificate_path = peer.get_certificate_path(cluster, certificate_name)
    for method_id in method_ids:
        for length in (1, 24, 200):
            frame = peer.encode_frame(method_id, b"\xff" * length)
            response = peer.send_frame(cluster, process_name, certificate_path, frame)
            assert response.kind != peer.REPLY and response.body, method_id
        # An empty body is a valid protobuf message that lacks every field.
        assert peer.send_frame(cluster, process_name, certificate_path,
                               peer.encode_frame(method_id)) is not None
    assert guest.volume.wait_until_converged()["epoch"] == epoch
    guest.write()
    guest.check_content()
