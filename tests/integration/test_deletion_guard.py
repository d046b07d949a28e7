"""`volume delete` needs evidence that no guest can use the volume."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until


def test_forced_deletion_is_refused_while_the_hosts_are_silent(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    with firewall.separate_processes(["placement"], cluster.get_host_names()):
        wait_until(lambda: cluster.run("status")["up_host_count"] == 0)
        with pytest.raises(CommandError, match="may be served by host 'host0'"):
            guest.volume.run("delete", "--force")
    guest.write()
    guest.check_content()


def test_forced_deletion_is_refused_while_a_direct_successor_is_unrecorded(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    with firewall.separate_processes(["host0", "host4"], ["etcd"]):
        guest.connect(guest.volume.migrate("host4"))
        cluster.restart("placement")  # Only the leader knew the destination.
        cluster.wait_for_leader()
        with pytest.raises(CommandError, match="served by host"):
            guest.volume.run("delete", "--force")
    guest.check_content()


def test_deletion_waits_for_members_that_restart(cluster):
    volume = create_filled_guest(cluster, MIB).volume
    volume.run("detach")
    hosts = cluster.get_host_names()
    cluster.kill(*hosts)
    with ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        deletion = executor.submit(volume.run, "delete")
        assert not wait([deletion], timeout=1).done
        list(executor.map(cluster.restart, hosts[:3]))
        cluster.restart(*hosts[3:])
        # The command repeats its request for 10 s, which a restart on busy cores can exceed.
        if time.monotonic() - start_time > 8 and deletion.exception() is not None:
            deletion = executor.submit(volume.run, "delete")
        deletion.result()
    assert not cluster.run("volume list")["volumes"]


def test_deletion_is_refused_while_a_fence_has_not_finished(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    hosts = volume.wait_until_converged()["replica_hosts"]
    with ThreadPoolExecutor() as executor, firewall.separate_processes(hosts):
        wait_until(lambda: cluster.run("status")["up_host_count"] == 2)
        executor.submit(cluster.run, "host fence host0")
        wait_until(lambda: not cluster.get_host("host0")["attached_volumes"])
        for options in ("", "--force"):
            with pytest.raises(CommandError, match="may be served by host 'host0'"):
                volume.run("delete", options)
        guest.write()


@pytest.mark.parametrize("declaration", ["salvage", "removal"])
def test_volume_on_silent_hosts_is_deleted_once_the_operator_has_given_them_up(
        cluster, tmp_path, declaration):
    volume = create_filled_guest(cluster, MIB).volume
    volume.wait_until_converged()
    survivor = volume.get_remote_hosts()[0]
    lost_hosts = {member["host"] for member in volume.get_status()["members"]} - {survivor}
    cluster.kill(*lost_hosts)
    with pytest.raises(CommandError, match="first salvage the volume"):
        volume.run("delete", "--force")

    commands = {"salvage": [f"volume salvage db --output {tmp_path}/db.raw"],
                "removal": [f"host remove {host} --timeout 1" for host in lost_hosts]}
    for command in commands[declaration]:
        with suppress(CommandError):  # The salvage is incomplete, and the hosts still have members.
            cluster.run(command)
    volume.run("delete", "--force")
