"""A host daemon outlasts a shortage of descriptors or threads."""

import os
import resource
import socket
import time
from contextlib import ExitStack, suppress

import pytest

from tests.integration.test_health import wait_until_healthy
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until


def test_http_clients_occupy_few_descriptors(cluster):
    """A6."""
    host = cluster.get_processes()["host0"]
    ip, port = host["http_address"].rsplit(":", 1)
    initial_count = len(os.listdir(f"/proc/{host['pid']}/fd"))
    with ExitStack() as connections:
        for _ in range(400):
            with suppress(TimeoutError):
                connections.enter_context(socket.create_connection((ip, int(port)), 0.005))
            time.sleep(0.002)
        assert len(os.listdir(f"/proc/{host['pid']}/fd")) < initial_count + 100
        cluster.restart("host0")


@pytest.mark.cluster(nodes=4, capacity="128MiB")
def test_store_outlasts_the_descriptor_limit(cluster):
    """A6. The writes need a checkpoint, which creates a table file."""
    guest = create_filled_guest(cluster)
    pid = cluster.get_processes()["host0"]["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (8, limits[1]))

    def has_reached_limit():
        guest.fill()
        return ".sst: Too many open files" in cluster.read_log("host0")
    wait_until(has_reached_limit, description="EMFILE in the map")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    guest.fill()
    wait_until_healthy(cluster)
    assert cluster.get_host("host0")["store_failure"] is None
    guest.check_content()
