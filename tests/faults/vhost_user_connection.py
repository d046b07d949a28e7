"""A vhost-user-blk connection that keeps its ring and in-flight region when it reconnects."""

import os
import select
import struct

from tests.faults.connection import Completion, Request
from tests.support.vhost_user import (COMMAND_READ, COMMAND_WRITE, FEATURE_PROTOCOL_FEATURES,
                                      FEATURE_VERSION_1, RING_SIZE, SLOT_COUNT, VhostUserRing)

SET_PROTOCOL_FEATURES, GET_INFLIGHT_FD, SET_INFLIGHT_FD = 16, 31, 32
FEATURE_WRITE_ZEROES = 1 << 14
PROTOCOL_FEATURE_INFLIGHT_SHMFD = 1 << 12
COMMAND_WRITE_ZEROES = 13


class VhostUserConnection:
    repeats_requests = True

    def __init__(self, socket_path: str) -> None:
        self._ring = VhostUserRing(socket_path)
        self._inflight_region: tuple[bytes, list[int]] | None = None
        self._requests_by_slot: dict[int, Request] = {}

    def connect(self) -> None:
        self._ring.connect()
        self._ring.send_message(SET_PROTOCOL_FEATURES,
                                struct.pack("<Q", PROTOCOL_FEATURE_INFLIGHT_SHMFD))
        if self._inflight_region is None:
            self._ring.send_message(GET_INFLIGHT_FD, struct.pack("<2Q2H4x", 0, 0, 1, RING_SIZE))
            self._inflight_region = self._ring.receive_reply()
        self._start_ring()

    def submit_request(self, request: Request) -> None:
        slot = min(set(range(SLOT_COUNT)) - set(self._requests_by_slot))
        self._requests_by_slot[slot] = request
        if not request.is_write:
            command, data = COMMAND_READ, b"\xff" * request.length_bytes
        elif request.data is None:
            command = COMMAND_WRITE_ZEROES
            data = struct.pack("<Q2I", request.offset_bytes // 512, request.length_bytes // 512, 0)
        else:
            command, data = COMMAND_WRITE, request.data
        self._ring.submit_request(slot, command, request.offset_bytes, data)

    def poll_completions(self, timeout_s: float) -> list[Completion]:
        """Takes completions only after an interrupt or a disconnection, as a guest would."""
        interrupt, control = self._ring.call, self._ring.socket.fileno()
        readable_descriptors = select.select([interrupt, control], [], [], timeout_s)[0]
        if interrupt in readable_descriptors:
            os.read(interrupt, 8)
        completions = []
        while readable_descriptors and self._ring.has_completion():
            completions.append(self._take_completion())
        if not completions and control in readable_descriptors:
            raise ConnectionError(f"socket_path={self._ring.socket_path} was closed")
        return completions

    def set_paused(self, is_paused: bool) -> None:
        if is_paused:
            self._ring.stop()
        else:
            self._start_ring()

    def _take_completion(self) -> Completion:
        slot, status = self._ring.take_completion()
        assert slot in self._requests_by_slot, f"slot={slot} completed but is not in flight"
        request = self._requests_by_slot.pop(slot)
        data_bytes = request.length_bytes if status == 0 and not request.is_write else 0
        return Completion(request.id, status == 0, self._ring.get_data(slot, data_bytes))

    def _start_ring(self) -> None:
        assert self._inflight_region is not None
        payload, descriptors = self._inflight_region
        self._ring.send_message(SET_INFLIGHT_FD, payload, *descriptors)
        self._ring.start(FEATURE_VERSION_1 | FEATURE_PROTOCOL_FEATURES | FEATURE_WRITE_ZEROES)
