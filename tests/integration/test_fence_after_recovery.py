"""`host fence` after a recovery that has omitted a volume whose owner has restarted."""

import pytest

from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd)
from tests.support.cluster import MIB, CommandError
from tests.support.guest import Guest
from tests.support.volume import Volume

pytestmark = pytest.mark.cluster(nodes=6)


@pytest.fixture
def guest(cluster):
    """It is on host0, which has no member, and whose daemon is killed before etcd is lost."""
    cluster.run("host drain host0")
    omitted_guest = Guest(Volume(cluster, "db", MIB, "host1"))
    omitted_guest.fill()
    omitted_guest.absent_hosts = list_member_hosts(omitted_guest.volume)
    assert "host0" not in omitted_guest.absent_hosts
    cluster.kill("etcd", "host0", *omitted_guest.absent_hosts)
    replace_etcd(cluster)
    report = recover_metadata(cluster, omitted_guest.absent_hosts, started_hosts=["host0"])
    assert report["volume_count"] == 0
    return omitted_guest


def assert_fence_fails(cluster):
    with pytest.raises(CommandError, match="volumes that etcd does not list"):
        cluster.run("host fence host0 --force")


def test_fence_fails_until_a_recovery_restores_the_volume(cluster, guest):
    assert_fence_fails(cluster)
    recover_metadata(cluster, guest.absent_hosts)
    assert_fence_fails(cluster)
    recover_metadata(cluster, started_hosts=guest.absent_hosts)
    assert cluster.run("host fence host0 --force")["detached_volumes"] == ["db"]
    guest.connect(guest.volume.attach("host1"))
    guest.check_content()


def test_fence_succeeds_once_the_absent_hosts_are_removed(cluster, guest):
    assert_fence_fails(cluster)
    for host in guest.absent_hosts:
        cluster.run(f"host remove {host}")
    recover_metadata(cluster, removed_hosts=guest.absent_hosts)
    assert cluster.run("host fence host0 --force")["detached_volumes"] == []
