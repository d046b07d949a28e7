"""Once a domain has written on its destination, its source can write to no volume."""

import nbd
import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import BLOCK, Domain, get_hosts
from tests.support.cluster import READY_MESSAGE
from tests.support.nbd_handle import NbdHandle
from tests.support.vhost_user import VhostUserClient
from tests.support.waiting import wait_until

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes


def test_first_nbd_write_takes_all_volumes_from_the_source(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    destination.handles["data"].pwrite(BLOCK, 0)
    destination.disconnect()
    with pytest.raises(nbd.Error, match="not permitted"):
        source.handles["log"].pwrite(BLOCK, 0)


def test_first_nbd_write_takes_a_volume_that_has_not_reconnected(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    deployment.kill("host1")
    deployment.start("host1")
    deployment.wait_until_up("host1")
    wait_until(lambda: deployment.read_log("host1").count(READY_MESSAGE) == 2,
               description="the sockets of host1")
    handle = NbdHandle()
    handle.connect_unix(str(destination.link_directory / "data/nbd"))
    handle.pwrite(BLOCK, 0)
    with pytest.raises(nbd.Error, match="not permitted"):
        source.handles["log"].pwrite(BLOCK, 0)


def test_first_nbd_write_takes_an_unused_volume_and_fails_after_an_abort(deployment, volumes):
    source = Domain(deployment, "host0").start()
    destination = Domain(deployment, "host1").receive_migration()
    destination.handles.pop("log").shutdown()
    destination.write_all()
    for domain in (destination, source):
        domain.stop()
    source.start()
    destination.receive_migration()
    volumes[1].run("abort-migration")
    with pytest.raises(nbd.Error, match="not permitted"):
        destination.handles["data"].pwrite(BLOCK, 0)
    destination.stop()
    source.write_all()


@pytest.mark.parametrize("has_written", [False, True])
def test_resumed_source_waits_for_the_hook_of_the_destination(deployment, volumes, has_written):
    """The source repeats its abort during the hook, so this also covers their race."""
    source = Domain(deployment, "host0").start()
    client = VhostUserClient(str(source.link_directory / "log/vhost-user"))
    client.start_ring()
    destination = Domain(deployment, "host1").receive_migration()
    client.stop_ring()
    for volume in volumes:
        volume.run("migrate", "--to host1 --force")
    if has_written:
        destination.handles["data"].pwrite(BLOCK, 0)
    destination.disconnect()
    client.start_ring()
    client.start_write(0, BLOCK)
    expected_text = "aborting its migration" if has_written else "waits for the libvirt hook"
    wait_until(lambda: expected_text in deployment.read_log("host0")
               or volumes[1].get_status()["owner"] == "host0", description="the source's abort")
    assert get_hosts(volumes) == {("host1", None)}
    destination.stop()
    assert get_hosts(volumes) == {(None if has_written else "host0", None)}
    if has_written:
        with pytest.raises(OSError, match="status=1"):
            client.wait_for_completion()
    else:
        client.wait_for_completion()


@pytest.mark.parametrize("is_prepared", [False, True])
def test_paused_domain_does_not_undo_a_forced_migration(deployment, volumes, is_prepared):
    source = Domain(deployment, "host0").start()
    client = VhostUserClient(str(source.link_directory / "data/vhost-user"))
    client.start_ring()
    client.stop_ring()
    if is_prepared:
        volumes[0].prepare_migration("host1")
    volumes[0].run("migrate", "--to host1 --force")
    client.start_ring()
    with pytest.raises(OSError, match="status=1"):
        client.write(0, BLOCK)
    assert volumes[0].get_status()["owner"] == "host1"


def test_destination_without_libvirt_ends_if_it_starts_beside_a_resumed_source(volumes):
    source = VhostUserClient(volumes[0].run("attach", "--host host0")["vhost_user_socket"])
    source.start_ring()
    destination = VhostUserClient(
        volumes[0].run("prepare-migration", "--to host1")["vhost_user_socket"])
    source.stop_ring()
    source.start_ring()
    source.write(0, BLOCK)
    destination.start_ring()
    with pytest.raises(OSError, match="status=1"):
        destination.write(0, bytes(len(BLOCK)))
    assert source.read(0, len(BLOCK)) == BLOCK
