"""A `remora dev` cluster, operated through the CLI."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from tests.support.waiting import TIMEOUT_S, wait_until

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("REMORA_BUILD_DIRECTORY", "build/release")
KIB, MIB, GIB = 2**10, 2**20, 2**30
CHUNK_BYTES = 4 * MIB
LOG_TAIL_LINE_COUNT = 25
READY_MESSAGE = ": ready"
# gRPC's "Custom verification check failed" is the refusal of a certificate.
CRASH_PATTERN = re.compile(r"(?<!Custom verification )check failed|"
                           r"Sanitizer|runtime error:|terminate called|^panic:")

Json = dict[str, Any]


class CommandError(Exception):
    """The CLI reported a failure. The message is its stderr."""


class Cluster:
    """Thread-safe, provided that one thread at a time kills or restarts a given process."""

    def __init__(self, directory: Path, program: Path = BUILD_DIRECTORY / "remora",
                 user: str | None = None) -> None:
        self.directory = directory
        self.group_ids: dict[str, int] = {}  # By process. Applied by restart().
        self._program = program
        self._user = user
        self._stopped_names: set[str] = set()
        self._crashed_names: set[str] = set()

    def run(self, command: str, group_id: int | None = None) -> Any:
        """Runs `remora COMMAND --json` and returns the parsed output."""
        return json.loads(self.run_as_text(command + " --json", group_id))

    def run_as_text(self, command: str, group_id: int | None = None) -> str:
        result = subprocess.run(
            [self._program, *shlex.split(command), "--cluster", self.directory], text=True,
            capture_output=True, timeout=TIMEOUT_S, user=self._user, group=group_id, cwd="/")
        assert result.returncode >= 0 and not CRASH_PATTERN.search(result.stderr), result
        if result.returncode != 0:
            raise CommandError(result.stderr)
        return result.stdout

    def get_processes(self) -> dict[str, Json]:
        return {process["name"]: process for process in self.run("dev status")["processes"]}

    def get_host_names(self) -> list[str]:
        return [name for name in self.get_processes() if name.startswith("host")]

    def get_host(self, name: str) -> Json:
        host: Json = self.run(f"host list {name}")["hosts"][0]
        return host

    def get_data_directory(self, name: str) -> Path:
        return Path(self.get_processes()[name]["data_directory"])

    def get_disk_usage_bytes(self, name: str) -> int:
        # du reports the total even if a file disappears meanwhile.
        result = subprocess.run(["du", "--summarize", "--block-size=1",
                                 self.get_data_directory(name)], capture_output=True)
        return int(result.stdout.split()[0])

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def kill(self, *names: str) -> None:
        self._record_crashes(names)
        self._stopped_names.update(names)
        self.run("dev kill " + " ".join(names))

    def pause(self, name: str) -> None:
        self.run(f"dev pause {name}")

    def resume(self, name: str) -> None:
        self.run(f"dev resume {name}")

    def wipe(self, host: str) -> None:
        self.run(f"dev wipe {host}")

    def terminate(self, name: str) -> None:
        """Begins a planned stop."""
        self._record_crashes([name])
        self._stopped_names.add(name)
        os.kill(self.get_processes()[name]["pid"], signal.SIGTERM)

    def terminate_and_wait(self, name: str) -> None:
        self.terminate(name)
        wait_until(lambda: bool(self.get_processes()[name]["state"] == "stopped"),
                   description=f"{name} to stop")

    def restart(self, *names: str) -> None:
        for name in names:
            self._record_crashes([name])
            self.run(f"dev restart {name}", self.group_ids.get(name))
            self._stopped_names.discard(name)

    def reload(self, name: str) -> None:
        ready_count = self.read_log(name).count(READY_MESSAGE)
        os.kill(self.get_processes()[name]["pid"], signal.SIGHUP)
        wait_until(lambda: self.read_log(name).count(READY_MESSAGE) > ready_count,
                   description=f"{name} to be ready again")

    def start(self, options: str = "") -> None:
        self.run(f"dev up {options}")
        self._stopped_names.clear()

    def stop(self) -> None:
        names = list(self.get_processes())
        self._record_crashes(names)
        self._stopped_names.update(names)
        self.run("dev down")

    def wait_for_leader(self) -> None:
        """After a start of etcd or placement, an election may outlast a command's retry period."""
        def get_error() -> str:
            try:
                self.run("volume list")
            except CommandError as error:
                return str(error)
            return ""
        wait_until(get_error, lambda error: not error, "a placement leader")

    @contextmanager
    def serialize_copies(self) -> Iterator[None]:
        """A copy transfers as many chunks at once as its rate requires at the current latency.

        On a loaded machine, a few MiB/s complete all chunks of a small volume at the same moment.
        """
        self.run("copies limit --host-rate 1MiB")
        yield
        self.run("copies limit --host-rate 0")

    def wait_until_empty(self, name: str) -> None:
        def is_empty(host: Json) -> bool:
            return bool(host["is_up"] and host["replica_count"] == host["live_bytes"] == 0)
        wait_until(lambda: self.get_host(name), is_empty, f"{name} to hold nothing")

    def find_crashes(self) -> list[str]:
        """Describes each unrequested exit up to the last stop(), and each report in a log."""
        crashes = [f"{name} exited by itself" for name in sorted(self._crashed_names)]
        for name in self.get_processes():
            # After SIGTERM, etcd can close its database under a running request, and then panics.
            if name == "etcd" and name not in self._crashed_names:
                continue
            lines = self.read_log(name).splitlines()
            index = next((i for i, line in enumerate(lines) if CRASH_PATTERN.search(line)), None)
            if index is not None:
                crashes.append("\n".join([f"{name}:", *lines[index:index + LOG_TAIL_LINE_COUNT]]))
        return crashes

    def print_log_tails(self) -> None:
        for path in sorted(self.directory.glob("logs/*.log")):
            lines = self.read_log(path.stem).splitlines()
            print(f"--- {path.name}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")

    def save_logs(self) -> Path:
        """Copies the logs to a directory that outlasts the cluster, named for the current test."""
        test_name = re.sub(r"\W+", "_", os.environ.get("PYTEST_CURRENT_TEST", "cluster"))[-200:]
        output_directory = BUILD_DIRECTORY / "test-logs" / test_name / self.directory.parent.name
        shutil.copytree(self.directory / "logs", output_directory, dirs_exist_ok=True)
        return output_directory

    def _record_crashes(self, names: Iterable[str]) -> None:
        processes = self.get_processes()
        self._crashed_names.update(name for name in names if name not in self._stopped_names
                                   and processes[name]["state"] == "stopped")


