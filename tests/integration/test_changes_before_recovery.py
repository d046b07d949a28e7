"""Changes that a recovery of the metadata must learn from the hosts."""

import json
import shutil

import pytest

from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd,
                                                     stop_two_members_and_wipe_another_host)
from tests.integration.test_store_identity import copy_store, read_label
from tests.support.cluster import MIB, CommandError
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=3)

COMMANDS = {"delete": "", "resize": "--size 8MiB", "limit": "--iops 500"}


def create_detached_volume(cluster):
    volume = create_filled_guest(cluster, 4 * MIB).volume
    volume.run("detach")
    return volume


@pytest.mark.parametrize("verb", COMMANDS)
def test_command_fails_while_only_etcd_has_its_change(cluster, verb):
    volume = create_detached_volume(cluster)
    # A deletion does not begin without an answer.
    cluster.kill(*list_member_hosts(volume)[1 if verb == "delete" else 0:])
    with pytest.raises(CommandError, match="a loss of etcd's data may undo that"):
        volume.run(verb, COMMANDS[verb])


def test_forced_deletion_needs_no_host(cluster):
    volume = create_detached_volume(cluster)
    cluster.kill(*list_member_hosts(volume))
    with pytest.raises(CommandError, match="do not confirm that etcd has its current record"):
        volume.run("delete")
    volume.run("delete", "--force")


@pytest.mark.parametrize("was_attached", [False, True])
@pytest.mark.parametrize("verb", COMMANDS)
def test_recovery_keeps_an_acknowledged_change(cluster, tmp_path, verb, was_attached):
    volume = create_detached_volume(cluster) if was_attached else Volume(cluster, "db", 4 * MIB)
    cluster.run(f"metadata backup {tmp_path}/backup")
    hosts = list_member_hosts(volume)
    cluster.kill(hosts[0])
    volume.run(verb, COMMANDS[verb])
    cluster.kill(*hosts[1:])
    replace_etcd(cluster)
    report = recover_metadata(cluster, started_hosts=hosts, options=f"--backup {tmp_path}/backup")
    if verb == "delete":
        assert report["volume_count"] == 0
    elif verb == "resize":
        assert volume.get_status()["size_bytes"] == 8 * MIB
    else:
        assert volume.get_status()["limits"]["iops"] == 500


@pytest.mark.cluster(nodes=3, replacement_delay=600)
def test_recovery_keeps_a_deletion_that_a_new_member_has_confirmed(cluster):
    """Only host2's record survives, and it does not list the new member on host1."""
    volume = create_detached_volume(cluster)
    former_store_id = volume.get_member("host1")["store_id"]
    cluster.kill("host1", "host2")
    cluster.run("dev wipe host1")
    cluster.restart("host1")
    with pytest.raises(CommandError):  # It waives host2's vote, but no host can take its copy.
        cluster.run("host remove host2 --keep-credentials --timeout 1")
    volume.wait_for_status(
        lambda status: any(member["host"] == "host1" and member["store_id"] != former_store_id
                           for member in status["members"]), "a member in the new store")
    volume.run("delete")
    replace_etcd(cluster)
    report = recover_metadata(cluster, started_hosts=["host2"])
    assert report["volume_count"] == 0
    cluster.wait_until_empty("host2")


@pytest.mark.parametrize("loses_etcd", [False, True])
def test_backup_of_an_earlier_generation_restores_no_deleted_volume(cluster, tmp_path, loses_etcd):
    """No surveyed store has a marker."""
    volume = create_detached_volume(cluster)
    cluster.run(f"metadata backup {tmp_path}/backup")
    volume.run("delete")
    if loses_etcd:
        replace_etcd(cluster)
    recover_metadata(cluster)
    for host in ("host0", "host1"):
        cluster.kill(host)
        cluster.run(f"dev wipe {host}")
        start_with_new_store(cluster, host)
    cluster.kill("host2")
    report = recover_metadata(cluster, ["host2"], options=f"--backup {tmp_path}/backup")
    assert (report["volume_count"], report["deleted_volumes"]) == (0, [volume.name])


@pytest.mark.cluster(nodes=6)
@pytest.mark.parametrize("restarts_daemons", [False, True])
def test_hosts_removed_since_the_backup_are_not_absent(cluster, tmp_path, restarts_daemons):
    guest = create_filled_guest(cluster, MIB)
    cluster.run(f"metadata backup {tmp_path}/backup")
    removed_hosts = set(cluster.get_host_names()) - set(list_member_hosts(guest.volume))
    for host in removed_hosts:
        cluster.run(f"host remove {host}")
        cluster.kill(host)
    guest.volume.wait_until_converged()
    lost_host = guest.volume.get_remote_hosts()[0]
    hosts = set(list_member_hosts(guest.volume)) - {lost_host}
    wait_until(lambda: all(removed_hosts <= set(read_label(cluster.get_data_directory(host)))
                           for host in hosts), description="the removals in every label")
    started_hosts = hosts if restarts_daemons else []
    for host in started_hosts:
        cluster.kill(host)
    replace_etcd(cluster)
    cluster.kill(lost_host)
    report = recover_metadata(cluster, [lost_host], started_hosts, f"--backup {tmp_path}/backup",
                              removed_hosts)
    assert (report["unsurveyed_hosts"], report["unproven_volumes"]) == ([lost_host], [])


def read_revision(cluster, key):
    result = run_dev_etcdctl(cluster, "administrator", f"get /remora/v1/{key} --write-out json")
    return json.loads(result.stdout)["kvs"][0]["mod_revision"]


