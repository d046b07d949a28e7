"""Known issues of a metadata recovery in a cluster that runs, or has run, the previous release."""

from contextlib import suppress
from pathlib import Path

import pytest

from tests.integration.test_partial_recovery import (list_member_hosts, recover_metadata,
                                                     replace_etcd)
from tests.integration.test_upgrade import cluster  # noqa: F401
from tests.integration.test_upgrade import (COMPATIBLE_PROGRAM, install_current_program,
                                            install_program, restart_hosts)
from tests.support.cluster import MIB, Cluster, CommandError
from tests.support.guest import create_filled_guest
from tests.support.known_bugs import expect_bug
from tests.support.waiting import wait_until

pytestmark = pytest.mark.parametrize("old_program", [COMPATIBLE_PROGRAM], ids=["old"])


def count_deletions(dev_cluster, hosts):
    return sum(dev_cluster.read_log(host).count("deleting replica") for host in hosts)


def remove_two_members_while_one_is_down(dev_cluster, volume, role, down_hosts):
    """Kills the host of a member with `role`, adds it to `down_hosts`, and returns the hosts
    whose members were removed."""
    host = wait_until(lambda: list_member_hosts(volume, role), description=f"a {role} member")[-1]
    wait_until(lambda: dev_cluster.get_host(host)["replica_count"], description="its replica")
    dev_cluster.kill(host)
    wait_until(lambda: not dev_cluster.get_host(host)["is_up"], description=f"{host} to be down")
    down_hosts.add(host)
    drained_hosts = set(list_member_hosts(volume)) - down_hosts
    initial_count = count_deletions(dev_cluster, drained_hosts)
    for name in sorted(set(dev_cluster.get_host_names()) - down_hosts):
        dev_cluster.run(f"host {'drain' if name in drained_hosts else 'undrain'} {name}")
    wait_until(lambda: count_deletions(dev_cluster, drained_hosts) >= initial_count + 2,
               description="two removals")
    return drained_hosts - set(list_member_hosts(volume))


@pytest.mark.cluster(nodes=7, replacement_delay=3600)
def test_hosts_of_the_previous_release_keep_an_omitted_volume(cluster):  # noqa: F811
    """L66: two outdated members delete their replicas, which then convinces the current ones."""
    install_current_program(cluster)
    cluster.restart("placement")
    install_program(Path(COMPATIBLE_PROGRAM), cluster.directory.parent)
    administrator = Cluster(cluster.directory)  # With the current program.
    cluster.wait_for_leader()
    volume = create_filled_guest(cluster, MIB).volume
    volume.run("detach")
    outdated_hosts = set()
    remove_two_members_while_one_is_down(cluster, volume, "full", outdated_hosts)
    empty_hosts = remove_two_members_while_one_is_down(cluster, volume, "spare", outdated_hosts)
    member_hosts = set(list_member_hosts(volume))
    assert member_hosts > outdated_hosts
    absent_hosts = set(cluster.get_host_names()) - empty_hosts  # One may still get a spare.
    cluster.kill("etcd")  # Otherwise the next kills could add spares on `empty_hosts`.
    cluster.kill(*absent_hosts - outdated_hosts)
    replace_etcd(cluster)
    assert recover_metadata(administrator, absent_hosts)["volume_count"] == 0

    cluster.restart(*absent_hosts)
    with suppress(TimeoutError):
        wait_until(lambda: all("no volume lists" in cluster.read_log(host)
                               for host in member_hosts))
    report = recover_metadata(administrator)
    with expect_bug("L66"):
        assert report["volume_count"] == 1


@pytest.mark.cluster(nodes=4)
def test_host_that_the_previous_release_has_removed_is_not_absent(cluster, tmp_path):  # noqa: F811
    """G52: only the backup lists host3."""
    cluster.run(f"metadata backup {tmp_path}/backup")
    cluster.run("host remove host3")
    cluster.kill("host3")
    install_current_program(cluster)
    restart_hosts(cluster, ["host0", "host1", "host2"])
    replace_etcd(cluster)
    command = f"metadata recover --backup {tmp_path}/backup --dry-run"
    assert cluster.run(f"{command} --lost host3")["host_count"] == 3
    error_text = ""
    try:
        cluster.run(command)
    except CommandError as error:
        error_text = str(error)
    with expect_bug("G52"):
        assert "host3" not in error_text
