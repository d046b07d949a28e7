"""Takeovers after restarts, while a member's host is down."""

import time

import pytest

from tests.integration.test_partial_recovery import list_member_hosts
from tests.integration.test_salvage import kill_hosts, run_incomplete_salvage
from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.guest import BLOCK_BYTES, create_filled_guest, run_tool
from tests.support.waiting import wait_until

REPLACEMENT_DELAY_S = 3


def simulate_reboot(cluster, hosts):
    """Gives the stopped hosts' in-memory watermarks the boot id of another kernel."""
    for host in hosts:
        for suffix in ("watermarks", "proofs"):
            with open(cluster.directory / "sockets" / host / f".{host}.{suffix}", "r+b") as file:
                file.write(b"other")


def shut_down_hosts(cluster, *hosts):
    for host in hosts:
        cluster.terminate(host)
    wait_until(cluster.get_processes,
               lambda processes: all(processes[host]["state"] == "stopped" for host in hosts),
               f"{hosts} to stop")


def expect_takeover_wait(volume, absent_host):
    wait_until(lambda: "the takeover waits" in (volume.get_status()["wait_reason"] or ""),
               description="the takeover's wait")
    time.sleep(3 * REPLACEMENT_DELAY_S)
    status = volume.cluster.run_as_text("status")
    assert f"run `remora host remove {absent_host}`" in status
    assert "loses the last acknowledged writes if" in status


def declare_host_lost(cluster, host):
    """The command itself completes only once other hosts have replaced the replicas."""
    try:
        cluster.run(f"host remove {host} --keep-credentials --timeout 1")
    except CommandError:
        assert cluster.get_host(host)["is_retiring"]


def restart_all_but_one_member(cluster, stop_hosts, is_reboot):
    """Returns the guest and the absent host, which the owner has had no time to exclude."""
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    absent_host = guest.volume.get_remote_hosts()[0]
    hosts = sorted(set(cluster.get_host_names()) - {absent_host})
    stop_hosts(cluster, *hosts)
    cluster.kill(absent_host)
    if is_reboot:
        simulate_reboot(cluster, hosts)
    cluster.restart(*hosts)
    guest.connect(guest.uri)
    return guest, absent_host


@pytest.mark.cluster(replacement_delay=600)
def test_takeover_after_a_clean_shutdown_and_reboot_does_not_wait(cluster):
    guest, _ = restart_all_but_one_member(cluster, shut_down_hosts, is_reboot=True)
    guest.check_content()
    guest.write()


@pytest.mark.cluster(replacement_delay=600)
def test_takeover_after_a_crash_of_all_daemons_does_not_wait(cluster):
    guest, _ = restart_all_but_one_member(cluster, Cluster.kill, is_reboot=False)
    guest.check_content()
    guest.write()


@pytest.mark.cluster(replacement_delay=REPLACEMENT_DELAY_S)
def test_takeover_after_a_power_loss_waits_until_the_host_is_removed(cluster):
    guest, absent_host = restart_all_but_one_member(cluster, Cluster.kill, is_reboot=True)
    expect_takeover_wait(guest.volume, absent_host)
    declare_host_lost(cluster, absent_host)
    guest.check_content()


def list_hosts_with_lost_writes(cluster):
    return [condition["host"] for condition in cluster.run("status")["conditions"]
            if condition["code"] == "writes_lost"]


def roll_back_two_members(cluster, firewall, tmp_path):
    """Returns the guest, and the stopped host that alone has its last writes."""
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    # A takeover copies an uncommitted tail record to three hosts, so the images must have none.
    cluster.reload("host0")
    volume.wait_until_converged()
    absent_host, other_host = volume.get_remote_hosts()
    rolled_back_hosts = ["host0", other_host]
    # A spare that knew the commit point would make the volume wait for the write.
    crashed_hosts = [*rolled_back_hosts, *list_member_hosts(volume, "spare")]
    # Their watermarks in etcd would expose the rollback.
    with firewall.separate_processes(rolled_back_hosts, ["etcd"]):
        for host in rolled_back_hosts:
            cluster.run(f"dev pause {host}")
            run_tool("cp", "--archive", cluster.get_data_directory(host), tmp_path / host)
            cluster.run(f"dev resume {host}")
        for spare_host in crashed_hosts[2:]:
            cluster.kill(spare_host)
        guest.write()
        guest.write()  # It carries the commit point of the first.
        shut_down_hosts(cluster, absent_host)
        cluster.kill(*rolled_back_hosts)
    for host in rolled_back_hosts:
        cluster.run(f"dev wipe {host}")
        run_tool("mv", "--no-target-directory", tmp_path / host, cluster.get_data_directory(host))
    cluster.restart(*crashed_hosts)
    guest.connect(guest.uri)
    return guest, absent_host


@pytest.mark.sanitized
@pytest.mark.parametrize("is_replaced", [
    pytest.param(True, marks=pytest.mark.cluster(nodes=5, replacement_delay=3)),
    pytest.param(False, marks=pytest.mark.cluster(nodes=3, replacement_delay=3))])
def test_abandoned_member_keeps_the_writes_that_two_rollbacks_lost(cluster, firewall, tmp_path,
                                                                   is_replaced):
    guest, absent_host = roll_back_two_members(cluster, firewall, tmp_path)
    volume = guest.volume
    declare_host_lost(cluster, absent_host)
    old_block = guest.handle.pread(BLOCK_BYTES, 0)
    assert old_block != guest.expected[:BLOCK_BYTES]
    if is_replaced:
        volume.wait_until_converged(excluded_host=absent_host)

    cluster.restart(absent_host)
    assert wait_until(lambda: list_hosts_with_lost_writes(cluster)) == [absent_host]
    kill_hosts(cluster, absent_host)
    cluster.restart(absent_host)
    wait_until(lambda: list_hosts_with_lost_writes(cluster))
    run_incomplete_salvage(volume, f"--lost-writes --output {tmp_path}/db.raw")
    assert (tmp_path / "db.raw").read_bytes() == guest.expected
    if is_replaced:
        volume.run("detach")
        volume.run("delete")
        cluster.wait_until_empty(absent_host)


@pytest.mark.cluster(nodes=3, replacement_delay=REPLACEMENT_DELAY_S)
def test_read_after_two_rollbacks_waits_for_the_member_with_the_last_write(cluster, firewall,
                                                                           tmp_path):
    guest, absent_host = roll_back_two_members(cluster, firewall, tmp_path)
    expect_takeover_wait(guest.volume, absent_host)
    cluster.restart(absent_host)
    guest.check_content()
