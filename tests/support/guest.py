"""NBD clients that know what their volume must contain."""

import json
import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import nbd
import pytest

from tests.support.cluster import BUILD_DIRECTORY, KIB, MIB, Cluster, Json
from tests.support.nbd_handle import NbdHandle
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

BLOCK_BYTES = 4 * KIB


def connect_nbd(uri: str) -> Any:
    handle = NbdHandle()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(uri)
    return handle


def is_command_complete(handle: Any, cookie: int) -> bool:
    """Does not block. Raises nbd.Error if the command failed."""
    while handle.aio_in_flight() > 0 and handle.poll(0) == 1:
        pass
    return bool(handle.aio_command_completed(cookie))


def assert_fenced(handle: Any, uri: str) -> None:
    """Reads and writes must fail on the open `handle`, and on a new connection to `uri`."""
    handles = [handle]
    with suppress(nbd.Error):  # The socket may be gone.
        handles.append(connect_nbd(uri))
    for fenced_handle in handles:
        with pytest.raises(nbd.Error):
            fenced_handle.pread(BLOCK_BYTES, 0)
        with pytest.raises(nbd.Error):
            fenced_handle.pwrite(b"\xff" * BLOCK_BYTES, 0)


def run_tool(*arguments: object) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result
    return result.stdout


class Guest:
    """Sends one request at a time, and keeps the expected content in memory."""

    def __init__(self, volume: Volume, host: str = "host0") -> None:
        self.volume = volume
        self.expected = bytearray(volume.size_bytes)
        self._random = random.Random(volume.name)
        self.connect(volume.attach(host))

    def connect(self, uri: str) -> None:
        self.uri = uri
        self.handle = connect_nbd(uri)

    def start_write(self, offset: int, length: int) -> int:
        """Sends new random data, and returns libnbd's cookie."""
        data = bytearray(self._random.randbytes(length))
        self.expected[offset:offset + length] = data
        return int(self.handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset))

    def write(self, offset: int = 0, length: int = BLOCK_BYTES) -> None:
        for start in range(offset, offset + length, MIB):
            cookie = self.start_write(start, min(MIB, offset + length - start))
            while not self.handle.aio_command_completed(cookie):
                assert self.handle.poll(TIMEOUT_S * 1000), f"write at offset={start} timed out"

    def fill(self) -> None:
        self.write(0, len(self.expected))

    def trim(self, offset: int, length: int) -> None:
        self.handle.trim(length, offset)
        self.expected[offset:offset + length] = bytes(length)

    def write_zeroes(self, offset: int, length: int) -> None:
        self.handle.zero(length, offset)
        self.expected[offset:offset + length] = bytes(length)

    def check_range(self, offset: int, length: int) -> None:
        actual, expected = self.handle.pread(length, offset), self.expected[offset:offset + length]
        if actual != expected:
            index = next(index for index in range(length) if actual[index] != expected[index])
            raise AssertionError(f"{self.volume.name} differs at offset={offset + index}")

    def check_content(self) -> None:
        for offset in range(0, len(self.expected), MIB):
            self.check_range(offset, min(MIB, len(self.expected) - offset))


def create_filled_guest(cluster: Cluster, size_bytes: int = 16 * MIB, name: str = "db") -> Guest:
    guest = Guest(Volume(cluster, name, size_bytes))
    guest.fill()
    guest.volume.wait_for_complete_copies()
    return guest


class Load:
    """A running `remora-bench load`, which checks every read."""

    def __init__(self, process: subprocess.Popen[str], uri: str) -> None:
        self.uri = uri
        self._process = process
        self._read_acknowledgement()

    def send_command(self, command: str) -> None:
        print(command, file=self._process.stdin, flush=True)
        self._read_acknowledgement()

    def resume_on(self, uri: str) -> None:
        self.uri = uri
        self.send_command(f"attach {uri}")
        self.send_command("resume")

    def migrate(self, volume: Volume, host: str) -> None:
        self.send_command("pause")
        self.resume_on(volume.migrate(host))

    def wait_for_writes(self) -> None:
        """Returns once a write that was not committed before this call is."""
        handle = connect_nbd(self.uri)
        initial_data = handle.pread(MIB, 0)
        wait_until(lambda: bool(handle.pread(MIB, 0) != initial_data), description="a write")

    def _read_acknowledgement(self) -> None:
        assert self._process.stdout is not None
        line = self._process.stdout.readline()
        assert line == "ok\n", line


@contextmanager
def run_load(uri: str, options: str = "--write-rate 1000", read_rate: int = 500) -> Iterator[Load]:
    """Prefills the volume and loads it. At the end, reads it back; any error or mismatch fails."""
    arguments = (f"load --uri {uri} --interactive --prefill --json --quiet --polling off "
                 f"--timeout {TIMEOUT_S} --distribution uniform --read-rate {read_rate} {options}")
    with subprocess.Popen([BUILD_DIRECTORY / "remora-bench", *arguments.split()], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield Load(process, uri)
            report: Json = json.loads(process.communicate(timeout=2 * TIMEOUT_S)[0])
        finally:
            process.kill()
    assert process.returncode == 0, report["error"]
    assert report["read_back_bytes"] > 0
