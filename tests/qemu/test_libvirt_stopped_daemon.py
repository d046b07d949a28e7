"""The libvirt hook while its host's daemon is stopped."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.qemu import test_libvirt
from tests.qemu.disks import read_block, write_block
from tests.qemu.test_libvirt_incoming import install_earlier_hook
from tests.support.waiting import wait_until

site, pytestmark = test_libvirt.site, test_libvirt.pytestmark


@pytest.mark.parametrize("frontend, error_policy", [("vhost-user", "report")])
def test_migration_succeeds_if_the_destination_stops_before_the_started_hook(site):
    write_block(site.source, "vdb", "source")
    socket_directory = site.deployment.directory / "host1/run/guests"
    marker = site.deployment.directory / "waiting"
    install_earlier_hook(site.destination, "started",
                         f"touch {marker}; while [ -e {marker} ]; do sleep 0.1; done")
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(site.source.migrate_to, site.destination,
                                    *test_libvirt.LIVE_OPTIONS)
        wait_until(marker.exists, description="the earlier hook")
        site.deployment.terminate("host1")
        marker.unlink()
        wait_until(lambda: migration.done() or any(socket_directory.glob("*.start")),
                   description="the hook's FIFO")
        site.deployment.start("host1")
        migration.result()
    site.destination.wait_for_agent()
    assert read_block(site.destination, "vdb") == "source"
