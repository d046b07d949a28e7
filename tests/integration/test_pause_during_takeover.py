from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES
from tests.support.vhost_user import VhostUserClient
from tests.support.volume import Volume


def test_guest_that_was_paused_during_a_reload_resumes_after_a_failed_migration(cluster):
    volume = Volume(cluster, "db", MIB)
    source = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    source.start_ring()
    other_hosts = [host for host in cluster.get_host_names() if host != "host0"]
    cluster.kill(*other_hosts)
    cluster.reload("host0")
    source.stop_ring()
    cluster.restart(*other_hosts)
    volume.attach("host0")
    destination = VhostUserClient(
        volume.run("prepare-migration", "--to host1")["vhost_user_socket"])
    destination.start_ring()
    volume.wait_for_status(lambda status: status["owner"] == "host1", "the switchover")
    destination.close()
    source.start_ring()
    source.write(0, bytes(BLOCK_BYTES))
