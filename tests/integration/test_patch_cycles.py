"""The example orchestrator, on real daemons under `remora-bench` and on a simulated fleet."""

import json
import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from tests.support.waiting import wait_until

SMALL_FLEET = "--hosts 20 --domains 5 --volumes-per-host 16 --batch-size 4 --timeout 240"


def run_program(path, arguments, *suffix):
    return subprocess.run([path, *arguments.split(), *suffix], text=True, capture_output=True,
                          cwd=REPOSITORY_DIRECTORY)


def run_orchestrator(cluster, arguments, hook):
    return run_program(REPOSITORY_DIRECTORY / "examples/patch_cluster.py", arguments, "--hook",
                       hook, "--remora", BUILD_DIRECTORY / "remora", "--cluster", cluster.directory,
                       "--state", cluster.directory / "patch.json")


def run_fleet(arguments):
    """Returns each step's report. The program fails if an invariant is violated."""
    result = run_program(BUILD_DIRECTORY / "remora-fleet", f"{SMALL_FLEET} {arguments}")
    assert result.returncode == 0, result.stderr
    return {report["step"]: report for report in map(json.loads, result.stdout.splitlines())}


@pytest.mark.parametrize("method", ["drain", "maintenance", "plan"])
def test_every_host_is_patched_under_verified_load(cluster, method):
    initial_processes = cluster.get_processes()
    result = run_program(
        BUILD_DIRECTORY / "remora-bench",
        f"maintenance --method {method} --size 16MiB --neighbour-size 4MiB --write-rate 1000 "
        "--read-rate 200 --neighbour-rate 50 --warm-up 0 --duration 0.1 --reboot-time 0.2 "
        f"--memory-copy-time 0.05 --polling off --json --quiet --cluster {cluster.directory}")
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["result"]["host_count"] == 5
    assert report["result"]["move_count"] >= report["result"]["volume_count"] == 10
    assert report["read_back_bytes"] == (16 + 9 * 4) * 2**20
    for host in cluster.run("host list")["hosts"]:
        name = host["name"]
        assert cluster.get_processes()[name]["pid"] != initial_processes[name]["pid"]
        assert host["is_up"] and not host["is_draining"] and host["maintenance"] is None


def test_failed_hook_stops_the_cycle_and_names_the_remaining_hosts(cluster):
    result = run_orchestrator(cluster, "--method maintenance --batch-size 1 host1 host2 host3",
                              "sh -c 'test $1 != host2'")
    assert (result.returncode, result.stdout) == (1, "")
    assert "host2 failed: " in result.stderr
    assert "hosts of this and later batches: host2 host3" in result.stderr
    assert [host["maintenance"] for host in cluster.run("host list")["hosts"]] == [
        None, None, "granted", None, None]
    assert run_orchestrator(cluster, "--batch-size 1 host2 host3", "true").returncode == 0
    assert cluster.get_host("host2")["maintenance"] is None

    result = run_orchestrator(cluster, "--batch-size 1 host1 host9", "false")
    assert result.returncode == 1 and "unknown hosts: host9" in result.stderr


def test_empty_host_list_patches_nothing(cluster):
    result = run_orchestrator(cluster, "--batch-size 1", "false")
    assert result.returncode == 2 and "at least one HOST or --all" in result.stderr
    assert cluster.get_host("host0")["maintenance"] is None


def test_cycle_ends_only_its_own_drains(cluster):
    cluster.run("host drain host1")
    arguments = "--method drain --batch-size 1 host1 host2"
    assert run_orchestrator(cluster, arguments, "sh -c 'test $1 != host2'").returncode == 1
    assert run_orchestrator(cluster, arguments, "true").returncode == 0
    assert cluster.get_host("host1")["is_draining"]
    assert not cluster.get_host("host2")["is_draining"]


def test_cycle_keeps_a_retirement(cluster):
    cluster.run("host remove host1 --keep-credentials")
    cluster.run("dev restart host1")
    wait_until(lambda: len(cluster.run("host list")["hosts"]) == 5)
    result = run_orchestrator(cluster, "--method drain --batch-size 1 host1", "true")
    assert result.returncode == 0, result.stderr
    assert cluster.get_host("host1")["is_retiring"]


def test_repeated_run_moves_the_vms_back(cluster):
    cluster.run("volume create db --size 4MiB --host host1")
    cluster.run("volume attach db --host host1")
    migrate = (f"{BUILD_DIRECTORY / 'remora'} volume migrate db --to ${{2#*=}} "
               f"--cluster {cluster.directory}")
    for patch_status, expected_volumes in [(1, []), (0, ["db"])]:
        result = run_orchestrator(cluster, "--batch-size 1 host1",
                                  f"sh -c 'test $0 = migrate || exit {patch_status}; {migrate}'")
        assert result.returncode == patch_status, result.stderr
        # The destination updates the record after the switchover.
        wait_until(lambda: cluster.get_host("host1")["attached_volumes"] == expected_volumes)
    assert not (cluster.directory / "patch.json").exists()


def test_plan_copies_less_than_maintenance_on_a_simulated_fleet():
    reports = run_fleet("--acceleration 10000 --min-replacement-delay 3 plan maintenance")
    assert reports["plan"]["move_count"] >= reports["start"]["volume_count"]
    assert 0 < reports["plan"]["patched_tib"] < reports["maintenance"]["patched_tib"]


def test_simulated_fleet_repairs_each_loss():
    reports = run_fleet("--acceleration 50000 device-loss host-loss domain-loss")
    counts = [reports[step]["degraded_volume_count"]
              for step in ["device-loss", "host-loss", "domain-loss"]]
    assert 0 < counts[0] < counts[1] < counts[2]
    assert reports["domain-loss"]["repaired_tib"] >= counts[2] * 50 / 1024


def test_simulated_fleet_is_drained_across_a_leader_failover():
    reports = run_fleet("--acceleration 100000 --failovers 1 drain")
    assert reports["drain"]["host_count"] == 20
    assert len(reports["drain"]["failover_s"]) == 1
