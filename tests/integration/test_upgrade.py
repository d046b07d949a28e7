"""Upgrades of a loaded cluster from the last release. See "Upgrade test" in CONTRIBUTING.md."""

import os
import shutil
import signal
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest

from bench.commands import Guest, run_interactive_loads
from tests.integration.conftest import format_cluster_options
from tests.integration.test_nbd_unfinished_writes import (read_overwritten_sector_after_reload,
                                                          read_zeroed_sector_after_reload)
from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

PREVIOUS_PROGRAM = os.environ.get("REMORA_PREVIOUS_PROGRAM")
REFUSAL_MESSAGE = "incompatible version of remora"
HOSTS = [f"host{index}" for index in range(5)]


def install_program(program, directory):
    """Replaces the files without changing those of running processes."""
    for source in (program, *program.parent.glob("remorad"), *program.parent.glob("*.so")):
        (directory / source.name).unlink(missing_ok=True)
        shutil.copy(source, directory)


@pytest.fixture
def cluster(request):
    if not PREVIOUS_PROGRAM:
        pytest.skip("the `upgrade` stage builds the previous release")
    with tempfile.TemporaryDirectory(prefix="remora-test-") as directory:
        install_program(Path(PREVIOUS_PROGRAM), Path(directory))
        previous_cluster = Cluster(Path(directory, "cluster"), Path(directory, "remora"))
        previous_cluster.start(format_cluster_options(request))
        yield previous_cluster
        previous_cluster.print_log_tails()
        previous_cluster.stop()
        assert previous_cluster.find_crashes() == []


def install_current_program(cluster):
    install_program(BUILD_DIRECTORY / "remora", cluster.directory.parent)


def restart_hosts(cluster, names):
    cluster.run("dev restart placement " + " ".join(names))


def reload_hosts(cluster, names):
    pids = [cluster.get_processes()[name]["pid"] for name in names]
    for pid in pids:
        os.kill(pid, signal.SIGHUP)
    program = cluster.directory.parent / "remorad"
    wait_until(lambda: all(program.samefile(f"/proc/{pid}/exe") for pid in pids),
               description=f"{names} to execute the current program")


def switch_by_restart(cluster):
    restart_hosts(cluster, HOSTS)


def switch_by_reload(cluster):
    reload_hosts(cluster, HOSTS)
    cluster.restart("placement")


def switch_one_host_early(cluster):
    reload_hosts(cluster, HOSTS[:1])
    wait_until(lambda: REFUSAL_MESSAGE in cluster.read_log("host0"), description="host0's refusal")
    wait_until(lambda: "format_version" in cluster.read_log("host1"), description="host1's refusal")
    with pytest.raises(CommandError, match=f"(?s){REFUSAL_MESSAGE}.*remora-activate"):
        cluster.run("volume list")
    restart_hosts(cluster, HOSTS[1:])


def switch_one_host_late(cluster):
    restart_hosts(cluster, HOSTS[1:])
    wait_until(lambda: cluster.run_as_text("status"), lambda text: REFUSAL_MESSAGE in text,
               "the refusal in the status")
    with pytest.raises(CommandError, match="format_version"):
        Cluster(cluster.directory, Path(PREVIOUS_PROGRAM).resolve()).run("volume list")
    with pytest.raises(CommandError, match="run on another release"):  # W26
        cluster.run("host fence host0")
    cluster.restart("host0")


@contextmanager
def run_checked_loads(cluster, state_directory):
    """Loads a volume through each frontend on two hosts. No connection may close."""
    volumes, guests = [], []
    for host in HOSTS[:2]:
        for prefix, field in (("", "nbd_uri"), ("vhost-user:", "vhost_user_socket")):
            volume = Volume(cluster, f"vm{len(volumes)}", 16 * MIB, host)
            uri = prefix + volume.run("attach", f"--host {host}")[field]
            volumes.append(volume)
            guests.append(
                Guest(BUILD_DIRECTORY / "remora-bench", uri, state_directory / volume.name))
    options = ("--prefill --write-rate 500 --read-rate 500 --distribution uniform --polling off "
               f"--timeout {TIMEOUT_S}")
    with run_interactive_loads([guest.make_load_command(options) for guest in guests]) as reports:
        yield
        for volume in volumes:
            volume.wait_until_converged()
    for guest, report in zip(guests, reports, strict=True):
        assert report["passed"] and report["reconnect_count"] == 0
        guest.verify()


@pytest.mark.parametrize("switch_daemons", [switch_by_restart, switch_by_reload,
                                            switch_one_host_early, switch_one_host_late])
def test_guests_stay_connected_and_no_request_fails(cluster, tmp_path, switch_daemons):
    guest = create_filled_guest(cluster)
    with run_checked_loads(cluster, tmp_path):
        guest.fill()
        install_current_program(cluster)
        switch_daemons(cluster)
        guest.check_content()
        guest.fill()
    guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
    guest.check_content()
    guest.volume.wait_until_converged()


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_upgrade_keeps_a_zeroing_inside_a_write_that_waits_for_space(cluster):
    install_current_program(cluster)
    data = read_zeroed_sector_after_reload(cluster)
    with expect_bug("L55"):
        assert data == bytes(512)


@pytest.mark.cluster(nodes=3)
def test_upgrade_repeats_a_write_ahead_of_those_that_exhaust_the_budget(cluster):
    install_current_program(cluster)
    data = read_overwritten_sector_after_reload(cluster)
    with expect_bug("L65", is_deterministic=False):
        assert data == b"z" * 512
