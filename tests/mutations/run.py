"""Removes each safety rule of rules.toml from a copy of the tree, and runs the simulator on it.

Usage: python3 -m tests.mutations.run [--check] [--seed-count N] [--jobs N] [RULE...]
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
VIOLATION_PATTERN = r"(.*?)(?:: \w+=.*)?$"  # Captures the message without its values.
# A removed rule leaves unused variables. Unlike a compiler flag, this keeps ccache's other entries.
WARNING_PRAGMA = '#pragma clang diagnostic ignored "-Weverything"\n'


@dataclass
class Mutation:
    name: str
    mutated_files: dict[str, str]  # The new text, by path relative to the repository.
    scenario: str | None  # The scripted test that runs instead of random seeds.
    is_detection_expected: bool
    unit_test: tuple[str, str] | None  # The program and test that run instead of the simulator.
    pytest_node: str | None  # The integration test that runs instead, for a rule of a command.


def apply_edits(name: str, edits: list[dict[str, str]]) -> dict[str, str]:
    files: dict[str, str] = {}
    for edit in edits:
        path = edit["path"]
        text = files.get(path) or (REPOSITORY_DIRECTORY / path).read_text()
        match_count = text.count(edit["old"])
        if match_count != 1:
            sys.exit(f"rules.toml: {name}: {path} has {match_count} matches of {edit['old']!r}")
        files[path] = text.replace(edit["old"], edit["new"])
    return files


def load_mutations() -> dict[str, Mutation]:
    paths = sorted(Path(__file__).parent.glob("*rules.toml"))
    tables = tomllib.loads("\n".join(path.read_text() for path in paths))
    return {
        name: Mutation(
            name,
            apply_edits(name, table["edits"]),
            table.get("scenario"),
            "redundant_because" not in table,
            next(((key, value) for key, value in table.items() if key.endswith("_test")), None),
            table.get("pytest_node"),
        )
        for name, table in tables.items()
    }


def check_documentation(names: Iterable[str]) -> None:
    text = (REPOSITORY_DIRECTORY / "docs" / "mutations.md").read_text()
    if missing_names := [name for name in names if f"`{name}`" not in text]:
        sys.exit(f"docs/mutations.md does not list these rules: {', '.join(missing_names)}")


def configure_copy(directory: Path) -> None:
    for name in ("bench", "cmake", "simulation", "src"):
        shutil.copytree(REPOSITORY_DIRECTORY / name, directory / name)
    for name in ("CMakeLists.txt", "CMakePresets.json"):
        shutil.copy(REPOSITORY_DIRECTORY / name, directory)
    command = ["cmake", "--preset", "release"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)


def build_target(directory: Path, target: str, job_count: int) -> None:
    command = ["ninja", "--quiet", "-C", "build/release", f"-j{job_count}", target]
    subprocess.run(command, cwd=directory, check=True, stdout=sys.stderr)


def run_scenario(directory: Path, scenario: str, job_count: int) -> tuple[str, str] | None:
    """Returns `scenario` and its first violation or failed REMORA_CHECK.

    A failed assertion of the test is not a detection: it may only show that the schedule changed.
    """
    build_target(directory, "sim_test", job_count)
    command = ["build/release/sim_test", f"--gtest_filter=*Test.{scenario}/*"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    pattern = f"(?:^violation|: check failed): {VIOLATION_PATTERN}"
    match = re.search(pattern, result.stdout + result.stderr, re.MULTILINE)
    return (f"`{scenario}`", match[1]) if match else None


def run_unit_test(directory: Path, program: str, test_name: str,
                  job_count: int) -> tuple[str, str] | None:
    """Returns `test_name` and a description of its failure, or None if it passes."""
    build_target(directory, program, job_count)
    test_filter = f"*Test.{test_name}:*Test.{test_name}/*"  # The second matches parameters.
    command = [f"build/release/{program}", f"--gtest_filter={test_filter}"]
    result = subprocess.run(command, cwd=directory, capture_output=True)
    return (f"`{test_name}`", f"exit status {result.returncode}") if result.returncode else None


def run_integration_test(directory: Path, node: str, job_count: int) -> tuple[str, str] | None:
    """Returns the name of the test `node` and a description of its failure, or None."""
    build_target(directory, "remora", job_count)
    environment = os.environ | {"REMORA_BUILD_DIRECTORY": str(directory / "build/release")}
    result = subprocess.run([sys.executable, "-m", "pytest", "-n0", node], capture_output=True,
                            text=True, cwd=REPOSITORY_DIRECTORY, env=environment)
    match = re.search(r"^E +(.*)", result.stdout, re.MULTILINE)
    is_failed = result.returncode == 1  # Other codes mean that the test has not run.
    return (f"`{node.split('::')[-1]}`", match[1]) if is_failed and match else None


def find_first_failure(directory: Path, seed_count: int, job_count: int) -> tuple[int, str] | None:
    """Builds the simulator in `directory`. Returns the lowest failing seed and its violation."""
    build_target(directory, "remora-sim", job_count)
    options = [f"--seed-count={seed_count}", f"--jobs={job_count}", "--max-failures=1"]
    command = ["build/release/remora-sim", *options]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    failures = re.findall(rf"^seed (\d+) failed: {VIOLATION_PATTERN}", result.stdout, re.MULTILINE)
    return min((int(seed), str(violation)) for seed, violation in failures)


def run_mutation(mutation: Mutation, directory: Path, seed_count: int, job_count: int) -> bool:
    """Prints a row of a Markdown table. Returns whether the simulator detected the mutation."""
    originals = {path: (directory / path).read_text() for path in mutation.mutated_files}
    for path, text in mutation.mutated_files.items():
        (directory / path).write_text(WARNING_PRAGMA + text)
    failure: tuple[str | int, str] | None
    try:
        if mutation.unit_test:
            failure = run_unit_test(directory, *mutation.unit_test, job_count)
        elif mutation.pytest_node:
            failure = run_integration_test(directory, mutation.pytest_node, job_count)
        elif mutation.scenario:
            failure = run_scenario(directory, mutation.scenario, job_count)
        else:
            failure = find_first_failure(directory, seed_count, job_count)
    except subprocess.CalledProcessError:
        print(f"| `{mutation.name}` | none | the mutated source does not compile |", flush=True)
        return False
    finally:
        for path, text in originals.items():
            (directory / path).write_text(text)
    detector, violation = failure or ("none", "")
    print(f"| `{mutation.name}` | {detector} | {violation} |", flush=True)
    return failure is not None


def main() -> None:
    mutations = load_mutations()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", metavar="RULE", help="default: all")
    parser.add_argument("--check", action="store_true", help="only check the edits and the docs")
    parser.add_argument("--seed-count", type=int, default=20000, help="the limit for each rule")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    if unknown_rules := set(arguments.rules) - set(mutations):
        parser.error(f"unknown rules: {', '.join(sorted(unknown_rules))}")
    if arguments.check:
        check_documentation(mutations)
        return

    undetected_rules = []
    build_directory = REPOSITORY_DIRECTORY / "build"
    build_directory.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="mutations-", dir=build_directory) as directory_name:
        directory = Path(directory_name)
        configure_copy(directory)
        for name in arguments.rules or mutations:
            mutation = mutations[name]
            is_detected = run_mutation(mutation, directory, arguments.seed_count, arguments.jobs)
            if mutation.is_detection_expected and not is_detected:
                undetected_rules.append(name)
    if undetected_rules:
        sys.exit(f"expected a violation without: {', '.join(undetected_rules)}")


if __name__ == "__main__":
    main()
