import json

import pytest

from tests.integration.test_vhost_user import start_source, wait_for_owner
from tests.support.cluster import BUILD_DIRECTORY, MIB, CommandError
from tests.support.guest import create_filled_guest, run_load, run_tool
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized


def test_drained_host_holds_nothing_and_copies_never_drop(cluster):
    detached_guest = create_filled_guest(cluster, name="detached")
    detached_guest.volume.run("detach")
    remote_guest = create_filled_guest(cluster, name="remote")
    remote_guest.connect(remote_guest.volume.migrate(remote_guest.volume.get_remote_hosts()[0]))
    volume = Volume(cluster, "db", 32 * MIB)
    with (run_load(volume.attach("host0")) as load, volume.require_three_copies(),
          detached_guest.volume.require_three_copies(), remote_guest.volume.require_three_copies()):
        cluster.run("host drain host0")
        load.migrate(volume, volume.get_hosts_without_copy()[0])
        cluster.run("host drain host0 --wait")
        assert cluster.get_host("host0")["replica_count"] == 0
        cluster.wait_until_empty("host0")
        cluster.kill("host0")
        for drained_volume in (volume, detached_guest.volume, remote_guest.volume):
            status = drained_volume.wait_until_converged()
            assert "host0" not in [member["host"] for member in status["members"]]
        load.wait_for_writes()
    remote_guest.check_content()
    assert detached_guest.volume.get_status()["owner"] is None
    detached_guest.connect(detached_guest.volume.attach("host1"))
    detached_guest.check_content()


@pytest.mark.parametrize("outcome", ["source_exits", "destination_writes"])
def test_drain_waits_while_a_source_can_resume(cluster, outcome):
    volume, source, destination = start_source(cluster)
    source.stop_ring()
    destination.start_ring()
    wait_for_owner(volume, "host1")
    cluster.run("host drain host0")
    wait_until(lambda: "can still resume" in str(cluster.get_host("host0")["drain_wait_reasons"]))
    with pytest.raises(CommandError, match="source can still resume"):
        cluster.run("host drain host0 --wait --timeout 2")
    assert [host["is_safe_to_reboot"] for host in cluster.run("status")["hosts"]
            if host["name"] == "host0"] == [False]
    if outcome == "source_exits":
        source.close()
    else:
        destination.write(0, bytes(4096))
    cluster.run("host drain host0 --wait")


def test_draining_host_receives_no_new_member(cluster):
    cluster.run("host drain host4 --wait")
    cluster.run("host drain host4 --wait")
    for index in range(6):
        cluster.run(f"volume create v{index} --size 1GiB")
    assert cluster.get_host("host4")["replica_count"] == 0
    cluster.run("host undrain host4")
    assert "host4" in Volume(cluster, "db", MIB, "host4").get_status()["replica_hosts"]


@pytest.mark.cluster(nodes=3)
def test_drain_without_a_target_waits_with_a_reason(cluster):
    guest = create_filled_guest(cluster)
    with guest.volume.require_three_copies():
        cluster.run("host drain host1")
        wait_until(lambda: cluster.get_host("host1")["drain_wait_reasons"])
        guest.write()
    assert "host1" in guest.volume.wait_until_converged()["replica_hosts"]
    guest.check_content()


@pytest.mark.cluster(nodes=6)
def test_two_members_drain_at_once(cluster):
    guest = create_filled_guest(cluster)
    hosts = guest.volume.get_remote_hosts()
    with guest.volume.require_three_copies():
        for option in ("", "--wait"):
            for host in hosts:
                cluster.run(f"host drain {host} {option}")
    assert not set(hosts) & set(guest.volume.wait_until_converged()["replica_hosts"])
    guest.check_content()


@pytest.mark.cluster(nodes=6)
def test_benchmark_drains_a_host_with_neighbours(cluster):
    options = ("--size 64MiB --write-rate 2000 --warm-up 0.2 --duration 1 --neighbour-size 8MiB "
               "--neighbour-rate 100 --polling off --quiet --json")
    report = json.loads(run_tool(BUILD_DIRECTORY / "remora-bench", "drain",
                                 "--cluster", cluster.directory, *options.split()))
    assert report["passed"] and report["read_back_bytes"] >= 64 * MIB
    assert set(report["phases"]) == {"before", "during", "after"}
    assert not report["result"]["destination_had_member"]
    assert report["result"]["min_durable_copies"] >= 3
