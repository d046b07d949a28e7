"""An NBD or vhost-user client that records its requests for tests.faults.checker.

It reconnects whenever its connection closes, and may be killed at any time. SIGUSR1 pauses it, as a
live migration pauses a guest, and SIGUSR2 resumes it.
"""

import argparse
import hashlib
import random
import re
import signal
import struct
import time
from pathlib import Path
from urllib.parse import unquote, urlparse

from tests.faults.connection import Completion, Connection, NbdConnection, Request
from tests.faults.history import CORRUPT_VALUE, ZERO_VALUE, HistoryWriter
from tests.faults.vhost_user_connection import VhostUserConnection

SECTOR_BYTES = 512
SECTORS_PER_CHUNK = 8192
SCAN_SECTOR_COUNT = 2048
QUEUE_DEPTH = 4
FENCED_ERROR_COUNT = 100
RECONNECT_INTERVAL_S = 0.02
VALUE_FORMAT = struct.Struct("<Q")


def get_content_name(name: str) -> str:
    """A volume V shares its encoding with its snapshots V@S, and with its clones V.C."""
    return re.split("[.@]", name)[0]


def encode_sector(export_name: str, sector: int, value: int) -> bytes:
    """Returns incompressible content that is valid only in this sector of this volume."""
    if value == ZERO_VALUE:
        return bytes(SECTOR_BYTES)
    generator = hashlib.shake_128(f"{export_name}/{sector}/{value}".encode())
    return VALUE_FORMAT.pack(value) + generator.digest(SECTOR_BYTES - VALUE_FORMAT.size)


def decode_sector(export_name: str, sector: int, data: bytes) -> int:
    value: int = VALUE_FORMAT.unpack_from(data)[0]
    return value if data == encode_sector(export_name, sector, value) else CORRUPT_VALUE


