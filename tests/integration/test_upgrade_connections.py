"""vhost-user connections that the last release passes on. See "Upgrade test" in CONTRIBUTING.md."""

import struct
from pathlib import Path

import pytest

from tests.integration import test_upgrade
from tests.integration.test_upgrade import switch_by_restart
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.keeper import wait_for_single_keeper
from tests.support.previous_release import install_current_program
from tests.support.vhost_user import (COMMAND_GET_ID, COMMAND_WRITE, GET_VRING_BASE, MESSAGE_HEADER,
                                      VhostUserClient, VhostUserRing)
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

cluster = test_upgrade.cluster
BLOCK = b"x" * BLOCK_BYTES


@pytest.mark.parametrize("has_migrated", [False, True])
@pytest.mark.parametrize("holder", ["daemon", "keeper"])
def test_paused_guest_resumes_and_outlasts_a_later_crash(cluster, holder, has_migrated):
    volume = Volume(cluster, "db", MIB)
    socket_path = Path(volume.run("attach", "--host host0")["vhost_user_socket"])
    client = VhostUserClient(str(socket_path))
    client.start_ring()
    client.write(0, BLOCK)
    kept_path = socket_path.with_suffix(".kept")
    wait_until(lambda: not kept_path.exists(), description="the running guest's file to be deleted")
    client.stop_ring()
    wait_until(kept_path.exists, description="the connection to be saved")
    keeper_id = wait_for_single_keeper(cluster, "host0")
    if has_migrated:
        volume.prepare_migration("host1")
        volume.migrate("host1")
        volume.wait_for_status(lambda status: status["owner"] == "host1", "the new owner")
    if holder == "keeper":
        cluster.kill("host0")
    install_current_program(cluster)
    switch_by_restart(cluster)
    client.start_ring()
    if has_migrated:
        # The previous release has not recorded whether a command caused the switchover.
        client.start_write(0, BLOCK)
        wait_until(lambda: "waits for `volume abort-migration`" in cluster.read_log("host0"),
                   description="the source's abort")
        volume.run("abort-migration")
        client.wait_for_completion()
    assert client.read(0, BLOCK_BYTES) == BLOCK
    wait_for_single_keeper(cluster, "host0", keeper_id)
    assert not kept_path.exists()
    cluster.kill("host0")
    cluster.restart("host0")
    client.write(0, BLOCK)


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("sent_bytes", [5, 15, 20])
def test_partial_or_unanswered_stop_is_answered_after_its_write(cluster, sent_bytes):
    addresses = Volume(cluster, "db", MIB).run("attach", "--host host0")
    ring = VhostUserRing(addresses["vhost_user_socket"], TIMEOUT_S)
    ring.connect()
    ring.start()
    cluster.run("dev pause host2")
    ring.submit_request(0, COMMAND_WRITE, 0, BLOCK)
    ring.submit_request(1, COMMAND_GET_ID, 0, bytes(20))
    wait_until(ring.has_completion, description="the daemon to take the write")
    message = MESSAGE_HEADER.pack(GET_VRING_BASE, 1, 8) + bytes(8)
    ring.socket.sendall(message[:sent_bytes])
    handle = connect_nbd(addresses["nbd_uri"])  # The daemon reads those bytes first.
    install_current_program(cluster)
    cluster.run("dev restart placement host0 host1 host2")
    ring.socket.sendall(message[sent_bytes:])
    assert ring.receive_reply()[0] == struct.pack("<2I", 0, 2)
    assert [ring.take_completion() for _ in range(2)] == [(1, 0), (0, 0)]
    assert handle.pread(BLOCK_BYTES, 0) == BLOCK
