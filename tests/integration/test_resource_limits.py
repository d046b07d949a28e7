"""A host daemon outlasts a shortage of descriptors or threads."""

import os
import resource
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress

import pytest

from tests.integration.test_health import wait_until_healthy
from tests.support.cluster import MIB, run_cluster
from tests.support.guest import create_filled_guest, run_tool
from tests.support.waiting import wait_until

UNPRIVILEGED_USER = "nobody"

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="a change of user requires root")


def test_http_clients_occupy_few_descriptors(cluster):
    host = cluster.get_processes()["host0"]
    ip, port = host["http_address"].rsplit(":", 1)
    initial_count = len(os.listdir(f"/proc/{host['pid']}/fd"))
    with ExitStack() as connections:
        for _ in range(400):
            with suppress(TimeoutError):
                client = connections.enter_context(socket.create_connection((ip, int(port)), 0.005))
                client.send(b"G")  # The daemon accepts a connection at its first byte.
            time.sleep(0.002)
        assert len(os.listdir(f"/proc/{host['pid']}/fd")) < initial_count + 100
        cluster.restart("host0")


@pytest.mark.cluster(nodes=4, capacity="128MiB")
def test_store_outlasts_the_descriptor_limit(cluster):
    """The writes need a checkpoint, which creates a table file."""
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


def set_thread_limit(pid, limit):
    """RLIMIT_NPROC does not apply to root, so the process must belong to UNPRIVILEGED_USER."""
    return subprocess.run(["prlimit", f"--pid={pid}", f"--nproc={limit}:"], user=UNPRIVILEGED_USER)


@contextmanager
def limit_threads(pid):
    set_thread_limit(pid, 1).check_returncode()
    try:
        yield
    finally:
        # The process may have ended.
        set_thread_limit(pid, resource.getrlimit(resource.RLIMIT_NPROC)[0])


@requires_root
def test_daemon_outlasts_the_thread_limit():
    with run_cluster("--nodes 4 --capacity 128MiB", user=UNPRIVILEGED_USER) as cluster:
        guest = create_filled_guest(cluster)
        with limit_threads(cluster.get_processes()["host0"]["pid"]):
            deadline = time.monotonic() + 11  # Includes a periodic write of the watermark.
            while time.monotonic() < deadline:
                guest.fill()
                time.sleep(0.3)
        guest.check_content()
        wait_until_healthy(cluster)
        assert cluster.get_host("host0")["store_failure"] is None


@requires_root
def test_reload_outlasts_the_thread_limit():
    """The limit rises in small steps, so that most of the start's thread creations fail."""
    with run_cluster("--nodes 3", user=UNPRIVILEGED_USER) as cluster:
        guest = create_filled_guest(cluster, MIB)
        pid = cluster.get_processes()["host0"]["pid"]
        task_ids = run_tool("ps", "-L", "-U", UNPRIVILEGED_USER, "-o", "tid=").split()
        first_limit = max(1, len(task_ids) - len(os.listdir(f"/proc/{pid}/task")))
        with limit_threads(pid):
            os.kill(pid, signal.SIGHUP)
            wait_until(lambda: "cannot create a thread" in cluster.read_log("host0"))
            for limit in range(first_limit, len(task_ids)):
                set_thread_limit(pid, limit).check_returncode()
                time.sleep(0.1)
        guest.write()
        guest.check_content()
        wait_until_healthy(cluster)
