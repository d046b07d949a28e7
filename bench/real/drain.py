"""One run of the shape `real`: builds the rig, measures its floor, and drains a host on it."""

import os
import shutil
import sys
import time
from pathlib import Path

from bench.commands import GIB, BenchmarkError, make_command, run_interactive_load
from bench.driver import Run, get_build_directory, get_up_arguments
from bench.real import aging
from bench.real.busy_guests import start_busy_guests
from bench.real.cluster import RigCluster, update_configuration
from bench.real.conditions import Check, check_map_misses, check_timed_steps, take_snapshot
from bench.real.cores import CoreLayout, ThreadPinner, make_pinned_command, set_real_time_priority
from bench.real.figures import compute_role_thread_rates, make_drain_figures
from bench.real.floors import run_probe
from bench.real.generator import Generator
from bench.real.rig import CLUSTER_DIRECTORY, HOSTS, Devices, create_network
from bench.real.shape import DATABASE_HOSTS, Shape
from bench.real.threads import format_thread_table, make_thread_figures
from bench.real.zones import separate_zones
from bench.report import Figure

TIMED_STEPS = ("before", "during", "after", "read-back")
# The other rates of the shape `large`, per write of its database.
READS_PER_WRITE = 1 / 4
NEIGHBOUR_WRITES_PER_WRITE = 1 / 40


def check_available_memory(required_bytes: int) -> None:
    words = Path("/proc/meminfo").read_text().split()
    available_bytes = int(words[words.index("MemAvailable:") + 1]) << 10
    if required_bytes > available_bytes:
        raise BenchmarkError(f"the devices need {required_bytes / GIB:.1f} GiB of memory, but "
                             f"{available_bytes / GIB:.1f} GiB are available; lower --scale")


