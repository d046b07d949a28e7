"""`volume clone` and `volume flatten`."""

import json
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.integration.test_backup import assert_image_equals
from tests.integration.test_partial_recovery import recover_metadata, replace_etcd
from tests.integration.test_snapshots import check_snapshots
from tests.support.cluster import KIB, MIB, CommandError
from tests.support.etcd import wait_until_unowned
from tests.support.guest import BLOCK_BYTES, Guest, run_tool
from tests.support.monitoring import Metrics
from tests.support.volume import Volume
from tests.support.waiting import wait_until

SIZE_BYTES = 12 * MIB + 512


def create_image(cluster):
    """Returns the content of image@v1, which has data, a discarded range and an unwritten one."""
    guest = Guest(Volume(cluster, "image", SIZE_BYTES))
    guest.write(0, 9 * MIB)
    guest.write(SIZE_BYTES - KIB, KIB)
    guest.trim(7 * MIB, MIB)
    cluster.run("snapshot create image@v1")
    content = bytes(guest.expected)
    guest.fill()
    guest.volume.wait_for_complete_copies()
    guest.volume.run("detach")
    return content


def attach_clone(cluster, snapshot, content, name="vm", host="host1", size_bytes=SIZE_BYTES):
    guest = Guest(Volume(cluster, name, size_bytes, host, parent=snapshot), host)
    guest.expected[:len(content)] = content
    return guest


def modify_content(guest, offset=0):
    guest.write(offset + 512, KIB)
    guest.write(offset + 64 * KIB, 2 * BLOCK_BYTES)
    guest.write_zeroes(offset + 128 * KIB + 512, 16 * KIB)
    guest.trim(offset + MIB, MIB)


@pytest.mark.sanitized
def test_clone_has_the_snapshots_content_and_changes_independently(cluster):
    content = create_image(cluster)
    guest = attach_clone(cluster, "image@v1", content, size_bytes=20 * MIB)
    sibling = attach_clone(cluster, "image@v1", content, "sibling", "host2")
    modify_content(guest)
    guest.trim(4 * MIB, 4 * MIB)
    guest.write(19 * MIB, KIB)
    guest.check_content()
    sibling.check_content()
    check_snapshots(cluster, {"image@v1": content})
    extents = json.loads(run_tool("qemu-img", "map", "--output=json", sibling.uri))
    assert [(extent["start"], extent["length"]) for extent in extents if not extent["zero"]] == [
        (0, 7 * MIB), (8 * MIB, MIB), (12 * MIB - BLOCK_BYTES, BLOCK_BYTES + 512)]
    assert sibling.volume.get_status()["parent"] == "image@v1"
    assert sibling.volume.get_status()["allocated_bytes"] == 0
    assert cluster.run("snapshot list image")["snapshots"][0]["clone_count"] == 2
    guest.volume.run("verify")


@pytest.mark.cluster(nodes=6)
@pytest.mark.sanitized
def test_clone_migrates_and_survives_two_lost_hosts_of_its_parent(cluster):
    guest = attach_clone(cluster, "image@v1", create_image(cluster))
    modify_content(guest)
    host = guest.volume.get_hosts_without_copy()[0]
    guest.connect(guest.volume.prepare_migration(host))
    guest.check_range(0, 3 * MIB)
    guest.volume.migrate(host)
    guest.volume.wait_until_converged()
    cluster.kill(*sorted(set(cluster.run("volume show image")["replica_hosts"]) - {host})[:2])
    guest.check_content()


def test_clones_of_one_host_fetch_each_block_once(cluster):
    content = create_image(cluster)
    guests = [attach_clone(cluster, "image@v1", content, f"vm{index}") for index in range(4)]
    with ThreadPoolExecutor(len(guests)) as executor:
        list(executor.map(Guest.check_content, guests))
    size_bytes = 12 * MIB + BLOCK_BYTES
    assert Metrics(cluster, "host1").get_values("parent_read_bytes_total") == [4 * size_bytes]
    assert Metrics(cluster, "host1").get_values("parent_fetched_bytes_total") == [size_bytes]


@pytest.mark.parametrize("is_attached", [True, False])
def test_parent_is_protected_until_no_clone_or_snapshot_needs_it(cluster, is_attached):
    guest = attach_clone(cluster, "image@v1", create_image(cluster))
    modify_content(guest)
    cluster.run("snapshot create vm@early")
    early_content = bytes(guest.expected)
    if not is_attached:
        guest.volume.run("detach")
    for is_flat in (False, True):
        if is_flat:
            guest.volume.run("flatten")
        for command in ("snapshot delete image@v1", "volume delete image --force"):
            with pytest.raises(CommandError, match="has clones, such as 'vm'"):
                cluster.run(command)
    assert guest.volume.get_status()["parent"] is None
    cluster.run("snapshot create vm@late")
    check_snapshots(cluster, {"vm@early": early_content})
    cluster.run("snapshot detach vm@early --host host1")
    cluster.run("snapshot delete vm@early")
    cluster.run("volume delete image")
    if not is_attached:
        guest.connect(guest.volume.attach("host2"))
    guest.check_content()
    check_snapshots(cluster, {"vm@late": early_content})


@pytest.mark.sanitized
def test_flatten_keeps_concurrent_writes(cluster):
    guest = attach_clone(cluster, "image@v1", create_image(cluster))
    with ThreadPoolExecutor() as executor:
        flatten = executor.submit(guest.volume.run, "flatten")
        index = 0
        while not flatten.done():
            index += 1
            guest.write(index * 37 * 512 % (12 * MIB - 8 * KIB), (index % 9 + 1) * 512)
        flatten.result()
    cluster.run("volume delete image")
    guest.check_content()


