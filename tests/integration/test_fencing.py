"""`host fence` succeeds only once no guest on the host can write."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nbd
import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import assert_fenced, create_filled_guest, is_command_complete
from tests.support.waiting import wait_until


def assert_write_fails(guest, cookie):
    with pytest.raises(nbd.Error):
        wait_until(lambda: is_command_complete(guest.handle, cookie), description="the write")


@pytest.mark.sanitized
@pytest.mark.parametrize("is_prepared", [False, True])
def test_fence_includes_a_destination_that_has_not_recorded_its_switchover(cluster, firewall,
                                                                           is_prepared):
    guest = create_filled_guest(cluster, MIB)
    if is_prepared:
        guest.connect(guest.volume.prepare_migration("host4"))
    with firewall.separate_processes(["host4"], ["etcd"]):
        if not is_prepared:
            guest.connect(guest.volume.migrate("host4"))
        guest.write()
        assert cluster.run("host fence host4 --force")["detached_volumes"] == ["db"]
        cookie = guest.start_write(0, 4096)
    assert_write_fails(guest, cookie)


def test_fence_of_a_prepared_destination_leaves_the_volume_with_the_source(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.prepare_migration("host4")
    assert cluster.run("host fence host4 --force")["detached_volumes"] == []
    assert guest.volume.get_status()["migration_destination"] is None
    guest.write()


def test_fence_of_a_destination_spares_a_source_that_has_just_restarted(cluster):
    volume = create_filled_guest(cluster, MIB).volume
    for _ in range(5):
        volume.prepare_migration("host4")
        cluster.kill("host0")
        with ThreadPoolExecutor() as executor:
            restart = executor.submit(cluster.restart, "host0")
            while not restart.done():
                with suppress(CommandError):
                    cluster.run("host fence host4 --force")
        assert volume.get_status()["owner"] == "host0"
        wait_until(lambda: cluster.run("status")["health"] == "ok")


def test_repeated_fence_fails_while_the_host_still_has_three_members(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    hosts = guest.volume.wait_until_converged()["replica_hosts"]
    with ThreadPoolExecutor() as executor, firewall.separate_processes(hosts):
        wait_until(lambda: cluster.run("status")["up_host_count"] == 2)
        executor.submit(cluster.run, "host fence host0")
        wait_until(lambda: not cluster.get_host("host0")["attached_volumes"])
        with pytest.raises(CommandError):
            cluster.run("host fence host0")
        guest.write()
    wait_until(lambda: cluster.run("status")["up_host_count"] == 5)
    cluster.run("host fence host0 --force")
    assert_fenced(guest.handle, guest.uri)
