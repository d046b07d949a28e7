"""`remora store erase`."""

import os
import subprocess

import pytest

from tests.integration.test_salvage import wait_for_data_on_copies_only
from tests.support.cluster import MIB, CommandError
from tests.support.guest import connect_nbd
from tests.support.volume import Volume

SECRET = b"a tenant's data." * 4096
pytestmark = pytest.mark.cluster(nodes=4, capacity="128MiB", preallocate="")


@pytest.fixture
def volume(cluster):
    result = Volume(cluster, "db", 4 * MIB)
    connect_nbd(result.attach("host0")).pwrite(SECRET, 0)
    wait_for_data_on_copies_only(result)
    result.run("detach")
    return result


def test_drained_store_is_overwritten_and_removed(cluster, volume):
    directory = cluster.get_data_directory("host0")
    cluster.run("host drain host0 --wait")
    cluster.wait_until_empty("host0")
    for options in ("", "--force"):
        with pytest.raises(CommandError, match="locked by another process"):
            cluster.run(f"store erase {directory} {options}")
    cluster.terminate_and_wait("host0")
    with open(directory / "log", "rb") as log:
        assert SECRET[:4096] in log.read()
        assert cluster.run(f"store erase {directory}")["zeroed_bytes"] == 128 * MIB
        log.seek(0)
        assert log.read().count(0) == 128 * MIB
    assert list(directory.iterdir()) == []
    assert connect_nbd(volume.attach("host1")).pread(len(SECRET), 0) == SECRET


def test_store_with_replica_or_without_map_needs_force(cluster, volume):
    directory = cluster.get_data_directory("host0")
    cluster.kill("host0")
    with pytest.raises(CommandError, match="holds 1 replica"):
        cluster.run(f"store erase {directory}")
    cluster.restart("host0")
    volume.wait_until_converged()

    cluster.kill("host0")
    (directory / "map").rename(directory / "moved")
    with pytest.raises(CommandError, match="cannot verify"):
        cluster.run(f"store erase {directory}")
    cluster.run(f"store erase {directory} --force")
    assert [path.name for path in directory.iterdir()] == ["moved"]


def test_other_files_are_refused_even_with_force(cluster, tmp_path):
    with pytest.raises(CommandError, match="No such file"):
        cluster.run(f"store erase {tmp_path} --force")
    (tmp_path / "log").write_bytes(SECRET)
    with pytest.raises(CommandError, match="no superblock"):
        cluster.run(f"store erase {tmp_path} --force")
    assert (tmp_path / "log").read_bytes() == SECRET


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"),
                    reason="needs root and loop devices")
def test_whole_raw_device_is_overwritten(cluster, volume, tmp_path):
    directory = cluster.get_data_directory("host0")
    cluster.run("host drain host0 --wait")
    cluster.wait_until_empty("host0")
    cluster.terminate_and_wait("host0")
    image = tmp_path / "device"
    image.write_bytes((directory / "log").read_bytes() + SECRET)
    device = subprocess.check_output(["losetup", "--find", "--show", image], text=True).strip()
    try:
        (directory / "log").unlink()
        (directory / "log").symlink_to(device)
        cluster.run(f"store erase {directory}")
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)
    assert image.read_bytes().count(0) == 128 * MIB + len(SECRET)
