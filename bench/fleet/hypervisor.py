"""Runs the VMs of a machine's hosts, and migrates them during a drain.

A VM is `remora-bench load`, which checks every read. It runs through its migration's preparation,
and is suspended for the switchover. The destination resumes it, so the check continues there.
"""

import argparse
import contextlib
import random
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from threading import Event, Lock
from typing import Any

from bench.commands import BenchmarkError, get_statistics, make_command, run_interactive_load
from bench.fleet.machine import RETRY_TIMEOUT_S, Host, Machine, run_in_parallel, sleep_until
from bench.fleet.suspension import clear_state, read_state, write_state
from bench.fleet.volumes import attach_volume, parse_volume_name

MAX_GUEST_COUNT = 64
# A shorter interval has too few requests for a p99.
MIN_INTERVAL_S = 0.5
# A timeline's lists correspond by index.
TIMELINE_LOCK = Lock()


class Hypervisor:
    def __init__(self, machine: Machine, host: Host, options: argparse.Namespace) -> None:
        self._machine = machine
        self._host = host
        self._options = options
        self._load_time = options.start_time + options.preparation_time
        self._drain_time = self._load_time + options.drain_delay
        self._end_time = self._load_time + options.duration
        self._executor = ThreadPoolExecutor(MAX_GUEST_COUNT)
        self._guests: dict[str, tuple[Future[None], Event]] = {}
        self._expected_volumes = self._list_expected_volumes()

    def run_guests(self) -> None:
        volumes = sorted(self._host.list_owned_volumes(), key=parse_volume_name)
        self._start_guests(volumes, has_migrated=False)
        sleep_until(self._drain_time)
        if self._host.name in self._options.drain:
            self._drain_host(volumes)
        while time.time() + 2 * self._options.poll_interval < self._end_time:
            time.sleep(self._options.poll_interval * random.uniform(0.5, 1.5))
            if self._is_guest_expected():
                self._start_guests(self._host.list_owned_volumes(), has_migrated=True)
        for guest, _ in self._guests.values():
            guest.result()

    def _is_guest_expected(self) -> bool:
        """Saves the other hosts from scraping their metrics, which list all their volumes."""
        return any(volume not in self._guests for volume in self._expected_volumes)

    def _list_expected_volumes(self) -> list[str]:
        """Returns the running VMs that will migrate here from the host of their creation."""
        options = self._options
        volumes = [f"{host}-{index}" for host in options.drain
                   for index in range(options.guests_per_host + 1)]
        return [volume for volume in volumes if self._has_running_guest(volume)
                and self._choose_destination(volume) == self._host.name]

    def _choose_destination(self, volume: str) -> str:
        return str(random.Random(volume).choice(self._options.destinations))

    def _has_running_guest(self, volume: str) -> bool:
        return (parse_volume_name(volume)[1] < self._options.guests_per_host
                or self._is_database(volume))

    def _is_database(self, volume: str) -> bool:
        home_host, index = parse_volume_name(volume)
        return home_host in self._options.databases and index == self._options.guests_per_host

    def _start_guests(self, volumes: list[str], has_migrated: bool) -> None:
        for volume in set(volumes) - set(self._guests):
            if self._has_running_guest(volume):
                stop_event = Event()
                guest = self._executor.submit(self._run_guest, volume, stop_event, has_migrated)
                self._guests[volume] = guest, stop_event

    def _classify_guest(self, volume: str) -> str:
        """A guest is involved if a host with a database has one of its copies."""
        if self._is_database(volume):
            return "database"
        status = self._machine.run_remora(f"volume show {volume}", host=self._host)
        is_involved = set(status["replica_hosts"]) & set(self._options.databases)
        return "involved" if is_involved else "uninvolved"

    @contextlib.contextmanager
    def _resume_guest(self, uri: str, has_migrated: bool) -> Iterator[Path]:
        """Yields the state file, which does not exist for a VM that was lost."""
        with tempfile.TemporaryDirectory() as directory:
            state_path = Path(directory, "state")
            suspension_time = read_state(uri, state_path)
            if has_migrated and suspension_time != int(self._options.start_time):
                raise BenchmarkError(f"{uri} has a state with start_time={suspension_time}, "
                                     f"expected {int(self._options.start_time)}")
            clear_state(uri)
            yield state_path
            write_state(uri, state_path, self._options.start_time)

    def _run_guest(self, volume: str, stop_event: Event, has_migrated: bool) -> None:
        options = self._options
        group = "migrated" if has_migrated else self._classify_guest(volume)
        uri = attach_volume(self._machine, self._host, volume)
        workload = options.database_workload if self._is_database(volume) else options.workload
        was_lost = parse_volume_name(volume)[0] in options.lost
        with self._resume_guest(uri, has_migrated and not was_lost) as state_path:
            command = make_command(
                self._machine.bench_path,
                f"load --json --quiet --polling off --timeout {RETRY_TIMEOUT_S} {workload} "
                f"--length {options.data_kib}KiB --seed {random.getrandbits(31)}",
                "--uri", uri, "--state", state_path,
                *([] if state_path.exists() else ["--prefill"]))
            sleep_until(self._load_time - random.random())
            with run_interactive_load(command) as report:
                offset_s = time.time() - self._drain_time
                stop_event.wait(self._end_time + random.random() - time.time())
        self._record_report(group, report)
        with TIMELINE_LOCK:
            self._record_timeline("timeline" if self._is_database(volume) else "neighbour_timeline",
                                  report, offset_s)

    def _record_timeline(self, prefix: str, report: Any, offset_s: float) -> None:
        """Records each second's percentiles, at its time since the drains' start."""
        for entry in report["timeline"]:
            if entry["phase"] != "load" or entry["duration_s"] < MIN_INTERVAL_S:
                continue
            offset_s += entry["duration_s"]
            self._machine.record_sample(f"{prefix}_time_s", offset_s)
            for operation, field in [("write", "p50_us"), ("write", "p99_us"), ("read", "p99_us")]:
                self._machine.record_sample(f"{prefix}_{operation}_{field}",
                                            entry["guests"]["database"][operation][field] or 0)

    def _record_report(self, group: str, report: Any) -> None:
        record_sample = self._machine.record_sample
        statistics = get_statistics(report)
        record_sample("wrong_read_count", report["wrong_read_count"])
        record_sample("checked_read_count", statistics["read"]["count"])
        record_sample("requests_per_second",
                      statistics["read"]["per_second"] + statistics["write"]["per_second"])
        for operation, field in [("write", "p50_us"), ("write", "p99_us"), ("write", "max_us"),
                                 ("read", "p99_us")]:
            if statistics[operation]["count"] != 0:
                record_sample(f"{group}_{operation}_{field}", statistics[operation][field])

    def _drain_host(self, volumes: list[str]) -> None:
        self._machine.run_remora(f"host drain {self._host.name}")
        run_in_parallel(self._migrate_guest, volumes, self._options.concurrent_migrations)
        self._machine.record_sample("evacuated_s", time.time() - self._drain_time)
        self._machine.run_remora(f"host drain {self._host.name} --wait")
        self._machine.record_sample("drained_s", time.time() - self._drain_time)

    def _migrate_guest(self, volume: str) -> None:
        machine = self._machine
        destination = self._choose_destination(volume)
        with machine.record_duration_ms("prepare_ms"):
            machine.run_remora(f"volume prepare-migration {volume} --to {destination}",
                               host=self._host)
        time.sleep(self._options.memory_copy_time)
        if volume in self._guests:
            guest, stop_event = self._guests[volume]
            stop_event.set()
            guest.result()
        with machine.record_duration_ms("migrate_ms"):
            machine.run_remora(f"volume migrate {volume} --to {destination}", host=self._host)
        machine.record_sample("migrated_s", time.time() - self._drain_time)


def run_guests(machine: Machine, options: argparse.Namespace) -> None:
    """Runs checked VMs on each host, and drains those in --drain."""
    run_in_parallel(lambda host: Hypervisor(machine, host, options).run_guests(),
                    machine.list_hosts())
