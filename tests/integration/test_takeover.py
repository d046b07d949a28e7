"""Changes of owner that meet lost hosts, restarts and late commands."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.guest import assert_fenced, connect_nbd, create_filled_guest
from tests.support.waiting import wait_until

# Long enough for a command that was wrongly kept to take effect. A shorter one only misses faults.
LATE_EFFECT_WAIT_S = 3


def wipe_hosts(cluster, hosts):
    cluster.kill(*hosts)
    for host in hosts:
        cluster.run(f"dev wipe {host}")
    cluster.restart(*hosts)


@pytest.mark.cluster(nodes=7)
def test_two_hosts_are_destroyed_whenever_three_copies_are_reported(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    volume = guest.volume
    spare = next(member["host"] for member in volume.wait_until_converged()["members"]
                 if member["role"] == "spare")
    cluster.kill(spare)
    guest.write()
    status = volume.wait_for_status(lambda status: status["min_durable_copies"] == 3, "3 copies")
    survivor = volume.get_remote_hosts()[0]
    wipe_hosts(cluster, sorted(set(status["replica_hosts"]) - {survivor}))
    guest.connect(volume.attach(survivor, is_forced=True))
    guest.check_content()
    guest.write()


@pytest.mark.sanitized
@pytest.mark.parametrize("is_killed", [False, True])
def test_preparation_survives_a_restart_of_the_source(cluster, is_killed):
    guest = create_filled_guest(cluster, 4 * MIB)
    source_uri = guest.uri
    guest.connect(guest.volume.prepare_migration("host4"))
    if is_killed:
        cluster.kill("host0")
    cluster.restart("host0")
    source = connect_nbd(source_uri)
    source.pwrite(bytes(guest.expected[:512]), 0)
    guest.check_content()
    guest.write()
    assert guest.volume.get_status()["owner"] == "host4"
    assert_fenced(source, source_uri)
    guest.check_content()


def test_migration_from_a_dead_source_is_aborted_once_it_returns(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    guest.volume.prepare_migration("host4")
    cluster.kill("host0")
    guest.volume.migrate("host4")
    cluster.restart("host0")
    guest.volume.run("abort-migration")
    guest.connect(guest.uri)
    guest.write()
    guest.check_content()
    assert guest.volume.get_status()["owner"] == "host0"


def pause_placement_during_command(cluster, client, verb, options=""):
    """The command waits a second for a paused destination, and then fails. Returns the volume's
    guest and the destination's URI. An attempt that misses that second is repeated.
    """
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    for index in range(20):
        wait_until(lambda: cluster.run("status")["up_host_count"] == 5)
        guest = create_filled_guest(cluster, MIB, f"db{index}")
        uri = guest.volume.prepare_migration("host4")
        start_time = time.monotonic()
        os.kill(pids["host4"], signal.SIGSTOP)
        with ThreadPoolExecutor() as executor:
            command = executor.submit(client.run, f"volume {verb} db{index} {options}")
            time.sleep(0.6)
            os.kill(pids["placement"], signal.SIGSTOP)
            elapsed_s = time.monotonic() - start_time
            os.kill(pids["host4"], signal.SIGCONT)
        if elapsed_s < 0.9 and "may have been applied" in str(command.exception()):
            return guest, uri
        os.kill(pids["placement"], signal.SIGCONT)
        cluster.wait_for_leader()
    pytest.fail(f"no pause within the command: {elapsed_s=}, error={command.exception()}")


@pytest.mark.parametrize("switches_over", [False, True])
@pytest.mark.parametrize("verb, options", [("detach", ""), ("attach", "--host host1 --force")])
def test_command_that_failed_in_a_paused_placement_service_has_no_effect(cluster, verb, options,
                                                                         switches_over):
    guest, destination_uri = pause_placement_during_command(cluster, cluster, verb, options)
    if switches_over:
        guest.connect(destination_uri)
    guest.write()
    cluster.run("dev resume placement")
    time.sleep(LATE_EFFECT_WAIT_S)
    guest.write()
    guest.check_content()


def test_hypervisor_command_that_failed_during_its_authorization_has_no_effect(cluster):
    hypervisor = Cluster(cluster.directory / "clients" / "hypervisor")
    guest, _ = pause_placement_during_command(cluster, hypervisor, "detach")
    cluster.run("dev resume placement")
    time.sleep(LATE_EFFECT_WAIT_S)
    guest.write()


@pytest.mark.parametrize("verb, options, host", [
    ("detach", "", "host0"), ("attach", "--host host1 --force", "host1"),
    ("migrate", "--to host1", "host1")])
def test_command_that_failed_on_a_paused_host_has_no_effect(cluster, verb, options, host):
    guest = create_filled_guest(cluster, MIB)
    cluster.run(f"dev pause {host}")
    with pytest.raises(CommandError):
        guest.volume.run(verb, options)
    cluster.run(f"dev resume {host}")
    time.sleep(LATE_EFFECT_WAIT_S)
    guest.write()
    assert guest.volume.get_status()["owner"] == "host0"


@pytest.mark.parametrize("is_source_killed", [False, True])
def test_fence_includes_an_unrecorded_destination_after_a_placement_restart(cluster, firewall,
                                                                            is_source_killed):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    with firewall.separate_processes(["host0", "host4"], ["etcd"]):
        guest.connect(guest.volume.migrate("host4"))
        guest.write()
        if is_source_killed:
            cluster.kill("host0")
        cluster.restart("placement")
        assert cluster.run("host fence host4 --force")["detached_volumes"] == ["db"]
    assert_fenced(guest.handle, guest.uri)


def test_fence_uses_a_member_that_reaches_etcd(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    with firewall.separate_processes([min(guest.volume.get_remote_hosts())], ["etcd"]):
        cluster.kill("host0")
        assert cluster.run("host fence host0 --force")["detached_volumes"] == ["db"]
