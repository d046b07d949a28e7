"""`remora domain add-volume` and `remove-volume`, under real libvirt daemons."""

import re

import pytest

from tests.qemu.disks import assert_disk_rejects_requests, read_block, write_block
from tests.qemu.libvirt import DISK_TEMPLATES, MEMORY_MIB
from tests.qemu.test_libvirt import (  # noqa: F401
    LIVE_OPTIONS, error_policy, frontend, pytestmark, site)
from tests.support.cluster import MIB, CommandError
from tests.support.guest import connect_nbd
from tests.support.keeper import kill_daemon_and_keeper
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import wait_until

only_nbd = pytest.mark.parametrize("frontend", ["nbd"])
only_vhost_user = pytest.mark.parametrize("frontend", ["vhost-user"])


@pytest.fixture
def volume(site):  # noqa: F811
    return Volume(site.deployment.administrator, "added", 64 * MIB)


def plug_disk(host, frontend_name, error_policy_name="stop"):
    host.change_volume("add-volume", "added")
    host.run_domain_command("attach-device", "/dev/stdin", "--live", stdin=DISK_TEMPLATES[
        frontend_name].format(volume="added", target="vdd", error_policy=error_policy_name))


def wait_for_disk(host):
    host.run_command("until [ -b /dev/vdd ]; do sleep 0.05; done")


def unplug_disk(host):
    host.run_domain_command("detach-disk", "vdd", "--live")
    wait_until(lambda: "/added/" not in host.run_domain_command("dumpxml"),
               description="the guest to release the disk")
    host.change_volume("remove-volume", "added")


def test_added_volume_migrates_at_once_and_is_removed(site, volume, frontend):  # noqa: F811
    source, destination = site.source, site.destination
    plug_disk(source, frontend)
    source.change_volume("add-volume", "added")
    source.migrate_to(destination, *LIVE_OPTIONS)
    assert volume.get_status()["owner"] == "host1"
    destination.wait_for_agent()
    wait_for_disk(destination)
    write_block(destination, "vdd", "first")
    with pytest.raises(CommandError, match="has a disk on volume added"):
        destination.change_volume("remove-volume", "added")

    unplug_disk(destination)
    destination.change_volume("remove-volume", "added")
    assert volume.get_status()["owner"] is None
    assert "added" not in destination.run_domain_command("dumpxml")

    plug_disk(destination, frontend)
    wait_for_disk(destination)
    destination.migrate_to(source, *LIVE_OPTIONS)
    source.wait_for_agent()
    assert read_block(source, "vdd") == "first"
    write_block(source, "vdb", "second")
    source.run_domain_command("destroy")
    for host in (source, destination):
        site.wait_for_release(host)
    assert volume.get_status()["owner"] is None


@only_nbd
def test_volume_of_other_host_and_stopped_domain_are_refused(site, volume):  # noqa: F811
    volume.attach("host2")
    with pytest.raises(CommandError, match="attached to host host2"):
        site.source.change_volume("add-volume", "added")
    with pytest.raises(CommandError, match="missing"):
        site.source.change_volume("add-volume", "missing")
    assert volume.get_status()["owner"] == "host2"
    site.source.run_domain_command("destroy")
    with pytest.raises(CommandError, match="is not running"):
        site.source.change_volume("add-volume", "added")
    site.wait_for_release(site.source)


@only_nbd
def test_fenced_domain_gains_no_attachment(site, volume):  # noqa: F811
    administrator = site.deployment.administrator
    plug_disk(site.source, "nbd", "report")
    wait_for_disk(site.source)
    volume.run("detach", "--force")
    Volume(administrator, "other", 64 * MIB)
    for name in ("added", "other"):
        with pytest.raises(CommandError, match="it was fenced"):
            site.source.change_volume("add-volume", name)
        assert administrator.run(f"volume show {name}")["owner"] is None
    assert_disk_rejects_requests(site.source, "vdd")

    volume.attach("host2")
    unplug_disk(site.source)
    assert volume.get_status()["owner"] == "host2"


@only_nbd
def test_migrating_domain_is_refused_on_both_hosts(site, volume):  # noqa: F811
    with site.run_failing_migration():
        for host in (site.source, site.destination):
            with pytest.raises(CommandError, match="is migrating"):
                host.change_volume("add-volume", "added")
        site.source.run_domain_command("domjobabort")
    assert volume.get_status()["owner"] is None


@only_nbd
def test_domain_with_added_volume_is_restored_only_if_unchanged(site, volume):  # noqa: F811
    plug_disk(site.source, "nbd")
    wait_for_disk(site.source)
    site.source.run_domain_command("managedsave")
    site.source.run_domain_command("start")
    site.source.wait_for_metadata()
    site.source.run_domain_command("managedsave")
    client = connect_nbd(volume.attach("host2"))
    client.pwrite(b"x" * 512, 0)
    volume.run("detach")
    with pytest.raises(CommandError, match="older than volume added"):
        site.source.run_domain_command("start")


@only_vhost_user
def test_domain_with_numa_cell_gains_a_disk_after_libvirtd_restart(site, volume):  # noqa: F811
    host = site.source
    host.run_domain_command("destroy")
    site.wait_for_release(host)
    # The cell of docs/qemu.md replaces the memory arguments, which only a migration needs.
    site.xml = re.sub(
        "<qemu:commandline>.*</qemu:commandline>",
        f"<cpu><numa><cell id='0' cpus='0-1' memory='{MEMORY_MIB}' unit='MiB'/></numa></cpu>",
        site.xml)
    site.boot(host)
    host.restart_daemon()
    host.wait_for_agent()
    plug_disk(host, "vhost-user")
    wait_for_disk(host)
    write_block(host, "vdd", "first")
    assert read_block(host, "vdd") == "first"


@only_vhost_user
def test_domain_without_numa_cell_gains_a_disk_after_libvirtd_restart(site, volume):  # noqa: F811
    site.source.restart_daemon()
    site.source.wait_for_agent()
    with expect_bug("G235", CommandError):
        try:
            plug_disk(site.source, "vhost-user")
        except CommandError as error:
            assert "requires shared memory" in str(error)
            raise


@only_vhost_user
def test_plugged_disk_reconnects(site, volume):  # noqa: F811
    plug_disk(site.source, "vhost-user")
    wait_for_disk(site.source)
    write_block(site.source, "vdd", "first")
    kill_daemon_and_keeper(site.deployment, "host0")
    site.deployment.start("host0")
    site.deployment.wait_until_up("host0")
    write_block(site.source, "vdb", "first")  # This disk has the same reconnection interval.
    with expect_bug("G234", TimeoutError):
        site.source.run_command("dd if=/dev/zero of=/dev/vdd bs=4096 count=1 oflag=direct",
                                timeout_s=3)
