"""`remora top`, and what `volume show` and the metrics say about slow members and copies."""

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import enable_disk_faults, inject_disk_fault
from tests.support.guest import Guest, create_filled_guest, run_load
from tests.support.monitoring import Metrics, get_http_url, run_browser
from tests.support.volume import Volume
from tests.support.waiting import wait_until

MIN_SLOW_LATENCY_MS = 100  # Half of the delay that the fault "slow" adds.


def list_top_names(cluster, options=""):
    return [volume["name"] for volume in cluster.run(f"top --interval 0.3 {options}")["volumes"]]


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)
def test_top_ranks_the_volumes_of_the_cluster_or_a_host(cluster):
    Volume(cluster, "detached", 4 * MIB)
    Volume(cluster, "idle", 4 * MIB).attach("host0")
    with run_load(Volume(cluster, "small", 4 * MIB).attach("host1"), "--write-rate 200"):
        with run_load(Volume(cluster, "large", 16 * MIB).attach("host2"),
                      "--write-rate 0 --block-size 1MiB", read_rate=20):
            for key, expected in [("requests", ["small", "large", "idle"]),
                                  ("bytes", ["large", "small", "idle"]), ("latency", ["idle"])]:
                wait_until(lambda: list_top_names(cluster, f"--sort {key}")[-len(expected):],
                           lambda names: names == expected, f"the order by {key}")
        cluster.run("volume detach large")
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
def slow_guest(cluster):
    enable_disk_faults(cluster)
    guest = Guest(Volume(cluster, "db", MIB))
    with inject_disk_fault(cluster, "host1", "slow"), inject_disk_fault(cluster, "host2", "slow"):
        yield guest


@pytest.mark.cluster(nodes=3, zones=3)
def test_members_of_different_zones_are_not_compared(cluster, slow_guest):
    def write_and_get_member():
        slow_guest.write()
        return slow_guest.volume.get_member("host1")

    member = wait_until(write_and_get_member, lambda member: (
        member["write_latency_us"] or 0) > 1000 * MIN_SLOW_LATENCY_MS)
    assert not member["is_slow"]


@pytest.mark.cluster(nodes=3)
def test_names_two_slow_members_and_their_stores(cluster, slow_guest):
    def wait_for_slow_hosts(is_slow):
        def write_and_list_hosts():
            slow_guest.write()
            return [host for host in ("host0", "host1", "host2") if is_slow(host)]
        wait_until(write_and_list_hosts, lambda hosts: hosts == ["host1", "host2"], "slow members")

    def get_mean_ms(host, name, **labels):
        metrics = Metrics(cluster, host)
        sum_s, count = (sum(metrics.get_values(f"{name}_latency_seconds_{part}", **labels))
                        for part in ("sum", "count"))
        return 1000 * sum_s / max(count, 1)

    get_member = slow_guest.volume.get_member
    wait_for_slow_hosts(lambda host: get_member(host)["is_slow"])
    for field in ("write_latency_us", "store_write_latency_us"):
        wait_for_slow_hosts(
            lambda host: (get_member(host)[field] or 0) > 1000 * MIN_SLOW_LATENCY_MS)
    wait_for_slow_hosts(lambda host: f"its store {cluster.get_host(host)['stores'][0]['id']} takes"
                        in cluster.run_as_text("volume show db"))
    wait_for_slow_hosts(
        lambda host: host in cluster.run("top --interval 0.1")["volumes"][0]["slow_hosts"])
    wait_for_slow_hosts(
        lambda host: Metrics(cluster, "host0").get_values("slow_members", member=host) == [1])
    wait_for_slow_hosts(
        lambda host: get_mean_ms("host0", "volume_member_write", member=host) > MIN_SLOW_LATENCY_MS)
    wait_for_slow_hosts(
        lambda host: get_mean_ms(host, "store", operation="write") > MIN_SLOW_LATENCY_MS)
    with run_browser() as browser:
        browser.get(get_http_url(cluster, "placement") + "/#volume=db")
        wait_for_slow_hosts(lambda host: host in browser.execute_script(
            "return [...document.querySelectorAll('.member.warning a')].map(link => link.text)"))
