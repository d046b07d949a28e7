import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.deployment import create_deployment
from tests.support.guest import create_filled_guest, run_load
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized


def describe_refusal(cluster, host):
    with pytest.raises(CommandError) as error:
        cluster.run(f"host maintenance {host} --timeout 0.1")
    return str(error.value)


def list_copy_events(cluster):
    return cluster.run("events --action 'add replica'")["events"]


@pytest.mark.cluster(replacement_delay=3)
def test_reboot_copies_only_the_changed_blocks(cluster):
    guest = create_filled_guest(cluster)
    volume = guest.volume
    replica_hosts = volume.get_status()["replica_hosts"]
    host, other_host = volume.get_remote_hosts()
    assert cluster.run(f"host maintenance {host}")["is_ready"]
    cluster.kill(host)
    guest.write()
    cluster.restart("placement")
    time.sleep(5)  # Longer than the replacement delay.
    status = cluster.run("status")
    assert (status["health"], status["maintenance_volume_count"]) == ("ok", 1)
    assert [(entry["name"], entry["maintenance"]) for entry in status["hosts"]] == [
        (host, "granted")]
    with pytest.raises(CommandError, match=f"volume {volume.name}: .*{host} is in maintenance"):
        cluster.run(f"host maintenance {other_host} --timeout 0.5")

    cluster.restart(host)
    cluster.run(f"host maintenance {host} --end --wait")
    assert 0 < volume.get_member(host)["filled_bytes"] < volume.size_bytes / 2
    cluster.run(f"host maintenance {other_host}")
    assert volume.wait_until_converged()["replica_hosts"] == replica_hosts
    guest.check_content()


def test_concurrent_requests_are_granted_in_turn(cluster):
    guest = create_filled_guest(cluster)
    hosts = guest.volume.get_remote_hosts()

    def get_granted_hosts():
        return [host["name"] for host in cluster.run("status")["hosts"]
                if host["maintenance"] == "granted"]

    with ThreadPoolExecutor() as executor:
        requests = {host: executor.submit(cluster.run, f"host maintenance {host}")
                    for host in hosts}
        while requests:
            [host] = wait_until(get_granted_hosts)
            requests.pop(host).result()
            cluster.restart("placement")
            cluster.kill(host)
            guest.write()
            assert get_granted_hosts() == [host]
            cluster.restart(host)
            cluster.run(f"host maintenance {host} --end")
    guest.volume.wait_until_converged()
    guest.check_content()


def test_planned_patch_cycle_adds_no_copy(cluster):
    volume = Volume(cluster, "db", 16 * MIB)
    replica_hosts = volume.get_status()["replica_hosts"]
    with run_load(volume.attach("host0")) as load:
        plan = cluster.run("host plan")
        assert plan["copy_bytes"] == 0
        assert sorted(host for batch in plan["batches"] for host in batch["hosts"]) == sorted(
            cluster.get_host_names())
        for batch in plan["batches"]:
            for move in batch["moves"]:
                load.migrate(volume, move["destination"])
            for host in batch["hosts"]:
                cluster.run(f"host maintenance {host}")
            cluster.kill(*batch["hosts"])
            load.wait_for_writes()
            cluster.restart(*batch["hosts"])
            for host in batch["hosts"]:
                cluster.run(f"host maintenance {host} --end")
            for move in batch["return_moves"]:
                load.migrate(volume, move["destination"])
    assert volume.get_status()["owner"] == "host0"
    assert volume.wait_until_converged()["replica_hosts"] == replica_hosts
    assert list_copy_events(cluster) == []


def test_maintenance_waits_for_the_guest_and_admits_no_other(cluster):
    guest = create_filled_guest(cluster)
    with pytest.raises(CommandError, match="still attached"):
        cluster.run("host maintenance host0 --timeout 0.1")
    assert cluster.get_host("host0")["maintenance"] == "requested"
    with pytest.raises(CommandError, match="is in maintenance"):
        Volume(cluster, "other", MIB).attach("host0")
    cluster.run("host maintenance host0 --allow-attached")
    guest.check_content()
    for command in ("maintenance host9", "plan host9", "remove host9"):
        with pytest.raises(CommandError, match="unknown host 'host9'"):
            cluster.run(f"host {command}")


@pytest.mark.parametrize("is_dead", [False, True])
def test_removed_host_stays_empty(cluster, is_dead, tmp_path):
    guest = create_filled_guest(cluster)
    host = guest.volume.get_remote_hosts()[0]
    if is_dead:
        cluster.kill(host)
    cluster.run(f"host remove {host}")
    cluster.run(f"host remove {host}")
    wait_until(lambda: cluster.run("status"),
               lambda status: status["host_count"] == 4 and status["health"] == "ok")
    guest.volume.wait_until_converged(excluded_host=host)
    with pytest.raises(CommandError, match="is revoked"):
        cluster.run(f"dev restart {host}")
    cluster.run(f"cluster issue host {host} --output {tmp_path / 'credentials'}")
    cluster.run(f"dev restart {host}")
    cluster.wait_until_empty(host)
    assert cluster.get_host(host)["is_retiring"]
    guest.check_content()


