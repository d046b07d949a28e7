"""A running owner, after the lost stores of its members were readmitted."""

import shutil

import pytest

from tests.integration.test_damaged_blocks import corrupt_block
from tests.integration.test_devices import wait_for_failure
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, create_filled_guest, is_command_complete
from tests.support.waiting import wait_until


@pytest.mark.cluster(nodes=3)
def test_read_waits_for_readmitted_stores_that_are_offline(cluster):
    """The owner must not count them as lost, which would fail the read."""
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    directories = {host: cluster.get_data_directory(host) for host in ("host1", "host2")}
    # The placement service would add members on the empty stores.
    cluster.kill("placement", *directories)
    for directory in directories.values():
        directory.rename(directory.with_suffix(".unmounted"))
    cluster.restart(*directories)
    cluster.kill(*directories)
    for directory in directories.values():
        shutil.rmtree(directory)
        directory.with_suffix(".unmounted").rename(directory)
    cluster.restart(*directories)
    cluster.kill(*directories)
    cluster.restart("placement")
    cluster.wait_for_leader()
    # With two other copies online, a lost store would be formatted.
    for host, directory in directories.items():
        cluster.restart(host)
        wait_for_failure(cluster, host, "It is kept because")
        cluster.run(f"host readmit-store {host} {directory}")
        wait_until(lambda: not cluster.get_host(host)["store_failure"])
        cluster.kill(host)
    cluster.restart(*directories)
    guest.write(BLOCK_BYTES)
    guest.volume.wait_until_converged()
    cluster.kill(*directories)

    corrupt_block(guest, "host0", 0)
    cookie = guest.handle.aio_pread(bytearray(BLOCK_BYTES), 0)
    wait_until(lambda: guest.volume.get_member("host0")["damaged_chunk_count"])
    cluster.restart(*directories)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the read")
    guest.check_content()
