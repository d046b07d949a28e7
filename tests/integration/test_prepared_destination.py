"""Changes between a migration's preparation and its switchover."""

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import BLOCK_BYTES, connect_nbd, create_filled_guest
from tests.support.vhost_user import VhostUserClient


@pytest.fixture
def outdated_destination(cluster, firewall):
    """A prepared destination that has missed a resize from 1 MiB to 2 MiB."""
    volume = create_filled_guest(cluster, MIB).volume
    preparation = volume.run("prepare-migration", "--to host4")
    with firewall.separate_processes(["host4"], ["etcd"]):
        volume.run("resize", "--size 2MiB")
        yield preparation


def test_switchover_brings_the_size_that_the_destination_has_missed(outdated_destination):
    connect_nbd(outdated_destination["nbd_uri"]).pwrite(bytes(BLOCK_BYTES), 0)
    assert connect_nbd(outdated_destination["nbd_uri"]).get_size() == 2 * MIB


def test_request_during_the_switchover_may_use_the_new_size(cluster, outdated_destination):
    client = VhostUserClient(outdated_destination["vhost_user_socket"])
    client.start_write(MIB, bytes(BLOCK_BYTES))
    cluster.run("dev pause host0")
    client.start_ring()
    cluster.run("dev resume host0")
    client.wait_for_completion()


def test_migration_after_an_abandoned_preparation_needs_no_etcd(cluster):
    guest = create_filled_guest(cluster, MIB)
    first_host, second_host = guest.volume.get_remote_hosts()
    guest.volume.prepare_migration(first_host)
    cluster.run("dev pause etcd")
    guest.connect(guest.volume.migrate(second_host))
    guest.write()
    cluster.run("dev resume etcd")
    guest.check_content()


def test_second_unprepared_migration_waits_for_etcd_while_its_source_serves(cluster):
    guest = create_filled_guest(cluster, MIB)
    first_host, second_host = guest.volume.get_remote_hosts()
    cluster.run("dev pause etcd")
    guest.connect(guest.volume.migrate(first_host))
    with pytest.raises(CommandError):
        guest.volume.migrate(second_host)
    guest.write()
    cluster.run("dev resume etcd")
    cluster.wait_for_leader()
    guest.volume.wait_for_status(lambda status: status["owner"] == first_host, "the record")
    guest.write()
    guest.connect(guest.volume.migrate(second_host))
    guest.check_content()
