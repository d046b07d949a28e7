"""A TCP proxy between one host of a dev cluster and etcd, which can hold a transaction back."""

import re
import select
import socket
import threading
from contextlib import suppress
from pathlib import Path


class DelayingProxy:
    """Redirects the daemon with `config_path` to itself, from that daemon's next start."""

    def __init__(self, config_path: Path) -> None:
        config = config_path.read_text()
        match = re.search(r'etcd_endpoints = \["(([\d.]+):(\d+))', config)
        assert match, f"{config_path} has no etcd_endpoints"
        self._etcd_address = (match[2], int(match[3]))
        self._listener = socket.create_server((match[2], 0))
        self._min_held_bytes: int | None = None
        self._held_request: tuple[socket.socket, bytes] | None = None
        port = self._listener.getsockname()[1]
        config_path.write_text(config.replace(match[1], f"{match[2]}:{port}"))
        threading.Thread(target=self._accept_clients, daemon=True).start()

    def hold_next_request(self, min_bytes: int) -> None:
        """From that request until deliver_request(), the host cannot reach etcd."""
        self._min_held_bytes = min_bytes

    def deliver_request(self) -> None:
        """Returns once etcd has sent nothing for a second."""
        assert self._held_request, "no request was held"
        server, request = self._held_request
        with server:
            server.sendall(request)
            while select.select([server], [], [], 1)[0] and server.recv(65536):
                pass
        self._held_request = None

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_clients(self) -> None:
        with suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                threading.Thread(target=self._serve_client, args=[client], daemon=True).start()

    def _serve_client(self, client: socket.socket) -> None:
        with suppress(OSError), client, socket.create_connection(self._etcd_address) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while self._held_request is None:
                source = select.select([client, server], [], [])[0][0]
                data = source.recv(65536)
                if not data:
                    return
                if source is client and self._min_held_bytes and len(data) >= self._min_held_bytes:
                    self._min_held_bytes, self._held_request = None, (server.dup(), data)
                else:
                    (server if source is client else client).sendall(data)
