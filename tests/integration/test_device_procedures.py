"""The procedures of docs/devices.md, step by step, beside a guest that stays connected."""

import shutil
import subprocess

import pytest

from tests.integration.test_devices import (edit_config, find_used_directory, requires_root,
                                            run_or_skip, set_directories, wait_for_failure,
                                            wait_for_stores)
from tests.integration.test_health import wait_until_healthy
from tests.support.cluster import MIB
from tests.support.disk_faults import fail_disk_writes
from tests.support.guest import create_filled_guest, run_tool
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=5, devices=2, capacity="256MiB")
NAMES = {"device0", "device1"}


@pytest.fixture
def guest(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    yield guest
    guest.write()
    guest.check_content()
    guest.volume.wait_until_converged()
    wait_until_healthy(cluster)


def reload_with_directories(cluster, names):
    set_directories(cluster, "host0", names)
    cluster.reload("host0")


def drain_host(guest):
    guest.connect(guest.volume.migrate("host1"))
    guest.volume.cluster.run("host drain host0 --wait")


def test_replace_a_failed_device(cluster, guest):
    directory = find_used_directory(cluster, "host0")
    fail_disk_writes(cluster, "host0")
    guest.fill()
    wait_for_failure(cluster, "host0", "failed")
    # Only the store that has failed stays out of service.
    run_tool("prlimit", f"--pid={cluster.get_processes()['host0']['pid']}", "--fsize=unlimited")
    wait_until(lambda: not cluster.run("status")["volumes_at_risk"])
    reload_with_directories(cluster, NAMES - {directory.name})
    shutil.rmtree(directory)
    directory.mkdir()
    reload_with_directories(cluster, NAMES)
    wait_for_stores(cluster, "host0", NAMES)


def test_remove_a_working_device(cluster, guest):
    names = NAMES - {find_used_directory(cluster, "host0").name}
    drain_host(guest)
    reload_with_directories(cluster, names)
    cluster.run("host undrain host0")
    wait_for_stores(cluster, "host0", names)


def test_change_the_capacity(cluster, guest):
    capacity_bytes = cluster.get_host("host0")["capacity_bytes"]
    drain_host(guest)
    cluster.kill("host0")
    for name in NAMES:
        run_tool("find", cluster.get_data_directory("host0") / name, "-mindepth", 1, "-delete")
    edit_config(cluster, "capacity", "512MiB")
    cluster.restart("host0")
    cluster.run("host undrain host0")
    wait_for_stores(cluster, "host0", NAMES)
    assert cluster.get_host("host0")["capacity_bytes"] == 2 * capacity_bytes


@requires_root
def test_replace_a_device_while_the_host_is_down_and_then_give_up_its_mount_point(cluster, guest):
    directory = find_used_directory(cluster, "host0")
    guest.connect(guest.volume.migrate("host1"))
    try:
        for _ in range(2):
            cluster.kill("host0")
            subprocess.run(["umount", "--lazy", "--quiet", directory])
            shutil.rmtree(directory)
            directory.mkdir()
            run_or_skip("mount", "--types", "tmpfs", "tmpfs", directory)
            cluster.restart("host0")
            wait_for_stores(cluster, "host0", NAMES)
            guest.volume.wait_until_converged()
        cluster.run("host drain host0 --wait")
        names = NAMES - {directory.name} | {"renamed"}
        reload_with_directories(cluster, names)
        run_tool("umount", directory)  # Fails unless the daemon has closed its files.
        cluster.run("host undrain host0")
        wait_for_stores(cluster, "host0", names)
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", directory])
