"""The background processes of `remora libvirt-hook`."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from tests.support.waiting import wait_until


def list_hook_processes(pid_directory: Path) -> list[int]:
    """Lists those with this `--pid-directory`, which belongs to one host of one test."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            arguments = (path / "cmdline").read_bytes().split(b"\0")
            if arguments[1:2] == [b"libvirt-hook"] and bytes(pid_directory) in arguments:
                process_ids.append(int(path.name))
    return process_ids


def wait_for_hook_exit(pid_directory: Path) -> None:
    wait_until(lambda: not list_hook_processes(pid_directory),
               description="the hook's background processes to exit")


def kill_hook_processes(pid_directory: Path) -> None:
    for process_id in list_hook_processes(pid_directory):
        with suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
    wait_for_hook_exit(pid_directory)
