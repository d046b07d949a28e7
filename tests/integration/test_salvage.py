import json
import subprocess

import pytest

from tests.integration.test_backup import start_command
from tests.support.cluster import BUILD_DIRECTORY, CHUNK_BYTES, GIB, MIB, CommandError
from tests.support.disk_faults import corrupt_stored_data
from tests.support.etcd import wait_until_unowned
from tests.support.guest import BLOCK_BYTES, Guest, connect_nbd, create_filled_guest, run_load
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def run_failing_salvage(volume, options, expected_error="may lack acknowledged writes"):
    """Returns stdout. An incomplete salvage prints its report, and exits with 1."""
    result = subprocess.run(
        [BUILD_DIRECTORY / "remora", "volume", "salvage", volume.name, *options.split(),
         "--cluster", volume.cluster.directory], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1 and expected_error in result.stderr, result
    return result.stdout


def run_incomplete_salvage(volume, options):
    report = json.loads(run_failing_salvage(volume, f"{options} --json"))
    assert (report["is_complete"], report["error"]["code"]) == (False, "data_loss")
    return report


def list_hosts(report, is_missing):
    return sorted(member["host"] for member in report["members"]
                  if member["is_missing"] == is_missing)


def connect_volume(cluster, name, host):
    return connect_nbd(cluster.run(f"volume attach {name} --host {host}")["nbd_uri"])


def kill_hosts(cluster, *hosts):
    cluster.kill(*hosts)
    wait_until(lambda: not any(cluster.get_host(host)["is_up"] for host in hosts),
               description="the hosts to be reported down")


def wait_for_data_on_copies_only(volume):
    """Until the members learn of the first commit, each counts as complete, even the spares."""
    volume.wait_for_status(
        lambda status: status["allocated_bytes"] and all(
            member["is_reachable"] and member["completeness"] == (member["role"] != "spare")
            for member in status["members"]), "complete copies and trimmed spares")


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)
def test_salvage_changes_nothing_so_that_returning_hosts_heal_the_volume(cluster, tmp_path):
    guest = create_filled_guest(cluster, 8 * MIB + 512)
    guest.trim(MIB, MIB)
    cluster.run("dev pause host1")
    guest.start_write(3 * MIB, BLOCK_BYTES)  # It cannot commit, so it stays in host2's tail.
    guest.check_range(0, BLOCK_BYTES)
    kill_hosts(cluster, "host0", "host1")
    corrupt_stored_data(cluster, "host2", guest.expected[5 * MIB:5 * MIB + BLOCK_BYTES])
    epoch = guest.volume.get_status()["epoch"]

    report = run_incomplete_salvage(guest.volume, f"--output {tmp_path}/db.raw")
    assert list_hosts(report, is_missing=True) == ["host0", "host1"]
    assert report["unreadable_ranges"] == [{"offset_bytes": 5 * MIB, "length_bytes": BLOCK_BYTES}]
    assert (report["outdated_ranges"], report["is_complete"]) == ([], False)
    expected = guest.expected.copy()
    expected[5 * MIB:5 * MIB + BLOCK_BYTES] = bytes(BLOCK_BYTES)
    assert (tmp_path / "db.raw").read_bytes() == expected
    assert "bytes 5242880 to 5246975" in run_failing_salvage(guest.volume, "--dry-run")
    with pytest.raises(CommandError, match="db.raw exists"):
        guest.volume.run("salvage", f"--output {tmp_path}/db.raw")
    assert guest.volume.get_status()["epoch"] == epoch

    cluster.restart("host0", "host1")
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=4)
def test_thin_volume_is_salvaged_and_deleted_after_the_loss_of_three_members(cluster):
    volume = Volume(cluster, "db", 500 * GIB)
    handle = connect_nbd(volume.attach("host0"))
    blocks = {offset: bytes([index + 1]) * BLOCK_BYTES
              for index, offset in enumerate(range(5 * GIB - BLOCK_BYTES, 500 * GIB, 5 * GIB))}
    for offset, data in blocks.items():
        handle.pwrite(data, offset)
    wait_for_data_on_copies_only(volume)
    hosts = cluster.get_host_names()
    cluster.kill(*hosts)
    for host in hosts[1:]:
        cluster.run(f"dev wipe {host}")
    cluster.restart(*hosts)

    dry_run = run_incomplete_salvage(volume, "--to new --host host1 --dry-run")
    assert [entry["name"] for entry in cluster.run("volume list")["volumes"]] == ["db"]
    with pytest.raises(CommandError, match="already exists"):
        volume.run("salvage", "--to db --host host1")
    report = run_incomplete_salvage(volume, "--to new --host host1")
    assert report["salvaged_bytes"] == dry_run["salvaged_bytes"] == len(blocks) * BLOCK_BYTES
    assert list_hosts(report, is_missing=True) == hosts[1:]
    assert report["may_lack_later_writes"]
    assert report["outdated_ranges"] == report["unreadable_ranges"] == []
    handle = connect_volume(cluster, "new", "host1")
    assert all(handle.pread(BLOCK_BYTES, offset) == data for offset, data in blocks.items())
    assert cluster.run("volume show new")["allocated_bytes"] == len(blocks) * CHUNK_BYTES

    with pytest.raises(CommandError, match="--force"):
        volume.run("delete")
    volume.run("delete", "--force")
    cluster.run("volume detach new")
    cluster.run("volume delete new")
    for host in hosts:
        cluster.wait_until_empty(host)


