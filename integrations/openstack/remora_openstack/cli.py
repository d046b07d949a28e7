"""Runs the `remora` command with one cluster directory."""

import json
import logging
import subprocess
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from typing import Any

Json = dict[str, Any]

LOG = logging.getLogger(__name__)
# After these, the command may or may not have taken effect.
TRANSIENT_ERROR_CODES = ("unavailable", "deadline_exceeded", "unknown", "aborted")
RETRY_DELAYS_S = (0.1, 1.0, 5.0)
EXISTS = ("already_exists",)
MISSING = ("not_found",)


class CommandError(Exception):
    def __init__(self, arguments: Collection[str], code: str, message: str) -> None:
        super().__init__(f"remora {' '.join(arguments)}: {code}: {message}")
        self.code = code
        self.is_transient = code in TRANSIENT_ERROR_CODES


def retry_transient_errors(run_attempt: Callable[[], Json]) -> Json:
    for delay_s in RETRY_DELAYS_S:
        try:
            return run_attempt()
        except CommandError as error:
            if not error.is_transient:
                raise
        time.sleep(delay_s)
    return run_attempt()


@contextmanager
def log_command_error(action: str) -> Iterator[None]:
    """For a step whose failure a later call repairs."""
    try:
        yield
    except CommandError as error:
        LOG.warning("Failed to %s: %s", action, error)


class Cli:
    def __init__(self, cluster_directory: str, program: str = "remora") -> None:
        self._cluster_directory = cluster_directory
        self._program = program

    def run_command(self, *arguments: str, ignored_codes: Collection[str] = ()) -> Json:
        """Repeats the command after a transient error. Returns {} after one of `ignored_codes`."""
        return retry_transient_errors(
            lambda: self.run_command_once(*arguments, ignored_codes=ignored_codes))

    def run_command_once(self, *arguments: str, ignored_codes: Collection[str] = ()) -> Json:
        result = subprocess.run(
            [self._program, *arguments, "--cluster", self._cluster_directory, "--json"],
            stdin=subprocess.DEVNULL, capture_output=True, text=True)
        try:
            output: Json = json.loads(result.stdout)
        except ValueError:
            raise CommandError(arguments, "unknown",
                               f"exit_code={result.returncode}: {result.stderr}") from None
        if result.returncode == 0:
            return output
        if output["error"]["code"] in ignored_codes:
            return {}
        raise CommandError(arguments, output["error"]["code"], output["error"]["message"])

    def run_host_command_once(self, *arguments: str, ignored_codes: Collection[str] = ()) -> Json:
        """For a command that needs one host, whose restart has the same code as a refusal."""
        try:
            return self.run_command_once(*arguments, ignored_codes=ignored_codes)
        except CommandError as error:
            error.is_transient |= error.code == "failed_precondition"
            raise

    def find_volume(self, name: str) -> Json:
        """Returns {} if the volume does not exist."""
        return self.run_command("volume", "show", name, ignored_codes=MISSING)

    def list_snapshots(self, name: str) -> list[Json]:
        output = self.run_command("snapshot", "list", name, ignored_codes=MISSING)
        return list(output.get("snapshots", []))

    def list_ancestors(self, volume: Json) -> Iterator[Json]:
        while volume.get("parent") and (volume := self.find_volume(
                volume["parent"].partition("@")[0])):
            yield volume
