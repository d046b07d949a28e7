"""A maintenance request arrives before the owner has declared a silent member failed."""

import time

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import enable_disk_faults, inject_disk_fault, wait_for_disk_fault
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until


def request_grant(cluster, host):
    try:
        cluster.run(f"host maintenance {host} --timeout 1")
    except CommandError:
        return False
    return True


@pytest.mark.cluster(nodes=5)
@pytest.mark.parametrize("fault", ["partition", "hung"])
def test_copy_that_lacks_acknowledged_writes_blocks_a_grant(cluster, firewall, fault):
    enable_disk_faults(cluster)
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    rebooted_host, silent_host = set(cluster.get_host_names()) - {
        "host0", *guest.volume.get_hosts_without_copy()}
    with (firewall.separate_processes(["host0"], [silent_host]) if fault == "partition"
          else inject_disk_fault(cluster, silent_host, fault)):
        if fault == "hung":
            wait_for_disk_fault(cluster, silent_host)
        guest.write()
        assert not request_grant(cluster, rebooted_host)
    wait_until(lambda: request_grant(cluster, rebooted_host))


@pytest.mark.cluster(nodes=4)
@pytest.mark.parametrize("state", ["attached", "detached"])
def test_hung_device_of_an_idle_copy_blocks_a_grant(cluster, state):
    enable_disk_faults(cluster)
    volume = create_filled_guest(cluster, MIB).volume
    volume.wait_until_converged()
    rebooted_host, hung_host = volume.get_remote_hosts()
    if state == "detached":
        cluster.run(f"volume detach {volume.name} --force")
    wait_until(lambda: request_grant(cluster, rebooted_host))
    time.sleep(3)  # A write that follows the fault would reveal it without a probe.
    with inject_disk_fault(cluster, hung_host, "hung"):
        wait_for_disk_fault(cluster, hung_host)
        assert not request_grant(cluster, rebooted_host)
    wait_until(lambda: request_grant(cluster, rebooted_host))
