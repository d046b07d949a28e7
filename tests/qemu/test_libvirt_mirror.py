"""Storage migrations of a domain that has a local disk and keeps its NBD volumes."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import read_block, write_block
from tests.qemu.libvirt import DOMAIN_NAME
from tests.support.cluster import MIB, CommandError
from tests.support.guest import run_tool
from tests.support.waiting import wait_until

site = test_libvirt.site
pytestmark = [test_libvirt.pytestmark,
              pytest.mark.parametrize("frontend, error_policy", [("nbd", "report")])]


def create_local_disk(site, target, size_bytes):
    """Creates an image on both hosts, and returns its <disk> element."""
    for host in (site.source, site.destination):
        with open(host.root_directory / f"var/lib/{target}.img", "wb") as image:
            image.truncate(size_bytes)
            os.fchmod(image.fileno(), 0o666)
    return (f"<disk type='file' device='disk'><source file='/var/lib/{target}.img'/>"
            f"<target dev='{target}' bus='virtio'/></disk>")


def migrate_storage(site, *options):
    site.source.migrate_to(
        site.destination, "--live", "--copy-storage-all", *options,
        "--disks-uri", f"unix://{site.deployment.directory}/host1/libvirt/migration/disks")


def wait_for_mirrors(site, migration):
    wait_until(lambda: site.source.run_domain_command("blockjob", "vdd", "--raw"),
               lambda job: f"cur={MIB}" in job or migration.done(), "the mirror of the last disk")


def wait_for_watcher_exit(site):
    wait_until(lambda: not any(site.deployment.directory.glob("*/run/guests/*.start")),
               description="the hook's background process to remove its FIFOs")


def check_destination(site):
    site.destination.wait_for_agent()
    for device in ("vdb", "vdd"):
        assert read_block(site.destination, device) == "source"
    write_block(site.destination, "vdc", "destination")
    wait_for_watcher_exit(site)


@pytest.fixture(autouse=True)
def add_local_disk(site):
    site.source.run_domain_command("destroy")
    site.wait_for_release(site.source)
    site.xml = site.xml.replace("<channel", create_local_disk(site, "vdd", MIB) + "<channel", 1)
    site.boot(site.source)
    for device in ("vdb", "vdd"):
        write_block(site.source, device, "source")
    site.source.start_command(
        "while true; do dd if=/dev/urandom of=/dev/vdc bs=4096 count=256 oflag=direct; done")


@contextmanager
def run_refused_migration(site, *options):
    """The block runs after all mirrors have started, and before the hook refuses the migration."""
    epochs = [volume.get_status()["epoch"] for volume in site.volumes]
    with ThreadPoolExecutor() as executor, site.destination.block_background_process():
        migration = executor.submit(migrate_storage, site, *options)
        wait_for_mirrors(site, migration)
        yield
    with pytest.raises(CommandError):  # Its message depends on a race in libvirt.
        migration.result()
    site.wait_for_release(site.destination)
    wait_until(site.get_hosts, lambda hosts: all(host is None for _, host in hosts), "the aborts")
    assert site.get_hosts() == {("host0", None)}
    assert [volume.get_status()["epoch"] for volume in site.volumes] == epochs
    assert read_block(site.source, "vdb") == "source"
    write_block(site.source, "vdb", "source")
    log = (site.destination.root_directory / f"var/log/libvirt/qemu/{DOMAIN_NAME}.log").read_text()
    assert re.search("refused to mirror volume vd[bc] onto itself", log)
    wait_for_watcher_exit(site)


@pytest.mark.parametrize("options", [(), ("--p2p",)], ids=["direct", "p2p"])
def test_storage_migration_does_not_mirror_a_volume_onto_itself(site, options):
    with run_refused_migration(site, *options):
        write_block(site.source, "vdc", "source")
    migrate_storage(site, *options, "--migrate-disks", "vdd")
    check_destination(site)
    assert site.get_hosts() == {("host1", None)}


def test_write_of_a_mirror_remains_delayed_after_a_reload(site):
    with run_refused_migration(site):
        site.deployment.reload_host("host1")


@pytest.mark.parametrize("reloads", [False, True])
def test_write_of_a_mirror_is_dropped_after_a_switchover(site, reloads):
    with ThreadPoolExecutor() as executor, site.destination.block_background_process():
        migration = executor.submit(migrate_storage, site)
        wait_for_mirrors(site, migration)
        write_block(site.source, "vdb", "newer")
        site.volumes[0].run("migrate", "--to host1 --force")
        if reloads:
            site.volumes[0].wait_for_status(lambda status: not status["migration_destination"],
                                            "the handover's record")
            site.deployment.reload_host("host1")
    with pytest.raises(CommandError):
        migration.result()
    site.wait_for_release(site.destination)
    wait_until(site.get_hosts, lambda hosts: hosts == {("host0", None)}, "the aborts")
    assert read_block(site.source, "vdb") == "newer"


def test_write_of_a_mirror_remains_delayed_after_the_watcher_is_killed(site):
    with ThreadPoolExecutor() as executor, site.destination.block_background_process():
        migration = executor.submit(migrate_storage, site)
        wait_for_mirrors(site, migration)
        site.destination.kill_hook_processes()
        wait_until(lambda: "run remora-activate" in site.deployment.read_log("host1"))
        write_block(site.source, "vdb", "newer")
        assert site.get_hosts() == {("host0", "host1")}
        with pytest.raises(subprocess.CalledProcessError):  # The domain owns no volume.
            site.destination.record_domain()
    with pytest.raises(CommandError):
        migration.result()
    wait_for_watcher_exit(site)
    assert read_block(site.source, "vdb") == "newer"


def test_domain_keeps_one_volume_and_copies_another_to_a_file(site):
    xml_path = site.deployment.directory / "destination.xml"
    create_local_disk(site, "vdb", 64 * MIB)
    xml_path.write_text(re.sub(
        r"<disk type='network'(.*?)<source .*?</source>",
        r"<disk type='file'\1<source file='/var/lib/vdb.img'/>",
        site.source.run_domain_command("dumpxml", "--migratable"), count=1, flags=re.DOTALL))
    migrate_storage(site, "--migrate-disks", "vdb,vdd", "--xml", str(xml_path), "--suspend")
    wait_for_watcher_exit(site)
    site.destination.run_domain_command("resume")
    check_destination(site)
    assert site.get_hosts() == {(None, None), ("host1", None)}


def test_destination_activates_a_qcow2_volume_with_a_checkpoint(site):
    site.source.run_domain_command("destroy")
    site.wait_for_release(site.source)
    run_tool("qemu-img", "create", "-f", "qcow2", site.volumes[0].attach("host0"), "16M")
    site.volumes[0].run("detach")
    site.xml = site.xml.replace("type='raw' cache", "type='qcow2' cache", 1)
    site.boot(site.source)
    site.source.run_domain_command(
        "checkpoint-create-as", "first", "--diskspec", "vdb,checkpoint=bitmap",
        "--diskspec", "vdc,checkpoint=no", "--diskspec", "vdd,checkpoint=no")
    for device in ("vdb", "vdd"):
        write_block(site.source, device, "source")
    migrate_storage(site, "--migrate-disks", "vdd")
    check_destination(site)
