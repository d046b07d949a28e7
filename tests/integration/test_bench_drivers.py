import contextlib
import json
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from bench.commands import BenchmarkError, Guest, run_interactive_load
from bench.real.conditions import Snapshot, check_stores
from tests.support.cluster import BUILD_DIRECTORY, MIB, REPOSITORY_DIRECTORY
from tests.support.guest import connect_nbd, create_filled_guest
from tests.support.keeper import kill_daemon_and_keeper
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

SMALL_RIG_ARGUMENTS = (f"--build {BUILD_DIRECTORY} --scale 0.05 --write-rate 2000 --duration 1 "
                       "--repetitions 1 --cores "
                       + ",".join(map(str, sorted(os.sched_getaffinity(0))[-6:])))

requires_rig = pytest.mark.skipif(os.geteuid() != 0 or len(os.sched_getaffinity(0)) < 3,
                                  reason="the rig requires root and three cores")


def run_module(name, arguments, *suffix):
    return subprocess.run([sys.executable, "-m", name, *arguments.split(), *suffix], text=True,
                          capture_output=True, cwd=REPOSITORY_DIRECTORY)


def wait_for_read_counts(volume):
    """`volume show` omits the counts if the owner answers late."""
    status = volume.wait_for_status(lambda status: status["read_counts"], "read counts")
    return status["read_counts"]


@pytest.mark.cluster(copy_rate="1MiB")
def test_read_counts_distinguish_local_from_remote_and_restart_with_the_epoch(cluster):
    guest = create_filled_guest(cluster)
    volume = guest.volume
    volume.wait_until_converged()
    # A remote member answers a hedged read first if the local store is slow.
    for remote_count in range(10):
        guest.check_range(0, 4096)
        read_counts = wait_for_read_counts(volume)
        if read_counts != {"local": 0, "remote": remote_count + 1}:
            break
    assert read_counts == {"local": 1, "remote": remote_count}

    # At this copy rate, the last chunk reaches the destination after more than 10 s.
    destination = volume.get_hosts_without_copy()[0]
    guest.connect(volume.migrate(destination))
    guest.check_range(volume.size_bytes - 4096, 4096)
    assert wait_for_read_counts(volume) == {"local": 0, "remote": 1}
    volume.run("detach")
    assert volume.get_status()["read_counts"] is None


def test_compare_reports_each_run_and_leaves_no_file(tmp_path):
    parent_directory, output_directory = tmp_path / "clusters", tmp_path / "output"
    parent_directory.mkdir()
    result = run_module(
        "bench.compare",
        f"--directory {parent_directory} --output-directory {output_directory} "
        f"--build {BUILD_DIRECTORY} --rows depth-1,locality --stores fresh --repetitions 2 "
        "--duration 1 --size-mib 16 --capacity-mib 256")
    assert result.returncode == 0, result.stderr
    assert not list(parent_directory.iterdir())
    samples = json.loads((output_directory / "results.json").read_text())["samples"]
    latencies = [sample for sample in samples if "depth 1" in sample["figure"]["measure"]]
    assert [sample["repetition"] for sample in latencies] == [1, 2]
    assert all(sample["figure"]["value"] > 0 for sample in latencies)
    assert result.stdout.count("| Write at depth 1") == 1

    plot_path = tmp_path / "drain.svg"
    result = run_module("bench.plot_drain",
                        f"{output_directory}/build0-fresh-run1-locality.json {plot_path}")
    assert result.returncode == 0, result.stderr
    assert "Locality (%)" in plot_path.read_text()


def run_driver(name, tmp_path, arguments):
    """Returns the process's result, and the values of each measure."""
    parent_directory = tmp_path / "clusters"
    parent_directory.mkdir()
    result = run_module(name, f"--directory {parent_directory} --output-directory {tmp_path} "
                        f"--build {BUILD_DIRECTORY} --repetitions 1 --duration 1 "
                        "--provisioning thin", *shlex.split(arguments))
    assert not list(parent_directory.iterdir())
    samples = json.loads((tmp_path / "results.json").read_text())["samples"]
    return result, {sample["figure"]["measure"]: sample["figure"]["value"] for sample in samples}


@pytest.mark.parametrize("shape, frontend, mode, migration_count", [
    ("small", "vhost-user-blk", "unprepared", 3), ("large", "nbd", "prepared", 3),
    ("host", "nbd", "first-write", 48), ("busy", "vhost-user-blk", "first-write", 48)])
