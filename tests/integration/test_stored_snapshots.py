"""Each archive holds a release's crashed cluster with snapshots and a clone, and their streams."""

import re

import pytest

from tests.integration.test_partial_recovery import recover_metadata, replace_etcd
from tests.integration.test_recovery import wait_until_frozen
from tests.integration.test_snapshot_streams import receive_snapshot, send_snapshot
from tests.integration.test_snapshots import check_snapshots
from tests.integration.test_stored_clusters import StoredVolume, stored_cluster  # noqa: F401
from tests.support.cluster import MIB, REPOSITORY_DIRECTORY
from tests.support.etcd import read_value, run_dev_etcdctl
from tests.support.guest import Guest
from tests.support.waiting import wait_until

ARCHIVES = sorted((REPOSITORY_DIRECTORY / "tests/stored_clusters/snapshots").iterdir())

pytestmark = pytest.mark.parametrize("stored_cluster", ARCHIVES, indirect=True,
                                     ids=lambda path: path.name)


def read_expected_files(cluster, directory_name):
    return {path.name: path.read_bytes()
            for path in (cluster.directory / "expected" / directory_name).iterdir()}


def check_stored_contents(cluster):
    """Returns a guest for each volume."""
    contents = read_expected_files(cluster, "snapshots")
    assert set(contents) == {f"{entry['volume']}@{entry['name']}"
                             for entry in cluster.run("snapshot list")["snapshots"]}
    check_snapshots(cluster, contents)
    assert cluster.run("volume show clone")["parent"] == "db@full"
    guests = {}
    for name, content in read_expected_files(cluster, "volumes").items():
        volume = StoredVolume(cluster, name)
        guests[name] = Guest(volume, volume.get_status()["owner"])
        guests[name].expected = bytearray(content)
        guests[name].check_content()
    return guests


def test_stored_snapshots_survive_overwrites_and_a_migration(stored_cluster):  # noqa: F811
    guests = check_stored_contents(stored_cluster)
    for guest in guests.values():
        guest.volume.wait_until_converged()
        # A store that was discarded and then repaired from the others would also have the content.
        members = guest.volume.get_status()["members"]
        assert all(member["filled_bytes"] == 0 for member in members), members
    for guest in guests.values():
        guest.write(512, 2 * MIB)
        guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
        guest.volume.wait_until_converged()
        guest.check_content()
    check_snapshots(stored_cluster, read_expected_files(stored_cluster, "snapshots"))


def test_stored_backup_recovers_snapshots_and_the_clone(stored_cluster):  # noqa: F811
    replace_etcd(stored_cluster)
    recover_metadata(stored_cluster,
                     options=f"--backup {stored_cluster.directory}/expected/metadata")
    check_stored_contents(stored_cluster)


def test_stored_clone_protects_its_parent_from_an_unchecked_deletion(stored_cluster):  # noqa: F811
    def run_etcdctl(command, input_text=None):
        run_dev_etcdctl(stored_cluster, "placement", command, input_text).check_returncode()

    parent_id, clone_id = (read_value(stored_cluster, f"names/{name}")[-8:]
                           for name in ("db", "clone"))
    record_key = f"volumes/{parent_id[::-1].hex()}"
    # The digest of a single clone is its id. The label returns once members have stored the record.
    wait_until(lambda: clone_id in read_value(stored_cluster, record_key), description="the digest")
    parent = StoredVolume(stored_cluster, "db")
    parent.wait_until_converged()
    parent.run("label", "state=protected")
    members = re.findall(rb"(?s)\x09(.{8})\x12\x05(host\d)", read_value(stored_cluster, record_key))
    # As in version 0.4.1, whose tombstones name no check of the dependents.
    stored_cluster.kill("placement")
    run_etcdctl(f"del /remora/v1/{record_key}")
    for replica_id, host in members:
        run_etcdctl(f"put /remora/v1/orders/{host.decode()}/tombstones/{replica_id[::-1].hex()}",
                    "\x01" + 7 * "\0")
    wait_until_frozen(stored_cluster, members[0][1].decode())
    stored_cluster.restart("placement")
    recover_metadata(stored_cluster)
    check_stored_contents(stored_cluster)


def test_stored_streams_are_received_and_extended(stored_cluster):  # noqa: F811
    streams = read_expected_files(stored_cluster, "streams")
    streams["logged"] = send_snapshot(stored_cluster, "db@logged --since incremental")
    contents = read_expected_files(stored_cluster, "snapshots")
    for name in ("full", "incremental", "logged"):
        receive_snapshot(stored_cluster, streams[name], "copy")
        check_snapshots(stored_cluster, {f"copy@{name}": contents[f"db@{name}"]})
