"""Measures one host's latency, peak rate, isolation and CPU cost. See docs/bench.md."""

import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from bench.commands import MIB, Guest, run_background_loads
from bench.driver import Run, add_integer_options, make_list_parser, make_parser, run_rows
from bench.load_rows import PEAK_DEPTH, PEAK_LOAD, make_latency_figures
from bench.report import Figure
from bench.systems import NEIGHBOUR_BYTES, Remora, measure_core_count

FRONTENDS = ["nbd", "vhost-user-blk"]
MAX_DATABASE_P99_US = 1000
PEAK_VOLUME_COUNT = 8
PEAK_DEVICE_COUNT = 4
LIGHT_NEIGHBOUR_COUNT = 4
IDLE_VOLUME_COUNT = 48
LIGHT_VOLUME_COUNT = 10
LIGHT_REQUEST_RATE = 1000
REQUEST_SIZES = ["512", "4KiB", "64KiB", "1MiB"]
OPERATION_ARGUMENTS = {"write": "--read-rate 0", "read": "--write-rate 0"}
# QEMU opens one vhost-user connection for a disk.
VOLUME_PEAK_LOADS = {"nbd": PEAK_LOAD, "vhost-user-blk": "--depth 512 --distribution uniform"}


@dataclasses.dataclass
class Host:
    """host0 of a fresh cluster, with guests on one frontend."""

    run: Run
    remora: Remora
    frontend: str
    guests: list[Guest] = dataclasses.field(default_factory=list)

    def add_guest(self, size_bytes: int | None = None) -> Guest:
        name = f"vm{len(self.guests)}"
        guest = self.remora.attach_guest(name, size_bytes or self.run.options.size_mib * MIB,
                                         frontend=self.frontend)
        guest.prefill(is_aged=False)
        self.remora.wait_for_copies(name)
        self.guests.append(guest)
        return guest

    def run_load(self, guest: Guest, arguments: str = "") -> Any:
        return guest.run_load(
            f"{arguments} --duration {self.run.options.duration} --seed {self.run.seed}")

    def run_loads(self, guests: list[Guest], arguments: str) -> tuple[list[Any], float]:
        """Returns each guest's statistics, and the cores that all hosts used."""
        pids = self.remora.list_server_pids()
        with run_background_loads(guests, arguments, self.run.seed) as results:
            core_count = measure_core_count(pids, self.run.options.duration)
        return results, core_count


@contextlib.contextmanager
def start_host(run: Run, frontend: str, device_count: int = 1,
               provisioning: str | None = None) -> Iterator[Host]:
    """Checks all data of the guests afterwards."""
    with run.start_cluster(run.options.capacity_mib * MIB // device_count,
                           f"--devices {device_count}" if device_count > 1 else "",
                           provisioning) as remora:
        host = Host(run, remora, frontend)
        yield host
        for guest in host.guests:
            guest.verify()


def measure_database(run: Run, frontend: str) -> Iterator[Figure]:
    with start_host(run, frontend) as host:
        result = host.run_load(host.add_guest())
        for operation in ("write", "read"):
            yield from make_latency_figures(operation, result[operation], {})


def measure_database_count(run: Run, frontend: str) -> Iterator[Figure]:
    with start_host(run, frontend) as host:
        database_count = 0
        while database_count < run.options.max_databases:
            host.add_guest()
            p99_us = max(result["write"]["p99_us"] for result in host.run_loads(host.guests, "")[0])
            yield Figure(f"worst write p99 of {len(host.guests)} (µs)", p99_us)
            if p99_us >= MAX_DATABASE_P99_US:
                break
            database_count += 1
        yield Figure("databases with a write p99 under 1 ms", database_count)


def measure_peak(host: Host, guests: list[Guest], label: str, load: str,
                 operation: str = "write") -> Iterator[Figure]:
    results, core_count = host.run_loads(guests, f"{load} {OPERATION_ARGUMENTS[operation]}")
    request_rate = sum(result[operation]["per_second"] for result in results)
    yield Figure(f"{label}, 4 KiB {operation}s (1/s)", request_rate)
    yield Figure(f"{label}, CPU per {operation} on all hosts (µs)", core_count / request_rate * 1e6)


def measure_host_peak(run: Run, frontend: str) -> Iterator[Figure]:
    with start_host(run, frontend, PEAK_DEVICE_COUNT) as host:
        guests = [host.add_guest() for _ in range(PEAK_VOLUME_COUNT)]
        for operation in ("read", "write"):
            yield from measure_peak(host, guests, f"{PEAK_VOLUME_COUNT} volumes",
                                    f"--depth {PEAK_DEPTH} --distribution uniform --polling off",
                                    operation)


