"""A command whose reply is lost must not undo a later command."""

import re
import select
import socket
import socketserver
import threading
import tomllib
from contextlib import contextmanager, suppress

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.volume import Volume


@contextmanager
def create_proxied_client(cluster, client_directory, is_applied, on_loss):
    """Yields a client with two endpoints, which both reach the leader through a TCP proxy. The
    first reply with is_applied() calls on_loss(), and all open connections then drop their replies.
    """
    config_text = re.sub("(?m)^socket.*", "", (cluster.directory / "client.toml").read_text())
    (endpoint,) = tomllib.loads(config_text)["placement_endpoints"]
    lock, reply_loss = threading.Lock(), threading.Event()

    def should_drop_reply():
        with lock:
            if not reply_loss.is_set() and is_applied():
                reply_loss.set()
                on_loss()
            return reply_loss.is_set()

    def forward_connection(client, _address, _server):
        precedes_loss = not reply_loss.is_set()
        with suppress(OSError), socket.create_connection(tuple(endpoint.split(":"))) as leader:
            while True:
                source = select.select([client, leader], [], [])[0][0]
                if not (data := source.recv(MIB)):
                    return
                if source is leader and precedes_loss and should_drop_reply():
                    break
                (client if source is leader else leader).sendall(data)
            while client.recv(MIB):
                pass

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), forward_connection) as proxy:
        for path in cluster.directory.iterdir():
            if path.name != "client.toml":
                (client_directory / path.name).symlink_to(path)
        address = f'"127.0.0.1:{proxy.server_address[1]}"'
        (client_directory / "client.toml").write_text(
            config_text.replace(f'"{endpoint}"', f"{address}, {address}"))
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield Cluster(client_directory)
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("command, later_command, is_applied", [
    ("host drain host1", "host undrain host1",
     lambda cluster: cluster.get_host("host1")["is_draining"]),
    ("host maintenance host1", "host maintenance host1 --end",
     lambda cluster: cluster.get_host("host1")["maintenance"]),
    ("volume limit db --iops 100", "volume limit db --iops 0",
     lambda cluster: cluster.run("volume show db")["limits"]["iops"]),
    ("copies pause", "copies resume",
     lambda cluster: cluster.run("status")["copy_limits"]["is_paused"])],
    ids=["drain", "maintenance", "limit", "pause"])
def test_command_is_not_resent_after_its_reply_is_lost(cluster, tmp_path, command, later_command,
                                                       is_applied):
    Volume(cluster, "db", MIB)
    with (create_proxied_client(cluster, tmp_path, lambda: is_applied(cluster),
                                lambda: cluster.run(later_command)) as client,
          pytest.raises(CommandError, match="may have been applied")):
        client.run(command)
    assert not is_applied(cluster)
