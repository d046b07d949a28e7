"""The libnbd handle that all tests use.

libnbd's blocking calls repeat poll(2) after a signal, so pytest's timeout cannot end them.
"""

import time
from collections.abc import Callable

import nbd

from tests.support.waiting import TIMEOUT_S


class NbdHandle(nbd.NBD):  # type: ignore[misc]
    """Each blocking call raises TimeoutError after `timeout_s`."""

    def __init__(self, timeout_s: float = TIMEOUT_S) -> None:
        super().__init__()
        self.timeout_s = timeout_s

    def connect_uri(self, uri: str) -> None:
        self.aio_connect_uri(uri)
        self._poll_while(self.aio_is_connecting, f"handshake with uri={uri}")

    def connect_unix(self, path: str) -> None:
        self.aio_connect_unix(path)
        self._poll_while(self.aio_is_connecting, f"handshake with path={path}")

    def opt_go(self) -> None:
        self.aio_opt_go()
        self._poll_while(self.aio_is_connecting, "option GO")
        assert self.aio_is_ready(), "the server refused the option GO"

    def shutdown(self, flags: int = 0) -> None:
        self.aio_disconnect(flags)
        self._poll_while(lambda: not (self.aio_is_closed() or self.aio_is_dead()), "disconnection")

    def pread(self, count: int, offset: int, flags: int = 0) -> bytearray:
        buffer = bytearray(count)
        self._wait_for_reply(self.aio_pread(buffer, offset, flags=flags),
                             f"read of {count=} at {offset=}")
        return buffer.copy()  # libnbd may still hold a view, which prevents resizing.

    def pwrite(self, data: bytes, offset: int, flags: int = 0) -> None:
        self._wait_for_reply(self.aio_pwrite(data, offset, flags=flags),
                             f"write of count={len(data)} at {offset=}")

    def trim(self, count: int, offset: int, flags: int = 0) -> None:
        self._wait_for_reply(self.aio_trim(count, offset, flags=flags),
                             f"trim of {count=} at {offset=}")

    def zero(self, count: int, offset: int, flags: int = 0) -> None:
        self._wait_for_reply(self.aio_zero(count, offset, flags=flags),
                             f"zeroing of {count=} at {offset=}")

    def cache(self, count: int, offset: int, flags: int = 0) -> None:
        self._wait_for_reply(self.aio_cache(count, offset, flags=flags),
                             f"caching of {count=} at {offset=}")

    def block_status(self, count: int, offset: int, handle_extents: Callable[..., object],
                     flags: int = 0) -> None:
        self._wait_for_reply(self.aio_block_status(count, offset, handle_extents, flags=flags),
                             f"block status of {count=} at {offset=}")

    def flush(self, flags: int = 0) -> None:
        self._wait_for_reply(self.aio_flush(flags=flags), "flush")

    def poll(self, timeout_ms: int) -> int:
        """A negative `timeout_ms` requires an event within `timeout_s`."""
        if timeout_ms >= 0:
            return int(super().poll(timeout_ms))
        self._wait_for_event(time.monotonic() + self.timeout_s, "poll")
        return 1

    def _wait_for_reply(self, cookie: int, description: str) -> None:
        self._poll_while(lambda: not self.aio_command_completed(cookie), description)

    def _poll_while(self, is_pending: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + self.timeout_s
        while is_pending():
            self._wait_for_event(deadline, description)

    def _wait_for_event(self, deadline: float, description: str) -> None:
        remaining_ms = round((deadline - time.monotonic()) * 1000)
        if remaining_ms <= 0 or not super().poll(remaining_ms):
            raise TimeoutError(f"NBD {description} exceeded timeout_s={self.timeout_s}")
