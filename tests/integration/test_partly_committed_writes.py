"""A restarted daemon repeats only the uncommitted blocks of an unanswered write."""

import pytest

from tests.integration.test_damaged_blocks import corrupt_block
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd, create_filled_guest, is_command_complete
from tests.support.vhost_user import VhostUserClient
from tests.support.waiting import wait_until

OFFSET_BYTES, SIZE_BYTES = 512, 3 * BLOCK_BYTES


@pytest.mark.cluster(nodes=4)
@pytest.mark.parametrize("request_kind, is_crash", [
    ("nbd-write", False), ("nbd-zero", False), ("vhost-user-write", False),
    ("vhost-user-write", True)])
def test_restarts_keep_a_write_inside_one_that_waits_for_its_partial_block(cluster, request_kind,
                                                                           is_crash):
    guest = create_filled_guest(cluster, MIB)
    hosts = guest.volume.wait_until_converged()["replica_hosts"]
    # The read of block 0 waits for the spare, or until the block is overwritten.
    spare_hosts = guest.volume.get_hosts_without_copy()
    cluster.kill(*spare_hosts)
    for host in hosts:
        corrupt_block(guest, host, 0)
    data = (b"\0" if request_kind == "nbd-zero" else b"x") * SIZE_BYTES
    if request_kind == "vhost-user-write":
        client = VhostUserClient(guest.volume.run("attach", "--host host0")["vhost_user_socket"])
        client.start_ring()
        client.start_write(OFFSET_BYTES, data)
    else:
        writer = connect_nbd(guest.uri)
        cookie = (writer.aio_zero(SIZE_BYTES, OFFSET_BYTES) if request_kind == "nbd-zero" else
                  writer.aio_pwrite(data, OFFSET_BYTES))
    guest.expected[OFFSET_BYTES:OFFSET_BYTES + SIZE_BYTES] = data
    wait_until(lambda: guest.handle.pread(BLOCK_BYTES, BLOCK_BYTES) == data[:BLOCK_BYTES],
               description="the commit of block 1")
    guest.write(BLOCK_BYTES)

    if is_crash:
        cluster.kill("host0")
    else:
        cluster.reload("host0")
    cluster.restart("host0")
    if is_crash:
        guest.connect(guest.uri)
    guest.write(0)
    cluster.restart(*spare_hosts)
    if request_kind == "vhost-user-write":
        client.wait_for_completion()
    else:
        wait_until(lambda: is_command_complete(writer, cookie), description="the first write")
    guest.check_range(BLOCK_BYTES, 3 * BLOCK_BYTES)
    assert guest.handle.pread(512, OFFSET_BYTES) == data[:512]
