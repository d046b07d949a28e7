import random
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.integration.test_devices import requires_root, run_or_skip, wait_for_failure
from tests.support.cluster import CHUNK_BYTES, KIB, MIB
from tests.support.guest import BLOCK_BYTES, Guest, create_filled_guest, is_command_complete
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


def write_beside_reads_and_discards(guest, offset, length):
    """While the write waits, reads and discards of the last block must complete."""
    last_offset = guest.volume.size_bytes - BLOCK_BYTES
    cookie = guest.start_write(offset, length)

    def poll_write():
        while not guest.handle.aio_command_completed(cookie):
            if not guest.handle.poll(200):
                for request in (guest.handle.aio_trim(BLOCK_BYTES, last_offset),
                                guest.handle.aio_pread(bytearray(BLOCK_BYTES), 0)):
                    wait_until(lambda: is_command_complete(guest.handle, request),
                               description="a read or a discard")
                return False
        return True
    wait_until(poll_write, description=f"a write to {guest.volume.name}")


def wait_for_three_copies(volume):
    """Unlike wait_until_converged(), requires empty spares and no local copy."""
    volume.wait_for_status(
        lambda status: [(member["role"], member["completeness"]) for member in status["members"]
                        if member["role"] != "spare"] == [("full", 1)] * 3, "three full copies")
    volume.wait_for_trimmed_spare()
    volume.run("verify")


@contextmanager
def mount_small_file_systems(cluster, file_system="tmpfs"):
    """Gives each host an empty file system, and yields the path of a file on each."""
    directories = {host: cluster.get_data_directory(host) for host in cluster.get_host_names()}
    try:
        for host, directory in directories.items():
            cluster.kill(host)
            cluster.run(f"dev wipe {host}")
            if file_system == "tmpfs":
                run_or_skip("mount", "--types=tmpfs", "--options=size=256m", "tmpfs", directory)
            else:
                image_path = directory.with_suffix(".image")
                run_or_skip("truncate", "--size=320M", image_path)
                run_or_skip(f"mkfs.{file_system}", "-q", image_path)
                run_or_skip("mount", "--options=loop", image_path, directory)
            cluster.restart(host)
        yield [directory / "filler" for directory in directories.values()]
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", *directories.values()])


def fill_file_systems(filler_paths):
    for path in filler_paths:
        with path.open("ab") as file:
            subprocess.run(["cat", "/dev/zero"], stdout=file, stderr=subprocess.DEVNULL)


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
    with mount_small_file_systems(cluster) as filler_paths:
        other_guest = create_filled_guest(cluster, 8 * MIB, "other")
        guest = Guest(Volume(cluster, "db", 96 * MIB))
        fill_file_systems(filler_paths)
        other_guest.trim(0, MIB)  # Starts a checkpoint, for which the map has no space either.
        offset, cookie = write_until_stalled(guest)
        guest.check_range(offset - MIB, MIB)
        other_guest.trim(MIB, MIB)
        other_guest.check_content()
        assert any("No space left on device" in cluster.read_log(host)
                   for host in cluster.get_host_names())

        for path in filler_paths:
            path.unlink()
        wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
        guest.fill()
        guest.check_content()
        guest.volume.wait_until_converged()


@requires_root
@pytest.mark.cluster(nodes=3, capacity="4GiB")
@pytest.mark.parametrize("file_system", ["tmpfs", "ext4", "xfs"])
def test_stores_open_on_full_file_systems(cluster, file_system):
    hosts = cluster.get_host_names()
    with mount_small_file_systems(cluster, file_system) as filler_paths:
        guest = create_filled_guest(cluster, 16 * MIB)
        for restart_index in range(3):
            cluster.kill(*hosts)
            fill_file_systems(filler_paths)
            cluster.restart(*hosts)
            guest.volume.wait_for_status(lambda status: status["min_durable_copies"] == 3,
                                         "three copies")
            guest.connect(guest.uri)
            guest.trim(restart_index * MIB, MIB)
            guest.check_content()
        for path in filler_paths:
            path.unlink()
        guest.fill()
        guest.volume.wait_until_converged()


@requires_root
@pytest.mark.cluster(nodes=3, capacity="4GiB")
def test_store_without_its_reserve_opens_once_space_is_freed(cluster):
    with mount_small_file_systems(cluster):
        guest = create_filled_guest(cluster, 4 * MIB)
        cluster.kill("host1")
        # On a file system of its own, the map cannot get the space of free segments.
        map_path = cluster.get_data_directory("host1") / "map"
        (map_path / "reserve").unlink(missing_ok=True)
        original_path = map_path.rename(map_path.with_suffix(".original"))
        map_path.mkdir()
        run_or_skip("mount", "--types=tmpfs", "--options=size=16m", "tmpfs", map_path)
        shutil.copytree(original_path, map_path, dirs_exist_ok=True)
        fill_file_systems([map_path / "filler"])
        cluster.restart("host1")
        wait_for_failure(cluster, "host1", "No space left on device")
        (map_path / "filler").unlink()
        guest.fill()
        guest.volume.wait_until_converged()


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
        lambda status: "no other host has space" in (status["wait_reason"] or ""), "the cause")


