import collections

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import connect_nbd
from tests.support.waiting import wait_until


def count_members(cluster, name):
    zones = {host["name"]: host["zone"] for host in cluster.run("host list")["hosts"]}
    return collections.Counter((zones[member["host"]], member["role"])
                               for member in cluster.run(f"volume show {name}")["members"])


@pytest.mark.cluster(nodes=10, zones=2)
def test_all_members_follow_the_guest_into_its_zone(cluster):
    cluster.run("volume create db --size 16MiB --host host0")
    assert count_members(cluster, "db") == {("zone0", "full"): 3, ("zone0", "spare"): 2}
    data = bytes(range(256)) * (MIB // 256)
    connect_nbd(cluster.run("volume attach db --host host0")["nbd_uri"]).pwrite(data, MIB)
    uri = cluster.run("volume migrate db --to host9")["nbd_uri"]
    wait_until(lambda: count_members(cluster, "db")
               == {("zone1", "full"): 3, ("zone1", "spare"): 2})
    cluster.kill(*(f"host{index}" for index in range(5)))
    handle = connect_nbd(uri)
    handle.pwrite(data, 0)
    assert handle.pread(2 * MIB, 0) == 2 * data


@pytest.mark.cluster(nodes=6, zones=3)
def test_spread_volume_survives_the_loss_of_a_zone(cluster):
    assert cluster.run("volume create log --size 1MiB --zones spread")["zones"] == "spread"
    assert cluster.run("volume create db --size 16MiB --host host0")["zones"] == "follow"
    data = bytes(range(256)) * 16
    connect_nbd(cluster.run("volume attach db --host host0")["nbd_uri"]).pwrite(data, 0)
    with pytest.raises(CommandError, match="follow,spread"):
        cluster.run("volume place db --zones all")
    assert cluster.run("volume place db --zones spread")["zones"] == "spread"

    def is_spread(name):
        counts = count_members(cluster, name)
        return (counts.total() == len(counts) == 5
                and all(counts[f"zone{index}", "full"] for index in range(3)))

    assert is_spread("log")
    wait_until(lambda: is_spread("db"))
    cluster.kill("host0", "host1")
    handle = connect_nbd(cluster.run("volume attach db --host host2 --force")["nbd_uri"])
    handle.pwrite(data, len(data))
    assert handle.pread(2 * len(data), 0) == 2 * data
