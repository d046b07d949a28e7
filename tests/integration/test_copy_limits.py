"""`remora copies`, and the marking of copies' packets."""

import re
import subprocess
import time

import pytest

from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest


def test_pause_stops_a_drain_but_not_a_repair(cluster):
    cluster.run("copies pause")
    guest = create_filled_guest(cluster)
    volume = guest.volume
    drained_host, other_host = volume.get_remote_hosts()
    cluster.restart("placement")
    cluster.run(f"host drain {drained_host}")
    volume.wait_for_status(lambda status: "is paused" in str(status), "a paused copy")
    with pytest.raises(CommandError, match="timed out"):
        cluster.run(f"host drain {drained_host} --wait --timeout 2")
    assert sum(member["filled_bytes"] or 0 for member in volume.get_status()["members"]
               if member["role"] == "incoming") == 0
    status = cluster.run("status")
    assert status["copy_limits"]["is_paused"] and status["condition_counts"]["copying_paused"] == 1
    assert "Copying: paused, except for repairs" in cluster.run_as_text("status")

    cluster.kill(other_host)
    volume.wait_for_status(
        lambda status: sum(member["role"] == "full" and member["host"] != other_host
                           for member in status["members"]) == 3, "the repair")
    cluster.restart(other_host)
    assert not cluster.run("copies resume")["is_paused"]
    for host in [drained_host, other_host]:
        cluster.run(f"host drain {host} --wait")
    guest.check_content()


@pytest.mark.parametrize("scope", ["host", "domain"])
def test_limit_bounds_the_copied_bytes_until_it_is_removed(cluster, scope):
    assert cluster.run(f"copies limit --{scope}-rate 1MiB")[f"{scope}_bytes_per_second"] == MIB
    volume = create_filled_guest(cluster, 64 * MIB).volume
    host = volume.get_remote_hosts()[0]
    start_time = time.monotonic()
    cluster.run(f"host drain {host}")
    target = volume.wait_for_partial_copy()["host"]
    time.sleep(2)
    assert volume.get_member(target)["filled_bytes"] <= (time.monotonic() - start_time + 1) * MIB
    assert cluster.run(f"copies limit --{scope}-rate 0")[f"{scope}_bytes_per_second"] is None
    cluster.run(f"host drain {host} --wait")


def test_limits_change_separately_and_cannot_stop_repairs(cluster):
    cluster.run("copies limit --host-rate 2MiB")
    cluster.run("copies pause")
    assert cluster.run("copies limit --domain-rate 3MiB") == {
        "is_paused": True, "host_bytes_per_second": 2 * MIB, "domain_bytes_per_second": 3 * MIB}
    with pytest.raises(CommandError, match="100 B/s is below the minimum"):
        cluster.run("copies limit --host-rate 100")
    with pytest.raises(CommandError, match="expected --host-rate or --domain-rate"):
        cluster.run("copies limit")


def test_only_connections_of_copies_have_the_configured_dscp(cluster):
    hosts = [name for name in cluster.get_processes() if name.startswith("host")]
    for host in hosts:
        with (cluster.directory / "config" / f"{host}.toml").open("a") as file:
            file.write("copy_dscp = 8\n")
        cluster.restart(host)
    cluster.run("copies limit --host-rate 1MiB")
    volume = create_filled_guest(cluster, 64 * MIB).volume
    cluster.run(f"host drain {volume.get_remote_hosts()[0]}")
    target = cluster.get_processes()[volume.wait_for_partial_copy()["host"]]

    lines = subprocess.check_output(["ss", "-Htnp", "--tos", "state", "established"], text=True)
    pattern = re.compile(r"^\d+ +\d+ +(\S+) +(\S+) .*pid=(\d+),.* tos:(\w+)", re.MULTILINE)
    sockets = pattern.findall(lines)
    marked = {(local, peer) for local, peer, _, tos in sockets if int(tos, 16) == 8 << 2}
    target_sockets = {(local, peer) for local, peer, pid, _ in sockets if int(pid) == target["pid"]}
    assert any((peer, local) in marked for local, peer in target_sockets & marked)
    assert target_sockets - marked
