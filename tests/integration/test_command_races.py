"""A command is authorized against, and reports, the owner on which it acts."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until

# Within the second for which a command waits for a silent destination.
COMMAND_OFFSET_S = 0.4
# By then, a destination's probe of the members has ended.
PROBE_TIMEOUT_S = 2


def test_only_one_of_two_hypervisors_fences_a_stopped_owner(cluster):
    volume = create_filled_guest(cluster, MIB).volume
    hosts = volume.get_remote_hosts()
    destination = volume.get_hosts_without_copy()[0]
    volume.prepare_migration(destination)
    cluster.terminate("host0")
    wait_until(lambda: not cluster.get_host("host0")["is_up"])
    cluster.run(f"dev pause {destination}")
    hypervisor = Cluster(cluster.directory / "clients" / "hypervisor")
    commands = []
    with ThreadPoolExecutor() as executor:
        for host in hosts:
            commands.append(
                executor.submit(hypervisor.run, f"volume attach db --host {host} --force"))
            time.sleep(COMMAND_OFFSET_S)
    assert [command.exception() for command in commands].count(None) == 1


def test_former_owner_cannot_take_a_volume_back_before_its_migration_is_recorded():
    with create_deployment() as deployment, ThreadPoolExecutor() as executor:
        start_cluster(deployment)
        guest = create_filled_guest(deployment.administrator, MIB)
        guest.volume.wait_until_converged()
        deployment.pause("etcd0")
        guest.connect(guest.volume.migrate("host1"))
        command = executor.submit(deployment.get_machine("host0").run,
                                  "volume migrate db --to host0")
        time.sleep(COMMAND_OFFSET_S)
        deployment.resume("etcd0")
        with pytest.raises(CommandError, match="not handed to"):
            command.result()
        guest.write()


def test_failed_direct_migration_names_both_possible_owners(cluster, firewall):
    volume = create_filled_guest(cluster, MIB).volume
    volume.wait_until_converged()
    destination = volume.get_hosts_without_copy()[0]
    members = sorted(set(cluster.get_host_names()) - {"host0", destination})
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        stack.enter_context(firewall.separate_processes(["host0", destination], ["etcd"]))
        # The destination probes the members, and loses them before its request reaches the source.
        with firewall.block_links([(destination, "host0")]):
            command = executor.submit(volume.migrate, destination)
            time.sleep(PROBE_TIMEOUT_S)
            stack.enter_context(firewall.separate_processes([destination], members))
        with pytest.raises(CommandError, match=f"may be on host 'host0' or '{destination}'"):
            command.result()
        status = volume.get_status()
        assert (status["owner"], status["migration_destination"]) == ("host0", destination)
    volume.wait_for_status(lambda status: status["migration_destination"] is None, "one owner")


def test_migration_is_not_resent_after_its_leader_has_hung():
    with create_deployment() as deployment, ThreadPoolExecutor() as executor:
        start_cluster(deployment, placement_count=2)
        volume = create_filled_guest(deployment.administrator, MIB).volume
        volume.prepare_migration("host1")
        (leader,) = (name for name in ("placement0", "placement1")
                     if "is the leader" in deployment.read_log(name))
        deployment.pause("host0")  # The destination takes over, and replies after the lease wait.
        command = executor.submit(volume.migrate, "host1")
        wait_until(lambda: "claimed epoch" in deployment.read_log("host1"))
        deployment.pause(leader)
        deployment.resume("host0")
        with pytest.raises(CommandError, match="may have been applied"):
            command.result()
        deployment.resume(leader)
