"""The sockets' group gives no access to the disk of a libvirt domain."""

import fcntl
import os

import nbd
import pytest

from tests.integration.test_libvirt_hook import DOMAIN_UUID, Domain
from tests.support.cluster import MIB, CommandError
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import connect_nbd
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="connects as another user")

CLIENT_USER_ID = 60010


@pytest.fixture
def deployment():
    with create_deployment() as result:
        socket_directory = result.directory / "host0/run/guests"
        socket_directory.mkdir(parents=True)
        socket_directory.chmod(0o2751)
        for path in socket_directory.parents[:3]:
            path.chmod(0o755)
        start_cluster(result)
        yield result


@pytest.fixture
def volume(deployment):
    return Volume(deployment.administrator, "db", MIB)


def connect_as_group_member(uri):
    os.seteuid(CLIENT_USER_ID)
    try:
        return connect_nbd(uri)
    finally:
        os.seteuid(0)


def can_read(handle):
    try:
        return bool(handle.pread(4096, 0))
    except nbd.Error:
        return False


def give_attachment_to_domain(deployment, uri):
    """A start refuses a connected client, unless that connects between the start's check and its
    attach. `record` makes the same attach and reservation without the check."""
    domain = Domain(deployment, "host0", ["db"])
    with pytest.raises(CommandError, match="in use by another client"):
        domain.run_hook("prepare", "--pid-directory", deployment.directory)
    (domain.link_directory / "db").mkdir()
    (domain.link_directory / "db/nbd").symlink_to(uri.partition("socket=")[2])
    (domain.link_directory / "db/domain").write_text(str(DOMAIN_UUID))
    domain.run_hook("record", "--pid-directory", deployment.directory)


def test_new_socket_of_a_domain_is_closed_before_its_reservation(deployment, volume):
    Domain(deployment, "host1", ["db"]).start()
    uri = volume.prepare_migration("host0")
    with pytest.raises(nbd.Error):
        connect_as_group_member(uri)


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_start_of_a_domain_closes_earlier_connections(deployment, volume, is_reloaded):
    uri = volume.attach("host0")
    handle = connect_as_group_member(uri)
    if is_reloaded:
        deployment.reload_host("host0")
    assert can_read(handle)
    give_attachment_to_domain(deployment, uri)
    wait_until(lambda: not can_read(handle), description="the connection to close")


def test_process_of_the_domain_keeps_its_earlier_connection(deployment, volume):
    uri = volume.attach("host0")
    handle = connect_as_group_member(uri)
    with open(deployment.directory / "web.pid", "w") as pid_file:
        fcntl.lockf(pid_file, fcntl.LOCK_EX)
        give_attachment_to_domain(deployment, uri)
        later_handle = connect_as_group_member(uri)
        deployment.reload_host("host0")
        assert can_read(handle) and can_read(later_handle)


def test_start_of_a_domain_closes_the_socket_of_an_earlier_preparation(deployment, volume):
    volume.attach("host1")
    uri = volume.prepare_migration("host0")
    Domain(deployment, "host1", ["db"]).start()
    with pytest.raises(nbd.Error):
        connect_as_group_member(uri).pread(4096, 0)
