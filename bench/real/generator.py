"""Steps through `remora-bench drain --interactive`."""

import json
from typing import Any

from bench.commands import BenchmarkError
from bench.real.rig import LineProcess


class Generator(LineProcess):
    def wait_for_step(self, expected_step: str) -> None:
        """After a failure, the generator prints its report instead."""
        if (line := self.read_line()) != expected_step:
            raise BenchmarkError(f"remora-bench failed: {json.loads(line)['error']}")

    def run_preparation_command(self, command: str) -> None:
        self.write_line(command)
        self.wait_for_step("prepared")

    def run_until_step(self, step: str) -> None:
        self.write_line()
        self.wait_for_step(step)

    def run_until_report(self) -> Any:
        self.write_line()
        report = json.loads(self.read_line())
        if not report["passed"]:
            raise BenchmarkError(f"remora-bench failed: {report['error']}")
        return report
