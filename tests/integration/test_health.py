"""No output says ok, drained or complete when it is not."""

import os
import re
import signal

import pytest

from tests.integration.test_damaged_blocks import corrupt_block, corrupt_block_on_spares
from tests.support.cluster import MIB, REPOSITORY_DIRECTORY, CommandError
from tests.support.guest import BLOCK_BYTES, Guest, create_filled_guest, is_command_complete
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def wait_until_healthy(cluster):
    return wait_until(lambda: cluster.run("status"), lambda status: status["health"] == "ok")


def get_subjects(status, code):
    return [condition["subject"] for condition in status["conditions"] if condition["code"] == code]


@pytest.mark.cluster(nodes=3)
def test_status_shows_an_outage_of_etcd_and_each_condition_has_an_alert(cluster):
    wait_until_healthy(cluster)
    cluster.kill("etcd")
    status = cluster.run("status")
    assert status["health"] == "critical"
    assert get_subjects(status, "etcd_unavailable") == ["cluster"]
    cluster.restart("etcd")
    codes = set(wait_until_healthy(cluster)["condition_counts"])

    manual = (REPOSITORY_DIRECTORY / "docs" / "monitoring.md").read_text()
    assert codes == set(re.findall(r"^\| `(\w+)` \| (?:critical|warning|info) ", manual, re.M))
    rules = (REPOSITORY_DIRECTORY / "monitoring" / "alerts.yml").read_text()
    alerted_codes = "|".join(re.findall(r'code=~?"(.*?)"', rules)).split("|")
    assert set(alerted_codes) == codes - {"volume_in_maintenance"}


def test_host_without_etcd_is_reported_and_does_not_restart_under_its_guest(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    guest.volume.wait_until_converged()
    wait_until_healthy(cluster)
    with firewall.separate_processes(["host0"], ["etcd"]):
        status = wait_until(lambda: cluster.run("status"),
                            lambda status: get_subjects(status, "host_without_etcd"))
        assert status["health"] != "ok"
        assert get_subjects(status, "host_without_etcd") == ["host host0"]
        with pytest.raises(CommandError, match="cannot use etcd"):
            cluster.run("host maintenance host0 --allow-attached --timeout 1")
        os.kill(cluster.get_processes()["host0"]["pid"], signal.SIGHUP)
        wait_until(lambda: "postponing the reload" in cluster.read_log("host0"))
        guest.write()
        guest.check_content()
    wait_until(lambda: "reloading on a signal" in cluster.read_log("host0"))
    guest.check_content()
    wait_until_healthy(cluster)


def test_status_names_a_volume_whose_request_does_not_complete(cluster):
    guest = create_filled_guest(cluster, MIB)
    guest.write(BLOCK_BYTES)  # Tells the members that the earlier writes are committed.
    guest.volume.wait_until_converged()
    remote_hosts = guest.volume.get_remote_hosts()
    spare_hosts = guest.volume.get_hosts_without_copy()
    cluster.kill(*remote_hosts)
    guest.write(BLOCK_BYTES)
    corrupt_block_on_spares(guest, spare_hosts, 0)
    corrupt_block(guest, "host0", 0)
    cookie = guest.handle.aio_pread(bytearray(BLOCK_BYTES), 0)
    wait_until(lambda: cluster.run_as_text("status"), lambda text: "request to volume db" in text)
    assert get_subjects(cluster.run("status"), "requests_blocked") == ["host host0"]
    assert "remora-activate" not in cluster.run_as_text("status")  # It has no libvirt domain.
    cluster.restart(*remote_hosts)
    wait_until(lambda: is_command_complete(guest.handle, cookie))
    wait_until_healthy(cluster)


@pytest.mark.cluster(nodes=4, copy_rate="1MiB")
def test_status_is_not_ok_from_a_crash_until_the_member_has_caught_up(cluster):
    guest = create_filled_guest(cluster, 8 * MIB)
    wait_until_healthy(cluster)
    host = guest.volume.get_remote_hosts()[0]
    cluster.kill(host)
    assert cluster.run("status")["health"] != "ok"
    guest.fill()
    cluster.restart(host)
    wait_until_healthy(cluster)
    assert [member["completeness"] for member in guest.volume.get_status()["members"]
            if member["host"] == host] == [1]


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_status_warns_before_a_store_refuses_writes(cluster):
    guest = Guest(Volume(cluster, "db", 256 * MIB))
    offset = 0
    while not get_subjects(status := cluster.run("status"), "store_nearly_full"):
        available_bytes = cluster.get_host("host0")["stores"][0]["available_bytes"]
        assert status["health"] != "ok" or available_bytes > 24 * MIB
        guest.write(offset, 2 * MIB)
        offset += 2 * MIB
    assert (status["health"], status["provisioned_bytes"]) == ("critical", 3 * 256 * MIB)


def test_drain_waits_for_a_guest_that_arrived_after_it(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    host = guest.volume.get_hosts_without_copy()[0]
    cluster.run(f"host drain {host} --wait")
    guest.volume.migrate(host)
    with pytest.raises(CommandError, match="db: it is still attached"):
        cluster.run(f"host drain {host} --wait --timeout 1")
    guest.volume.migrate("host0")
    cluster.run(f"host drain {host} --wait")


@pytest.mark.cluster(nodes=4)
def test_figures_of_a_volume_without_an_online_copy_are_unknown(cluster):
    guest = create_filled_guest(cluster, 4 * MIB)
    cluster.kill(*guest.volume.get_status()["replica_hosts"])
    status = guest.volume.get_status()
    assert (status["allocated_bytes"], status["locality"]) == (None, None)
    assert status["min_durable_copies"] == 0
    assert "(unknown allocated)" in cluster.run_as_text("volume show db")
    assert get_subjects(cluster.run("status"), "volume_owner_down") == ["volume db"]