class RigDrain:
    def __init__(self, run: Run, shape: Shape) -> None:
        self.run = run
        self.options = run.options
        self.layout: CoreLayout = run.options.layout
        self.shape = shape
        self.cli_path = get_build_directory(run.build) / "remora"
        self.start_time = time.monotonic()

    def measure_drain(self) -> tuple[list[Figure], list[Check]]:
        """Requires run_isolated()."""
        os.sched_setaffinity(0, self.layout.generator[-1:])
        sizes_bytes = {host: self.shape.get_device_bytes(host) for host in HOSTS}
        check_available_memory(sum(sizes_bytes.values()))
        create_network()
        devices = Devices(self.options.rig_path, self.layout, sizes_bytes, self.options.flash_model)
        floor, hardware_figures = self._measure_floor()
        if self.options.zone_round_trip:
            self.link_processes = separate_zones(self.options.zone_round_trip, self.layout)
        try:
            figures, checks = self._run_cluster(devices, floor)
        finally:
            if (log_directory := CLUSTER_DIRECTORY / "logs").exists():
                shutil.copytree(log_directory, self.run.report_path.with_suffix(".logs"),
                                dirs_exist_ok=True)
        return figures + hardware_figures, checks

    def _print_progress(self, message: str) -> None:
        print(f"  {time.monotonic() - self.start_time:5.1f} s: {message}", file=sys.stderr)

    def _measure_floor(self) -> tuple[dict[str, float], list[Figure]]:
        self._print_progress("measuring the floor")
        rig_path, idle_arguments = self.options.rig_path, "--write-rate 2000 --duration 0.3"
        device = run_probe(rig_path, self.layout, HOSTS[:1], idle_arguments)
        network = run_probe(rig_path, self.layout, HOSTS[:2], idle_arguments, has_logs=False)
        floor = run_probe(
            rig_path, self.layout, DATABASE_HOSTS,
            f"--write-rate {self.options.write_rate} --duration {self.options.duration}")
        return floor, [Figure("device's synced write p50 (ms)", device["p50_ms"]),
                       Figure("network round trip p50 (ms)", network["p50_ms"])]

    def _run_cluster(self, devices: Devices,
                     floor: dict[str, float]) -> tuple[list[Figure], list[Check]]:
        self._print_progress("starting the cluster")
        cluster = RigCluster(self.cli_path, self.layout,
                             {host: self.shape.get_capacity_bytes(host) for host in HOSTS},
                             get_up_arguments(self.options, self.run.build),
                             is_privileged=not self.options.unprivileged)
        # The balancer would move a copy off a store that the prefill makes grow fast.
        cluster.run_cli("copies pause")
        self._print_progress("filling the volumes")
        is_dense = "dense" in self.shape.conditions
        generator = self._fill_and_age(cluster) if is_dense else self._start_generator()
        if "cold" in self.shape.conditions:
            self._print_progress("restarting the hosts with small caches")
            for host in HOSTS:
                update_configuration(host, {"map_cache": self.shape.get_map_cache_bytes(host)})
            cluster.restart_hosts()
        self._print_progress("counting map misses")
        checks = [check_map_misses(generator, devices, self.shape)]
        cluster.run_cli("copies resume")

        cluster.pin_io_threads()
        self._pin_generator(generator.process.pid)
        guest_pids = start_busy_guests(
            self.layout.shared if "busy" in self.shape.conditions else [])
        host_pids = cluster.get_host_pids()
        snapshots = {}
        for step in TIMED_STEPS:
            generator.run_until_step(step)
            snapshots[step] = take_snapshot(guest_pids, host_pids)
            self._print_progress(f"step `{step}`")
        report = generator.run_until_report()
        checks += check_timed_steps(snapshots, report["result"]["destination"])
        thread_rates = compute_role_thread_rates(snapshots, report["result"]["destination"])
        thread_table = format_thread_table(thread_rates)
        self.run.report_path.with_suffix(".threads.md").write_text(thread_table + "\n")
        print(thread_table, file=sys.stderr)
        return [*make_drain_figures(report, floor, snapshots),
                *make_thread_figures(thread_rates)], checks

    def _pin_generator(self, pid: int) -> None:
        if self.options.shared_generator:
            ThreadPinner(pid, {}, self.layout.shared).pin_new_threads()
            return
        first_core, *other_cores = self.layout.generator
        ThreadPinner(pid, {"guest-polling": first_core} if other_cores else {},
                     other_cores or [first_core]).pin_new_threads()
        # The neighbours' requests must not wait for the CLI commands that share their cores.
        set_real_time_priority(pid, "guest-sleeping")

    def _fill_and_age(self, cluster: RigCluster) -> Generator:
        command = make_command(
            self.options.generator,
            "load --json --quiet --prefill --no-read-back --polling off --read-rate 0 "
            "--distribution uniform --depth 512 --uri",
            aging.attach_resident_volume(cluster, self.shape))
        with run_interactive_load(make_pinned_command(self._get_preparation_cores(), command)):
            generator = self._start_generator()
            self._print_progress("aging the stores")
            amplifications = aging.age_database(generator, self.shape)
            self._print_progress("write amplification of each round: "
                                 + ", ".join(f"{value:.2f}" for value in amplifications))
            aging.wait_until_other_hosts_clean()
        cluster.wait_for_copies(aging.RESIDENT_VOLUME)
        cluster.run_cli(f"volume detach {aging.RESIDENT_VOLUME}")
        return generator

    def _get_preparation_cores(self) -> list[int]:
        return self.layout.generator + self.layout.shared

    def _start_generator(self) -> Generator:
        """Returns once it has filled its volumes."""
        options = self.options
        is_polling = len(self.layout.generator) > 1 and not options.shared_generator
        generator = Generator(make_pinned_command(self._get_preparation_cores(), make_command(
            options.generator,
            f"drain --interactive --json --quiet --mode {options.mode} "
            "--concurrent-migrations 8 "
            f"--size {self.shape.get_database_bytes()} --write-rate {options.write_rate} "
            f"--distribution {options.distribution} "
            f"--uniform-reads --read-rate {options.write_rate * READS_PER_WRITE} "
            f"--neighbour-size {self.shape.get_neighbour_bytes()} "
            f"--neighbour-rate {max(options.write_rate * NEIGHBOUR_WRITES_PER_WRITE, 1)} "
            f"--frontend {options.frontend} --duration {options.duration} --seed {self.run.seed} "
            f"--warm-up {options.duration} --copy-timeout {options.copy_timeout} "
            f"--polling {'on' if is_polling else 'off'}",
            "--remora", self.cli_path, "--cluster", CLUSTER_DIRECTORY,
            "--output", self.run.report_path)))
        generator.wait_for_step("prepared")
        return generator
