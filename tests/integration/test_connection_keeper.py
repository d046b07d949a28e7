"""A vhost-user connection outlasts the end of any process but the last that has it."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.integration import test_stop_order
from tests.support.cluster import MIB
from tests.support.guest import BLOCK_BYTES
from tests.support.keeper import kill_daemon_and_keeper, list_keeper_ids, wait_for_single_keeper
from tests.support.processes import pause_process
from tests.support.vhost_user import COMMAND_WRITE, GET_FEATURES, VhostUserClient, VhostUserRing
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.sanitized, pytest.mark.cluster(nodes=4)]
cleanup = test_stop_order.cleanup
BLOCK = b"x" * BLOCK_BYTES


def attach_volume(cluster):
    return Volume(cluster, "db", MIB).run("attach", "--host host0")["vhost_user_socket"]


def start_client(socket_path):
    client = VhostUserClient(socket_path)
    client.start_ring()
    client.write(0, BLOCK)
    return client


def restart_ring(client):
    client.stop_ring()
    client.start_ring()


def test_connection_outlasts_a_crash_directly_after_its_first_message(cluster):
    ring = VhostUserRing(attach_volume(cluster), TIMEOUT_S)
    process_id = cluster.get_processes()["host0"]["pid"]
    ring.connect()
    ring.send_message(GET_FEATURES)
    reply = ring.receive_reply()
    pause_process(process_id)
    cluster.kill("host0")
    ring.send_message(GET_FEATURES)
    assert ring.receive_reply() == reply


def test_each_message_gets_one_reply_while_daemons_and_keepers_are_killed(cluster):
    client = start_client(attach_volume(cluster))

    def kill_processes():
        generator = random.Random(1)
        keeper_id = None
        for _ in range(12):
            keeper_id = wait_for_single_keeper(cluster, "host0", keeper_id)
            if generator.random() < 0.5:
                os.kill(keeper_id, signal.SIGKILL)
                keeper_id = wait_for_single_keeper(cluster, "host0", keeper_id)
            time.sleep(generator.random() / 50)
            if generator.random() < 0.8:
                cluster.kill("host0")
            cluster.restart("host0")

    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(kill_processes)
        while not faults.done():
            restart_ring(client)
        faults.result()
    assert client.read(0, BLOCK_BYTES) == BLOCK


def test_each_daemon_replaces_the_keeper_and_the_last_exits_with_its_connection(cluster):
    client = start_client(attach_volume(cluster))
    keeper_id = wait_for_single_keeper(cluster, "host0")
    for steps in ([cluster.reload], [cluster.restart], [cluster.kill, cluster.restart]):
        for step in steps:
            step("host0")
        keeper_id = wait_for_single_keeper(cluster, "host0", keeper_id)
        assert client.read(0, BLOCK_BYTES) == BLOCK
    cluster.terminate_and_wait("host0")
    restart_ring(client)
    client.close()
    wait_until(lambda: not list_keeper_ids(cluster, "host0"), description="the keeper to exit")


def test_supervisor_keeps_the_connection_if_the_keeper_is_killed_too(cluster, cleanup):
    supervisor = test_stop_order.Supervisor(cluster, cleanup)
    process = supervisor.start_ready_daemon()
    wait_until(lambda: cluster.get_host("host0")["is_up"], description="host0 to be up")
    client = start_client(attach_volume(cluster))
    for _ in range(2):
        supervisor.wait_for_notification(b"FDSTORE=1")
        keeper_id = wait_for_single_keeper(cluster, "host0")
        process.send_signal(signal.SIGSTOP)
        os.kill(keeper_id, signal.SIGKILL)
        process.kill()
        process.wait()
        wait_until(lambda: not list_keeper_ids(cluster, "host0"), description="the keeper to exit")
        process = supervisor.start_daemon()
        assert client.read(0, BLOCK_BYTES) == BLOCK


def test_connection_closes_if_no_process_has_it(cluster):
    """The client can then reconnect."""
    socket_path = attach_volume(cluster)
    client = start_client(socket_path)
    kill_daemon_and_keeper(cluster, "host0")
    with pytest.raises(ConnectionError):
        client.stop_ring()
    cluster.restart("host0")
    start_client(socket_path)


def test_daemon_that_waits_for_etcd_answers_control_messages(cluster):
    ring = VhostUserRing(attach_volume(cluster), TIMEOUT_S)
    ring.connect()
    ring.start()
    keeper_id = wait_for_single_keeper(cluster, "host0")
    cluster.kill("host0")
    cluster.run("dev pause etcd")
    with ThreadPoolExecutor(1) as executor:
        restart = executor.submit(cluster.restart, "host0")
        try:
            wait_for_single_keeper(cluster, "host0", keeper_id)
            ring.submit_request(0, COMMAND_WRITE, 0, BLOCK)
            ring.stop()
            ring.start()
        finally:
            cluster.run("dev resume etcd")
        restart.result()
    wait_until(ring.has_completion, description="the write")
    assert ring.take_completion() == (0, 0)


def test_closed_connections_leave_no_descriptor(cluster):
    socket_path = attach_volume(cluster)
    start_client(socket_path).close()
    directory = Path(f"/proc/{cluster.get_processes()['host0']['pid']}/fd")
    initial_count, connection_count = len(list(directory.iterdir())), 200
    for _ in range(connection_count):
        start_client(socket_path).close()
    wait_until(lambda: len(list(directory.iterdir())),
               lambda count: count < initial_count + connection_count // 4, "the descriptor count")
