"""What a command reports when it, or a part that it depends on, fails."""

import json
import socket
import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY


@pytest.mark.cluster(nodes=3)
def test_json_failure_has_a_stable_code(cluster):
    cluster.run("volume create db --size 4MiB")
    cluster.run("volume attach db --host host0")
    for command, expected_code in [("volume show absent", "not_found"),
                                   ("host drain absent", "not_found"),
                                   ("volume create db --size 4MiB", "already_exists"),
                                   ("volume delete db", "failed_precondition"),
                                   ("volume create other --size 1.5GiB", "invalid_argument"),
                                   ("volume absent", "invalid_argument"),
                                   ("host maintenance host0 --timeout 1", "deadline_exceeded")]:
        result = subprocess.run(
            [BUILD_DIRECTORY / "remora", *command.split(), "--json", "--cluster",
             cluster.directory], text=True, capture_output=True)
        error = json.loads(result.stdout)["error"]
        assert result.returncode != 0 and error["code"] == expected_code, result
        assert error["message"] in result.stderr


@pytest.mark.cluster(nodes=3)
def test_dev_up_prints_the_url_only_if_the_page_is_served(cluster):
    address = cluster.get_processes()["placement"]["http_address"]
    cluster.stop()
    assert f"http://{address}/" in cluster.run_as_text("dev up")
    cluster.stop()
    ip, port = address.split(":")
    with socket.create_server((ip, int(port))):
        output = cluster.run_as_text("dev up")
    assert "http://" not in output and "not served" in output
