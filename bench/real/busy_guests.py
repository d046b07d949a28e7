"""Processes that stand for vCPUs: one on each core, computing half of the time."""

import os
import random
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from bench.commands import make_command
from bench.real.threads import read_thread_usage

MEAN_BURST_S = 0.005


def start_busy_guests(cores: Sequence[int]) -> list[int]:
    """Returns their PIDs. They run until the PID namespace ends.

    They form one session and so one scheduling group, as libvirt's guests do in machine.slice.
    """
    output = subprocess.check_output(make_command(sys.executable, f"-m {__name__}", *cores),
                                     start_new_session=True)
    return list(map(int, output.split()))


def get_runnable_time_s(pid: int) -> float:
    usage = read_thread_usage(Path(f"/proc/{pid}"))
    return usage.running_s + usage.waiting_s


def run_bursts(core: int) -> None:
    os.sched_setaffinity(0, [core])
    random.seed(core)
    while True:
        end_time = time.monotonic() + random.expovariate(1 / MEAN_BURST_S)
        while time.monotonic() < end_time:
            pass
        time.sleep(random.expovariate(1 / MEAN_BURST_S))


def main() -> None:
    for core in map(int, sys.argv[1:]):
        if (pid := os.fork()) == 0:
            os.close(sys.stdout.fileno())
            run_bursts(core)
        print(pid, flush=True)


if __name__ == "__main__":
    main()
