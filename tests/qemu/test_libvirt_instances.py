"""Two instances of one domain, under real libvirt daemons."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import read_block, write_block
from tests.qemu.libvirt import run_libvirt_host
from tests.qemu.test_libvirt import LIVE_OPTIONS
from tests.support.cluster import CommandError
from tests.support.waiting import wait_until

site = test_libvirt.site
pytestmark = [test_libvirt.pytestmark,
              pytest.mark.parametrize("frontend, error_policy", [("nbd", "report")])]


def test_fenced_domain_does_not_migrate(site):
    """L37"""
    for volume in site.volumes:
        volume.run("detach", "--force")
    with run_libvirt_host(site.deployment, "host2") as replacement:
        replacement.wait_until_ready()
        site.boot(replacement)
        with pytest.raises(CommandError, match="was fenced"):
            site.source.migrate_to(site.destination, *LIVE_OPTIONS)
        assert site.get_hosts() == {("host2", None)}
        write_block(replacement, "vdb", "replacement")
        replacement.run_domain_command("destroy")
    with pytest.raises(CommandError, match="was fenced"):
        site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    assert site.get_hosts() == {(None, None)}


def test_start_after_an_offline_migration_is_refused_before_qemu_runs(site):
    """W12"""
    site.source.migrate_to(site.destination, "--offline", "--persistent")
    with pytest.raises(CommandError, match="(?s)prepare begin.*attached to host host0"):
        site.destination.run_domain_command("start")


def test_volumes_follow_a_running_destination_without_the_release_of_the_source(site):
    """L38, W13"""
    write_block(site.source, "vdb", "source")
    hook = site.source.root_directory / "etc/libvirt/hooks/qemu.d/delay"
    hook.write_text('#!/bin/sh\ncat >/dev/null\n'
                    'while [ "$2" = release ] && [ -e "$0" ]; do sleep 0.1; done\n')
    hook.chmod(0o755)
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(site.source.migrate_to, site.destination, *LIVE_OPTIONS)
        try:
            wait_until(site.get_hosts, lambda hosts: hosts == {("host1", None)}, "the switchover")
        finally:
            hook.unlink()
        migration.result()
    site.destination.wait_for_agent()
    assert read_block(site.destination, "vdb") == "source"


def test_domain_that_was_restored_paused_migrates(site):
    """W50"""
    def get_metadata():
        xml = site.source.run_domain_command("dumpxml")
        return xml.partition("<metadata>")[2].partition("</metadata>")[0]

    wait_until(get_metadata, description="the metadata of the started domain")
    saved_metadata = get_metadata()
    for command in ("suspend", "managedsave", "start"):
        site.source.run_domain_command(command)
    wait_until(get_metadata, lambda metadata: metadata != saved_metadata, "the new attachment ids")
    site.source.migrate_to(site.destination, *LIVE_OPTIONS)
    assert site.get_hosts() == {("host1", None)}
