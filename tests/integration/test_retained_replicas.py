"""Replicas that a host keeps although their volume no longer uses them."""

import time

import pytest

from tests.integration.test_partial_recovery import list_member_hosts
from tests.integration.test_salvage import kill_hosts, run_incomplete_salvage
from tests.support.cluster import MIB
from tests.support.guest import Guest, create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import wait_until

# The members' reports justify a removal for this duration.
REPORT_VALIDITY_S = 2


def is_removed_replica_kept(cluster, host):
    return ("its removed replica stays" in cluster.run_as_text("status")
            or "reusing removed replica" in cluster.read_log(host))


@pytest.mark.parametrize("size_mib", [
    pytest.param(8, marks=pytest.mark.cluster(nodes=7, copy_rate="2MiB")),
    # No store has space for a second copy.
    pytest.param(56, marks=pytest.mark.cluster(nodes=7, copy_rate="8MiB", capacity="128MiB"))])
def test_late_tombstone_keeps_the_last_two_copies(cluster, firewall, tmp_path, size_mib):
    """A host cannot distinguish a late delivery from a removal that etcd applies late."""
    guest = create_filled_guest(cluster, size_mib * MIB)
    volume = guest.volume
    drained_host = volume.get_remote_hosts()[0]
    destination_host = volume.get_hosts_without_copy()[0]
    volume.prepare_migration(destination_host)
    wait_until(lambda: len(list_member_hosts(volume, "full")) == 4, description="four full copies")
    with firewall.separate_processes([drained_host], ["etcd"]):
        cluster.run(f"host drain {drained_host}")
        wait_until(lambda: drained_host not in list_member_hosts(volume, "full"),
                   description="the removal")
        # Without a target, no repair can complete before the tombstone arrives.
        kill_hosts(cluster, *set(cluster.get_host_names()) - {"host0", drained_host})
    wait_until(lambda: is_removed_replica_kept(cluster, drained_host)
               or "deleting replica" in cluster.read_log(drained_host))
    assert "deleting replica" not in cluster.read_log(drained_host)
    kill_hosts(cluster, "host0")
    run_incomplete_salvage(volume, f"--output {tmp_path}/db.raw")
    assert (tmp_path / "db.raw").read_bytes() == guest.expected
    cluster.restart(*set(cluster.get_host_names()) - {drained_host})
    cluster.wait_until_empty(drained_host)


def replace_remote_member(volume):
    """Returns the killed host, which keeps its replica, and the other remote member's host."""
    volume.wait_until_converged()
    killed_host, other_host = volume.get_remote_hosts()
    volume.cluster.kill(killed_host)
    volume.wait_until_converged(excluded_host=killed_host)
    return killed_host, other_host


def create_outdated_removed_replica(cluster, size_bytes):
    """Fills a volume, and replaces one member after half of `size_bytes`. Returns the guest, that
    member's host, and the host of another member. Both hosts are down."""
    guest = Guest(Volume(cluster, "db", size_bytes))
    guest.write(0, size_bytes // 2)
    returning_host, lost_host = replace_remote_member(guest.volume)
    guest.write(size_bytes // 2, size_bytes // 2)
    guest.write(0, MIB)
    guest.handle.trim(8 * MIB, 2 * MIB)
    guest.expected[2 * MIB:10 * MIB] = bytes(8 * MIB)
    cluster.kill(lost_host)
    return guest, returning_host, lost_host


@pytest.mark.parametrize("size_mib", [
    pytest.param(144, marks=pytest.mark.cluster(nodes=4, replacement_delay=3, capacity="256MiB")),
    pytest.param(320, marks=pytest.mark.cluster(nodes=4, replacement_delay=3, capacity="512MiB"))])
def test_repair_reuses_an_outdated_retained_replica(cluster, size_mib):
    """The store has no space for a second copy."""
    guest, returning_host, lost_host = create_outdated_removed_replica(cluster, size_mib * MIB)
    cluster.restart(returning_host)
    guest.volume.wait_until_converged(excluded_host=lost_host)
    assert "deleting replica" not in cluster.read_log(returning_host)
    assert guest.volume.get_member(returning_host)["filled_bytes"] <= (size_mib // 2 + 1) * MIB
    guest.connect(guest.volume.migrate(returning_host))
    guest.check_content()


@pytest.mark.cluster(nodes=4, replacement_delay=3, capacity="256MiB")
def test_sparse_replica_is_retained_while_another_member_is_down(cluster):
    guest = Guest(Volume(cluster, "db", 256 * MIB))
    for offset in range(0, 256 * MIB, 4 * MIB):
        guest.write(offset)
    returning_host, lost_host = replace_remote_member(guest.volume)
    cluster.kill("placement", lost_host)
    cluster.restart(returning_host)
    time.sleep(3 * REPORT_VALIDITY_S)  # Covers two checks of the replica.
    assert "deleting replica" not in cluster.read_log(returning_host)


@pytest.mark.cluster(nodes=4, replacement_delay=3, capacity="256MiB")
def test_idle_volume_is_repaired_on_the_host_of_its_retained_replica(cluster):
    volume = create_filled_guest(cluster, 125 * MIB).volume
    returning_host, lost_host = replace_remote_member(volume)
    cluster.kill(lost_host)
    cluster.restart(returning_host)
    volume.wait_until_converged(excluded_host=lost_host)
    assert volume.get_member(returning_host)["filled_bytes"] == 0


def create_removed_replica_from_before_a_recovery(cluster):
    """Returns the volume, the replica's host, and the host of a member, which is down."""
    volume = create_filled_guest(cluster, 125 * MIB).volume
    returning_host, lost_host = replace_remote_member(volume)
    cluster.run(f"metadata recover --lost {returning_host}")
    volume.wait_until_converged()
    cluster.kill(lost_host)
    cluster.restart(returning_host)
    return volume, returning_host, lost_host


@pytest.mark.cluster(nodes=4, replacement_delay=3, capacity="256MiB")
def test_repair_reuses_a_retained_replica_from_before_a_recovery(cluster):
    _, returning_host, _ = create_removed_replica_from_before_a_recovery(cluster)
    wait_until(lambda: "retains a removed replica" in cluster.run_as_text("status")
               or "reusing removed replica" in cluster.read_log(returning_host))
    with expect_bug("G62"):
        assert "reusing removed replica" in cluster.read_log(returning_host)


@pytest.mark.cluster(nodes=4, replacement_delay=3, capacity="256MiB")
def test_status_names_a_retained_replica_from_before_a_recovery_that_blocks_a_repair(cluster):
    volume, returning_host, lost_host = create_removed_replica_from_before_a_recovery(cluster)
    expected_reason = f"{returning_host} retains a removed replica of 125 MiB"
    wait_until(lambda: expected_reason in cluster.run_as_text("status"), description="the reason")
    assert expected_reason in volume.get_status()["wait_reason"]
    cluster.restart(lost_host)
    volume.wait_until_converged()
    wait_until(lambda: "deleting replica" in cluster.read_log(returning_host))
