import re
import subprocess
from pathlib import Path

import pytest

from tests.integration.test_devices import requires_root, run_or_skip
from tests.support.cluster import CHUNK_BYTES, MIB
from tests.support.guest import Guest, create_filled_guest, is_command_complete
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def wait_for_disk_usage(cluster, host, limit_bytes):
    wait_until(lambda: cluster.get_disk_usage_bytes(host), lambda usage: usage <= limit_bytes,
               f"{host} to use at most {limit_bytes} bytes")


def write_until_stalled(guest):
    """Returns the offset and the cookie of the first 1 MiB write that waits for space."""
    for offset in range(0, guest.volume.size_bytes, MIB):
        cookie = guest.start_write(offset, MIB)
        while not guest.handle.aio_command_completed(cookie):
            if not guest.handle.poll(2000) and guest.volume.get_status()["wait_reason"]:
                return offset, cookie
    raise AssertionError("the volume never stalled")


@pytest.mark.cluster(nodes=8)
def test_empty_hosts_use_little_disk_and_memory(cluster):
    for host in cluster.get_host_names():
        assert cluster.get_disk_usage_bytes(host) < 200 * MIB
        status = Path(f"/proc/{cluster.get_processes()[host]['pid']}/status").read_text()
        assert int(re.search(r"VmRSS:\s+(\d+) kB", status)[1]) < 64 * 1024


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_overwrites_of_several_times_the_capacity_are_cleaned(cluster):
    guest = create_filled_guest(cluster, 64 * MIB)
    # Each pass leaves live blocks in every segment, so cleaning has to move data.
    for pass_index in range(8):
        for offset in range(0, 64 * MIB, MIB):
            guest.write(offset + pass_index * 32 * 1024, 3 * MIB // 4)
    for host in cluster.get_host_names():
        assert cluster.get_disk_usage_bytes(host) < 160 * MIB
    guest.check_content()
    cluster.kill(*cluster.get_host_names())
    cluster.restart(*cluster.get_host_names())
    guest.connect(guest.uri)
    guest.check_content()
    guest.volume.wait_until_converged()


@pytest.mark.cluster(nodes=3, capacity="1GiB")
@pytest.mark.parametrize("action", ["delete", "trim"])
def test_freed_space_returns_to_the_file_system(cluster, action):
    guest = create_filled_guest(cluster, 128 * MIB)
    usage_bytes = {host: cluster.get_disk_usage_bytes(host) for host in cluster.get_host_names()}
    if action == "trim":
        guest.trim(0, 128 * MIB)
        guest.check_content()
    else:
        guest.volume.run("detach")
        guest.volume.run("delete")
    for host in cluster.get_host_names():
        wait_until(lambda: cluster.get_host(host), lambda status: status["live_bytes"] < MIB)
        wait_for_disk_usage(cluster, host, usage_bytes[host] - 96 * MIB)


@pytest.mark.cluster(nodes=3)
def test_discarded_chunks_are_not_allocated(cluster):
    guest = Guest(Volume(cluster, "db", 64 * MIB))
    guest.trim(0, 32 * MIB)
    for offset in range(0, 64 * MIB, CHUNK_BYTES):
        guest.write(offset, 8192)
    for offset in range(CHUNK_BYTES, 64 * MIB, CHUNK_BYTES):
        guest.trim(offset, CHUNK_BYTES - 4096)
    guest.volume.wait_for_status(lambda status: status["allocated_bytes"] == CHUNK_BYTES,
                                 "one allocated chunk")
    guest.check_content()


@requires_root
@pytest.mark.cluster(nodes=3, capacity="4GiB")
def test_full_file_systems_pause_writes_until_they_are_freed(cluster):
    directories = {host: cluster.get_data_directory(host) for host in cluster.get_host_names()}
    try:
        for host, directory in directories.items():
            cluster.kill(host)
            cluster.run(f"dev wipe {host}")
            run_or_skip("mount", "--types", "tmpfs", "--options", "size=256m", "tmpfs", directory)
            cluster.restart(host)
        other_guest = create_filled_guest(cluster, 8 * MIB, "other")
        guest = Guest(Volume(cluster, "db", 96 * MIB))
        for directory in directories.values():
            subprocess.run(["cp", "/dev/zero", directory / "filler"], capture_output=True)
        other_guest.trim(0, MIB)  # Starts a checkpoint, for which the map has no space either.
        offset, cookie = write_until_stalled(guest)
        guest.check_range(offset - MIB, MIB)
        other_guest.trim(MIB, MIB)
        other_guest.check_content()
        assert any("No space left on device" in cluster.read_log(host) for host in directories)

        for directory in directories.values():
            (directory / "filler").unlink()
        wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
        guest.fill()
        guest.check_content()
        guest.volume.wait_until_converged()
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", *directories.values()])


@pytest.mark.cluster(nodes=4, capacity="1GiB", replacement_delay=1)
def test_retired_copy_is_deleted_after_a_cluster_restart(cluster):
    guest = create_filled_guest(cluster, 128 * MIB)
    host = guest.volume.get_remote_hosts()[0]
    usage_bytes = cluster.get_disk_usage_bytes(host)
    cluster.kill(host)
    cluster.run(f"host drain {host}")
    guest.volume.wait_until_converged(excluded_host=host)
    cluster.kill(*cluster.get_processes())
    cluster.start()
    cluster.wait_until_empty(host)
    wait_for_disk_usage(cluster, host, usage_bytes - 96 * MIB)
    guest.connect(guest.uri)
    guest.check_content()


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3, capacity="128MiB")
@pytest.mark.parametrize("action", ["delete other", "trim other", "trim same"])
def test_full_cluster_reads_and_frees_space_while_writes_wait(cluster, action):
    other_guest = create_filled_guest(cluster, 32 * MIB, "other")
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    offset, cookie = write_until_stalled(guest)
    wait_reason = guest.volume.get_status()["wait_reason"]
    guest.check_range(offset - MIB, MIB)
    other_guest.check_content()

    if action == "delete other":
        other_guest.volume.run("detach")
        other_guest.volume.run("delete")
    else:
        (other_guest if action == "trim other" else guest).trim(0, 32 * MIB)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the stalled write")
    guest.check_content()
    guest.volume.wait_until_converged()
    assert re.search("full|space", wait_reason)


