"""A vhost-user-blk client with one ring, written from the specifications. It needs no guest."""

import mmap
import os
import select
import socket
import struct

from tests.support.waiting import TIMEOUT_S

GET_FEATURES, SET_FEATURES, SET_MEM_TABLE = 1, 2, 5
SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE, GET_VRING_BASE = 8, 9, 10, 11
SET_VRING_KICK, SET_VRING_CALL, SET_VRING_ENABLE = 12, 13, 18
GET_INFLIGHT_FD, SET_INFLIGHT_FD = 31, 32
FEATURE_PROTOCOL_FEATURES, FEATURE_VERSION_1 = 1 << 30, 1 << 32
DESCRIPTOR_NEXT, DESCRIPTOR_WRITE = 1, 2
COMMAND_READ, COMMAND_WRITE, COMMAND_GET_ID = 0, 1, 8
MESSAGE_HEADER = struct.Struct("<3I")

# A request occupies one slot: three descriptors, and a header, a status byte and a data buffer.
SLOT_COUNT = 5
RING_SIZE = 16
AVAILABLE_ADDRESS, USED_ADDRESS, FIRST_SLOT_ADDRESS = 1024, 2048, 4096
STATUS_OFFSET, DATA_OFFSET = 16, 4096


class VhostUserRing:
    """Guest memory with one ring, and the control socket. The ring outlasts a reconnection."""

    def __init__(self, socket_path: str, timeout_s: float | None = None,
                 max_data_bytes: int = 2**20, memory_file: int | None = None) -> None:
        self.socket_path = socket_path
        self.socket = socket.socket(socket.AF_UNIX)
        self._timeout_s = timeout_s
        self._memory_file = os.memfd_create("guest") if memory_file is None else memory_file
        self._slot_bytes = DATA_OFFSET + max_data_bytes
        memory_bytes = self._get_slot_address(SLOT_COUNT)
        os.ftruncate(self._memory_file, memory_bytes)
        self._memory = mmap.mmap(self._memory_file, memory_bytes)
        # struct.pack_into() would first zero an index, which the server may be polling.
        self._words = memoryview(self._memory).cast("H")
        self._kick, self.call = os.eventfd(0), os.eventfd(0)  # type: ignore[attr-defined]
        self._used_index = 0
        self._inflight_region: tuple[bytes, list[int]] | None = None

    def connect(self) -> None:
        self.socket.close()
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(self._timeout_s)
        self.socket.connect(self.socket_path)

    def send_inflight_region(self) -> None:
        """Call it before each start(), so that the server can repeat the unanswered requests."""
        if self._inflight_region is None:
            self.send_message(GET_INFLIGHT_FD, struct.pack("<2Q2H4x", 0, 0, 1, RING_SIZE))
            self._inflight_region = self.receive_reply()
        description, descriptors = self._inflight_region
        self.send_message(SET_INFLIGHT_FD, description, *descriptors)

    def start(self, features: int = FEATURE_VERSION_1) -> None:
        self.send_message(SET_FEATURES, struct.pack("<Q", features))
        self.send_message(SET_MEM_TABLE, struct.pack("<5Q", 1, 0, len(self._memory), 0, 0),
                          self._memory_file)
        self.send_message(SET_VRING_NUM, struct.pack("<2I", 0, RING_SIZE))
        self.send_message(SET_VRING_BASE, struct.pack("<2I", 0, self._words[USED_ADDRESS // 2 + 1]))
        self.send_message(SET_VRING_ADDR,
                          struct.pack("<5Q", 0, 0, USED_ADDRESS, AVAILABLE_ADDRESS, 0))
        self.send_message(SET_VRING_CALL, bytes(8), self.call)
        self.send_message(SET_VRING_KICK, bytes(8), self._kick)
        if features & FEATURE_PROTOCOL_FEATURES:
            self.send_message(SET_VRING_ENABLE, struct.pack("<2I", 0, 1))
        self.send_message(GET_FEATURES)
        self.receive_reply()

    def stop(self) -> None:
        """No request may be in flight."""
        self.send_message(GET_VRING_BASE, bytes(8))
        assert self.receive_reply()[0] == struct.pack("<2I", 0, self._used_index)

    def submit_request(self, slot: int, command: int, offset_bytes: int, data: bytes) -> None:
        """For a read, `data` is the initial content of the buffer."""
        address, head = self._get_slot_address(slot), 3 * slot
        struct.pack_into("<2IQB", self._memory, address, command, 0, offset_bytes // 512, 0xff)
        self._memory[address + DATA_OFFSET:address + DATA_OFFSET + len(data)] = data
        is_input = command in (COMMAND_READ, COMMAND_GET_ID)
        data_flags = DESCRIPTOR_NEXT | (DESCRIPTOR_WRITE if is_input else 0)
        struct.pack_into("<" + "QI2H" * 3, self._memory, 16 * head,
                         address, 16, DESCRIPTOR_NEXT, head + 1,
                         address + DATA_OFFSET, len(data), data_flags, head + 2,
                         address + STATUS_OFFSET, 1, DESCRIPTOR_WRITE, 0)
        available_index = self._words[AVAILABLE_ADDRESS // 2 + 1]
        self._words[AVAILABLE_ADDRESS // 2 + 2 + available_index % RING_SIZE] = head
        self._words[AVAILABLE_ADDRESS // 2 + 1] = (available_index + 1) % 2**16
        os.write(self._kick, struct.pack("<Q", 1))

    def has_completion(self) -> bool:
        return self._used_index != self._words[USED_ADDRESS // 2 + 1]

    def take_completion(self) -> tuple[int, int]:
        """Returns the slot and the virtio-blk status."""
        slot = self._words[USED_ADDRESS // 2 + 2 + 4 * (self._used_index % RING_SIZE)] // 3
        self._used_index = (self._used_index + 1) % 2**16
        return slot, self._memory[self._get_slot_address(slot) + STATUS_OFFSET]

    def get_data(self, slot: int, size_bytes: int) -> bytes:
        address = self._get_slot_address(slot) + DATA_OFFSET
        return self._memory[address:address + size_bytes]

    def send_message(self, message_type: int, payload: bytes = b"", *descriptors: int) -> None:
        socket.send_fds(self.socket, [MESSAGE_HEADER.pack(message_type, 1, len(payload)) + payload],
                        descriptors)

    def receive_reply(self) -> tuple[bytes, list[int]]:
        """Returns the payload and the descriptors."""
        header, descriptors, _, _ = socket.recv_fds(self.socket, MESSAGE_HEADER.size, 1)
        if not header:
            raise ConnectionError(f"socket_path={self.socket_path} was closed")
        return self.socket.recv(MESSAGE_HEADER.unpack(header)[2], socket.MSG_WAITALL), descriptors

    def _get_slot_address(self, slot: int) -> int:
        return FIRST_SLOT_ADDRESS + slot * self._slot_bytes


class VhostUserClient:
    """Has one request in flight at a time. The ring is stopped at first."""

    def __init__(self, socket_path: str) -> None:
        self._ring = VhostUserRing(socket_path, TIMEOUT_S)
        self._ring.connect()

    def start_ring(self) -> None:
        self._ring.start()

    def stop_ring(self) -> None:
        self._ring.stop()

    def close(self) -> None:
        """Returns once the server has closed its end."""
        with self._ring.socket as control_socket:
            control_socket.shutdown(socket.SHUT_WR)
            assert control_socket.recv(1) == b""

    def read(self, offset_bytes: int, size_bytes: int) -> bytes:
        self._ring.submit_request(0, COMMAND_READ, offset_bytes, b"\xff" * size_bytes)
        self.wait_for_completion()
        return self._ring.get_data(0, size_bytes)

    def read_serial(self) -> str:
        self._ring.submit_request(0, COMMAND_GET_ID, 0, bytes(20))
        self.wait_for_completion()
        return self._ring.get_data(0, 20).rstrip(b"\0").decode()

    def write(self, offset_bytes: int, data: bytes) -> None:
        self.start_write(offset_bytes, data)
        self.wait_for_completion()

    def start_write(self, offset_bytes: int, data: bytes) -> None:
        self._ring.submit_request(0, COMMAND_WRITE, offset_bytes, data)

    def wait_for_completion(self) -> None:
        """Raises OSError if the request fails."""
        while not self._ring.has_completion():
            assert select.select([self._ring.call], [], [], TIMEOUT_S)[0], "no interrupt"
            os.read(self._ring.call, 8)
        if status := self._ring.take_completion()[1]:
            raise OSError(f"virtio-blk status={status}")


def switch_over_by_guest(destination_socket_path: str) -> None:
    """A guest starts on the prepared destination, reads, and exits."""
    destination = VhostUserClient(destination_socket_path)
    destination.start_ring()
    destination.read(0, 4096)
    destination.close()
