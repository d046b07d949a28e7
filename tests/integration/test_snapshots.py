"""`remora snapshot` and `volume rollback`."""

import itertools
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from tests.integration.test_partial_recovery import recover_metadata, replace_etcd
from tests.integration.test_salvage import kill_hosts, run_incomplete_salvage
from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import corrupt_stored_data
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def open_snapshot(cluster, name, host="host1"):
    return connect_nbd(cluster.run(f"snapshot attach {name} --host {host}")["nbd_uri"])


def create_history(cluster):
    guest = create_filled_guest(cluster, 8 * MIB)
    contents = {}
    for index in range(3):
        cluster.run(f"snapshot create db@s{index}")
        contents[f"db@s{index}"] = bytes(guest.expected)
        guest.write(index * MIB + 512, 2 * MIB)
        guest.trim((4 + index) * MIB, MIB)
    return guest, contents


def check_snapshots(cluster, contents, host="host1"):
    for name, expected in contents.items():
        handle = open_snapshot(cluster, name, host)
        is_equal = handle.pread(len(expected), 0) == expected
        assert is_equal and handle.is_read_only() and handle.get_size() == len(expected), name


def test_snapshot_does_not_wait_for_the_io_limit_of_a_closed_connection(cluster):
    volume = Volume(cluster, "db", 16 * MIB)
    handle = connect_nbd(volume.attach("host0"))
    volume.run("limit", "--iops 100")
    content = b"".join(bytes([value]) * 512 for value in range(1, 251)) * 2
    for offset in range(0, len(content), 512):
        handle.aio_pwrite(content[offset:offset + 512], offset)
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(-1)
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.shutdown(socket.SHUT_RDWR)
    cluster.run("snapshot create db@s0")
    assert open_snapshot(cluster, "db@s0").pread(len(content), 0) == content


def test_rollback_restores_each_snapshot_and_keeps_the_others(cluster):
    guest, contents = create_history(cluster)
    with pytest.raises(CommandError, match="detach it before a rollback"):
        cluster.run("volume rollback db@s0")
    cluster.run("snapshot delete db@s1")
    del contents["db@s1"]
    for name, expected in contents.items():
        guest.volume.run("detach")
        cluster.run(f"volume rollback {name}")
        guest.expected = bytearray(expected)
        guest.connect(guest.volume.attach("host0"))
        guest.check_content()
    check_snapshots(cluster, contents)
    assert [entry["name"] for entry in cluster.run("snapshot list")["snapshots"]] == ["s0", "s2"]


def test_relocated_copy_alone_serves_the_snapshots_of_a_resized_volume(cluster):
    guest, contents = create_history(cluster)
    guest.volume.run("resize", "--size 16MiB")
    host = guest.volume.get_hosts_without_copy()[0]
    guest.volume.migrate(host)
    guest.volume.wait_until_converged()
    cluster.kill(*guest.volume.get_remote_hosts())
    check_snapshots(cluster, contents, host)


def test_detach_from_an_unknown_host_is_refused_unless_it_has_the_attachment(cluster):
    Volume(cluster, "db", MIB)
    cluster.run("snapshot create db@first")
    cluster.run("snapshot attach db@first --host host4")
    with pytest.raises(CommandError, match="unknown host 'hots4'"):
        cluster.run("snapshot detach db@first --host hots4")
    cluster.kill("host4")
    wait_until(lambda: not cluster.get_host("host4")["is_up"], description="host4 to be down")
    cluster.run("host remove host4 --keep-credentials")
    cluster.run("snapshot detach db@first --host host4")
    cluster.run("snapshot delete db@first")


