"""Requests that must complete while a cluster's writes wait for space."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.test_devices import requires_root, run_or_skip
from tests.integration.test_space import (fill_file_systems, mount_small_file_systems,
                                          write_until_stalled)
from tests.support.cluster import CHUNK_BYTES, KIB, MIB, Cluster
from tests.support.guest import (BLOCK_BYTES, Guest, connect_nbd, create_filled_guest,
                                 is_command_complete)
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def wait_for_request(guest, cookie, description):
    wait_until(lambda: is_command_complete(guest.handle, cookie), description=description)


def discard_range(guest, offset, length):
    wait_for_request(guest, guest.handle.aio_trim(length, offset), "the discard")
    guest.expected[offset:offset + length] = bytes(length)


def check_range(guest, offset, length):
    """Unlike Guest.check_range(), fails if the read waits."""
    wait_for_request(guest, guest.handle.aio_pread(bytearray(length), offset), "the read")
    guest.check_range(offset, length)


@requires_root
@pytest.mark.cluster(nodes=3, capacity="4GiB")
@pytest.mark.parametrize("action", ["discard", "delete", "restart"])
def test_waiting_write_blocks_nothing_on_a_full_file_system(cluster, action):
    """A write that already has a sequence must not be refused by its store."""
    with mount_small_file_systems(cluster) as filler_paths:
        guest = Guest(Volume(cluster, "db", 256 * MIB))
        filler_paths[2].write_bytes(bytes(96 * MIB))
        offset, cookie = write_until_stalled(guest)
        if action == "discard":
            discard_range(guest, 0, offset)
            wait_for_request(guest, cookie, "the stalled write")
            guest.check_content()
        elif action == "delete":
            guest.handle = None
            guest.volume.run("detach")
            guest.volume.run("delete")
        else:
            cluster.kill("host0")
            cluster.restart("host0")
            guest.connect(guest.uri)
            check_range(guest, offset - MIB, MIB)


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_discards_continue_after_a_burst_of_many_guests(cluster):
    """The uncommitted writes of all volumes together must fit the stores' margin."""
    base_guest = create_filled_guest(cluster, 88 * MIB, "base")
    guests = [Guest(Volume(cluster, f"v{index}", 12 * MIB), f"host{index % 3}")
              for index in range(24)]

    def write_and_discard(guest):
        """Returns True if the write waits. The earliest ones may fit."""
        cookie = guest.start_write(0, 8 * MIB)
        outcome = wait_until(
            lambda: guest.handle.poll(0) == 0 and (
                "complete" if guest.handle.aio_command_completed(cookie)
                else guest.volume.get_status()["wait_reason"]), description="a full cluster")
        discard_range(guest, 8 * MIB, BLOCK_BYTES)
        return outcome != "complete"

    with ThreadPoolExecutor(len(guests)) as executor:
        # At most five writes fit beside `base` in 128 MiB.
        assert sum(executor.map(write_and_discard, guests)) >= len(guests) - 5
    for guest in guests:
        discard_range(guest, 8 * MIB, BLOCK_BYTES)
    base_guest.check_content()


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_unaligned_discard_continues_in_a_full_cluster(cluster):
    """The discard's partial blocks must not wait for space."""
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    offset, _ = write_until_stalled(guest)
    for discard_offset in (0, offset + 2 * MIB):
        discard_range(guest, discard_offset + 63 * 512, 12 * KIB)
        check_range(guest, discard_offset, MIB)


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_unaligned_discard_of_a_snapshots_block_waits_for_space(cluster):
    """It adds a block, so it must leave the margin to the records in flight."""
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    guest.write(127 * MIB, BLOCK_BYTES)
    cluster.run("snapshot create db@nightly")
    offset, _ = write_until_stalled(guest)
    cookie = guest.handle.aio_trim(512, 127 * MIB)
    for _ in range(8):
        discard_range(guest, 126 * MIB, BLOCK_BYTES)
    assert not is_command_complete(guest.handle, cookie)
    discard_range(guest, 0, offset)
    wait_for_request(guest, cookie, "the unaligned discard")


@requires_root
@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_stores_open_without_a_free_inode(cluster):
    """The map's reserve must hold inodes as well as bytes."""
    hosts = cluster.get_host_names()
    with mount_small_file_systems(cluster) as filler_paths:
        guest = create_filled_guest(cluster, 4 * MIB)
        for restart_index in range(3):
            cluster.kill(*hosts)
            for path in filler_paths:
                run_or_skip("mount", "--options=remount,nr_inodes=200", path.parent)
                with pytest.raises(OSError, match="No space left"):
                    for index in itertools.count():
                        path.with_suffix(f".{restart_index}-{index}").touch()
            cluster.restart(*hosts)
            guest.volume.wait_for_status(lambda status: status["min_durable_copies"] == 3,
                                         "three copies")
            guest.connect(guest.uri)
            discard_range(guest, restart_index * MIB, MIB)
            guest.check_content()


