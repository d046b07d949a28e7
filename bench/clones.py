"""Measures the creation, reads and flattening of clones. See docs/bench.md."""

import re
import shutil
import statistics
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.commands import GIB, MIB, Guest, time_call
from bench.driver import Run, add_integer_options, make_parser, run_rows
from bench.report import Figure
from bench.systems import HOST_COUNT, Remora

COMMAND_COUNT = 20


def create_image(remora: Remora, size_bytes: int) -> Guest:
    image = remora.attach_guest("image", size_bytes)
    image.prefill(is_aged=False)
    remora.run_cli("snapshot create image@v1")
    return image


def attach_clone(remora: Remora, image: Guest, name: str, host: str) -> Guest:
    remora.run_cli(f"volume clone image@v1 {name} --host {host}")
    uri = remora.run_cli(f"volume attach {name} --host {host}")["nbd_uri"]
    return Guest(image.bench_path, uri,
                 shutil.copyfile(image.state_path, remora.directory / f"{name}.state"))


def find_host_without_image(remora: Remora) -> str:
    return min({f"host{index}" for index in range(HOST_COUNT)}
               - set(remora.run_cli("volume show image")["replica_hosts"]))


def read_fetched_bytes(remora: Remora, host: str) -> float:
    address = next(process["http_address"] for process in remora.run_cli("dev status")["processes"]
                   if process["name"] == host)
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        return float(re.findall(r"^remora_parent_fetched_bytes_total\S* (\S+)",
                                response.read().decode(), re.MULTILINE)[0])


def measure_creation(run: Run) -> Iterator[Figure]:
    with run.start_cluster(GIB) as remora:
        for name, size_bytes in (("1GiB", GIB), ("16TiB", 16 * 1024 * GIB)):
            remora.attach_guest(name, size_bytes).run_load("--prefill --duration 0 --length 64MiB")
            remora.run_cli(f"snapshot create {name}@v1")
            durations_s = [
                time_call(lambda: remora.run_cli(f"volume clone {name}@v1 {name}-{index}"))
                for index in range(COMMAND_COUNT)]
            yield Figure(f"clone of {name}, median (ms)", statistics.median(durations_s) * 1000)
            yield Figure(f"clone of {name}, maximum (ms)", max(durations_s) * 1000)


def measure_boot(run: Run) -> Iterator[Figure]:
    """Every clone reads and checks the whole image at the same time."""
    size_bytes, clone_count = run.options.size_mib * MIB, run.options.clones
    with run.start_cluster(4 * size_bytes) as remora:
        image = create_image(remora, size_bytes)
        host = find_host_without_image(remora)
        guests = [attach_clone(remora, image, f"vm{index}", host) for index in range(clone_count)]
        with ThreadPoolExecutor(clone_count) as executor:
            duration_s = time_call(lambda: list(executor.map(Guest.verify, guests)))
        yield Figure("all guests (MiB/s)", clone_count * size_bytes / MIB / duration_s)
        yield Figure("network transfers of each block",
                     read_fetched_bytes(remora, host) / size_bytes)


def measure_reads(run: Run) -> Iterator[Figure]:
    size_bytes = run.options.size_mib * MIB
    load = (f"--write-rate 0 --read-rate 2000 --distribution uniform "
            f"--duration {run.options.duration} --seed {run.seed}")
    with run.start_cluster(4 * size_bytes) as remora:
        image = create_image(remora, size_bytes)
        guest = attach_clone(remora, image, "vm", find_host_without_image(remora))

        def measure_latency(state: str) -> Iterator[Figure]:
            reads = guest.run_load(load)["read"]
            yield Figure(f"{state}: read p50 (us)", reads["p50_us"])
            yield Figure(f"{state}: read p99 (us)", reads["p99_us"])

        yield from measure_latency("empty cache")
        guest.verify()
        yield from measure_latency("cached")
        yield Figure("flatten (MiB/s)",
                     size_bytes / MIB / time_call(lambda: remora.run_cli("volume flatten vm")))
        yield from measure_latency("flattened")
        guest.verify()


def main() -> None:
    rows: dict[str, Callable[[Run], Iterator[Figure]]] = {
        "creation": measure_creation, "boot": measure_boot, "reads": measure_reads}
    parser = make_parser("bench.clones", __doc__, list(rows))
    add_integer_options(parser, ("--size-mib", 256, "size of the image"),
                        ("--clones", 48, "guests that read it on one host"))
    run_rows(parser, rows, repetition_count=3)


if __name__ == "__main__":
    main()
