from pathlib import Path

import nbd
import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import (BLOCK_BYTES, assert_fenced, create_filled_guest,
                                 is_command_complete, run_load)
from tests.support.volume import Volume
from tests.support.waiting import wait_until

pytestmark = pytest.mark.sanitized


def wait_until_unreachable(volume, host):
    wait_until(lambda: volume.get_member(host), lambda member: not member["is_reachable"])


def replace_address(config_path, old_process, new_process):
    text = Path(config_path).read_text()
    Path(config_path).write_text(
        text.replace(old_process["listen_address"], new_process["listen_address"]))


@pytest.mark.cluster(nodes=6, copy_rate="8MiB", replacement_delay=2)
@pytest.mark.parametrize("victim_role", ["source", "target"])
def test_host_killed_during_a_copy_is_replaced(cluster, victim_role):
    volume = Volume(cluster, "db", 32 * MIB)
    with run_load(volume.attach("host0"), "--write-rate 200") as load:
        # The spare becomes the target. If it still held the prefill, there would be no copy.
        spare_host = next(member["host"] for member in volume.get_status()["members"]
                          if member["role"] == "spare")
        cluster.run(f"host drain {spare_host} --wait")
        cluster.run(f"host undrain {spare_host}")
        drained_host, other_host = volume.get_remote_hosts()
        with cluster.serialize_copies():
            cluster.run(f"host drain {drained_host}")
            target = volume.wait_for_partial_copy()["host"]
            victim = target if victim_role == "target" else other_host
            cluster.kill(victim)
        load.wait_for_writes()
        cluster.run(f"host drain {drained_host} --wait")
        volume.wait_until_converged(excluded_host=victim)


@pytest.mark.cluster(copy_rate="8MiB", replacement_delay=2)
def test_only_far_copies_die_during_relocation(cluster):
    guest = create_filled_guest(cluster, 32 * MIB)
    victims = ["host0", guest.volume.get_remote_hosts()[0]]
    with cluster.serialize_copies():
        guest.connect(guest.volume.migrate(guest.volume.get_hosts_without_copy()[0]))
        guest.volume.wait_for_partial_copy()
        cluster.kill(*victims)
    guest.write()
    guest.check_content()
    assert not set(victims) & set(guest.volume.wait_until_converged()["replica_hosts"])


def test_paused_owner_that_was_forced_out_is_rejected(cluster):
    guest = create_filled_guest(cluster)
    old_handle, old_uri = guest.handle, guest.uri
    cluster.run("dev pause host0")
    cookies = [old_handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0),
               old_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK_BYTES)), 0)]
    guest.connect(guest.volume.attach("host1", is_forced=True))
    guest.write()
    cluster.run("dev resume host0")
    for cookie in cookies:
        with pytest.raises(nbd.Error):
            wait_until(lambda: is_command_complete(old_handle, cookie))
    assert_fenced(old_handle, old_uri)
    assert guest.volume.wait_until_converged()["owner"] == "host1"
    guest.check_content()


@pytest.mark.cluster(replacement_delay=2)
def test_acknowledged_writes_survive_the_destruction_of_two_hosts(cluster):
    guest = create_filled_guest(cluster)
    first_host, second_host = guest.volume.get_remote_hosts()
    cluster.run(f"dev pause {first_host}")
    guest.write(0, 2 * MIB)  # The spare holds the third copy.
    cluster.kill("host0", second_host)
    cluster.run(f"dev wipe host0 {second_host}")
    cluster.run(f"dev resume {first_host}")
    cluster.restart("host0", second_host)
    guest.connect(guest.volume.attach(first_host, is_forced=True))
    guest.check_content()
    guest.volume.wait_until_converged()


