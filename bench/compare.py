"""Measures remora builds, Ceph RBD and the hardware floor alternately. See docs/bench.md."""

import argparse
import dataclasses
import itertools
import json
import shlex
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from bench.commands import MIB, BenchmarkError
from bench.floors import Floors
from bench.load_rows import LOAD_ROWS, LoadRun
from bench.relocation_rows import RELOCATION_ROWS, RelocationRun
from bench.report import Figure, Sample, format_number, format_table
from bench.systems import Ceph, Remora, System

ROW_NAMES = [*LOAD_ROWS, *RELOCATION_ROWS]
STORE_NAMES = ["fresh", "aged"]
CEPH_NAME = "Ceph RBD through qemu-nbd"


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def parse_existing_path(text: str) -> Path:
    if not Path(text).exists():
        raise argparse.ArgumentTypeError(f"{text} does not exist")
    return Path(text).resolve()


def make_list_parser(choices: Sequence[str]) -> Callable[[str], list[str]]:
    def parse_list(text: str) -> list[str]:
        if unknown := set(text.split(",")) - set(choices):
            raise argparse.ArgumentTypeError(f"{min(unknown)!r} is not one of {', '.join(choices)}")
        return [choice for choice in choices if choice in text.split(",")]
    return parse_list


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.compare", description=__doc__)
    add = parser.add_argument
    add("--directory", type=parse_existing_path, required=True,
        help="parent directory of the clusters, on the device to measure")
    add("--output-directory", type=Path, required=True, help="receives the table and the JSON")
    add("--build", action="append", metavar="'DIR [DEV_UP_ARGUMENT...]'",
        help="a build directory; repeat to compare builds or settings (default: build/release)")
    add("--up-arguments", type=shlex.split, default=[], metavar="ARGUMENTS",
        help="added to each `dev up`; write it as --up-arguments='--a --b'")
    add("--floor-probe", type=parse_existing_path, help="program that measures a replicated write")
    add("--ceph-script", type=parse_existing_path, help="script that starts and stops Ceph")
    add("--rows", type=make_list_parser(ROW_NAMES), default=ROW_NAMES, help=",".join(ROW_NAMES))
    add("--stores", type=make_list_parser(STORE_NAMES), default=STORE_NAMES,
        help=",".join(STORE_NAMES))
    for name, default, description in (
            ("--repetitions", 3, "runs of each system"),
            ("--duration", 3, "seconds of each measurement"),
            ("--size-mib", 2048, "size of the volume; a multiple of 4"),
            ("--capacity-mib", 5120, "each host's capacity in a fresh cluster"),
            ("--migrations", 20, "migrations in each variant of the pause row")):
        add(name, type=parse_positive_integer, default=default, metavar="N",
            help=f"{description} (default: {default})")
    options = parser.parse_args()
    options.build = options.build or ["build/release"]
    for build in options.build:
        if not build.strip() or not (get_build_directory(build) / "remora").exists():
            parser.error(f"--build={build!r} does not start with a directory that contains remora")
    return options


def get_build_directory(build: str) -> Path:
    return Path(shlex.split(build)[0]).resolve()


def make_system(options: argparse.Namespace, name: str, store: str, directory: Path) -> System:
    # One load generator drives every system.
    bench_path = get_build_directory(options.build[0]) / "remora-bench"
    common = (bench_path, directory, options.size_mib * MIB, store == "aged")
    if name == CEPH_NAME:
        return Ceph(*common, options.ceph_script)
    return Remora(*common, get_build_directory(name) / "remora", options.capacity_mib * MIB,
                  [*options.up_arguments, *shlex.split(name)[1:]])


def measure_system(options: argparse.Namespace, system: System, seed: int,
                   report_prefix: Path) -> Iterator[Figure]:
    floors = Floors(system.directory, options.duration, system.bench_path, options.floor_probe)
    if load_rows := [LOAD_ROWS[row] for row in options.rows if row in LOAD_ROWS]:
        with system.create_guest("database", system.volume_bytes) as guest:
            for measure_load in load_rows:
                system.wait_for_copies("database")
                yield from measure_load(LoadRun(system, guest, floors, options.duration, seed))
    if isinstance(system, Remora):
        run = RelocationRun(system, floors, options.duration, seed, options.migrations,
                            report_prefix)
        for row in options.rows:
            if row in RELOCATION_ROWS:
                yield from RELOCATION_ROWS[row](run)


def collect_samples(options: argparse.Namespace, samples: list[Sample]) -> None:
    """Appends to `samples`, so that those before a failure remain."""
    has_ceph_rows = options.ceph_script and set(options.rows) & set(LOAD_ROWS)
    names = options.build + ([CEPH_NAME] if has_ceph_rows else [])
    start_time = time.monotonic()
    for repetition, store, (index, name) in itertools.product(
            range(1, options.repetitions + 1), options.stores, enumerate(names)):
        print(f"Run {repetition}, {store}, {name}", file=sys.stderr)
        report_prefix = options.output_directory / f"build{index}-{store}-run{repetition}"
        with tempfile.TemporaryDirectory(prefix="bench-", dir=options.directory) as directory:
            system = make_system(options, name, store, Path(directory))
            with system.run_cluster():
                for figure in measure_system(options, system, repetition, report_prefix):
                    samples.append(Sample(name, store, repetition, figure))
                    print(f"{time.monotonic() - start_time:6.0f} s  {figure.measure}: "
                          f"{format_number(figure.value)}", file=sys.stderr)


def write_results(output_directory: Path, samples: Sequence[Sample]) -> None:
    results = {"arguments": sys.argv[1:], "samples": list(map(dataclasses.asdict, samples))}
    (output_directory / "results.json").write_text(json.dumps(results, indent=1) + "\n")
    table = format_table(samples)
    (output_directory / "results.md").write_text(table + "\n")
    print(table)


def main() -> None:
    options = parse_arguments()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    samples: list[Sample] = []
    try:
        collect_samples(options, samples)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"bench.compare: {error}")
    except KeyboardInterrupt:
        sys.exit("bench.compare: interrupted")
    finally:
        write_results(options.output_directory, samples)


if __name__ == "__main__":
    main()
