"""A vhost-user guest whose attachment has ended, across a crash of its daemon."""

import pytest

from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.vhost_user import (COMMAND_READ, COMMAND_WRITE, FEATURE_VERSION_1,
                                      VhostUserClient, VhostUserRing, switch_over_by_guest)
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

BLOCK = b"x" * BLOCK_BYTES
FEATURE_LOG_ALL = 1 << 26


def prepare_destination(volume):
    return volume.run("prepare-migration", "--to host1")["vhost_user_socket"]


@pytest.mark.parametrize("resumes_during_outage", [False, True])
@pytest.mark.parametrize("steps, may_return", [
    ("migrate pause kill", False),
    ("pause migrate write kill", False),
    ("pause kill fence", False),
    ("pause migrate kill", False),
    ("pause kill migrate", False),
    ("start_destination pause kill", False),
    ("pause start_destination write kill", False),
    ("pause start_destination kill", True),
])
def test_resumed_write_is_answered(cluster, steps, may_return, resumes_during_outage):
    volume = Volume(cluster, "db", MIB)
    addresses = volume.run("attach", "--host host0")
    client = VhostUserClient(addresses["vhost_user_socket"])
    client.start_ring()
    client.write(0, bytes(BLOCK_BYTES))
    destination = volume.run("prepare-migration", "--to host1")
    actions = {"pause": client.stop_ring,
               "migrate": lambda: volume.migrate("host1"),
               "start_destination": lambda: switch_over_by_guest(destination["vhost_user_socket"]),
               "write": lambda: connect_nbd(destination["nbd_uri"]).pwrite(BLOCK, BLOCK_BYTES),
               "fence": lambda: volume.attach("host2", is_forced=True),
               "kill": lambda: cluster.kill("host0")}
    for step in steps.split():
        actions[step]()
    if not resumes_during_outage:
        cluster.restart("host0")
    client.start_ring()
    client.start_write(0, BLOCK)
    if resumes_during_outage:
        cluster.restart("host0")
    if may_return:
        client.wait_for_completion()
        assert client.read(0, BLOCK_BYTES) == BLOCK
    else:
        with pytest.raises(OSError, match="status=1"):
            client.wait_for_completion()


@pytest.mark.parametrize("resumes_during_outage", [False, True])
def test_guest_that_the_keeper_paused_takes_the_volume_back(cluster, resumes_during_outage):
    volume = Volume(cluster, "db", MIB)
    addresses = volume.run("attach", "--host host0")
    ring = VhostUserRing(addresses["vhost_user_socket"], TIMEOUT_S)
    ring.connect()
    ring.start(FEATURE_VERSION_1 | FEATURE_LOG_ALL)
    destination_path = prepare_destination(volume)
    cluster.kill("host0")
    ring.stop()
    switch_over_by_guest(destination_path)
    if not resumes_during_outage:
        cluster.restart("host0")
    ring.start()
    ring.submit_request(0, COMMAND_WRITE, 0, BLOCK)
    if resumes_during_outage:
        cluster.restart("host0")
    wait_until(ring.has_completion, description="the write")
    assert ring.take_completion() == (0, 0)


def test_guest_that_ran_during_the_outage_does_not_take_the_volume_back(cluster):
    volume = Volume(cluster, "db", MIB)
    addresses = volume.run("attach", "--host host0")
    ring = VhostUserRing(addresses["vhost_user_socket"], TIMEOUT_S)
    ring.connect()
    ring.start(FEATURE_VERSION_1 | FEATURE_LOG_ALL)
    destination_path = prepare_destination(volume)
    cluster.kill("host0")
    switch_over_by_guest(destination_path)
    cluster.restart("host0")
    for _ in range(2):
        ring.submit_request(0, COMMAND_READ, 0, BLOCK)
        wait_until(ring.has_completion, description="the read to fail")
        assert ring.take_completion() == (0, 1)
        ring.stop()
        ring.start()
    assert volume.get_status()["owner"] == "host1"


