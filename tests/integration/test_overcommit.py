"""The limit on overcommit, and the isolation of volumes from one that outgrows its stores."""

import json
import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.test_backup import start_command
from tests.integration.test_clones import attach_clone
from tests.integration.test_metrics import wait_for_values
from tests.integration.test_space import write_until_stalled
from tests.support.cluster import KIB, MIB, Cluster, CommandError
from tests.support.guest import (BLOCK_BYTES, Guest, create_filled_guest, is_command_complete,
                                 run_tool)
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until


def assert_exhausted(cluster, command, message):
    with start_command(cluster, command) as process:
        error = json.loads(process.communicate(timeout=TIMEOUT_S)[0])["error"]
    assert error["code"] == "resource_exhausted" and re.search(message, error["message"]), error


@pytest.mark.cluster(nodes=6, capacity="250MiB", max_overcommit=1)
def test_every_command_that_reserves_space_obeys_the_limit(cluster):
    """Six stores hold three copies of 400 MiB."""
    assert_exhausted(cluster, "volume create big --size 201MiB", "and a store holds 200 MiB")
    Volume(cluster, "db", 100 * MIB)
    cluster.run("snapshot create db@s0")
    Volume(cluster, "other", 150 * MIB)
    for command in ("volume create new --size 51MiB", "volume clone db@s0 new",
                    "volume resize other --size 201MiB", "snapshot create db@s1"):
        assert_exhausted(cluster, command, "max_overcommit=1: .* the cluster holds 400 MiB")
    cluster.run("volume resize other --size 200MiB")
    status = cluster.run("status")
    assert (status["overcommit"], status["max_overcommit"]) == (1, 1)
    wait_for_values(cluster, "placement", "cluster_overcommit_ratio", [1])
    cluster.run("volume limit other --iops 100")
    cluster.run("snapshot delete db@s0")
    cluster.run("volume create new --size 100MiB")


@pytest.mark.cluster(nodes=3, capacity="250MiB", max_overcommit=2)
def test_concurrent_commands_together_obey_the_limit(cluster):
    def try_creation(index):
        try:
            return bool(cluster.run(f"volume create v{index} --size 100MiB"))
        except CommandError:
            return False

    with ThreadPoolExecutor(16) as executor:
        assert sum(executor.map(try_creation, range(16))) == 4


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_image_that_cannot_fit_is_refused_before_the_copy(cluster, tmp_path):
    guest = create_filled_guest(cluster, 48 * MIB)
    guest.volume.run("detach")
    path = tmp_path / "image.raw"
    path.write_bytes(random.Random(1).randbytes(MIB) * 128)
    run_tool("qemu-img", "convert", "-O", "qcow2", path, tmp_path / "image.qcow2")
    for command in (f"import new {path}", f"import new {tmp_path}/image.qcow2",
                    f"restore new {path}", f"restore db {path} --overwrite"):
        assert_exhausted(cluster, f"volume {command} --host host0", "128 MiB of allocated data")
    assert len(cluster.run("volume list")["volumes"]) == 1
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()
    guest.volume.run("detach")

    with path.open("r+b") as file:
        file.truncate(64 * MIB)
        file.truncate(1024 * MIB)
    cluster.run(f"volume restore db {path} --overwrite --host host0")


@pytest.mark.parametrize("host_count", [
    pytest.param(count, marks=pytest.mark.cluster(nodes=count, capacity="256MiB",
                                                  replacement_delay=600)) for count in (3, 5)])
def test_overwrites_continue_beside_a_volume_that_has_filled_the_stores(cluster, host_count):
    neighbours = [create_filled_guest(cluster, 16 * MIB, f"neighbour{index}")
                  for index in range(host_count - 1)]
    guest = Guest(Volume(cluster, "db", 1024 * MIB))
    _, cookie = write_until_stalled(guest)
    generator = random.Random(1)
    for _ in range(4):
        for neighbour in neighbours:
            for _ in range(64):
                neighbour.write(generator.randrange(0, 16 * MIB, 64 * KIB), 64 * KIB)
    if host_count == 3:
        assert not is_command_complete(guest.handle, cookie)
    for neighbour in neighbours:
        neighbour.check_content()


def wait_for_live_bytes(cluster, min_bytes):
    wait_until(lambda: cluster.run("host list")["hosts"],
               lambda hosts: all(host["live_bytes"] >= min_bytes for host in hosts), "the reports")


def create_snapshot_of_half_a_store(cluster):
    guest = create_filled_guest(cluster, 140 * MIB)
    cluster.run("snapshot create db@s")
    wait_for_live_bytes(cluster, 140 * MIB)
    return guest


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_rollback_is_refused_only_if_its_blocks_do_not_fit(cluster):
    guest = create_snapshot_of_half_a_store(cluster)
    content = guest.expected.copy()
    guest.write(0, 8 * MIB)
    guest.trim(8 * MIB, 8 * MIB)
    guest.volume.run("detach")
    cluster.run("volume rollback db@s")
    guest.connect(guest.volume.attach("host0"))
    guest.expected = content
    guest.check_content()

    guest.trim(10 * MIB, 130 * MIB)
    guest.volume.run("detach")
    assert_exhausted(cluster, "volume rollback db@s", "the rollback adds up to 130 MiB")
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_flatten_is_refused_only_if_its_blocks_do_not_fit(cluster):
    content = create_snapshot_of_half_a_store(cluster).expected
    cluster.run("volume clone db@s unused")
    assert_exhausted(cluster, "volume flatten unused", "the flatten adds up to 140 MiB")
    assert not cluster.run("volume show unused")["is_flattening"]

    guest = attach_clone(cluster, "db@s", content, size_bytes=140 * MIB)
    guest.trim(20 * MIB, 120 * MIB)
    guest.write(0, 4 * MIB)
    guest.volume.run("flatten")
    guest.check_content()
    assert not cluster.run("events --action 'volume export'")["events"]


