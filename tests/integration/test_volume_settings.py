import time

import pytest

from tests.support.cluster import CHUNK_BYTES, GIB, KIB, MIB, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest, run_load
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def resize_and_write(guest, size_bytes):
    """Grows the volume, reconnects, checks that the new range is zero, and writes across it."""
    old_size_bytes = len(guest.expected)
    assert guest.volume.run("resize", f"--size {size_bytes}")["size_bytes"] == size_bytes
    guest.expected.extend(bytes(size_bytes - old_size_bytes))
    guest.connect(guest.uri)
    assert guest.handle.get_size() == size_bytes
    guest.check_range(size_bytes - MIB, MIB)
    guest.write(old_size_bytes - 512, MIB)
    guest.write(size_bytes - 512, 512)


def measure_reads_s(handle, count, length):
    start = time.monotonic()
    for _ in range(count):
        handle.pread(length, 0)
    return time.monotonic() - start


@pytest.mark.sanitized
def test_list_applies_every_filter(cluster):
    def list_names(options):
        return [volume["name"] for volume in cluster.run(f"volume list {options}")["volumes"]]

    assert list_names("") == []
    volumes = {name: Volume(cluster, name, MIB) for name in ("web", "db-2", "db-1", "dc")}
    volumes["db-1"].attach("host0")
    volumes["web"].attach("host1")
    volumes["web"].prepare_migration("host2")
    wait_until(lambda: list_names("--state migrating") == ["web"], description="the migration")
    assert list_names("") == list_names("--member host0 --prefix d") + ["web"]
    assert list_names("--prefix db") == ["db-1", "db-2"]
    for option in ("--owner", "--member"):
        with pytest.raises(CommandError, match="unknown host 'host9'"):
            list_names(f"{option} host9")
    assert list_names("--owner host0") == list_names("--state attached") == ["db-1"]
    assert list_names("--state detached --prefix db") == ["db-2"]
    wait_until(lambda: list_names("--degraded") == [], description="three copies")
    summary = wait_until(lambda: cluster.run("volume list --prefix db-1")["volumes"][0],
                         lambda entry: (entry["online_copies"], entry["is_local"]) == (3, True),
                         "the owner's report")
    status = volumes["db-1"].get_status()
    assert all(summary[key] == status[key] for key in ("owner", "epoch", "replica_hosts"))
    assert "host1>host2" in cluster.run_as_text("volume list")

    cluster.kill("host0")
    wait_until(lambda: list_names("--degraded --prefix d") == ["db-1", "db-2", "dc"],
               description="degraded volumes")
    with pytest.raises(CommandError, match="attached,migrating"):
        list_names("--state lost")


@pytest.mark.sanitized
def test_resize_grows_attached_and_detached_volumes(cluster):
    guest = create_filled_guest(cluster, 5 * MIB + 512)
    resize_and_write(guest, 7 * MIB)
    resize_and_write(guest, 21 * MIB + 512)
    for size, message in (("1MiB", "cannot shrink"), ("30000001", "multiple of 512"),
                          ("17TiB", "16384 GiB")):
        with pytest.raises(CommandError, match=message):
            guest.volume.run("resize", f"--size {size}")

    guest.volume.run("detach")
    for _ in range(2):
        guest.volume.run("resize", "--size 16TiB")
    guest.volume.run("verify")
    cluster.stop()
    cluster.start()
    guest.connect(guest.volume.attach(guest.volume.get_hosts_without_copy()[0]))
    guest.check_content()
    guest.handle.pwrite(b"x" * 512, 16384 * GIB - 512)
    guest.volume.wait_until_converged()
    assert guest.handle.pread(KIB, 16384 * GIB - KIB) == bytes(512) + b"x" * 512


@pytest.mark.cluster(copy_rate="4MiB")
def test_resize_during_a_copy_a_prepared_migration_and_an_outage(cluster):
    guest = create_filled_guest(cluster, 3 * CHUNK_BYTES)
    absent_host = guest.volume.get_remote_hosts()[0]
    destination = guest.volume.get_hosts_without_copy()[0]
    guest.volume.wait_for_trimmed_spare()
    with cluster.serialize_copies():
        uri = guest.volume.prepare_migration(destination)
        guest.volume.wait_for_partial_copy()
        cluster.kill(absent_host)
        resize_and_write(guest, 9 * CHUNK_BYTES)

    guest.connect(uri)
    assert guest.handle.get_size() == 9 * CHUNK_BYTES
    guest.check_content()
    guest.write(8 * CHUNK_BYTES)
    cluster.restart(absent_host)
    assert guest.volume.wait_until_converged()["owner"] == destination
    guest.check_content()


def test_resize_does_not_disturb_a_running_guest(cluster):
    volume = Volume(cluster, "db", 8 * MIB)
    with run_load(volume.attach("host0")) as load:
        for size_mib in (9, 64, 4096):
            volume.run("resize", f"--size {size_mib}MiB")
            load.wait_for_writes()
    assert volume.wait_until_converged()["epoch"] == 1


@pytest.mark.sanitized
def test_limits_follow_the_volume(cluster):
    """Asserts only lower bounds on time, which a slow machine cannot break."""
    guest = Guest(Volume(cluster, "db", 8 * MIB))
    guest.volume.run("limit", "--iops 100")
    assert measure_reads_s(guest.handle, 62, BLOCK_BYTES) > 0.5

    uri = guest.volume.prepare_migration("host1")
    limits = guest.volume.run("limit", "--bandwidth 2MiB")["limits"]
    assert limits == {"iops": 100, "bytes_per_second": 2 * MIB}
    guest.volume.migrate("host1")
    assert measure_reads_s(connect_nbd(uri), 3, MIB) > 0.85
    cluster.restart("host1")
    handle = connect_nbd(uri)
    handle.pread(BLOCK_BYTES, 0)
    assert measure_reads_s(handle, 62, BLOCK_BYTES) > 0.5
    assert "100 IOPS, 2 MiB/s" in cluster.run_as_text("volume show db")

    guest.volume.run("limit", "--iops 0 --bandwidth 0")
    assert guest.volume.get_status()["limits"] == {"iops": None, "bytes_per_second": None}
    for command, message in (("limit db --iops 99", "100 to 10000000"), ("limit db", "--iops"),
                             ("limit db --iops=-1", "whole number"),
                             ("create new --size 1G --bandwidth 1K", "1048576 to")):
        with pytest.raises(CommandError, match=message):
            cluster.run(f"volume {command}")
    assert cluster.run("volume create new --size 1G --iops 500")["limits"]["iops"] == 500
