"""Runs tests.faults.client on one attachment."""

import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from tests.faults.history import load_history
from tests.support.cluster import REPOSITORY_DIRECTORY, CommandError
from tests.support.waiting import wait_until

SUCCESS_TIMEOUT_S = 5


class Attachment(NamedTuple):
    host: str
    uri: str
    vhost_user_socket: str | None


class ClientProcess:
    def __init__(self, attachment: Attachment, size_bytes: int, history_path: Path,
                 uses_vhost_user: bool, options: list[str]) -> None:
        self.attachment = attachment
        self.name = history_path.stem
        self._history_path = history_path
        history_path.touch()
        if uses_vhost_user and attachment.vhost_user_socket:
            options = [*options, f"--vhost-user-socket={attachment.vhost_user_socket}"]
        self.process = subprocess.Popen(
            [sys.executable, "-m", "tests.faults.client", attachment.uri, str(size_bytes),
             history_path, *options], cwd=REPOSITORY_DIRECTORY)

    def wait_for_success(self, is_write: bool, earliest_start_ns: int = 0) -> None:
        """Raises CommandError if no such request succeeds in time, which a fault may cause."""
        def has_succeeded() -> bool:
            return any((operation.written_value is not None) == is_write
                       and operation.outcome == "ok" and operation.start_ns >= earliest_start_ns
                       for operation in load_history([self._history_path]).operations)
        deadline = time.monotonic() + SUCCESS_TIMEOUT_S
        wait_until(lambda: has_succeeded() or time.monotonic() > deadline)
        if not has_succeeded():
            raise CommandError(f"no request with is_write={is_write} of {self.name} succeeded")

    def stop(self) -> None:
        assert self.process.poll() in (None, 0), f"client {self.name} failed"
        self.process.kill()
        self.process.wait()
