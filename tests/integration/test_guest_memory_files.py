"""Guest memory may be a file on any file system but FUSE. QEMU has its own mount namespace."""

import os
import signal
import struct
from contextlib import contextmanager

import pytest

from bench.commands import run_nbd_server
from tests.support.cluster import MIB
from tests.support.processes import pause_process
from tests.support.vhost_user import (COMMAND_READ, GET_FEATURES, SET_MEM_TABLE, VhostUserClient,
                                      VhostUserRing)
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.cluster(nodes=3, io_threads=1),
              pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"),
                                 reason="requires root and FUSE")]

OVERLAY_SCRIPT = """mount -t tmpfs none mount; mkdir mount/lower mount/upper mount/work
mount -t overlay -o lowerdir=mount/lower,upperdir=mount/upper,workdir=mount/work none mount
touch mount/memory; echo $$ > pid; exec sleep infinity"""
FUSE_SCRIPT = "exec nbdfuse --pidfile pid mount/memory --command nbdkit -s memory 1M"


@contextmanager
def open_memory_file(directory, mount_script):
    """Runs `mount_script` in a new mount namespace. Yields its process id and mount/memory."""
    (directory / "mount").mkdir()
    command = ["unshare", "--mount", "--wd", str(directory), "sh", "-ec", mount_script]
    with (run_nbd_server(command, directory / "pid") as process_id,
          open(f"/proc/{process_id}/cwd/mount/memory", "r+b") as file):
        yield process_id, file.fileno()


def attach_volume(cluster, name):
    return Volume(cluster, name, MIB).run("attach", "--host host0")["vhost_user_socket"]


def test_memory_file_on_overlayfs_is_served_across_a_reload(cluster, tmp_path):
    socket_path = attach_volume(cluster, "a")
    with open_memory_file(tmp_path, OVERLAY_SCRIPT) as (_, descriptor):
        ring = VhostUserRing(socket_path, TIMEOUT_S, memory_file=descriptor)
        ring.connect()
        ring.start()
        cluster.reload("host0")
        ring.submit_request(0, COMMAND_READ, 0, b"x" * 4096)
        wait_until(ring.has_completion, description="the read")
        assert ring.take_completion() == (0, 0)
        assert ring.get_data(0, 4096) == bytes(4096)


def test_memory_file_on_fuse_is_refused_without_a_reply_from_its_server(cluster, tmp_path):
    ring = VhostUserRing(attach_volume(cluster, "a"), TIMEOUT_S)
    ring.connect()
    other_client = VhostUserClient(attach_volume(cluster, "b"))
    other_client.start_ring()
    with open_memory_file(tmp_path, FUSE_SCRIPT) as (server_id, descriptor):
        pause_process(server_id)
        try:
            with pytest.raises(ConnectionError):
                ring.send_message(SET_MEM_TABLE, struct.pack("<5Q", 1, 0, MIB, 0, 0), descriptor)
                ring.send_message(GET_FEATURES)
                ring.receive_reply()
            assert other_client.read(0, 4096) == bytes(4096)
        finally:
            os.kill(server_id, signal.SIGCONT)
