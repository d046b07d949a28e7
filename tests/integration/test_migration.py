import random
from concurrent.futures import ThreadPoolExecutor, wait

import nbd
import pytest

from tests.support.cluster import BUILD_DIRECTORY, CHUNK_BYTES, MIB, CommandError
from tests.support.guest import (assert_fenced, connect_nbd, create_filled_guest, run_load,
                                 run_tool)
from tests.support.volume import Volume

pytestmark = pytest.mark.sanitized


def test_image_survives_migration_and_restart_of_every_host(cluster, tmp_path):
    image_path = tmp_path / "image.raw"
    generator = random.Random(1)
    image_path.write_bytes(generator.randbytes(21 * MIB + 512) + bytes(7 * MIB - 512)
                           + generator.randbytes(4 * MIB))
    volume = Volume(cluster, "db", 32 * MIB)
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path,
             volume.attach("host0"))

    uri = volume.migrate(volume.get_hosts_without_copy()[0])
    compare_command = ["qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri]
    run_tool(*compare_command)
    volume.wait_until_converged()
    run_tool(*compare_command)
    cluster.kill(*cluster.get_host_names())
    cluster.restart(*cluster.get_host_names())
    run_tool(*compare_command)
    volume.wait_until_converged()


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("mode", ["first write", "prepared", "unprepared"])
def test_switchover_under_load_fences_the_source(cluster, mode, has_copy):
    volume = Volume(cluster, "db", 16 * MIB)
    source = volume.run("attach", "--host host0")
    source_handle = connect_nbd(source["nbd_uri"])
    destination = (volume.get_remote_hosts() if has_copy else volume.get_hosts_without_copy())[0]
    with run_load(source["nbd_uri"]) as load, volume.require_three_copies():
        if mode != "unprepared":
            uri = volume.prepare_migration(destination)
        load.wait_for_writes()
        load.send_command("pause")
        if mode != "first write":
            attachment = volume.run("migrate", f"--to {destination}")
            assert attachment["epoch"] > source["epoch"]
            assert mode == "unprepared" or attachment["nbd_uri"] == uri
            uri = attachment["nbd_uri"]
            assert_fenced(source_handle, source["nbd_uri"])
        load.resume_on(uri)
        load.wait_for_writes()
        assert_fenced(source_handle, source["nbd_uri"])
        source_handle.flush()  # QEMU's source flushes after the switchover.
        status = volume.wait_for_status(lambda status: status["owner"] == destination, "the owner")
        assert status["epoch"] > source["epoch"]
        volume.wait_until_converged()


def test_reads_on_a_prepared_destination_are_current_and_take_no_ownership(cluster):
    guest = create_filled_guest(cluster)
    epoch = guest.volume.get_status()["epoch"]
    uri = guest.volume.prepare_migration(guest.volume.get_hosts_without_copy()[0])
    destination_handle = connect_nbd(uri)
    for _ in range(20):
        guest.write(0, 512)
        assert destination_handle.pread(1024, 0) == guest.expected[:1024]
        destination_handle.flush()
    status = guest.volume.get_status()
    assert (status["owner"], status["epoch"]) == ("host0", epoch)


@pytest.mark.cluster(copy_rate="2MiB")
def test_hot_chunk_is_copied_in_one_pass(cluster):
    volume = Volume(cluster, "db", CHUNK_BYTES)
    destination = volume.get_hosts_without_copy()[0]
    with run_load(volume.attach("host0"), "--write-rate 10000") as load:
        load.wait_for_writes()
        load.migrate(volume, destination)
        volume.wait_until_converged()
        member = volume.get_member(destination)
        load.wait_for_writes()
    assert member["filled_chunk_count"] == 1
    assert member["filled_bytes"] <= CHUNK_BYTES


@pytest.mark.cluster(nodes=6, copy_rate="4MiB")
@pytest.mark.parametrize("final_index", [0, 1], ids=["to the source", "to the partial copy"])
def test_moving_again_and_back_before_the_copy_finishes(cluster, final_index):
    volume = Volume(cluster, "db", 32 * MIB)
    route = ["host0", *volume.get_hosts_without_copy()[:2]]
    with run_load(volume.attach("host0"), "--write-rate 200") as load:
        with volume.require_three_copies():
            with cluster.serialize_copies():
                for host in route[1:]:
                    load.migrate(volume, host)
                    volume.wait_for_status(lambda status: 0 < (status["locality"] or 0) < 1,
                                           "a partial copy")
                load.migrate(volume, route[final_index])
            status = volume.wait_until_converged()
        assert status["owner"] == route[final_index]
    for host in set(cluster.get_host_names()) - {member["host"] for member in status["members"]}:
        cluster.wait_until_empty(host)


def test_new_preparation_revokes_the_previous_one(cluster):
    guest = create_filled_guest(cluster)
    first_host, second_host = guest.volume.get_hosts_without_copy()
    first_uri = guest.volume.prepare_migration(first_host)
    first_handle = connect_nbd(first_uri)
    second_uri = guest.volume.prepare_migration(second_host)
    assert_fenced(first_handle, first_uri)
    guest.connect(second_uri)
    guest.write()
    guest.check_content()


@pytest.mark.parametrize("has_switched", [False, True])
def test_abort_returns_the_volume_to_the_source_connection(cluster, has_switched):
    guest = create_filled_guest(cluster)
    destination = guest.volume.get_hosts_without_copy()[0]
    uri = guest.volume.prepare_migration(destination)
    destination_handle = connect_nbd(uri)
    if has_switched:
        guest.volume.migrate(destination)
        assert destination_handle.pread(512, 0) == guest.expected[:512]
    guest.volume.run("abort-migration")
    assert_fenced(destination_handle, uri)
    guest.write()
    guest.check_content()
    assert guest.volume.wait_until_converged()["owner"] == "host0"


def test_abort_of_an_unrecorded_return_migration_succeeds_only_if_it_moves_the_volume(cluster,
                                                                                      firewall):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    volume.migrate("host1")
    epoch = volume.wait_until_converged()["epoch"]
    with ThreadPoolExecutor() as executor:
        with firewall.separate_processes(["host0", "host1"], ["etcd"]):
            volume.migrate("host0")
            abort = executor.submit(volume.run, "abort-migration")
            wait([abort], timeout=2)
        has_failed = abort.exception() is not None
    expected_owner = "host0" if has_failed else "host1"
    volume.wait_for_status(lambda status: status["epoch"] > epoch, "the record of the migration")
    assert volume.get_status()["owner"] == expected_owner


def test_abort_fences_a_destination_that_cannot_reach_etcd(cluster):
    guest = create_filled_guest(cluster)
    uri = guest.volume.prepare_migration("host1")
    destination_handle = connect_nbd(uri)
    cluster.run("dev pause host1")
    guest.volume.run("abort-migration")
    cluster.kill("etcd")
    cluster.run("dev resume host1")
    with pytest.raises(nbd.Error):
        destination_handle.pread(512, 0)
    cluster.restart("etcd")
    assert_fenced(destination_handle, uri)
    guest.check_content()


def test_abort_is_refused_once_the_destination_has_written(cluster):
    guest = create_filled_guest(cluster)
    source_handle, source_uri = guest.handle, guest.uri
    guest.connect(guest.volume.prepare_migration("host1"))
    guest.write()
    with pytest.raises(CommandError, match="written"):
        guest.volume.run("abort-migration")
    assert_fenced(source_handle, source_uri)
    guest.write()
    guest.check_content()


def test_restarted_source_does_not_take_the_volume_back(cluster):
    guest = create_filled_guest(cluster)
    source_handle, source_uri = guest.handle, guest.uri
    destination = guest.volume.get_hosts_without_copy()[0]
    guest.connect(guest.volume.prepare_migration(destination))
    # Without etcd, the record still names the source when both hosts are killed.
    cluster.kill("etcd")
    guest.write()
    cluster.kill("host0", destination)
    cluster.restart("etcd", "host0", destination)
    guest.volume.wait_for_status(lambda status: status["owner"] == destination, "the owner")
    guest.connect(guest.uri)
    guest.check_content()
    assert_fenced(source_handle, source_uri)


def test_first_write_takes_over_from_a_dead_source(cluster):
    guest = create_filled_guest(cluster)
    uri = guest.volume.prepare_migration(guest.volume.get_hosts_without_copy()[0])
    guest.write()
    cluster.kill("host0")
    guest.connect(uri)
    guest.write(MIB)
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_benchmark_checks_concurrent_migrations_with_sequential_commands(cluster, tmp_path):
    # The first volume, whose name ends in 0, is also polled by the benchmark's watcher thread.
    wrapper_path = tmp_path / "remora"
    wrapper_path.write_text(f"""#!/bin/bash
        [[ $2 == show && $3 != *0 ]] || exec {BUILD_DIRECTORY}/remora "$@"
        echo start >>$0.log
        trap 'echo end >>$0.log' EXIT
        {BUILD_DIRECTORY}/remora "$@"
        """)
    wrapper_path.chmod(0o700)
    run_tool(BUILD_DIRECTORY / "remora-bench", "migrate", "--cluster", cluster.directory,
             "--remora", wrapper_path, *"--vms 8 --count 1 --size 1MiB --write-rate 50".split(),
             *"--read-rate 50 --warm-up 0 --memory-copy-time 0.1 --polling off".split())
    assert "start\nstart" not in (tmp_path / "remora.log").read_text()
