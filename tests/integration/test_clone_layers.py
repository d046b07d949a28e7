"""Salvages and exports resolve a clone's ancestors by sequence and by id."""

import pytest

from tests.integration.test_backup import assert_image_equals
from tests.integration.test_clones import SIZE_BYTES, attach_clone, create_image, modify_content
from tests.integration.test_partial_recovery import recover_metadata, replace_etcd
from tests.integration.test_salvage import kill_hosts, run_incomplete_salvage
from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import corrupt_stored_data
from tests.support.etcd import wait_until_unowned
from tests.support.guest import BLOCK_BYTES, create_filled_guest
from tests.support.volume import Volume
from tests.support.waiting import wait_until


@pytest.mark.cluster(nodes=4, replacement_delay=600)
@pytest.mark.parametrize("next_command", [None, "volume detach vm", "snapshot delete image@v1"])
def test_salvage_of_a_copy_that_missed_a_flatten(cluster, tmp_path, next_command):
    """A detach records the stream's end in etcd, as does the survivor's exclusion after 2 s."""
    guest = attach_clone(cluster, "image@v1", create_image(cluster), host="host0")
    modify_content(guest)
    guest.volume.wait_until_converged()
    parent_hosts = cluster.run("volume show image")["replica_hosts"]
    survivor = min(set(guest.volume.get_remote_hosts()) & set(parent_hosts))
    kill_hosts(cluster, survivor)
    guest.volume.run("flatten")
    if next_command:
        cluster.run(next_command)
    kill_hosts(cluster, *sorted(set(cluster.get_host_names()) - {survivor}))
    cluster.restart(survivor)
    wait_until(lambda: cluster.get_host(survivor)["is_up"], description="the survivor")

    report = run_incomplete_salvage(guest.volume, f"--output {tmp_path}/vm.raw")
    if next_command == "snapshot delete image@v1":
        assert report["outdated_ranges"] == [{"offset_bytes": 0, "length_bytes": SIZE_BYTES}]
    else:
        assert_image_equals(tmp_path / "vm.raw", guest.expected)


@pytest.mark.cluster(nodes=10, replacement_delay=600)
def test_salvage_of_a_clone_reports_the_ranges_of_a_lost_parent(cluster, tmp_path):
    content = create_image(cluster)
    parent_hosts = [member["host"] for member in cluster.run("volume show image")["members"]]
    host = min(set(cluster.get_host_names()) - set(parent_hosts))
    guest = attach_clone(cluster, "image@v1", content, host=host)
    guest.write(3 * MIB, 5 * MIB)
    guest.volume.wait_until_converged()
    guest.volume.run("detach")
    wait_until_unowned(cluster, "vm")
    kill_hosts(cluster, *parent_hosts)

    report = run_incomplete_salvage(guest.volume, f"--output {tmp_path}/vm.raw")
    assert report["outdated_ranges"] == [
        {"offset_bytes": 0, "length_bytes": 4 * MIB},
        {"offset_bytes": 8 * MIB, "length_bytes": SIZE_BYTES - 8 * MIB}]
    assert_image_equals(tmp_path / "vm.raw", bytes(3 * MIB) + guest.expected[3 * MIB:8 * MIB]
                        + bytes(SIZE_BYTES - 8 * MIB))


@pytest.mark.cluster(nodes=3)
def test_damaged_block_of_a_grandparent_is_reported_unless_it_is_overwritten(cluster, tmp_path):
    content = create_image(cluster)
    parent = attach_clone(cluster, "image@v1", content, "parent")
    modify_content(parent)
    cluster.run("snapshot create parent@v1")
    guest = attach_clone(cluster, "parent@v1", parent.expected)
    guest.write(5 * MIB, BLOCK_BYTES)
    for host in cluster.get_host_names():
        for offset in (MIB, 5 * MIB, 6 * MIB):
            corrupt_stored_data(cluster, host, content[offset:offset + 64])
    guest.volume.run("detach")
    wait_until_unowned(cluster, "vm")

    report = run_incomplete_salvage(guest.volume, f"--output {tmp_path}/vm.raw")
    assert report["outdated_ranges"] == []
    assert report["unreadable_ranges"] == [{"offset_bytes": 6 * MIB, "length_bytes": BLOCK_BYTES}]
    guest.expected[6 * MIB:6 * MIB + BLOCK_BYTES] = bytes(BLOCK_BYTES)
    assert_image_equals(tmp_path / "vm.raw", guest.expected)
    for command, options in (("export", tmp_path / "export.raw"), ("flatten", "")):
        with pytest.raises(CommandError, match="block 1536 .* has no intact copy"):
            guest.volume.run(command, str(options))

    guest.connect(guest.volume.run("attach", "--host host1")["nbd_uri"])
    guest.write(6 * MIB, BLOCK_BYTES)
    guest.volume.run("flatten")
    guest.check_content()