@requires_root
def test_small_store_starts_with_the_capacity_that_earlier_releases_accepted(tmp_path):
    """The configuration must stay valid after a replacement of the disk."""
    cluster = Cluster(tmp_path / "cluster")
    cluster.run("dev init --nodes 3 --preallocate --capacity 120MiB")
    directory = cluster.get_data_directory("host0")
    directory.mkdir(parents=True, exist_ok=True)
    run_or_skip("mount", "--types=tmpfs", "--options=size=128m", "tmpfs", directory)
    try:
        cluster.run("dev up")
        create_filled_guest(cluster, MIB).check_content()
    finally:
        cluster.run("dev down")
        run_or_skip("umount", "--lazy", directory)


@requires_root
@pytest.mark.cluster(nodes=3, capacity="192MiB", preallocate="")
def test_discard_resumes_a_preallocated_store_whose_map_is_full(cluster):
    """The log lends segments to the map, and a restart takes them back."""
    with mount_small_file_systems(cluster) as filler_paths:
        volume = Volume(cluster, "db", 2**16 * CHUNK_BYTES)
        handle = connect_nbd(volume.attach("host0"))
        fill_file_systems(filler_paths)  # Stands for a map that has reached its share.
        offsets = itertools.cycle(range(0, 2**15 * CHUNK_BYTES, CHUNK_BYTES))
        block = b"x" * BLOCK_BYTES

        def wait_for_commands(cookies):
            for cookie in cookies:
                while not handle.aio_command_completed(cookie):
                    assert handle.poll(60_000), "no request completed within 60 s"

        def write_blocks():
            wait_for_commands([handle.aio_pwrite(block, next(offsets)) for _ in range(64)])

        while "the store pauses" not in cluster.read_log("host1"):
            write_blocks()
        wait_for_commands([handle.aio_trim(1024 * MIB, offset)
                           for offset in range(1024 * MIB, volume.size_bytes, 1024 * MIB)])
        for _ in range(64):  # Several checkpoint intervals.
            write_blocks()

        log_path = cluster.get_data_directory("host1") / "log"
        assert log_path.stat().st_blocks * 512 < log_path.stat().st_size
        filler_paths[1].unlink()
        cluster.kill("host1")
        cluster.restart("host1")
        wait_until(lambda: log_path.stat().st_blocks * 512 >= log_path.stat().st_size,
                   description="the allocation of the lent segments")
        assert handle.pread(BLOCK_BYTES, 0) == block


@requires_root
@pytest.mark.sanitized
@pytest.mark.parametrize("file_system", [
    pytest.param("tmpfs", marks=pytest.mark.cluster(nodes=3, capacity="4GiB"), id="thin"),
    pytest.param("tmpfs", marks=pytest.mark.cluster(nodes=3, capacity="192MiB", preallocate=""),
                 id="preallocated"),
    pytest.param("ext4", marks=pytest.mark.cluster(nodes=3, capacity="4GiB"), id="thin-ext4")])
def test_store_without_its_reserve_opens_on_a_full_file_system(cluster, file_system):
    with mount_small_file_systems(cluster, file_system) as filler_paths:
        guest = create_filled_guest(cluster, 4 * MIB)
        cluster.kill("host1")
        (cluster.get_data_directory("host1") / "map/reserve").unlink()
        fill_file_systems(filler_paths[1:2])
        cluster.restart("host1")
        discard_range(guest, 0, MIB)
        guest.check_content()
        filler_paths[1].unlink()
        guest.volume.wait_until_converged()


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_new_connection_reads_and_discards_in_a_full_cluster(cluster):
    """A closed connection's writes that wait for space must not delay the new one."""
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    offset, _ = write_until_stalled(guest)
    guest.handle = None
    guest.connect(guest.uri)
    check_range(guest, 0, MIB)
    discard_range(guest, MIB, offset)
    guest.write(0, MIB)
    guest.check_content()  # The cancelled write must not follow the discard.


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_read_passes_a_write_that_is_repeated_in_a_full_cluster(cluster):
    """Only the reads that overlap the repeated write wait for it."""
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    offset, _ = write_until_stalled(guest)
    cluster.kill(*cluster.get_host_names())
    cluster.restart("host0")
    guest.connect(guest.uri)
    guest.start_write(offset, BLOCK_BYTES)  # It arrives before the takeover can finish.
    cluster.restart("host1", "host2")
    discard_range(guest, offset + MIB, BLOCK_BYTES)
    check_range(guest, 0, BLOCK_BYTES)
