"""Each archive in tests/stored_clusters is a crashed cluster of an earlier release."""

import json
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.stored_clusters.create_fragmented import make_block
from tests.support.cluster import CHUNK_BYTES, MIB, REPOSITORY_DIRECTORY, Cluster, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, run_tool
from tests.support.volume import Volume

pytestmark = pytest.mark.sanitized

ARCHIVES = sorted(REPOSITORY_DIRECTORY.glob("tests/stored_clusters/*.tar.xz"))
FRAGMENTED_ARCHIVES = sorted(REPOSITORY_DIRECTORY.glob("tests/stored_clusters/fragmented/*.tar.xz"))


class StoredVolume(Volume):
    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.size_bytes = self.get_status()["size_bytes"]


def extract_cluster(archive, directory):
    """Gives the cluster new certificates, and a loopback address that no other test uses."""
    template = Cluster(directory / "template")
    address = template.run("dev init --nodes 4")["processes"][0]["listen_address"]
    cluster = Cluster(directory / "cluster")
    shutil.copytree(template.directory / "certificates", cluster.directory / "certificates")
    run_tool("tar", "--extract", "--no-same-owner", "--file", archive, "-C", cluster.directory)
    for path in [*cluster.directory.glob("**/*.toml"), cluster.directory / "config/etcd.yaml"]:
        text = re.sub(r"127(\.\d+){3}", address.split(":")[0], path.read_text())
        # A low rate only served to interrupt a copy.
        path.write_text(re.sub(r"(?m)^copy_rate_.*", "", text))
    return cluster


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def stored_cluster(request):
    with tempfile.TemporaryDirectory(prefix="remora-test-") as directory:
        cluster = extract_cluster(request.param, Path(directory))
        cluster.start()
        yield cluster
        cluster.print_log_tails()
        cluster.stop()
        assert cluster.find_crashes() == []


def open_guests(cluster):
    guests = {}
    for path in (cluster.directory / "expected").iterdir():
        volume = StoredVolume(cluster, path.name)
        guests[path.name] = Guest(volume, volume.get_status()["owner"] or "host0")
        guests[path.name].expected = bytearray(path.read_bytes())
        assert volume.size_bytes == path.stat().st_size
    return guests


def test_the_first_release_is_stored():
    assert "0.1.0.tar.xz" in [path.name for path in ARCHIVES]
    assert FRAGMENTED_ARCHIVES


def test_stored_cluster_opens_whole_and_stays_usable(stored_cluster):
    guests = open_guests(stored_cluster)
    assert guests["prepared"].volume.get_status()["owner"] == "host0"
    assert guests["migrated"].volume.get_status()["owner"] != "host0"
    with pytest.raises(CommandError, match="deleted"):
        stored_cluster.run("volume show deleted")
    for guest in guests.values():
        guest.check_content()
        guest.volume.wait_until_converged()
    # A store that was discarded and then repaired from the others would pass the checks above.
    for name in ("written", "zeroed", "migrated", "detached"):
        members = guests[name].volume.get_status()["members"]
        assert all(member["filled_bytes"] == 0 for member in members), members

    for guest in guests.values():
        guest.write(512, MIB // 8)
        guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
    stored_cluster.stop()
    stored_cluster.start()
    for guest in guests.values():
        guest.connect(guest.uri)
        guest.check_content()
        guest.volume.wait_until_converged()


def test_upgraded_cluster_survives_the_loss_of_etcd(stored_cluster):
    stored_cluster.kill("etcd")
    shutil.rmtree(stored_cluster.get_data_directory("etcd"))
    stored_cluster.restart("etcd")
    report = stored_cluster.run("metadata recover")
    assert report["renamed_volumes"] == report["incomplete_volumes"] == []
    (stored_cluster.directory / "expected/empty").unlink()  # Only a backup lists this volume.
    for guest in open_guests(stored_cluster).values():
        guest.check_content()
        guest.volume.run("resize", "--size 1TiB")
        guest.volume.wait_until_converged()


@pytest.mark.parametrize("stored_cluster", FRAGMENTED_ARCHIVES, indirect=True,
                         ids=lambda path: path.name)
def test_fragmented_copy_resumes(stored_cluster):
    expected = json.loads((stored_cluster.directory / "expected").read_text())
    volume, host = StoredVolume(stored_cluster, "large"), expected["host"]

    def check_content(stride):
        handle = connect_nbd(volume.attach(host))
        for chunk, generation in list(expected["generations"].items())[::stride]:
            assert handle.pread(2 * BLOCK_BYTES, int(chunk) * CHUNK_BYTES) == (
                make_block(int(chunk), generation) + bytes(BLOCK_BYTES)), f"chunk={chunk}"

    check_content(stride=32)
    volume.wait_until_converged()
    check_content(stride=1)
    # The chunks that were complete before the crash are not copied again.
    data_bytes = len(expected["generations"]) * BLOCK_BYTES
    assert 0 < volume.get_member(host)["filled_bytes"] < data_bytes * (1 - expected["completeness"])
