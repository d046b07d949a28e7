"""Expected failures of the NBD frontend."""

import nbd

from tests.support.cluster import MIB
from tests.support.guest import connect_nbd
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import wait_until

QEMU_QUEUE_DEPTH = 16


def test_limit_does_not_delay_the_requests_in_flight_at_a_migration_pause(cluster):
    volume = Volume(cluster, "db", 16 * MIB)
    handle = connect_nbd(volume.attach("host0"))
    volume.run("limit", "--bandwidth 1MiB")
    volume.prepare_migration("host1")
    for index in range(QEMU_QUEUE_DEPTH):
        handle.aio_pread(nbd.Buffer(MIB), index * MIB)

    def is_drained():
        while handle.aio_in_flight() > 0 and handle.poll(50):
            pass
        return handle.aio_in_flight() == 0

    with expect_bug("P1", TimeoutError):
        wait_until(is_drained, description="the replies", timeout_s=3)
