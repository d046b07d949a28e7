"""Measures remora builds, Ceph RBD and the hardware floor alternately. See docs/bench.md."""

import argparse
import itertools
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bench.commands import MIB
from bench.driver import (add_integer_options, get_build_directory, get_up_arguments,
                          make_list_parser, make_parser, parse_existing_path, parse_options,
                          report_samples)
from bench.floors import Floors
from bench.load_rows import LOAD_ROWS, LoadRun
from bench.relocation_rows import RELOCATION_ROWS, RelocationRun
from bench.report import Figure, Sample, format_table
from bench.systems import Ceph, Remora, System

ROW_NAMES = [*LOAD_ROWS, *RELOCATION_ROWS]
STORE_NAMES = ["fresh", "aged"]
CEPH_NAME = "Ceph RBD through qemu-nbd"


def parse_arguments() -> argparse.Namespace:
    parser = make_parser("bench.compare", __doc__, ROW_NAMES)
    add = parser.add_argument
    add("--floor-probe", type=parse_existing_path, help="program that measures a replicated write")
    add("--ceph-script", type=parse_existing_path, help="script that starts and stops Ceph")
    add("--stores", type=make_list_parser(STORE_NAMES), default=STORE_NAMES,
        help=",".join(STORE_NAMES))
    add_integer_options(
        parser, ("--repetitions", 3, "runs of each system"),
        ("--size-mib", 2048, "size of the volume; a multiple of 4"),
        ("--capacity-mib", 5120, "each host's capacity in a fresh cluster"),
        ("--migrations", 20, "migrations in each variant of the pause row"))
    return parse_options(parser)


def make_system(options: argparse.Namespace, name: str, store: str, directory: Path) -> System:
    common = (options.generator, directory, options.size_mib * MIB, store == "aged")
    if name == CEPH_NAME:
        return Ceph(*common, options.ceph_script)
    return Remora(*common, get_build_directory(name) / "remora", options.capacity_mib * MIB,
                  get_up_arguments(options, name))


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


def collect_samples(options: argparse.Namespace) -> Iterator[Sample]:
    has_ceph_rows = options.ceph_script and set(options.rows) & set(LOAD_ROWS)
    names = options.build + ([CEPH_NAME] if has_ceph_rows else [])
    for repetition, store, (index, name) in itertools.product(
            range(1, options.repetitions + 1), options.stores, enumerate(names)):
        print(f"Run {repetition}, {store}, {name}", file=sys.stderr)
        report_prefix = options.output_directory / f"build{index}-{store}-run{repetition}"
        with tempfile.TemporaryDirectory(prefix="bench-", dir=options.directory) as directory:
            system = make_system(options, name, store, Path(directory))
            with system.run_cluster():
                for figure in measure_system(options, system, repetition, report_prefix):
                    yield Sample(name, store, repetition, figure)


def main() -> None:
    options = parse_arguments()
    report_samples(options.output_directory, collect_samples(options), format_table)


if __name__ == "__main__":
    main()