@pytest.mark.parametrize("verb", ["kill", "pause"])
def test_returning_member_receives_only_the_changed_blocks(cluster, verb):
    guest = create_filled_guest(cluster, 32 * MIB)
    host = guest.volume.get_remote_hosts()[0]
    guest.volume.wait_until_converged()
    # The counter restarts with the daemon.
    initial_bytes = 0 if verb == "kill" else guest.volume.get_member(host)["filled_bytes"]
    cluster.kill(host) if verb == "kill" else cluster.run(f"dev pause {host}")
    wait_until_unreachable(guest.volume, host)
    assert guest.volume.get_status()["min_durable_copies"] == 2
    offsets = range(0, 32 * MIB, MIB // 4)
    for offset in offsets:
        guest.write(offset, BLOCK_BYTES)
    cluster.restart(host) if verb == "kill" else cluster.run(f"dev resume {host}")
    assert host in guest.volume.wait_until_converged()["replica_hosts"]
    filled_bytes = guest.volume.get_member(host)["filled_bytes"] - initial_bytes
    assert filled_bytes <= 1.2 * len(offsets) * BLOCK_BYTES
    guest.check_content()


@pytest.mark.cluster(replacement_delay=2)
def test_detached_volume_is_repaired(cluster):
    guest = create_filled_guest(cluster)
    guest.volume.run("detach")
    cluster.kill("host0")
    assert guest.volume.wait_until_converged(excluded_host="host0")["owner"] is None
    guest.connect(guest.volume.attach("host1"))
    guest.check_content()


@pytest.mark.cluster(nodes=3)
@pytest.mark.parametrize("host", ["host0", "host1"], ids=["owner", "member"])
def test_host_that_returns_empty_is_refilled(cluster, host):
    guest = create_filled_guest(cluster)
    cluster.kill(host)
    cluster.run(f"dev wipe {host}")
    cluster.restart(host)
    guest.connect(guest.uri)
    guest.check_content()
    guest.write()
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.parametrize("name", ["etcd", "placement"])
def test_guest_io_continues_during_a_metadata_outage(cluster, name):
    volume = Volume(cluster, "db", 16 * MIB)
    with run_load(volume.attach("host0")) as load:
        host = volume.get_remote_hosts()[0]
        cluster.kill(name)
        load.wait_for_writes()
        cluster.kill(host)
        for _ in range(30):  # Longer than a lease.
            load.wait_for_writes()
        cluster.restart(name, host)
        volume.wait_until_converged()


def test_unprepared_migration_needs_no_etcd_and_survives_a_crash_of_both_sides(cluster):
    guest = create_filled_guest(cluster)
    destination = guest.volume.get_hosts_without_copy()[0]
    cluster.run("dev pause etcd")
    guest.connect(guest.volume.migrate(destination))
    guest.write()
    cluster.kill("host0", destination, "etcd")
    cluster.restart("etcd", "host0", destination)
    guest.volume.wait_for_status(lambda status: status["owner"] == destination, "the new owner")
    guest.connect(guest.uri)
    guest.check_content()


@pytest.mark.cluster(replacement_delay=1)
def test_volume_is_repaired_while_its_owner_is_down(cluster):
    guest = create_filled_guest(cluster)
    cluster.kill("host0")
    status = guest.volume.wait_for_status(
        lambda status: "host0" not in status["replica_hosts"] and status["min_durable_copies"] == 3,
        "three other copies")
    assert status["owner"] == "host0"
    cluster.restart("host0")
    guest.connect(guest.uri)
    guest.write()
    guest.check_content()
    guest.volume.wait_until_converged()


def test_host_fence_detaches_all_volumes_of_a_host_that_is_down(cluster):
    guests = [create_filled_guest(cluster, 4 * MIB, name) for name in ("first", "second")]
    with pytest.raises(CommandError, match="is up"):
        cluster.run("host fence host0")
    cluster.run("dev pause host0")
    wait_until(lambda: not cluster.get_host("host0")["is_up"])
    result = cluster.run("host fence host0")
    assert result["detached_volumes"] == ["first", "second"]
    destinations = sorted(result["destinations"], key=lambda entry: entry["volumes"])
    assert [entry["volumes"] for entry in destinations] == [["first"], ["second"]]
    for guest, entry in zip(guests, destinations):
        assert entry["has_copies"] and entry["host"] != "host0"
        assert guest.volume.get_member(entry["host"])["role"] == "full"
    cluster.run("dev resume host0")
    for guest in guests:
        assert_fenced(guest.handle, guest.uri)
        guest.connect(guest.volume.attach("host1"))
        guest.check_content()


def test_restarted_owner_serves_the_same_socket(cluster):
    volume = Volume(cluster, "db", 16 * MIB)
    with run_load(volume.attach("host0")) as load:
        for _ in range(2):
            epoch = volume.get_status()["epoch"]
            cluster.kill("host0")
            cluster.restart("host0")
            load.wait_for_writes()
            assert volume.get_status()["epoch"] > epoch
        volume.wait_until_converged()


@pytest.mark.cluster(nodes=3, replacement_delay=1)
@pytest.mark.parametrize("hosts", [["host1", "host2"], ["host2", "host1"]], ids="-".join)
def test_nothing_is_acknowledged_while_two_of_three_hosts_are_away(cluster, hosts):
    guest = create_filled_guest(cluster)
    cluster.kill("host1")
    cookies = [guest.start_write(0, BLOCK_BYTES)]
    wait_until_unreachable(guest.volume, "host1")
    cluster.kill("host2")
    cookies.append(guest.start_write(MIB, BLOCK_BYTES))
    for copy_count, host in enumerate(hosts, 1):
        guest.volume.wait_for_status(
            lambda status: status["wait_reason"] and status["min_durable_copies"] == copy_count,
            "a stall")
        assert not any(is_command_complete(guest.handle, cookie) for cookie in cookies)
        cluster.restart(host)
    for cookie in cookies:
        wait_until(lambda: is_command_complete(guest.handle, cookie))
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(copy_rate="2MiB")
def test_copy_keeps_its_progress_when_its_target_restarts_and_stalls(cluster):
    guest = create_filled_guest(cluster, 32 * MIB)
    guest.volume.wait_for_trimmed_spare()
    drained_host = guest.volume.get_remote_hosts()[0]
    with cluster.serialize_copies():
        cluster.run(f"host drain {drained_host}")
        host = guest.volume.wait_for_partial_copy()["host"]
        for verb in ("kill", "pause", "kill"):
            completeness = guest.volume.get_member(host)["completeness"]
            cluster.kill(host) if verb == "kill" else cluster.run(f"dev pause {host}")
            wait_until_unreachable(guest.volume, host)
            guest.write()
            cluster.restart(host) if verb == "kill" else cluster.run(f"dev resume {host}")
            wait_until(lambda: guest.volume.get_member(host),
                       lambda member: member["completeness"] > completeness)
    assert host in guest.volume.wait_until_converged(excluded_host=drained_host)["replica_hosts"]
    # The counter restarts with the daemon. At least three chunks were complete by then.
    assert guest.volume.get_member(host)["filled_bytes"] <= 21 * MIB
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_hosts_restart_with_each_others_ports(cluster):
    guest = create_filled_guest(cluster)
    first, second = (cluster.get_processes()[host] for host in ("host1", "host2"))
    cluster.kill("host1", "host2")
    replace_address(first["config_path"], first, second)
    replace_address(second["config_path"], second, first)
    cookie = guest.start_write(0, BLOCK_BYTES)

    # host1 now answers at the address that etcd still lists for host2, and must not count twice.
    cluster.restart("host1")
    guest.volume.wait_for_status(
        lambda status: status["wait_reason"] and status["min_durable_copies"] == 2, "a stall")
    assert not guest.volume.get_member("host2")["is_reachable"]
    assert not is_command_complete(guest.handle, cookie)

    cluster.restart("host2")
    wait_until(lambda: is_command_complete(guest.handle, cookie))
    guest.volume.wait_until_converged()
    guest.check_content()


@pytest.mark.cluster(nodes=3)
def test_connection_to_the_wrong_daemon_is_rejected_by_identity(cluster):
    processes = cluster.get_processes()
    replace_address(cluster.directory / "client.toml", processes["placement"], processes["host1"])
    (cluster.directory / "sockets/clients/administrator.sock").unlink()  # The CLI then uses TLS.
    with pytest.raises(CommandError, match="host1"):
        cluster.run("host list")


@pytest.mark.cluster(nodes=3)
def test_host_refuses_the_disk_of_another_host(cluster):
    guest = create_filled_guest(cluster)
    first, second = (cluster.get_data_directory(host) for host in ("host1", "host2"))

    def swap_disks():
        temporary_path = first.rename(first.with_name("swap"))
        second.rename(first)
        temporary_path.rename(second)

    cluster.kill("host1", "host2")
    swap_disks()
    with pytest.raises(CommandError, match="host2"):
        cluster.restart("host1")
    swap_disks()
    cluster.restart("host1", "host2")
    guest.volume.wait_until_converged()
    assert guest.volume.get_member("host2")["filled_bytes"] == 0
    guest.check_content()
