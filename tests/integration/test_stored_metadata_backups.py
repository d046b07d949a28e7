"""Each archive holds an earlier release's metadata backup, and its cluster without etcd's data."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.integration.test_stored_clusters import StoredVolume, extract_cluster
from tests.support.cluster import MIB, REPOSITORY_DIRECTORY
from tests.support.guest import Guest
from tests.support.waiting import wait_until

ARCHIVE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/stored_clusters/metadata_backups"


@pytest.fixture(params=sorted(ARCHIVE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def stopped_cluster(request):
    with tempfile.TemporaryDirectory(prefix="remora-test-") as directory:
        cluster = extract_cluster(request.param, Path(directory))
        yield cluster
        cluster.print_log_tails()
        cluster.stop()
        assert cluster.find_crashes() == []


def test_recovers_from_a_stored_backup(stopped_cluster, request):
    cluster = stopped_cluster

    def is_frozen(host):
        log_path = cluster.directory / "logs" / f"{host}.log"
        return log_path.exists() and "the metadata is frozen" in cluster.read_log(host)

    # A host with replicas is not ready until the recovery has run.
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start)
        wait_until(lambda: all(is_frozen(f"host{index}") for index in range(4)),
                   description="the freeze")
        report = cluster.run(f"metadata recover --backup {cluster.directory}/expected/metadata")
        start.result()
    cluster.wait_for_leader()
    paths = list((cluster.directory / "expected/volumes").iterdir())
    assert (report["generation"], report["volume_count"]) == (2, len(paths))
    # Version 0.4.0 left the same markers for a deletion as for a move to other hosts.
    is_deletion_recorded = "0.4.0" not in request.node.callspec.id
    assert report["deleted_volumes" if is_deletion_recorded else "omitted_volumes"] == ["deleted"]
    assert cluster.run("volume show unattached")["limits"]["iops"] == 5000
    for path in paths:
        volume = StoredVolume(cluster, path.name)
        expected_owner = None if path.name in ("detached", "unattached") else "host0"
        assert volume.get_status()["owner"] == expected_owner
        guest = Guest(volume)
        guest.expected = bytearray(path.read_bytes())
        guest.check_content()
        guest.write(512, MIB // 8)
        guest.check_content()
        volume.wait_until_converged()
