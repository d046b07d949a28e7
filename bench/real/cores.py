"""Divides the cores between the generator, the devices and the hosts, and pins threads to them."""

import argparse
import contextlib
import dataclasses
import os
import re
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from bench.commands import make_command

HOST_COUNT = 6
MAX_GENERATOR_CORE_COUNT = 3
PINNING_INTERVAL_S = 0.05


def parse_cores(text: str) -> list[int]:
    if not re.fullmatch(r"\d{1,4}(-\d{1,4})?(,\d{1,4}(-\d{1,4})?)*", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a list of cores, such as 0-3,8")
    ranges = [part.split("-") for part in text.split(",")]
    cores = {core for ends in ranges for core in range(int(ends[0]), int(ends[-1]) + 1)}
    if unavailable := cores - os.sched_getaffinity(0):
        raise argparse.ArgumentTypeError(f"this process may not run on core {min(unavailable)}")
    return sorted(cores)


def format_cores(cores: Sequence[int]) -> str:
    return ",".join(map(str, cores))


def make_pinned_command(cores: Sequence[int], command: Sequence[str]) -> list[str]:
    return make_command("taskset", f"--cpu-list {format_cores(cores)}", *command)


@dataclasses.dataclass(frozen=True)
class CoreLayout:
    """Disjoint lists."""

    generator: list[int]
    devices: list[int]
    reserved: list[list[int]]  # For each host.
    shared: list[int]  # By the daemons and the busy guests of all hosts.

    def get_host_cores(self) -> list[int]:
        return sum(self.reserved, self.shared)


def divide_cores(cores: Sequence[int], reserved_count: int) -> CoreLayout:
    generator_count = min(max(len(cores) // 6, 1), MAX_GENERATOR_CORE_COUNT)
    device_count = min(max(len(cores) // 5, 1), HOST_COUNT)
    if generator_count + device_count + HOST_COUNT * reserved_count >= len(cores):
        raise ValueError(
            f"{len(cores)} cores leave no shared core after {generator_count} for the generator, "
            f"{device_count} for the devices and {HOST_COUNT * reserved_count} reserved ones")
    remaining = list(cores)

    def take_cores(count: int) -> list[int]:
        return [remaining.pop() for _ in range(count)]

    return CoreLayout(take_cores(generator_count), take_cores(device_count),
                      [take_cores(reserved_count) for _ in range(HOST_COUNT)], remaining)


def set_real_time_priority(pid: int, thread_name: str) -> None:
    for task_directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (task_directory / "comm").read_text().strip() == thread_name:
                os.sched_setscheduler(int(task_directory.name), os.SCHED_RR, os.sched_param(1))


@dataclasses.dataclass
class ThreadPinner:
    """Gives the threads of a process that `named_cores` lists one core each."""

    pid: int
    named_cores: Mapping[str, int]
    other_cores: Sequence[int]
    pinned_thread_ids: set[str] = dataclasses.field(default_factory=set)

    def pin_new_threads(self) -> set[str]:
        """Returns their names."""
        names = set()
        for thread_id in set(os.listdir(f"/proc/{self.pid}/task")) - self.pinned_thread_ids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = Path(f"/proc/{self.pid}/task/{thread_id}/comm").read_text().strip()
                core = self.named_cores.get(name)
                os.sched_setaffinity(int(thread_id), self.other_cores if core is None else [core])
                self.pinned_thread_ids.add(thread_id)
                names.add(name)
        return names

    def start_pinning(self) -> None:
        """Continues in the background, because a new thread inherits its creator's core."""
        if missing_names := set(self.named_cores) - self.pin_new_threads():
            raise ProcessLookupError(f"pid={self.pid} has no thread named {min(missing_names)}")
        self.named_cores = {}  # A new thread also inherits its creator's name, until it sets one.

        def pin_until_exit() -> None:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                while True:
                    time.sleep(PINNING_INTERVAL_S)
                    self.pin_new_threads()

        threading.Thread(target=pin_until_exit, daemon=True).start()
