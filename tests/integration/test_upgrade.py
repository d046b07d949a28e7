"""Upgrades of a loaded cluster from the last release. See "Upgrade test" in CONTRIBUTING.md."""

import json
import os
import signal
from contextlib import contextmanager

import pytest

from bench.commands import Guest, run_interactive_loads
from tests.integration.conftest import format_cluster_options
from tests.integration.test_nbd_unfinished_writes import (read_overwritten_sector_after_reload,
                                                          read_zeroed_sector_after_reload)
from tests.integration.test_patch_cycles import MIGRATE_SCRIPT, run_cycle
from tests.support.cluster import BUILD_DIRECTORY, MIB, Cluster, CommandError, run_cluster
from tests.support.guest import create_filled_guest, run_load, run_tool
from tests.support.previous_release import get_previous_program, install_current_program
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

REFUSAL_MESSAGE = "incompatible version of remora"
HOSTS = [f"host{index}" for index in range(5)]


@pytest.fixture
def cluster(request):
    with run_cluster(format_cluster_options(request),
                     program=get_previous_program()) as previous_cluster:
        yield previous_cluster
        previous_cluster.print_log_tails()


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
        Cluster(cluster.directory, get_previous_program()).run("volume list")
    with pytest.raises(CommandError, match="run on another release"):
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


@pytest.mark.parametrize("prefix, field", [("", "nbd_uri"), ("vhost-user:", "vhost_user_socket")])
def test_loaded_host_is_drained_after_the_upgrade(cluster, prefix, field):
    detached_guest = create_filled_guest(cluster, name="detached")
    detached_guest.volume.run("detach")
    volume = Volume(cluster, "db", 32 * MIB)
    with run_load(prefix + volume.run("attach", "--host host0")[field]) as load:
        install_current_program(cluster)
        switch_by_restart(cluster)
        volume.wait_until_converged()
        with volume.require_three_copies():
            cluster.run("host drain host0")
            destination = volume.get_hosts_without_copy()[0]
            load.send_command("pause")
            load.resume_on(prefix + volume.run("migrate", f"--to {destination}")[field])
            cluster.run("host drain host0 --wait")
            cluster.wait_until_empty("host0")
            cluster.kill("host0")
            assert "host0" not in volume.wait_until_converged()["replica_hosts"]
    detached_guest.connect(detached_guest.volume.attach("host1"))
    detached_guest.check_content()


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user-blk"])
def test_drain_benchmark_runs_on_the_upgraded_cluster(cluster, frontend):
    install_current_program(cluster)
    switch_by_restart(cluster)
    wait_until(lambda: cluster.run("status")["health"] == "ok", description="health ok")
    options = ("--size 64MiB --write-rate 2000 --warm-up 0.2 --duration 1 --neighbour-size 8MiB "
               f"--neighbour-rate 100 --polling off --quiet --json --frontend {frontend}")
    report = json.loads(run_tool(BUILD_DIRECTORY / "remora-bench", "drain",
                                 "--cluster", cluster.directory, *options.split()))
    assert report["passed"] and report["read_back_bytes"] >= 64 * MIB
    assert report["result"]["min_durable_copies"] >= 3


def test_prepared_migration_completes_after_the_upgrade(cluster):
    guest = create_filled_guest(cluster)
    guest.connect(guest.volume.prepare_migration("host1"))
    install_current_program(cluster)
    switch_by_restart(cluster)
    guest.write()
    guest.check_content()
    assert guest.volume.wait_until_converged()["owner"] == "host1"


def test_interrupted_patch_cycle_resumes_after_the_upgrade(cluster):
    volume = create_filled_guest(cluster, MIB).volume
    with pytest.raises(CommandError, match="host0 failed"):
        run_cycle(cluster, "host0", f"""
            remora() {{ {get_previous_program()} "$@" --cluster {cluster.directory}; }}
            {MIGRATE_SCRIPT} false""")
    assert cluster.get_host("host0")["maintenance"] == "granted"
    install_current_program(cluster)
    switch_by_restart(cluster)
    run_cycle(cluster, "--resume", MIGRATE_SCRIPT)
    assert cluster.get_host("host0")["maintenance"] is None
    assert volume.get_status()["owner"] == "host0"


@pytest.fixture
def upgrading_cluster(cluster, monkeypatch):
    """Its reload() upgrades every daemon. A paused one follows when it resumes."""
    reload_host = cluster.reload

    def upgrade_daemons(first_host):
        install_current_program(cluster)
        reload_host(first_host)
        cluster.restart("placement")
        for name in set(cluster.get_host_names()) - {first_host}:
            os.kill(cluster.get_processes()[name]["pid"], signal.SIGHUP)

    monkeypatch.setattr(cluster, "reload", upgrade_daemons)
    return cluster


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_upgrade_keeps_a_zeroing_inside_a_write_that_waits_for_space(upgrading_cluster):
    assert read_zeroed_sector_after_reload(upgrading_cluster) == bytes(512)


@pytest.mark.cluster(nodes=3)
def test_upgrade_repeats_a_write_ahead_of_those_that_exhaust_the_budget(upgrading_cluster):
    assert read_overwritten_sector_after_reload(upgrading_cluster) == b"z" * 512
