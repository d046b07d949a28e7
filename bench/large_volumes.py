"""Measures what work on large volumes costs their neighbours. See docs/bench.md."""

import contextlib
import functools
import re
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import nbd

from bench.commands import (GIB, MIB, BenchmarkError, Guest, make_command, run_background_loads,
                            run_command)
from bench.driver import Run, add_integer_options, make_parser, run_rows
from bench.report import Figure
from bench.systems import HOST_COUNT, Remora
from tests.support.guest import BLOCK_BYTES, connect_nbd
from tests.support.waiting import wait_until

CHUNK_BYTES = 4 * MIB
NEIGHBOUR_BYTES = 4 * MIB
VOLUME_COUNT = 48
CONNECTION_COUNT = 64
LARGE_READ_BYTES = 32 * MIB
FULLNESS = 0.65
# A stall is to be measured, so the guests wait longer than by default.
GUEST_TIMEOUT = "--timeout 300"


class Case:
    """A fresh cluster with a neighbour on each host."""

    def __init__(self, run: Run, remora: Remora) -> None:
        self.options, self.remora = run.options, remora
        self.size_bytes: int = run.options.size_gib * GIB
        self.dense_bytes = get_dense_bytes(self.size_bytes)
        self.seed = run.seed
        self.figures: list[Figure] = []
        self.neighbours = {host: remora.attach_guest(f"{host}-neighbour", NEIGHBOUR_BYTES, host)
                           for host in (f"host{index}" for index in range(HOST_COUNT))}
        for neighbour in self.neighbours.values():
            neighbour.prefill(is_aged=False)

    @contextlib.contextmanager
    def create_database(self) -> Iterator[Guest]:
        """Yields a volume as in the shape `large`, and checks its data afterwards."""
        coverage = f"--all-chunks --length {self.dense_bytes}"
        guest = self.remora.attach_guest("db", self.size_bytes)
        guest.run_load(f"--prefill --duration 0 {coverage}")
        self.remora.wait_for_copies("db")
        yield guest
        guest.verify(coverage)

    def attach_guests(self, size_bytes: int) -> dict[str, Guest]:
        return {f"vm{index}": self.remora.attach_guest(f"vm{index}", size_bytes)
                for index in range(VOLUME_COUNT)}

    @contextlib.contextmanager
    def measure_neighbours(self, crashed_host: str | None = None) -> Iterator[None]:
        """Times the block. A TimeoutError in it is raised after the figures are recorded.

        The neighbour on `crashed_host` is timed once its own volume accepts writes again.
        """
        timeout_error = None
        running = dict(self.neighbours)
        recovering = [running.pop(crashed_host)] if crashed_host else []
        load = f"--write-rate 500 --read-rate 500 --polling off {GUEST_TIMEOUT}"
        start_time = time.monotonic()
        with (run_background_loads(running.values(), load, self.seed) as results,
              run_background_loads(recovering, f"{load} --prefill", self.seed) as late_results):
            try:
                yield
            except TimeoutError as error:
                timeout_error = error
            duration_s = time.monotonic() - start_time
            time.sleep(1)  # Covers the checkpoint that follows.
        peak_memory_mib = max(map(get_peak_memory_mib, self.remora.list_server_pids()))
        self.figures += make_figures(None if timeout_error else duration_s, peak_memory_mib,
                                     results + late_results)
        if timeout_error:
            raise timeout_error

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        wait_until(condition, description=description, timeout_s=self.options.copy_timeout)

    def wait_for_copies(self, *names: str) -> None:
        pending_names = list(names)

        def are_copies_complete() -> bool:
            while pending_names and self.remora.has_complete_copies(pending_names[-1]):
                pending_names.pop()
            return not pending_names
        self.wait_until(are_copies_complete, "complete copies")

    def find_remote_member(self, role: str) -> str:
        return next(str(member["host"])
                    for member in self.remora.run_cli("volume show db")["members"]
                    if member["role"] == role and member["host"] != "host0")

    def sum_host_field(self, field: str, name: str | None = None) -> int:
        return sum(host[field] or 0 for host in self.remora.run_cli("host list")["hosts"]
                   if name in (None, host["name"]))


