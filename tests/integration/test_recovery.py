import shutil
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import enable_disk_faults, inject_disk_fault, wait_for_disk_fault
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import (BLOCK_BYTES, Guest, assert_fenced, create_filled_guest,
                                 is_command_complete, run_load, run_tool)
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized
PEER_URL = "unix://etcd-peer:0"  # That of a dev cluster.


def erase_etcd(cluster):
    cluster.kill("etcd")
    shutil.rmtree(cluster.get_data_directory("etcd"))


def save_etcd_snapshot(cluster, path):
    run_dev_etcdctl(cluster, "administrator", f"snapshot save {path}").check_returncode()


def restore_etcd_snapshot(cluster, path):
    erase_etcd(cluster)
    run_tool("etcdctl", "snapshot", "restore", path, "--data-dir",
             cluster.get_data_directory("etcd"), "--name", "etcd", "--initial-cluster",
             f"etcd={PEER_URL}", "--initial-advertise-peer-urls", PEER_URL)
    cluster.restart("etcd")


def copy_etcd_directory(cluster, path):
    cluster.kill("etcd")
    shutil.copytree(cluster.get_data_directory("etcd") / "member", path)
    cluster.restart("etcd")


def restore_etcd_directory(cluster, path):
    erase_etcd(cluster)
    shutil.copytree(path, cluster.get_data_directory("etcd") / "member")
    cluster.restart("etcd")


def wait_until_frozen(cluster, process="placement"):
    wait_until(lambda: "the metadata is frozen" in cluster.read_log(process),
               description="the freeze")


def test_guest_keeps_its_connection_and_data_through_the_loss_of_etcd(cluster):
    detached = create_filled_guest(cluster, name="detached")
    detached.volume.run("resize", f"--size {20 * MIB}")
    detached.volume.run("limit", "--iops 5000")
    detached.volume.run("detach")
    volume = Volume(cluster, "db", 8 * MIB)
    with run_load(volume.attach("host1")) as load:
        erase_etcd(cluster)
        cluster.restart("etcd")
        wait_until_frozen(cluster)
        load.wait_for_writes()
        with pytest.raises(CommandError, match="frozen until `remora metadata recover`.*found"):
            cluster.run("volume create db --size 1G")
        # Nothing makes the recovery wait for a host that has no member.
        preview = wait_until(lambda: cluster.run("metadata recover --dry-run"),
                             lambda report: report["host_count"] == 5, "every host's address")
        assert preview["volume_count"] == 2
        report = cluster.run("metadata recover")
        assert (report["generation"], report["host_count"], report["volume_count"]) == (1, 5, 2)
        load.wait_for_writes()
        load.migrate(volume, volume.get_hosts_without_copy()[0])
        load.wait_for_writes()
    volume.wait_until_converged()

    status = detached.volume.get_status()
    assert (status["owner"], status["size_bytes"]) == (None, 20 * MIB)
    assert status["limits"]["iops"] == 5000
    detached.connect(detached.volume.attach("host2"))
    detached.check_content()


def test_restored_snapshot_brings_back_no_owner_replica_or_volume(cluster, tmp_path):
    guest = create_filled_guest(cluster)
    old_handle, old_uri = guest.handle, guest.uri
    create_filled_guest(cluster, name="deleted").volume.run("detach")
    create_filled_guest(cluster, name="reused").volume.run("detach")
    save_etcd_snapshot(cluster, tmp_path / "etcd.db")

    cluster.run("volume delete deleted")
    cluster.run("volume delete reused")
    reused = Guest(Volume(cluster, "reused", 4 * MIB), "host1")
    reused.fill()
    cluster.kill("host2")
    cluster.run("dev wipe host2")
    cluster.restart("host2")
    guest.connect(guest.volume.migrate("host4"))
    guest.write(0, 2 * MIB)
    cluster.run("host drain host0 --wait")
    for volume in (guest.volume, reused.volume):
        volume.wait_until_converged()

    restore_etcd_snapshot(cluster, tmp_path / "etcd.db")
    wait_until_frozen(cluster)
    guest.write(MIB, 2 * MIB)
    report = cluster.run("metadata recover")
    assert sorted(report["deleted_volumes"]) == ["deleted", "reused"]
    assert report["volume_count"] == 2
    assert guest.volume.wait_until_converged()["owner"] == "host4"
    assert_fenced(old_handle, old_uri)
    for survivor in (guest, reused):
        survivor.write()
        survivor.check_content()


