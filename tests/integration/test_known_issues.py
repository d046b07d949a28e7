"""Open bugs that remain after the fixes of related ones."""

import shutil
import time
from contextlib import ExitStack, suppress

import pytest

from tests.integration.test_device_isolation import freeze_file_system
from tests.integration.test_devices import run_or_skip
from tests.integration.test_partial_recovery import list_member_hosts, recover_metadata
from tests.integration.test_vhost_user import start_source, wait_for_owner
from tests.support.cluster import MIB, CommandError
from tests.support.guest import BLOCK_BYTES, create_filled_guest, is_command_complete, run_tool
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until

# Bounds the wait for an event that occurs only because of a bug.
SYMPTOM_TIMEOUT_S = 15
# The members' reports justify a removal for this duration.
REPORT_VALIDITY_S = 2


def wait_for_symptom(has_symptom):
    """Returns False after SYMPTOM_TIMEOUT_S."""
    with suppress(TimeoutError):
        return wait_until(has_symptom, timeout_s=SYMPTOM_TIMEOUT_S)
    return False


def test_fence_includes_an_unrecorded_destination_after_a_placement_restart(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    with firewall.separate_processes(["host0", "host4"], ["etcd"]):
        guest.connect(guest.volume.migrate("host4"))
        guest.write()
        cluster.restart("placement")
        guest.volume.wait_for_status(lambda status: status["migration_destination"] == "host4",
                                     "the unrecorded destination")
        try:
            detached_volumes = cluster.run("host fence host4 --force")["detached_volumes"]
        except CommandError:
            return  # A fence that fails guarantees nothing.
    with expect_bug("W47", is_deterministic=False):
        assert detached_volumes == ["db"]


def is_cluster_healthy(cluster):
    with suppress(CommandError):
        return cluster.run("status")["health"] == "ok"
    return False


@pytest.fixture
def etcd_mount_point(cluster, firewall, tmp_path):
    """Moves etcd's data directory to a dedicated ext4 file system."""
    mount_point, image_path = cluster.get_data_directory("etcd"), tmp_path / "etcd.image"
    cluster.kill("etcd")
    run_or_skip("mkfs.ext4", "-q", "-d", mount_point, image_path, "400M")
    run_or_skip("mount", "--options", "loop", image_path, mount_point)
    try:
        mount_point.chmod(0o700)
        cluster.restart("etcd")
        wait_until(lambda: is_cluster_healthy(cluster), description="health ok")
        yield mount_point
    finally:
        run_tool("umount", "--lazy", mount_point)
        image_path.unlink()


@pytest.mark.cluster(nodes=7, copy_rate="2MiB")
def test_removal_that_etcd_applies_late_keeps_the_last_two_copies(cluster, firewall,
                                                                  etcd_mount_point):
    volume = create_filled_guest(cluster, 8 * MIB).volume
    drained_host, other_host = volume.get_remote_hosts()
    destination_host = volume.get_hosts_without_copy()[0]
    volume.prepare_migration(destination_host)
    wait_until(lambda: len(list_member_hosts(volume, "full")) == 4, description="four full copies")
    # No command reports a pending removal, so its phases are timed.
    with ExitStack() as disk_stall:
        with firewall.block_links([("host0", "etcd")]):
            cluster.run(f"host drain {drained_host}")
            time.sleep(REPORT_VALIDITY_S / 2)
            disk_stall.enter_context(freeze_file_system(etcd_mount_point))
        time.sleep(REPORT_VALIDITY_S)
        cluster.kill(other_host, destination_host)
        time.sleep(REPORT_VALIDITY_S)
    has_single_copy = wait_for_symptom(lambda: "deleting replica" in cluster.read_log(drained_host)
                                       and volume.get_status()["min_durable_copies"] == 1)
    with expect_bug("L46", is_deterministic=False):
        assert not has_single_copy


@pytest.mark.cluster(nodes=3)
def test_store_with_a_deleted_map_acknowledges_no_write(cluster):
    guest = create_filled_guest(cluster, MIB)
    # The store may create or delete a file concurrently.
    shutil.rmtree(cluster.get_data_directory("host1") / "map", ignore_errors=True)
    cookie = guest.start_write(0, BLOCK_BYTES)
    is_acknowledged = wait_for_symptom(lambda: is_command_complete(guest.handle, cookie))
    has_map = (cluster.get_data_directory("host1") / "map").exists()
    with expect_bug("L47", is_deterministic=False):
        assert has_map or not is_acknowledged


@pytest.mark.cluster(nodes=6)
def test_recovery_with_an_intact_etcd_accepts_a_volume_with_three_online_copies(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    lost_hosts = guest.volume.get_hosts_without_copy()
    cluster.kill(*lost_hosts)
    guest.write()
    report = recover_metadata(cluster, lost_hosts)
    with expect_bug("G43", is_deterministic=False):
        assert not report["unproven_volumes"]


def test_drain_waits_while_a_source_can_resume(cluster):
    volume, source, destination = start_source(cluster)
    source.stop_ring()
    destination.start_ring()
    wait_for_owner(volume, "host1")
    try:
        cluster.run(f"host drain host0 --wait --timeout {SYMPTOM_TIMEOUT_S}")
    except CommandError as error:
        assert "timed out" in str(error)
        return
    destination.close()
    source.start_ring()
    source.start_write(0, bytes(BLOCK_BYTES))
    is_owned_by_drained_host = wait_for_symptom(lambda: volume.get_status()["owner"] == "host0")
    with expect_bug("W48", is_deterministic=False):
        assert not is_owned_by_drained_host
