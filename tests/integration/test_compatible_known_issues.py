"""Expected failures for the known issues of a cluster that partly runs 0.4.0."""

import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from tests.integration import test_upgrade
from tests.integration.test_grant_after_missed_writes import request_grant
from tests.integration.test_lost_replies import create_proxied_client
from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd)
from tests.integration.test_upgrade import COMPATIBLE_PROGRAM, HOSTS, install_current_program
from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.disk_faults import enable_disk_faults, inject_disk_fault, wait_for_disk_fault
from tests.support.guest import Guest, create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import wait_until

cluster = test_upgrade.cluster  # This fixture starts every daemon from `old_program`.


@pytest.fixture
def old_program():
    return COMPATIBLE_PROGRAM


def upgrade_daemons(cluster, excluded_host=None):
    install_current_program(cluster)
    cluster.restart("placement", *(host for host in HOSTS if host != excluded_host))
    cluster.wait_for_leader()
    wait_until(lambda: cluster.run("status")["health"] == "ok", description="health ok")


def test_previous_client_does_not_resend_a_command_after_a_lost_reply(cluster, tmp_path):
    def is_draining():
        return cluster.get_host("host1")["is_draining"]

    def undrain_host():
        cluster.run("host undrain host1")
        states_after_undrain.append(is_draining())

    states_after_undrain = []
    upgrade_daemons(cluster)
    with (create_proxied_client(cluster, tmp_path, is_draining, undrain_host) as client,
          suppress(CommandError)):
        Cluster(client.directory, Path(COMPATIBLE_PROGRAM)).run("host drain host1")
    assert states_after_undrain == [False]
    is_drain_reapplied = is_draining()
    with expect_bug("W44"):
        assert not is_drain_reapplied


@pytest.mark.usefixtures("network_namespace")
def test_copy_that_a_previous_owner_cannot_reach_blocks_a_grant(cluster, firewall):
    upgrade_daemons(cluster, excluded_host="host0")
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    rebooted_host, partitioned_host = guest.volume.get_remote_hosts()
    with firewall.separate_processes(["host0"], [partitioned_host]):
        guest.write()
        is_granted = request_grant(cluster, rebooted_host)
    # On a slow machine, the owner's heartbeat can time out before the request arrives.
    with expect_bug("W72", is_deterministic=False):
        assert not is_granted


def test_hung_device_of_an_idle_copy_on_a_previous_host_blocks_a_grant(cluster):
    enable_disk_faults(cluster)
    volume = create_filled_guest(cluster, MIB).volume
    volume.wait_until_converged()
    rebooted_host, hung_host = volume.get_remote_hosts()
    upgrade_daemons(cluster, excluded_host=hung_host)
    wait_until(lambda: request_grant(cluster, rebooted_host))
    time.sleep(3)  # A write that follows the fault would reveal it without a probe.
    with inject_disk_fault(cluster, hung_host, "hung"):
        wait_for_disk_fault(cluster, hung_host)
        is_granted = request_grant(cluster, rebooted_host)
    with expect_bug("W72"):
        assert not is_granted


def reconnect_and_write(guest):
    with suppress(nbd.Error):
        guest.connect(guest.uri)
        guest.write()
        return True
    return False


def test_fence_fails_for_a_previous_host_that_owns_an_omitted_volume(cluster):
    upgrade_daemons(cluster, excluded_host="host0")
    cluster.run("host drain host0")
    guest = Guest(Volume(cluster, "db", MIB, "host1"))
    guest.fill()
    absent_hosts = list_member_hosts(guest.volume)
    assert "host0" not in absent_hosts
    replace_etcd(cluster)
    assert recover_metadata(cluster, absent_hosts)["volume_count"] == 0
    fence_report = None
    with suppress(CommandError):
        fence_report = cluster.run("host fence host0 --force")

    # Version 0.4.0 fails the requests of an omitted volume, until a recovery restores it.
    recover_metadata(cluster)
    wait_until(lambda: reconnect_and_write(guest), description="a write on host0")
    with expect_bug("W52"):
        assert fence_report is None, "`host fence host0` succeeded, and its guest can write again"
