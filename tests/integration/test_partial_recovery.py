"""Recoveries of the metadata that run without some hosts."""

import json
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from tests.integration.test_recovery import erase_etcd, wait_until_frozen
from tests.integration.test_salvage import run_incomplete_salvage
from tests.integration.test_store_identity import copy_store, read_label
from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError
from tests.support.guest import Guest, connect_nbd, create_filled_guest, is_command_complete
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def list_member_hosts(volume, role=None):
    return sorted(member["host"] for member in volume.get_status()["members"]
                  if role in (None, member["role"]))


def replace_etcd(cluster):
    erase_etcd(cluster)
    cluster.restart("etcd")


def recover_metadata(cluster, lost_hosts=(), started_hosts=(), options="", removed_hosts=()):
    """Also starts `started_hosts`, which may not become ready before the recovery."""
    command = f"metadata recover {options}" + "".join(f" --lost {host}" for host in lost_hosts)
    hosts = set(cluster.get_host_names()) - {*lost_hosts, *removed_hosts}

    def count_hosts():
        try:
            return cluster.run(f"{command} --dry-run")["host_count"]
        except CommandError:
            return 0

    def are_hosts_up():
        try:
            return {host["name"] for host in cluster.run("host list")["hosts"]
                    if host["is_up"]} >= hosts
        except CommandError:
            return False

    with ThreadPoolExecutor(len(hosts)) as executor:
        restarts = [executor.submit(cluster.restart, host) for host in started_hosts]
        wait_until(count_hosts, lambda count: count == len(hosts), "every host's inventory")
        report = cluster.run(command)
        for restart in restarts:
            restart.result()
    wait_until(are_hosts_up, description="the hosts to be up")
    return report


def start_recovery(cluster):
    return subprocess.Popen(
        [BUILD_DIRECTORY / "remora", "metadata", "recover", "--cluster", cluster.directory],
        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)


def assert_replica_is_kept(cluster, host):
    log = wait_until(lambda: cluster.read_log(host),
                     lambda log: "is kept" in log or "deleting replica" in log, "the check")
    assert "deleting replica" not in log


def wait_for_condition(cluster, text):
    wait_until(lambda: cluster.run("status"),
               lambda status: text in json.dumps(status["conditions"]), f"a condition with {text}")


