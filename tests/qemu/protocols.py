"""Clients of QEMU's monitor (QMP) and of its guest agent. Both exchange lines of JSON."""

import base64
import itertools
import json
import socket
import time
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any

from tests.support.cluster import Json
from tests.support.waiting import POLL_INTERVAL_S, TIMEOUT_S


class ProtocolError(Exception):
    """QEMU or the guest agent answered a request with an error."""


class GuestCommandError(Exception):
    """A command in the guest failed. The message holds its output."""


class JsonConnection:
    """Not thread-safe. A call waits for as long as the guest is paused or booting."""

    def __init__(self, socket_path: Path) -> None:
        self.events: list[Json] = []
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(TIMEOUT_S)
        self._socket.connect(str(socket_path))
        self._lines = self._socket.makefile("rb")
        self._request_ids = itertools.count()

    def close(self) -> None:
        self._lines.close()
        self._socket.close()

    def call(self, command: str, arguments: Json | None = None,
             timeout_s: float = TIMEOUT_S) -> Any:
        self._socket.settimeout(timeout_s)
        request = {"execute": command, "arguments": arguments or {}, "id": next(self._request_ids)}
        self._socket.sendall(json.dumps(request).encode() + b"\n")
        while (message := self._read_message()).get("id") != request["id"]:
            pass
        if "error" in message:
            raise ProtocolError(f"{command}: {message['error']['desc']}")
        return message["return"]

    def _read_message(self) -> Json:
        line = self._lines.readline()
        if not line:
            raise ConnectionError("QEMU closed the connection")
        message: Json = json.loads(line)
        if "event" in message:
            self.events.append(message)
        return message


def decode_output(status: Json) -> str:
    """`status` is a result of guest-exec-status."""
    return base64.b64decode(status.get("out-data", "")).decode(errors="replace")


class GuestShell(ABC):
    """Runs shell commands in the guest. Process ids stay valid across migrations."""

    @abstractmethod
    def call_agent(self, command: str, arguments: Json) -> Any:
        """Sends a request to the guest agent, and returns its result."""

    def start_command(self, command: str) -> int:
        """Returns the process id."""
        return int(self.call_agent("guest-exec", {
            "path": "/bin/sh", "arg": ["-ec", "exec 2>&1\n" + command], "capture-output": True,
        })["pid"])

    def wait_for_command(self, process_id: int, timeout_s: float = TIMEOUT_S) -> str:
        """Returns stdout and stderr."""
        deadline = time.monotonic() + timeout_s
        while not (status := self.call_agent("guest-exec-status", {"pid": process_id}))["exited"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"guest process {process_id} exceeded timeout_s={timeout_s}")
            time.sleep(POLL_INTERVAL_S)
        output = decode_output(status)
        if status.get("exitcode") != 0:
            raise GuestCommandError(f"exit_code={status.get('exitcode')} "
                                    f"signal={status.get('signal')}:\n{output}")
        return output

    def run_command(self, command: str, timeout_s: float = TIMEOUT_S) -> str:
        return self.wait_for_command(self.start_command(command), timeout_s)

    def find_io_errors(self) -> list[str]:
        """Returns the kernel's reports of failed requests and of file system errors."""
        return self.run_command("dmesg | grep -E 'I/O error|EXT4-fs error' || true").splitlines()
