"""The libvirt hook while etcd's replies to a migration's destination are late."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration import test_libvirt_hook
from tests.integration.test_libvirt_hook import Domain, get_hosts
from tests.support.network import Firewall

deployment, volumes = test_libvirt_hook.deployment, test_libvirt_hook.volumes


@pytest.mark.usefixtures("network_namespace")
def test_second_migration_fails_before_its_handover_is_confirmed(deployment, volumes):
    firewall = Firewall(["etcd0", "host1"])
    for name, group_id in firewall.group_ids.items():
        deployment.restart(name, group_id)
    deployment.wait_until_up("host1")
    first, source, destination = (Domain(deployment, host, ["data"])
                                  for host in ("host2", "host0", "host1"))
    first.start()
    source.receive_migration().write_all()
    first.stop()
    destination.receive_migration()
    with ThreadPoolExecutor() as executor, firewall.block_links([("etcd0", "host1")]):
        volumes[0].run("migrate", "--to host1 --force")
        time.sleep(0.5)  # etcd commits the handover.
        release = executor.submit(destination.stop)
        time.sleep(0.5)  # The hook inspects the destination.
    release.result()
    assert get_hosts(volumes[:1]) == {("host0", None)}
    source.write_all()