class Client:
    def __init__(self, connection: Connection, uri: str, size_bytes: int, history_path: Path,
                 seed: int) -> None:
        self.is_pause_requested = False
        self._connection = connection
        self._export_name = get_content_name(unquote(urlparse(uri).path).lstrip("/"))
        self._sector_count = size_bytes // SECTOR_BYTES
        self._name = history_path.stem
        self._history = HistoryWriter(history_path)
        self._history.record_uri(self._name, uri)
        self._random = random.Random(f"{seed}/{self._name}")
        self._request_count = 0
        self._success_count = 0
        self._consecutive_error_count = 0
        self._connection_index = 0
        # By request id: the sectors and the written value.
        self._pending_requests: dict[int, tuple[range, int | None]] = {}
        self._connect()

    def run_load(self, duration_s: float, rate: float, write_fraction: float,
                 fenced_rate: float) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            if self.is_pause_requested:
                self._pause_until_resumed()
            self._wait_for_slot(QUEUE_DEPTH)
            if self._random.random() >= write_fraction:
                self._send_request(self._choose_sectors(), None)
            elif self._random.random() < 0.05:
                self._send_request(self._choose_sectors(), ZERO_VALUE)
            else:
                self._send_request(self._choose_sectors(), self._random.randrange(1, 2**63))
            arrival_time = time.monotonic() + self._random.expovariate(
                rate if self._consecutive_error_count < FENCED_ERROR_COUNT else fenced_rate)
            while (remaining_s := arrival_time - time.monotonic()) > 0:
                self._poll_connection(remaining_s)

    def scan_volume(self) -> None:
        """Reads every sector, and repeats a read until it succeeds."""
        for first_sector in range(0, self._sector_count, SCAN_SECTOR_COUNT):
            end_sector = min(first_sector + SCAN_SECTOR_COUNT, self._sector_count)
            previous_success_count = self._success_count
            while self._success_count == previous_success_count:
                self._send_request(range(first_sector, end_sector), None)
                self._wait_for_slot(1)

    def _pause_until_resumed(self) -> None:
        self._wait_for_slot(1)
        try:
            self._connection.set_paused(True)
            while self.is_pause_requested:
                time.sleep(RECONNECT_INTERVAL_S)
            self._connection.set_paused(False)
        except OSError:
            self._reconnect()

    def _choose_sectors(self) -> range:
        """Half of the requests collide at chunk boundaries. The others leave long-lived data."""
        sector_count = self._random.choice([1, 3, 8, 8, 8, 16])
        if self._random.random() < 0.5:
            first_sector = (self._random.randrange(0, self._sector_count, SECTORS_PER_CHUNK)
                            + self._random.randrange(-16, 16))
        else:
            first_sector = self._random.randrange(0, self._sector_count, 8)
        first_sector = max(0, min(first_sector, self._sector_count - sector_count))
        return range(first_sector, first_sector + sector_count)

    def _send_request(self, sectors: range, written_value: int | None) -> None:
        self._request_count += 1
        data = b"".join(encode_sector(self._export_name, sector, written_value)
                        for sector in sectors) if written_value else None
        self._pending_requests[self._request_count] = (sectors, written_value)
        self._record_request(self._request_count)
        try:
            self._connection.submit_request(
                Request(self._request_count, sectors.start * SECTOR_BYTES,
                        len(sectors) * SECTOR_BYTES, written_value is not None, data))
        except OSError:
            self._reconnect()

    def _record_request(self, request_id: int) -> None:
        self._history.record_request(self._name, request_id, self._connection_index,
                                     *self._pending_requests[request_id])

    def _record_completion(self, completion: Completion) -> None:
        sectors, _ = self._pending_requests.pop(completion.id)
        read_values = [
            decode_sector(self._export_name, sector, completion.data[offset:offset + SECTOR_BYTES])
            for sector, offset in zip(sectors, range(0, len(completion.data), SECTOR_BYTES))]
        self._history.record_completion(self._name, completion.id,
                                        "ok" if completion.is_successful else "error", read_values)
        self._success_count += completion.is_successful
        self._consecutive_error_count = (0 if completion.is_successful
                                         else self._consecutive_error_count + 1)

    def _wait_for_slot(self, queue_depth: int) -> None:
        while len(self._pending_requests) >= queue_depth:
            self._poll_connection(1)

    def _poll_connection(self, timeout_s: float) -> None:
        try:
            completions = self._connection.poll_completions(timeout_s)
        except OSError:
            self._reconnect()
            return
        for completion in completions:
            self._record_completion(completion)

    def _reconnect(self) -> None:
        """A request that runs again may take effect twice, so it is recorded twice."""
        for request_id in self._pending_requests:
            self._history.record_completion(self._name, request_id, "disconnected", [])
        self._connection_index += 1
        if not self._connection.repeats_requests:
            self._pending_requests.clear()
        for request_id in self._pending_requests:
            self._record_request(request_id)
        self._connect()

    def _connect(self) -> None:
        while True:
            try:
                self._connection.connect()
                return
            except OSError:
                time.sleep(RECONNECT_INTERVAL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri", help="the attachment's nbd_uri")
    parser.add_argument("size_bytes", type=int, help="the volume's size")
    parser.add_argument("history", type=Path,
                        help="file to create; its stem names the client and must be unique")
    parser.add_argument("--vhost-user-socket", help="connect to this socket instead of the URI")
    parser.add_argument("--scan", action="store_true", help="read the whole volume and exit")
    parser.add_argument("--duration", type=float, default=600, help="seconds")
    parser.add_argument("--rate", type=float, default=300, help="requests per second")
    parser.add_argument("--fenced-rate", type=float,
                        help=f"the rate after {FENCED_ERROR_COUNT} consecutive errors")
    parser.add_argument("--write-fraction", type=float, default=0.5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    connection: Connection = NbdConnection(arguments.uri)
    if arguments.vhost_user_socket:
        connection = VhostUserConnection(arguments.vhost_user_socket)
    client = Client(connection, arguments.uri, arguments.size_bytes, arguments.history,
                    arguments.seed)

    def request_pause(signal_number: int, _: object) -> None:
        client.is_pause_requested = signal_number == signal.SIGUSR1

    signal.signal(signal.SIGUSR1, request_pause)
    signal.signal(signal.SIGUSR2, request_pause)
    if arguments.scan:
        client.scan_volume()
    else:
        client.run_load(arguments.duration, arguments.rate, arguments.write_fraction,
                        arguments.fenced_rate or arguments.rate)


if __name__ == "__main__":
    main()