def test_flatten_waits_while_copies_are_paused_but_a_rollback_does_not(cluster):
    guest = attach_clone(cluster, "image@v1", create_image(cluster))
    cluster.run("copies pause")
    assert cluster.run("volume rollback image@v1")["rewritten_bytes"] >= 8 * MIB
    with ThreadPoolExecutor() as executor:
        flatten = executor.submit(guest.volume.run, "flatten")
        has_ended_in_pause = bool(wait([flatten], timeout=3).done)
        cluster.run("copies resume")
        flatten.result()
    assert not has_ended_in_pause
    guest.check_content()


@pytest.mark.cluster(copy_rate="4MiB")
def test_rollback_obeys_the_copy_rate(cluster):
    create_image(cluster)
    start_time = time.monotonic()
    cluster.run("volume rollback image@v1")
    assert time.monotonic() - start_time > 1.5  # The snapshot has 8 MiB of data.


def test_long_chain_of_clones_flattens_itself(cluster):
    content, snapshot = create_image(cluster), "image@v1"
    for index in range(5):
        guest = attach_clone(cluster, snapshot, content, f"vm{index}", f"host{index % 3}")
        modify_content(guest, index * MIB)
        guest.check_content()
        content, snapshot = bytes(guest.expected), f"vm{index}@s"
        cluster.run(f"snapshot create {snapshot}")
    assert cluster.run("volume show vm3")["parent"] == "vm2@s"
    wait_until(lambda: guest.volume.get_status()["parent"] is None, description="a flatten")
    guest.check_content()
    check_snapshots(cluster, {snapshot: content})


def test_export_counts_the_bytes_of_a_snapshot_and_of_a_parent(cluster, tmp_path):
    create_image(cluster)
    cluster.run("volume clone image@v1 vm")
    for source in ("image@v1", "vm"):
        output = cluster.run(f"volume export {source} {tmp_path}/image.raw --overwrite")
        assert output["copied_bytes"] == 8 * MIB + 2 * BLOCK_BYTES


def test_clone_with_a_size_of_zero_is_refused(cluster):
    Volume(cluster, "image", MIB)
    cluster.run("snapshot create image@v1")
    with pytest.raises(CommandError, match="at least the snapshot's size"):
        cluster.run("volume clone image@v1 vm --size 0")


def test_rollback_of_a_clone_restores_inherited_blocks(cluster):
    content = create_image(cluster)
    guest = attach_clone(cluster, "image@v1", content)
    cluster.run("snapshot create vm@s")
    modify_content(guest)
    guest.volume.run("detach")
    cluster.run("volume rollback vm@s")
    guest.expected = bytearray(content)
    guest.connect(guest.volume.attach("host1"))
    guest.check_content()


@pytest.mark.parametrize("suffix", ["raw", "qcow2"])
def test_export_and_salvage_include_inherited_blocks(cluster, tmp_path, suffix):
    guest = attach_clone(cluster, "image@v1", create_image(cluster))
    modify_content(guest)
    cluster.run("snapshot create vm@s")
    for index, source in enumerate(["vm@s", "vm"]):
        cluster.run(f"volume export {source} {tmp_path}/{index}.{suffix}")
        assert_image_equals(tmp_path / f"{index}.{suffix}", guest.expected)
    if suffix == "qcow2":
        modify_content(guest, 2 * MIB)
        guest.volume.run("detach")
        guest.connect(guest.volume.attach("host2"))
        cluster.run(f"volume export vm {tmp_path}/2.qcow2 --base {tmp_path}/1.qcow2")
        assert_image_equals(tmp_path / "2.qcow2", guest.expected)
    else:
        guest.volume.run("detach")
        wait_until_unowned(cluster, "vm")
        guest.volume.run("salvage", f"--output {tmp_path}/salvaged.raw")
        assert_image_equals(tmp_path / "salvaged.raw", guest.expected)


def test_recovery_of_the_metadata_keeps_clones_and_protects_their_parent(cluster):
    content = create_image(cluster)
    volume = Volume(cluster, "vm", SIZE_BYTES, parent="image@v1")
    hosts = cluster.get_host_names()
    cluster.kill(*hosts)
    replace_etcd(cluster)
    recover_metadata(cluster, started_hosts=hosts)
    with pytest.raises(CommandError, match="has clones"):
        cluster.run("snapshot delete image@v1")
    guest = Guest(volume)
    guest.expected[:] = content
    guest.check_content()


def test_only_one_of_a_racing_clone_and_deletion_succeeds(cluster):
    Volume(cluster, "image", MIB)

    def try_command(command):
        try:
            return bool(cluster.run(command))
        except CommandError:
            return False

    with ThreadPoolExecutor() as executor:
        for index in range(10):
            cluster.run(f"snapshot create image@s{index}")
            commands = [f"volume clone image@s{index} vm{index}", f"snapshot delete image@s{index}"]
            assert sum(executor.map(try_command, commands)) == 1


def test_invalid_clones_are_refused(cluster):
    Volume(cluster, "image", 2 * MIB)
    cluster.run("snapshot create image@v1")
    for arguments, error in [("image vm", "expected VOLUME@NAME"),
                             ("image@v2 vm", "snapshot 'image@v2' does not exist"),
                             ("other@v1 vm", "volume 'other' does not exist"),
                             ("image@v1 image", "already exists"),
                             ("image@v1 vm --size 1MiB", "is below the 2097152 bytes"),
                             ("image@v1 vm --host host99", "host99")]:
        with pytest.raises(CommandError, match=error):
            cluster.run(f"volume clone {arguments}")
    assert [volume["name"] for volume in cluster.run("volume list")["volumes"]] == ["image"]
