"""An NBD client that records its requests for tests.faults.checker.

It reconnects whenever its connection closes, and may be stopped with any signal.
"""

import argparse
import errno
import hashlib
import random
import struct
import time
from pathlib import Path
from typing import Any

import nbd

from tests.faults.history import CORRUPT_VALUE, ZERO_VALUE, HistoryWriter, Outcome

SECTOR_BYTES = 512
SECTORS_PER_CHUNK = 8192
SCAN_SECTOR_COUNT = 2048
QUEUE_DEPTH = 4
RECONNECT_INTERVAL_S = 0.02
VALUE_FORMAT = struct.Struct("<Q")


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
    def __init__(self, uri: str, history_path: Path, seed: int) -> None:
        self._uri = uri
        self._name = history_path.stem
        self._history = HistoryWriter(history_path)
        self._history.record_uri(self._name, uri)
        self._random = random.Random(f"{seed}/{self._name}")
        self._request_count = 0
        self._success_count = 0
        self._connection_index = 0
        self._handle = self._connect()
        self._export_name: str = self._handle.get_export_name()
        self._sector_count: int = self._handle.get_size() // SECTOR_BYTES

    def run_load(self, duration_s: float, rate: float, write_fraction: float) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self._wait_for_slot(QUEUE_DEPTH)
            if self._random.random() >= write_fraction:
                self._send_request(self._choose_sectors(), None)
            elif self._random.random() < 0.05:
                self._send_request(self._choose_sectors(), ZERO_VALUE)
            else:
                self._send_request(self._choose_sectors(), self._random.randrange(1, 2**63))
            arrival_time = time.monotonic() + self._random.expovariate(rate)
            while (remaining_s := arrival_time - time.monotonic()) > 0:
                self._poll_connection(round(remaining_s * 1000))

    def scan_volume(self) -> None:
        """Reads every sector, and repeats a read until it succeeds."""
        for first_sector in range(0, self._sector_count, SCAN_SECTOR_COUNT):
            end_sector = min(first_sector + SCAN_SECTOR_COUNT, self._sector_count)
            previous_success_count = self._success_count
            while self._success_count == previous_success_count:
                self._send_request(range(first_sector, end_sector), None)
                self._wait_for_slot(1)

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
        request_id = self._request_count
        offset, length = sectors.start * SECTOR_BYTES, len(sectors) * SECTOR_BYTES
        buffer = nbd.Buffer(length)

        def record_completion(error: Any) -> int:
            outcome: Outcome = ("ok" if error.value == 0 else
                                "disconnected" if error.value == errno.ENOTCONN else "error")
            has_data = outcome == "ok" and written_value is None
            read_values = self._decode_sectors(sectors, buffer.to_bytearray()) if has_data else []
            self._history.record_completion(self._name, request_id, outcome, read_values)
            self._success_count += outcome == "ok"
            return 1  # Retires the command.

        self._history.record_request(self._name, request_id, self._connection_index, sectors,
                                     written_value)
        try:
            if written_value is None:
                self._handle.aio_pread(buffer, offset, record_completion)
            elif written_value == ZERO_VALUE:
                self._handle.aio_zero(length, offset, record_completion)
            else:
                data = bytearray().join(
                    encode_sector(self._export_name, sector, written_value) for sector in sectors)
                self._handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset, record_completion)
        except nbd.Error:
            self._reconnect()

    def _decode_sectors(self, sectors: range, data: bytes) -> list[int]:
        return [decode_sector(self._export_name, sector, data[offset:offset + SECTOR_BYTES])
                for sector, offset in zip(sectors, range(0, len(data), SECTOR_BYTES))]

    def _wait_for_slot(self, queue_depth: int) -> None:
        while self._handle.aio_in_flight() >= queue_depth:
            self._poll_connection(-1)

    def _poll_connection(self, timeout_ms: int) -> None:
        try:
            self._handle.poll(timeout_ms)
        except nbd.Error:
            self._reconnect()

    def _reconnect(self) -> None:
        del self._handle  # Closes the connection before the next one opens.
        self._connection_index += 1
        self._handle = self._connect()

    def _connect(self) -> Any:
        while True:
            handle = nbd.NBD()
            try:
                handle.connect_uri(self._uri)
                return handle
            except nbd.Error:
                time.sleep(RECONNECT_INTERVAL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri")
    parser.add_argument("history", type=Path,
                        help="file to create; its stem names the client and must be unique")
    parser.add_argument("--scan", action="store_true", help="read the whole volume and exit")
    parser.add_argument("--duration", type=float, default=600, help="seconds")
    parser.add_argument("--rate", type=float, default=300, help="requests per second")
    parser.add_argument("--write-fraction", type=float, default=0.5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    client = Client(arguments.uri, arguments.history, arguments.seed)
    if arguments.scan:
        client.scan_volume()
    else:
        client.run_load(arguments.duration, arguments.rate, arguments.write_fraction)


if __name__ == "__main__":
    main()
