"""The rows that apply to every system."""

import dataclasses
import json
import statistics
from collections.abc import Callable, Iterator
from typing import Any

from bench.commands import Guest, make_command, run_command, time_call
from bench.floors import Floors
from bench.report import Figure
from bench.systems import COPY_COUNT, NEIGHBOUR_BYTES, System, measure_core_count

HEADLINE_WRITE_RATE = 20_000
PERCENTILES = {"p50": "p50_us", "p99": "p99_us", "p99.9": "p999_us", "max": "max_us"}
PEAK_DEPTH = 128
PEAK_CONNECTION_COUNT = 3
PEAK_LOAD = f"--connections {PEAK_CONNECTION_COUNT} --depth {PEAK_DEPTH} --distribution uniform"
SNAPSHOT_COUNT = 5


@dataclasses.dataclass(frozen=True)
class LoadRun:
    system: System
    guest: Guest
    floors: Floors
    duration_s: int
    seed: int

    def run_load(self, arguments: str) -> Any:
        return self.guest.run_load(f"{arguments} --duration {self.duration_s} --seed {self.seed}")


def make_latency_figures(label: str, latencies: Any, floor: dict[str, float]) -> Iterator[Figure]:
    for name, key in PERCENTILES.items():
        yield Figure(f"{label}, {name} (µs)", latencies[key], floor.get(key))
    yield Figure(f"{label}, worst 1 s p99 (µs)", latencies["worst_second_p99_us"])


def measure_depth_one(run: LoadRun) -> Iterator[Figure]:
    floor = run.floors.run_probe("rate=0 depth=1")
    writes = run.run_load("--depth 1 --read-rate 0")["write"]
    yield Figure("Write at depth 1, p50 (µs)", writes["p50_us"], floor.get("p50_us"))


def measure_steady_writes(run: LoadRun) -> Iterator[Figure]:
    floor = run.floors.run_probe(f"rate={HEADLINE_WRITE_RATE}")
    writes = run.run_load(f"--write-rate {HEADLINE_WRITE_RATE}")["write"]
    label = f"{HEADLINE_WRITE_RATE:,} writes/s offered"
    yield Figure(f"{label}, completed (1/s)", writes["per_second"], floor.get("iops"))
    yield from make_latency_figures(label, writes, floor)


def measure_peak_writes(run: LoadRun) -> Iterator[Figure]:
    floor = run.floors.run_probe(f"rate=0 depth={PEAK_DEPTH * PEAK_CONNECTION_COUNT}")
    with run.guest.run_background_load(f"{PEAK_LOAD} --read-rate 0 --seed {run.seed}") as result:
        core_count = measure_core_count(run.system.list_server_pids(), run.duration_s)
    write_rate = result["write"]["per_second"]
    yield Figure("Peak 4 KiB writes (1/s)", write_rate, floor.get("iops"))
    yield Figure("CPU per write at peak, all hosts (µs)", core_count / write_rate * 1e6)


def measure_reads(run: LoadRun) -> Iterator[Figure]:
    floor = run.floors.measure_read_p50_us()
    reads = run.run_load("--depth 1 --write-rate 0 --distribution uniform")["read"]
    yield Figure("Read at depth 1, p50 (µs)", reads["p50_us"], floor, "device + null server")
    floor = run.floors.measure_peak_read_rate()
    reads = run.run_load(f"{PEAK_LOAD} --write-rate 0")["read"]
    yield Figure("Peak 4 KiB reads (1/s)", reads["per_second"], floor, "device")


def measure_sequential(run: LoadRun) -> Iterator[Figure]:
    workload = "--block-size 1MiB --depth 16 --distribution sequential"
    floor = run.floors.measure_bandwidth_mib_per_s("write") / COPY_COUNT
    writes = run.run_load(f"{workload} --read-rate 0")["write"]
    yield Figure("1 MiB writes (MiB/s)", writes["mib_per_second"], floor, f"device / {COPY_COUNT}")
    floor = run.floors.measure_bandwidth_mib_per_s("read")
    reads = run.run_load(f"{workload} --write-rate 0")["read"]
    yield Figure("1 MiB reads (MiB/s)", reads["mib_per_second"], floor, "device")


def measure_isolation(run: LoadRun) -> Iterator[Figure]:
    workload = "--write-rate 1000 --read-rate 1000"
    with run.system.create_guest("quiet", NEIGHBOUR_BYTES) as quiet_guest:
        quiet_run = dataclasses.replace(run, guest=quiet_guest)
        alone = quiet_run.run_load(workload)
        with run.guest.run_background_load(f"{PEAK_LOAD} --seed {run.seed}") as saturating:
            shared = quiet_run.run_load(workload)
    for operation in ("write", "read"):
        yield Figure(f"Quiet volume beside a saturating one, {operation} p99 (µs)",
                     shared[operation]["p99_us"], alone[operation]["p99_us"], "alone")
    yield Figure("The saturating volume's writes (1/s)", saturating["write"]["per_second"])


def measure_snapshots(run: LoadRun) -> Iterator[Figure]:
    """The durations include the start of each system's CLI."""
    system, names = run.system, [f"s{index}" for index in range(SNAPSHOT_COUNT)]
    workload = "--depth 1 --read-rate 0 --distribution uniform"
    before = run.run_load(workload)["write"]
    yield Figure("Snapshot command, median (ms)", 1000 * statistics.median(
        time_call(lambda: system.create_snapshot("database", name)) for name in names))
    after = run.run_load(workload)["write"]
    for name in ("p50", "p99"):
        yield Figure(f"Write at depth 1 after a snapshot, {name} (µs)", after[PERCENTILES[name]],
                     before[PERCENTILES[name]], "before")
    yield Figure("Clone command, median (ms)", 1000 * statistics.median(
        time_call(lambda: system.clone_snapshot("database", name, name)) for name in names))
    for name in names:
        system.delete_volume(name)
        system.delete_snapshot("database", name)


def measure_fio(run: LoadRun) -> Iterator[Figure]:
    """Has no gateway in front of Ceph, but checks no read. So it uses its own volume."""
    with run.system.export_volume("fio", run.system.volume_bytes) as uri:
        def run_fio(arguments: str) -> Any:
            output = run_command(make_command(
                "fio", f"--name=load {arguments} --refill_buffers --output-format=json",
                *run.system.get_fio_arguments("fio", uri)))
            return json.loads(output[output.index("{"):])["jobs"][0]

        run_fio("--rw=write --bs=1m --iodepth=16")
        run.system.wait_for_copies("fio")
        for operation in ("read", "write"):
            for size, depth in (("4k", 1), ("4k", PEAK_DEPTH), ("1m", 16)):
                job = run_fio(f"--rw=rand{operation} --bs={size} --iodepth={depth} --time_based "
                              f"--runtime={run.duration_s} --randseed={run.seed}")
                yield Figure(f"fio, {operation}s of {size} at depth {depth} (1/s)",
                             job[operation]["iops"])


# These share one volume. The rows that write the most run last, so that a fresh store stays fresh.
LOAD_ROWS: dict[str, Callable[[LoadRun], Iterator[Figure]]] = {
    "reads": measure_reads,
    "depth-1": measure_depth_one,
    "steady": measure_steady_writes,
    "peak-writes": measure_peak_writes,
    "isolation": measure_isolation,
    "sequential": measure_sequential,
    "fio": measure_fio,
    "snapshots": measure_snapshots,
}
