"""The daemons' metrics, and the alert rules under a real Prometheus."""

import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.cluster import MIB, REPOSITORY_DIRECTORY
from tests.support.etcd import run_dev_etcdctl
from tests.support.guest import BLOCK_BYTES, create_filled_guest, run_tool
from tests.support.monitoring import MONITORING_DIRECTORY, Metrics, fetch_text, run_prometheus
from tests.support.waiting import wait_until

DOCUMENTATION_PATH = REPOSITORY_DIRECTORY / "docs" / "monitoring.md"


def wait_for_values(cluster, process_name, name, expected, **labels):
    return wait_until(lambda: Metrics(cluster, process_name),
                      lambda metrics: metrics.get_values(name, **labels) == expected,
                      f"{name} {labels} to be {expected} on {process_name}")


def test_each_alert_has_a_passing_test_and_a_runbook():
    run_tool("promtool", "check", "config", MONITORING_DIRECTORY / "prometheus.yml")
    run_tool("promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")
    alerts = set(re.findall(r"- alert: (\w+)", (MONITORING_DIRECTORY / "alerts.yml").read_text()))
    tests = (MONITORING_DIRECTORY / "alerts_test.yml").read_text()
    assert alerts == set(re.findall(r"- alertname: (\w+)", tests))
    assert alerts == set(re.findall(r"### (Remora\w+)", DOCUMENTATION_PATH.read_text()))


def test_metrics_are_valid_documented_and_cover_the_rules(cluster):
    create_filled_guest(cluster, 4 * MIB)
    cluster.run("host drain host0")
    names = set()
    for metrics in (Metrics(cluster, "host0"),
                    wait_for_values(cluster, "placement", "cluster_drain_stuck_volumes", [1])):
        subprocess.run(["promtool", "check", "metrics"], input=metrics.text, text=True, check=True)
        names |= metrics.get_family_names()
        expiry_times = metrics.get_values("certificate_expiry_timestamp_seconds")
        assert len(expiry_times) >= 2
        assert all(9 < (expiry - time.time()) / (365 * 86400) < 11 for expiry in expiry_times)
    assert names == set(re.findall(r"^\| `(remora_\w+)", DOCUMENTATION_PATH.read_text(), re.M))
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    assert {re.sub("_(bucket|count)$", "", name)
            for name in re.findall(r"remora_\w+", rules)} <= names


@pytest.mark.sanitized
def test_metrics_follow_a_volume_to_its_new_host(cluster):
    guest = create_filled_guest(cluster, 16 * MIB)
    for index in range(5):
        guest.check_range(index * BLOCK_BYTES, BLOCK_BYTES)
    guest.trim(0, MIB)
    source = wait_for_values(cluster, "host0", "volume_copies", [3], volume="db")
    for operation, request_count, byte_count in [("write", 16, 16 * MIB), ("discard", 1, MIB),
                                                 ("read", 5, 5 * BLOCK_BYTES)]:
        assert source.get_values("guest_requests_total", operation=operation) == [request_count]
        assert source.get_values("guest_bytes_total", operation=operation) == [byte_count]
        assert source.get_values("guest_latency_seconds_sum", operation=operation)[0] > 0
    assert source.get_values("volume_bytes_total", volume="db", operation="write") == [16 * MIB]
    assert source.get_values("store_written_bytes_total")[0] >= 16 * MIB

    destination = guest.volume.get_hosts_without_copy()[0]
    guest.volume.migrate(destination)
    guest.handle.shutdown()
    metrics = wait_for_values(cluster, destination, "volume_local", [1], host=destination)
    assert 15 * MIB <= metrics.get_values("copy_received_bytes_total")[0] <= 17 * MIB
    source = wait_for_values(cluster, "host0", "volume_local", [])
    assert source.get_values("guest_bytes_total", operation="write") == [16 * MIB]


@pytest.mark.cluster(nodes=3)
def test_prometheus_fires_and_resolves_alerts(cluster, tmp_path):
    guest = create_filled_guest(cluster, 4 * MIB)
    with run_prometheus(cluster, tmp_path) as prometheus:
        def wait_for_alerts(*names):
            # A loaded machine may be slow enough for these.
            ignored = {"RemoraLatencyHigh", "RemoraMemberSlow"}
            return wait_until(prometheus.get_firing_alerts,
                              lambda alerts: alerts.keys() - ignored == set(names),
                              f"alerts {names}")

        wait_for_alerts()
        cluster.kill("host2")
        alerts = wait_for_alerts("RemoraHostDown", "RemoraScrapeFailing", "RemoraVolumeStalled",
                                 "RemoraVolumesCritical")
        assert alerts["RemoraHostDown"]["host"] == "host2"
        assert alerts["RemoraVolumeStalled"]["volume"] == "db"
        cluster.restart("host2")
        cluster.kill("placement")
        wait_for_alerts("RemoraNoLeader", "RemoraScrapeFailing")
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_metrics_report_a_loss_of_etcd_and_its_recovery(cluster):
    create_filled_guest(cluster, 4 * MIB)
    cluster.kill("etcd")
    wait_for_values(cluster, "placement", "placement_etcd_up", [0])
    shutil.rmtree(cluster.get_data_directory("etcd"))
    cluster.restart("etcd")
    wait_for_values(cluster, "placement", "placement_metadata_frozen", [1])
    cluster.run("metadata recover")
    metrics = wait_for_values(cluster, "placement", "cluster_volumes", [1])
    assert metrics.get_values("placement_metadata_frozen") == [0]


@pytest.mark.cluster(nodes=3)
def test_exceeded_etcd_quota_is_reported_and_guests_continue(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    config_path = Path(cluster.get_processes()["etcd"]["config_path"])
    config = config_path.read_text()
    config_path.write_text(config + "quota-backend-bytes: 1\n")
    cluster.restart("etcd")
    wait_for_values(cluster, "placement", "placement_etcd_up", [0])
    guest.fill()
    guest.check_content()

    config_path.write_text(config)
    cluster.restart("etcd")
    assert Metrics(cluster, "placement").get_values("placement_etcd_up") == [0]
    run_dev_etcdctl(cluster, "administrator", "alarm disarm").check_returncode()
    wait_for_values(cluster, "placement", "placement_etcd_up", [1])
    wait_for_values(cluster, "placement", "placement_leader", [1])
    guest.connect(guest.volume.migrate("host1"))
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_http_address_is_configurable_and_not_needed_for_io(cluster):
    processes = cluster.get_processes()
    ip = processes["host0"]["listen_address"].split(":")[0]
    with socket.create_server((ip, 0)) as occupant:
        address = f"{ip}:{occupant.getsockname()[1]}"
        with open(processes["host0"]["config_path"], "a") as config:
            print(f'http_address = "{address}"', file=config)
        cluster.restart("host0")
        message = f"cannot serve HTTP on http_address={address}"
        wait_until(lambda: message in cluster.read_log("host0"), description=message)
        create_filled_guest(cluster, 4 * MIB).check_content()
    cluster.restart("host0")
    assert 'remora_store_failed{host="host0"' in fetch_text(f"http://{address}/metrics")