def install_program(program: Path, directory: Path) -> Path:
    """Copies `program` and its daemon without changing the files of running processes."""
    for source in (program, program.with_name("remorad")):
        (directory / source.name).unlink(missing_ok=True)
        shutil.copy(source, directory)
    return directory / program.name


@contextmanager
def run_cluster(options: str, user: str | None = None,
                program: Path | None = None) -> Iterator[Cluster]:
    """Runs `dev up OPTIONS`. At the end, deletes the cluster and fails if a daemon crashed.

    `program` is installed in the parent of the cluster's directory.
    """
    with tempfile.TemporaryDirectory(prefix="remora-test-") as directory:
        cluster_directory = Path(directory, "cluster")
        if user is None and program is None:
            cluster = Cluster(cluster_directory)
        else:
            if user is not None:  # The build directory may be closed to that user.
                shutil.chown(directory, user)
            program = install_program(program or BUILD_DIRECTORY / "remora", Path(directory))
            cluster = Cluster(cluster_directory, program, user)
        cluster.start(options)
        try:
            yield cluster
        except BaseException:
            cluster.print_log_tails()
            print(f"the logs are in {cluster.save_logs()}")
            raise
        finally:
            cluster.stop()
            crashes = cluster.find_crashes()
            assert not crashes, "\n".join(crashes)