@pytest.mark.cluster(nodes=4)
def test_host_removed_after_a_recovery_is_not_required_by_the_next(cluster):
    cluster.run("metadata recover")
    cluster.wait_for_leader()
    # A running host registers again in each generation, and a later registration ends its removal.
    wait_until(lambda: read_revision(cluster, "hosts/host3") >
               read_revision(cluster, "orders/.generation"), description="host3's registration")
    cluster.run("host remove host3")
    cluster.kill("host3")
    assert cluster.run("metadata recover")["unsurveyed_hosts"] == []


@pytest.mark.cluster(nodes=4)
def test_recovery_reads_a_host_removal_from_etcd(cluster, tmp_path):
    """The labels record the removal only seconds later."""
    cluster.run(f"metadata backup {tmp_path}/backup")
    cluster.run("host remove host3")
    cluster.kill("host3")
    assert cluster.run(f"metadata recover --backup {tmp_path}/backup")["unsurveyed_hosts"] == []


def test_repeated_recovery_restores_no_deleted_volume(cluster, tmp_path):
    volume = Volume(cluster, "db", MIB)
    cluster.run(f"metadata backup {tmp_path}/backup")
    volume.run("delete")
    for _ in range(2):
        assert cluster.run(f"metadata recover --backup {tmp_path}/backup")["volume_count"] == 0


@pytest.mark.cluster(nodes=8)
def test_markers_of_a_drain_do_not_delete_a_volume_that_was_never_attached(cluster, tmp_path):
    volume = Volume(cluster, "db", MIB)
    cluster.run(f"metadata backup {tmp_path}/backup")
    former_hosts = set(list_member_hosts(volume))
    for host in sorted(former_hosts):
        cluster.run(f"host drain {host}")
    absent_hosts = wait_until(lambda: list_member_hosts(volume), former_hosts.isdisjoint)
    cluster.kill(*absent_hosts)
    replace_etcd(cluster)
    options = f"--backup {tmp_path}/backup"
    assert recover_metadata(cluster, absent_hosts, options=options)["deleted_volumes"] == []
    assert recover_metadata(cluster, [], absent_hosts, options)["volume_count"] == 1


def start_with_new_store(cluster, wiped_host):
    cluster.restart(wiped_host)
    wait_until((cluster.get_data_directory(wiped_host) / "watermark-revision").exists,
               description="the label of the new store")


@pytest.mark.cluster(nodes=6)
def test_store_replaced_before_the_loss_of_etcd_proves_nothing_without_a_backup(cluster):
    lost_hosts, wiped_host = stop_two_members_and_wipe_another_host(cluster)
    start_with_new_store(cluster, wiped_host)
    replace_etcd(cluster)
    report = recover_metadata(cluster, lost_hosts)
    assert [entry["may_lack_later_writes"] for entry in report["unproven_volumes"]] == [True]


@pytest.mark.cluster(nodes=6)
def test_store_replaced_between_two_recoveries_proves_nothing(cluster, tmp_path):
    """The backup lists the absent hosts, but not `wiped_host` with its former store."""
    lost_hosts, wiped_host = stop_two_members_and_wipe_another_host(cluster)
    run_dev_etcdctl(cluster, "administrator",
                    f"del /remora/v1/hosts/{wiped_host}").check_returncode()
    cluster.run(f"metadata backup {tmp_path}/backup")
    options = f"--backup {tmp_path}/backup"
    replace_etcd(cluster)
    recover_metadata(cluster, [*lost_hosts, wiped_host], options=options)
    start_with_new_store(cluster, wiped_host)
    report = recover_metadata(cluster, lost_hosts, options=options)
    assert [entry["may_lack_later_writes"] for entry in report["unproven_volumes"]] == [True]


@pytest.mark.cluster(nodes=6)
def test_store_formatted_between_two_recoveries_proves_nothing(cluster, tmp_path):
    """The backup lists the absent hosts, but not `host` with its former store."""
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    guest.volume.run("detach")
    hosts = set(cluster.get_host_names())
    lost_hosts = list_member_hosts(guest.volume, "full")[:2]
    host = list_member_hosts(guest.volume, "spare")[-1]
    # This replica prevents an automatic format while the other hosts are down.
    other_volume = Volume(cluster, "other", MIB, host)
    other_volume.attach(host)
    other_volume.wait_until_converged()
    data_directory = cluster.get_data_directory(host)
    cluster.kill(host)
    copy_store(data_directory, cluster.directory / "copy")
    cluster.restart(host)
    cluster.kill(*hosts)
    shutil.rmtree(data_directory)
    (cluster.directory / "copy").rename(data_directory)
    cluster.restart(host)
    store_id = wait_until(lambda: int(read_label(data_directory)[5], 16),
                          description="rolled_back_store_id in the label")
    cluster.kill(host)
    run_dev_etcdctl(cluster, "administrator", f"del /remora/v1/hosts/{host}").check_returncode()
    cluster.run(f"metadata backup {tmp_path}/backup")
    replace_etcd(cluster)

    def list_unproven_volumes(absent_hosts, started_hosts=()):
        report = recover_metadata(cluster, absent_hosts, started_hosts,
                                  f"--backup {tmp_path}/backup")
        return [entry["name"] for entry in report["unproven_volumes"]]

    assert "db" in list_unproven_volumes(lost_hosts, hosts - set(lost_hosts))
    cluster.run(f"host discard-store {host} {data_directory} --force")
    wait_until(lambda: int(read_label(data_directory)[3], 16) != store_id,
               description="the new store_id in the label")
    assert "db" in list_unproven_volumes(lost_hosts)
    assert "db" not in list_unproven_volumes([], lost_hosts)
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()