def get_dense_bytes(size_bytes: int) -> int:
    return min(GIB, size_bytes // 32)


def get_sparse_bytes(size_bytes: int) -> int:
    return size_bytes // CHUNK_BYTES * BLOCK_BYTES


def get_peak_memory_mib(pid: int) -> float:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


def make_figures(duration_s: float | None, peak_memory_mib: float,
                 neighbours: list[dict[str, dict[str, float]]]) -> Iterator[Figure]:
    yield Figure("finished (1 is yes)", duration_s is not None)
    if duration_s is not None:
        yield Figure("finished after (s)", duration_s)
    yield Figure("peak daemon memory (MiB)", peak_memory_mib)
    yield Figure("neighbours' slowest request (ms)",
                 max(neighbour[operation]["max_us"] for neighbour in neighbours
                     for operation in ("write", "read")) / 1000)


def run_fio(guest: Guest, arguments: str) -> None:
    run_command(make_command("fio", f"--name=load --ioengine=nbd --thread {arguments}",
                             f"--uri={guest.uri}"))


def write_chunks(guest: Guest, size_bytes: int, chunk_stride: int) -> None:
    """Writes one block in every `chunk_stride` chunks."""
    stride_bytes = chunk_stride * CHUNK_BYTES
    run_fio(guest, f"--rw=write:{stride_bytes - BLOCK_BYTES} --bs={BLOCK_BYTES} --iodepth=32 "
                   f"--io_size={size_bytes // stride_bytes * BLOCK_BYTES} --refill_buffers")


def measure_drain(run: Run) -> Iterator[Figure]:
    size_bytes = run.options.size_gib * GIB
    report = run.run_drain(
        f"--shape large --size {size_bytes} --length {get_dense_bytes(size_bytes)} --warm-up 1 "
        f"--age-stores off --fullness {FULLNESS} {GUEST_TIMEOUT}")
    if during := report["phases"].get("during"):
        yield from make_figures(
            during["duration_s"] if report["passed"] else None,
            max(daemon["peak_memory_mib"] for daemon in report["result"]["daemons"].values()),
            [guest for group, guest in during["guests"].items() if group != "database"])
    if not report["passed"]:
        raise BenchmarkError(report["error"])


def restart_host(case: Case) -> None:
    guests = case.attach_guests(case.size_bytes * 2 // 5 // CHUNK_BYTES * CHUNK_BYTES)
    with run_background_loads(guests.values(), "--write-rate 100 --read-rate 100 --polling off "
                              f"--distribution uniform {GUEST_TIMEOUT}", case.seed):
        time.sleep(case.options.duration)
        case.remora.run_cli("dev restart host0")
        with case.measure_neighbours():
            case.wait_for_copies(*guests)


def return_member(case: Case) -> None:
    with case.create_database() as guest, guest.run_background_load(
            f"--length {case.dense_bytes} --read-rate 5000 --scattered-reads 1 "
            f"--scattered-writes 0.1 --seed {case.seed} {GUEST_TIMEOUT}"):
        host = case.find_remote_member("full")
        case.remora.run_cli(f"dev kill {host}")
        time.sleep(case.options.absence)
        case.remora.run_cli(f"dev restart {host}")
        with case.measure_neighbours(host):
            case.wait_for_copies("db")


def discard_free_space(case: Case) -> None:
    with case.create_database() as guest, case.measure_neighbours():
        chunk_count = (case.size_bytes - case.dense_bytes) // CHUNK_BYTES
        length_bytes = CHUNK_BYTES - BLOCK_BYTES
        start_time = time.monotonic()
        run_fio(guest, f"--rw=trim:{BLOCK_BYTES} --bs={length_bytes} --iodepth=4 "
                       f"--offset={case.dense_bytes + BLOCK_BYTES} "
                       f"--io_size={chunk_count * length_bytes} "
                       f"--runtime={case.options.copy_timeout}")
        if time.monotonic() - start_time >= case.options.copy_timeout:
            raise TimeoutError(f"{chunk_count} discards took over {case.options.copy_timeout} s")


def send_large_reads(case: Case) -> None:
    with case.create_database() as guest:
        handles = [connect_nbd(guest.uri) for _ in range(CONNECTION_COUNT)]
        expected_data = b"".join(handles[0].pread(MIB, offset)
                                 for offset in range(0, LARGE_READ_BYTES, MIB))
        barrier = threading.Barrier(CONNECTION_COUNT)

        def read_and_compare(handle: Any) -> bool:
            handle.set_pread_initialize(False)  # Zeroing the buffers would stagger the requests.
            buffer = nbd.Buffer(LARGE_READ_BYTES)
            barrier.wait()
            cookie = handle.aio_pread(buffer, 0)
            barrier.wait()
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
            handle.shutdown()
            return bool(buffer.to_bytearray() == expected_data)

        with case.measure_neighbours(), ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            if not all(pool.map(read_and_compare, handles)):
                raise BenchmarkError(f"a read of length={LARGE_READ_BYTES} returned wrong data")


def show_fragmented_volume(case: Case) -> None:
    write_chunks(case.remora.attach_guest("db", case.size_bytes), case.size_bytes, 2)
    case.remora.wait_for_copies("db")
    with case.measure_neighbours():
        for _ in range(20):
            case.remora.run_cli("volume show db")
            time.sleep(0.1)


def trim_spare(case: Case) -> None:
    guest = case.remora.attach_guest("db", case.size_bytes)
    host, spare_host = case.find_remote_member("full"), case.find_remote_member("spare")
    # The spare's host may also keep a copy of each neighbour.
    max_live_bytes = HOST_COUNT * NEIGHBOUR_BYTES + get_sparse_bytes(case.size_bytes) // 100
    case.remora.run_cli(f"dev kill {host}")
    coverage = f"--all-chunks --length {CHUNK_BYTES}"
    guest.run_load(f"--prefill --duration 0 {coverage}")
    case.remora.run_cli(f"dev restart {host}")
    with case.measure_neighbours(host):
        case.wait_for_copies("db")
        case.wait_until(lambda: case.sum_host_field("live_bytes", spare_host) <= max_live_bytes,
                        "the trim of the spare")
    guest.verify(coverage)


def delete_volumes(case: Case) -> None:
    initial_replica_count = case.sum_host_field("replica_count")
    max_live_bytes = HOST_COUNT * HOST_COUNT * NEIGHBOUR_BYTES
    guests = case.attach_guests(case.size_bytes)

    def prepare_volume(name: str) -> None:
        write_chunks(guests[name], case.size_bytes, VOLUME_COUNT)
        case.remora.wait_for_copies(name)
        case.remora.run_cli(f"volume detach {name}")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(prepare_volume, guests))
    with case.measure_neighbours(), ThreadPoolExecutor(VOLUME_COUNT) as pool:
        list(pool.map(functools.partial(case.remora.run_cli, "volume delete"), guests))
        case.wait_until(lambda: case.sum_host_field("replica_count") <= initial_replica_count
                        and case.sum_host_field("live_bytes") <= max_live_bytes,
                        "the space of the deleted volumes")


def measure_case(run_case: Callable[[Case], None], run: Run) -> Iterator[Figure]:
    size_bytes = run.options.size_gib * GIB
    data_bytes = get_dense_bytes(size_bytes) + get_sparse_bytes(size_bytes)
    with run.start_cluster(int(data_bytes / FULLNESS) + 256 * MIB,
                           "--replacement-delay 3600") as remora:
        case = Case(run, remora)
        try:
            run_case(case)
        except (BenchmarkError, TimeoutError):
            yield from case.figures
            raise
        yield from case.figures


CASES = {"restart": restart_host, "absence": return_member, "discards": discard_free_space,
         "large-reads": send_large_reads, "show": show_fragmented_volume,
         "spare-trim": trim_spare, "delete": delete_volumes}


def main() -> None:
    rows: dict[str, Callable[[Run], Iterator[Figure]]] = {"drain": measure_drain}
    rows |= {name: functools.partial(measure_case, case) for name, case in CASES.items()}
    parser = make_parser("bench.large_volumes", __doc__, list(rows))
    add_integer_options(parser, ("--size-gib", 500, "size of the large volume"),
                        ("--absence", 10, "seconds for which a member is down"))
    run_rows(parser, rows, repetition_count=1, copy_timeout_s=60)


if __name__ == "__main__":
    main()
