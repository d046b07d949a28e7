"""Requests that must complete while a cluster's writes wait for space."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.test_devices import requires_root
from tests.integration.test_space import mount_small_file_systems, write_until_stalled
from tests.support.cluster import KIB, MIB
from tests.support.guest import BLOCK_BYTES, Guest, create_filled_guest, is_command_complete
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
    """G1: the store refused a write that had a sequence."""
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
    """G1: the uncommitted writes of all volumes exceeded the stores' margin."""
    base_guest = create_filled_guest(cluster, 88 * MIB, "base")
    guests = [Guest(Volume(cluster, f"v{index}", 12 * MIB), f"host{index % 3}")
              for index in range(24)]

    def write_and_discard(guest):
        guest.start_write(0, 8 * MIB)
        wait_until(lambda: guest.handle.poll(0) == 0 and guest.volume.get_status()["wait_reason"],
                   description="a full cluster")
        discard_range(guest, 8 * MIB, BLOCK_BYTES)

    with ThreadPoolExecutor(len(guests)) as executor:
        list(executor.map(write_and_discard, guests))
    for guest in guests:
        discard_range(guest, 8 * MIB, BLOCK_BYTES)
    base_guest.check_content()


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_unaligned_discard_continues_in_a_full_cluster(cluster):
    """G23: its partial blocks waited for space like any data."""
    guest = Guest(Volume(cluster, "db", 128 * MIB))
    offset, _ = write_until_stalled(guest)
    for discard_offset in (0, offset + 2 * MIB):
        discard_range(guest, discard_offset + 63 * 512, 12 * KIB)
        check_range(guest, discard_offset, MIB)
