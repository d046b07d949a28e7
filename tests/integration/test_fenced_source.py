"""A fence includes the right of a migration's source to take its volume back (L53)."""

import os
import signal
from contextlib import ExitStack

import pytest

from tests.integration.test_salvage import kill_hosts
from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until


@pytest.fixture
def migrated_guest(cluster):
    """Has moved from host0 to host4, and has not written there."""
    guest = create_filled_guest(cluster, MIB)
    guest.connect(guest.volume.migrate("host4"))
    guest.volume.wait_until_converged()
    return guest


@pytest.mark.parametrize("command",
                         ["host fence host0 --force", "volume attach db --host host4 --force"])
def test_fenced_source_cannot_take_its_volume_back(cluster, migrated_guest, command):
    cluster.run(command)
    with pytest.raises(CommandError, match="has no migration to abort"):
        migrated_guest.volume.run("abort-migration")
    migrated_guest.write()


def test_fence_of_the_source_fails_while_an_unwritten_destination_is_down(cluster, migrated_guest):
    kill_hosts(cluster, "host0", "host4")
    with pytest.raises(CommandError, match="may still take the volume back from host 'host4'"):
        cluster.run("host fence host0")


def test_fence_of_the_source_needs_no_destination_that_has_written(cluster, migrated_guest):
    for _ in range(3):
        migrated_guest.write()
    kill_hosts(cluster, "host0", "host4")
    assert cluster.run("host fence host0")["detached_volumes"] == []


def test_fence_detaches_a_source_that_died_before_it_recorded_its_abort(cluster, migrated_guest):
    source_process_id = cluster.get_processes()["host0"]["pid"]
    migrated_guest.volume.run("abort-migration")
    os.kill(source_process_id, signal.SIGSTOP)
    assert cluster.run("host fence host0 --force")["detached_volumes"] == ["db"]


@pytest.mark.parametrize("restarts_source", [False, True])
def test_fence_of_the_source_spares_a_destination_that_is_not_recorded(cluster, firewall,
                                                                       restarts_source):
    """W91"""
    guest = create_filled_guest(cluster, MIB)
    guest.connect(guest.volume.prepare_migration("host4"))
    guest.check_content()
    with firewall.separate_processes(["host4"], ["etcd"]), ExitStack() as stack:
        guest.write()
        if restarts_source:  # It claims a higher epoch than the destination's, and cannot open it.
            peers = [host for host in cluster.get_host_names() if host != "host0"]
            stack.enter_context(firewall.separate_processes(["host0"], peers))
            cluster.kill("host0")
            cluster.restart("host0")
            wait_until(lambda: "claimed epoch 3" in cluster.read_log("host0"))
        with pytest.raises(CommandError, match="host4"):
            cluster.run("host fence host0 --force")
    guest.write()
    assert guest.volume.get_status()["owner"] == "host4"


def test_fence_of_the_source_spares_a_destination_that_counts_as_down(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    guest.connect(guest.volume.prepare_migration("host4"))
    guest.check_content()
    with firewall.separate_processes(["host4"], ["etcd", "placement"]):
        wait_until(lambda: not cluster.get_host("host4")["is_up"])
        guest.write()
        detached_volumes = cluster.run("host fence host0 --force")["detached_volumes"]
    with expect_bug("W91"):
        assert detached_volumes == []
