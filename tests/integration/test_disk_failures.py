import shutil

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import corrupt_stored_data, fail_disk_writes
from tests.support.guest import BLOCK_BYTES, create_filled_guest, run_tool
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized


def corrupt_block(guest, host, offset):
    """Returns the member's earlier `filled_bytes`, which is positive if it has missed a write."""
    guest.volume.wait_until_converged()
    filled_bytes = guest.volume.get_member(host)["filled_bytes"]
    corrupt_stored_data(guest.volume.cluster, host, guest.expected[offset:offset + BLOCK_BYTES])
    return filled_bytes


@pytest.mark.cluster(nodes=3)
def test_command_from_status_resumes_a_guest_after_two_of_three_hosts_lose_their_disks(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    cluster.kill("host1", "host2")
    cluster.run("dev wipe host1 host2")
    cluster.restart("host1", "host2")
    guest.volume.waive_lost_members()
    guest.write()
    guest.check_content()
    guest.volume.wait_until_converged()


def test_verify_fails_for_a_corrupt_copy(cluster):
    guest = create_filled_guest(cluster)
    host = guest.volume.get_remote_hosts()[0]
    corrupt_block(guest, host, MIB)
    with pytest.raises(CommandError, match=f"{host}.*checksum"):
        guest.volume.run("verify")
    guest.check_content()


def test_read_of_a_corrupt_local_block_uses_another_copy_and_repairs_it(cluster):
    guest = create_filled_guest(cluster)
    initial_bytes = corrupt_block(guest, "host0", MIB)

    def read_and_get_member():
        """A read skips the local store while that is slow."""
        guest.check_content()
        return guest.volume.get_member("host0")

    def is_repaired(member):
        return member["filled_bytes"] > initial_bytes

    wait_until(read_and_get_member,
               lambda member: member["damaged_chunk_count"] or is_repaired(member), "the damage")
    wait_until(lambda: guest.volume.get_member("host0"), is_repaired, "a repair without a read")
    guest.volume.wait_until_converged()


@pytest.mark.cluster(scrub_period=1)
@pytest.mark.parametrize("is_attached", [True, False])
def test_scrub_repairs_bit_rot(cluster, is_attached):
    guest = create_filled_guest(cluster)
    host = guest.volume.get_remote_hosts()[0]
    if not is_attached:
        guest.volume.run("detach")
    initial_bytes = corrupt_block(guest, host, MIB)
    wait_until(lambda: guest.volume.get_member(host),
               lambda member: member["filled_bytes"] > initial_bytes)
    guest.volume.wait_until_converged()
    guest.connect(guest.volume.attach(host, is_forced=True))
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_old_disk_serves_no_stale_data(cluster):
    guest = create_filled_guest(cluster)
    data_directory = cluster.get_data_directory("host0")
    old_directory = data_directory.with_name("old")
    cluster.kill("host0")
    run_tool("cp", "--archive", data_directory, old_directory)
    cluster.restart("host0")
    guest.connect(guest.uri)
    guest.write(0, 2 * MIB)

    cluster.kill("host0")
    cluster.run("dev wipe host0")
    old_directory.rename(data_directory)
    cluster.restart("host0")
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(replacement_delay=2)
@pytest.mark.parametrize("is_owner", [True, False])
def test_failed_disk_is_reported_replaced_and_avoided(cluster, is_owner):
    guest = create_filled_guest(cluster)
    host = "host0" if is_owner else guest.volume.get_remote_hosts()[0]
    fail_disk_writes(cluster, host)
    guest.fill()
    guest.check_content()
    assert wait_until(lambda: cluster.get_host(host), lambda host: host["store_failure"])["is_up"]

    guest.volume.wait_for_status(
        lambda status: (host not in status["replica_hosts"]
                        and (status["min_durable_copies"] or 0) >= 3),
        "the replacement")
    guest.volume.run("verify")
    guest.write()
    guest.check_content()
    for index in range(5):
        members = cluster.run(f"volume create v{index} --size 1GiB")["members"]
        assert host not in [member["host"] for member in members]


@pytest.mark.cluster(nodes=3)
def test_hosts_that_once_started_without_their_disks_do_not_erase_the_last_copies(cluster):
    guest = create_filled_guest(cluster)
    hosts = cluster.get_host_names()
    directories = [cluster.get_data_directory(host) for host in hosts]
    cluster.kill(*hosts)
    for directory in directories:
        directory.rename(directory.with_suffix(".unmounted"))
    cluster.restart(*hosts)
    assert guest.volume.run("show")["min_durable_copies"] == 0

    cluster.kill(*hosts)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".unmounted").rename(directory)
    cluster.restart(*hosts)
    for host in hosts:
        wait_until(lambda: "last copy" in (cluster.get_host(host)["store_failure"] or ""))
    for host, directory in zip(hosts[:2], directories):
        cluster.run(f"host readmit-store {host} {directory}")
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()
