"""A daemon repeats an unanswered vhost-user write that its takeover has adopted."""

import nbd
import pytest

from tests.support.cluster import KIB, MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd, create_filled_guest, is_command_complete
from tests.support.vhost_user import COMMAND_GET_ID, COMMAND_WRITE, VhostUserRing
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def start_uncommitted_write(volume, slot):
    """Pauses host2. Returns the writer's ring and the volume's NBD URI."""
    addresses = volume.run("attach", "--host host0")
    connect_nbd(addresses["nbd_uri"]).pwrite(bytes(BLOCK_BYTES), 0)
    ring = VhostUserRing(addresses["vhost_user_socket"], TIMEOUT_S, volume.size_bytes)
    ring.connect()
    ring.send_inflight_region()
    ring.start()
    volume.cluster.run("dev pause host2")
    ring.submit_request(slot, COMMAND_WRITE, 0, b"x" * 256 * KIB)
    ring.submit_request(2, COMMAND_GET_ID, 0, bytes(20))
    wait_until(ring.has_completion, description="the daemon to take the first write")
    assert ring.take_completion() == (2, 0)
    return ring, addresses["nbd_uri"]


@pytest.mark.cluster(nodes=3, capacity="128MiB")
@pytest.mark.parametrize("first_slot", [0, 1])
def test_reload_keeps_a_zeroing_of_a_write_that_awaits_capacity(cluster, first_slot):
    other_guest = create_filled_guest(cluster, 88 * MIB, "other")
    volume = Volume(cluster, "db", 93 * MIB)
    ring, uri = start_uncommitted_write(volume, first_slot)
    observer = connect_nbd(uri)
    ring.submit_request(1 - first_slot, COMMAND_WRITE, MIB, b"y" * 92 * MIB)
    cluster.reload("host0")
    cluster.run("dev resume host2")

    observer.pread(512, 512 * KIB)  # Waits for the takeover, which adopts the first write.
    buffer = nbd.Buffer(512)
    cookie = observer.aio_pread(buffer, 0)
    volume.wait_for_status(lambda status: status["wait_reason"], "a full cluster")
    is_read_complete = is_command_complete(observer, cookie)
    if is_read_complete:
        observer.zero(BLOCK_BYTES, 0)
    other_guest.handle.trim(88 * MIB, 0)
    if not is_read_complete:
        wait_until(lambda: is_command_complete(observer, cookie), description="the read")
        observer.zero(BLOCK_BYTES, 0)
    assert buffer.to_bytearray() == b"x" * 512
    for _ in range(2):
        wait_until(ring.has_completion, description="a write")
        assert ring.take_completion()[1] == 0
    assert observer.pread(512, 0) == bytes(512)


@pytest.mark.cluster(nodes=3)
def test_write_that_is_repeated_after_a_crash_keeps_a_later_write(cluster):
    ring, uri = start_uncommitted_write(Volume(cluster, "db", MIB), 0)
    cluster.kill("host0")
    cluster.run("dev resume host2")
    cluster.restart("host0")
    observer = connect_nbd(uri)
    assert observer.pread(512, 0) == b"x" * 512
    observer.pwrite(b"z" * BLOCK_BYTES, 0)
    wait_until(ring.has_completion, description="the repeated write")
    assert ring.take_completion() == (0, 0)
    assert observer.pread(512, 0) == b"z" * 512
