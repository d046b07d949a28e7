import pytest

from tests.qemu import database
from tests.qemu.cluster_guest import ClusterGuest
from tests.support.cluster import GIB
from tests.support.volume import Volume

MOUNT_LOG_DISK = "mkdir /tmp/wal; mount /dev/vdc /tmp/wal"


def start_benchmark(cluster, machines):
    """The write-ahead log is on a second disk, so recovery needs one instant for both."""
    volumes = [Volume(cluster, name, GIB) for name in ("data", "wal")]
    guest = ClusterGuest(machines, volumes, "vhost-user", "host0")
    guest.machine.run_command(f"mkfs.ext4 -q /dev/vdc; {MOUNT_LOG_DISK}; chown postgres /tmp/wal")
    database.create_database(guest.machine, scale=1, initdb_options="--waldir /tmp/wal/log")
    return volumes, guest, database.Benchmark(guest.machine, run_index=0, scale=1)


def check_recovery(machines, volumes, min_commit_count, later_commit_count):
    machine = ClusterGuest(machines, volumes, "vhost-user", "host1").machine
    machine.run_command(MOUNT_LOG_DISK)
    database.recover_database(machine)
    rows = database.run_query(machine,
                              "SELECT count(*), max(sequence) FROM commits GROUP BY client")
    assert all(row_count == last_sequence for row_count, last_sequence in rows), rows
    assert min_commit_count <= sum(row_count for row_count, _ in rows) < later_commit_count
    database.verify_balances(machine)
    database.verify_storage(machine)


@pytest.mark.timeout(database.TEST_TIMEOUT_S)
def test_postgres_recovers_from_a_snapshot_with_every_earlier_commit(cluster, machines):
    volumes, guest, benchmark = start_benchmark(cluster, machines)
    for index in range(3):
        commit_count = benchmark.wait_for_commits(guest.machine, 100)
        cluster.run(f"snapshot create data@s{index} wal@s{index}")
    for volume in volumes:
        cluster.run(f"snapshot delete {volume.name}@s1")
    later_commit_count = benchmark.wait_for_commits(guest.machine, 100)
    assert guest.machine.find_io_errors() == []
    guest.power_off()

    for volume in volumes:
        cluster.run(f"volume rollback {volume.name}@s2")
    check_recovery(machines, volumes, commit_count, later_commit_count)


@pytest.mark.timeout(database.TEST_TIMEOUT_S)
def test_postgres_is_restored_from_a_full_and_two_incremental_exports(cluster, machines, tmp_path):
    volumes, guest, benchmark = start_benchmark(cluster, machines)
    bases = ""
    for index in range(3):
        commit_count = benchmark.wait_for_commits(guest.machine, 100)
        paths = {volume.name: tmp_path / f"{volume.name}{index}.qcow2" for volume in volumes}
        cluster.run(f"volume export data {paths['data']} wal {paths['wal']} {bases}")
        bases = f"--base {paths['data']} --base {paths['wal']}"
    later_commit_count = benchmark.wait_for_commits(guest.machine, 100)
    assert guest.machine.find_io_errors() == []
    guest.power_off()

    volumes[1].run("delete")
    for volume in volumes:
        volume.run("restore", f"{paths[volume.name]} --host host1 --overwrite")
    check_recovery(machines, volumes, commit_count, later_commit_count)