@pytest.mark.sanitized
def test_restart_with_a_resumed_source_keeps_other_connections(cluster):
    other_handle = connect_nbd(Volume(cluster, "other", MIB).attach("host0"))
    clients = []
    for index in range(4):
        volume = Volume(cluster, f"db{index}", MIB)
        clients.append(VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"]))
        clients[-1].start_ring()
        destination_path = prepare_destination(volume)
        clients[-1].stop_ring()
        switch_over_by_guest(destination_path)
        volume.wait_for_status(lambda status: status["owner"] == "host1", "the new owner")
    cluster.run("dev pause host1")
    for client in clients:
        client.start_ring()
    cluster.restart("host0")
    cluster.run("dev resume host1")
    other_handle.pwrite(BLOCK, 0)
    for client in clients:
        client.write(0, BLOCK)


def test_resumed_write_fails_after_a_deletion_during_the_outage(cluster):
    volume = Volume(cluster, "db", MIB)
    addresses = volume.run("attach", "--host host0")
    ring = VhostUserRing(addresses["vhost_user_socket"], TIMEOUT_S)
    ring.connect()
    ring.start()
    ring.stop()
    cluster.kill("host0")
    volume.run("detach", "--force")
    volume.run("delete", "--force")
    cluster.restart("host0")
    ring.start()
    ring.submit_request(0, COMMAND_WRITE, 0, BLOCK)
    wait_until(ring.has_completion, description="the write to fail")
    assert ring.take_completion() == (0, 1)


def start_running_guest(cluster):
    volume = Volume(cluster, "db", MIB)
    client = VhostUserClient(volume.run("attach", "--host host0")["vhost_user_socket"])
    client.start_ring()
    client.write(0, BLOCK)
    return volume, client


def test_running_guests_requests_fail_after_a_fence_during_the_outage(cluster):
    volume, client = start_running_guest(cluster)
    cluster.kill("host0")
    client.start_write(0, bytes(BLOCK_BYTES))
    uri = volume.attach("host2", is_forced=True)
    cluster.restart("host0")
    with pytest.raises(OSError, match="status=1"):
        client.wait_for_completion()
    assert connect_nbd(uri).pread(BLOCK_BYTES, 0) == BLOCK


def test_guest_that_got_an_error_before_the_crash_does_not_take_the_volume_back(cluster):
    volume, client = start_running_guest(cluster)
    switch_over_by_guest(prepare_destination(volume))
    with pytest.raises(OSError, match="status=1"):
        client.write(0, BLOCK)
    cluster.kill("host0")
    client.stop_ring()
    client.start_ring()
    cluster.restart("host0")
    with pytest.raises(OSError, match="status=1"):
        client.write(0, BLOCK)
    assert volume.get_status()["owner"] == "host1"


def test_resumed_guest_takes_the_volume_back_after_a_crash_during_its_abort(cluster):
    volume, client = start_running_guest(cluster)
    destination_path = prepare_destination(volume)
    client.stop_ring()
    switch_over_by_guest(destination_path)
    volume.wait_for_status(lambda status: status["owner"] == "host1", "the new owner")
    cluster.run("dev pause host1")
    client.start_ring()
    cluster.kill("host0")
    cluster.run("dev resume host1")
    cluster.restart("host0")
    assert client.read(0, BLOCK_BYTES) == BLOCK


def test_completed_abort_is_not_repeated_after_a_crash(cluster):
    volume, client = start_running_guest(cluster)
    destination_path = prepare_destination(volume)
    client.stop_ring()
    switch_over_by_guest(destination_path)
    volume.wait_for_status(lambda status: status["owner"] == "host1", "the new owner")
    client.start_ring()
    volume.wait_for_status(lambda status: status["owner"] == "host0", "the abort")
    destination = volume.run("prepare-migration", "--to host2")
    cluster.kill("host0")
    switch_over_by_guest(destination["vhost_user_socket"])
    cluster.restart("host0")
    with pytest.raises(OSError, match="status=1"):
        client.read(0, BLOCK_BYTES)
    connect_nbd(destination["nbd_uri"]).pwrite(BLOCK, 0)
