"""A raw client of a daemon's RPC port (docs/wire-format.md)."""

import socket
import ssl
import struct
from pathlib import Path
from typing import NamedTuple

from tests.support.cluster import Cluster
from tests.support.waiting import TIMEOUT_S

HEADER_FORMAT = struct.Struct("<BBHIQII")
FORMAT_VERSION = 3
REQUEST, REPLY, FAILURE, REJECTION = range(1, 5)
KEEPALIVE_METHOD_ID = 0
PEER_METHOD_IDS = [*range(1, 9), 104]
HOST_CONTROL_METHOD_IDS = range(32, 41)
PLACEMENT_METHOD_IDS = range(64, 75)


class Response(NamedTuple):
    kind: int
    body: bytes


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


def encode_frame(method_id: int, body: bytes = b"", version: int = FORMAT_VERSION,
                 kind: int = REQUEST, data_bytes: int = 0) -> bytes:
    def pack_frame(checksum: int) -> bytes:
        header = HEADER_FORMAT.pack(version, kind, method_id, checksum, 1, len(body), data_bytes)
        return header + body
    return pack_frame(compute_crc32c(pack_frame(0)))


def get_certificate_path(cluster: Cluster, name: str) -> Path:
    """The key is beside it, with the suffix .key."""
    return cluster.directory / "certificates" / f"{name}.crt"


def connect_tcp(cluster: Cluster, process_name: str) -> socket.socket:
    ip, port = cluster.get_processes()[process_name]["listen_address"].split(":")
    return socket.create_connection((ip, int(port)), timeout=TIMEOUT_S)


def send_frame(cluster: Cluster, process_name: str, certificate_path: Path | None,
               frame: bytes) -> Response | None:
    """Uses a new connection. Returns None if the daemon closes it without a response."""
    context = ssl.create_default_context(cafile=get_certificate_path(cluster, "ca"))
    context.check_hostname = False
    if certificate_path is not None:
        context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
    tcp_connection = connect_tcp(cluster, process_name)
    try:
        with context.wrap_socket(tcp_connection) as connection:
            connection.sendall(frame)
            with connection.makefile("rb") as reader:
                header = reader.read(HEADER_FORMAT.size)
                if not header:
                    return None
                _, kind, _, _, _, body_bytes, _ = HEADER_FORMAT.unpack(header)
                return Response(kind, reader.read(body_bytes))
    except (ssl.SSLError, ConnectionError):
        return None
