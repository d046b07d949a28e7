"""How the hook classifies and completes an incoming migration, under real libvirt daemons."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import read_block, write_block
from tests.qemu.protocols import GuestCommandError
from tests.qemu.test_libvirt import LIVE_OPTIONS
from tests.support.cluster import MIB, CommandError
from tests.support.volume import Volume
from tests.support.waiting import wait_until

site = test_libvirt.site
pytestmark = [test_libvirt.pytestmark,
              pytest.mark.parametrize("frontend, error_policy", [("nbd", "report")])]


def install_earlier_hook(host, operation, command):
    hook = host.root_directory / "etc/libvirt/hooks/qemu.d/delay"
    hook.write_text(f'#!/bin/sh\ncat >/dev/null\nif [ "$2" = {operation} ]; then {command}; fi\n')
    hook.chmod(0o755)
    return hook


def test_slow_prepare_hook_changes_the_outcome_of_no_migration(site):
    for host in (site.source, site.destination):
        install_earlier_hook(host, "prepare", "touch -d '-1 min' /run/remora-libvirt/.incoming-*")
    site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    site.destination.wait_for_metadata()
    for volume in site.volumes:
        volume.run("detach", "--force")
    with pytest.raises(CommandError, match="was fenced"):
        site.destination.migrate_to(site.source, *LIVE_OPTIONS)
    site.destination.run_domain_command("metadata", "urn:remora:attachments", "--live", "--remove")
    with pytest.raises(CommandError, match="was fenced"):
        site.destination.migrate_to(site.source, *LIVE_OPTIONS)
    assert site.get_hosts() == {(None, None)}


def test_hidepid_admits_a_valid_migration(site):
    site.destination.hide_processes()
    site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    assert site.get_hosts() == {("host1", None)}


def test_hidepid_admits_no_fenced_domain(site):
    site.destination.hide_processes()
    for volume in site.volumes:
        volume.run("detach", "--force")
    with pytest.raises(CommandError, match="was fenced"):
        site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    assert site.get_hosts() == {(None, None)}


def test_restore_ignores_the_mark_of_an_offline_migration(site):
    state_path = str(site.deployment.directory / "state")
    site.source.run_domain_command("save", state_path)
    site.source.migrate_to(site.destination, "--offline", "--persistent")
    site.destination.run_virsh("restore", state_path)
    assert site.get_hosts() == {("host1", None)}


def create_new_volumes(site):
    return [Volume(site.deployment.administrator, f"new-{volume.name}", 64 * MIB)
            for volume in site.volumes]


def migrate_storage_onto_new_volumes(site):
    xml_path = site.deployment.directory / "destination.xml"
    xml_path.write_text(re.sub("remora-libvirt/", r"\g<0>new-",
                               site.source.run_domain_command("dumpxml", "--migratable")))
    site.source.migrate_to(
        site.destination, "--live", "--copy-storage-all", "--migrate-disks", "vdb,vdc",
        "--xml", str(xml_path),
        "--disks-uri", f"unix://{site.deployment.directory}/host1/libvirt/migration/disks")


def test_storage_migrates_onto_new_volumes_that_a_drain_has_moved(site):
    write_block(site.source, "vdb", "source")
    new_volumes = create_new_volumes(site)
    site.deployment.add_host("host3")
    site.deployment.administrator.run("host drain host2 --wait")
    assert all(volume.get_status()["epoch"] for volume in new_volumes)
    migrate_storage_onto_new_volumes(site)
    site.destination.wait_for_agent()
    assert read_block(site.destination, "vdb") == "source"


@pytest.mark.parametrize("recovers_metadata", [False, True])
def test_storage_migrates_onto_new_volumes(site, recovers_metadata):
    write_block(site.source, "vdb", "source")
    new_volumes = create_new_volumes(site)
    if recovers_metadata:
        site.deployment.get_machine("placement0").run("metadata recover")
        wait_until(lambda: all(volume.get_status()["epoch"] for volume in new_volumes),
                   description="the recovered records")
    migrate_storage_onto_new_volumes(site)
    site.destination.wait_for_agent()
    assert read_block(site.destination, "vdb") == "source"
    assert {volume.get_status()["owner"] for volume in new_volumes} == {"host1"}
    assert site.get_hosts() == {(None, None)}


def test_volumes_follow_a_destination_that_arrives_paused(site):
    site.source.run_domain_command("suspend")
    hook = install_earlier_hook(site.source, "release", 'while [ -e "$0" ]; do sleep 0.1; done')
    source_id = re.search(r' id="(0x\w+)"', site.source.run_domain_command("dumpxml"))[1]
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(site.source.migrate_to, site.destination, *LIVE_OPTIONS)
        try:
            wait_until(lambda: site.destination.run_virsh("list", "--name"),
                       description="the incoming domain")
            wait_until(lambda: source_id not in site.destination.run_domain_command("dumpxml"),
                       description="the destination's metadata")
            site.destination.run_domain_command("resume")
            wait_until(site.get_hosts, lambda hosts: hosts == {("host1", None)}, "the switchover")
        finally:
            hook.unlink()
        migration.result()


def test_migrations_may_precede_the_update_of_the_metadata(site):
    hosts = [site.source, site.destination]
    with site.source.block_background_process(), site.destination.block_background_process():
        for _ in range(3):
            hosts[0].migrate_to(hosts[1], *LIVE_OPTIONS)
            hosts.reverse()
    assert site.get_hosts() == {("host1", None)}


def test_domain_name_may_have_xml_characters(site):
    name = "a'b&c\"d<e>f"
    site.source.migrate_to(site.destination, "--live", "--persistent", "--dname", name)
    for command in ("destroy", "start"):
        site.destination.run_virsh(command, name)
    wait_until(lambda: "previous_writer_id" in site.destination.run_virsh("dumpxml", name),
               description="the hook's background process to set the metadata")
    assert site.get_hosts() == {("host1", None)}


def test_domain_writes_after_a_crash_of_the_destination_daemon_during_the_memory_copy(site):
    def try_write():
        with suppress(GuestCommandError):  # Requests fail until QEMU has reconnected.
            write_block(site.destination, "vdb", "destination")
            return True

    with ThreadPoolExecutor() as executor:
        migration = executor.submit(site.source.migrate_to, site.destination, *LIVE_OPTIONS,
                                    "--bandwidth", "1")
        wait_until(lambda: "Memory processed" in site.source.run_domain_command("domjobinfo"))
        site.deployment.restart("host1")
        site.deployment.wait_until_up("host1")
        site.source.run_domain_command("migrate-setspeed", "10000")
        migration.result()
    site.destination.wait_for_agent()
    wait_until(try_write, description="a successful write")
    assert site.get_hosts() == {("host1", None)}
