import time

import pytest

from tests.integration.test_devices import requires_root
from tests.integration.test_space import fill_file_systems, mount_small_file_systems
from tests.support.cluster import MIB, CommandError
from tests.support.guest import create_filled_guest
from tests.support.waiting import wait_until


@requires_root
@pytest.mark.cluster(nodes=4, capacity="4GiB")
@pytest.mark.parametrize("role", ["spare", "full"])
def test_full_file_system_of_an_idle_member_is_critical_and_blocks_a_grant(cluster, role):
    with mount_small_file_systems(cluster) as filler_paths:
        guest = create_filled_guest(cluster, MIB)
        guest.volume.wait_until_converged()
        spare_host = guest.volume.get_hosts_without_copy()[0]
        rebooted_host, copy_host = set(cluster.get_host_names()) - {"host0", spare_host}
        full_host = spare_host if role == "spare" else copy_host
        filler_path = filler_paths[cluster.get_host_names().index(full_host)]

        def fill_and_request_grant():
            fill_file_systems([filler_path])  # The store may have deallocated a segment.
            if (health := cluster.run("status")["health"]) != "critical":
                return f"health={health}"
            try:
                return cluster.run_as_text(f"host maintenance {rebooted_host} --timeout 1")
            except CommandError as error:
                return str(error)

        # A store that is still reserving segments would notice by itself.
        time.sleep(3)
        wait_until(fill_and_request_grant, lambda output: f"{full_host} is full" in output)
        filler_path.unlink()
        cluster.run(f"host maintenance {rebooted_host}")
