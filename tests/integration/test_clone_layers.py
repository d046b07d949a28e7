"""Salvages and exports resolve a clone's ancestors by sequence and by id."""

import pytest

from tests.integration.test_backup import assert_image_equals
from tests.integration.test_clones import SIZE_BYTES, attach_clone, create_image, modify_content
from tests.integration.test_partial_recovery import recover_metadata, replace_etcd
from tests.integration.test_salvage import kill_hosts, run_incomplete_salvage
from tests.support.volume import Volume
from tests.support.waiting import wait_until


@pytest.mark.cluster(nodes=4, replacement_delay=600)
@pytest.mark.parametrize("is_parent_deleted", [False, True])
def test_salvage_of_a_copy_that_missed_a_flatten(cluster, tmp_path, is_parent_deleted):
    guest = attach_clone(cluster, "image@v1", create_image(cluster), host="host0")
    modify_content(guest)
    guest.volume.wait_until_converged()
    parent_hosts = cluster.run("volume show image")["replica_hosts"]
    survivor = min(set(guest.volume.get_remote_hosts()) & set(parent_hosts))
    kill_hosts(cluster, survivor)
    guest.volume.run("flatten")
    if is_parent_deleted:
        cluster.run("snapshot delete image@v1")
    kill_hosts(cluster, *sorted(set(cluster.get_host_names()) - {survivor}))
    cluster.restart(survivor)
    wait_until(lambda: cluster.get_host(survivor)["is_up"], description="the survivor")

    report = run_incomplete_salvage(guest.volume, f"--output {tmp_path}/vm.raw")
    if is_parent_deleted:
        assert report["outdated_ranges"] == [{"offset_bytes": 0, "length_bytes": SIZE_BYTES}]
    else:
        assert_image_equals(tmp_path / "vm.raw", guest.expected)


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