@pytest.mark.parametrize("used_percent, absent_host", [
    pytest.param(76, "host5", marks=pytest.mark.cluster(nodes=6, capacity="256MiB")),
    pytest.param(76, "host5", id="76-host5-replaced",
                 marks=pytest.mark.cluster(nodes=6, capacity="256MiB", replacement_delay=2)),
    pytest.param(83, None,
                 marks=pytest.mark.cluster(nodes=6, capacity="512MiB", replacement_delay=2))])
def test_overfull_cluster_converges_under_overwrites_and_migrations(cluster, used_percent,
                                                                    absent_host):
    hosts = cluster.get_host_names()
    guest_hosts = [host for host in hosts if host != absent_host]
    # Twelve volumes give each host six copies.
    data_bytes = cluster.get_host("host0")["capacity_bytes"] * used_percent // 600 // MIB * MIB
    guests = [Guest(Volume(cluster, f"v{index}", data_bytes + MIB, host),
                    host if host in guest_hosts else guest_hosts[0])
              for index, host in enumerate(hosts * 2)]
    is_finished = threading.Event()

    def fill_volume(guest):
        for offset in range(0, data_bytes, MIB):
            write_beside_reads_and_discards(guest, offset, MIB)

    def overwrite_and_migrate(guest):
        generator = random.Random(guest.volume.name)
        migration_count = 0
        while migration_count < 3 or not is_finished.is_set():
            for _ in range(100):
                write_beside_reads_and_discards(
                    guest, generator.randrange(0, data_bytes, 64 * KIB), 64 * KIB)
            owner = guest.volume.get_status()["owner"]
            guest.connect(guest.volume.migrate(
                generator.choice([host for host in guest_hosts if host != owner])))
            migration_count += 1

    with ThreadPoolExecutor(len(guests)) as executor:
        list(executor.map(fill_volume, guests))
        results = executor.map(overwrite_and_migrate, guests)
        try:
            if absent_host:
                cluster.kill(absent_host)
                wait_until(lambda: [cluster.get_host(host)["stores"][0]["available_bytes"]
                                    for host in guest_hosts],
                           lambda sizes: sorted(sizes)[2] <= 8 * MIB, "three full stores")
                wait_until(lambda: "no other host has space" in cluster.run_as_text("status"))
                cluster.restart(absent_host)
        finally:
            is_finished.set()
        list(results)
    for guest in guests:
        wait_for_three_copies(guest.volume)
        guest.check_content()


@pytest.mark.cluster(nodes=6, capacity="256MiB")
def test_copies_leave_the_stores_that_a_thin_volume_outgrows(cluster):
    guest = Guest(Volume(cluster, "db", 160 * MIB))
    guests = [guest]
    for host in cluster.get_host_names():
        guests.append(Guest(Volume(cluster, f"on-{host}", 24 * MIB, host), host))
        guests[-1].fill()
    for index in range(2):
        guests.append(create_filled_guest(cluster, 24 * MIB, f"neighbour{index}"))
    guest.fill()
    wait_until(lambda: cluster.run("host list")["hosts"],
               lambda hosts: all(host["stores"][0]["available_bytes"] > 0 for host in hosts),
               "space in every store")
    for each_guest in guests:
        wait_for_three_copies(each_guest.volume)
        each_guest.write(0, MIB)
        each_guest.check_content()


@pytest.mark.cluster(nodes=5, devices=2, capacity="128MiB", replacement_delay=2)
def test_volume_that_no_store_can_hold_waits_with_the_true_reason(cluster):
    other_guest = create_filled_guest(cluster, 8 * MIB, "other")
    guest = Guest(Volume(cluster, "db", 512 * MIB))
    offset, cookie = write_until_stalled(guest)
    while not wait_until(
            lambda: (is_command_complete(guest.handle, cookie),
                     "no other host has space" in cluster.run_as_text("status")),
            any, "the write or the cause") == (False, True):
        offset += MIB
        cookie = guest.start_write(offset, MIB)
    assert re.search(r"\d+% used and 4\d\d% provisioned", cluster.run_as_text("status"))
    other_guest.fill()
    guest.trim(0, offset - 8 * MIB)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the stalled write")
    for each_guest in (guest, other_guest):
        wait_for_three_copies(each_guest.volume)
        each_guest.check_content()
