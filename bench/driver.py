"""The options, the loop over builds and the output that the benchmark drivers share."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import shlex
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from bench.commands import BenchmarkError, check_exit_status, make_command
from bench.report import Figure, Sample, format_number, format_ranges
from bench.systems import Remora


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


def add_integer_options(parser: argparse.ArgumentParser, *options: tuple[str, int, str]) -> None:
    for name, default, description in options:
        parser.add_argument(name, type=parse_positive_integer, default=default, metavar="N",
                            help=f"{description} (default: {default})")


def make_parser(module: str, description: str | None, row_names: list[str],
                has_directory: bool = True) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"python3 -m {module}", description=description)
    add = parser.add_argument
    if has_directory:
        add("--directory", type=parse_existing_path, required=True,
            help="parent directory of the clusters, on the device to measure")
    add("--output-directory", type=Path, required=True, help="receives the table and the JSON")
    add("--build", action="append", metavar="'DIR [DEV_UP_ARGUMENT...]'",
        help="a build directory; repeat to compare builds or settings (default: build/release)")
    add("--up-arguments", type=shlex.split, default=[], metavar="ARGUMENTS",
        help="added to each `dev up`; write it as --up-arguments='--a --b'")
    add("--generator", type=parse_existing_path,
        help="the remora-bench that drives every system (default: the first build's)")
    add("--rows", type=make_list_parser(row_names), default=row_names, help=",".join(row_names))
    add_integer_options(parser, ("--duration", 3, "seconds of each measurement"))
    return parser


def parse_options(parser: argparse.ArgumentParser) -> argparse.Namespace:
    options = parser.parse_args()
    options.build = options.build or ["build/release"]
    for build in options.build:
        if not build.strip() or not (get_build_directory(build) / "remora").exists():
            parser.error(f"--build={build!r} does not start with a directory that contains remora")
    options.generator = options.generator or get_build_directory(options.build[0]) / "remora-bench"
    return options


def get_build_directory(build: str) -> Path:
    return Path(shlex.split(build)[0]).resolve()


def get_up_arguments(options: argparse.Namespace, build: str) -> list[str]:
    return [*options.up_arguments, *shlex.split(build)[1:]]


def report_samples(output_directory: Path, source: Iterable[Sample],
                   format_samples: Callable[[Sequence[Sample]], str]) -> None:
    """Exits if `source` fails, after reporting the samples so far."""
    output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    samples = []
    try:
        for sample in source:
            samples.append(sample)
            print(f"  {sample.figure.measure}: {format_number(sample.figure.value)}",
                  file=sys.stderr)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")
    finally:
        results = {"arguments": sys.argv[1:], "samples": list(map(dataclasses.asdict, samples))}
        (output_directory / "results.json").write_text(json.dumps(results, indent=1) + "\n")
        table = format_samples(samples)
        (output_directory / "results.md").write_text(table + "\n")
        print(table)


@dataclasses.dataclass(frozen=True)
class Run:
    """One repetition of one row on one build."""

    options: argparse.Namespace
    build: str
    seed: int
    report_path: Path

    @contextlib.contextmanager
    def start_cluster(self, capacity_bytes: int, arguments: str = "",
                      provisioning: str | None = None) -> Iterator[Remora]:
        if (provisioning or self.options.provisioning) == "preallocated":
            arguments += " --preallocate"
        with self._make_system(capacity_bytes, arguments) as remora, remora.run_cluster():
            yield remora

    def run_drain(self, arguments: str) -> Any:
        """Returns the report of `remora-bench drain` on its own cluster, after a failure too."""
        with self._make_system(0, "") as remora:
            command = make_command(
                remora.bench_path,
                f"drain --json --quiet --dev-up {self.options.provisioning} --seed {self.seed} "
                f"--duration {self.options.duration} --copy-timeout {self.options.copy_timeout} "
                f"{arguments}", *(f"--dev-argument={word}" for word in remora.up_arguments),
                "--remora", remora.cli_path, "--cluster", remora.directory / "cluster",
                "--output", self.report_path)
            try:
                result = subprocess.run(command, capture_output=True, text=True)
            finally:
                # For a generator that was killed. It fails if no cluster was created.
                with contextlib.suppress(BenchmarkError):
                    remora.run_cli("dev down")
        if not result.stdout:
            check_exit_status(command, result.returncode, result.stderr)
        return json.loads(result.stdout)

    @contextlib.contextmanager
    def _make_system(self, capacity_bytes: int, arguments: str) -> Iterator[Remora]:
        with tempfile.TemporaryDirectory(prefix="bench-", dir=self.options.directory) as directory:
            yield Remora(self.options.generator, Path(directory), 0, False,
                         get_build_directory(self.build) / "remora", capacity_bytes,
                         [*arguments.split(), *get_up_arguments(self.options, self.build)])


Rows = Mapping[str, Callable[[Run], Iterator[Figure]]]


def collect_row_samples(options: argparse.Namespace, rows: Rows) -> Iterator[Sample]:
    """Continues after a failed row, because one build's failure is a result too."""
    failures = []
    for repetition, row, (index, build) in itertools.product(
            range(1, options.repetitions + 1), options.rows, enumerate(options.build)):
        label = f"Run {repetition}, {row}, {build}"
        print(label, file=sys.stderr)
        report_path = options.output_directory / f"build{index}-run{repetition}-{row}.json"
        try:
            for figure in rows[row](Run(options, build, repetition, report_path)):
                yield Sample(build, options.provisioning, repetition,
                             dataclasses.replace(figure, measure=f"`{row}`: {figure.measure}"))
        except (BenchmarkError, TimeoutError) as error:
            failures.append(f"{label}: {error}")
            print(f"  failed: {error}", file=sys.stderr)
    if failures:
        raise BenchmarkError("\n".join(["these runs failed:", *failures]))


def add_row_options(parser: argparse.ArgumentParser, repetition_count: int,
                    copy_timeout_s: int | None) -> None:
    add_integer_options(parser, ("--repetitions", repetition_count, "runs of each build"))
    if copy_timeout_s:
        add_integer_options(parser, ("--copy-timeout", copy_timeout_s,
                                     "seconds after which a copy counts as unfinished"))


def report_rows(options: argparse.Namespace, rows: Rows) -> None:
    report_samples(options.output_directory, collect_row_samples(options, rows),
                   lambda samples: format_ranges(samples, options.build, options.repetitions))


def run_rows(parser: argparse.ArgumentParser, rows: Rows, repetition_count: int,
             copy_timeout_s: int | None = None) -> None:
    """The main function of a driver whose rows start their own clusters."""
    parser.add_argument("--provisioning", choices=("preallocated", "thin"), default="preallocated")
    add_row_options(parser, repetition_count, copy_timeout_s)
    report_rows(parse_options(parser), rows)
