"""A vhost-user-blk connection that keeps its ring and in-flight region when it reconnects."""

import mmap
import os
import select
import socket
import struct

from tests.faults.connection import Completion, Request
from tests.support import vhost_user as protocol

SET_PROTOCOL_FEATURES, SET_VRING_ENABLE, GET_INFLIGHT_FD, SET_INFLIGHT_FD = 16, 18, 31, 32
FEATURES = protocol.FEATURE_VERSION_1 | 1 << 30 | 1 << 14  # Protocol features; write-zeroes.
PROTOCOL_FEATURE_INFLIGHT_SHMFD = 1 << 12
COMMAND_WRITE_ZEROES = 13
MESSAGE_HEADER = struct.Struct("<3I")

# A request occupies one slot: three descriptors, and a header, a status byte and a data buffer.
SLOT_COUNT = 5
RING_SIZE = 16
AVAILABLE_ADDRESS, USED_ADDRESS, FIRST_SLOT_ADDRESS = 1024, 2048, 4096
STATUS_OFFSET, DATA_OFFSET = 16, 4096
SLOT_BYTES = DATA_OFFSET + 2**20
MEMORY_BYTES = FIRST_SLOT_ADDRESS + SLOT_COUNT * SLOT_BYTES


class VhostUserConnection:
    repeats_requests = True

    def __init__(self, socket_path: str) -> None:
        self._socket_path = socket_path
        self._socket = socket.socket(socket.AF_UNIX)
        self._memory_file = os.memfd_create("guest")
        os.ftruncate(self._memory_file, MEMORY_BYTES)
        self._memory = mmap.mmap(self._memory_file, MEMORY_BYTES)
        self._words = memoryview(self._memory).cast("H")  # Stores an index in one access.
        self._kick, self._call = os.eventfd(0), os.eventfd(0)  # type: ignore[attr-defined]
        self._inflight_region: tuple[bytes, list[int]] | None = None
        self._requests_by_slot: dict[int, Request] = {}
        self._used_index = 0

    def connect(self) -> None:
        self._socket.close()
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.connect(self._socket_path)
        self._send_message(SET_PROTOCOL_FEATURES,
                           struct.pack("<Q", PROTOCOL_FEATURE_INFLIGHT_SHMFD))
        if self._inflight_region is None:
            self._send_message(GET_INFLIGHT_FD, struct.pack("<2Q2H4x", 0, 0, 1, RING_SIZE))
            self._inflight_region = self._receive_reply()
        self._start_ring()

    def submit_request(self, request: Request) -> None:
        slot = min(set(range(SLOT_COUNT)) - set(self._requests_by_slot))
        self._requests_by_slot[slot] = request
        address, sector = FIRST_SLOT_ADDRESS + slot * SLOT_BYTES, request.offset_bytes // 512
        if not request.is_write:
            command, data = protocol.COMMAND_READ, b"\xff" * request.length_bytes
        elif request.data is None:
            command = COMMAND_WRITE_ZEROES
            data = struct.pack("<Q2I", sector, request.length_bytes // 512, 0)
        else:
            command, data = protocol.COMMAND_WRITE, request.data
        struct.pack_into("<2IQB", self._memory, address, command, 0, sector, 0xff)
        self._memory[address + DATA_OFFSET:address + DATA_OFFSET + len(data)] = data
        head = 3 * slot
        data_flags = 0 if request.is_write else protocol.DESCRIPTOR_WRITE
        struct.pack_into(
            "<" + "QI2H" * 3, self._memory, 16 * head,
            address, 16, protocol.DESCRIPTOR_NEXT, head + 1,
            address + DATA_OFFSET, len(data), protocol.DESCRIPTOR_NEXT | data_flags, head + 2,
            address + STATUS_OFFSET, 1, protocol.DESCRIPTOR_WRITE, 0)
        available_index = self._words[AVAILABLE_ADDRESS // 2 + 1]
        self._words[AVAILABLE_ADDRESS // 2 + 2 + available_index % RING_SIZE] = head
        self._words[AVAILABLE_ADDRESS // 2 + 1] = (available_index + 1) % 2**16
        os.write(self._kick, struct.pack("<Q", 1))

    def poll_completions(self, timeout_s: float) -> list[Completion]:
        """Takes completions only after an interrupt or a disconnection, as a guest would."""
        readable_descriptors = select.select(self.get_descriptors(), [], [], timeout_s)[0]
        if self._call in readable_descriptors:
            os.read(self._call, 8)
        completions = []
        while readable_descriptors and self._used_index != self._words[USED_ADDRESS // 2 + 1]:
            completions.append(self._take_completion())
        if not completions and self._socket.fileno() in readable_descriptors:
            raise ConnectionError(f"socket_path={self._socket_path} was closed")
        return completions

    def set_paused(self, is_paused: bool) -> None:
        if is_paused:
            self._send_message(protocol.GET_VRING_BASE, bytes(8))
            assert self._receive_reply()[0] == struct.pack("<2I", 0, self._used_index)
        else:
            self._start_ring()

    def get_descriptors(self) -> list[int]:
        """Returns the descriptors that become readable when poll_completions() has a result."""
        return [self._call, self._socket.fileno()]

    def _take_completion(self) -> Completion:
        head = self._words[USED_ADDRESS // 2 + 2 + 4 * (self._used_index % RING_SIZE)]
        self._used_index = (self._used_index + 1) % 2**16
        assert head // 3 in self._requests_by_slot, f"head={head} completed but is not in flight"
        request = self._requests_by_slot.pop(head // 3)
        address = FIRST_SLOT_ADDRESS + head // 3 * SLOT_BYTES
        is_successful = self._memory[address + STATUS_OFFSET] == 0
        data_bytes = request.length_bytes if is_successful and not request.is_write else 0
        return Completion(request.id, is_successful,
                          self._memory[address + DATA_OFFSET:address + DATA_OFFSET + data_bytes])

    def _start_ring(self) -> None:
        assert self._inflight_region is not None
        self._send_message(SET_INFLIGHT_FD, self._inflight_region[0], *self._inflight_region[1])
        self._send_message(protocol.SET_FEATURES, struct.pack("<Q", FEATURES))
        self._send_message(protocol.SET_MEM_TABLE, struct.pack("<5Q", 1, 0, MEMORY_BYTES, 0, 0),
                           self._memory_file)
        self._send_message(protocol.SET_VRING_NUM, struct.pack("<2I", 0, RING_SIZE))
        self._send_message(protocol.SET_VRING_BASE,
                           struct.pack("<2I", 0, self._words[USED_ADDRESS // 2 + 1]))
        self._send_message(protocol.SET_VRING_ADDR,
                           struct.pack("<5Q", 0, 0, USED_ADDRESS, AVAILABLE_ADDRESS, 0))
        self._send_message(protocol.SET_VRING_CALL, bytes(8), self._call)
        self._send_message(protocol.SET_VRING_KICK, bytes(8), self._kick)
        self._send_message(SET_VRING_ENABLE, struct.pack("<2I", 0, 1))
        self._send_message(protocol.GET_FEATURES)
        self._receive_reply()

    def _send_message(self, message_type: int, payload: bytes = b"", *descriptors: int) -> None:
        socket.send_fds(
            self._socket, [MESSAGE_HEADER.pack(message_type, 1, len(payload)) + payload],
            descriptors)

    def _receive_reply(self) -> tuple[bytes, list[int]]:
        """Returns the payload and the descriptors."""
        header, descriptors, _, _ = socket.recv_fds(self._socket, MESSAGE_HEADER.size, 1)
        if not header:
            raise ConnectionError(f"socket_path={self._socket_path} was closed")
        return self._socket.recv(MESSAGE_HEADER.unpack(header)[2], socket.MSG_WAITALL), descriptors