def test_recovers_after_a_power_loss_with_a_lost_host_and_a_backup(cluster, tmp_path):
    guest = create_filled_guest(cluster)
    Volume(cluster, "unattached", MIB)
    lost_host = guest.volume.get_remote_hosts()[0]
    drained_host = guest.volume.get_hosts_without_copy()[0]
    cluster.run(f"host drain {drained_host}")
    backup = tmp_path / "backup"
    assert cluster.run(f"metadata backup {backup}")["volume_count"] == 2
    guest.write(0, MIB)
    hosts = [host for host in cluster.get_host_names() if host != lost_host]
    cluster.kill("placement", lost_host, *hosts)
    erase_etcd(cluster)
    cluster.restart("etcd", "placement")

    # A host with replicas is not ready until the recovery has run.
    with ThreadPoolExecutor(len(hosts)) as executor:
        restarts = [executor.submit(cluster.restart, host) for host in hosts]
        wait_until_frozen(cluster)
        with pytest.raises(CommandError, match="frozen"):
            cluster.run(f"metadata backup {backup} --overwrite")
        with pytest.raises(CommandError, match=f"--lost HOST.*\n  {lost_host}:"):
            cluster.run(f"metadata recover --backup {backup}")
        report = cluster.run(f"metadata recover --backup {backup} --lost {lost_host}")
        for restart in restarts:
            restart.result()
    assert (report["host_count"], report["volume_count"]) == (4, 2)
    assert cluster.get_host(drained_host)["is_draining"]
    guest.connect(guest.uri)
    guest.check_content()
    guest.write(MIB, MIB)

    cluster.restart(lost_host)
    guest.volume.wait_until_converged()
    cluster.run("volume attach unattached --host host0")


@pytest.mark.cluster(nodes=7)
def test_drained_hosts_do_not_recreate_a_volume_from_a_restored_snapshot(cluster, tmp_path):
    guest = create_filled_guest(cluster, 4 * MIB)
    volume = guest.volume
    drained_hosts = volume.wait_until_converged()["replica_hosts"]
    other_hosts = volume.get_hosts_without_copy()
    save_etcd_snapshot(cluster, tmp_path / "etcd.db")
    guest.connect(volume.migrate(other_hosts[0]))
    for host in drained_hosts:
        cluster.run(f"host drain {host} --wait")
    guest.write()
    cluster.kill("placement", *drained_hosts, *other_hosts)
    restore_etcd_snapshot(cluster, tmp_path / "etcd.db")
    cluster.restart("placement")

    with ThreadPoolExecutor(7) as executor:
        restarts = [executor.submit(cluster.restart, host) for host in drained_hosts]
        wait_until_frozen(cluster)
        restarts += [executor.submit(cluster.restart, host) for host in other_hosts]
        for host in other_hosts:
            wait_until_frozen(cluster, host)
        assert cluster.run("metadata recover")["volume_count"] == 1
        for restart in restarts:
            restart.result()
    assert volume.wait_until_converged()["owner"] == other_hosts[0]
    guest.connect(guest.uri)
    guest.check_content()


@pytest.mark.parametrize("is_volume_deleted", [False, True])
def test_replica_whose_tombstone_was_lost_is_collected(cluster, is_volume_deleted):
    guest = create_filled_guest(cluster, 4 * MIB)
    volume = guest.volume
    volume.wait_until_converged()
    host = volume.get_remote_hosts()[0]
    cluster.kill(host)
    cluster.run(f"host drain {host}")
    volume.wait_until_converged(excluded_host=host)
    if is_volume_deleted:
        volume.run("detach")
        volume.run("delete")
    result = run_dev_etcdctl(cluster, "administrator",
                             f"del --prefix /remora/v1/orders/{host}/tombstones/")
    assert result.stdout.strip() == "1"
    cluster.restart(host)
    cluster.run(f"host drain {host} --wait")
    cluster.wait_until_empty(host)


@pytest.mark.cluster(nodes=3)
def test_bad_backup_changes_nothing(cluster, tmp_path):
    backup = tmp_path / "backup"
    cluster.run(f"metadata backup {backup}")
    with pytest.raises(CommandError, match="--overwrite"):
        cluster.run(f"metadata backup {backup}")
    for content in (backup.read_bytes()[:-1], b""):
        backup.write_bytes(content)
        with pytest.raises(CommandError, match="not an intact file"):
            cluster.run(f"metadata recover --backup {backup}")
    assert Volume(cluster, "db", MIB).run("attach", "--host host0")["epoch"] == 1


def get_takeover_quorum(volume):
    """Returns three of five witnesses, without the owner."""
    return [*volume.get_remote_hosts(), volume.get_hosts_without_copy()[-1]]


def roll_back_forced_attach(guest, new_hosts, save_etcd, restore_etcd):
    """Returns the new attachment's URI. Only hosts that have missed the takeover run afterwards."""
    volume, cluster = guest.volume, guest.volume.cluster
    paused_hosts = sorted(set(cluster.get_host_names()) - set(new_hosts))
    # A new epoch has no tail, which a takeover would have to copy to three hosts.
    cluster.reload("host0")
    guest.check_content()
    volume.wait_until_converged()
    cluster.run("dev pause " + " ".join(paused_hosts))
    save_etcd()
    uri = volume.attach(new_hosts[0], is_forced=True)

    cluster.kill("placement", *new_hosts)
    restore_etcd()
    cluster.run("dev resume " + " ".join(paused_hosts))
    return uri


