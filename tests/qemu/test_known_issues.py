"""Expected failures with real guests."""

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import write_block
from tests.qemu.libvirt_relay import migrate_without_finish_reply
from tests.qemu.protocols import GuestCommandError
from tests.support.cluster import CommandError
from tests.support.guest import connect_nbd
from tests.support.known_bugs import expect_bug

site, error_policy = test_libvirt.site, test_libvirt.error_policy
needs_libvirt = test_libvirt.pytestmark


def check_restore_fails_after_a_write(site):
    connect_nbd(site.volumes[0].attach("host2")).pwrite(b"newer".ljust(4096), 0)
    site.volumes[0].run("detach")
    with expect_bug("L37", pytest.fail.Exception), pytest.raises(CommandError, match="older than"):
        site.source.run_domain_command("start")


@needs_libvirt
@pytest.mark.parametrize("frontend", ["nbd"])
def test_fenced_domain_without_metadata_is_not_restored_over_newer_data(site):
    site.source.run_domain_command("destroy")
    with site.source.block_background_process():
        site.source.run_domain_command("start")
        site.volumes[0].run("detach", "--force")
        site.source.run_domain_command("managedsave")
    check_restore_fails_after_a_write(site)


@needs_libvirt
@pytest.mark.parametrize("frontend, error_policy", [("nbd", "report")])
def test_only_one_nbd_instance_writes_if_libvirt_runs_both(site):
    with site.destination.block_background_process():
        migrate_without_finish_reply(site.source, site.destination)
        for host in (site.source, site.destination):
            host.wait_for_agent()
        with expect_bug("L38", pytest.fail.Exception), pytest.raises(GuestCommandError):
            for host in (site.source, site.destination):
                write_block(host, "vdb", host.name)
