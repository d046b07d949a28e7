"""A daemon starts beside the ports and files of a killed one."""

import socket
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.cluster import MIB
from tests.support.monitoring import fetch_text
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def test_metrics_are_served_once_the_port_is_free(cluster):
    """Another process has the HTTP port when the daemon starts."""
    address = cluster.get_processes()["host0"]["http_address"]
    ip, port = address.rsplit(":", 1)
    cluster.kill("host0")

    def occupy_port():
        with suppress(OSError):
            return socket.create_server((ip, int(port)))
    with wait_until(occupy_port):
        cluster.restart("host0")
        assert "running without metrics" in cluster.read_log("host0")
    wait_until(lambda: cluster.read_log("host0").count("serving HTTP on") == 2)
    assert "remora_store_failed" in fetch_text(f"http://{address}/metrics")


@pytest.mark.cluster(nodes=4)
def test_start_removes_the_sockets_of_an_ended_attachment(cluster):
    """The attachment ends while the daemon is down."""
    volume = Volume(cluster, "db", MIB)
    socket_directory = Path(volume.run("attach", "--host host0")["vhost_user_socket"]).parent
    cluster.kill("host0")
    volume.attach("host1", is_forced=True)
    assert any(path.is_socket() for path in socket_directory.iterdir())
    cluster.restart("host0")
    wait_until(lambda: not any(path.is_socket() for path in socket_directory.iterdir()))


def test_start_keeps_the_socket_of_another_daemon_before_its_listen(cluster):
    """The test has the role of a second daemon with the same socket_directory."""
    volume = Volume(cluster, "db", MIB)
    socket_directory = Path(volume.run("attach", "--host host0")["vhost_user_socket"]).parent
    (socket_directory / ".other-host.lock").touch()
    socket_path = socket_directory / "0000000000000001.sock"
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(socket_path))
        cluster.kill("host0")
        cluster.restart("host0")
        assert socket_path.is_socket()
