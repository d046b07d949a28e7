"""Open bugs of the recovery of the metadata."""

import pytest

from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd,
                                                     stop_two_members_and_wipe_another_host)
from tests.support.cluster import MIB
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=3)


def recover_after_unseen_command(cluster, verb, options=""):
    """Runs the command on a detached volume while its hosts are down, and then loses etcd."""
    volume = create_filled_guest(cluster, 4 * MIB).volume
    volume.run("detach")
    hosts = list_member_hosts(volume)
    cluster.kill(*hosts)
    volume.run(verb, options)
    replace_etcd(cluster)
    return recover_metadata(cluster, started_hosts=hosts)


def test_recovery_keeps_an_acknowledged_resize(cluster):
    recover_after_unseen_command(cluster, "resize", "--size 8MiB")
    size_bytes = cluster.run("volume show db")["size_bytes"]
    with expect_bug("W23"):
        assert size_bytes == 8 * MIB


def test_recovery_keeps_an_acknowledged_deletion(cluster):
    report = recover_after_unseen_command(cluster, "delete")
    with expect_bug("W22"):
        assert report["volume_count"] == 0


@pytest.mark.cluster(nodes=6)
def test_hosts_removed_since_the_backup_are_not_absent(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    cluster.run(f"metadata backup {tmp_path}/backup")
    removed_hosts = set(cluster.get_host_names()) - set(list_member_hosts(guest.volume))
    for host in removed_hosts:
        cluster.run(f"host remove {host}")
        cluster.kill(host)
    guest.volume.wait_until_converged()
    lost_host = guest.volume.get_remote_hosts()[0]
    replace_etcd(cluster)
    cluster.kill(lost_host)
    report = recover_metadata(cluster, [lost_host, *removed_hosts],
                              options=f"--backup {tmp_path}/backup")
    with expect_bug("G52"):
        assert (report["unsurveyed_hosts"], report["unproven_volumes"]) == ([lost_host], [])


@pytest.mark.cluster(nodes=5)
def test_store_replaced_before_the_loss_of_etcd_proves_nothing_without_a_backup(cluster):
    lost_hosts, wiped_host = stop_two_members_and_wipe_another_host(cluster)
    cluster.restart(wiped_host)
    wait_until((cluster.get_data_directory(wiped_host) / "watermark-revision").exists,
               description="the label of the new store")
    replace_etcd(cluster)
    report = recover_metadata(cluster, lost_hosts)
    with expect_bug("L57"):
        assert [entry["may_lack_later_writes"] for entry in report["unproven_volumes"]] == [True]
