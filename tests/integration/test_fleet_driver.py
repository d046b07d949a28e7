"""Runs bench.fleet with a loopback address and a directory in place of each machine."""

import json
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import pytest

from bench.commands import MIB, run_remora
from bench.fleet import drain_table
from tests.support.cluster import BUILD_DIRECTORY

HOST_COUNT = 5
VOLUMES_PER_HOST = 3


def run_step(root, arguments, machine_indexes=range(HOST_COUNT + 1)):
    """Returns the sums of the samples. Machine 0 runs etcd and the placement service."""
    processes = [subprocess.Popen(
        [sys.executable, "-m", "bench.fleet", root / str(index), "--build", BUILD_DIRECTORY,
         "--data-kib", "1024", *arguments.format(index=index).split()],
        cwd=Path(__file__).parents[2], stdout=subprocess.PIPE) for index in machine_indexes]
    outputs = [process.communicate()[0] for process in processes]
    assert [process.returncode for process in processes] == [0] * len(processes)
    sums = Counter()
    for output in outputs:
        sums.update({name: sum(values) for name, values in json.loads(output).items()})
    return dict(sums)


@pytest.fixture
def root():
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        run_remora(BUILD_DIRECTORY / "remora", f"cluster init --cluster {root}/authority "
                   f"--etcd {network}.0:12379 --placement {network}.0:7399")
        options = f"--authority {root}/authority --ip {network}.{{index}} --data-directory {root}"
        try:
            run_step(root, f"join-control {options}", [0])
            host_indexes = range(1, HOST_COUNT + 1)
            run_step(root, "issue " + " ".join(f"host{index}" for index in host_indexes), [0])
            run_step(root, "join-hosts host{index} --domain rack{index} --capacity 64MiB "
                     f"--credentials {root}/0/credentials {options}", host_indexes)
            run_step(root, "start")
            run_step(root, f"health --host-count {HOST_COUNT}", [0])
            yield root
        finally:
            run_step(root, "kill")


def test_every_volume_is_checked_after_a_restart_and_a_drain(root):
    volume_count = HOST_COUNT * VOLUMES_PER_HOST
    run_step(root, f"create --volumes-per-host {VOLUMES_PER_HOST}")
    run_step(root, "fill --start-time 1")
    run_step(root, "kill")
    assert run_step(root, "start")["serving_volume_count"] == volume_count
    run_step(root, "health", [0])
    start_time = int(time.time())
    drain = run_step(root, f"guests --start-time {start_time} --preparation-time 3 --duration 2 "
                     "--guests-per-host 1 --drain host1 --destinations host2 host3")
    assert drain["wrong_read_count"] == 0
    assert "drained_s" in drain
    verification = run_step(root, "verify")
    assert verification[f"vm_count_suspended_at_{start_time}"] == HOST_COUNT
    assert verification["equal_copy_count"] >= 3 * volume_count
    assert verification["vm_count_suspended_at_1"] == volume_count - HOST_COUNT
    assert run_step(root, "measure --duration 0.1")["node_socket_count"] > 0
    assert run_step(root, "trace --duration 1")["host2/store_capacity_bytes"] > 0
    assert "page_volumes_ms" in run_step(root, "commands --host host2", [0])


def test_drain_table_counts_from_the_start_of_the_drain(tmp_path):
    path = tmp_path / "trace.json"
    path.write_text(json.dumps({
        "time_s": [0, 1, 2, 3, 4], "computing_s": [0, 4, 5, 6, 7], "idle_s": [0, 0, 3, 6, 9],
        "a/copy_received_bytes_total": [0, MIB, 3 * MIB, 5 * MIB, 5 * MIB],
        "a/copy_throttled_slices": [0, 0, 7, 0, 0],
        "b/copy_received_bytes_total": [0, 0, 0, 0, 0]}))
    guests = defaultdict(list, drained_s=[3], migrated_s=[1], prepare_ms=[1], migrate_ms=[1])
    rows = dict(drain_table.make_rows(guests, list(drain_table.load_traces([path], delay_s=1))))
    assert rows["Targets finished (1): 50% / 90% / last, s"] == "2.0 / 2.0 / 2.0"
    assert rows["CPU computing / stolen / idle, %"] == "25 / 0 / 75"
    assert rows["Received by a machine; copied to a host, MiB/s"] == "0; 2"
    assert rows["Slices wait for the throttle, % of samples"] == "50"
