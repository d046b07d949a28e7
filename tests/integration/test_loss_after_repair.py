"""Two hosts and etcd are lost after a repair, while the dead member is still listed."""

import time

import pytest

from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd)
from tests.support.cluster import MIB
from tests.support.guest import create_filled_guest
from tests.support.monitoring import Metrics
from tests.support.waiting import wait_until

VOLUME_BYTES = 8 * MIB


def repair_without_removal(cluster, volume, dead_host):
    """Leaves the placement service stopped, which would remove the dead member."""
    cluster.kill(dead_host)
    (target_host,) = wait_until(lambda: list_member_hosts(volume, "incoming"),
                                description="the repair")
    cluster.kill("placement")
    wait_until(lambda: Metrics(cluster, target_host).get_values("copy_received_bytes_total"),
               lambda values: sum(values) >= VOLUME_BYTES, "the end of the copy")
    time.sleep(1)  # Four heartbeats, which make the coverage durable.


@pytest.mark.parametrize("host_count", [
    pytest.param(count, marks=pytest.mark.cluster(nodes=count, replacement_delay=5,
                                                  copy_rate="2MiB")) for count in (4, 5, 7)])
def test_volume_needs_no_salvage(cluster, host_count):
    guest = create_filled_guest(cluster, VOLUME_BYTES)
    volume = guest.volume
    volume.wait_until_converged()
    volume.wait_for_trimmed_spare()
    dead_host, other_host = volume.get_remote_hosts()
    repair_without_removal(cluster, volume, dead_host)
    destroyed_hosts = ["host0", other_host]
    cluster.kill(*destroyed_hosts)
    for host in destroyed_hosts:
        cluster.run(f"dev wipe {host}")
    replace_etcd(cluster)
    # The three unseen hosts may have changed the owner, which only the operator can rule out.
    report = recover_metadata(cluster, [dead_host], ["placement", *destroyed_hosts],
                              "--accept-unproven db")
    assert (report["host_count"], report["unproven_volumes"]) == (host_count - 1, [])
    guest.connect(volume.attach("host0", is_forced=True))
    guest.check_content()
    guest.write()
    volume.wait_until_converged(excluded_host=dead_host)
