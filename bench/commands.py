"""Runs external programs, and `remora-bench` on one volume."""

import contextlib
import dataclasses
import json
import shlex
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.support.waiting import wait_until

MIB = 1 << 20
GIB = 1 << 30
# For copies and deletions, whose duration depends on the size of the volumes.
DATA_TIMEOUT_S = 600


class BenchmarkError(Exception):
    """A program failed or a wait timed out."""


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
    check_exit_status(command, result.returncode, result.stderr)
    return result.stdout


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


@contextlib.contextmanager
def run_interactive_load(command: Sequence[str]) -> Iterator[dict[str, Any]]:
    """Runs a `remora-bench load` during the block. The dictionary then receives its report."""
    report: dict[str, Any] = {}
    with subprocess.Popen([*command, "--interactive"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        process.stdout.readline()  # `ok`, or the report of a failure to start.
        yield report
        output, _ = process.communicate()
    check_exit_status(command, process.returncode)
    report.update(json.loads(output))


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
        return get_statistics(json.loads(run_command(self._make_load_command(arguments))))

    @contextlib.contextmanager
    def run_background_load(self, arguments: str) -> Iterator[dict[str, Any]]:
        """The workload runs during the block. The dictionary receives its statistics afterwards."""
        statistics: dict[str, Any] = {}
        with run_interactive_load(self._make_load_command(arguments)) as report:
            yield statistics
        statistics.update(get_statistics(report))

    def prefill(self, is_aged: bool) -> None:
        self.run_load(f"--prefill --duration 0 {'--age' if is_aged else ''}")

    def verify(self) -> None:
        run_command(self._make_command("verify"))

    def _make_load_command(self, arguments: str) -> list[str]:
        return self._make_command(f"load --no-read-back {arguments}")

    def _make_command(self, arguments: str) -> list[str]:
        return make_command(self.bench_path, f"{arguments} --json --quiet",
                            "--uri", self.uri, "--state", self.state_path)
