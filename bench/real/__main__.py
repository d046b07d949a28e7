"""Drains a host of the shape `real` on the rig, beside the rig's floor. See docs/bench.md."""

import argparse
import functools
import itertools
import math
import os
from collections.abc import Callable, Iterator

from bench.commands import BenchmarkError
from bench.driver import (Run, add_integer_options, add_row_options, make_parser, parse_options,
                          report_rows)
from bench.real.cores import divide_cores, parse_cores
from bench.real.drain import RigDrain
from bench.real.floors import measure_flash_model
from bench.real.isolation import run_isolated
from bench.real.shape import CONDITIONS, Shape
from bench.real.store_rows import FULLNESS_BY_ROW, StoreRow
from bench.report import Figure

MIN_SCALE = 0.05


def measure_shape(conditions: tuple[str, ...], run: Run) -> Iterator[Figure]:
    figures, checks = run_isolated(
        RigDrain(run, Shape(conditions, run.options.scale)).measure_drain)
    failures = [f"the condition `{check.condition}` did not hold: {check.measure} is "
                f"{check.value:.2f}, expected at least {check.minimum}" for check in checks
                if check.condition in conditions and check.value < check.minimum]
    yield from figures
    yield from (Figure(check.measure, check.value) for check in checks)
    yield Figure("conditions held (1 is yes)", int(not failures))
    if failures:
        raise BenchmarkError("; ".join(failures))


def measure_device(run: Run) -> Iterator[Figure]:
    options = run.options
    yield from run_isolated(functools.partial(
        measure_flash_model, options.rig_path, options.layout, options.flash_model,
        options.duration))


def measure_store(fullness: float | None, run: Run) -> Iterator[Figure]:
    yield from run_isolated(StoreRow(run, fullness).measure_store)


def make_rows() -> dict[str, Callable[[Run], Iterator[Figure]]]:
    subsets = {"+".join(subset) or "none": subset for count in range(len(CONDITIONS))
               for subset in itertools.combinations(CONDITIONS, count)}
    return {"device": measure_device,
            **{name: functools.partial(measure_store, fullness)
               for name, fullness in FULLNESS_BY_ROW.items()},
            **{name: functools.partial(measure_shape, conditions)
               for name, conditions in {"real": CONDITIONS, **subsets}.items()}}


def add_rig_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--cores", type=parse_cores, default=sorted(os.sched_getaffinity(0)), metavar="LIST",
        help="the cores of the whole rig, such as 8-15 (default: all)")
    add("--reserved-cores", type=int, choices=range(4), default=0,
        help="I/O threads of each host, each on a core without a guest (default: 0, shared cores)")
    add("--unprivileged", action="store_true",
        help="give the daemons no capability, instead of those of the systemd unit")
    add("--shared-generator", action="store_true",
        help="run the generator like a guest: on the hosts' cores, without polling or priority")
    add("--distribution", choices=("zipf", "uniform"), default="zipf",
        help="of the database's writes (default: zipf)")
    add("--frontend", choices=("nbd", "vhost-user-blk"), default="nbd")
    add("--mode", choices=("first-write", "prepared", "unprepared"), default="first-write",
        help="of the switchovers, as in `remora-bench drain` (default: first-write)")
    add("--flash-model", choices=("on", "off"), default="on",
        help="`off` completes device requests at once")
    add("--zone-round-trip", type=float, default=0, metavar="MS",
        help="delay between the database's hosts and the others (default: 0)")
    add("--scale", type=float, default=1, metavar="F", help="multiplies all sizes (default: 1)")
    add_integer_options(parser, ("--write-rate", 20_000, "of the database; the other rates follow"))


def main() -> None:
    rows = make_rows()
    parser = make_parser("bench.real", __doc__, list(rows), has_directory=False)
    parser.set_defaults(rows=["real"], provisioning="preallocated")
    add_row_options(parser, repetition_count=3, copy_timeout_s=600)
    add_rig_options(parser)
    options = parse_options(parser)
    options.rig_path = options.generator.with_name("remora-rig")
    if not options.rig_path.exists():
        parser.error(f"{options.rig_path} does not exist; run scripts/build.sh, and give its "
                     "remora-bench as --generator")
    if not MIN_SCALE <= options.scale < math.inf:
        parser.error(f"--scale={options.scale} is not a number of at least {MIN_SCALE}")
    try:
        options.layout = divide_cores(options.cores, options.reserved_cores)
    except ValueError as error:
        parser.error(str(error))
    if os.geteuid() != 0:
        parser.error("the rig's namespaces and mounts require root")
    print(f"Devices in memory, flash model {options.flash_model}: no durability result. "
          f"Scale {options.scale:g}, {options.write_rate} {options.distribution} writes/s over "
          f"{options.frontend}, {len(options.layout.shared)} shared cores, "
          f"{options.reserved_cores} reserved for each host"
          f"{', unprivileged' * options.unprivileged}.\n", flush=True)
    report_rows(options, rows)


if __name__ == "__main__":
    main()
