"""Which thread submits the writes to a `log` on ext4 without `lazytime`."""

import re
from contextlib import suppress
from pathlib import Path

import pytest

from tests.integration.test_device_isolation import host, pytestmark  # noqa: F401
from tests.support.cluster import MIB


def count_written_bytes(pid, thread_name):
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # Another thread has exited.
            if (task / "comm").read_text().strip() == thread_name:
                return int(re.search(r"(?m)^write_bytes: (\d+)", (task / "io").read_text())[1])
    pytest.skip("the kernel has no I/O accounting")


def test_io_thread_submits_no_write_that_the_journal_can_block(host):  # noqa: F811
    host.start_guests(host.directory)
    pid = host.cluster.get_processes()["host0"]["pid"]
    initial_bytes = count_written_bytes(pid, "io0")
    host.guest.fill()
    # The other store, which may be on another file system, writes at most a checkpoint.
    assert count_written_bytes(pid, "io0") - initial_bytes < MIB
