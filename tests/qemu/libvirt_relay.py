"""A migration after which libvirt runs the domain on both hosts."""

import copy
import select
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.qemu.libvirt import LibvirtHost
from tests.support.cluster import CommandError
from tests.support.waiting import TIMEOUT_S

HEADER_PREFIX = struct.Struct(">I8xI")  # A message's length and procedure.
MIGRATE_FINISH3_PARAMS = 306


def forward_until_finish_reply(client: socket.socket, server: socket.socket) -> None:
    while True:
        if client in select.select([client, server], [], [])[0]:
            assert (data := client.recv(65536)), "virsh exited before the Finish phase"
            server.sendall(data)
            continue
        prefix = server.recv(HEADER_PREFIX.size, socket.MSG_WAITALL)
        message_bytes, procedure = HEADER_PREFIX.unpack(prefix)
        if procedure == MIGRATE_FINISH3_PARAMS:
            return
        client.sendall(prefix + server.recv(message_bytes - len(prefix), socket.MSG_WAITALL))


def migrate_without_finish_reply(source: LibvirtHost, destination: LibvirtHost,
                                 *options: str) -> None:
    server_path = destination.uri.partition("socket=")[2]
    relayed_destination = copy.copy(destination)
    relayed_destination.uri += "-relay"
    with (socket.create_server(server_path + "-relay", family=socket.AF_UNIX) as listener,
          ThreadPoolExecutor() as executor):
        listener.settimeout(TIMEOUT_S)
        migration = executor.submit(source.migrate_to, relayed_destination, "--live", *options)
        with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
            server.connect(server_path)
            forward_until_finish_reply(client, server)
        with pytest.raises(CommandError):
            migration.result()
