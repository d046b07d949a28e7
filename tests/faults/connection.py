"""The recording client's interface to a frontend, and its implementation for NBD."""

import errno
from typing import Any, NamedTuple, Protocol

import nbd

from tests.support.nbd_handle import NbdHandle


class Request(NamedTuple):
    id: int
    offset_bytes: int
    length_bytes: int
    is_write: bool
    data: bytes | None = None  # A write without data writes zeroes.


class Completion(NamedTuple):
    id: int
    is_successful: bool
    data: bytes  # Of a successful read.


class Connection(Protocol):
    """Every method raises OSError if the connection has closed. Then call connect() again."""

    repeats_requests: bool  # Whether unanswered requests run again after a reconnection.

    def connect(self) -> None:
        """Closes the previous connection first."""

    def submit_request(self, request: Request) -> None: ...

    def poll_completions(self, timeout_s: float) -> list[Completion]: ...

    def set_paused(self, is_paused: bool) -> None:
        """Does what QEMU does when the guest stops or resumes. No request may be in flight."""


class NbdConnection:
    repeats_requests = False

    def __init__(self, uri: str) -> None:
        self._uri = uri
        self._handle: Any = None
        self._completions: list[Completion] = []

    def connect(self) -> None:
        self._handle = NbdHandle()
        self._completions = []
        self._handle.set_strict_mode(0)  # The server decides whether a range is valid.
        try:
            self._handle.connect_uri(self._uri)
        except nbd.Error as error:
            raise ConnectionError(error) from error

    def submit_request(self, request: Request) -> None:
        buffer = nbd.Buffer.from_bytearray(bytearray(request.data or request.length_bytes))

        def record_completion(error: Any) -> int:
            if error.value != errno.ENOTCONN:
                data = b"" if error.value or request.is_write else bytes(buffer.to_bytearray())
                self._completions.append(Completion(request.id, error.value == 0, data))
            return 1  # Retires the command.

        try:
            if not request.is_write:
                self._handle.aio_pread(buffer, request.offset_bytes, record_completion)
            elif request.data is None:
                self._handle.aio_zero(request.length_bytes, request.offset_bytes, record_completion)
            else:
                self._handle.aio_pwrite(buffer, request.offset_bytes, record_completion)
        except nbd.Error as error:
            raise ConnectionError(error) from error

    def poll_completions(self, timeout_s: float) -> list[Completion]:
        try:
            self._handle.poll(round(timeout_s * 1000))
        except nbd.Error as error:
            if not self._completions:
                raise ConnectionError(error) from error
        completions, self._completions = self._completions, []
        return completions

    def set_paused(self, is_paused: bool) -> None:
        """An NBD server is not told."""
