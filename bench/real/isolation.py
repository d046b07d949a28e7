"""Runs a function in new PID, mount and network namespaces.

The kernel deletes their processes, mounts and links when the function returns or the caller dies.
So concurrent runs share no names, and no failure leaves anything behind.
"""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from bench.commands import BenchmarkError, check_exit_status, make_command, run_command

# Inside the namespaces, a private tmpfs. `ip netns` keeps its names there too.
PRIVATE_DIRECTORY = Path("/run")

Result = TypeVar("Result")


def run_isolated(function: Callable[[], Result]) -> Result:
    """`function` and its result must be picklable."""
    command = make_command(
        "setpriv", "--pdeathsig KILL unshare --pid --kill-child --mount-proc --net",
        sys.executable, "-m", __name__)
    process = subprocess.run(command, input=pickle.dumps(function), stdout=subprocess.PIPE,
                             start_new_session=True)
    check_exit_status(command, process.returncode)
    result: Result | Exception = pickle.loads(process.stdout)
    if isinstance(result, Exception):
        raise result
    return result


def main() -> None:
    function = pickle.load(sys.stdin.buffer)
    try:
        run_command(make_command("mount", "-t tmpfs rig", PRIVATE_DIRECTORY))
        result = function()
    except (BenchmarkError, OSError) as error:
        result = BenchmarkError(str(error))
    pickle.dump(result, sys.stdout.buffer)
    sys.stdout.flush()
    os._exit(0)  # The kernel then kills the other processes of the PID namespace.


if __name__ == "__main__":
    main()
