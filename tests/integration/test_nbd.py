import json
import random

import nbd
import pytest

from tests.support.cluster import CHUNK_BYTES, GIB, KIB, MIB
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest, run_tool
from tests.support.volume import Volume

pytestmark = pytest.mark.sanitized


def get_data_ranges(uri):
    """Returns the (offset, length) of each range that base:allocation reports as data."""
    extents = json.loads(run_tool("qemu-img", "map", "--output=json", "-f", "raw", uri))
    assert all(extent["data"] != extent["zero"] for extent in extents)
    return [(extent["start"], extent["length"]) for extent in extents if extent["data"]]


def test_negotiates_every_feature(cluster):
    guest = Guest(Volume(cluster, "db", 16 * MIB))
    handle = guest.handle
    assert handle.get_protocol() == "newstyle-fixed"
    assert handle.get_structured_replies_negotiated()
    assert handle.get_size() == 16 * MIB
    assert handle.get_block_size(nbd.SIZE_MINIMUM) == 512
    assert handle.get_block_size(nbd.SIZE_PREFERRED) == BLOCK_BYTES
    assert handle.can_flush() and handle.can_fua() and handle.can_trim() and handle.can_zero()
    assert handle.can_multi_conn() and handle.can_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.pwrite(b"x" * 512, 512, nbd.CMD_FLAG_FUA)
    handle.flush()
    assert handle.pread(1024, 0) == bytes(512) + b"x" * 512


@pytest.mark.cluster(copy_rate="1MiB")
@pytest.mark.parametrize("is_local", [True, False])
def test_random_sector_aligned_requests_match_a_model(cluster, is_local):
    guest = create_filled_guest(cluster, 2 * CHUNK_BYTES + 5 * BLOCK_BYTES)
    if not is_local:
        guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
    generator = random.Random(1)
    for _ in range(500):
        length = 512 * generator.randint(1, generator.choice([7, 20, 3000]))
        offset = generator.choice([generator.randrange(0, guest.volume.size_bytes, 512),
                                   CHUNK_BYTES - 512 * generator.randrange(20)])
        offset = min(offset, guest.volume.size_bytes - length)
        generator.choice([guest.write, guest.write, guest.trim, guest.write_zeroes,
                          guest.check_range, guest.check_range])(offset, length)
    guest.check_content()
    guest.volume.wait_until_converged()
    guest.check_content()


def test_concurrent_sector_writes_to_one_block_all_apply(cluster):
    guest = create_filled_guest(cluster, MIB)
    cookies = [guest.start_write(offset, 512) for offset in range(0, 64 * KIB, 512)]
    while guest.handle.aio_in_flight() > 0:
        guest.handle.poll(-1)
    assert all(guest.handle.aio_command_completed(cookie) for cookie in cookies)
    guest.check_content()


def test_serves_the_largest_request(cluster):
    handle = Guest(Volume(cluster, "db", 64 * MIB)).handle
    data = random.Random(1).randbytes(handle.get_block_size(nbd.SIZE_MAXIMUM))
    handle.pwrite(data, 512)
    assert hash(bytes(handle.pread(len(data), 512))) == hash(data)


def test_connections_see_each_others_writes(cluster):
    guest = Guest(Volume(cluster, "db", MIB))
    handles = [connect_nbd(guest.uri) for _ in range(4)]
    for index in range(40):
        guest.handle = handles[index % 4]
        guest.write(index * 512, 2 * KIB)
        guest.handle = handles[(index + 1) % 4]
        guest.check_range(0, 32 * KIB)


@pytest.mark.cluster(copy_rate="1MiB")
def test_allocation_follows_writes_and_discards(cluster):
    guest = Guest(Volume(cluster, "db", 32 * MIB))
    assert get_data_ranges(guest.uri) == []
    guest.write(MIB, 6 * MIB)
    guest.write(20 * MIB + 512, 512)
    assert get_data_ranges(guest.uri) == [(MIB, 6 * MIB), (20 * MIB, BLOCK_BYTES)]
    guest.trim(2 * MIB, MIB)
    guest.write_zeroes(20 * MIB, BLOCK_BYTES)
    expected_ranges = [(MIB, MIB), (3 * MIB, 4 * MIB)]
    assert get_data_ranges(guest.uri) == expected_ranges

    # An owner without a complete copy must not report the missing data as holes.
    guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
    assert get_data_ranges(guest.uri) == expected_ranges
    guest.check_content()


def test_500_gib_volume_is_thin(cluster):
    volume = Volume(cluster, "db", 500 * GIB)
    handle = connect_nbd(volume.attach("host0"))
    offsets = [0, 4 * GIB, 250 * GIB, 500 * GIB - BLOCK_BYTES]
    blocks = [random.Random(offset).randbytes(BLOCK_BYTES) for offset in offsets]
    for offset, block in zip(offsets, blocks):
        handle.pwrite(block, offset)
    handle.zero(2 * GIB, 100 * GIB)

    destination = volume.get_hosts_without_copy()[0]
    uri = volume.migrate(destination)
    volume.wait_until_converged()
    handle = connect_nbd(uri)
    assert [handle.pread(BLOCK_BYTES, offset) for offset in offsets] == blocks
    assert handle.pread(BLOCK_BYTES, 300 * GIB) == bytes(BLOCK_BYTES)
    assert get_data_ranges(uri) == [(offset, BLOCK_BYTES) for offset in offsets]
    assert volume.get_member(destination)["filled_bytes"] < MIB
    assert all(cluster.get_disk_usage_bytes(host) < 200 * MIB for host in cluster.get_host_names())


def test_qemu_io_reads_what_it_wrote(cluster):
    uri = Volume(cluster, "db", 16 * MIB).attach("host0")
    commands = ["write -P 0xab 0 8M", "write -f -P 0xcd 100 1000", "write -z 1M 1M", "flush",
                "discard 4M 1M", "read -P 0xab 0 100", "read -P 0xcd 100 1000",
                "read -P 0 1M 1M", "read -P 0xab 2M 2M", "read -P 0 4M 1M", "read -P 0 8M 8M"]
    output = run_tool("qemu-io", "-f", "raw", "-d", "unmap",
                      *(f"--cmd={command}" for command in commands), uri)
    assert "failed" not in output and output.count("read ") == 6


def test_fio_verifies_its_writes_on_two_connections(cluster):
    uri = Volume(cluster, "db", 32 * MIB).attach("host0")
    output = run_tool("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite",
                      "--bsrange=512-64k", "--iodepth=32", "--numjobs=2", "--size=16m",
                      "--offset_increment=16m", "--verify=crc32c", "--verify_state_save=0",
                      "--output-format=json")
    jobs = json.loads(output[output.index("{"):])["jobs"]
    assert [(job["error"], job["read"]["io_bytes"] > 8 * MIB) for job in jobs] == [(0, True)] * 2
