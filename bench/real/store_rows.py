"""One volume on three fresh or aged stores of the rig, without a drain."""

import math
import os
from collections.abc import Iterator
from typing import Any

from bench.commands import MIB, Guest
from bench.driver import Run, get_build_directory, get_up_arguments
from bench.real import aging
from bench.real.cluster import RigCluster, get_metrics, update_configuration
from bench.real.drain import check_available_memory
from bench.real.isolation import PRIVATE_DIRECTORY
from bench.real.rig import HOSTS, Devices, create_network
from bench.real.shape import (CLEANER_RESERVE_FRACTION, CONDITIONS, DATABASE_HOSTS, MAP_CACHE_RATIO,
                              OTHER_HOSTS, Shape)
from bench.real.threads import read_process_threads
from bench.report import Figure

OWNER = DATABASE_HOSTS[0]
FULLNESS_BY_ROW = {"store-fresh": None, "store-80": 0.8, "store-88": 0.88}
FRESH_FULLNESS = 1 / 6
PEAK_WRITES = "--read-rate 0 --distribution uniform --depth 128 --connections 2"
PEAK_READS = "--write-rate 0 --distribution uniform --depth 128 --connections 2"
MAP_THREAD_PREFIXES = ("map-", "rocksdb")


class StoreRow:
    def __init__(self, run: Run, fullness: float | None) -> None:
        """A `fullness` of None selects stores that are mostly empty, with the default cache."""
        self.run = run
        self.options = run.options
        self.is_aged = fullness is not None
        shape = Shape(CONDITIONS, run.options.scale)
        self.neighbour_bytes = shape.get_neighbour_bytes()
        self.capacity_bytes = shape.get_capacity_bytes(OWNER)
        live_bytes = (self.capacity_bytes * (1 - CLEANER_RESERVE_FRACTION)
                      * (fullness or FRESH_FULLNESS))
        self.volume_bytes = math.floor((live_bytes - self.neighbour_bytes) / MIB) * MIB

    def measure_store(self) -> list[Figure]:
        """Requires run_isolated()."""
        self._start_cluster()
        # A store above 80% admits no new volume.
        neighbour = self._create_guest("neighbour", self.neighbour_bytes)
        guest = self._create_guest("database", self.volume_bytes)
        if self.is_aged:
            self._age_stores(guest)
        # On a shared core, the generator would wait behind the daemons' real-time threads.
        os.sched_setaffinity(0, self.options.layout.generator)
        return [*self._measure_reads(guest), *self._measure_steady_writes(guest, "uniform"),
                *self._measure_steady_writes(guest, "zipf"),
                *self._measure_peak_writes(guest, neighbour)]

    def _start_cluster(self) -> None:
        layout = self.options.layout
        os.sched_setaffinity(0, layout.generator + layout.shared)
        # The other hosts hold only spares.
        capacities_bytes = {host: self.capacity_bytes // (1 if host in DATABASE_HOSTS else 4)
                            // MIB * MIB for host in HOSTS}
        sizes_bytes = {host: size * 17 // 16 + 64 * MIB for host, size in capacities_bytes.items()}
        check_available_memory(sum(sizes_bytes.values()))
        create_network()
        self.devices = Devices(self.options.rig_path, layout, sizes_bytes, self.options.flash_model)
        self.cluster = RigCluster(get_build_directory(self.run.build) / "remora", layout,
                                  capacities_bytes, get_up_arguments(self.options, self.run.build),
                                  is_privileged=not self.options.unprivileged)

    def _create_guest(self, name: str, size_bytes: int) -> Guest:
        uri = aging.attach_volume(self.cluster, name, size_bytes, OWNER, excluded_hosts=OTHER_HOSTS)
        guest = Guest(self.options.generator, uri, PRIVATE_DIRECTORY / f"{name}.state")
        guest.prefill(is_aged=False)
        return guest

    def _age_stores(self, guest: Guest) -> None:
        with guest.run_background_load(f"{PEAK_WRITES} --polling off"):
            aging.wait_for_steady_amplification(self.volume_bytes)
        self.cluster.wait_for_copies("database")
        for host in DATABASE_HOSTS:
            update_configuration(host, {"map_cache": int(self.volume_bytes * MAP_CACHE_RATIO)})
        self.cluster.restart_hosts()

    def _read_counters(self) -> dict[str, float]:
        """Returns the owner's metrics, its device's counters, and `map_cpu_s`."""
        threads = read_process_threads(self.cluster.get_host_pids()[OWNER]).values()
        return {**get_metrics(OWNER), **self.devices.get_counters()[OWNER],
                "map_cpu_s": sum(usage.running_s for usage in threads
                                 if usage.name.startswith(MAP_THREAD_PREFIXES))}

    def _run_load(self, guest: Guest, arguments: str) -> tuple[Any, dict[str, float]]:
        """Returns the guest's statistics, and the increase of each counter."""
        start = self._read_counters()
        statistics = guest.run_load(
            f"--duration {self.options.duration} --seed {self.run.seed} --polling off {arguments}")
        return statistics, {name: value - start.get(name, 0)
                            for name, value in self._read_counters().items()}

    def _measure_reads(self, guest: Guest) -> Iterator[Figure]:
        self._run_load(guest, PEAK_READS)  # Warms the cache, and lets cleaning finish.
        statistics, increases = self._run_load(guest, PEAK_READS)
        yield Figure("peak random reads/s", statistics["read"]["per_second"])
        yield Figure("device reads per read", increases["read_count"] / statistics["read"]["count"])
        statistics, increases = self._run_load(
            guest, "--write-rate 0 --distribution sequential --block-size 1MiB --depth 8")
        yield Figure("sequential reads (MiB/s)", statistics["read"]["mib_per_second"])
        yield Figure("device reads per sequential MiB",
                     increases["read_count"] / statistics["read"]["count"])

    def _measure_steady_writes(self, guest: Guest, distribution: str) -> Iterator[Figure]:
        rate = self.options.write_rate
        arguments = (f"--write-rate {rate} --read-rate {rate / 4} --distribution {distribution} "
                     "--uniform-reads")
        self._run_load(guest, arguments)
        statistics, increases = self._run_load(guest, arguments)
        writes = statistics["write"]
        yield from make_write_figures(distribution, writes, increases)
        yield Figure(f"{distribution}, remote reads (%)",
                     100 * increases["volume_remote_reads_total"] / statistics["read"]["count"])

    def _measure_peak_writes(self, guest: Guest, neighbour: Guest) -> Iterator[Figure]:
        """Large writes fit no recycled extent, so they run at the speed of cleaning."""
        for label, size in (("peak", "4KiB"), ("peak of 128 KiB", "128KiB")):
            with neighbour.run_background_load(
                    "--write-rate 200 --read-rate 0 --polling off") as light_statistics:
                statistics, increases = self._run_load(guest, f"{PEAK_WRITES} --block-size {size}")
            yield Figure(f"{label}, writes/s", statistics["write"]["per_second"])
            yield from make_write_figures(label, statistics["write"], increases)
            yield Figure(f"{label}, a neighbour's write p99 (ms)",
                         light_statistics["write"]["p99_us"] / 1000)


def make_write_figures(label: str, writes: Any, increases: dict[str, float]) -> Iterator[Figure]:
    for field, name in (("p50_us", "p50"), ("p99_us", "p99"), ("p999_us", "p99.9")):
        yield Figure(f"{label}, write {name} (ms)", writes[field] / 1000)
    yield Figure(f"{label}, device bytes per guest byte",
                 increases["written_bytes"] / increases[aging.GUEST_BYTES])
    yield Figure(f"{label}, throttled writes (%)",
                 100 * increases.get("store_throttled_writes_total", 0) / writes["count"])
    yield Figure(f"{label}, map CPU per write (µs)", 1e6 * increases["map_cpu_s"] / writes["count"])
