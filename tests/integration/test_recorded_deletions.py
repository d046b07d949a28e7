"""Deletions of volumes across recoveries of the metadata."""

import pytest

from tests.integration.test_changes_before_recovery import (create_detached_volume,
                                                            start_with_new_store)
from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd)
from tests.integration.test_salvage import run_incomplete_salvage
from tests.support.cluster import MIB
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import create_filled_guest


@pytest.mark.cluster(nodes=8, replacement_delay=600)
def test_forced_deletion_without_any_member_outlasts_etcd_and_two_hosts(cluster):
    volume = create_detached_volume(cluster)
    member_hosts = list_member_hosts(volume)
    cluster.kill(*member_hosts)
    volume.run("delete", "--force")
    lost_hosts = sorted(set(cluster.get_host_names()) - set(member_hosts))[:2]
    cluster.kill(*lost_hosts)
    replace_etcd(cluster)
    report = recover_metadata(cluster, lost_hosts, started_hosts=member_hosts)
    assert (report["volume_count"], report["deleted_volumes"]) == (0, ["db"])
    for host in member_hosts:
        cluster.wait_until_empty(host)


@pytest.mark.cluster(nodes=3, replacement_delay=600)
@pytest.mark.parametrize("recovery_count", [0, 2])
def test_host_that_returns_after_a_forced_deletion_records_it(cluster, recovery_count):
    guest = create_filled_guest(cluster, MIB)
    for _ in range(recovery_count):
        recover_metadata(cluster)
        guest.write()
    guest.volume.run("detach")
    cluster.kill(*cluster.get_host_names())
    guest.volume.run("delete", "--force")
    cluster.restart("host0")
    cluster.wait_until_empty("host0")
    cluster.run("dev wipe host1")
    start_with_new_store(cluster, "host1")
    replace_etcd(cluster)
    assert recover_metadata(cluster, started_hosts=["host2"])["volume_count"] == 0
    cluster.wait_until_empty("host2")


@pytest.mark.cluster(nodes=8, replacement_delay=600)
def test_deletion_does_not_apply_to_a_generation_with_the_same_number(cluster):
    """One group of hosts deletes the volume. The other one later restores it and writes to it."""
    guest = create_filled_guest(cluster, MIB)
    guest.volume.run("detach")
    hosts = set(cluster.get_host_names())
    second_group = set(list_member_hosts(guest.volume, "full"))
    first_group = hosts - second_group
    cluster.kill(*second_group)
    replace_etcd(cluster)
    # Gives the record a higher revision than the second group will reach.
    for _ in range(100):
        run_dev_etcdctl(cluster, "administrator", "put /remora/v1/counter 1").check_returncode()
    first_report = recover_metadata(cluster, second_group)
    run_incomplete_salvage(guest.volume, f"--output {cluster.directory}/db.raw")
    guest.volume.run("delete", "--force")
    cluster.kill("placement", *first_group)
    replace_etcd(cluster)
    second_report = recover_metadata(cluster, first_group, ["placement", *second_group])
    assert second_report["generation"] == first_report["generation"]
    guest.connect(guest.volume.attach("host0"))
    guest.write()

    report = recover_metadata(cluster, started_hosts=first_group)
    assert (report["volume_count"], report["deleted_volumes"]) == (1, [])
    guest.write()
    guest.check_content()
