"""A device that begins to hang after a stop has probed it."""

import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from tests.integration.test_device_isolation import freeze_file_system, host  # noqa: F401
from tests.integration.test_power_loss import pytestmark  # noqa: F401
from tests.support.cluster import MIB, READY_MESSAGE
from tests.support.guest import create_filled_guest, run_tool
from tests.support.waiting import TIMEOUT_S, wait_until

STOP_STEP_TIMEOUTS_S = 9  # Those of the checkpoint, the closing and the release of the leases.


@contextmanager
def block_reload_after_probe(cluster):
    """After the probe, the daemon opens its configuration, which a file lease blocks."""
    process = cluster.get_processes()["host0"]
    with open(process["config_path"]) as config:
        fcntl.fcntl(config, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        fcntl.fcntl(config, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.kill(process["pid"], signal.SIGHUP)
        wait_until(lambda: fcntl.fcntl(config, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        yield


def repeat_requests(send_requests, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        send_requests()
        time.sleep(0.2)


def test_reload_serves_guests_if_a_device_hangs_after_the_probe(host):  # noqa: F811
    host.start_guests(host.directory)
    cluster = host.cluster
    with ThreadPoolExecutor(1) as executor, ExitStack() as fault:
        with block_reload_after_probe(cluster):
            host.guest.write()  # The stop's checkpoint has to store this.
            fault.enter_context(freeze_file_system(host.directory))
        wait_until(lambda: "reloading on a signal" in cluster.read_log("host0"))
        executor.submit(repeat_requests, host.send_mixed_requests,
                        STOP_STEP_TIMEOUTS_S + 2).result(TIMEOUT_S)
    wait_until(lambda: cluster.read_log("host0").count(READY_MESSAGE) == 2)
    host.check_recovery()


def test_reload_serves_guests_if_a_store_hangs_while_it_is_out_of_service(host):  # noqa: F811
    """A copy of another store opens, and is then refused."""
    host.start_guests(host.directory)
    cluster = host.cluster
    original_directory = host.directory.with_name("device1")
    cluster.kill("host0")
    run_tool("find", host.directory, "-mindepth", "1", "-delete")
    run_tool("cp", "--archive", "--no-target-directory", original_directory, host.directory)
    cluster.restart("host0")
    wait_until(lambda: f"it is a copy of the store in {original_directory}"
               in cluster.read_log("host0"))
    guest = create_filled_guest(cluster, MIB)
    with ThreadPoolExecutor(1) as executor, freeze_file_system(host.directory):
        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: "reloading on a signal" in cluster.read_log("host0"))
        executor.submit(repeat_requests, guest.write, STOP_STEP_TIMEOUTS_S + 2).result(TIMEOUT_S)
    wait_until(lambda: "boot 3, listening" in cluster.read_log("host0"))
    guest.check_content()


@pytest.mark.cluster(nodes=4)
def test_reload_serves_guests_while_the_opening_of_a_store_blocks(cluster):
    """The directory's lock blocks the opening, but not the probe."""
    guest = create_filled_guest(cluster, MIB)
    directory = os.open(cluster.get_data_directory("host0"), os.O_RDONLY)
    with ThreadPoolExecutor(1) as executor, ExitStack() as fault:
        fault.callback(os.close, directory)
        fcntl.flock(directory, fcntl.LOCK_EX)
        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: "boot 2, listening" in cluster.read_log("host0"))
        guest.write()
        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: cluster.read_log("host0").count("reloading on a signal") == 2)
        executor.submit(repeat_requests, guest.write, 2).result(TIMEOUT_S)
    wait_until(lambda: "boot 3, listening" in cluster.read_log("host0"))
    guest.check_content()
