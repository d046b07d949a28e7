"""With KillMode=process, systemd does not end the connection keeper, so it must exit by itself."""

from tests.qemu.cluster_guest import ClusterGuest
from tests.qemu.disks import write_block
from tests.qemu.keeper import list_keeper_ids
from tests.support.cluster import MIB
from tests.support.volume import Volume
from tests.support.waiting import wait_until


def test_stop_with_a_running_guest_leaves_no_keeper(cluster, machines):
    machine = ClusterGuest(machines, [Volume(cluster, "vdb", MIB)], "vhost-user", "host0").machine
    write_block(machine, "vdb", "initial")
    wait_until(lambda: list_keeper_ids(cluster, "host0"), description="the keeper")
    cluster.terminate("host0")
    wait_until(lambda: not list_keeper_ids(cluster, "host0"), description="the keeper to exit")