@pytest.mark.cluster(nodes=4, copy_rate="2MiB")
def test_salvage_of_a_partial_copy_reports_every_range_that_differs(cluster, tmp_path):
    guest = create_filled_guest(cluster, 64 * MIB)
    guest.volume.wait_for_trimmed_spare()
    full_hosts = guest.volume.get_status()["replica_hosts"]
    destination = guest.volume.get_hosts_without_copy()[0]
    guest.volume.prepare_migration(destination)
    guest.volume.wait_for_partial_copy()
    guest.write(63 * MIB)
    kill_hosts(cluster, *full_hosts)

    report = run_incomplete_salvage(guest.volume, f"--output {tmp_path}/db.raw")
    assert list_hosts(report, is_missing=False) == [destination]
    content = bytearray((tmp_path / "db.raw").read_bytes())
    assert content[63 * MIB:][:BLOCK_BYTES] == guest.expected[63 * MIB:][:BLOCK_BYTES]
    assert 0 < sum(entry["length_bytes"] for entry in report["outdated_ranges"]) < 64 * MIB
    for entry in report["outdated_ranges"]:
        span = slice(entry["offset_bytes"], entry["offset_bytes"] + entry["length_bytes"])
        content[span] = guest.expected[span]
    assert content == guest.expected

    kill_hosts(cluster, destination)
    with pytest.raises(CommandError, match="no member of volume 'db' can be read"):
        guest.volume.run("salvage", "--dry-run")


def test_served_volume_is_neither_salvaged_nor_deleted(cluster):
    guest = create_filled_guest(cluster)
    commands = [("salvage", "--to new --host host1"), ("delete", "--force")]
    for command in commands:
        with pytest.raises(CommandError, match="is served by host 'host0'"):
            guest.volume.run(*command)
    cluster.run("dev pause host0")
    for command in commands:
        with pytest.raises(CommandError, match="may be served by host 'host0'"):
            guest.volume.run(*command)
    cluster.run("dev resume host0")
    guest.write()

    guest.volume.run("detach")
    wait_until_unowned(cluster, "db")
    assert guest.volume.run(*commands[0])["is_complete"]
    assert connect_volume(cluster, "new", "host1").pread(16 * MIB, 0) == guest.expected


