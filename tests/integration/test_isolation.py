"""One volume's load, or a blocked log, must not take a host from its other guests."""

import re
import socket
import subprocess
from pathlib import Path

import nbd
import pytest

from tests.support.cluster import BUILD_DIRECTORY, KIB, MIB, READY_MESSAGE
from tests.support.guest import connect_nbd, create_filled_guest, is_command_complete
from tests.support.monitoring import Metrics
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S

pytestmark = pytest.mark.cluster(nodes=3)


def get_peak_memory_bytes(pid):
    """Omits the 64 MiB of huge pages that a thread adds once, when it has been busy for 100 ms."""
    mappings = re.findall(r"^Rss: +(\d+).*?^VmFlags:(.*?)$", Path(f"/proc/{pid}/smaps").read_text(),
                          re.MULTILINE | re.DOTALL)
    huge_kib = sum(int(size_kib) for size_kib, flags in mappings if "hg" in flags.split())
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
    return (peak_kib - huge_kib) * KIB


def test_largest_reads_on_all_connections_use_bounded_memory(cluster):
    neighbour = create_filled_guest(cluster, MIB)
    uri = Volume(cluster, "scan", 32 * MIB).attach("host0")
    pid = cluster.get_processes()["host0"]["pid"]
    initial_bytes = get_peak_memory_bytes(pid)
    buffer = nbd.Buffer(32 * MIB)
    handles = [connect_nbd(uri) for _ in range(64)]
    reads = [(handle, handle.aio_pread(buffer, 0)) for handle in handles]
    neighbour.check_content()
    while reads:
        reads = [read for read in reads if not is_command_complete(*read)]
    assert get_peak_memory_bytes(pid) - initial_bytes < 192 * MIB


def test_guests_continue_while_stderr_is_a_full_pipe(cluster):
    guest = create_filled_guest(cluster, MIB)
    config_path = cluster.get_processes()["host0"]["config_path"]
    cluster.kill("host0")
    with subprocess.Popen([BUILD_DIRECTORY / "remora", "node", "--config", config_path],
                          stderr=subprocess.PIPE, text=True) as daemon:
        try:
            assert any(READY_MESSAGE in line for line in daemon.stderr)
            for _ in range(12_000):  # Each logs its unknown client flags.
                with socket.socket(socket.AF_UNIX) as connection:
                    connection.settimeout(TIMEOUT_S)
                    connection.connect(guest.uri.partition("socket=")[2])
                    connection.sendall(b"\xff" * 4)
                    while connection.recv(KIB):
                        pass
            guest.connect(guest.uri)
            guest.fill()
            guest.check_content()
            assert Metrics(cluster, "host0").get_values("log_dropped_lines_total")[0] > 0
        finally:
            daemon.kill()
