"""Signals whose effect is complete when the function returns."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

from tests.support.waiting import TIMEOUT_S

RUNNABLE_STATES = {"R", "S"}


def list_thread_states(process_id: int) -> set[str]:
    states = set()
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            states.add(path.read_text().rpartition(")")[2].split()[0])
    return states


def pause_process(process_id: int) -> None:
    """After SIGSTOP alone, the other threads run until the scheduler picks the signalled one."""
    os.kill(process_id, signal.SIGSTOP)
    deadline = time.monotonic() + TIMEOUT_S
    while list_thread_states(process_id) & RUNNABLE_STATES:
        assert time.monotonic() < deadline, f"process_id={process_id} did not stop"
        time.sleep(0.001)
