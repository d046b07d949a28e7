"""A vhost-user-blk client with one ring, written from the specifications. It needs no guest."""

import mmap
import os
import select
import socket
import struct

from tests.support.waiting import TIMEOUT_S

GET_FEATURES, SET_FEATURES, SET_MEM_TABLE = 1, 2, 5
SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE, GET_VRING_BASE = 8, 9, 10, 11
SET_VRING_KICK, SET_VRING_CALL = 12, 13
FEATURE_VERSION_1 = 1 << 32
DESCRIPTOR_NEXT, DESCRIPTOR_WRITE = 1, 2
COMMAND_READ, COMMAND_WRITE = 0, 1

RING_SIZE = 4
AVAILABLE_ADDRESS, USED_ADDRESS, HEADER_ADDRESS, STATUS_ADDRESS = 128, 256, 512, 640
DATA_ADDRESS = 4096
MEMORY_BYTES = 2**20


class VhostUserClient:
    """Has one request in flight at a time. The ring is stopped at first."""

    def __init__(self, socket_path: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(TIMEOUT_S)
        self._socket.connect(socket_path)
        self._memory_file = os.memfd_create("guest")
        os.ftruncate(self._memory_file, MEMORY_BYTES)
        self._memory = mmap.mmap(self._memory_file, MEMORY_BYTES)
        self._kick, self._call = os.eventfd(0), os.eventfd(0)  # type: ignore[attr-defined]
        self._request_count = 0

    def start_ring(self) -> None:
        self._send(SET_FEATURES, struct.pack("<Q", FEATURE_VERSION_1))
        self._send(SET_MEM_TABLE, struct.pack("<5Q", 1, 0, MEMORY_BYTES, 0, 0), self._memory_file)
        self._send(SET_VRING_NUM, struct.pack("<2I", 0, RING_SIZE))
        self._send(SET_VRING_BASE, struct.pack("<2I", 0, self._request_count))
        self._send(SET_VRING_ADDR, struct.pack("<5Q", 0, 0, USED_ADDRESS, AVAILABLE_ADDRESS, 0))
        self._send(SET_VRING_CALL, bytes(8), self._call)
        self._send(SET_VRING_KICK, bytes(8), self._kick)
        self._send(GET_FEATURES)
        self._receive_reply()

    def stop_ring(self) -> None:
        self._send(GET_VRING_BASE, bytes(8))
        assert self._receive_reply() == struct.pack("<2I", 0, self._request_count)

    def close(self) -> None:
        """Returns once the server has closed its end."""
        self._socket.shutdown(socket.SHUT_WR)
        assert self._socket.recv(1) == b""
        self._socket.close()

    def read(self, offset_bytes: int, size_bytes: int) -> bytes:
        self._submit_request(COMMAND_READ, offset_bytes, size_bytes)
        self.wait_for_completion()
        return self._memory[DATA_ADDRESS:DATA_ADDRESS + size_bytes]

    def write(self, offset_bytes: int, data: bytes) -> None:
        self.start_write(offset_bytes, data)
        self.wait_for_completion()

    def start_write(self, offset_bytes: int, data: bytes) -> None:
        self._memory[DATA_ADDRESS:DATA_ADDRESS + len(data)] = data
        self._submit_request(COMMAND_WRITE, offset_bytes, len(data))

    def wait_for_completion(self) -> None:
        """Raises OSError if the request fails."""
        while struct.unpack_from("<H", self._memory, USED_ADDRESS + 2)[0] != self._request_count:
            assert select.select([self._call], [], [], TIMEOUT_S)[0], "no interrupt"
            os.read(self._call, 8)
        if status := self._memory[STATUS_ADDRESS]:
            raise OSError(f"virtio-blk status={status}")

    def _submit_request(self, command: int, offset_bytes: int, size_bytes: int) -> None:
        struct.pack_into("<2IQ", self._memory, HEADER_ADDRESS, command, 0, offset_bytes // 512)
        data_flags = DESCRIPTOR_NEXT | (DESCRIPTOR_WRITE if command == COMMAND_READ else 0)
        # Every entry of the available ring is 0, the head of this chain.
        struct.pack_into("<" + "QI2H" * 3, self._memory, 0,
                         HEADER_ADDRESS, 16, DESCRIPTOR_NEXT, 1,
                         DATA_ADDRESS, size_bytes, data_flags, 2,
                         STATUS_ADDRESS, 1, DESCRIPTOR_WRITE, 0)
        self._request_count = (self._request_count + 1) % 2**16
        # struct.pack_into() would first zero the field, which the server may be polling.
        memoryview(self._memory).cast("H")[AVAILABLE_ADDRESS // 2 + 1] = self._request_count
        os.write(self._kick, struct.pack("<Q", 1))

    def _send(self, request: int, payload: bytes = b"", *descriptors: int) -> None:
        message = struct.pack("<3I", request, 1, len(payload)) + payload
        socket.send_fds(self._socket, [message], descriptors)

    def _receive_reply(self) -> bytes:
        _, _, payload_bytes = struct.unpack("<3I", self._socket.recv(12))
        return self._socket.recv(payload_bytes)