@pytest.mark.cluster(nodes=6, capacity="128MiB")
def test_owner_with_a_full_disk_keeps_serving_from_other_members(cluster):
    other_guest = create_filled_guest(cluster, 72 * MIB, "other")
    # Placement then prefers the three empty hosts.
    for host in other_guest.volume.get_remote_hosts():
        wait_until(lambda: cluster.get_host(host), lambda status: status["live_bytes"] >= 72 * MIB)
    guest = Guest(Volume(cluster, "db", 72 * MIB))
    guest.fill()
    assert guest.volume.get_status()["min_durable_copies"] >= 3
    guest.check_content()
    other_guest.check_content()


@pytest.mark.cluster(nodes=6, capacity="128MiB", replacement_delay=1)
def test_repair_leaves_space_for_guests_and_resumes_when_space_is_freed(cluster):
    guest = create_filled_guest(cluster, 72 * MIB)
    other_host = guest.volume.get_hosts_without_copy()[0]
    other_guest = Guest(Volume(cluster, "other", 72 * MIB, other_host), other_host)
    other_guest.fill()
    assert set(other_guest.volume.get_status()["replica_hosts"]) == set(
        guest.volume.get_hosts_without_copy())

    victim = guest.volume.get_remote_hosts()[0]
    cluster.kill(victim)
    guest.volume.wait_for_status(
        lambda status: "no eligible host" in (status["wait_reason"] or ""), "a blocked repair")
    for each_guest in (guest, other_guest):
        each_guest.write(0, 2 * MIB)
        each_guest.check_content()

    other_guest.volume.run("detach")
    other_guest.volume.run("delete")
    guest.volume.wait_until_converged(excluded_host=victim)
    guest.check_content()


@pytest.mark.cluster(nodes=4, capacity="128MiB", replacement_delay=600)
def test_spare_leaves_space_in_its_store(cluster):
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    spare_host = guest.volume.get_hosts_without_copy()[0]
    cluster.kill(guest.volume.get_remote_hosts()[0])
    write_until_stalled(guest)
    assert cluster.get_host(spare_host)["stores"][0]["available_bytes"] > MIB
    guest.volume.wait_for_status(
        lambda status: "no other host has space" in status["wait_reason"], "the cause")
