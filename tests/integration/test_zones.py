import collections
import time

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.etcd import wait_until_unowned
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


def create_image(cluster, data):
    cluster.run("volume create image --size 1MiB --host host0")
    connect_nbd(cluster.run("volume attach image --host host0")["nbd_uri"]).pwrite(data, 0)
    cluster.run("snapshot create image@v1")
    cluster.run("volume detach image --force")
    wait_until_unowned(cluster, "image")


def get_summary(cluster, name):
    return next(entry for entry in cluster.run("volume list")["volumes"] if entry["name"] == name)


@pytest.mark.cluster(nodes=9, zones=3)
def test_clone_survives_the_loss_of_the_zone_of_its_image(cluster):
    data = bytes(range(256)) * 16
    create_image(cluster, data)
    cluster.run("copies pause")
    cluster.run("volume clone image@v1 vm --host host1 --zones spread")
    wait_until(lambda: any("image@v1 has all copies in one zone" in condition["message"]
                           for condition in cluster.run("status")["conditions"]))
    cluster.run("copies resume")
    wait_until(lambda: cluster.run("status")["health"] == "ok")
    cluster.kill("host0", "host1", "host2")
    assert connect_nbd(cluster.run("volume attach vm --host host3")["nbd_uri"]).pread(
        len(data), 0) == data


@pytest.mark.cluster(nodes=10, zones=2)
def test_clone_shows_the_copies_of_its_weakest_layer(cluster):
    create_image(cluster, bytes(range(256)) * 16)
    cluster.run("volume clone image@v1 vm --host host9")
    wait_until(lambda: count_members(cluster, "image")["zone1", "full"] == 1
               and count_members(cluster, "image").total() == 5)
    hosts = set(get_summary(cluster, "image")["replica_hosts"]) & {f"host{i}" for i in range(5)}
    cluster.kill(*hosts)
    wait_until(lambda: get_summary(cluster, "vm")["online_copies"] == 1)
    assert any("image@v1 has 1 of 3 copies online" in condition["message"]
               for condition in cluster.run("status")["conditions"])
    wait_until(lambda: cluster.run("volume show vm")["min_durable_copies"] == 1)


@pytest.mark.cluster(nodes=6, zones=2, replacement_delay=3)
def test_spread_volume_writes_in_one_zone_once_the_other_is_replaced(cluster):
    cluster.run("volume create db --size 1MiB --host host0 --zones spread")
    handle = connect_nbd(cluster.run("volume attach db --host host0")["nbd_uri"])
    handle.pwrite(bytes(4096), 0)
    assert count_members(cluster, "db")["zone0", "spare"] == 1
    cluster.kill("host3", "host4", "host5")
    handle.pwrite(b"x" * 4096, 0)
    assert count_members(cluster, "db") == {("zone0", "full"): 3}
    assert cluster.run("status")["health"] != "ok"


@pytest.mark.cluster(nodes=10, zones=2)
def test_parent_survives_the_loss_of_the_zone_of_its_clone(cluster):
    create_image(cluster, bytes(range(256)) * 16)
    handle = connect_nbd(cluster.run("volume attach image --host host0")["nbd_uri"])
    cluster.run("volume clone image@v1 vm --host host9")
    wait_until(lambda: count_members(cluster, "image") == {
        ("zone0", "full"): 2, ("zone0", "spare"): 1, ("zone1", "full"): 1, ("zone1", "spare"): 1})
    cluster.kill(*(f"host{index}" for index in range(5, 10)))
    handle.pwrite(b"x" * 4096, 0)
    assert handle.pread(4096, 0) == b"x" * 4096


@pytest.mark.cluster(nodes=10, zones=2, replacement_delay=15)
def test_spread_volume_restarts_after_the_loss_of_a_zone(cluster):
    cluster.run("volume create db --size 1MiB --host host0 --zones spread")
    uri = cluster.run("volume attach db --host host0")["nbd_uri"]
    connect_nbd(uri).pwrite(b"x" * 4096, 0)
    zone_hosts = {f"host{index}" for index in range(5, 10)}
    member_hosts = zone_hosts & {member["host"]
                                 for member in cluster.run("volume show db")["members"]}
    assert len(member_hosts) == 2
    # A paused host counts as up until its poll times out.
    for host in zone_hosts - member_hosts:
        cluster.pause(host)
    cluster.kill(*member_hosts)
    wait_until(lambda: sum(not host["is_up"] for host in cluster.run("host list")["hosts"]) == 5)
    cluster.kill("host0", *(zone_hosts - member_hosts))
    cluster.restart("host0")
    wait_until(lambda: count_members(cluster, "db")
               == {("zone0", "full"): 3, ("zone0", "spare"): 2})
    handle = connect_nbd(uri)
    handle.pwrite(b"y" * 4096, 4096)
    assert handle.pread(8192, 0) == b"x" * 4096 + b"y" * 4096


@pytest.mark.cluster(nodes=10, zones=2, replacement_delay=30)
def test_spread_volume_restarts_after_spares_were_added_behind_a_partition(cluster, firewall):
    cluster.run("volume create db --size 1MiB --host host0 --zones spread")
    uri = cluster.run("volume attach db --host host0")["nbd_uri"]
    connect_nbd(uri).pwrite(b"x" * 4096, 0)
    zone_hosts = [f"host{index}" for index in range(5, 10)]
    with firewall.separate_processes(["host0"], zone_hosts):
        wait_until(lambda: count_members(cluster, "db")["zone1", "spare"] == 4)
        time.sleep(12)  # Exceeds the timeout of a heartbeat and the delay of an exclusion.
        cluster.kill("host0", *zone_hosts)
    cluster.restart("host0")
    wait_until(lambda: count_members(cluster, "db")
               == {("zone0", "full"): 3, ("zone0", "spare"): 2})
    assert connect_nbd(uri).pread(4096, 0) == b"x" * 4096
