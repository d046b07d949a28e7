"""Volumes' labels, and the filters and columns of `volume list` and `top`."""

import shutil

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=3)


def list_names(cluster, command):
    return sorted(volume["name"] for volume in cluster.run(command)["volumes"])


def test_labels_select_volumes(cluster):
    guest = create_filled_guest(cluster, 8 * MIB)
    cluster.run("volume create --label project=red --label tier= web --size 4MiB")
    cluster.run("volume attach web --host host1")
    Volume(cluster, "logs", 4 * MIB).run("label", "project=blue")
    assert guest.volume.run("label", "project=blue tier=gold")["labels"] == {
        "project": "blue", "tier": "gold"}
    assert list_names(cluster, "volume list --label project=blue") == ["db", "logs"]
    assert list_names(cluster, "volume list --label project=blue --label tier") == ["db"]
    assert list_names(cluster, "volume list --label tier=") == ["web"]
    assert list_names(cluster, "volume list --label proj") == []
    ranking = cluster.run("top --interval 0.1 --label project=blue --allocated")
    assert ranking["volume_count"] == 1
    assert ranking["volumes"][0]["allocated_bytes"] == 8 * MIB
    assert ranking["volumes"][0]["labels"]["tier"] == "gold"
    assert "project=blue,tier=gold" in cluster.run_as_text("volume list --allocated")

    guest.volume.prepare_migration("host2")
    guest.volume.run("label", "project=green --remove tier --remove absent")
    guest.volume.migrate("host2")
    assert guest.volume.get_status()["labels"] == {"project": "green"}


def test_invalid_labels_change_nothing(cluster):
    volume = Volume(cluster, "db", 4 * MIB)
    volume.run("label", "a=1")
    for arguments, cause in [("", "expected KEY=VALUE"), ("b", "expected KEY=VALUE"),
                             ("=1", "invalid label key"), ("b=2 'c=<b>'", "invalid label"),
                             (f"{'k' * 64}=1", "1 to 63"), (f"b={'x' * 508}", "513 bytes"),
                             ("--remove a=1", "invalid label key")]:
        with pytest.raises(CommandError, match=cause):
            volume.run("label", arguments)
    with pytest.raises(CommandError, match="at most 512"):
        cluster.run(f"volume create other --size 4MiB --label b={'x' * 511}")
    assert volume.get_status()["labels"] == {"a": "1"}


def test_labels_of_maximum_size_survive_the_loss_of_etcd(cluster):
    volume = create_filled_guest(cluster).volume
    volume.run("label", f"a={'x' * 510}")
    cluster.restart("host0")
    cluster.kill("etcd")
    shutil.rmtree(cluster.get_data_directory("etcd"))
    cluster.restart("etcd")
    wait_until(lambda: cluster.run("metadata recover --dry-run")["host_count"] == 3)
    cluster.run("metadata recover")
    cluster.wait_for_leader()
    assert volume.get_status()["labels"] == {"a": "x" * 510}
