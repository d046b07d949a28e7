import json
import subprocess
import sys

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from tests.support.guest import create_filled_guest


def run_module(name, arguments):
    return subprocess.run([sys.executable, "-m", name, *arguments.split()], text=True,
                          capture_output=True, cwd=REPOSITORY_DIRECTORY)


def wait_for_read_counts(volume):
    """`volume show` omits the counts if the owner answers late."""
    status = volume.wait_for_status(lambda status: status["read_counts"], "read counts")
    return status["read_counts"]


@pytest.mark.cluster(copy_rate="1MiB")
def test_read_counts_distinguish_local_from_remote_and_restart_with_the_epoch(cluster):
    guest = create_filled_guest(cluster)
    volume = guest.volume
    volume.wait_until_converged()
    guest.check_range(0, 4096)
    assert wait_for_read_counts(volume) == {"local": 1, "remote": 0}

    # At this copy rate, the last chunk reaches the destination after more than 10 s.
    destination = volume.get_hosts_without_copy()[0]
    guest.connect(volume.migrate(destination))
    guest.check_range(volume.size_bytes - 4096, 4096)
    assert wait_for_read_counts(volume) == {"local": 0, "remote": 1}
    volume.run("detach")
    assert volume.get_status()["read_counts"] is None


def test_compare_reports_each_run_and_leaves_no_file(tmp_path):
    parent_directory, output_directory = tmp_path / "clusters", tmp_path / "output"
    parent_directory.mkdir()
    result = run_module(
        "bench.compare",
        f"--directory {parent_directory} --output-directory {output_directory} "
        f"--build {BUILD_DIRECTORY} --rows depth-1,locality --stores fresh --repetitions 2 "
        "--duration 1 --size-mib 16 --capacity-mib 256")
    assert result.returncode == 0, result.stderr
    assert not list(parent_directory.iterdir())
    samples = json.loads((output_directory / "results.json").read_text())["samples"]
    latencies = [sample for sample in samples if "depth 1" in sample["figure"]["measure"]]
    assert [sample["repetition"] for sample in latencies] == [1, 2]
    assert all(sample["figure"]["value"] > 0 for sample in latencies)
    assert result.stdout.count("| Write at depth 1") == 1

    plot_path = tmp_path / "drain.svg"
    result = run_module("bench.plot_drain",
                        f"{output_directory}/build0-fresh-run1-locality.json {plot_path}")
    assert result.returncode == 0, result.stderr
    assert "Locality (%)" in plot_path.read_text()


def test_compare_rejects_an_unknown_row(tmp_path):
    result = run_module("bench.compare",
                        f"--directory {tmp_path} --output-directory {tmp_path} --rows steady,fast")
    assert result.returncode == 2
    assert "'fast' is not one of reads" in result.stderr