def recover_with_returning_hosts(cluster, hosts):
    with ThreadPoolExecutor() as executor:
        restarts = [executor.submit(cluster.restart, host) for host in hosts]
        for host in hosts:
            wait_until_frozen(cluster, host)
        cluster.run("metadata recover")
        for restart in restarts:
            restart.result()


@pytest.mark.cluster(nodes=7)
def test_rolled_back_data_directory_of_etcd_keeps_a_former_owner_fenced(cluster, tmp_path):
    """The fenced owner has etcd, a spare, and two free hosts."""
    guest = create_filled_guest(cluster, 4 * MIB)
    fenced_handle, fenced_uri = guest.handle, guest.uri
    new_hosts = get_takeover_quorum(guest.volume)
    uri = roll_back_forced_attach(guest, new_hosts,
                                  lambda: copy_etcd_directory(cluster, tmp_path / "member"),
                                  lambda: restore_etcd_directory(cluster, tmp_path / "member"))
    cluster.restart("placement")
    cookies = [fenced_handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0),
               fenced_handle.aio_pwrite(bytes(BLOCK_BYTES), MIB)]
    wait_until(lambda: str(cluster.run("status")),
               lambda status: f"remora host remove {new_hosts[0]}" in status, "the stall's cause")
    with pytest.raises(TimeoutError):
        wait_until(lambda: any(is_command_complete(fenced_handle, cookie) for cookie in cookies),
                   timeout_s=3)

    recover_with_returning_hosts(cluster, new_hosts)
    assert_fenced(fenced_handle, fenced_uri)
    guest.connect(uri)
    guest.check_content()


def test_owner_serves_after_a_restart_of_etcd_with_two_members_lost(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    guest.volume.wait_until_converged()
    cluster.kill("etcd", *guest.volume.get_remote_hosts())
    cluster.restart("etcd")
    guest.write()
    guest.check_content()


@pytest.mark.cluster(nodes=7)
def test_restored_snapshot_freezes_hosts_that_know_nothing_newer(cluster, tmp_path):
    """The fenced owner would otherwise get a lease from etcd."""
    guest = create_filled_guest(cluster, 4 * MIB)
    fenced_handle, fenced_uri = guest.handle, guest.uri
    new_hosts = get_takeover_quorum(guest.volume)
    path = tmp_path / "etcd.db"
    uri = roll_back_forced_attach(guest, new_hosts, lambda: save_etcd_snapshot(cluster, path),
                                  lambda: restore_etcd_snapshot(cluster, path))
    wait_until_frozen(cluster, "host0")
    cluster.restart("placement")
    recover_with_returning_hosts(cluster, new_hosts)
    assert_fenced(fenced_handle, fenced_uri)
    guest.connect(uri)
    guest.write()
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_backup_of_an_older_etcd_does_not_replace_a_newer_one(cluster, tmp_path):
    backup = tmp_path / "backup"
    copy_etcd_directory(cluster, tmp_path / "member")
    Volume(cluster, "db", MIB)
    cluster.run(f"metadata backup {backup}")
    content = backup.read_bytes()
    cluster.kill("placement", *cluster.get_host_names())
    restore_etcd_directory(cluster, tmp_path / "member")
    with pytest.raises(CommandError, match="is newer than etcd's records"):
        cluster.run(f"metadata backup {backup} --overwrite")
    assert backup.read_bytes() == content


def test_device_that_cannot_be_sealed_fails_the_recovery_before_the_seal(cluster):
    enable_disk_faults(cluster)
    guest = create_filled_guest(cluster, 4 * MIB)
    host = guest.volume.get_hosts_without_copy()[0]
    other = Guest(Volume(cluster, "other", MIB, host), host)
    other.fill()
    other.volume.run("detach")
    with inject_disk_fault(cluster, host, "hung"):
        wait_for_disk_fault(cluster, host)
        with pytest.raises(CommandError, match=f"\n  {host}:") as failure:
            cluster.run("metadata recover")
        assert "sealing" not in str(failure.value)
        guest.write()


@pytest.mark.cluster(nodes=3)
def test_restored_snapshot_without_a_raft_index_is_frozen(cluster, tmp_path):
    """Release 0.4.0 does not write that key. The placement service knows nothing newer."""
    guest = create_filled_guest(cluster, MIB)
    hosts = cluster.get_host_names()
    cluster.kill("placement", *hosts)
    run_dev_etcdctl(cluster, "administrator",
                    "del /remora/v1/orders/.raft-index").check_returncode()
    save_etcd_snapshot(cluster, tmp_path / "etcd.db")
    restore_etcd_snapshot(cluster, tmp_path / "etcd.db")
    cluster.restart("placement")
    wait_until_frozen(cluster)
    with ThreadPoolExecutor() as executor:
        restarts = executor.map(cluster.restart, hosts)
        for host in hosts:
            wait_until_frozen(cluster, host)
        cluster.run("metadata recover")
        list(restarts)
    guest.connect(guest.uri)
    guest.check_content()
