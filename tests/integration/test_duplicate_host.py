"""A second daemon with host0's name and certificate, but its own address and directories."""

import re
import ssl
import subprocess
import tomllib
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread

import pytest

from tests.integration.test_partial_recovery import recover_metadata, replace_etcd
from tests.integration.test_recovery import wait_until_frozen
from tests.support.cluster import BUILD_DIRECTORY, MIB, READY_MESSAGE
from tests.support.guest import create_filled_guest, run_tool
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster(nodes=3)


def change_listen_port(config):
    return re.sub(r'(listen_address = "[^:]+):\d+', r"\1:17500", config)


@contextmanager
def run_duplicate_daemon(cluster, extra_config="", extra_directories=()):
    """Yields its output, once it is ready or has exited."""
    config_path = Path(cluster.get_processes()["host0"]["config_path"])
    config = extra_config + config_path.read_text().replace("sockets/host0", "sockets/duplicate")
    directories = [str(path) for path in (cluster.directory / "data/duplicate", *extra_directories)]
    config = re.sub("data_directory = .*", f"data_directory = {directories}", config)
    config_path = config_path.with_name("duplicate.conf")
    config_path.write_text(change_listen_port(config))
    log_path = cluster.directory / "duplicate.log"
    with log_path.open("w") as log, subprocess.Popen(
            [BUILD_DIRECTORY / "remora", "node", "--config", config_path],
            stdout=log, stderr=log) as daemon:
        try:
            wait_until(lambda: daemon.poll() is not None or READY_MESSAGE in log_path.read_text())
            yield log_path.read_text()
        finally:
            daemon.kill()


def test_duplicate_of_a_running_host_is_refused(cluster):
    guest = create_filled_guest(cluster, MIB)
    with run_duplicate_daemon(cluster) as output:
        assert "is already running at" in output
    guest.write(0, MIB)
    guest.volume.wait_until_converged()


def test_dead_host_is_replaced_at_another_address_after_a_declaration(cluster):
    create_filled_guest(cluster, MIB).volume.run("detach")
    cluster.kill("host0")
    with run_duplicate_daemon(cluster, 'replaced_address = "127.0.0.1:1"\n') as output:
        declaration = re.search('replaced_address = ".*?"', output)[0]
    with run_duplicate_daemon(cluster, declaration + "\n") as output:
        assert READY_MESSAGE in output


def test_host_moves_to_another_address_with_its_stores(cluster):
    guest = create_filled_guest(cluster, MIB)
    cluster.kill("host1")
    config_path = Path(cluster.get_processes()["host1"]["config_path"])
    config_path.write_text(change_listen_port(config_path.read_text()))
    cluster.restart("host1")
    guest.write(0, MIB)


def test_duplicate_of_a_paused_host_is_refused(cluster):
    cluster.run("dev pause host0")
    with run_duplicate_daemon(cluster) as output:
        cluster.run("dev resume host0")
        assert READY_MESSAGE not in output
        assert "a daemon may still run there" in output


def test_copy_of_the_disks_of_a_silent_host_is_refused(cluster):
    create_filled_guest(cluster, MIB).volume.run("detach")
    cluster.pause("host0")
    copy = cluster.directory / "data/copy"
    run_tool("cp", "-a", "--sparse=always", cluster.get_data_directory("host0"), copy)
    with run_duplicate_daemon(cluster, extra_directories=[copy]) as output:
        cluster.resume("host0")
        assert "a daemon may still run there" in output


def test_copy_of_the_disks_of_a_host_with_an_expired_certificate_is_refused(cluster, tmp_path):
    """A TLS server stands in for the host, which would not start with that certificate."""
    create_filled_guest(cluster, MIB).volume.run("detach")
    config = tomllib.loads(Path(cluster.get_processes()["host0"]["config_path"]).read_text())
    address, port = config["listen_address"].split(":")
    cluster.kill("host0")
    certificates = cluster.directory / "certificates"
    run_tool("openssl", "pkey", "-in", certificates / "host0.key", "-pubout",
             "-out", tmp_path / "host0.pub")
    run_tool("openssl", "x509", "-new", "-subj", "/CN=host0", "-days", "-1",
             "-force_pubkey", tmp_path / "host0.pub", "-CA", certificates / "ca.crt",
             "-CAkey", certificates / "ca.key", "-out", tmp_path / "expired.crt")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "expired.crt", certificates / "host0.key")
    with HTTPServer((address, int(port)), BaseHTTPRequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, daemon=True).start()
        with run_duplicate_daemon(
                cluster, extra_directories=[cluster.get_data_directory("host0")]) as output:
            server.shutdown()
            assert "a daemon may still run there" in output


def test_duplicate_with_the_directory_of_another_host_is_refused(cluster):
    create_filled_guest(cluster, MIB).volume.run("detach")
    cluster.kill("host0", "host2")
    with run_duplicate_daemon(
            cluster, extra_directories=[cluster.get_data_directory("host2")]) as output:
        assert "has none of its stores" in output


def test_duplicate_is_refused_after_the_loss_of_etcd(cluster):
    guest = create_filled_guest(cluster, MIB)
    replace_etcd(cluster)
    wait_until_frozen(cluster, "host0")
    cluster.run("metadata recover --dry-run")  # Every host has then published its address.
    with run_duplicate_daemon(cluster) as output:
        assert "is already running at" in output
    recover_metadata(cluster)
    guest.write()
