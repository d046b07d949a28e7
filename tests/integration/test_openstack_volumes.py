"""The Cinder driver's logic, without OpenStack, with a role that manages only volumes."""

import uuid
from contextlib import nullcontext

import pytest
from remora_openstack import cli, deletions, volume_store
from remora_openstack.volume_store import VolumeSpec, VolumeStore

from tests.support.cluster import BUILD_DIRECTORY, GIB
from tests.support.guest import assert_fenced, connect_nbd

pytestmark = pytest.mark.cluster(nodes=4)


class LossyCli(cli.Cli):
    """Loses the reply to the first attempt of each command that may be repeated."""

    def run_command(self, *arguments, **options):
        self.run_command_once(*arguments, **options)
        return super().run_command(*arguments, **options)


@pytest.fixture
def store(cluster):
    lossy_cli = LossyCli(str(cluster.directory / "clients/volume-manager"),
                         str(BUILD_DIRECTORY / "remora"))
    return VolumeStore(lossy_cli, "host0", lambda name: False, nullcontext)


def make_spec(name, size_gib=1, **limits):
    return VolumeSpec(name, size_gib, {"project": "blue"}, **limits)


def access_volume(cluster, name, text=None):
    """Writes `text`, if given, and returns the volume's text."""
    handle = connect_nbd(cluster.run(f"volume attach {name} --host host1")["nbd_uri"])
    if text:
        handle.pwrite(text.encode().ljust(512), 0)
    content = handle.pread(512, 0)
    cluster.run(f"volume detach {name}")
    return content.decode().strip()


def list_objects(cluster):
    return sorted([volume["name"] for volume in cluster.run("volume list")["volumes"]]
                  + [f"{entry['volume']}@{entry['name']}"
                     for entry in cluster.run("snapshot list")["snapshots"]])


def test_snapshots_and_clones_keep_their_content(cluster, store, tmp_path):
    for _ in range(2):
        store.create_volume(make_spec("db", iops=500))
    access_volume(cluster, "db", "first")
    store.create_snapshots(["db@one"])
    access_volume(cluster, "db", "second")
    for _ in range(2):
        store.clone_snapshot("db@one", make_spec("old", 2))
        store.clone_volumes({"db": make_spec("new")})
    store.roll_back_volume("db@one")
    assert [access_volume(cluster, name) for name in ("db", "old", "new")] == [
        "first", "first", "second"]
    assert store.find_volume("db")["limits"]["iops"] == 500
    clone = store.find_volume("old")
    assert (clone["size_bytes"], clone["limits"]["iops"]) == (2 * GIB, None)
    assert clone["labels"]["project"] == "blue"
    store.resize_volume("new", 3)
    store.read_image("new", str(tmp_path / "image"))
    assert (tmp_path / "image").stat().st_size == 3 * GIB
    assert store.get_capacity()["provisioned_capacity_gb"] == 6


def test_deleted_parents_stay_until_their_last_clone_is_deleted(cluster, store):
    store.create_volume(make_spec("db"))
    access_volume(cluster, "db", "data")
    store.create_snapshots(["db@deleted"])
    store.create_snapshots(["db@kept"])
    store.clone_snapshot("db@deleted", make_spec("child"))
    store.clone_volumes({"child": make_spec("grandchild")})
    store.delete_snapshot("db@deleted")
    store.delete_volume("child")
    store.collect_garbage(0)
    assert access_volume(cluster, "grandchild") == "data"
    for _ in range(2):
        store.delete_volume("grandchild")
    assert list_objects(cluster) == ["db", "db@kept"]


def test_garbage_collection_finishes_interrupted_calls_only(cluster, store, monkeypatch):
    for name in ("live", "deleted"):
        store.create_volume(make_spec(name))
    cluster.run("volume create foreign --size 4MiB")
    source = f"clone-volume-{uuid.uuid4()}"
    store.create_snapshots([f"live@{source}", f"foreign@{source}"])
    store.create_snapshots(["live@kept"])
    cluster.run("volume label deleted cinder.state=deleted")
    store.collect_garbage(0)
    kept_objects = ["foreign", f"foreign@{source}", "live", "live@kept"]
    assert list_objects(cluster) == sorted([*kept_objects, f"live@{source}"])
    monkeypatch.setattr(deletions, "CLONE_SOURCE_LIFETIME_S", 0)
    store.collect_garbage(0)
    assert list_objects(cluster) == kept_objects


def test_long_chain_of_clones_is_flattened(cluster, store, monkeypatch):
    monkeypatch.setattr(volume_store, "MAX_ANCESTOR_COUNT", 2)
    store.create_volume(make_spec("v0"))
    access_volume(cluster, "v0", "data")
    for index in range(3):
        store.clone_volumes({f"v{index}": make_spec(f"v{index + 1}")})
    assert [bool(store.find_volume(f"v{index}")["parent"]) for index in range(4)] == [
        False, True, False, True]
    assert access_volume(cluster, "v3") == "data"


def test_image_is_fetched_once_and_expires_without_clones(cluster, store, tmp_path):
    path = tmp_path / "image"
    path.write_bytes(b"image".ljust(4096))
    cluster.run("volume create image-a --size 4MiB")  # As after a killed import.
    store.clone_image("a", make_spec("first"), lambda: nullcontext(str(path)))
    store.clone_image("a", make_spec("second"), lambda: pytest.fail("the image is cached"))
    store.delete_volume("first")
    store.collect_garbage(0)
    assert access_volume(cluster, "second") == "image"
    store.delete_volume("second")
    store.collect_garbage(3600)
    assert list_objects(cluster) == ["image-a", "image-a@base"]
    store.collect_garbage(0)
    assert list_objects(cluster) == []


def test_only_the_last_connection_fences_its_host(cluster, store):
    store.create_volume(make_spec("db"))
    store.connect_host("db", "host2", ["host1"])
    assert store.find_volume("db")["owner"] is None
    store.connect_host("db", "host1", [])
    uri = cluster.run("volume attach db --host host1")["nbd_uri"]
    handle = connect_nbd(uri)
    store.connect_host("db", "host2", [])
    for host, connected_hosts in [("host1", ["host1", "host2"]), ("host1", ["host1", "host1"]),
                                  ("host2", [])]:
        store.disconnect_host("db", host, connected_hosts)
        handle.pwrite(bytes(512), 0)
    with pytest.raises(cli.CommandError, match="attached to host host1"):
        store.delete_volume("db")

    cluster.run("dev pause host1")
    store.disconnect_host("db", "host1", ["host1"])
    store.connect_host("db", "host2", [])
    cluster.run("dev resume host1")
    assert_fenced(handle, uri)
    assert store.find_volume("db")["owner"] == "host2"