def test_client_of_a_detached_snapshot_gets_errors_on_its_connection(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@first")
    handle = open_snapshot(cluster, "db@first")
    cluster.run("snapshot detach db@first --host host1")
    with pytest.raises(nbd.Error):
        handle.pread(BLOCK_BYTES, 0)
    assert handle.aio_is_ready()  # A vhost-user guest would wait for a closed socket.
    check_snapshots(cluster, {"db@first": bytes(guest.expected)})


def test_attached_snapshot_prevents_a_forced_deletion_only_while_its_host_is_up(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@first")
    guest.volume.run("detach")
    handle = open_snapshot(cluster, "db@first")
    with pytest.raises(CommandError, match="attached to host 'host1'"):
        guest.volume.run("delete", "--force")
    assert handle.pread(MIB, 0) == guest.expected
    cluster.kill("host1")
    wait_until(lambda: not cluster.get_host("host1")["is_up"], description="host1 to be down")
    guest.volume.run("delete", "--force")


def test_host_with_an_attached_snapshot_is_fenced(cluster):
    guest = create_filled_guest(cluster, MIB)
    Volume(cluster, "image", MIB)
    cluster.run("snapshot create image@first")
    cluster.run("snapshot attach image@first --host host0")
    cluster.kill("host0")
    wait_until(lambda: not cluster.get_host("host0")["is_up"], description="host0 to be down")
    cluster.run("host fence host0")
    assert guest.volume.get_status()["owner"] is None


def test_drain_finishes_after_an_attach_of_a_snapshot(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@first")
    guest.volume.wait_until_converged()
    check_snapshots(cluster, {"db@first": bytes(guest.expected)})
    cluster.run(f"host drain {guest.volume.get_remote_hosts()[0]} --wait")


def test_recovery_of_the_metadata_keeps_snapshots(cluster):
    guest, contents = create_history(cluster)
    guest.volume.run("detach")
    cluster.run("snapshot create db@detached")
    contents["db@detached"] = bytes(guest.expected)
    hosts = cluster.get_host_names()
    cluster.kill(*hosts)
    replace_etcd(cluster)
    recover_metadata(cluster, started_hosts=hosts)
    check_snapshots(cluster, contents)


@pytest.mark.parametrize("second_host", ["host0", "host2"])
def test_group_is_of_one_instant(cluster, second_host):
    handles = [connect_nbd(Volume(cluster, name, MIB).attach(host))
               for name, host in [("wal", "host0"), ("data", second_host)]]
    is_finished = threading.Event()
    acknowledged = [0]

    def write_counters():
        for counter in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
            for handle in handles:
                handle.pwrite(counter.to_bytes(BLOCK_BYTES, "little"), 0)
            acknowledged[0] = counter

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters)
        try:
            for index in range(20):
                min_counter = acknowledged[0]
                cluster.run(f"snapshot create wal@s{index} data@s{index}")
                wal, data = (
                    int.from_bytes(open_snapshot(cluster, f"{name}@s{index}").pread(512, 0),
                                   "little") for name in ("wal", "data"))
                assert min_counter <= data <= wal <= data + 1
        finally:
            is_finished.set()
    writer.result()
    assert data > 0


def test_invalid_commands_are_refused_and_change_nothing(cluster):
    guest, contents = create_history(cluster)
    Volume(cluster, "unused", MIB)
    open_snapshot(cluster, "db@s0")
    for command, message in [
            ("snapshot create db", "expected VOLUME@NAME"),
            ("snapshot create db@a/b", "invalid snapshot name"),
            ("snapshot create db@a db@b", "named twice"),
            ("snapshot create unused@s0 db@s0", "'db@s0' already exists"),
            ("snapshot create db@a missing@a", "does not exist"),
            ("snapshot delete db@s0", "attached to host 'host1'"),
            ("snapshot delete db@missing", "'db@missing' does not exist"),
            ("snapshot attach db@s1 --host missing", "missing"),
            ("volume rollback db@missing", "'db@missing' does not exist")]:
        with pytest.raises(CommandError, match=message):
            cluster.run(command)
    assert [f"{entry['volume']}@{entry['name']}"
            for entry in cluster.run("snapshot list")["snapshots"]] == list(contents)
    guest.check_content()
    check_snapshots(cluster, contents)


def test_volume_has_128_snapshots_and_their_deletion_frees_the_space(cluster):
    guest = create_filled_guest(cluster, MIB)
    contents = {}
    for index in range(128):
        cluster.run(f"snapshot create db@s{index}")
        contents[f"db@s{index}"] = bytes(guest.expected)
        guest.write(index % 16 * BLOCK_BYTES, 2 * BLOCK_BYTES)
    with pytest.raises(CommandError, match="limit of 128 snapshots"):
        cluster.run("snapshot create db@excess")
    guest.volume.wait_for_status(lambda status: status["retained_bytes"] == 256 * BLOCK_BYTES,
                                 "256 retained blocks")
    kept = {name: contents.pop(name) for name in ("db@s0", "db@s77")}
    for name in contents:
        cluster.run(f"snapshot delete {name}")
    guest.volume.wait_for_status(lambda status: status["retained_bytes"] == 34 * BLOCK_BYTES,
                                 "17 retained blocks for each snapshot")
    assert [entry["retained_bytes"] for entry in cluster.run("snapshot list db")["snapshots"]] == [
        17 * BLOCK_BYTES, 17 * BLOCK_BYTES]
    guest.volume.run("verify")
    check_snapshots(cluster, kept)


def test_snapshot_of_a_volume_that_was_never_attached_stays_empty(cluster):
    volume = Volume(cluster, "db", MIB)
    cluster.run("snapshot create db@empty")
    Guest(volume).fill()
    check_snapshots(cluster, {"db@empty": bytes(MIB)})
    volume.run("detach")
    cluster.run("volume rollback db@empty")
    Guest(volume).check_content()


def create_damaged_snapshot(cluster, hosts):
    """Damages a block that only the snapshot contains. Returns the guest and that content."""
    guest = create_filled_guest(cluster, 8 * MIB)
    cluster.run("snapshot create db@s0")
    content = bytes(guest.expected)
    guest.write(0, MIB)
    guest.trim(4 * MIB, 4 * MIB)
    guest.volume.wait_until_converged()
    for host in hosts:
        corrupt_stored_data(cluster, host, content[BLOCK_BYTES:BLOCK_BYTES + 64])
    return guest, content


def test_verify_finds_a_damaged_block_of_a_snapshot(cluster):
    guest, content = create_damaged_snapshot(cluster, ["host0"])
    with pytest.raises(CommandError, match="host0"):
        guest.volume.run("verify")
    guest.volume.wait_until_converged()
    cluster.kill(*guest.volume.get_remote_hosts())
    check_snapshots(cluster, {"db@s0": content}, "host0")


@pytest.mark.cluster(scrub_period=2)
def test_scrub_repairs_a_damaged_block_of_a_snapshot(cluster):
    guest, content = create_damaged_snapshot(cluster, [])
    filled_bytes = guest.volume.get_member("host0")["filled_bytes"]
    corrupt_stored_data(cluster, "host0", content[BLOCK_BYTES:BLOCK_BYTES + 64])
    wait_until(lambda: guest.volume.get_member("host0")["filled_bytes"] > filled_bytes,
               description="a repair")
    guest.volume.wait_until_converged()
    cluster.kill(*guest.volume.get_remote_hosts())
    check_snapshots(cluster, {"db@s0": content}, "host0")


@pytest.mark.cluster(nodes=3)
def test_salvage_copies_a_snapshot_and_reports_its_damage(cluster, tmp_path):
    guest, content = create_damaged_snapshot(cluster, ["host0"])
    cluster.run("snapshot create db@s1")
    later_content = bytes(guest.expected)
    guest.write(0, 5 * MIB)
    kill_hosts(cluster, "host1", "host2")
    assert guest.volume.run("salvage", f"--snapshot s1 --output {tmp_path}/s1")["is_complete"]
    report = run_incomplete_salvage(guest.volume, f"--snapshot s0 --output {tmp_path}/s0")
    assert report["unreadable_ranges"] == [
        {"offset_bytes": BLOCK_BYTES, "length_bytes": BLOCK_BYTES}]
    is_equal = [(tmp_path / name).read_bytes() for name in ("s0", "s1")] == [
        content[:BLOCK_BYTES] + bytes(BLOCK_BYTES) + content[2 * BLOCK_BYTES:], later_content]
    assert is_equal


@pytest.mark.cluster(nodes=3)
def test_rollback_to_a_damaged_snapshot_changes_nothing(cluster):
    guest, _ = create_damaged_snapshot(cluster, cluster.get_host_names())
    guest.volume.run("detach")
    with pytest.raises(CommandError, match="block 1: .* the volume is unchanged"):
        cluster.run("volume rollback db@s0")
    guest.connect(guest.volume.run("attach", "--host host0")["nbd_uri"])
    guest.check_content()


def test_repeated_rollback_rewrites_only_the_later_changes(cluster):
    guest = create_filled_guest(cluster, 8 * MIB)
    cluster.run("snapshot create db@s")
    content = guest.expected.copy()
    for offset, length in ((0, 4 * MIB), (3 * MIB, 2 * MIB), (0, 0), (0, BLOCK_BYTES)):
        guest.write(offset, length)
        guest.volume.run("detach")
        assert cluster.run("volume rollback db@s")["rewritten_bytes"] == length
        guest.connect(guest.volume.attach("host0"))
        guest.expected = content.copy()
        guest.check_content()


def test_rollback_skips_what_an_earlier_one_to_another_snapshot_has_restored(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@s0")
    guest.write()
    cluster.run("snapshot create db@s1")
    content = guest.expected.copy()
    guest.fill()
    guest.volume.run("detach")
    cluster.run("volume rollback db@s0")
    assert cluster.run("volume rollback db@s1")["rewritten_bytes"] == BLOCK_BYTES
    guest.connect(guest.volume.attach("host0"))
    guest.expected = content
    guest.check_content()
