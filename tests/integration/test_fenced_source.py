"""The fence of a migration's source ends its right to the volume, and spares the destination."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import nbd
import pytest

from tests.integration.test_salvage import kill_hosts
from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest, is_command_complete
from tests.support.processes import pause_process
from tests.support.vhost_user import VhostUserClient
from tests.support.volume import Volume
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
    pause_process(source_process_id)
    assert cluster.run("host fence host0 --force")["detached_volumes"] == ["db"]


@pytest.mark.parametrize("restarts_source", [False, True])
def test_fence_of_the_source_spares_a_destination_that_is_not_recorded(cluster, firewall,
                                                                       restarts_source):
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
        assert cluster.run("host fence host0 --force")["detached_volumes"] == []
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
    assert detached_volumes == []
    guest.write()
    guest.check_content()


def test_fence_of_the_source_spares_a_guest_that_waits_for_the_release(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.connect(guest.volume.prepare_migration("host4"))
    cluster.run("dev pause host0")
    cookie = guest.handle.aio_pwrite(bytes(guest.expected[:4096]), 0)
    assert cluster.run("host fence host0 --force")["detached_volumes"] == []
    wait_until(lambda: is_command_complete(guest.handle, cookie))
    cluster.run("dev resume host0")
    guest.check_content()


@pytest.fixture
def restarted_guest(cluster, firewall, is_prepared):
    """Has written on host4, which restarted before it recorded the switchover. host0 is down."""
    guest = create_filled_guest(cluster, MIB)
    if is_prepared:
        guest.volume.prepare_migration("host4")
    with firewall.separate_processes(["host0", "host4"], ["etcd"]):
        guest.connect(guest.volume.migrate("host4"))
        guest.write()
        kill_hosts(cluster, "host0", "host4")
        cluster.restart("etcd")  # It would receive a retransmission from the closed socket.
    cluster.restart("host4")
    cluster.wait_for_leader()
    wait_until(lambda: cluster.get_host("host4")["is_up"])
    return guest


@pytest.mark.parametrize("is_prepared", [True, False])
def test_fence_of_the_source_finishes_a_restarted_destinations_switchover(cluster, restarted_guest,
                                                                          is_prepared):
    detached_volumes = cluster.run("host fence host0")["detached_volumes"]
    assert detached_volumes == []
    restarted_guest.connect(restarted_guest.uri)
    restarted_guest.check_content()
    restarted_guest.write()
    assert restarted_guest.volume.get_status()["owner"] == "host4"


@pytest.mark.parametrize("is_prepared", [True, False])
def test_restarted_destination_reads_without_its_source(restarted_guest):
    restarted_guest.volume.wait_for_status(lambda status: status["owner"] == "host4", "the deputy")
    restarted_guest.connect(restarted_guest.uri)
    cookie = restarted_guest.handle.aio_pread(nbd.Buffer(4096), 0)
    wait_until(lambda: is_command_complete(restarted_guest.handle, cookie))


def test_fence_does_not_take_the_sources_writes_for_the_destinations(cluster, firewall):
    volume = Volume(cluster, "db", MIB)
    source = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    source.start_ring()
    source.write(0, bytes(4096))
    socket_path = volume.run("prepare-migration", "--to host4")["vhost_user_socket"]
    source.stop_ring()
    with closing(VhostUserClient(socket_path)) as destination:
        destination.start_ring()
        volume.wait_for_status(lambda status: status["owner"] == "host4", "the switchover")
    with (closing(source), firewall.separate_processes(["placement"], ["host4"]),
          ThreadPoolExecutor() as executor):
        fence = executor.submit(cluster.run, "host fence host0 --force")
        time.sleep(0.4)  # Within the timeout of the command's call to host4.
        with suppress(AssertionError, OSError):  # A command that starts later fences this guest.
            source.start_ring()
            for _ in range(3):
                source.write(0, bytes(4096))
        assert fence.exception() or volume.get_status()["owner"] != "host0"
