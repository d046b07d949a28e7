"""libvirt loses a migration's last reply, and runs the domain on both hosts."""

from contextlib import suppress

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import read_block, write_block
from tests.qemu.libvirt import DOMAIN_NAME
from tests.qemu.libvirt_relay import migrate_without_finish_reply
from tests.qemu.protocols import GuestCommandError
from tests.qemu.test_libvirt import DEVICES
from tests.qemu.write_load import WriteLoad
from tests.support.waiting import wait_until

site, frontend = test_libvirt.site, test_libvirt.frontend
pytestmark = [test_libvirt.pytestmark, pytest.mark.parametrize("error_policy", ["report"])]


@pytest.mark.parametrize("frontend", ["nbd"])
@pytest.mark.parametrize("first_host_name", ["host0", "host1"])
def test_only_one_nbd_instance_writes_if_libvirt_runs_both(site, first_host_name):
    hosts = sorted([site.source, site.destination], key=lambda host: host.name != first_host_name)
    writes = []
    with site.destination.block_background_process():
        migrate_without_finish_reply(site.source, site.destination)
        for host, device in [(hosts[0], "vdb"), (hosts[1], "vdc"), (hosts[1], "vdb")]:
            host.wait_for_agent()
            with suppress(GuestCommandError):
                write_block(host, device, host.name)
                writes.append((host.name, device))
    assert writes == [(first_host_name, "vdb")]


def test_destination_is_stopped_once_the_resumed_source_has_written(site):
    migrate_without_finish_reply(site.source, site.destination, "--suspend")
    site.source.wait_for_agent()
    write_block(site.source, "vdb", "source")
    site.wait_for_release(site.destination)
    wait_until(site.get_hosts, lambda hosts: hosts == {("host0", None)}, "the aborts")
    log = (site.destination.root_directory / f"var/log/libvirt/qemu/{DOMAIN_NAME}.log").read_text()
    assert "source runs and has kept volume vdb" in log
    for device in DEVICES:
        write_block(site.source, device, "later")
        assert read_block(site.source, device) == "later"


def test_detached_volume_does_not_delay_the_first_write_once_the_source_has_stopped(site):
    site.source.migrate_to(site.destination, "--live")
    site.volumes[1].run("detach", "--force")
    wait_until(lambda: not any(site.deployment.directory.glob("*/run/guests/*.incoming")),
               description="the hook's background process to remove its lists")
    site.deployment.reload_host("host1")
    site.destination.wait_for_agent()
    write_block(site.destination, "vdb", "destination")


def test_domain_that_has_been_paused_keeps_the_preparations_of_later_migrations(site):
    source, destination = site.source, site.destination
    load = WriteLoad(source)
    for options in [(), ("--p2p",)]:
        for volume in site.volumes:
            volume.prepare_migration(destination.name)
        for command in ("suspend", "resume"):
            source.run_domain_command(command)
        load.wait_for_round(source)
        assert site.get_hosts() == {(source.name, destination.name)}
        source.migrate_to(destination, "--live", *options)
        destination.wait_for_agent()
        load.wait_for_round(destination)
        assert site.get_hosts() == {(destination.name, None)}
        source, destination = destination, source
    assert source.find_io_errors() == []