@pytest.mark.cluster(nodes=6)
def test_returning_hosts_keep_the_only_copies(cluster):
    """Two members that never created their replicas are no proof of a deletion."""
    volume = Volume(cluster, "db", 4 * MIB)
    (unlisted_host,) = set(cluster.get_host_names()) - set(list_member_hosts(volume))
    cluster.run(f"host drain {unlisted_host}")  # Otherwise the kills could add a spare there.
    empty_hosts = [list_member_hosts(volume, role)[-1] for role in ("full", "spare")]
    cluster.kill(*empty_hosts)
    guest = Guest(volume)
    guest.fill()
    data_hosts = set(list_member_hosts(volume)) - set(empty_hosts)
    cluster.kill("host0")  # First, because the owner would add a spare for a killed member.
    cluster.kill(*data_hosts - {"host0"})
    cluster.restart(*empty_hosts)
    replace_etcd(cluster)
    assert recover_metadata(cluster, data_hosts)["volume_count"] == 0

    cluster.restart(*data_hosts)
    for host in data_hosts:
        assert_replica_is_kept(cluster, host)
    assert recover_metadata(cluster)["volume_count"] == 1
    guest.connect(volume.attach("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=7)
def test_markers_of_removed_members_delete_no_replica_of_an_omitted_volume(cluster):
    """The outdated member's own marker would count as proof for the current members."""
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    volume.run("detach")
    outdated_host = list_member_hosts(volume, "full")[-1]
    drained_hosts = set(list_member_hosts(volume)) - {outdated_host}
    cluster.kill(outdated_host)
    for host in drained_hosts:
        cluster.run(f"host drain {host}")
    wait_until(lambda: sum("deleting replica" in cluster.read_log(host) for host in drained_hosts),
               lambda marker_count: marker_count >= 2, "two removals")
    absent_hosts = set(list_member_hosts(volume))
    assert outdated_host in absent_hosts
    cluster.kill("etcd")  # Otherwise the next kills could add spares on `drained_hosts`.
    cluster.kill(*absent_hosts - {outdated_host})
    replace_etcd(cluster)
    assert recover_metadata(cluster, absent_hosts)["volume_count"] == 0

    # The drain's owner may have survived there, and a replica with heartbeats is not checked.
    cluster.restart(*set(cluster.get_host_names()) - absent_hosts)
    cluster.restart(*absent_hosts)
    assert_replica_is_kept(cluster, outdated_host)
    assert recover_metadata(cluster)["volume_count"] == 1
    guest.connect(volume.attach("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=6)
def test_outdated_detached_record_does_not_outrank_the_current_one(cluster, tmp_path):
    """The backup lacks an epoch and a member."""
    guest = create_filled_guest(cluster, 4 * MIB)
    volume = guest.volume
    volume.run("detach")
    cluster.run(f"metadata backup {tmp_path}/backup")
    host = volume.get_hosts_without_copy()[0]
    guest.connect(volume.attach(host))
    volume.wait_until_converged()
    absent_hosts = list_member_hosts(volume)
    guest.write(0, MIB)
    cluster.kill(host, *set(absent_hosts) - {host})
    replace_etcd(cluster)
    recover_metadata(cluster, absent_hosts, options=f"--backup {tmp_path}/backup")
    for verb, options in [("export", f"{tmp_path}/db.qcow2"), ("resize", "--size 8MiB"),
                          ("delete", "")]:
        with pytest.raises(CommandError, match="is unproven"):
            volume.run(verb, options)

    assert recover_metadata(cluster, started_hosts=absent_hosts)["unproven_volumes"] == []
    guest.connect(volume.attach(host))
    guest.check_content()
    volume.wait_until_converged()


@pytest.fixture
def outdated_guest(cluster, request):
    """A copy and a spare miss the last write. The recovery then lacks the hosts that have it.

    The optional parameter lists hosts that can get a member only while those are down.
    """
    late_hosts = getattr(request, "param", [])
    for host in late_hosts:
        cluster.run(f"host drain {host}")
    guest = create_filled_guest(cluster, 4 * MIB)
    guest.volume.wait_until_converged()
    guest.earlier_content = guest.expected.copy()
    outdated_hosts = [host for role in ("full", "spare")
                      for host in list_member_hosts(guest.volume, role)[-1:]]
    cluster.kill(*outdated_hosts)
    for host in late_hosts:
        cluster.run(f"host undrain {host}")
    guest.write(0, MIB)
    guest.absent_hosts = sorted(set(list_member_hosts(guest.volume)) - set(outdated_hosts))
    guest.remaining_host = outdated_hosts[0]
    cluster.kill(*guest.absent_hosts)
    replace_etcd(cluster)
    recover_metadata(cluster, guest.absent_hosts, started_hosts=outdated_hosts)
    return guest


@pytest.mark.cluster(nodes=6)
def test_unproven_volume_waits_for_the_absent_hosts(cluster, outdated_guest):
    guest, volume = outdated_guest, outdated_guest.volume
    with pytest.raises(CommandError, match="unproven: stores on host0, .* may hold later writes"):
        volume.attach(guest.remaining_host, is_forced=True)
    wait_for_condition(cluster, "may hold later writes")
    assert run_incomplete_salvage(volume, "--dry-run")["may_lack_later_writes"]

    cluster.restart(*guest.absent_hosts)
    recover_metadata(cluster)
    guest.connect(volume.attach("host0"))
    guest.check_content()
    volume.wait_until_converged()


@pytest.mark.parametrize("file_name", ["map", "log"])
def test_host_whose_store_does_not_open_is_unsurveyed(cluster, file_name):
    """`map` is absent, or `log` is unreadable, at a start on frozen metadata."""
    host = create_filled_guest(cluster, 4 * MIB).volume.get_remote_hosts()[0]
    cluster.kill(host)
    path = cluster.directory / "data" / host / file_name
    path.rename(cluster.directory / "moved")
    if file_name == "log":
        path.mkdir()
    replace_etcd(cluster)
    assert recover_metadata(cluster, started_hosts=[host])["unsurveyed_hosts"] == [host]


@pytest.mark.cluster(nodes=8)
@pytest.mark.parametrize("outdated_guest", [[f"host{index}" for index in range(3, 8)]],
                         indirect=True)
def test_accepted_volume_keeps_one_history_when_the_absent_hosts_return(cluster, outdated_guest):
    guest, volume = outdated_guest, outdated_guest.volume
    report = recover_metadata(cluster, guest.absent_hosts, options="--accept-unproven db")
    assert report["unproven_volumes"] == []
    guest.expected = guest.earlier_content
    guest.connect(volume.attach(guest.remaining_host, is_forced=True))
    guest.write(2 * MIB, MIB)

    cluster.restart(*guest.absent_hosts)
    recover_metadata(cluster)
    guest.connect(volume.attach("host0", is_forced=True))
    volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(nodes=6)
def test_unproven_volume_is_salvaged_and_deleted(cluster, outdated_guest, tmp_path):
    volume = outdated_guest.volume
    run_incomplete_salvage(volume, f"--output {tmp_path}/db.raw")
    assert (tmp_path / "db.raw").read_bytes() == outdated_guest.earlier_content
    volume.run("delete", "--force")
    cluster.wait_until_empty(outdated_guest.remaining_host)


@pytest.mark.cluster(nodes=4)
def test_fenced_owner_stays_fenced_if_the_hosts_of_the_takeover_are_lost(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    lost_hosts = [list_member_hosts(guest.volume, role)[-1] for role in ("full", "spare")]
    other_hosts = sorted(set(cluster.get_host_names()) - set(lost_hosts))
    # A new epoch has no tail, which a takeover would have to copy to three hosts.
    guest.volume.run("detach")
    guest.connect(guest.volume.attach("host0"))
    cluster.kill(*other_hosts)
    epoch = guest.volume.get_status()["epoch"]
    with ThreadPoolExecutor() as executor:
        attach = executor.submit(guest.volume.attach, lost_hosts[0], is_forced=True)
        guest.volume.wait_for_status(lambda status: status["epoch"] > epoch, "the claim")
        cluster.kill(*lost_hosts)
        assert isinstance(attach.exception(), CommandError)  # Two of four are no quorum.
    cluster.run("dev wipe " + " ".join(lost_hosts))
    replace_etcd(cluster)
    recover_metadata(cluster, started_hosts=lost_hosts + other_hosts)

    wait_for_condition(cluster, "may hold a takeover")
    fenced_handle = connect_nbd(guest.uri)
    cookie = fenced_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(MIB)), 0)
    with pytest.raises(CommandError, match="is unproven"):
        guest.volume.attach("host0")
    guest.connect(guest.volume.attach(other_hosts[1], is_forced=True))
    with pytest.raises(nbd.Error):
        wait_until(lambda: is_command_complete(fenced_handle, cookie), description="the reply")
    guest.check_content()


@pytest.mark.cluster(nodes=4)
def test_forced_attach_on_the_same_host_keeps_the_guest_of_an_unproven_attachment(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    lost_hosts = guest.volume.get_remote_hosts()
    replace_etcd(cluster)
    cluster.kill(*lost_hosts)
    assert recover_metadata(cluster, lost_hosts)["unproven_volumes"] == [
        {"name": "db", "may_lack_later_writes": False, "awaited_hosts": lost_hosts}]
    with ThreadPoolExecutor() as executor:
        attach = executor.submit(guest.volume.attach, "host0", is_forced=True)
        wait_for_condition(cluster, f"host remove {lost_hosts[0]}")  # Two of four are no quorum.
        cluster.restart(lost_hosts[0])
        assert attach.result() == guest.uri
    guest.check_content()
    cluster.restart(lost_hosts[1])
    guest.write()
    guest.check_content()


@pytest.mark.cluster(nodes=6)
def test_guest_survives_a_recovery_that_omits_its_volume(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    absent_hosts = list_member_hosts(guest.volume)
    replace_etcd(cluster)
    report = recover_metadata(cluster, absent_hosts)
    assert (report["volume_count"], report["unsurveyed_hosts"]) == (0, absent_hosts)
    wait_until(lambda: cluster.run("host list")["hosts"],
               lambda hosts: sum(host["is_up"] for host in hosts) == 6, "all hosts to be up")
    guest.write()
    assert recover_metadata(cluster)["volume_count"] == 1
    guest.check_content()


def roll_back_store(cluster):
    """Leaves only host1 running, which has detected the rollback of its store."""
    guest = create_filled_guest(cluster, MIB)
    data_directory = cluster.get_data_directory("host1")
    cluster.kill("host1")
    copy_store(data_directory, cluster.directory / "copy")
    cluster.restart("host1")
    guest.write()
    cluster.kill(*cluster.get_host_names())
    shutil.rmtree(data_directory)
    (cluster.directory / "copy").rename(data_directory)
    cluster.restart("host1")
    wait_until(lambda: "is behind its watermark" in cluster.read_log("host1"),
               description="the detection of the rollback")
    return guest


def roll_back_store_and_replace_etcd(cluster):
    """Leaves no host running. Only the label of host1's store records the rollback."""
    guest = roll_back_store(cluster)
    wait_until(lambda: read_label(cluster.get_data_directory("host1"))[5:6] != ["0"],
               description="the rollback in the label")
    cluster.kill("host1")
    replace_etcd(cluster)
    return guest


def wait_for_store_failure(cluster, host, expected_text):
    return wait_until(lambda: cluster.get_host(host)["store_failure"] or "",
                      lambda text: expected_text in text, f"a store failure with '{expected_text}'")


@pytest.mark.cluster(nodes=3)
def test_rolled_back_store_is_unsurveyed(cluster):
    roll_back_store(cluster)
    report = cluster.run("metadata recover --dry-run --lost host0,host2")
    assert report["unsurveyed_hosts"] == ["host0", "host1", "host2"]
    assert report["unproven_volumes"][0]["may_lack_later_writes"]


@pytest.mark.cluster(nodes=3)
def test_status_names_the_limit_of_accept_unproven(cluster):
    roll_back_store(cluster)
    report = recover_metadata(cluster, ["host0", "host2"], options="--accept-unproven db")
    assert report["unproven_volumes"][0]["may_lack_later_writes"]
    wait_for_condition(cluster, "no effect if members on three hosts are missing")


@pytest.mark.cluster(nodes=3)
def test_suggested_command_readmits_a_rolled_back_store(cluster):
    roll_back_store(cluster)
    failure = wait_for_store_failure(cluster, "host1", "readmit-store")
    cluster.run(failure.split("`")[1].removeprefix("remora "))


@pytest.mark.cluster(nodes=3)
def test_detected_rollback_outlasts_a_restart_without_etcd(cluster):
    roll_back_store_and_replace_etcd(cluster)
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(cluster.restart, "host1")
        wait_until_frozen(cluster, "host1")
        for _ in range(2):
            report = cluster.run("metadata recover --lost host0,host2")
            restart.result()
            assert report["unsurveyed_hosts"] == ["host0", "host1", "host2"]


@pytest.mark.cluster(nodes=3)
def test_rolled_back_store_is_formatted_after_a_recovery(cluster):
    guest = roll_back_store_and_replace_etcd(cluster)
    recover_metadata(cluster, started_hosts=cluster.get_host_names())
    # It may have lost the only seal of a takeover.
    wait_for_condition(cluster, "or were rolled back, add `--accept-unproven db`")
    recover_metadata(cluster, options="--accept-unproven db")
    wait_until(lambda: "is formatted, and" in cluster.read_log("host1"), description="the format")
    wait_until(lambda: cluster.run("status")["health"] == "ok", description="the repair")
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()


@pytest.mark.parametrize("fault", [pytest.param("kill", marks=pytest.mark.cluster(nodes=6)),
                                   pytest.param("pause", marks=pytest.mark.cluster(nodes=8))])
def test_rolled_back_store_is_kept_if_a_recovery_without_it_repeats_the_generation(cluster, fault):
    guest = roll_back_store_and_replace_etcd(cluster)
    hosts = set(cluster.get_host_names())
    first_report = recover_metadata(cluster, hosts - {"host1"}, ["host1"])
    member_hosts = set(list_member_hosts(guest.volume))
    if fault == "pause":
        cluster.run("dev pause host1")
    else:
        cluster.kill("host1")
    cluster.kill("placement")
    replace_etcd(cluster)
    report = recover_metadata(cluster, member_hosts, ["placement", *hosts - member_hosts])
    assert (report["generation"], report["volume_count"]) == (first_report["generation"], 0)
    if fault == "pause":
        for index in range(10):  # Raises etcd's revision above the last one that host1 has read.
            cluster.run(f"volume create other{index} --size 1MiB")
        cluster.run("dev resume host1")
        wait_until_frozen(cluster, "host1")
        with pytest.raises(TimeoutError):
            wait_until(lambda: "is formatted, and" in cluster.read_log("host1"), timeout_s=10)
    else:
        cluster.restart("host1")
        wait_for_store_failure(cluster, "host1", "has not seen it")
    assert "is formatted, and" not in cluster.read_log("host1")


@pytest.mark.cluster(nodes=6)
def test_fence_fails_for_a_host_that_may_serve_omitted_volumes(cluster, outdated_guest):
    host = outdated_guest.absent_hosts[0]
    with pytest.raises(CommandError, match="may not be fenced: .* 'db' is unproven"):
        cluster.run(f"host fence {outdated_guest.remaining_host} --force")
    run_incomplete_salvage(outdated_guest.volume, f"--output {cluster.directory}/db.raw")
    outdated_guest.volume.run("delete", "--force")
    with pytest.raises(CommandError, match="volumes that etcd does not list"):
        cluster.run(f"host fence {host}")
    # That daemon has restarted since the loss, so nothing shows which attachments it had.
    with pytest.raises(CommandError, match="volumes that etcd does not list"):
        cluster.run(f"host fence {outdated_guest.remaining_host} --force")


def create_guest_of_omitted_volume(cluster, owner_host):
    cluster.run(f"host drain {owner_host}")
    guest = Guest(Volume(cluster, "db", MIB, "host1"))
    guest.fill()
    absent_hosts = list_member_hosts(guest.volume)
    assert owner_host not in absent_hosts
    replace_etcd(cluster)
    assert recover_metadata(cluster, absent_hosts)["volume_count"] == 0
    guest.write()
    return guest


def test_volume_list_is_current_when_the_recovery_returns(cluster):
    create_guest_of_omitted_volume(cluster, "host0")
    wait_until(lambda: cluster.run("volume list")["volumes"] == [])
    assert cluster.run("metadata recover")["volume_count"] == 1
    assert cluster.run("volume list")["volumes"]


def test_fence_fails_for_a_surveyed_host_that_serves_an_omitted_volume(cluster):
    owner_host = "host0"
    create_guest_of_omitted_volume(cluster, owner_host)
    with pytest.raises(CommandError, match="volumes that etcd does not list"):
        cluster.run(f"host fence {owner_host} --force")
    with pytest.raises(CommandError, match="etcd does not list it"):
        cluster.run(f"host maintenance {owner_host} --timeout 1")
    cluster.run(f"host maintenance {owner_host} --end")
    recover_metadata(cluster)
    assert cluster.run(f"host fence {owner_host} --force")["detached_volumes"] == ["db"]


@pytest.mark.cluster(nodes=4)
def test_host_list_of_an_empty_etcd_shows_no_removal(cluster, tmp_path):
    """host3 registers in the empty etcd, and host2 reads that list."""
    create_filled_guest(cluster, MIB)
    cluster.restart("host2")
    cluster.run(f"metadata backup {tmp_path}/backup")
    cluster.kill("placement", *cluster.get_host_names())
    replace_etcd(cluster)
    cluster.restart("placement")
    cluster.run("dev wipe host3")
    cluster.restart("host3")
    report = recover_metadata(cluster, ["host0", "host1"], started_hosts=["host2"],
                              options=f"--backup {tmp_path}/backup")
    assert report["unsurveyed_hosts"] == ["host0", "host1"]


def stop_two_members_and_wipe_another_host(cluster):
    """Returns the two hosts and the wiped one, which together may have stored a newer record."""
    volume = create_filled_guest(cluster, MIB).volume
    volume.wait_until_converged()
    volume.run("detach")
    lost_hosts = list_member_hosts(volume, "full")[:2]
    wiped_host = list_member_hosts(volume, "spare")[-1]
    cluster.kill(wiped_host, *lost_hosts)
    cluster.run(f"dev wipe {wiped_host}")
    return lost_hosts, wiped_host


def test_replaced_store_proves_nothing_without_a_backup(cluster):
    lost_hosts, wiped_host = stop_two_members_and_wipe_another_host(cluster)
    replace_etcd(cluster)
    wait_until_frozen(cluster, min(set(cluster.get_host_names()) - {wiped_host, *lost_hosts}))
    for started_hosts in ([wiped_host], []):
        report = recover_metadata(cluster, lost_hosts, started_hosts)
        assert [entry["may_lack_later_writes"] for entry in report["unproven_volumes"]] == [True]


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("signal_name", ["SIGHUP", "SIGINT", "SIGTERM"])
def test_recovery_outlasts_its_terminal(cluster, signal_name):
    guest = create_filled_guest(cluster, MIB)
    with start_recovery(cluster) as process:
        assert any(b"sealing" in line for line in process.stderr)
        process.send_signal(signal.Signals[signal_name])
        process.stderr.close()
        assert process.wait(TIMEOUT_S) == 0
    guest.write()


@pytest.mark.cluster(nodes=3)
def test_placement_service_repeats_a_killed_recovery(cluster):
    guest = create_filled_guest(cluster, MIB)
    replace_etcd(cluster)
    with start_recovery(cluster) as process:
        assert any(b"sealing" in line for line in process.stderr)
        process.kill()
    wait_until(lambda: "the repeated recovery has finished" in cluster.read_log("placement"),
               timeout_s=2 * TIMEOUT_S, description="the repetition")
    guest.write()
    guest.check_content()
    assert [volume["name"] for volume in cluster.run("volume list")["volumes"]] == ["db"]


@pytest.mark.cluster(nodes=4)
def test_host_returns_with_the_only_copy_of_the_cluster_id(cluster, tmp_path):
    """The other hosts have the labels of release 0.4.0."""
    guest = create_filled_guest(cluster, MIB)
    guest.volume.run("detach")
    host, *other_hosts = cluster.get_host_names()
    cluster.kill(host, *other_hosts)
    for directory in map(cluster.get_data_directory, other_hosts):
        (directory / "watermark-revision").write_text(read_label(directory)[0] + "\n")
    replace_etcd(cluster)
    recover_metadata(cluster, [host], started_hosts=other_hosts)
    wait_until(lambda: read_label(directory)[2:3], lambda ids: ids and int(ids[0], 16),
               "a second cluster id")

    cluster.restart(host)
    assert recover_metadata(cluster)["unsurveyed_hosts"] == []
    guest.connect(guest.volume.attach(host))
    guest.check_content()


@pytest.mark.cluster(nodes=6)
def test_unlisted_store_returns_with_the_only_copy_of_the_cluster_id(cluster):
    """No volume lists the store, and the other hosts have the labels of release 0.4.0."""
    volume = create_filled_guest(cluster, MIB).volume
    volume.run("detach")
    (host,) = set(cluster.get_host_names()) - set(list_member_hosts(volume))
    other_hosts = set(cluster.get_host_names()) - {host}

    def wait_for_cluster_id(name):
        wait_until(lambda: read_label(cluster.get_data_directory(name))[2:3],
                   lambda ids: ids and int(ids[0], 16), f"a cluster id on {name}")

    wait_for_cluster_id(host)
    cluster.kill(host, *other_hosts)
    for directory in map(cluster.get_data_directory, other_hosts):
        (directory / "watermark-revision").write_text(read_label(directory)[0] + "\n")
    replace_etcd(cluster)
    recover_metadata(cluster, [host], started_hosts=other_hosts)
    wait_for_cluster_id("host0")

    cluster.restart(host)
    wait_until(lambda: cluster.get_host(host)["is_up"], description="the host's report")
    assert not cluster.get_host(host)["store_failure"]


@pytest.mark.cluster(nodes=12, replacement_delay=600)
def test_only_volumes_with_three_absent_members_are_unproven(cluster):
    guests = [Guest(Volume(cluster, f"db{index}", MIB, f"host{index % 12}"), f"host{index % 12}")
              for index in range(24)]
    for guest in guests:
        guest.write()
    lost_hosts = {"host2", "host5", "host9"}
    expected_names = {guest.volume.name for guest in guests
                      if lost_hosts <= set(list_member_hosts(guest.volume))}
    erase_etcd(cluster)
    cluster.kill(*lost_hosts)
    cluster.restart("etcd")
    report = recover_metadata(cluster, lost_hosts)
    assert {volume["name"] for volume in report["unproven_volumes"]} == expected_names
    for guest in guests:
        if guest.volume.name not in expected_names:
            guest.connect(guest.volume.attach("host0", is_forced=True))
            guest.check_content()


@pytest.mark.cluster(nodes=8)
@pytest.mark.parametrize("outdated_guest", [[f"host{index}" for index in range(3, 8)]],
                         indirect=True)
def test_outdated_record_is_unproven_if_nobody_names_the_later_members(cluster, outdated_guest):
    hosts = set(cluster.get_host_names())
    former_hosts = {"host0", "host1", "host2"}
    cluster.kill("placement", *hosts - set(outdated_guest.absent_hosts))
    replace_etcd(cluster)
    report = recover_metadata(cluster, former_hosts - {outdated_guest.remaining_host},
                              ["placement", outdated_guest.remaining_host],
                              removed_hosts=hosts - former_hosts)
    assert [volume["may_lack_later_writes"] for volume in report["unproven_volumes"]] == [True]


@pytest.mark.cluster(nodes=6)
def test_recovery_with_an_intact_etcd_accepts_a_volume_with_three_online_copies(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    lost_hosts = guest.volume.get_hosts_without_copy()
    cluster.kill(*lost_hosts)
    guest.write()
    report = recover_metadata(cluster, lost_hosts)
    assert not report["unproven_volumes"]
