"""Measures snapshots, rollbacks and streams, and what they cost a guest. See docs/bench.md."""

import functools
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator

from bench.commands import GIB, MIB, BenchmarkError, get_statistics, make_command
from bench.driver import Run, add_integer_options, make_parser, run_rows
from bench.real.generator import Generator
from bench.report import Figure
from bench.systems import Remora

SIZES = {"1 GiB": GIB, "16 TiB": 16 * 1024 * GIB}
DATA_BYTES = 512 * MIB
CAPACITY_BYTES = 3 * GIB
CREATION_COUNT = 20
WINDOW_MARGIN_S = 0.05
DRAIN_SNAPSHOT_COUNT = 32
HISTORY_ROUND_S = 0.03


def time_command(remora: Remora, arguments: str) -> float:
    """Returns milliseconds, including the start of the process."""
    start_time = time.monotonic()
    remora.run_cli(arguments)
    return (time.monotonic() - start_time) * 1000


def measure_creation(run: Run) -> Iterator[Figure]:
    with run.start_cluster(CAPACITY_BYTES) as remora:
        for index, (label, size_bytes) in enumerate(SIZES.items()):
            guest = remora.attach_guest(f"db{index}", size_bytes)
            with guest.run_background_load(
                    f"--length {DATA_BYTES} --prefill --write-rate 2000 --seed {run.seed}"):
                floor_ms = statistics.median(time_command(remora, "volume list") for _ in range(5))
                for verb in ("create", "delete"):
                    times_ms = [time_command(remora, f"snapshot {verb} db{index}@s{number}")
                                for number in range(CREATION_COUNT)]
                    for name, time_ms in (("p50", statistics.median(times_ms)),
                                          ("max", max(times_ms))):
                        yield Figure(f"{verb} at {label}, {name} (ms)", time_ms, floor_ms,
                                     "`volume list`")


def measure_guest_writes(run: Run) -> Iterator[Figure]:
    """The second disk of the group is idle, and on another host."""
    with run.start_cluster(CAPACITY_BYTES) as remora:
        guest = remora.attach_guest("db", DATA_BYTES)
        remora.attach_guest("wal", DATA_BYTES, "host1")
        guest.prefill(is_aged=False)
        commands = {"No snapshot": "volume show db", "One disk": "snapshot create db@one{0}",
                    "Two disks": "snapshot create db@two{0} wal@two{0}"}
        maxima_us: dict[str, list[float]] = {label: [] for label in commands}
        for index in range(CREATION_COUNT):
            for label, command in commands.items():
                with guest.run_background_load(f"--write-rate {run.options.write_rate} "
                                               f"--seed {1000 * run.seed + index}") as result:
                    time.sleep(WINDOW_MARGIN_S)
                    remora.run_cli(command.format(index))
                    time.sleep(WINDOW_MARGIN_S)
                maxima_us[label].append(result["write"]["max_us"])
        guest.verify()
    for label, values_us in maxima_us.items():
        yield Figure(f"{label}, longest write, median (µs)", statistics.median(values_us))
        yield Figure(f"{label}, longest write, max (µs)", max(values_us))


def measure_drain(snapshot_count: int, run: Run) -> Iterator[Figure]:
    """Both variants write the same history. The snapshot in its middle is deleted in the drain."""
    options = run.options
    with run.start_cluster(CAPACITY_BYTES) as remora:
        generator = Generator(make_command(
            remora.bench_path,
            f"drain --interactive --json --quiet --mode first-write --size {DATA_BYTES} "
            f"--write-rate {options.write_rate} --read-rate {options.write_rate / 4} "
            f"--uniform-reads --duration {options.duration} --seed {run.seed}",
            "--remora", remora.cli_path, "--cluster", remora.directory / "cluster",
            "--output", run.report_path))
        generator.wait_for_step("prepared")
        name = max(remora.run_cli("volume list")["volumes"],
                   key=lambda volume: int(volume["size_bytes"]))["name"]
        for index in range(DRAIN_SNAPSHOT_COUNT):
            if index < snapshot_count:
                remora.run_cli(f"snapshot create {name}@s{index}")
            generator.run_preparation_command("write")
            time.sleep(HISTORY_ROUND_S)
            generator.run_preparation_command("stop")
        generator.run_until_step("before")
        generator.run_until_step("during")
        if snapshot_count:
            remora.run_cli(f"snapshot delete {name}@s{snapshot_count // 2}")
        generator.run_until_step("after")
        retained_bytes = remora.run_cli(f"volume show {name}")["retained_bytes"]
        generator.run_until_step("read-back")
        report = generator.run_until_report()
    for phase in ("before", "during"):
        for kind in ("write", "read"):
            yield Figure(f"{kind} p99 {phase} the drain (µs)",
                         get_statistics(report, phase)[kind]["p99_us"])
    yield Figure("time to locality (s)", report["result"]["time_to_locality_s"])
    yield Figure("retained (MiB)", retained_bytes / MIB)


