"""Stops and reloads that overlap a fault, a start or each other."""

import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.cluster import BUILD_DIRECTORY, MIB
from tests.support.disk_faults import enable_disk_faults, inject_disk_fault, wait_for_disk_fault
from tests.support.guest import create_filled_guest
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.sanitized, pytest.mark.cluster(nodes=4)]


class Supervisor:
    """Runs host0 as a child process, with systemd's protocols for readiness and descriptors."""

    def __init__(self, cluster, cleanup):
        self._cleanup = cleanup
        self.config_path = Path(cluster.get_processes()["host0"]["config_path"])
        cluster.kill("host0")
        self._socket_name = f"remora-test-{os.getpid()}"
        self._socket = cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self._socket.bind("\0" + self._socket_name)
        self._socket.settimeout(TIMEOUT_S)
        self._stored_descriptor = None
        self._log = cleanup.enter_context((cluster.directory / "logs" / "host0.log").open("a"))

    def start_daemon(self):
        script = 'exec "$@"'
        if self._stored_descriptor is not None:
            script = f"export LISTEN_FDS=1 LISTEN_PID=$$; {script} 3<&0 </dev/null"
        process = self._cleanup.enter_context(subprocess.Popen(
            ["sh", "-c", script, "sh", BUILD_DIRECTORY / "remora", "node", "--config",
             self.config_path], stdin=self._stored_descriptor, stdout=self._log, stderr=self._log,
            env=os.environ | {"NOTIFY_SOCKET": "@" + self._socket_name, "MALLOC_PERTURB_": "165"}))
        self._cleanup.callback(process.kill)
        return process

    def wait_for_notification(self, prefix):
        message = b""
        while not message.startswith(prefix):
            message, descriptors, _, _ = socket.recv_fds(self._socket, 1024, 1)
            for self._stored_descriptor in descriptors:
                self._cleanup.callback(os.close, self._stored_descriptor)

    def start_ready_daemon(self):
        process = self.start_daemon()
        self.wait_for_notification(b"READY=1")
        return process


@pytest.fixture
def cleanup(cluster):
    with ExitStack() as stack:
        yield stack


def start_supervised_guest(cluster, cleanup):
    supervisor = Supervisor(cluster, cleanup)
    process = supervisor.start_ready_daemon()
    wait_until(lambda: cluster.get_host("host0")["is_up"], description="host0 to be up")
    return supervisor, process, create_filled_guest(cluster, MIB)


def test_stop_with_a_pending_etcd_request_exits_with_zero(cluster, cleanup):
    _, process, _ = start_supervised_guest(cluster, cleanup)
    cluster.run("dev pause etcd")
    process.terminate()
    assert process.wait(TIMEOUT_S) == 0


def test_connections_outlast_starts_that_fail_late(cluster, cleanup):
    ip, port = cluster.get_processes()["host0"]["listen_address"].rsplit(":", 1)
    supervisor, process, guest = start_supervised_guest(cluster, cleanup)
    process.terminate()
    assert process.wait(TIMEOUT_S) == 0
    supervisor.wait_for_notification(b"FDSTORE=1")
    with socket.create_server((ip, int(port))):
        for _ in range(2):
            assert supervisor.start_daemon().wait(TIMEOUT_S) == 1
            supervisor.wait_for_notification(b"FDSTORE=1")
    supervisor.start_ready_daemon()
    guest.check_content()


def test_reload_is_refused_while_an_idle_device_hangs(cluster):
    enable_disk_faults(cluster)
    with inject_disk_fault(cluster, "host0", "hung"):
        wait_for_disk_fault(cluster, "host0")
        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: "reload" in cluster.read_log("host0"), description="a decision")
        assert "refusing to reload" in cluster.read_log("host0")


def test_restart_serves_guests_until_a_hung_device_answers(cluster):
    enable_disk_faults(cluster)
    guest = create_filled_guest(cluster, MIB)
    with ThreadPoolExecutor(1) as executor, inject_disk_fault(cluster, "host0", "hung"):
        wait_for_disk_fault(cluster, "host0")
        restart = executor.submit(cluster.restart, "host0")
        wait_until(lambda: restart.done() or "postponing the stop" in cluster.read_log("host0"))
        guest.fill()
        assert not restart.done()
    restart.result()
    guest.check_content()


def test_restart_during_a_reload_keeps_connections(cluster):
    guest = create_filled_guest(cluster, MIB)
    for delay_ms in range(0, 60, 4):
        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        time.sleep(delay_ms / 1000)
        cluster.run("dev restart host0")
        guest.write()


@pytest.mark.cluster(nodes=4, devices=4)
def test_reloads_while_stores_open(cluster):
    guest = create_filled_guest(cluster, MIB)
    pid = cluster.get_processes()["host0"]["pid"]
    for index in range(600):
        os.kill(pid, signal.SIGHUP)
        time.sleep(index % 50 / 1000)
    guest.check_content()
