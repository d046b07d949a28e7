"""Every state of a connection and its attachment outlasts a reload."""

import nbd
import pytest

from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, create_filled_guest
from tests.support.waiting import TIMEOUT_S

pytestmark = [pytest.mark.sanitized, pytest.mark.cluster(nodes=4)]


def test_nbd_handshake_continues(cluster):
    """G32."""
    guest = create_filled_guest(cluster, MIB)
    guest.handle = nbd.NBD()
    guest.handle.set_opt_mode(True)
    guest.handle.connect_uri(guest.uri)
    cluster.reload("host0")
    guest.handle.opt_go()
    cluster.reload("host0")
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_nbd_requests_before_a_disconnect_command_are_answered(cluster):
    """G32."""
    guest = create_filled_guest(cluster, MIB)
    cluster.run("dev pause host1")
    cookies = [guest.start_write(index * BLOCK_BYTES, BLOCK_BYTES) for index in range(8)]
    guest.handle.aio_disconnect(0)
    cluster.reload("host0")
    cluster.run("dev resume host1")
    for cookie in cookies:
        while not guest.handle.aio_command_completed(cookie):
            assert guest.handle.poll(TIMEOUT_S * 1000)
    guest.connect(guest.uri)
    guest.check_content()
