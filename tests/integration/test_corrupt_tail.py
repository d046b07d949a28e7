"""Corruption of a record that a member has stored before its commit."""

import pytest

from tests.support.cluster import MIB
from tests.support.disk_faults import corrupt_stored_data
from tests.support.guest import BLOCK_BYTES, create_filled_guest, is_command_complete
from tests.support.processes import pause_process
from tests.support.waiting import wait_until


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_member_rewrites_a_corrupt_record_before_it_acknowledges_the_repetition(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    # The owner sequences no write once it has noticed the failure of host2.
    pause_process(cluster.get_processes()["host2"]["pid"])
    cookie = guest.start_write(0, BLOCK_BYTES)
    block = bytes(guest.expected[:BLOCK_BYTES])
    log_path = cluster.get_data_directory("host1") / "log"
    wait_until(lambda: block in log_path.read_bytes(), description="the append on host1")
    cluster.kill("host2")
    # After a crash, the store may take the corruption for a torn write.
    cluster.terminate_and_wait("host1")
    corrupt_stored_data(cluster, "host1", block)
    cluster.restart("host1", "host2")
    wait_until(lambda: is_command_complete(guest.handle, cookie))
    assert log_path.read_bytes().count(block) > 0
    guest.volume.wait_until_converged()
    guest.volume.run("verify")