def test_scaled_shape_drains_with_correct_reads(tmp_path, shape, frontend, mode, migration_count):
    result, _ = run_driver(
        "bench.shapes", tmp_path,
        f"--rows {shape} --drain-arguments='--scale 0.004 --neighbour-rate 5000 --warm-up 0 "
        f"--memory-copy-time 0 --polling off --frontend {frontend} --mode {mode} "
        f"--age-stores {'on' if migration_count == 3 else 'off'} --fullness 0.2'")
    assert result.returncode == 0, result.stderr
    assert f"| `{shape}`: finished (1 is yes) | 1 |" in result.stdout
    report = json.loads((tmp_path / f"build0-run1-{shape}.json").read_text())
    assert report["wrong_read_count"] == report["io_error_count"] == 0
    assert len(report["result"]["pauses_ms"]) == migration_count
    assert report["result"]["daemons"]["host0"]["peak_memory_mib"] > 0
    if shape == "large":
        # 512 chunks, a dense range of 8 MiB, and four neighbours of 4 MiB.
        assert report["read_back_bytes"] == 512 * 4096 + 24 * MIB
    if migration_count == 48:
        for operation in ("write", "read", "discard", "flush"):
            assert any(phase["guests"]["source_neighbours"][operation]["count"]
                       for phase in report["phases"].values())


def test_drain_that_exceeds_its_timeout_fails_and_keeps_its_figures(tmp_path):
    # At this copy rate, the database's 128 MiB take two minutes.
    result, values = run_driver(
        "bench.shapes", tmp_path,
        "--rows small --copy-timeout 1 --up-arguments='--copy-rate 1MiB' --drain-arguments='--size "
        "128MiB --write-rate 100 --read-rate 0 --neighbours 0 --warm-up 0 --age-stores off "
        "--polling off'")
    assert result.returncode == 1
    assert "the drain did not finish: copy_timeout=1 s expired" in result.stderr
    assert not values["`small`: finished (1 is yes)"]
    assert values["`small`: database, write p99 during (ms)"] > 0


@pytest.mark.parametrize("row", ["discards", "spare-trim"])
def test_large_volume_case_finishes_beside_checked_neighbours(tmp_path, row):
    result, values = run_driver("bench.large_volumes", tmp_path,
                                f"--rows {row} --size-gib 1 --copy-timeout {TIMEOUT_S}")
    assert result.returncode == 0, result.stderr
    assert values[f"`{row}`: finished (1 is yes)"]
    assert values[f"`{row}`: neighbours' slowest request (ms)"] > 0


def test_full_host_measures_a_peak_by_both_frontends(tmp_path):
    result, values = run_driver("bench.full_host", tmp_path,
                                "--rows host-peak --size-mib 4 --capacity-mib 1024")
    assert result.returncode == 0, result.stderr
    for frontend in ("nbd", "vhost-user-blk"):
        assert values[f"`host-peak`: {frontend}, 8 volumes, 4 KiB writes (1/s)"] > 0


def test_vhost_user_guest_resends_after_a_crash_and_detects_a_wrong_read(cluster, tmp_path):
    attachment = Volume(cluster, "db", 8 * MIB).run("attach", "--host host0")
    guest = Guest(BUILD_DIRECTORY / "remora-bench", f"vhost-user:{attachment['vhost_user_socket']}",
                  tmp_path / "state")
    with run_interactive_load(guest.make_load_command(
            "--prefill --depth 16 --read-rate 20000 --discard-rate 2000 --flush-rate 2000 "
            "--block-size 512,4KiB,64KiB --polling off")) as report:
        kill_daemon_and_keeper(cluster, "host0")
        cluster.restart("host0")
    assert report["reconnect_count"] >= 1
    guest.verify()
    connect_nbd(attachment["nbd_uri"]).pwrite(b"x" * 512, 1024)
    with pytest.raises(BenchmarkError, match="wrong read at offset=1024"):
        guest.verify()


def test_compare_rejects_an_unknown_row(tmp_path):
    result = run_module("bench.compare",
                        f"--directory {tmp_path} --output-directory {tmp_path} --rows steady,fast")
    assert result.returncode == 2
    assert "'fast' is not one of reads" in result.stderr


