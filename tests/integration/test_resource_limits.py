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
from tests.support.cluster import run_cluster
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until

UNPRIVILEGED_USER = "nobody"

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="a change of user requires root")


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


@contextmanager
def limit_threads(pid):
    """RLIMIT_NPROC does not apply to root, so the process must belong to UNPRIVILEGED_USER."""
    def set_limit(limit):
        return subprocess.run(["prlimit", f"--pid={pid}", f"--nproc={limit}:"],
                              user=UNPRIVILEGED_USER)
    set_limit(1).check_returncode()
    try:
        yield
    finally:
        set_limit(resource.getrlimit(resource.RLIMIT_NPROC)[0])  # The process may have ended.


@requires_root
def test_daemon_outlasts_the_thread_limit():
    """G29."""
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
    with ExitStack() as cleanup:
        cluster = cleanup.enter_context(run_cluster("--nodes 3", user=UNPRIVILEGED_USER))
        pid = cluster.get_processes()["host0"]["pid"]
        with limit_threads(pid):
            os.kill(pid, signal.SIGHUP)
            with suppress(TimeoutError):
                wait_until(lambda: cluster.get_processes()["host0"]["state"] == "stopped",
                           timeout_s=10)
        with expect_bug("G29", is_deterministic=False):
            cleanup.close()  # Fails if a daemon has crashed.