@pytest.mark.cluster(nodes=10, replacement_delay=600)
def test_clone_is_exported_after_a_recovery_has_renamed_its_parent(cluster, tmp_path):
    content = create_image(cluster)
    parent_hosts = [member["host"] for member in cluster.run("volume show image")["members"]]
    host = min(set(cluster.get_host_names()) - set(parent_hosts))
    guest = attach_clone(cluster, "image@v1", content, host=host)
    modify_content(guest)
    cluster.kill(*parent_hosts)
    replace_etcd(cluster)
    recover_metadata(cluster, lost_hosts=parent_hosts)
    Volume(cluster, "image", SIZE_BYTES, host)
    assert recover_metadata(cluster, started_hosts=parent_hosts)["renamed_volumes"]
    guest.volume.run("export", f"{tmp_path}/vm.raw")
    assert_image_equals(tmp_path / "vm.raw", guest.expected)


@pytest.mark.cluster(nodes=3)
def test_export_needs_no_damaged_block_of_the_parent_that_the_clone_has_replaced(cluster, tmp_path):
    image = create_filled_guest(cluster, SIZE_BYTES, "image")
    cluster.run("snapshot create image@v1")
    image.volume.run("detach")
    guest = attach_clone(cluster, "image@v1", image.expected)
    for host in cluster.get_host_names():
        for offset in (0, MIB):
            corrupt_stored_data(cluster, host, image.expected[offset:offset + BLOCK_BYTES])
    guest.write(0)
    with pytest.raises(CommandError, match="block 256 of snapshot 'image@v1' has no intact copy"):
        guest.volume.run("export", f"{tmp_path}/vm.raw")
    guest.trim(MIB, BLOCK_BYTES)
    guest.volume.run("export", f"{tmp_path}/vm.raw")
    assert_image_equals(tmp_path / "vm.raw", guest.expected)


@pytest.mark.cluster(nodes=6)
def test_snapshot_and_clone_of_an_unproven_volume_are_salvaged(cluster, tmp_path):
    image = create_filled_guest(cluster, SIZE_BYTES, "image")
    image.volume.wait_until_converged()
    cluster.run("snapshot create image@v1")
    content = bytes(image.expected)
    image.write()
    survivor = image.volume.get_remote_hosts()[0]
    guest = attach_clone(cluster, "image@v1", content, host=survivor)
    guest.write(MIB)
    guest.volume.run("detach")
    lost_hosts = sorted(set(cluster.get_host_names()) - {survivor})
    cluster.kill(*lost_hosts)
    replace_etcd(cluster)
    report = recover_metadata(cluster, lost_hosts)
    assert "image" in [volume["name"] for volume in report["unproven_volumes"]]

    for volume, option, expected in ((image.volume, "--snapshot v1", content),
                                     (guest.volume, "", guest.expected)):
        path = tmp_path / f"{volume.name}.raw"
        report = run_incomplete_salvage(volume, f"{option} --output {path}")
        assert report["may_lack_later_writes"]
        assert report["outdated_ranges"] == report["unreadable_ranges"] == []
        assert_image_equals(path, expected)


@pytest.mark.cluster(nodes=4, replacement_delay=600)
def test_unproven_volume_with_an_attached_snapshot_is_deleted(cluster, tmp_path):
    volume = create_filled_guest(cluster, SIZE_BYTES, "image").volume
    volume.wait_until_converged()
    cluster.run("snapshot create image@v1")
    survivor = volume.get_remote_hosts()[0]
    cluster.run(f"snapshot attach image@v1 --host {survivor}")
    lost_hosts = sorted(set(cluster.get_host_names()) - {survivor})
    cluster.kill(*lost_hosts)
    for host in lost_hosts:
        cluster.wipe(host)
    replace_etcd(cluster)
    recover_metadata(cluster, started_hosts=lost_hosts)
    with pytest.raises(CommandError, match="unproven"):
        cluster.run(f"snapshot detach image@v1 --host {survivor}")
    run_incomplete_salvage(volume, f"--output {tmp_path / 'image.raw'}")
    volume.run("delete", "--force")


@pytest.mark.cluster(nodes=7, replacement_delay=600)
def test_unproven_volume_with_a_snapshot_is_deleted_while_its_hosts_are_being_removed(cluster):
    volume = create_filled_guest(cluster, MIB, "image").volume
    volume.wait_until_converged()
    cluster.run("snapshot create image@v1")
    volume.run("detach")
    member_hosts = {member["host"] for member in volume.get_status()["members"]}
    lost_hosts = sorted(member_hosts - {"host0"})[:3]
    cluster.kill(*lost_hosts)
    replace_etcd(cluster)
    recover_metadata(cluster, lost_hosts)
    for host in lost_hosts:
        with pytest.raises(CommandError, match="image"):
            cluster.run(f"host remove {host} --timeout 1")
    with pytest.raises(CommandError, match="may have clones"):
        volume.run("delete", "--force")

    recover_metadata(cluster, lost_hosts)
    volume.run("delete", "--force")
    for host in lost_hosts:
        cluster.run(f"host remove {host}")
