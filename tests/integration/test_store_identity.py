"""Stores and backups of another cluster, copies of a store, and stores that return."""

import hashlib
import re
import shutil
import subprocess

import pytest

from tests.integration.test_devices import (get_stores, restart_with_directories, set_directories,
                                            wait_for_failure, wait_for_stores)
from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError, run_cluster
from tests.support.guest import Guest, create_filled_guest, run_tool
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.sanitized, pytest.mark.cluster(nodes=3)]


def read_label(directory):
    return (directory / "watermark-revision").read_text().split()


def wait_for_store_failure(cluster, host, name, text):
    wait_until(lambda: get_stores(cluster, host),
               lambda stores: text in (stores.get(name, {}).get("failure") or ""), text)


def hash_files(directory):
    """Only the first MiBs of the sparse `log` are in use."""
    hashes = {}
    for path in filter(lambda path: path.is_file(), directory.rglob("*")):
        with path.open("rb") as file:
            hashes[path] = hashlib.sha256(file.read(16 * MIB)).hexdigest()
    return hashes


def copy_store(source, destination):
    run_tool("cp", "--archive", "--sparse=always", source, destination)


def erase_etcd(cluster):
    cluster.kill("etcd")
    shutil.rmtree(cluster.get_data_directory("etcd"))
    cluster.restart("etcd")


@pytest.fixture
def foreign_directory(tmp_path):
    """Has `store`, of host1, and `backup`, from a cluster with the same host and volume names."""
    with run_cluster("--nodes 3") as foreign_cluster:
        create_filled_guest(foreign_cluster, MIB)
        foreign_cluster.run(f"metadata backup {tmp_path}/backup")
        foreign_cluster.kill("host1")
        copy_store(foreign_cluster.get_data_directory("host1"), tmp_path / "store")
    yield tmp_path
    shutil.rmtree(tmp_path / "store")


@pytest.fixture
def guest(cluster):
    return create_filled_guest(cluster, MIB)


def raise_revisions(cluster):
    """Afterwards, no revision in the foreign store looks like a rollback of etcd."""
    for _ in range(40):
        cluster.run("volume create temporary --size 1MiB")
        cluster.run("volume delete temporary")
    cluster.restart("host1")


def test_store_of_another_cluster_is_refused_unchanged(cluster, guest, foreign_directory):
    raise_revisions(cluster)
    expected_hashes = hash_files(foreign_directory)
    restart_with_directories(cluster, "host1", ["", foreign_directory / "store"])
    assert hash_files(foreign_directory) == expected_hashes
    wait_for_store_failure(cluster, "host1", "store", "belongs to cluster")

    erase_etcd(cluster)
    cluster.run("metadata recover")
    cluster.restart("host1")
    cluster.wait_for_leader()
    wait_for_store_failure(cluster, "host1", "store", "belongs to cluster")
    assert hash_files(foreign_directory) == expected_hashes
    guest.check_content()


def test_foreign_store_without_a_cluster_id_is_kept(cluster, guest, foreign_directory):
    """The store has the label that release 0.4.0 writes."""
    store = foreign_directory / "store"
    (store / "watermark-revision").write_text(read_label(store)[0] + "\n")
    raise_revisions(cluster)
    restart_with_directories(cluster, "host1", ["", store])
    for verb in ("discard", "readmit"):
        with pytest.raises(CommandError, match="--force"):
            cluster.run(f"host {verb}-store host1 {store}")
    wait_for_store_failure(cluster, "host1", "store", "nothing shows that it belongs")


def test_recovery_refuses_the_sources_of_another_cluster(cluster, guest, foreign_directory):
    command = f"metadata recover --backup {foreign_directory}/backup"
    with pytest.raises(CommandError, match="the backup and etcd belong to different clusters"):
        cluster.run(command)
    erase_etcd(cluster)
    with pytest.raises(CommandError, match="the backup and the store .* different clusters"):
        cluster.run(command)
    assert cluster.run("metadata recover")["volume_count"] == 1
    guest.check_content()


@pytest.mark.parametrize("is_original_readable", [True, False])
def test_old_copy_does_not_displace_its_original(cluster, is_original_readable):
    original = cluster.get_data_directory("host1")
    copy = original.with_name("copy")
    store_id = wait_for_stores(cluster, "host1", ["host1"])["host1"]
    cluster.kill("host1")
    copy_store(original, copy)
    cluster.restart("host1")
    guest = create_filled_guest(cluster, MIB)
    cluster.kill("host1")
    set_directories(cluster, "host1", [copy, original])
    if not is_original_readable:
        (original / "log").rename(original / "moved")
        (original / "log").symlink_to("device")
    cluster.restart("host1")
    if not is_original_readable:
        wait_for_store_failure(cluster, "host1", "copy", "it may be an old copy")
        (original / "moved").rename(original / "device")
    wait_for_store_failure(cluster, "host1", "copy", "is a copy of")
    guest.volume.wait_until_converged()
    assert guest.volume.get_member("host1")["store_id"] == store_id


def test_forced_discard_of_a_damaged_store_reports_success(cluster, guest):
    cluster.kill(*cluster.get_host_names())
    directory = cluster.get_data_directory("host1")
    shutil.rmtree(directory / "map")
    cluster.restart("host1")
    wait_for_failure(cluster, "host1", "last copy")
    cluster.run(f"host discard-store host1 {directory} --force")
    wait_for_stores(cluster, "host1", ["host1"])


def test_signature_that_replaced_one_superblock_is_refused(cluster):
    directory = cluster.get_data_directory("host1")
    cluster.kill("host1")
    (directory / "log").rename(directory / "device")
    (directory / "log").symlink_to("device")
    run_tool("mkswap", "--pagesize", 4096, directory / "device")
    with pytest.raises(CommandError, match="signature of type swap"):
        cluster.restart("host1")


def test_damaged_stores_notice_that_etcd_lacks_their_newest_volume(cluster, guest):
    etcd_directory = cluster.get_data_directory("etcd")
    cluster.run("dev pause etcd")
    copy_store(etcd_directory, etcd_directory.with_name("snapshot"))
    cluster.run("dev resume etcd")
    Guest(Volume(cluster, "newest", MIB), "host0").fill()
    hosts = cluster.get_host_names()
    cluster.kill(*hosts, "placement", "etcd")
    shutil.rmtree(etcd_directory)
    etcd_directory.with_name("snapshot").rename(etcd_directory)
    cluster.restart("etcd")
    directory = cluster.get_data_directory("host0")
    shutil.rmtree(directory / "map")
    config_path = cluster.get_processes()["host0"]["config_path"]
    with subprocess.Popen([BUILD_DIRECTORY / "remora", "node", "--config", config_path],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as daemon:
        line = next((line for line in daemon.stdout if re.search("frozen|is damaged", line)), "")
        daemon.kill()
    assert "the metadata is frozen" in line
