"""Which cores and which scheduling policy the daemons' threads get. See docs/cores.md."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import MIB, Cluster, CommandError, run_cluster
from tests.support.deployment import create_deployment, start_cluster
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until

CORES = sorted(os.sched_getaffinity(0))

requires_four_cores = pytest.mark.skipif(len(CORES) < 4, reason="three hosts reserve a core each")


def format_cores(cores):
    return ",".join(map(str, cores))


def list_threads(pid):
    """Returns each thread's name, policy and affinity."""
    threads = []
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            threads.append(((directory / "comm").read_text().strip(),
                            os.sched_getscheduler(int(directory.name)),
                            os.sched_getaffinity(int(directory.name))))
    return threads


def list_threads_on_cores(cluster, cores):
    return sorted((process_name, *thread)
                  for process_name, process in cluster.get_processes().items()
                  for thread in list_threads(process["pid"]) if thread[2] & set(cores))


@contextlib.contextmanager
def load_core(core, process_count):
    """Linux divides a session's weight among its busy cores, so each process has a session."""
    with contextlib.ExitStack() as stack:
        for _ in range(process_count):
            process = subprocess.Popen(["taskset", "-c", str(core), "sha1sum", "/dev/zero"],
                                       start_new_session=True)
            stack.callback(stack.enter_context(process).kill)
        yield


def replace_reserved_cores(cluster, host, text):
    path = cluster.directory / "config" / f"{host}.toml"
    lines = [line for line in path.read_text().splitlines() if "reserved_cores" not in line]
    path.write_text("\n".join([*lines, f'reserved_cores = "{text}"' if text else ""]))


@pytest.mark.skipif(os.geteuid() != 0, reason="real-time priority requires CAP_SYS_NICE")
@pytest.mark.parametrize("user, io_policy", [(None, os.SCHED_RR), ("nobody", os.SCHED_OTHER)])
def test_io_threads_of_a_busy_host_have_real_time_priority_if_it_is_permitted(user, io_policy):
    with run_cluster("--nodes 3 --io-threads 2", user) as cluster:
        os.sched_setaffinity(0, CORES[:1])  # The daemon then judges only this core.
        try:
            cluster.restart("host0")
        finally:
            os.sched_setaffinity(0, CORES)
        guest = create_filled_guest(cluster)
        pid = cluster.get_processes()["host0"]["pid"]

        def get_policies(*prefixes):
            return {policy for name, policy, _ in list_threads(pid) if name.startswith(prefixes)}

        def read_and_get_io_policies():
            for _ in range(20):
                guest.check_range(0, MIB)
            return get_policies("io0", "io1")

        with load_core(CORES[0], process_count=8):
            wait_until(read_and_get_io_policies, lambda policies: policies == {io_policy},
                       "the policy")
        assert get_policies("remorad", "bulk", "rocksdb", "log-writer") == {os.SCHED_OTHER}


@requires_four_cores
def test_only_io_threads_run_on_reserved_cores():
    reserved_cores = CORES[-3:]
    with run_cluster(f"--nodes 3 --reserved-cores {format_cores(reserved_cores)}") as cluster:
        guest = create_filled_guest(cluster)
        cluster.reload("host0")
        cluster.restart("host1")
        guest.check_range(0, MIB)
        expected = [(f"host{index}", "io0", os.SCHED_OTHER, {core})
                    for index, core in enumerate(reserved_cores)]
        wait_until(lambda: list_threads_on_cores(cluster, reserved_cores),
                   lambda threads: threads == expected, "new threads to set their affinity")


@requires_four_cores
@pytest.mark.cluster(nodes=3, io_threads=1)
def test_reload_reserves_and_releases_cores(cluster):
    pid = cluster.get_processes()["host0"]["pid"]
    core = max(os.sched_getaffinity(pid))
    replace_reserved_cores(cluster, "host0", "1023")
    with pytest.raises(CommandError, match="core 1023 does not exist"):
        cluster.run(f"node --check --config {cluster.directory}/config/host0.toml")
    replace_reserved_cores(cluster, "host0", str(core))
    cluster.reload("host0")
    assert core not in os.sched_getaffinity(pid)
    replace_reserved_cores(cluster, "host0", "")
    cluster.reload("host0")
    assert core in os.sched_getaffinity(pid)


@requires_four_cores
@pytest.mark.parametrize("options, expected_message", [
    ("3-", "expected a list of cores"),
    ("1021-1023", "core 1021 does not exist"),
    (format_cores(CORES), "no core would remain"),
    (format_cores(CORES[:2]), "1 to 64 cores for each of 3 hosts"),
    (format_cores(CORES[:3]) + " --io-threads 2", "--io-threads 2 differs")])
def test_dev_up_rejects_invalid_reserved_cores(tmp_path, options, expected_message):
    with pytest.raises(CommandError, match=expected_message):
        Cluster(tmp_path).run(f"dev up --nodes 3 --reserved-cores {options}")
    assert not list(tmp_path.iterdir())


@requires_four_cores
def test_join_reserves_cores_and_names_those_for_guests():
    with create_deployment() as deployment:
        start_cluster(deployment)
        machine = deployment.get_machine("host3")
        command = (f"join host {deployment.issue('host host3')} --user {deployment.host_user} "
                   f"{deployment.get_host_options('host3')} --reserved-cores")
        with pytest.raises(CommandError, match="core 1023 does not exist"):
            machine.run(f"{command} 1023")
        result = machine.run(f"{command} {CORES[1]}")
        guest_ranges = [part.split("-") for part in result["guest_cores"].split(",")]
        assert [core for core in CORES if not any(
            int(bounds[0]) <= core <= int(bounds[-1]) for bounds in guest_ranges)] == [CORES[1]]
        assert f'reserved_cores = "{CORES[1]}"' in Path(result["config_path"]).read_text()


@requires_four_cores
def test_status_reports_a_thread_that_shares_its_reserved_core():
    with run_cluster(f"--nodes 3 --reserved-cores {format_cores(CORES[:3])}") as cluster:
        guest = create_filled_guest(cluster)

        def read_and_list_messages():
            for _ in range(1000):
                guest.check_range(0, 4096)
            return [condition["message"] for condition in cluster.run("status")["conditions"]
                    if (condition["code"], condition["subject"]) == ("core_wait", "host host0")]

        with load_core(CORES[0], process_count=1):
            (message,) = wait_until(read_and_list_messages, description="`core_wait`")
        assert "io0 waited" in message and f"reserved_cores={CORES[0]}" in message
