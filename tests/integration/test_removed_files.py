"""Files and mounts that disappear under a running store."""

import shutil
import subprocess

import pytest

from tests.integration.test_devices import (requires_root, run_or_skip, wait_for_failure,
                                            wait_for_stores)
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, create_filled_guest, is_command_complete, run_tool
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized


def test_idle_store_with_a_deleted_log_is_replaced(cluster):
    guest = create_filled_guest(cluster, MIB)
    host = guest.volume.get_remote_hosts()[0]
    (cluster.get_data_directory(host) / "log").unlink()
    wait_for_failure(cluster, host, "failed")
    guest.volume.wait_until_converged(excluded_host=host)
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_store_with_a_deleted_map_acknowledges_no_write(cluster):
    """The write needs a third copy, which only a newly formatted store can hold."""
    guest = create_filled_guest(cluster, MIB)
    # The store may create or delete a file concurrently.
    shutil.rmtree(cluster.get_data_directory("host1") / "map", ignore_errors=True)
    cookie = guest.start_write(0, BLOCK_BYTES)
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")
    assert "is formatted, and its replicas" in cluster.read_log("host1")
    guest.check_content()


@requires_root
@pytest.mark.cluster(nodes=4)
def test_store_that_is_unmounted_lazily_is_neither_lost_nor_recreated(cluster, tmp_path):
    directory = cluster.get_data_directory("host1")
    run_or_skip("mount", "--types", "tmpfs", "tmpfs", tmp_path)
    try:
        cluster.kill("host1")
        cluster.run("dev wipe host1")
        run_tool("mount", "--bind", tmp_path, directory)
        cluster.restart("host1")
        store_ids = wait_for_stores(cluster, "host1", ["host1"])
        guest = create_filled_guest(cluster, MIB)
        run_tool("umount", "--lazy", directory)
        guest.connect(guest.volume.migrate("host1"))
        guest.fill()
        wait_for_failure(cluster, "host1", "expected a file system at mount point")
        assert not list(directory.iterdir())

        cluster.kill("host1")
        run_tool("mount", "--bind", tmp_path, directory)
        cluster.restart("host1")
        assert wait_for_stores(cluster, "host1", store_ids) == store_ids
        guest.connect(guest.uri)
        guest.check_content()
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", directory, tmp_path])