@requires_rig
def test_real_shape_drains_under_all_conditions(tmp_path):
    # The cleaner works in bursts, so its rate needs a step of several seconds.
    result = run_module("bench.real",
                        f"{SMALL_RIG_ARGUMENTS} --duration 5 --output-directory {tmp_path}")
    assert result.returncode == 0, result.stderr
    assert "| `real`: conditions held (1 is yes) | 1 |" in result.stdout
    assert "ratio to the floor" in result.stdout
    assert "| destination during | io0 |" in (tmp_path / "build0-run1-real.threads.md").read_text()
    report = json.loads((tmp_path / "build0-run1-real.json").read_text())
    assert report["passed"]
    assert report["read_back_bytes"] > 0
    # The small stores fill while they age, and a replaced spare has no other host.
    assert not report["result"]["destination_had_data"]


@requires_rig
def test_aged_store_row_reads_a_cold_map(tmp_path):
    result = run_module("bench.real",
                        f"{SMALL_RIG_ARGUMENTS} --rows store-80 --output-directory {tmp_path}")
    assert result.returncode == 0, result.stderr
    values = {sample["figure"]["measure"]: sample["figure"]["value"]
              for sample in json.loads((tmp_path / "results.json").read_text())["samples"]}
    assert 1.5 < values["`store-80`: device reads per read"] < 2.5
    assert values["`store-80`: uniform, device bytes per guest byte"] > 1


@pytest.mark.parametrize(
    "live_bytes, accepted_bytes, cleaned_bytes, recycled_bytes, expected_failures", [
        (730, 100, 500, 0, []),
        (730, 250, 0, 250, []),
        (730, 500, 0, 400, []),
        (600, 100, 500, 0, ["fullness of host0"]),
        (730, 100, 100, 50, ["bytes reclaimed per byte written by host0"]),
        (730, 500, 0, 200, ["bytes reclaimed per byte written by host0"])])
def test_dense_condition_requires_a_full_store_that_cleans(
        live_bytes, accepted_bytes, cleaned_bytes, recycled_bytes, expected_failures):
    start = {"store_written_bytes_total": 9000, "store_cleaned_bytes_total": 9000,
             "store_recycled_bytes_total": 0, "store_accepted_bytes_total": 0}
    end = {"store_capacity_bytes": 1000, "store_live_bytes": live_bytes,
           "store_recycled_bytes_total": recycled_bytes,
           "store_accepted_bytes_total": accepted_bytes,
           "store_written_bytes_total": 9500, "store_cleaned_bytes_total": 9000 + cleaned_bytes}
    checks = check_stores("host0", ["host0"], Snapshot(0, 0, [], {"host0": start}, {}),
                          Snapshot(1, 0, [], {"host0": end}, {}))
    assert [check.measure for check in checks if check.value < check.minimum] == expected_failures


def list_descendant_pids(pid):
    output = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True).stdout
    return [descendant for child in map(int, output.split())
            for descendant in [child, *list_descendant_pids(child)]]


def is_process_running(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "State:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    return False


@requires_rig
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_rig_leaves_no_process_after_a_signal(tmp_path, signal_number):
    # A shell's background job ignores SIGINT, and its children inherit that.
    command = ["env", "--default-signal=INT", sys.executable, "-m", "bench.real",
               *SMALL_RIG_ARGUMENTS.split(), "--output-directory", tmp_path]
    with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, stderr=subprocess.PIPE,
                          text=True) as driver:
        assert any("filling the volumes" in line for line in driver.stderr)
        pids = list_descendant_pids(driver.pid)
        driver.send_signal(signal_number)
        assert driver.wait(TIMEOUT_S) != 0
    assert len(pids) > 6
    wait_until(lambda: not any(map(is_process_running, pids)), description=f"{pids} to exit")


@pytest.mark.parametrize("arguments, expected_message", [
    ("--cores 1-", "is not a list of cores"),
    ("--cores 9999", "may not run on core 9999"),
    (f"--cores {min(os.sched_getaffinity(0))}", "leave no shared core"),
    ("--scale nan", "--scale=nan"),
    ("--rows warm", "'warm' is not one of")])
def test_real_shape_rejects_invalid_option(tmp_path, arguments, expected_message):
    result = run_module("bench.real",
                        f"--build {BUILD_DIRECTORY} --output-directory {tmp_path} {arguments}")
    assert result.returncode == 2
    assert expected_message in result.stderr
