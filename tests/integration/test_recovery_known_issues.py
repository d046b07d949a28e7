"""Open bugs of the recovery of the metadata."""

import pytest

from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd)
from tests.support.cluster import MIB
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug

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