def time_stream(remora: Remora, send_arguments: str, target: str) -> tuple[float, float, int]:
    """Returns the milliseconds of the send and of the receive, and the stream's bytes."""
    path = remora.directory / "stream"
    times_ms = []
    for arguments, mode, stream in ((f"send {send_arguments}", "wb", "stdout"),
                                    (f"receive {target} --host host1", "rb", "stdin")):
        with path.open(mode) as file:
            start_time = time.monotonic()
            result = subprocess.run(
                make_command(remora.cli_path, f"snapshot {arguments} --cluster",
                             remora.directory / "cluster"), stderr=subprocess.PIPE,
                stdin=file if stream == "stdin" else subprocess.DEVNULL,
                stdout=file if stream == "stdout" else subprocess.DEVNULL)
            times_ms.append((time.monotonic() - start_time) * 1000)
        if result.returncode != 0:
            raise BenchmarkError(f"`snapshot {arguments}` failed: {result.stderr.decode()}")
    return times_ms[0], times_ms[1], path.stat().st_size


def measure_changes(size_bytes: int, run: Run) -> Iterator[Figure]:
    """The changes are 4 KiB blocks, scattered over the data."""
    with run.start_cluster(CAPACITY_BYTES) as remora:
        guest = remora.attach_guest("db", size_bytes)
        guest.run_load(f"--length {DATA_BYTES} --prefill --duration 0")
        remora.run_cli("snapshot create db@s0")
        send_ms, receive_ms, _ = time_stream(remora, "db@s0", "copy")
        yield Figure("full send (MiB/s)", DATA_BYTES / MIB / send_ms * 1000)
        yield Figure("full receive (MiB/s)", DATA_BYTES / MIB / receive_ms * 1000)
        for index, write_count in enumerate((100, 2_000, 20_000)):
            guest.run_load(f"--length {DATA_BYTES} --distribution uniform --read-rate 0 "
                           f"--write-rate {write_count // 2} --duration 2 "
                           f"--seed {run.seed + index}")
            remora.run_cli(f"snapshot create db@s{index + 1}")
            send_ms, receive_ms, stream_bytes = time_stream(
                remora, f"db@s{index + 1} --since s{index}", "copy")
            label = f"{write_count:,} writes"
            yield Figure(f"{label}, stream (MiB)", stream_bytes / MIB)
            yield Figure(f"{label}, send (ms)", send_ms)
            yield Figure(f"{label}, receive (ms)", receive_ms)
            yield Figure(f"{label}, rollback (ms)",
                         time_command(remora, f"volume rollback copy@s{index}"))
            remora.run_cli(f"volume rollback copy@s{index + 1}")


def main() -> None:
    rows: dict[str, Callable[[Run], Iterator[Figure]]] = {
        "create": measure_creation, "writes": measure_guest_writes,
        "drain": functools.partial(measure_drain, 0),
        "drain+snapshots": functools.partial(measure_drain, DRAIN_SNAPSHOT_COUNT)}
    for label, size_bytes in SIZES.items():
        rows[f"changes-{label.replace(' ', '')}"] = functools.partial(measure_changes, size_bytes)
    parser = make_parser("bench.snapshots", __doc__, list(rows))
    add_integer_options(parser, ("--write-rate", 20_000, "of the rows `writes` and `drain`"))
    run_rows(parser, rows, repetition_count=3)


if __name__ == "__main__":
    main()
