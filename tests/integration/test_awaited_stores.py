"""A power loss of all hosts, after which the spare is empty and some disks are unreadable."""

import re

import pytest

from tests.integration.test_devices import wait_for_failure
from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import enable_disk_faults, inject_disk_fault
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=4)


def stop_all_hosts_and_wipe_spare(cluster):
    enable_disk_faults(cluster)
    wait_until(lambda: all(host["is_up"] and host["capacity_bytes"]
                           for host in cluster.run("host list")["hosts"]))
    guest = create_filled_guest(cluster, MIB)
    remote_hosts = guest.volume.get_remote_hosts()
    spare_host, = guest.volume.get_hosts_without_copy()
    cluster.kill(*cluster.get_host_names())
    cluster.run(f"dev wipe {spare_host}")
    return guest, remote_hosts


def wait_for_suggested_command(cluster, host):
    wait_for_failure(cluster, host, "cannot read")
    return wait_until(
        lambda: re.search(f"`remora (host discard-store {host} [0-9a-f]{{16}})`",
                          cluster.run_as_text("status")), description="the awaited store")[1]


def test_command_from_status_ends_the_wait_for_good(cluster):
    guest, (host, _) = stop_all_hosts_and_wipe_spare(cluster)
    with inject_disk_fault(cluster, host, "failed"):
        cluster.restart(*cluster.get_host_names())
        command = wait_for_suggested_command(cluster, host)
        cluster.run(command)
        guest.connect(guest.uri)
        guest.check_content()
        guest.fill()
    cluster.restart(host)
    wait_until(
        lambda: cluster.get_host(host)["stores"],
        lambda stores: stores and not stores[0]["failure"] and stores[0]["id"] not in command,
        "a new store")
    guest.volume.wait_until_converged()
    guest.check_content()


def test_store_is_not_discarded_if_the_others_may_lack_a_write(cluster):
    guest, (first_host, second_host) = stop_all_hosts_and_wipe_spare(cluster)
    with (inject_disk_fault(cluster, first_host, "failed"),
          inject_disk_fault(cluster, second_host, "failed")):
        cluster.restart(*cluster.get_host_names())
        with pytest.raises(CommandError, match="--force"):
            cluster.run(wait_for_suggested_command(cluster, first_host))
    cluster.restart(first_host, second_host)
    guest.connect(guest.uri)
    guest.check_content()
