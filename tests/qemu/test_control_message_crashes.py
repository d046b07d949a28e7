"""A daemon is killed at each message that QEMU sends it in a live migration."""

import itertools
import os
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from tests.qemu import cluster_guest
from tests.qemu.machine import make_vhost_user_disk
from tests.qemu.test_dirty_log import Migration
from tests.support.vhost_user import GET_VRING_BASE, MESSAGE_HEADER, SET_VRING_KICK
from tests.support.waiting import TIMEOUT_S

SET_LOG_BASE = 6
MAX_DESCRIPTOR_COUNT = 8


def forward_message(source, destination):
    """Returns the message's type, or None at the end of the stream."""
    header, descriptors, _, _ = socket.recv_fds(source, MESSAGE_HEADER.size, MAX_DESCRIPTOR_COUNT)
    if not header:
        return None
    message_type, _, payload_bytes = MESSAGE_HEADER.unpack(header)
    socket.send_fds(destination, [header + source.recv(payload_bytes, socket.MSG_WAITALL)],
                    descriptors)
    for descriptor in descriptors:
        os.close(descriptor)
    return message_type


def relay_messages(listener, daemon_path, on_request):
    """Accepts one connection, so QEMU cannot reconnect."""
    with listener:
        client = listener.accept()[0]
    with client, socket.socket(socket.AF_UNIX) as daemon, suppress(ConnectionError):
        daemon.connect(daemon_path)
        while True:
            if daemon in select.select([client, daemon], [], [])[0]:
                assert forward_message(daemon, client) is not None, "the daemon has disconnected"
            elif (message_type := forward_message(client, daemon)) is None:
                return
            else:
                on_request(message_type)


@pytest.mark.parametrize("first_step", ["kill", "restart"])
@pytest.mark.parametrize("host, expected_types", [("host0", {SET_LOG_BASE, GET_VRING_BASE}),
                                                  ("host1", {SET_VRING_KICK})])
def test_guest_is_intact(cluster, machines, monkeypatch, host, expected_types, first_step):
    """The daemon is killed and started at alternate messages, so the keeper gets the others."""
    steps = itertools.cycle(sorted(["kill", "restart"], key=first_step.__ne__))
    executor, relays, message_types = ThreadPoolExecutor(1), [], []
    is_crashing = False
    step_lock = threading.Lock()

    def run_next_step(message_type):
        with step_lock:
            if is_crashing:
                message_types.append(message_type)
                getattr(cluster, next(steps))(host)

    def end_crashes():
        nonlocal is_crashing
        with step_lock:  # QEMU can proceed before the step of its last message has ended.
            is_crashing = False
        cluster.restart(host)

    def make_relayed_disk(_frontend, attachment):
        if f"/{host}/" not in attachment["vhost_user_socket"] or relays:
            return make_vhost_user_disk(attachment["vhost_user_socket"])
        path = f"{machines.directory}/control-relay"
        listener = socket.create_server(path, family=socket.AF_UNIX)
        listener.settimeout(TIMEOUT_S)
        relays.append(executor.submit(relay_messages, listener, attachment["vhost_user_socket"],
                                      run_next_step))
        return make_vhost_user_disk(path)

    monkeypatch.setattr(cluster_guest, "make_volume_disk", make_relayed_disk)
    migration = Migration(cluster, machines)
    is_crashing = True
    with migration.run_with_unread_log(on_log_start=end_crashes):
        is_crashing = True
    migration.destination.wait_for_run_state("running")
    end_crashes()
    migration.assert_guest_is_intact(migration.destination)
    assert expected_types <= set(message_types)
    for machine in machines.machines:
        machine.kill()
    relays[0].result(TIMEOUT_S)