def export_volume_of_half_a_store(cluster, path):
    guest = Guest(Volume(cluster, "db", 140 * MIB))
    guest.write(0, MIB)
    cluster.run("snapshot create db@s")
    guest.fill()
    guest.volume.run("export", str(path))
    guest.volume.run("detach")
    wait_for_live_bytes(cluster, 140 * MIB)
    return guest


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_restore_needs_no_space_for_the_content_that_it_discards(cluster, tmp_path):
    guest = export_volume_of_half_a_store(cluster, tmp_path / "db.qcow2")
    guest.volume.run("restore", f"{tmp_path}/db.qcow2 --host host0 --overwrite")
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_deep_clone_starts_no_flatten_that_does_not_fit(cluster):
    create_snapshot_of_half_a_store(cluster)
    parent = "db"
    for depth in range(1, 5):
        cluster.run(f"volume clone {parent}@s clone{depth}")
        parent = f"clone{depth}"
        cluster.run(f"snapshot create {parent}@s")
    assert not cluster.run(f"volume clone {parent}@s deep")["is_flattening"]


def start_paused_flatten(cluster):
    """Of clone `first`. A store holds the image, whose guest this returns, and one such clone."""
    guest = create_filled_guest(cluster, 80 * MIB)
    cluster.run("snapshot create db@s")
    wait_for_live_bytes(cluster, 80 * MIB)
    cluster.run("volume clone db@s first")
    cluster.run("copies pause")
    with start_command(cluster, "volume flatten first") as process:
        try:
            wait_until(lambda: cluster.run("volume show first")["is_flattening"])
        finally:
            process.kill()
    return guest


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_running_flatten_keeps_its_space_from_a_growing_guest(cluster):
    start_paused_flatten(cluster)
    write_until_stalled(Guest(Volume(cluster, "other", 256 * MIB)))
    with expect_bug("G103", is_deterministic=False):
        assert all(host["live_bytes"] < 160 * MIB for host in cluster.run("host list")["hosts"])


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_running_flatten_keeps_its_space_from_other_work(cluster, tmp_path):
    (tmp_path / "db.raw").write_bytes(start_paused_flatten(cluster).expected)
    cluster.run("volume clone db@s second")
    assert_exhausted(cluster, "volume flatten second", "have reserved up to")
    cluster.restart("placement")
    wait_for_live_bytes(cluster, 80 * MIB)
    assert_exhausted(cluster, f"volume import third {tmp_path}/db.raw --host host0",
                     "have reserved up to")
    cluster.run("volume delete first")
    cluster.run("copies resume")
    cluster.run("volume flatten second")


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_rollback_on_full_stores_frees_space_before_it_writes(cluster):
    """In the order of the blocks, 60 MiB of writes precede the first discard."""
    guest = Guest(Volume(cluster, "db", 256 * MIB))
    guest.write(0, 60 * MIB)
    cluster.run("snapshot create db@s")
    content = guest.expected.copy()
    write_until_stalled(guest)
    guest.volume.run("detach", "--force")
    wait_for_live_bytes(cluster, 200 * MIB)
    assert cluster.run("volume rollback db@s")["rewritten_bytes"] < 160 * MIB
    guest.connect(guest.volume.attach("host0"))
    guest.expected = content
    guest.check_content()


@pytest.mark.cluster(nodes=4)
def test_rollback_and_flatten_need_no_domain_that_has_no_store(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@s")
    cluster.run("volume clone db@s vm")
    guest.write()
    guest.volume.run("detach")
    with open(cluster.get_processes()["placement"]["config_path"], "a") as file:
        file.write('domain_groups = ["host0=a", "host1=a", "host2=b", "host3=b"]\n')
    cluster.restart("placement")
    assert cluster.run("volume rollback db@s")["rewritten_bytes"] == BLOCK_BYTES
    cluster.run("volume flatten vm")


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_hypervisor_restore_needs_no_space_for_the_content_that_it_discards(cluster, tmp_path):
    guest = export_volume_of_half_a_store(cluster, tmp_path / "db.qcow2")
    hypervisor = Cluster(cluster.directory / "clients" / "hypervisor")
    hypervisor.run(f"volume restore db {tmp_path}/db.qcow2 --host host0 --overwrite")
    guest.connect(guest.volume.attach("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=3, capacity="256MiB")
def test_rollback_that_only_replaces_blocks_runs_beside_a_volume_that_fills_the_stores(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.run("snapshot create db@s")
    content = guest.expected.copy()
    guest.write()
    guest.volume.run("detach")
    write_until_stalled(Guest(Volume(cluster, "other", 256 * MIB)))
    wait_for_live_bytes(cluster, 205 * MIB)
    assert cluster.run("volume rollback db@s")["rewritten_bytes"] == BLOCK_BYTES
    guest.connect(guest.volume.attach("host0"))
    guest.expected = content
    guest.check_content()
    guest.trim(0, BLOCK_BYTES)
    guest.volume.run("detach")
    assert_exhausted(cluster, "volume rollback db@s", "the rollback adds up to 1 MiB")
