"""Runs external programs, and `remora-bench` on one volume."""

import contextlib
import dataclasses
import json
import shlex
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.support.waiting import wait_until

MIB = 1 << 20
GIB = 1 << 30
# For copies and deletions, whose duration depends on the size of the volumes.
DATA_TIMEOUT_S = 600


class BenchmarkError(Exception):
    """A program failed or a wait timed out."""

    stdout = ""

    def get_error_code(self) -> str | None:
        """Returns `error.code` from the JSON output of the CLI."""
        with contextlib.suppress(ValueError, KeyError):
            return str(json.loads(self.stdout)["error"]["code"])
        return None


def make_command(program: Path | str, arguments: str, *suffix: object) -> list[str]:
    """Splits `arguments` at whitespace. Each element of `suffix` stays one argument."""
    return [str(program), *arguments.split(), *map(str, suffix)]


def check_exit_status(command: Sequence[str], exit_status: int, error_text: str = "") -> None:
    if exit_status != 0:
        raise BenchmarkError(
            f"`{shlex.join(command)}` exited with status {exit_status}\n{error_text}".strip())


def run_command(command: Sequence[str]) -> str:
    """Returns stdout."""
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    try:
        check_exit_status(command, result.returncode, result.stderr)
    except BenchmarkError as error:
        error.stdout = result.stdout
        raise
    return result.stdout


def time_call(function: Callable[[], object]) -> float:
    """Returns seconds."""
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def run_remora(program: Path, arguments: str, *suffix: object) -> Any:
    """Returns the JSON output of the CLI."""
    return json.loads(run_command(make_command(program, arguments, *suffix, "--json")))


@contextlib.contextmanager
def run_nbd_server(command: Sequence[str], pid_path: Path) -> Iterator[int]:
    """Yields the PID of a server that creates `pid_path` once it accepts connections."""
    pid_path.unlink(missing_ok=True)
    with subprocess.Popen(command) as server:
        try:
            wait_until(lambda: pid_path.exists() or server.poll() is not None,
                       description=f"{command[0]} to be ready")
            check_exit_status(command, server.returncode or 0)
            yield server.pid
        finally:
            server.terminate()
            # nbdfuse can deadlock in its shutdown.
            with contextlib.suppress(subprocess.TimeoutExpired):
                server.wait(timeout=30)
            server.kill()


@contextlib.contextmanager
def run_interactive_loads(commands: Sequence[Sequence[str]]) -> Iterator[list[Any]]:
    """Runs each `remora-bench load` during the block. The list then receives their reports.

    The workloads start together and end together.
    """
    reports: list[Any] = []
    with contextlib.ExitStack() as stack:
        processes: list[Any] = [stack.enter_context(subprocess.Popen(
            [*command, "--interactive", "--wait-for-start"], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, bufsize=0)) for command in commands]

        def wait_for_prompts() -> None:
            for process in processes:
                if process.stdout.readline() != b"ok\n":
                    check_exit_status(process.args, process.wait())

        wait_for_prompts()
        for process in processes:
            process.stdin.write(b"\n")
        wait_for_prompts()
        yield reports
        for process in processes:
            process.stdin.close()
        for process in processes:
            output = process.stdout.read()
            check_exit_status(process.args, process.wait())
            reports.append(json.loads(output))


@contextlib.contextmanager
def run_interactive_load(command: Sequence[str]) -> Iterator[dict[str, Any]]:
    """The same for one command. The dictionary receives its report."""
    report: dict[str, Any] = {}
    with run_interactive_loads([command]) as reports:
        yield report
    report.update(reports[0])


def get_statistics(report: Any, phase: str = "load", guest: str = "database") -> Any:
    return report["phases"][phase]["guests"][guest]


@dataclasses.dataclass
class Guest:
    """Runs `remora-bench load`. The state file lets each run check the data of earlier ones."""

    bench_path: Path
    uri: str
    state_path: Path

    def run_load(self, arguments: str) -> Any:
        """Returns the statistics of the `write` and `read` requests."""
        return get_statistics(json.loads(run_command(self.make_load_command(arguments))))

    @contextlib.contextmanager
    def run_background_load(self, arguments: str) -> Iterator[dict[str, Any]]:
        """The workload runs during the block. The dictionary receives its statistics afterwards."""
        statistics: dict[str, Any] = {}
        with run_interactive_load(self.make_load_command(arguments)) as report:
            yield statistics
        statistics.update(get_statistics(report))

    def prefill(self, is_aged: bool) -> None:
        self.run_load(f"--prefill --duration 0 {'--age' if is_aged else ''}")

    def verify(self, arguments: str = "") -> None:
        run_command(self._make_command(f"verify {arguments}"))

    def make_load_command(self, arguments: str) -> list[str]:
        return self._make_command(f"load --no-read-back {arguments}")

    def _make_command(self, arguments: str) -> list[str]:
        return make_command(self.bench_path, f"{arguments} --json --quiet",
                            "--uri", self.uri, "--state", self.state_path)


@contextlib.contextmanager
def run_background_loads(guests: Iterable[Guest], arguments: str, seed: int) -> Iterator[list[Any]]:
    """Guest.run_background_load for several guests, each with a seed derived from `seed`."""
    statistics: list[Any] = []
    commands = [guest.make_load_command(f"{arguments} --seed {seed + 1000 * index}")
                for index, guest in enumerate(guests)]
    with run_interactive_loads(commands) as reports:
        yield statistics
    statistics += map(get_statistics, reports)