@pytest.mark.cluster(copy_rate="2MiB")
def test_drain_shows_progress_and_why_it_is_stuck(cluster):
    guest = create_filled_guest(cluster)
    guest.volume.wait_for_trimmed_spare()
    cluster.run(f"host drain {guest.volume.get_remote_hosts()[0]}")
    drain = wait_until(lambda: cluster.run("status")["drains"][0],
                       lambda drain: drain["remaining_seconds"])
    assert drain["remaining_volume_count"] == 1 and drain["stuck_volumes"] == []
    assert 0 < drain["remaining_bytes"] < guest.volume.size_bytes
    with pytest.raises(CommandError, match="(?s)timed out: host0: 1 volume .*still attached"):
        cluster.run("host drain host0 --wait --timeout 0.1")
    assert "still attached" in cluster.run_as_text("status")


@pytest.mark.cluster(nodes=4, capacity="512MiB", replacement_delay=3)
def test_host_that_returns_to_service_receives_its_share(cluster):
    cluster.run("host drain host3")
    guests = [create_filled_guest(cluster, name=f"v{index}", size_bytes=8 * MIB)
              for index in range(8)]
    cluster.run("host undrain host3")
    wait_until(lambda: cluster.run("status"), lambda status: (
        # host0 has all the guests, and keeps their copies.
        cluster.get_host("host3")["live_bytes"] >= 32 * MIB
        and status["copies"]["balance"]["running_count"] == 0))
    assert {event["detail"] for event in list_copy_events(cluster)} == {"balance"}
    for guest in guests:
        guest.volume.wait_until_converged()
        guest.check_content()


def test_grants_keep_the_quorum_of_etcd_and_a_placement_instance():
    """The layout of docs/deployment.md, with one IP address for each machine."""
    with create_deployment() as deployment:
        def reserve_addresses(count):
            return [deployment.reserve_address().replace(".1:", f".{index + 1}:")
                    for index in range(count)]

        cluster = deployment.administrator
        etcd_addresses, placement_addresses = reserve_addresses(3), reserve_addresses(2)
        cluster.run(f"cluster init --etcd {','.join(etcd_addresses)} "
                    f"--placement {','.join(placement_addresses)}")
        for index, address in enumerate(etcd_addresses):
            deployment.add_etcd_member(f"etcd{index}", address)
        for index, address in enumerate(placement_addresses):
            deployment.add_placement(f"placement{index}", address)
        for index, address in enumerate(reserve_addresses(3)):
            deployment.host_addresses[f"host{index}"] = address
            deployment.add_host(f"host{index}")

        cluster.run("host maintenance host0")
        with pytest.raises(CommandError, match="etcd members would drop to 1 of 3; host0 is in"):
            cluster.run("host maintenance host2 --timeout 0.1")
        for name, message in [("placement1", "placement instances would drop to 0 of 2"),
                              ("etcd2", f"1 of 3; {etcd_addresses[2]} does not answer")]:
            deployment.kill(name)
            wait_until(lambda: message in describe_refusal(cluster, "host0"))
        assert cluster.run("host maintenance host0 --allow-control-plane-outage")["is_ready"]


@pytest.mark.parametrize("outcome", ["source_exits", "destination_writes"])
def test_grant_waits_while_a_source_can_resume(cluster, outcome):
    guest = create_filled_guest(cluster)
    source_handle = guest.handle
    guest.connect(guest.volume.migrate(guest.volume.get_remote_hosts()[0]))
    guest.volume.wait_until_converged()
    with pytest.raises(CommandError, match="source can still resume"):
        cluster.run("host maintenance host0 --timeout 3")
    if outcome == "source_exits":
        source_handle.shutdown()
    else:
        guest.write(0, MIB)
    assert cluster.run("host maintenance host0")["is_ready"]


def test_removal_waits_while_a_source_can_resume(cluster):
    guest = create_filled_guest(cluster)
    source_handle = guest.handle
    guest.connect(guest.volume.migrate(guest.volume.get_remote_hosts()[0]))
    cluster.run("host drain host0 --wait")
    with pytest.raises(CommandError, match="source can still resume"):
        cluster.run("host remove host0 --keep-credentials --timeout 1")
    source_handle.shutdown()
    cluster.run("host remove host0 --keep-credentials")


@pytest.mark.cluster(nodes=5)
def test_detach_beside_an_offline_spare_leaves_the_copies_complete(cluster):
    cluster.run("volume create db --size 1MiB --host host0")
    cluster.run("volume attach db --host host0")
    hosts = {member["role"]: member["host"] for member in cluster.run("volume show db")["members"]}
    cluster.run(f"host maintenance {hosts['spare']}")
    cluster.kill(hosts["spare"])
    cluster.run("volume detach db")
    wait_until(lambda: cluster.run("status")["health"] == "ok")
    cluster.run(f"host maintenance {hosts['full']} --timeout 30")