def measure_request_sizes(run: Run, frontend: str) -> Iterator[Figure]:
    """Reads run first, so that the prefill's layout applies to all of them."""
    with start_host(run, frontend) as host:
        guest = host.add_guest()
        for operation, size in itertools.product(("read", "write"), reversed(REQUEST_SIZES)):
            load = f"{OPERATION_ARGUMENTS[operation]} --block-size {size}"
            result = host.run_load(guest, f"{load} --depth 1 --distribution uniform")[operation]
            yield Figure(f"{operation} of {size} at depth 1, p50 (µs)", result["p50_us"])
            result = host.run_load(guest, f"{load} {VOLUME_PEAK_LOADS[frontend]}")[operation]
            yield Figure(f"{operation}s of {size} at peak (1/s)", result["per_second"])


def measure_volume_peak(run: Run, frontend: str) -> Iterator[Figure]:
    load = VOLUME_PEAK_LOADS[frontend]
    with start_host(run, frontend) as host:
        guests = [host.add_guest()]
        yield from measure_peak(host, guests, "alone", load)
        neighbours = [host.add_guest(NEIGHBOUR_BYTES) for _ in range(LIGHT_NEIGHBOUR_COUNT)]
        with run_background_loads(neighbours, "--write-rate 100 --read-rate 100 --polling off",
                                  run.seed):
            yield from measure_peak(host, guests, "beside light neighbours", load)


def measure_isolation(run: Run, frontend: str) -> Iterator[Figure]:
    with start_host(run, frontend) as host:
        saturating_guest, quiet_guest = host.add_guest(), host.add_guest(NEIGHBOUR_BYTES)

        def measure_quiet_guest(label: str) -> Iterator[Figure]:
            result = host.run_load(quiet_guest, "--write-rate 1000 --read-rate 1000")
            for operation in ("write", "read"):
                yield Figure(f"{operation} p99 {label} (µs)", result[operation]["p99_us"])

        yield from measure_quiet_guest("alone")
        for size, (name, mix) in itertools.product(REQUEST_SIZES, OPERATION_ARGUMENTS.items()):
            with saturating_guest.run_background_load(f"{PEAK_LOAD} {mix} --block-size {size}"):
                yield from measure_quiet_guest(f"beside {name}s of {size}")


def measure_idle_cpu(run: Run, frontend: str) -> Iterator[Figure]:
    with start_host(run, frontend) as host:
        guests = [host.add_guest(4 * MIB) for _ in range(IDLE_VOLUME_COUNT)]
        # The prefill starts a vhost-user ring. The guests then stay connected and send nothing.
        with run_background_loads(guests, "--prefill --length 4KiB --write-rate 1e-6 "
                                  "--read-rate 0 --polling off", run.seed):
            core_count = measure_core_count(host.remora.list_server_pids()[:1],
                                            run.options.duration)
        yield Figure(f"host with {IDLE_VOLUME_COUNT} idle volumes (% of a core)", 100 * core_count)


def measure_light_cpu(run: Run, frontend: str) -> Iterator[Figure]:
    with start_host(run, frontend) as host:
        guests = [host.add_guest(NEIGHBOUR_BYTES) for _ in range(LIGHT_VOLUME_COUNT)]
        rate = LIGHT_REQUEST_RATE / LIGHT_VOLUME_COUNT / 2
        owner_pids = host.remora.list_server_pids()[:1]
        with run_background_loads(guests, f"--write-rate {rate} --read-rate {rate} --polling off",
                                  run.seed):
            core_count = measure_core_count(owner_pids, run.options.duration)
        yield Figure(f"host with {LIGHT_REQUEST_RATE:,} requests/s (cores)", core_count)


def measure_thin_store(run: Run, frontend: str) -> Iterator[Figure]:
    for provisioning in ("thin", "preallocated"):
        with start_host(run, frontend, provisioning=provisioning) as host:
            writes = host.run_load(host.add_guest())["write"]
            yield from make_latency_figures(f"{provisioning} store, write", writes, {})


def measure_frontends(measure_row: Callable[[Run, str], Iterator[Figure]],
                      run: Run) -> Iterator[Figure]:
    for frontend in run.options.frontends:
        for figure in measure_row(run, frontend):
            yield dataclasses.replace(figure, measure=f"{frontend}, {figure.measure}")


ROWS = {"database": measure_database, "databases": measure_database_count,
        "host-peak": measure_host_peak, "volume-peak": measure_volume_peak,
        "sizes": measure_request_sizes, "isolation": measure_isolation, "idle": measure_idle_cpu,
        "light": measure_light_cpu, "thin": measure_thin_store}


def main() -> None:
    rows = {name: functools.partial(measure_frontends, row) for name, row in ROWS.items()}
    parser = make_parser("bench.full_host", __doc__, list(rows))
    parser.add_argument("--frontends", type=make_list_parser(FRONTENDS), default=FRONTENDS,
                        help=",".join(FRONTENDS))
    add_integer_options(parser, ("--size-mib", 256, "size of each database"),
                        ("--capacity-mib", 4096, "each host's capacity"),
                        ("--max-databases", 10, "where the row `databases` stops"))
    run_rows(parser, rows, repetition_count=1)


if __name__ == "__main__":
    main()
