"""Another process takes all space that becomes free on the stores' file systems."""

import os
import subprocess
import sys
import time

import pytest

from tests.integration.test_devices import requires_root
from tests.integration.test_full_cluster import wait_for_request
from tests.integration.test_space import fill_file_systems, mount_small_file_systems
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, create_filled_guest
from tests.support.known_bugs import expect_bug

WRITER_SCRIPT = """
import contextlib, os, sys
descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in sys.argv[2:]]
while os.getppid() == int(sys.argv[1]):
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.write(descriptor, bytes(2**16))
"""
MAX_DISCARD_COUNT = 24_000
MAX_DURATION_S = 60
DISCARD_TIMEOUT_MS = 15_000


def discard_until_stalled(guest):
    """Returns the cookie of the first discard that times out, or None."""
    deadline = time.monotonic() + MAX_DURATION_S
    for index in range(MAX_DISCARD_COUNT):
        offset = index * 7919 * BLOCK_BYTES % guest.volume.size_bytes
        guest.expected[offset:offset + BLOCK_BYTES] = bytes(BLOCK_BYTES)
        cookie = guest.handle.aio_trim(BLOCK_BYTES, offset)
        while not guest.handle.aio_command_completed(cookie):
            if not guest.handle.poll(DISCARD_TIMEOUT_MS):
                return cookie
        if time.monotonic() > deadline:
            break
    return None


@requires_root
@pytest.mark.cluster(nodes=3, capacity="4GiB")
def test_discards_continue_beside_a_writer_that_keeps_the_file_system_full(cluster):
    with mount_small_file_systems(cluster, "xfs") as filler_paths:
        guest = create_filled_guest(cluster, 96 * MIB)
        fill_file_systems(filler_paths)
        with subprocess.Popen([sys.executable, "-c", WRITER_SCRIPT, str(os.getpid()),
                               *filler_paths]) as writer:
            try:
                stalled_cookie = discard_until_stalled(guest)
            finally:
                writer.kill()
        for path in filler_paths:
            path.unlink()
        if stalled_cookie is not None:
            wait_for_request(guest, stalled_cookie, "the stalled discard")
        guest.check_content()
    with expect_bug("G24", is_deterministic=False):
        assert stalled_cookie is None
