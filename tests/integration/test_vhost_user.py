import pytest

from tests.integration.test_recovery import erase_etcd, wait_until_frozen
from tests.support.cluster import MIB
from tests.support.guest import connect_nbd
from tests.support.vhost_user import VhostUserClient
from tests.support.volume import Volume

pytestmark = pytest.mark.sanitized


def start_source(cluster):
    """Returns a volume that is prepared to move to host1, and the clients of both hosts."""
    volume = Volume(cluster, "db", 16 * MIB)
    source = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    source.start_ring()
    source.write(0, b"s" * 4096)
    destination = VhostUserClient(
        volume.run("prepare-migration", "--to host1")["vhost_user_socket"])
    return volume, source, destination


def wait_for_owner(volume, host):
    volume.wait_for_status(lambda status: status["owner"] == host, f"owner {host}")


def test_both_frontends_serve_the_same_data(cluster):
    attachment = Volume(cluster, "db", 16 * MIB).run("attach", "--host host0")
    handle = connect_nbd(attachment["nbd_uri"])
    client = VhostUserClient(attachment["vhost_user_socket"])
    client.start_ring()
    handle.pwrite(b"n" * 8192, 0)
    client.write(512, b"v" * 512)
    assert client.read(0, 8192) == handle.pread(8192, 0) == b"n" * 512 + b"v" * 512 + b"n" * 7168
    with pytest.raises(OSError):
        client.write(16 * MIB, bytes(512))


def test_serial_survives_the_loss_of_etcd(cluster):
    volume = Volume(cluster, "customer-0123456789-data", 4 * MIB)
    serial = volume.get_status()["serial"]
    assert not volume.name.startswith(serial)
    connect_nbd(volume.attach("host0")).pwrite(bytes(4096), 0)
    volume.run("detach")
    erase_etcd(cluster)
    cluster.restart("etcd")
    wait_until_frozen(cluster)
    cluster.run("metadata recover")
    client = VhostUserClient(volume.run("attach", "--host host1")["vhost_user_socket"])
    client.start_ring()
    assert client.read_serial() == serial


def test_ring_start_moves_the_volume_and_a_resumed_source_takes_it_back(cluster):
    volume, source, destination = start_source(cluster)
    source.stop_ring()
    assert volume.get_status()["owner"] == "host0"
    destination.start_ring()
    wait_for_owner(volume, "host1")
    assert destination.read(0, 4096) == b"s" * 4096

    destination.close()
    source.start_ring()
    source.write(0, b"r" * 4096)
    wait_for_owner(volume, "host0")
    volume.wait_until_converged()


def test_guest_that_has_moved_to_another_process_does_not_count_as_paused(cluster):
    volume, first_process, destination = start_source(cluster)
    first_process.stop_ring()
    source = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    source.start_ring()
    first_process.close()
    destination.start_ring()
    destination.read(0, 4096)
    destination.close()
    source.stop_ring()
    source.start_ring()
    with pytest.raises(OSError, match="status=1"):
        source.write(0, bytes(4096))
    assert volume.get_status()["owner"] == "host1"


def test_source_that_resumes_before_the_switchover_is_recorded_waits_for_it(cluster):
    volume, source, destination = start_source(cluster)
    source.stop_ring()
    cluster.run("dev pause etcd")
    destination.start_ring()
    assert destination.read(0, 4096) == b"s" * 4096
    destination.close()
    source.start_ring()
    source.start_write(0, b"r" * 4096)
    cluster.run("dev resume etcd")
    source.wait_for_completion()
    wait_for_owner(volume, "host0")


@pytest.mark.parametrize("destination_state", ["running", "paused", "wrote and exited"])
def test_stale_source_is_rejected(cluster, destination_state):
    volume, source, destination = start_source(cluster)
    source.stop_ring()
    destination.start_ring()
    destination.read(0, 4096)
    if destination_state == "paused":
        destination.stop_ring()
    elif destination_state == "wrote and exited":
        destination.write(0, b"d" * 4096)
        destination.close()
    source.start_ring()
    with pytest.raises(OSError):
        source.write(0, b"r" * 4096)
    with pytest.raises(OSError):
        source.read(0, 4096)
    assert volume.get_status()["owner"] == "host1"


def test_guest_that_ran_during_the_switchover_never_takes_the_volume_back(cluster):
    volume, source, destination = start_source(cluster)
    late_client = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    destination.start_ring()
    destination.read(0, 4096)
    destination.close()
    source.stop_ring()
    for client in (source, late_client):
        client.start_ring()
        with pytest.raises(OSError):
            client.write(0, b"r" * 4096)
    wait_for_owner(volume, "host1")
