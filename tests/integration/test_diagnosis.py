"""`remora top`, and what `volume show` and the metrics say about slow members and copies."""

import os
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.guest import create_filled_guest, run_load
from tests.support.monitoring import Metrics, get_http_url, run_browser
from tests.support.volatile_disk import VolatileDisk
from tests.support.volume import Volume
from tests.support.waiting import wait_until

WRITE_DELAY_MS = 100


def list_top_names(cluster, options=""):
    return [volume["name"] for volume in cluster.run(f"top --interval 0.3 {options}")["volumes"]]


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)
def test_top_ranks_the_volumes_of_the_cluster_or_a_host(cluster):
    Volume(cluster, "detached", 4 * MIB)
    Volume(cluster, "idle", 4 * MIB).attach("host0")
    with run_load(Volume(cluster, "loaded", 4 * MIB).attach("host1"), "--write-rate 200"):
        for key in ("requests", "bytes", "latency"):
            wait_until(lambda: list_top_names(cluster, f"--sort {key}"),
                       lambda names: names == ["loaded", "idle"], f"the order by {key}")
        top = wait_until(lambda: cluster.run("top --limit 1"),
                         lambda top: top["volumes"][0]["write"]["latency_us"], "a write latency")
        assert (len(top["volumes"]), top["volume_count"], top["unmeasured_hosts"]) == (1, 2, [])
        assert top["volumes"][0]["owner"] == "host1"
        assert list_top_names(cluster, "--host host0") == ["idle"]

    for options, cause in [("--host absent", "'absent' is not registered"),
                           ("--interval 61", "interval_ms=61000 is outside"),
                           ("--sort size", "expected requests, bytes or latency")]:
        with pytest.raises(CommandError, match=cause):
            cluster.run(f"top {options}")
    cluster.kill("host1")
    text = wait_until(lambda: cluster.run_as_text("top --interval 0.1"),
                      lambda text: "stalled" in text, "the stalled volume")
    assert "1 of 1 attached volume.\nNo answer from host1." in text


@pytest.mark.cluster(copy_rate="2MiB")
def test_names_the_limit_of_a_copy_while_it_runs(cluster):
    volume = create_filled_guest(cluster, 16 * MIB).volume
    destination = volume.get_hosts_without_copy()[0]
    volume.migrate(destination)
    expected = {"resource": "max_rate", "host": destination}
    volume.wait_for_status(
        lambda status: expected in [member["copy_bottleneck"] for member in status["members"]],
        "the bottleneck")
    wait_until(lambda: cluster.run_as_text("volume show db"),
               lambda text: f"limited by copy_rate_max of {destination}" in text, "its text")
    wait_until(lambda: Metrics(cluster, destination),
               lambda metrics: metrics.get_values("copy_bottleneck", resource="max_rate") == [1],
               "its metric")
    assert not any(member["copy_bottleneck"] for member in volume.wait_until_converged()["members"])
    wait_until(lambda: not any(Metrics(cluster, destination).get_values("copy_bottleneck")),
               description="the metric's end")


@pytest.fixture
def slow_cluster():
    """Has three hosts. The devices of host1 and host2 delay each write."""
    if os.geteuid() != 0 or not all(map(os.path.exists, ["/dev/fuse", "/dev/loop-control"])):
        pytest.skip("requires root, FUSE and loop devices")
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="remora-test-")))
        cluster = Cluster(directory / "cluster")
        cluster.run("dev init --nodes 3 --capacity 128MiB")
        for host in ("host1", "host2"):
            disk = VolatileDisk(directory / host, 128 * MIB, WRITE_DELAY_MS)
            cleanup.callback(disk.detach)
            disk.attach()
            cluster.get_data_directory(host).mkdir(parents=True, exist_ok=True)
            (cluster.get_data_directory(host) / "log").symlink_to(disk.device)
        cleanup.callback(cluster.stop)
        cleanup.callback(cluster.print_log_tails)
        cluster.start()
        yield cluster


def test_names_two_slow_members_and_their_stores(slow_cluster):
    cluster = slow_cluster
    guest = create_filled_guest(cluster, MIB)

    def wait_for_slow_hosts(list_slow_hosts):
        def write_and_list():
            guest.write()
            return sorted(list_slow_hosts())
        wait_until(write_and_list, lambda hosts: hosts == ["host1", "host2"], "the slow members")

    def filter_hosts(predicate):
        return filter(predicate, cluster.get_host_names())

    wait_for_slow_hosts(lambda: filter_hosts(lambda host: guest.volume.get_member(host)["is_slow"]))
    wait_for_slow_hosts(lambda: filter_hosts(
        lambda host: f"{host} takes " in cluster.run_as_text("volume show db")))
    wait_for_slow_hosts(lambda: cluster.run("top --interval 0.1")["volumes"][0]["slow_hosts"])
    wait_for_slow_hosts(lambda: filter_hosts(
        lambda host: Metrics(cluster, "host0").get_values("slow_members", member=host) == [1]))
    with run_browser() as browser:
        browser.get(get_http_url(cluster, "placement") + "/#volume=db")
        wait_for_slow_hosts(lambda: browser.execute_script(
            "return [...document.querySelectorAll('.member.warning a')].map(link => link.text)"))

    for host in ("host1", "host2"):
        guest.write()
        member = guest.volume.get_member(host)
        assert member["store_id"] == cluster.get_host(host)["stores"][0]["id"]
        for field in ("write_latency_us", "store_write_latency_us"):
            assert member[field] >= 1000 * WRITE_DELAY_MS
        for metrics, name, labels in [
                (Metrics(cluster, "host0"), "volume_member_write", {"member": host}),
                (Metrics(cluster, host), "store", {"operation": "write"})]:
            [sum_s] = metrics.get_values(f"{name}_latency_seconds_sum", **labels)
            [count] = metrics.get_values(f"{name}_latency_seconds_count", **labels)
            assert 1000 * sum_s / count >= WRITE_DELAY_MS
    print(cluster.run_as_text("volume show db"), cluster.run_as_text("top"))
