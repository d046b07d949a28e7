"""Runs the `remora` command with one cluster directory."""

import json
import subprocess
import time
from collections.abc import Collection
from typing import Any

Json = dict[str, Any]

# After these, the command may or may not have taken effect.
TRANSIENT_ERROR_CODES = ("unavailable", "deadline_exceeded", "unknown", "aborted")
RETRY_DELAYS_S = (0.1, 1.0, 5.0)


class CommandError(Exception):
    def __init__(self, arguments: Collection[str], code: str, message: str) -> None:
        super().__init__(f"remora {' '.join(arguments)}: {code}: {message}")
        self.code = code


class Cli:
    def __init__(self, cluster_directory: str, program: str = "remora") -> None:
        self._cluster_directory = cluster_directory
        self._program = program

    def run_command(self, *arguments: str, ignored_codes: Collection[str] = ()) -> Json:
        """Repeats the command after a transient error. Returns {} after one of `ignored_codes`."""
        for delay_s in RETRY_DELAYS_S:
            try:
                return self.run_command_once(*arguments, ignored_codes=ignored_codes)
            except CommandError as error:
                if error.code not in TRANSIENT_ERROR_CODES:
                    raise
            time.sleep(delay_s)
        return self.run_command_once(*arguments, ignored_codes=ignored_codes)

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
