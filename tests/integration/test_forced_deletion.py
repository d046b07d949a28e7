"""`volume delete --force` beside hosts that are silent, but not lost."""

import json
import os
import signal

import pytest

from tests.integration.test_partial_recovery import list_member_hosts, recover_metadata
from tests.integration.test_salvage import kill_hosts, run_incomplete_salvage
from tests.support.cluster import MIB, CommandError
from tests.support.disk_faults import corrupt_stored_data
from tests.support.guest import BLOCK_BYTES, create_filled_guest
from tests.support.waiting import wait_until


@pytest.mark.cluster(nodes=6)
def test_unproven_volume_is_kept_while_its_hosts_are_silent(cluster):
    volume = create_filled_guest(cluster, MIB).volume
    volume.wait_until_converged()
    silent_hosts = list_member_hosts(volume, "full")
    kill_hosts(cluster, *silent_hosts)
    assert recover_metadata(cluster, silent_hosts)["unproven_volumes"]
    with pytest.raises(CommandError, match="may still be served"):
        volume.run("delete", "--force")


@pytest.mark.cluster(nodes=3)
def test_salvage_permits_no_deletion_of_later_writes(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    with firewall.separate_processes(["host0", "host1"], ["placement"]):
        wait_until(lambda: not any(cluster.get_host(host)["is_up"] for host in ("host0", "host1")))
        guest.volume.run("salvage", f"--output {cluster.directory}/db.raw")
        guest.write()
        guest.write()  # It carries the commit point of the first.
        with pytest.raises(CommandError, match="may be served by host 'host0'"):
            guest.volume.run("delete", "--force")


@pytest.mark.cluster(nodes=3)
def test_salvage_permits_no_deletion_of_a_write_whose_commit_no_member_knows(cluster, firewall):
    guest = create_filled_guest(cluster, MIB)
    owner_pid = cluster.get_processes()["host0"]["pid"]
    with firewall.separate_processes(["host0", "host1"], ["placement"]):
        wait_until(lambda: not any(cluster.get_host(host)["is_up"] for host in ("host0", "host1")))
        guest.volume.run("salvage", f"--output {cluster.directory}/db.raw")
        guest.write()
        os.kill(owner_pid, signal.SIGSTOP)  # Before a heartbeat carries the commit point.
        try:
            with pytest.raises(CommandError, match="may be served by host 'host0'"):
                guest.volume.run("delete", "--force")
        finally:
            os.kill(owner_pid, signal.SIGCONT)


@pytest.mark.cluster(nodes=4)
def test_write_that_a_salvage_has_missed_survives_the_deletion(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    volume.wait_until_converged()
    survivor = max(set(list_member_hosts(volume, "full")) - {"host0"})
    holders = sorted(set(cluster.get_host_names()) - {survivor})
    cluster.kill(survivor)
    guest.write()
    kill_hosts(cluster, *holders)
    cluster.restart(survivor)
    wait_until(lambda: cluster.get_host(survivor)["is_up"], description="the survivor")
    run_incomplete_salvage(volume, f"--output {tmp_path}/first.raw")
    assert (tmp_path / "first.raw").read_bytes() != guest.expected
    volume.run("delete", "--force")

    cluster.restart(*holders)
    wait_until(lambda: json.dumps(cluster.run("status")).count("restores that volume") == 3,
               description="each holder to report the write")
    recover_metadata(cluster)
    guest.connect(volume.attach("host0", is_forced=True))
    guest.check_content()
    volume.run("detach")
    volume.run("delete")
    for host in cluster.get_host_names():
        cluster.wait_until_empty(host)


@pytest.mark.cluster(nodes=4)
def test_block_that_a_salvage_could_not_read_survives_the_deletion(cluster, tmp_path):
    guest = create_filled_guest(cluster, MIB)
    volume = guest.volume
    volume.wait_until_converged()
    full_hosts = set(list_member_hosts(volume, "full"))
    survivor = max(full_hosts - {"host0"})
    holders = sorted(set(cluster.get_host_names()) - {survivor})
    volume.run("detach")
    kill_hosts(cluster, *holders)
    corrupt_stored_data(cluster, survivor, guest.expected[:BLOCK_BYTES])
    report = run_incomplete_salvage(volume, f"--output {tmp_path}/db.raw")
    assert report["unreadable_ranges"] == [{"offset_bytes": 0, "length_bytes": BLOCK_BYTES}]
    volume.run("delete", "--force")
    cluster.wait_until_empty(survivor)

    cluster.restart(*holders)
    wait_until(lambda: "restores that volume" in json.dumps(cluster.run("status")),
               description="a holder to report its writes")
    recover_metadata(cluster)
    guest.connect(volume.attach("host0", is_forced=True))
    guest.check_content()
