"""Damage costs only the blocks that have no intact copy."""

import time
from contextlib import suppress

import nbd
import pytest

from tests.support.cluster import KIB, MIB
from tests.support.disk_faults import corrupt_stored_data
from tests.support.guest import BLOCK_BYTES, create_filled_guest, is_command_complete
from tests.support.waiting import wait_until


def corrupt_block(guest, host, block):
    corrupt_stored_data(guest.volume.cluster, host,
                        guest.expected[block * BLOCK_BYTES:][:BLOCK_BYTES])


def corrupt_block_on_spares(guest, spare_hosts, block):
    """A spare has the block only if a copy was slow during its write."""
    for host in spare_hosts:
        with suppress(AssertionError):
            corrupt_block(guest, host, block)


@pytest.mark.sanitized
def test_read_combines_members_that_are_damaged_in_different_blocks(cluster):
    guest = create_filled_guest(cluster, MIB)
    hosts = guest.volume.wait_until_converged()["replica_hosts"]
    for intact_block, host in enumerate(hosts):
        for block in {0, 1, 2} - {intact_block}:
            corrupt_block(guest, host, block)
    guest.check_range(512, 64 * KIB)
    guest.volume.wait_until_converged()


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)  # A spare might still have the block.
def test_read_of_a_block_fails_if_its_other_copies_are_on_lost_disks(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    remote_hosts = guest.volume.get_remote_hosts()
    cluster.kill(*remote_hosts)
    corrupt_block(guest, "host0", 5)
    cluster.run("dev wipe " + " ".join(remote_hosts))
    cluster.restart(*remote_hosts)
    guest.volume.waive_lost_members()

    cookie = guest.handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 5 * BLOCK_BYTES)
    with pytest.raises(nbd.Error, match="Input/output error"):
        wait_until(lambda: is_command_complete(guest.handle, cookie), description="the read")
    guest.write(5 * BLOCK_BYTES)
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=4, scrub_period=1, capacity="256MiB")
def test_spare_repairs_its_damaged_block(cluster):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    volume.wait_until_converged()
    (spare,) = volume.get_hosts_without_copy()
    absent_host, other_host = volume.get_remote_hosts()
    cluster.kill(absent_host)
    guest.write(0)
    guest.write(BLOCK_BYTES)  # Tells the spare that the first write is committed.
    cluster.run(f"dev pause host0 {other_host}")
    corrupt_block(guest, spare, 0)
    wait_until(lambda: volume.get_member(spare)["damaged_chunk_count"] == 1)
    cluster.run(f"dev resume host0 {other_host}")
    wait_until(lambda: volume.get_member(spare),
               lambda member: member["is_reachable"] and member["damaged_chunk_count"] == 0)


@pytest.mark.cluster(nodes=4)
def test_read_uses_the_only_intact_copy_on_a_connected_spare(cluster):
    """The read itself detects the damage, so no repair precedes it."""
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    lost_host, other_host = guest.volume.get_remote_hosts()
    time.sleep(11)  # Release 0.4.1 waited for a spare during the first 10 s of its connection.
    cluster.run("dev pause placement")  # It would promote the spare.
    cluster.kill(lost_host)
    guest.write()
    guest.write(BLOCK_BYTES)  # It carries the commit point of the first.
    cluster.run(f"dev wipe {lost_host}")
    cluster.run(f"dev restart {lost_host}")
    for host in "host0", other_host:
        corrupt_block(guest, host, 0)
    time.sleep(3)  # The owner reconnects, and learns that the store is lost.
    guest.check_range(0, 2 * BLOCK_BYTES)


@pytest.mark.cluster(nodes=4)
def test_read_waits_for_the_repair_from_a_spare_that_has_returned(cluster):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    volume.wait_until_converged()
    lagging_host, other_host = volume.get_remote_hosts()
    spare_host, = volume.get_hosts_without_copy()
    cluster.kill(lagging_host)
    guest.write()
    guest.write(BLOCK_BYTES)  # It carries the commit point of the first.
    cluster.kill(spare_host)
    for host in "host0", other_host:
        corrupt_block(guest, host, 0)
    cluster.restart(lagging_host)
    wait_until(lambda: volume.get_member(lagging_host)["damaged_chunk_count"])
    buffer = bytearray(BLOCK_BYTES)
    cookie = guest.handle.aio_pread(buffer, 0)
    cluster.restart(spare_host)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the read")
    assert buffer == guest.expected[:BLOCK_BYTES]


def test_read_waits_for_a_spare_that_may_have_the_block(cluster):
    guest = create_filled_guest(cluster, MIB)
    hosts = guest.volume.wait_until_converged()["replica_hosts"]
    cluster.kill(*guest.volume.get_hosts_without_copy())
    for host in hosts:
        corrupt_block(guest, host, 5)
    cookie = guest.handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 5 * BLOCK_BYTES)
    wait_until(lambda: all(guest.volume.get_member(host)["damaged_chunk_count"] for host in hosts))
    assert not is_command_complete(guest.handle, cookie)


@pytest.mark.cluster(nodes=3)
def test_damaged_partial_last_block_can_be_overwritten(cluster):
    guest = create_filled_guest(cluster, MIB + KIB)
    for host in guest.volume.wait_until_converged()["replica_hosts"]:
        corrupt_block(guest, host, MIB // BLOCK_BYTES)
    guest.write(MIB, KIB)
    guest.check_content()


@pytest.mark.cluster(nodes=7, replacement_delay=2)
def test_repair_that_cannot_finish_lets_other_copies_reach_its_host(cluster):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    for host in volume.wait_until_converged()["replica_hosts"]:
        corrupt_block(guest, host, 5)
    corrupt_block_on_spares(guest, volume.get_hosts_without_copy(), 5)
    with pytest.raises(nbd.Error, match="Input/output error"):
        guest.handle.pread(BLOCK_BYTES, 5 * BLOCK_BYTES)
    cluster.kill(volume.get_remote_hosts()[0])
    (target,) = wait_until(lambda: [member["host"] for member in volume.get_status()["members"]
                                    if member["role"] == "incoming" and member["is_reachable"]])
    name = next(name for name in (f"other{index}" for index in range(10)) if target not in
                cluster.run(f"volume create {name} --size 1MiB --host host0")["replica_hosts"])
    cluster.run(f"volume attach {name} --host {target}")
    wait_until(lambda: target in cluster.run(f"volume show {name}")["replica_hosts"])
    assert volume.get_member(target)["role"] == "incoming"