@pytest.mark.cluster(nodes=3)
def test_salvage_permits_no_deletion_after_the_hosts_have_returned(cluster, tmp_path):
    def pause_hosts():
        cluster.run("dev pause host0 host1")
        wait_until(lambda: not any(cluster.get_host(host)["is_up"] for host in hosts),
                   description="the hosts to be reported down")

    hosts = ["host0", "host1"]
    guest = create_filled_guest(cluster, MIB)
    pause_hosts()
    guest.volume.run("salvage", f"--output {tmp_path}/db.raw")
    cluster.run("dev resume host0 host1")
    guest.write()
    wait_until(lambda: all(cluster.get_host(host)["is_up"] for host in hosts),
               description="the hosts to be reported up")
    pause_hosts()
    with pytest.raises(CommandError, match="may be served by host 'host0'"):
        guest.volume.run("delete", "--force")
    cluster.run("dev resume host0 host1")
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_volume_is_salvaged_after_the_loss_of_both_hosts_of_a_migration(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.run("prepare-migration", "--to host1")
    kill_hosts(cluster, "host0", "host1")
    guest.volume.run("salvage", f"--output {tmp_path}/db.raw")
    assert (tmp_path / "db.raw").read_bytes() == guest.expected


@pytest.mark.cluster(nodes=4)
def test_volume_is_salvaged_if_only_its_owner_survives(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    wait_for_data_on_copies_only(guest.volume)
    kill_hosts(cluster, "host1", "host2", "host3")
    wait_until(lambda: "volume_stalled" in json.dumps(cluster.run("status")),
               description="the stall")

    def try_salvage():
        with pytest.raises(CommandError) as failure:
            guest.volume.run("salvage", f"--output {tmp_path}/db.raw")
        return str(failure.value)

    with pytest.raises(CommandError, match="is served by host 'host0'"):
        guest.volume.run("delete", "--force")
    wait_until(try_salvage, lambda error: "may lack acknowledged writes" in error, "the salvage")
    assert (tmp_path / "db.raw").read_bytes() == guest.expected
    guest.volume.run("delete", "--force")


def test_salvage_of_an_unfinished_restore_is_incomplete(cluster, tmp_path):
    guest = create_filled_guest(cluster, 32 * MIB)
    guest.volume.run("export", f"{tmp_path}/db.qcow2")
    guest.volume.run("detach")
    guest.volume.run("limit", "--bandwidth 1MiB")
    command = f"volume restore db {tmp_path}/db.qcow2 --host host0 --overwrite"
    with start_command(cluster, command) as restore:
        guest.volume.wait_for_status(lambda status: status["is_importing"], "the restore")
        restore.terminate()
        assert restore.wait(TIMEOUT_S) == 1
    wait_until_unowned(cluster, "db")

    for options in ("--dry-run", f"--output {tmp_path}/db.raw", "--to new --host host1"):
        report = json.loads(
            run_failing_salvage(guest.volume, f"{options} --json", "unfinished import or restore"))
        assert (report["is_importing"], report["is_complete"]) == (True, False)
    content = connect_volume(cluster, "new", "host1").pread(32 * MIB, 0)
    assert content == (tmp_path / "db.raw").read_bytes()


def test_snapshot_is_salvaged_while_its_volume_is_written(cluster, tmp_path):
    volume = Volume(cluster, "db", 32 * MIB)
    with run_load(volume.attach("host0")):
        for index in range(8):
            cluster.run(f"snapshot create db@s{index}")
            report = volume.run("salvage", f"--snapshot s{index} --output {tmp_path}/salvaged.raw")
            assert len(list_hosts(report, is_missing=False)) == 5
            cluster.run(f"volume export db@s{index} {tmp_path}/exported.raw")
            is_equal = len({path.read_bytes() for path in tmp_path.iterdir()}) == 1
            assert is_equal
            for path in tmp_path.iterdir():
                path.unlink()


@pytest.mark.cluster(nodes=3, capacity="250MiB", max_overcommit=1)
def test_salvage_to_a_volume_is_refused_only_if_its_data_does_not_fit(cluster):
    """The cluster holds 200 MiB. At first, the volume's data is a small part of its chunks."""
    guest = Guest(Volume(cluster, "db", 192 * MIB))
    guest.write(0, 64 * MIB)
    for offset in range(64 * MIB, 192 * MIB, CHUNK_BYTES):
        guest.write(offset)
    guest.volume.run("detach")
    wait_until_unowned(cluster, "db")
    wait_until(lambda: cluster.get_host("host1")["live_bytes"] >= 64 * MIB, description="a report")
    assert guest.volume.run("salvage", "--to new --host host1")["is_complete"]
    cluster.run("volume delete new")

    guest.connect(guest.volume.attach("host0"))
    guest.write(0, 140 * MIB)
    guest.volume.run("detach")
    wait_until_unowned(cluster, "db")
    wait_until(lambda: cluster.get_host("host1")["live_bytes"] >= 140 * MIB, description="a report")
    with pytest.raises(CommandError, match="141 MiB of allocated data"):
        guest.volume.run("salvage", "--to new --host host1")
    assert [entry["name"] for entry in cluster.run("volume list")["volumes"]] == ["db"]


@pytest.mark.cluster(nodes=3)
def test_takeover_outdates_the_complete_salvage_of_an_attached_volume(cluster, tmp_path):
    """A takeover may drop the salvage's last writes, and give their sequences to others."""
    guest = create_filled_guest(cluster, MIB)
    kill_hosts(cluster, "host0", "host1")
    assert guest.volume.run("salvage", f"--output {tmp_path}/db.raw")["is_complete"]
    cluster.restart("host0", "host1")
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()
    guest.volume.wait_until_converged()
    guest.volume.run("detach")
    with pytest.raises(CommandError, match="repeat the salvage"):
        guest.volume.run("delete", "--force")

    def salvage_and_delete():
        """A repair may follow the detach, and fails or outdates the salvage."""
        (tmp_path / "db.raw").unlink(missing_ok=True)
        try:
            guest.volume.run("salvage", f"--output {tmp_path}/db.raw")
            guest.volume.run("delete", "--force")
        except CommandError as error:
            return str(error)
        return ""

    wait_until(salvage_and_delete, lambda error: not error, "the deletion")
