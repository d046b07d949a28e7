"""One machine of a fleet: its directories, its commands, and the samples that a step records."""

import contextlib
import dataclasses
import ssl
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from bench.commands import BenchmarkError, run_remora

# Longer than any injected fault.
RETRY_TIMEOUT_S = 180
RETRY_INTERVAL_S = 0.5
PERMANENT_ERROR_CODES = ("not_found", "permission_denied")

Item = TypeVar("Item")


def run_in_parallel(function: Callable[[Item], object], items: Iterable[Item],
                    thread_count: int | None = None) -> None:
    """By default each item has a thread."""
    item_list = list(items)
    with ThreadPoolExecutor(thread_count or max(len(item_list), 1)) as executor:
        list(executor.map(function, item_list))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def fetch_metrics(url: str, context: ssl.SSLContext | None = None) -> dict[str, float]:
    """The keys are Prometheus series with their labels."""
    with urllib.request.urlopen(f"{url}/metrics", context=context, timeout=30) as response:
        lines = [line.rpartition(" ") for line in response.read().decode().splitlines()]
    return {series: float(value) for series, _, value in lines if not series.startswith("#")}


def get_label(series: str, name: str) -> str:
    return series.split(f'{name}="')[1].split('"')[0]


@dataclasses.dataclass
class Host:
    directory: Path

    @property
    def name(self) -> str:
        return self.directory.name

    def list_socket_uris(self) -> list[str]:
        return [f"nbd+unix:///?socket={path}" for path in self.directory.glob("run/guests/*.sock")]

    def fetch_metrics(self) -> dict[str, float]:
        address = tomllib.loads((self.directory / "node.toml").read_text())["http_address"]
        return fetch_metrics(f"http://{address}")

    def list_owned_volumes(self) -> list[str]:
        """Asks the daemon, so that polling adds no load to the placement service."""
        return [get_label(series, "volume") for series in self.fetch_metrics()
                if series.startswith("remora_volume_stalled{")]


class Machine:
    def __init__(self, directory: Path, build_directory: Path) -> None:
        self.directory = directory.absolute()
        self.administrator_directory = self.directory / "administrator"
        self.remora_path = build_directory / "remora"
        self.bench_path = build_directory / "remora-bench"
        self.samples: dict[str, list[float]] = defaultdict(list)

    def list_hosts(self) -> list[Host]:
        return [Host(path.parent) for path in sorted(self.directory.glob("*/node.toml"))]

    def record_sample(self, name: str, value: float = 1) -> None:
        self.samples[name].append(round(value, 3))

    @contextlib.contextmanager
    def record_duration_ms(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.record_sample(name, (time.monotonic() - start_time) * 1000)

    def run_remora(self, arguments: str, *suffix: object, host: Host | None = None) -> Any:
        """Runs the CLI as the hypervisor of `host`, or as the administrator, until it succeeds."""
        directory = host.directory if host else self.administrator_directory
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            try:
                return run_remora(self.remora_path, arguments, *suffix, "--cluster", directory)
            except BenchmarkError as error:
                code = error.get_error_code()
                if code == "already_exists":  # An earlier attempt lost only its reply.
                    return None
                if code in PERMANENT_ERROR_CODES or time.monotonic() > deadline:
                    raise
                print(time.strftime("%T"), error, file=sys.stderr)
                self.record_sample("failed_command_count")
                time.sleep(RETRY_INTERVAL_S)
