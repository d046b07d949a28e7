"""Where the daemons' CPU time goes, and which of their threads wait for a core."""

import collections
import contextlib
import dataclasses
import re
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from bench.report import Figure, format_markdown

IO_THREAD_PATTERN = re.compile(r"io\d+")
# The table omits a thread that ran and waited for less.
MIN_LISTED_CORES = 0.003


@dataclasses.dataclass(frozen=True)
class ThreadUsage:
    """Totals since the thread started, or their increase per second."""

    name: str
    running_s: float = 0
    waiting_s: float = 0  # On a run queue.
    run_count: float = 0


def read_thread_usage(task_directory: Path) -> ThreadUsage:
    running_ns, waiting_ns, run_count = map(int, (task_directory / "schedstat").read_text().split())
    name = (task_directory / "comm").read_text().strip()
    return ThreadUsage(re.sub(r"-\d+$", "", name), running_ns / 1e9, waiting_ns / 1e9, run_count)


def read_process_threads(pid: int) -> dict[str, ThreadUsage]:
    """By thread id."""
    threads = {}
    for task_directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            threads[task_directory.name] = read_thread_usage(task_directory)
    return threads


def sum_usage(name: str, threads: Iterable[ThreadUsage]) -> ThreadUsage:
    return ThreadUsage(name, *map(sum, zip(*(dataclasses.astuple(usage)[1:] for usage in threads))))


def compute_thread_rates(start: Mapping[str, ThreadUsage], end: Mapping[str, ThreadUsage],
                         duration_s: float) -> list[ThreadUsage]:
    """Returns one entry for each name. Threads that exited before `end` are missing."""
    groups = collections.defaultdict(list)
    for thread_id, last in end.items():
        first = start.get(thread_id, ThreadUsage(last.name))
        groups[last.name].append(ThreadUsage(
            last.name, (last.running_s - first.running_s) / duration_s,
            (last.waiting_s - first.waiting_s) / duration_s,
            (last.run_count - first.run_count) / duration_s))
    return [sum_usage(name, threads) for name, threads in sorted(groups.items())]


def make_thread_figures(rates: Mapping[str, list[ThreadUsage]]) -> Iterator[Figure]:
    """The keys of `rates` name a host and a phase."""
    for label, threads in rates.items():
        for name, is_io_thread in (("I/O threads", True), ("other threads", False)):
            total = sum_usage(name, (usage for usage in threads if is_io_thread == bool(
                IO_THREAD_PATTERN.fullmatch(usage.name))))
            yield Figure(f"{label}, {name} running (cores)", total.running_s)
            yield Figure(f"{label}, {name} waiting (cores)", total.waiting_s)


def format_thread_table(rates: Mapping[str, list[ThreadUsage]]) -> str:
    return format_markdown([
        ["Host", "Threads", "Running (cores)", "Waiting (cores)", "Runs/s", "Mean run (µs)",
         "Mean wait (µs)"], ["---"] * 7,
        *([label, usage.name, f"{usage.running_s:.3f}", f"{usage.waiting_s:.3f}",
           f"{usage.run_count:.0f}", f"{1e6 * usage.running_s / max(usage.run_count, 1):.0f}",
           f"{1e6 * usage.waiting_s / max(usage.run_count, 1):.0f}"]
          for label, threads in rates.items() for usage in threads
          if usage.running_s + usage.waiting_s >= MIN_LISTED_CORES)])
