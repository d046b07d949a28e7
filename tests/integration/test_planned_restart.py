import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from bench.commands import Guest, run_interactive_load
from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster
from tests.support.guest import create_filled_guest, is_command_complete
from tests.support.vhost_user import VhostUserClient
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.sanitized

RESTART_FUNCTIONS = {"restart": Cluster.restart, "reload": Cluster.reload}


def start_vhost_user_client(cluster):
    attachment = Volume(cluster, "ring", 16 * MIB).run("attach", "--host host0")
    client = VhostUserClient(attachment["vhost_user_socket"])
    client.start_ring()
    return client


@pytest.mark.parametrize("method", RESTART_FUNCTIONS)
def test_clients_that_never_reconnect_survive_a_restart_of_each_host(cluster, method):
    guest = create_filled_guest(cluster)
    client = start_vhost_user_client(cluster)
    with ThreadPoolExecutor(1) as executor:
        restarts = [executor.submit(RESTART_FUNCTIONS[method], cluster, name)
                    for name in ("host0", "host1", "host2", "host0")]
        count = 0
        while not restarts[-1].done():
            count += 1
            data = count.to_bytes(8) * 512
            client.start_write(0, data)
            guest.write(count % 15 * MIB, MIB)
            client.wait_for_completion()
            assert client.read(0, len(data)) == data
    for restart in restarts:
        restart.result()
    guest.check_content()
    guest.volume.wait_until_converged()


@pytest.mark.cluster(nodes=3)
def test_requests_that_cannot_commit_outlast_a_restart(cluster):
    guest = create_filled_guest(cluster)
    client = start_vhost_user_client(cluster)
    cluster.run("dev pause host1")
    cookie = guest.start_write(0, 4096)
    client.start_write(0, b"v" * 4096)
    cluster.restart("host0")
    assert not is_command_complete(guest.handle, cookie)
    cluster.run("dev resume host1")
    wait_until(lambda: is_command_complete(guest.handle, cookie), description="the NBD write")
    client.wait_for_completion()
    guest.check_content()
    assert client.read(0, 4096) == b"v" * 4096


def test_reload_runs_the_replaced_program(cluster, tmp_path):
    program = Path(shutil.copy(BUILD_DIRECTORY / "remorad", tmp_path))
    client_program = Path(shutil.copy(BUILD_DIRECTORY / "remora", tmp_path))
    Cluster(cluster.directory, client_program).run("dev restart host0")
    guest = create_filled_guest(cluster)
    pid = cluster.get_processes()["host0"]["pid"]
    program.unlink()
    shutil.copy(BUILD_DIRECTORY / "remorad", program)
    assert not Path(f"/proc/{pid}/exe").samefile(program)
    cluster.reload("host0")
    assert Path(f"/proc/{pid}/exe").samefile(program)
    guest.check_content()


def test_reload_with_an_invalid_configuration_is_refused(cluster):
    guest = create_filled_guest(cluster)
    process = cluster.get_processes()["host0"]
    config_path = Path(process["config_path"])
    config = config_path.read_text()
    config_path.write_text("unknown_key = 1\n" + config)
    os.kill(process["pid"], signal.SIGHUP)
    wait_until(lambda: "unknown_key" in cluster.read_log("host0"), description="the refusal")
    config_path.write_text(config)
    guest.fill()
    assert guest.volume.get_status()["epoch"] == 1


def test_reload_with_an_invalid_list_of_revoked_keys_is_refused(cluster):
    guest = create_filled_guest(cluster)
    path = cluster.directory / "certificates/revoked-keys"
    path.write_text("the old laptop\n")
    os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
    log = wait_until(lambda: cluster.read_log("host0"), lambda log: path.name in log, "the error")
    path.unlink()
    assert "refusing to reload" in log
    guest.fill()


def test_stop_closes_the_connections(cluster):
    guest = create_filled_guest(cluster)
    cluster.stop()
    with pytest.raises(nbd.Error):
        guest.check_content()


def test_full_ring_completes_each_request_once_across_restarts(cluster, tmp_path):
    attachment = Volume(cluster, "db", 8 * MIB).run("attach", "--host host0")
    guest = Guest(BUILD_DIRECTORY / "remora-bench", f"vhost-user:{attachment['vhost_user_socket']}",
                  tmp_path / "state")
    with run_interactive_load(guest.make_load_command(
            "--prefill --depth 1024 --write-rate 1 --read-rate 1 --distribution uniform "
            f"--polling off --timeout {TIMEOUT_S}")) as report:
        for restart_host in RESTART_FUNCTIONS.values():
            restart_host(cluster, "host0")
    assert report["passed"] and report["reconnect_count"] == 0
    guest.verify()


def test_reload_does_not_exempt_writes_from_the_io_limit(cluster):
    guest = create_filled_guest(cluster)
    guest.volume.run("limit", "--iops 100")
    start_time = time.monotonic()
    for index in range(400):
        guest.handle.aio_pwrite(bytes(512), index * 512)
    while guest.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        guest.handle.poll(-1)
    cluster.reload("host0")
    while guest.handle.aio_in_flight() > 0:
        assert guest.handle.poll(TIMEOUT_S * 1000)
    guest.handle.pwrite(bytes(512), 0)
    assert time.monotonic() - start_time > 3.5  # Each daemon allows a burst of 0.1 s.


@pytest.mark.parametrize("limit", ["", "--iops 100"])
def test_reads_never_see_a_repeated_write_take_effect_twice(cluster, limit):
    guest = create_filled_guest(cluster)
    if limit:
        guest.volume.run("limit", limit)
    other_hosts = cluster.get_host_names()[1:]
    cluster.run(f"dev pause {' '.join(other_hosts)}")
    handle = guest.handle
    # Only the owner's replica stores them, and its takeover adopts them all.
    cookies = [handle.aio_pwrite(bytes([value]) * (MIB // 8), 0) for value in range(32)]
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(-1)
    cluster.reload("host0")
    buffers = [bytearray(MIB) for _ in range(24)]
    cookies += [handle.aio_pread(buffer, 0) for buffer in buffers]
    cluster.run(f"dev resume {' '.join(other_hosts)}")
    for cookie in cookies:
        while not handle.aio_command_completed(cookie):
            assert handle.poll(TIMEOUT_S * 1000)
    assert len({buffer[0] for buffer in buffers}) == 1
