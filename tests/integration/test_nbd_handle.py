"""A request that the daemon never answers fails its test, instead of blocking the run."""

import pytest

from tests.support.cluster import MIB, REPOSITORY_DIRECTORY
from tests.support.guest import BLOCK_BYTES, create_filled_guest
from tests.support.nbd_handle import NbdHandle


@pytest.mark.cluster(nodes=3)
def test_blocking_calls_time_out_while_the_daemon_is_paused(cluster):
    guest = create_filled_guest(cluster, MIB)
    handle = guest.handle
    handle.timeout_s = 0.1
    cluster.run("dev pause host0")
    for call in (lambda: NbdHandle(timeout_s=0.1).connect_uri(guest.uri),
                 lambda: handle.pread(BLOCK_BYTES, 0),
                 lambda: handle.pwrite(bytes(BLOCK_BYTES), 0),
                 lambda: handle.trim(BLOCK_BYTES, 0),
                 lambda: handle.zero(BLOCK_BYTES, 0),
                 lambda: handle.block_status(BLOCK_BYTES, 0, lambda *_: 0),
                 lambda: handle.poll(-1),
                 handle.flush,
                 handle.shutdown):
        with pytest.raises(TimeoutError, match="exceeded timeout_s=0.1"):
            call()


def test_no_test_creates_a_handle_without_a_timeout():
    constructor_call = "nbd.NBD" + "()"
    assert [path.name for path in (REPOSITORY_DIRECTORY / "tests").rglob("*.py")
            if f" {constructor_call}" in path.read_text()] == []
